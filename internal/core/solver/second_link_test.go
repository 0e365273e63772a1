package solver

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

func TestBugAPhoneOnARadioIsGrantedItsIdleSecondLink(t *testing.T) {
	if knownbug.Fails(t, "T33-1") {
		return
	}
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
