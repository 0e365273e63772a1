package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// A phone's monotonic clock stands still while the phone sleeps. A fan who has paused owes its link no acknowledgement, so
// the connection outlasts the sleep. The fan then watches again, the controller fails, and 1.9 s later the path goes silent.
func TestBugAGrantLastsFourSlotsOnAPhoneThatHasSlept(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "D14") {
		return
	}
	for _, sleep := range []time.Duration{0, 3 * time.Second, time.Minute} {
		var (
			now, slept time.Duration = opens, 0
			origin                   = relaytest.NewOrigin(ladder, live(1, 0, 0))
			core                     = link.New(now, link.Config{Ladder: ladder, Store: origin.Relay}, link.Settings{Kbps: 100_000, BookPercent: 98, LiveDelay: liveDelay})
			p                        = phone.New(phone.Config{Checker: relaytest.Checker{}})
			path       *link.Path
			lastPlan   time.Duration
		)
		run := func(span time.Duration, planning, awake, reached bool) {
			for end := now + span; now < end; {
				if now += link.TickEvery; !awake {
					slept += link.TickEvery
				}
				if planning && now%plan.Slot == 0 {
					grant := plan.Grant{Rung: 2, Base: 2, Split: []plan.Share{{Kbps: ladder[2]}}}
					_ = core.Control(now, &proto.Fence{Epoch: 1})
					_ = core.Control(now, &proto.Table{ID: plan.ID{Epoch: 1, Slot: uint64(now / plan.Slot)}, Born: now, Grants: []plan.Grant{grant}})
					lastPlan = now
				}
				for _, ref := range origin.Supply(now) {
					core.Grown(now, ref)
				}
				for _, polled := range core.Polls(now) {
					core.Polled(now, polled, meter.Reading{RTT: ms, LeastRTT: ms})
				}
				for _, send := range core.Advance(now).Sends {
					for _, m := range send.Messages {
						if awake && reached {
							p.Receive(now-slept, 0, m)
						}
					}
				}
				if !awake {
					continue
				}
				work := p.Advance(now - slept)
				for _, send := range work.Sends {
					if reached {
						_ = core.Receive(now, path, send.Messages...)
					}
				}
				if len(work.Dials) > 0 && reached {
					p.Accepted(0)
					greeting := p.Greeting(now-slept, 0)
					path = core.Open(now, 0, greeting[0].(*proto.Hello), nil, greeting[1:]...)
				}
			}
		}
		p.Move(now, []phone.Reach{{Link: 0}})
		p.Watch(now, "main")
		run(3*time.Second, true, true, true)
		p.Watch(now, "")
		run(time.Second, true, true, true)
		run(sleep, true, false, true)
		p.Watch(now-slept, "main")
		run(20*time.Second, true, true, true)
		if p.Status(now-slept).Grant.Rung != 2 {
			t.Fatalf("after a sleep of %v it has no grant", sleep)
		}
		run(1900*ms, false, true, true)
		for p.Status(now-slept).Plan.Epoch != 0 {
			run(link.TickEvery, false, true, false)
		}
		if held := now - lastPlan; held > plan.GrantLife+2*link.TickEvery {
			t.Errorf("20 s after a sleep of %v, it kept its grant until %v after the last plan", sleep, held)
		}
	}
}
