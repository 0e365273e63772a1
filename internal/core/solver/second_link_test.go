package solver

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAPhoneOnARadioIsGrantedItsIdleSecondLink(t *testing.T) {
	reports := onRadio(slices.Repeat([]plan.Kbps{30_000}, 16)...)
	reports[0].Paths = append(reports[0].Paths, plan.Path{Link: 1, MeasuredKbps: 20_000})
	links := []plan.Status{aRadio(0, 850_000), {Link: 1, BookableKbps: 50_000}}
	s, p := New(radioLadder), plan.Plan{}
	for slot := range uint64(20) {
		p = s.Next(plan.ID{Epoch: 1, Slot: slot + 1}, reports, links, p)
	}
	if g := p.Grants[0]; g.Rung < radioLadder.Top()-1 {
		t.Errorf("beside an idle link that carries the top rung, it is granted %+v", g)
	}
}

// The wire has room for only some of them.
func TestPhonesThatAllReachARadioAndAWireSettleOnBoth(t *testing.T) {
	reports := onRadio(slices.Repeat([]plan.Kbps{30_000}, 24)...)
	for i := range reports {
		reports[i].Paths = append(reports[i].Paths, plan.Path{Link: 1, MeasuredKbps: 20_000})
	}
	links := []plan.Status{aRadio(0, 850_000), {Link: 1, BookableKbps: 20_000}}
	s, p := New(radioLadder), plan.Plan{}
	for slot := range uint64(40) {
		last := p
		p = s.Next(plan.ID{Epoch: 1, Slot: slot + 1}, reports, links, p)
		for i, g := range p.Grants {
			if reports[i].Held = g.Rung; g.Waiting || slot > 20 && (g.Rung == 0 || g.Split[0].Link != last.Grants[i].Split[0].Link) {
				t.Fatalf("plan %d has %+v after %+v", slot, g, last.Grants[i])
			}
		}
	}
}

// Four apps have moved to the wire when 13 fans come who have nothing else. It has 14 places.
func TestAppsReturnToTheirRadioWhenTheWireFills(t *testing.T) {
	reports, wire := onRadio(slices.Repeat([]plan.Kbps{20_000}, 16+13)...), plan.Path{Link: 1, MeasuredKbps: 20_000}
	for i := range reports {
		if i < 4 {
			reports[i].Paths = append(reports[i].Paths, wire)
		} else if i >= 16 {
			reports[i].Paths = []plan.Path{wire}
		}
	}
	links := []plan.Status{aRadio(0, 850_000), {Link: 1, BookableKbps: 14 * radioLadder[0]}}
	s, p := New(radioLadder), plan.Plan{}
	for slot := range 40 {
		p = s.Next(plan.ID{Epoch: 1, Slot: uint64(slot + 1)}, reports[:16+13*(slot/20)], links, p)
		for i, g := range p.Grants {
			reports[i].Held = g.Rung
		}
	}
	if slices.ContainsFunc(p.Grants, func(g plan.Grant) bool { return g.Waiting }) {
		t.Errorf("a fan waits: %+v", p.Grants)
	}
}
