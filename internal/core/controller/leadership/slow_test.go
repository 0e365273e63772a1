package leadership

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// overload runs three controllers on one store. From overloadAt on, each of their steps takes the time in costs.
type overload struct {
	costs map[Action]time.Duration
	// lagging is what every lag meter says, and elections has the store's replicas win one in turn each second.
	lagging, elections bool
	// mute names a controller whose plans reach no link.
	mute string
	// At killAt, unless that is zero, the leader dies. At relievedAt, likewise, the overload ends.
	killAt, relievedAt time.Duration

	head   Head
	newest plan.ID
	pulse  int64
	claims []time.Duration
	sends  []time.Duration
}

const overloadAt = 5 * time.Second

// worker is one controller's loop.
type worker struct {
	*Machine
	step                    Step
	doneAt, pulseAt, stored time.Duration
	dead                    bool
}

func (o *overload) run(t *testing.T, lasts time.Duration) {
	all := []string{"a", "b", "c"}
	workers := []*worker{{Machine: New("a", all, 0)}, {Machine: New("b", all, 0)}, {Machine: New("c", all, 0)}}
	o.sends = []time.Duration{0}
	for now := time.Duration(0); now < lasts; now += 10 * ms {
		for i, w := range workers {
			if w.dead = w.dead || now == o.killAt && now > 0 && w.name == o.head.Leader; w.dead {
				continue
			}
			if w.step.Action == Wait {
				w.pulseAt = now + PulseEvery
				o.begin(now, w, w.Tick(now, o.view(now, i)))
			}
			for w.step.Action != Wait && now >= w.doneAt {
				o.begin(now, w, o.finish(t, now, w))
			}
			if w.step.Action != Wait && now >= w.pulseAt && w.mine.Epoch == o.head.Epoch {
				o.pulse, w.pulseAt = o.pulse+1, now+PulseEvery
			}
		}
	}
}

func (o *overload) holds(now time.Duration) bool {
	return now >= overloadAt && (o.relievedAt == 0 || now < o.relievedAt)
}

func (o *overload) view(now time.Duration, controller int) View {
	v := View{StoreReady: true, Head: o.head, Pulse: o.pulse, Links: Links{Settled: true, Heard: 60, Listed: 60, Newest: o.newest}, Tired: o.lagging && o.holds(now)}
	if now-o.sends[len(o.sends)-1] > 750*ms {
		v.Links.Starved = 60
	}
	if term := uint64(now / time.Second); o.elections && now > 2*overloadAt && int(term%3) == controller {
		v.WonTerm = term
	}
	return v
}

// begin lets a claim land at once, since what takes the time is to rebuild the plan that it finds.
func (o *overload) begin(now time.Duration, w *worker, step Step) {
	if w.step, w.doneAt = step, now; o.holds(now) {
		w.doneAt += o.costs[step.Action]
	}
	if step.Action == Claim {
		o.head, o.claims = step.Head, append(o.claims, now)
	}
}

func (o *overload) finish(t *testing.T, now time.Duration, w *worker) Step {
	switch w.step.Action {
	case Claim:
		w.Claimed(now, Acknowledged)
	case Solve:
		return w.Solved(now)
	case Commit:
		if w.step.Head.Epoch != o.head.Epoch {
			return w.Committed(now, Refused)
		}
		o.head, w.stored = w.step.Head, now
		return w.Committed(now, Acknowledged)
	case Send:
		if w.step.Dated > w.stored {
			t.Fatalf("promise 4: a plan that was acknowledged at %v is dated %v", w.stored, w.step.Dated)
		}
		if now < w.step.Dated+plan.GrantLife && w.name != o.mute {
			o.sends, o.newest = append(o.sends, now), w.step.Head.Plan
		}
	}
	return Step{}
}

// longestGap is between plans that reached the links in time to be used.
func (o *overload) longestGap(until time.Duration) (gap time.Duration) {
	for i, at := range append(o.sends[1:], until) {
		gap = max(gap, at-o.sends[i])
	}
	return gap
}

func TestSlowControllersPlanLessOftenAndDoNotEvictEachOther(t *testing.T) {
	for _, costs := range []map[Action]time.Duration{
		{Claim: 300 * ms, Solve: 900 * ms},
		{Claim: 2000 * ms, Solve: 600 * ms},
		{Claim: 500 * ms, Solve: 1500 * ms, Commit: 300 * ms},
		{Claim: 1000 * ms, Solve: 4000 * ms, Commit: 900 * ms, Send: 500 * ms},
		{Claim: 200 * ms, Solve: 400 * ms, Commit: 400 * ms, Send: 400 * ms},
	} {
		for _, o := range []overload{{costs: costs}, {costs: costs, lagging: true}, {costs: costs, lagging: true, elections: true}} {
			t.Run(fmt.Sprint(costs, o.lagging, o.elections), func(t *testing.T) {
				const lasts = 10 * time.Minute
				o.run(t, lasts)
				// After the founding claim, back-offs of 1, 2 and 4 minutes leave room for four.
				if len(o.claims) > 1+4 {
					t.Errorf("%d claims, the first at %v", len(o.claims), o.claims[:6])
				}
				// A takeover may waste one leader's last plan and the other's first.
				if gap := o.longestGap(lasts); gap > costs[Claim]+3*(costs[Solve]+costs[Commit]+costs[Send]) {
					t.Errorf("no plan for %v", gap)
				}
				t.Logf("%d claims, %d plans, longest gap %v", len(o.claims)-1, len(o.sends), o.longestGap(lasts))
			})
		}
	}
}

func TestADeadLeaderIsReplacedInAndAfterAnOverload(t *testing.T) {
	costs := map[Action]time.Duration{Claim: 500 * ms, Solve: 1500 * ms}
	for relievedAt, limit := range map[time.Duration]time.Duration{0: plan.GrantLife, 20 * time.Second: lateAfter} {
		for killAt := 25 * time.Second; killAt < 27*time.Second; killAt += 50 * ms {
			o := overload{costs: costs, killAt: killAt, relievedAt: relievedAt}
			o.run(t, killAt+limit+30*ms)
			if o.claims[len(o.claims)-1] <= killAt {
				t.Errorf("relieved at %v and killed at %v, it still leads %v later", relievedAt, killAt, limit)
			}
		}
	}
}

func TestNoBackOffKeepsALeaderWhosePlansReachNoLink(t *testing.T) {
	o := overload{costs: map[Action]time.Duration{Solve: 900 * ms}, mute: "b"}
	limit := lateAfter + time.Duration(trialPlans+2)*o.costs[Solve] // b's plans, and then c's first
	if o.run(t, time.Minute); o.head.Leader != "c" || o.longestGap(time.Minute) > limit {
		t.Errorf("%s leads, after no plan for %v", o.head.Leader, o.longestGap(time.Minute))
	}
}
