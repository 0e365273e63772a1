package store

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestBugTheCopyHasARecordBeforeItIsConfirmed(t *testing.T) {
	s, _, _ := openStore(t)
	m := &Mover{store: s}
	m.has.Store(&carried{Store: "etcd"})
	s.advanced = m.note
	if err := s.Drain(t.Context(), OfLink(1), Wish{Drain: true}); err != nil || m.has.Load().Records["drain/1"].Value != drained {
		t.Errorf("the copy has %+v: %v", m.has.Load(), err)
	}
}

func TestBugACopyFromBeforeAMoveEmptiesNoStore(t *testing.T) {
	old := carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{"drain/1": {Version: 2}}}
	for name, movedAt := range map[string]plan.Epoch{"in the copy's epoch": 3, "later": 5, "by an earlier release": 0} {
		s, _, _ := openStore(t)
		m, moved := &Mover{store: s}, carried{old.Store, movedAt, old.Records}
		rig.Must(t, s.Drain(t.Context(), OfLink(3), Wish{})) // an earlier use
		if movedAt > 0 {
			rig.Must(t, m.arrive(t.Context(), moved, []carried{moved}))
		}
		rig.Must(t, m.give(t.Context(), carried{Epoch: 9}))
		rig.Must(t, s.Drain(t.Context(), OfLink(1), Wish{true, must(s.Wish(t.Context(), OfLink(1))).Version}))
		rig.Must(t, s.Drain(t.Context(), OfLink(2), Wish{Drain: true}))
		rig.Must(t, m.arrive(t.Context(), old, []carried{old}))
		if len(must(s.Drains(t.Context()))) != 2 {
			t.Errorf("after a move %s, the drain is lost", name)
		}
	}
}

func TestBugAnotherVenuesMoveDoesNotPassForThisOnes(t *testing.T) {
	s, _, _ := openStore(t)
	trial := carried{Store: "embedded", Epoch: 900, Records: map[string]register.Record{"drain/1": {Version: 2}}}
	own := carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{"drain/1": {Version: 1, Value: drained}}}
	rig.Must(t, (&Mover{store: s, venue: "trial"}).arrive(t.Context(), trial, []carried{trial}))
	rig.Must(t, (&Mover{store: s, venue: "own"}).arrive(t.Context(), own, []carried{own}))
	if !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}

func TestBugAMoveDuringARollbackBringsNoUndoneDrainBack(t *testing.T) {
	if knownbug.Fails(t, "T50-2", "is back") {
		return
	}
	s, _, _ := openStore(t)
	m, old := &Mover{store: s}, carried{Store: "embedded", Epoch: 3, Records: map[string]register.Record{"drain/1": {Version: 1, Value: drained}}}
	rig.Must(t, m.give(t.Context(), carried{Epoch: 9, Records: map[string]register.Record{"drain/1": {Version: 2}}}))
	if rig.Must(t, m.arrive(t.Context(), old, []carried{old})); must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is back")
	}
}
