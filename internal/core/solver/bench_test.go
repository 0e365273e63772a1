package solver

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func eachSize(b *testing.B, bench func(b *testing.B, h *hall)) {
	for _, viewers := range []int{9000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(viewers), func(b *testing.B) { bench(b, bowl(1, viewers, viewers/150)) })
	}
}

// next times the plan that follows each change.
func next(b *testing.B, h *hall, change func(), after func()) {
	h.run(b, 3)
	for b.Loop() {
		b.StopTimer()
		change()
		b.StartTimer()
		p := h.solve()
		b.StopTimer()
		h.adopt(p)
		after()
		b.StartTimer()
	}
}

func BenchmarkCold(b *testing.B) {
	eachSize(b, func(b *testing.B, h *hall) {
		for b.Loop() {
			New(ladder).Next(plan.ID{Epoch: 1}, h.reports, h.links, plan.Plan{})
		}
	})
}

func BenchmarkOnePercentComeAndGo(b *testing.B) {
	eachSize(b, func(b *testing.B, h *hall) {
		next(b, h, func() { h.leave(100); h.arrive(len(h.reports) / 99) }, func() {})
	})
}

func BenchmarkNewLeader(b *testing.B) {
	eachSize(b, func(b *testing.B, h *hall) {
		next(b, h, func() { h.solver = New(ladder) }, func() {})
	})
}

func BenchmarkLinkDies(b *testing.B) {
	eachSize(b, func(b *testing.B, h *hall) {
		var dead plan.Status
		next(b, h, func() {
			dead = h.links[h.rng.IntN(len(h.links))]
			h.links[dead.Link].BookableKbps = 0
		}, func() { h.links[dead.Link] = dead })
	})
}

// BenchmarkMostTap is the worst kind of tap: four viewers in five were not in the last plan.
func BenchmarkMostTap(b *testing.B) {
	eachSize(b, func(b *testing.B, h *hall) {
		all := h.reports
		h.reports = all[:len(all)/5]
		h.run(b, 3)
		h.reports = all
		for b.Loop() {
			h.solve()
		}
	})
}
