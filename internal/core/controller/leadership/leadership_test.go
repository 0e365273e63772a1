package leadership

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const ms = time.Millisecond

// healthy is what standby "me" sees while "other" leads 60 links.
func healthy() View {
	return View{
		StoreReady: true,
		Head:       Head{Epoch: 4, Leader: "other", Plan: plan.ID{Epoch: 4, Slot: 90}, Links: 60},
		Links:      Links{Settled: true, Heard: 60, Listed: 60, Newest: plan.ID{Epoch: 4, Slot: 90}},
	}
}

func TestALargeVenueIsSolvedOnceItsBatchesAreInAndItsCommitWaitsForNothing(t *testing.T) {
	m, v := New("a", []string{"a"}, 0), View{StoreReady: true, Links: Links{Settled: true, Heard: 9, Many: true}}
	v.Head = m.Tick(0, v).Head
	m.Claimed(0, Acknowledged)
	const batchesTake = 70 * time.Millisecond
	for now, plans := time.Duration(0), 0; plans < 5; now += time.Millisecond {
		if v.Links.Awaited = 0; now > 0 && now%plan.Slot < batchesTake {
			v.Links.Awaited = 1
		}
		if solve := m.Tick(now, v); solve.Action == Solve {
			v.Head = m.Solved(now).Head
			beat := time.Duration(plans) * plan.Slot
			if send := m.Committed(now, Acknowledged); !send.Prompt || solve.Born != beat || send.Dated != beat || plans > 0 && now != beat+batchesTake {
				t.Fatalf("at %v: %+v", now, send)
			}
			plans++
		}
	}
}

func TestNoTwoControllersCanClaimOneEpoch(t *testing.T) {
	all, claimers := []string{"c", "a", "e", "b", "d"}, map[plan.Epoch]string{}
	for _, name := range all {
		for seen := range plan.Epoch(20) {
			v := healthy()
			v.Head.Epoch, v.Head.Vacant, v.Links.Newest = seen, true, plan.ID{}
			epoch := New(name, all, 0).Tick(ms, v).Head.Epoch
			if other := claimers[epoch]; epoch <= seen || epoch > seen+5 || other != "" && other != name {
				t.Errorf("after epoch %d, %s claims epoch %d, as may %q", seen, name, epoch, other)
			}
			claimers[epoch] = name
		}
	}
}

func TestWhenAStandbyClaims(t *testing.T) {
	const never = -1
	for _, c := range []struct {
		name       string
		plansGoOn  bool
		change     func(*View)
		afterMs    int
		claimEpoch plan.Epoch
	}{
		{"all is well", true, func(*View) {}, never, 0},
		{"the leader is dead or hung", false, func(*View) {}, 860, 5},
		{"and this one hears few links", false, func(v *View) { v.Links.Heard = 20 }, 1110, 5},
		{"and this one hears none", false, func(v *View) { v.Links.Heard = 0 }, never, 0},
		{"and this one has just woken", false, func(v *View) { v.Links.Settled = false }, never, 0},
		{"and the store has no majority", false, func(v *View) { v.StoreReady = false }, never, 0},
		{"it wins the store's election", true, func(v *View) { v.WonTerm = 7 }, 10, 5},
		{"but is cut from most links", true, func(v *View) { v.WonTerm, v.Links.Heard = 7, 20 }, never, 0},
		{"the leader resigns", false, func(v *View) { v.Head.Vacant = true }, 10, 5},
		{"its own claim timed out but took effect", false, func(v *View) { v.Head.Leader = "me" }, 10, 5},
		{"plans are stored but reach no link", true, func(v *View) { v.Links.Starved = 60 }, 10, 5},
		{"the leader is cut from a third of the links", true, func(v *View) { v.Links.Starved, v.Head.Links = 20, 40 }, 10, 5},
		{"each hears its own half", true, func(v *View) { v.Links.Starved, v.Links.Heard, v.Head.Links = 30, 30, 30 }, never, 0},
		{"one link starves", true, func(v *View) { v.Links.Starved, v.Head.Links = 1, 59 }, never, 0},
		{"the cluster was founded again", false, func(v *View) { v.Head = Head{} }, 10, 5},
		{"one link of four is cut from the leader", true, func(v *View) { v.Links.Starved, v.Links.Heard, v.Links.Listed, v.Head.Links = 1, 4, 4, 3 }, 10, 5},
		{"a link shows a high epoch of a lost cluster", false, func(v *View) { v.Links.Newest.Epoch = 1 << 50 }, 860, 1<<50 + 1},
	} {
		m, v := New("me", []string{"me"}, 0), healthy()
		const fault = 2 * time.Second // just after a plan
		afterMs, epoch := never, plan.Epoch(0)
		for now := time.Duration(0); now < 3*fault && afterMs == never; now += 10 * ms {
			if now%plan.Slot == 0 && (now <= fault || c.plansGoOn) {
				v.Head.Plan.Slot++
			}
			if now == fault+10*ms {
				c.change(&v)
			}
			if step := m.Tick(now, v); step.Action == Claim && step.Over == v.Head {
				afterMs, epoch = int((now - fault).Milliseconds()), step.Head.Epoch
			}
		}
		if afterMs != c.afterMs || epoch != c.claimEpoch {
			t.Errorf("%s: claims epoch %d after %d ms, want %d after %d", c.name, epoch, afterMs, c.claimEpoch, c.afterMs)
		}
	}
}

func TestAStandbyStepsInForAWinnerThatDoesNotClaim(t *testing.T) {
	m, v := New("me", []string{"me"}, 0), healthy()
	const elected = 900 * ms
	now := time.Duration(0)
	for ; now < time.Minute && m.Tick(now, v).Action != Claim; now += 10 * ms {
		v.StoreReady = now < 600*ms || now >= elected
	}
	if want := elected + resumeTime + 10*ms; now != want {
		t.Errorf("claims at %v, want %v", now, want)
	}
}

func TestALeadersLife(t *testing.T) {
	m, v := New("me", []string{"me"}, 0), healthy()
	v.WonTerm = 7
	var story strings.Builder
	tell := func(now time.Duration, step Step) {
		if step.Action != Wait {
			fmt.Fprintf(&story, "%d %s %v; ", now.Milliseconds(), []string{Claim: "claim", Solve: "solve", Commit: "commit", Send: "send", Campaign: "campaign"}[step.Action], step.Head.Plan)
		}
	}
	slot := func(now, answerAt time.Duration, outcome Outcome) {
		tell(now-ms, m.Tick(now-ms, v))
		tell(now, m.Tick(now, v))
		tell(now, m.Solved(now))
		tell(answerAt, m.Committed(answerAt, outcome))
	}
	tell(0, m.Tick(0, v))
	m.Claimed(5*ms, Acknowledged)
	slot(5*ms, 9*ms, Acknowledged)      // at once
	slot(505*ms, 700*ms, Unknown)       // never sent, and its number is not used again
	slot(750*ms, 5750*ms, Acknowledged) // paused before it heard: too stale to send
	slot(5800*ms, 5805*ms, Refused)     // deposed meanwhile
	const want = "0 claim 4.90; 5 solve 5.91; 5 commit 5.91; 9 send 5.91; 505 solve 5.92; 505 commit 5.92; " +
		"750 solve 5.93; 750 commit 5.93; 5800 solve 5.94; 5800 commit 5.94; "
	if _, leading := m.Leading(); story.String() != want || leading {
		t.Errorf("leading is %v after\n%s\nwant\n%s", leading, story.String(), want)
	}
}

func TestALeaderClimbsAboveALinkOfTheLostCluster(t *testing.T) {
	m, v := New("me", []string{"me"}, 0), View{StoreReady: true, Links: Links{Settled: true, Heard: 1}}
	v.Head = m.Tick(0, v).Head
	m.Claimed(0, Acknowledged)
	v.Links.Newest = plan.ID{Epoch: 1, Slot: 500}
	if step := m.Tick(ms, v); step.Action != Claim || step.Head.Epoch != 2 {
		t.Errorf("got %+v", step)
	}
}

// A liar talks only to this standby, and to another as soon as this one leads.
func TestOneLinkCostsFewElections(t *testing.T) {
	m, v, claims := New("me", []string{"me"}, 0), healthy(), 0
	v.Links.Starved, v.Links.Heard, v.Links.Listed, v.Head.Links = 1, 3, 3, 2
	for now := time.Duration(0); now < 4*time.Hour; now += plan.Slot {
		v.Head.Plan.Slot++
		if step := m.Tick(now, v); step.Action == Claim {
			m.Claimed(now, Acknowledged)
			v.Head.Epoch, claims = step.Head.Epoch+1, claims+1
		}
	}
	if claims != 10 {
		t.Errorf("%d claims, want 10", claims)
	}
}

// No controller plans while every link is silent. When they speak again, one may be ready a batch before another.
func TestALeaderIsNotReplacedForTheLinksSilence(t *testing.T) {
	m, v := New("me", []string{"me"}, 0), healthy()
	const speak = 3 * time.Second
	for now := time.Duration(0); now < speak+plan.Slot-20*ms; now += 10 * ms {
		v.Links.Settled = now >= speak
		if step := m.Tick(now, v); step.Action != Wait {
			t.Fatalf("%v after the links spoke: %+v", now-speak, step)
		}
	}
	if step := m.Tick(speak+plan.Slot, v); step.Action != Claim {
		t.Errorf("a leader that does not go on is left alone: %+v", step)
	}
}

// Links that stutter together are silent for a while before each batch, and count as heard only for a part of the time between.
func TestADeadLeaderIsReplacedThoughTheLinksStutter(t *testing.T) {
	for _, every := range []time.Duration{850 * ms, time.Second, 1400 * ms} {
		m, v := New("me", []string{"me"}, 0), healthy()
		dies := 5*every + 200*ms
		now := time.Duration(0)
		for ; now < time.Minute && m.Tick(now, v).Action != Claim; now += 10 * ms {
			since := now % every // the batches, which were 100 ms on their way
			if v.Links.Settled, v.Links.Heard = since >= 100*ms && since <= 800*ms, 0; since < 550*ms {
				v.Links.Heard = 60
			}
			if since == 200*ms && now <= dies {
				v.Head.Plan.Slot++
			}
		}
		if now <= dies || now > dies+max(plan.GrantLife, 2*every) {
			t.Errorf("with batches every %v, it claims %v after the leader's last plan", every, now-dies)
		}
	}
}

func TestALongSolveBeginsOnceTheSlotsBatchesAreInButKeepsTheBeat(t *testing.T) {
	m, v := New("me", []string{"me"}, 0), healthy()
	v.WonTerm = 7
	m.Tick(0, v)
	m.Claimed(0, Acknowledged)
	const never = time.Hour
	for slot, c := range []struct{ batchesAfter, solveAfter time.Duration }{{never, 0}, {-43 * ms, -43 * ms}, {7 * ms, 7 * ms}, {never, plan.BatchLead}, {-never, -plan.BatchLead}} {
		beat := time.Duration(slot) * plan.Slot
		now := m.Due()
		for v.Links.Awaited = 1; ; now = m.Due() {
			if now >= beat+c.batchesAfter {
				v.Links.Awaited = 0
			}
			if step := m.Tick(now, v); step.Action == Solve {
				break
			}
		}
		m.Solved(now + 60*ms)
		if sent := m.Committed(now+60*ms, Acknowledged); now != beat+c.solveAfter || sent.Born != beat {
			t.Errorf("slot %d is solved at %v, and counts from %v", slot, now, sent.Born)
		}
	}
}
