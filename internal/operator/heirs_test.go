package operator

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestANewOriginThatNobodyUsesYetHoldsUpNoOther(t *testing.T) {
	v := &venue.Venue{Origins: []venue.Origin{{Name: "o0"}, {Name: "o1"}, {Name: "o2"}}}
	misses := func(heir, contact string) Doubt {
		return Doubt{Nodes: []string{heir, contact}, OfHeir: true, Why: heir + " does not hear " + contact}
	}
	h := Handover{Doubts: []Doubt{misses("o1", "camera@main")}}
	h.Status.Origins = []Origin{{Name: "o0", Healthy: true}, {Name: "o1", Healthy: true}}
	if h.doubts(v, "o0", nil) == nil {
		t.Error("o0 is spared for o2, which the controller has not asked")
	}
	h.Status.Origins = append(h.Status.Origins, Origin{Name: "o2", Healthy: true})
	h.Doubts = []Doubt{misses("o2", "e0"), misses("o2", "camera@main")}
	if err := h.doubts(v, "o0", nil); err != nil {
		t.Errorf("o1 hears all, but: %v", err)
	}
	if h.doubts(v, "o0", []string{"o1"}) == nil {
		t.Error("o0 is spared, though o1 is away")
	}
	if h.Doubts = append(h.Doubts, misses("o1", "e1")); h.doubts(v, "o0", nil) == nil {
		t.Error("o0 is spared, though neither of the others hears all")
	}
}
