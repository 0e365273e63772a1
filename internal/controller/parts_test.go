package controller

import (
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestEveryPathOfAViewerGetsItsGrantOnce(t *testing.T) {
	reports := []plan.Report{
		{Viewer: 1, Paths: []plan.Path{{Link: 0}, {Link: 2, State: plan.Down}}},
		{Viewer: 2, Paths: []plan.Path{{Link: 0}}}, // not in the plan
		{Viewer: 3, Paths: []plan.Path{{Link: 2}, {Link: 2}}},
	}
	p := plan.Plan{Grants: []plan.Grant{{Viewer: 1, Split: []plan.Share{{Link: 0, Kbps: 800}}}, {Viewer: 3, Waiting: true}}}
	parts := divide(p, reports)
	for link, want := range map[plan.LinkID][]plan.Grant{0: p.Grants[:1], 1: nil, 2: p.Grants, 7: nil} {
		if got := (part{plan: p, grants: parts.of(link)}).gather(nil); !reflect.DeepEqual(got, want) {
			t.Errorf("link %d gets %+v, want %+v", link, got, want)
		}
	}
}

func TestAStuckLinkNeverHoldsUpTheLeader(t *testing.T) {
	s := &session{parts: make(chan part, 1)} // with no writer
	for slot := range uint64(3) {
		s.offer(part{plan: plan.Plan{ID: plan.ID{Epoch: 1, Slot: slot}}})
	}
	if got := (<-s.parts).plan.ID.Slot; got != 2 {
		t.Errorf("the link would be sent slot %d, not the newest", got)
	}
}
