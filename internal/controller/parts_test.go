package controller

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/parts"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAStuckLinkNeverHoldsUpTheLeader(t *testing.T) {
	s := &session{parts: make(chan part, 1)} // with no writer
	for slot := range uint64(3) {
		s.offer(part{of: parts.Divide(plan.Plan{ID: plan.ID{Epoch: 1, Slot: slot}}, nil, plan.Plan{})})
	}
	if got := (<-s.parts).of.ID.Slot; got != 2 {
		t.Errorf("the link would be sent slot %d, not the newest", got)
	}
}
