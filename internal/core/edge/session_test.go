package edge

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestBatchesLeadTheBeatUnlessThePlanIsPrompt(t *testing.T) {
	for prompt, lead := range map[bool]time.Duration{false: plan.BatchLead, true: 0} {
		s := NewSession(time.Second)
		_ = s.Receive(time.Second, &proto.Fence{Epoch: 1}, nil)
		_ = s.Receive(time.Second, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: time.Second, Prompt: prompt}, func(*proto.Orders) {})
		if due := s.BatchDue(); due != time.Second+plan.Slot-lead {
			t.Errorf("if prompt is %v, the next is due at %v", prompt, due)
		}
	}
}
