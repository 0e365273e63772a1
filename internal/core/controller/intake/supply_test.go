package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// setAside has six links speak for a minute, and returns for how long each was set aside.
func setAside(unsupplied func(link plan.LinkID, now time.Duration) bool) []time.Duration {
	var in Intake
	spans := make([]time.Duration, 6)
	for now := plan.Slot; now <= time.Minute; now += plan.Slot {
		for link := range plan.LinkID(len(spans)) {
			in.take(now, Link{Status: plan.Status{Link: link, Unsupplied: unsupplied(link, now)}, Contact: Contact{Sent: now}}, nil)
		}
		for link := range plan.LinkID(len(spans)) {
			if in.SetAside(now, link) {
				spans[link] += plan.Slot
			}
		}
	}
	return spans
}

func TestLinksThatGetNoVideoAreSetAsideUnlessMostGetNone(t *testing.T) {
	const s = time.Second
	some := setAside(func(link plan.LinkID, now time.Duration) bool { return link < 3 && now >= 10*s && now < 20*s })
	if want := []time.Duration{9 * s, 9 * s, 9 * s, 0, 0, 0}; !slices.Equal(some, want) {
		t.Errorf("with half the links cut off for 10 s, they are set aside for %v", some)
	}
	all := setAside(func(link plan.LinkID, now time.Duration) bool { // they notice within a slot, and recover within 5 s
		return now >= 10*s+time.Duration(link/2%2)*plan.Slot && now < 20*s+time.Duration(link)*s
	})
	if slices.Max(all) > 0 {
		t.Errorf("with the origins gone, links are set aside for %v", all)
	}
}

func TestALinkThatIsSetAsideKeepsOnlyTheViewersWhoHaveNoOther(t *testing.T) {
	in := Intake{SealKey: func() string { return "key" }}
	paths := func(unsupplied bool, fromS, toS time.Duration) (states []plan.PathState) {
		for now := fromS * time.Second; now <= toS*time.Second; now += plan.Slot {
			in.take(now, in.from(1, now, 0), nil)
			in.take(now, in.from(2, now), nil)
			link := in.from(0, now, 0, 1)
			link.Unsupplied = unsupplied
			in.take(now, link, []plan.Report{
				{Viewer: 0, Phase: plan.Playing, Paths: []plan.Path{{Link: 0}, {Link: 1}}, Seal: plan.Seal{DateMs: 1}},
				{Viewer: 1, Phase: plan.Playing, Paths: []plan.Path{{Link: 0}}},
			})
		}
		for _, r := range in.Reports(toS * time.Second) {
			for _, p := range r.Paths {
				states = append(states, p.State)
			}
		}
		return states
	}
	if got := paths(true, 1, 5); !slices.Equal(got, []plan.PathState{plan.Down, plan.Up, plan.Up}) {
		t.Errorf("while it is set aside, the paths are %v", got)
	}
	if got := paths(false, 6, 6); !slices.Equal(got, []plan.PathState{plan.Up, plan.Up, plan.Up}) {
		t.Errorf("when it is supplied again, the paths are %v", got)
	}
}

func TestALinkThatIsStillCutOffIsGrantedNoMoreThanThoseThatCatchUp(t *testing.T) {
	var in Intake
	for now := plan.Slot; now < 14*time.Second; now += plan.Slot {
		back := now > 10*time.Second
		for link := range plan.LinkID(4) {
			in.take(now, Link{Status: plan.Status{Link: link, Unsupplied: link == 0 || !back, LowestOnly: link > 0 && back}, Contact: Contact{Sent: now}}, nil)
		}
		if s := in.Statuses(now)[0]; s.LowestOnly != back {
			t.Fatalf("at %v the origins are back: %v, and the plan takes it for %+v", now, back, s)
		}
	}
}

func TestADrainMovesNobodyToALinkThatIsSetAside(t *testing.T) {
	for offer, want := range map[plan.Kbps]plan.PathState{1000: plan.Down, 0: plan.Up} {
		in := Intake{SealKey: func() string { return "key" }}
		for now := time.Second; now <= 5*time.Second; now += plan.Slot {
			aside, drained := in.from(0, now, 0), in.from(1, now, 0)
			aside.Unsupplied, drained.Draining, drained.BookableKbps = true, true, offer
			in.take(now, drained, nil)
			in.take(now, in.from(2, now), nil)
			in.take(now, aside, []plan.Report{{Phase: plan.Playing, Paths: []plan.Path{{Link: 0}, {Link: 1}}, Seal: plan.Seal{DateMs: 1}}})
		}
		if got := in.Reports(5 * time.Second)[0].Paths[0].State; got != want {
			t.Errorf("beside a draining link that offers %d, the path to the one that is set aside is in state %d", offer, got)
		}
	}
}
