package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Short origins make edges look slow in several ways, and not all at once.
func TestEdgesThatLookSlowByTurnsNeverLeaveAllLinksToOne(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 1))
		l := newLeader(3, 6, 100, seed)
		l.run(time.Minute)
		var narrow [3]bool
		for range 120 {
			if edge := random.IntN(12); edge < len(narrow) {
				sign := random.IntN(4)
				narrow[edge] = sign == 1
				l.change(plan.EdgeID(edge), func(e *Edge) { e.Slow, e.Lagging, e.Overloaded = sign == 2, sign == 2, sign == 3 })
			}
			l.Links = nil
			for _, s := range l.Last {
				l.Links = append(l.Links, plan.Status{Link: s.Link, DeclaredKbps: 1000, LowestOnly: narrow[s.Edge]})
			}
			if l.run(plan.Slot); max(l.on(0), l.on(1), l.on(2)) == len(l.Last) {
				t.Fatalf("seed %d: after %v the edges have %d, %d and %d links", seed, l.now, l.on(0), l.on(1), l.on(2))
			}
		}
	}
}

func TestAnEdgeThatHearsNoOriginIsEmptiedThoughAnotherIsForLookingSlow(t *testing.T) {
	l := newLeader(3, 12, 100, 1)
	l.run(time.Minute)
	l.change(0, func(e *Edge) { e.Lagging = true })
	l.run(2 * time.Second)
	l.change(1, func(e *Edge) { e.Deaf = true })
	if l.run(2 * time.Second); l.on(2) != 12 {
		t.Errorf("the edges have %d, %d and %d links", l.on(0), l.on(1), l.on(2))
	}
}
