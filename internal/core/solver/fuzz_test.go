package solver

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// dice turns a fuzzer's bytes into numbers, the absurd ones included.
type dice []byte

func (d *dice) roll(sides int) int {
	if len(*d) == 0 {
		return 0
	}
	b := (*d)[0]
	*d = (*d)[1:]
	return int(b) % sides
}

func (d *dice) wild(usual int) int {
	absurd := []int{0, -1, 1, math.MinInt, math.MaxInt, math.MaxInt / 90, math.MaxInt32, 1 << 32, 1<<32 + 500}
	if n := d.roll(4 * len(absurd)); n < len(absurd) {
		return absurd[n]
	}
	return d.roll(256) * usual / 255
}

func (d *dice) report(viewer plan.ViewerID) plan.Report {
	r := plan.Report{
		Viewer: viewer, Phase: plan.Phase(d.roll(4)), MaxRung: plan.Rung(d.wild(9)), Held: plan.Rung(d.wild(6)), BufferMs: d.wild(4000),
	}
	for range d.roll(8) {
		r.Paths = append(r.Paths, plan.Path{
			Link: plan.LinkID(d.roll(8) - 1), State: plan.PathState(max(d.roll(12)-8, 0)),
			SignalKbps: plan.Kbps(d.wild(9000)), MeasuredKbps: plan.Kbps(d.wild(9000)),
		})
	}
	return r
}

// FuzzNext holds that no reports, capacities or last plan make the solver panic or overbook.
func FuzzNext(f *testing.F) {
	for seed := range byte(200) {
		data := make([]byte, 3000)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := dice(data)
		h := newHall(1, ladder, make([]plan.Kbps, 6)...)
		for range 4 {
			for l := range h.links {
				h.links[l].BookableKbps = plan.Kbps(d.wild(12_000))
			}
			h.reports = nil
			for viewer := range d.roll(24) {
				h.reports = append(h.reports, d.report(plan.ViewerID(2*viewer+d.roll(2))))
			}
			h.run(t, 1+d.roll(3))
			for i, r := range h.reports {
				Explain(ladder, r, h.links, h.plan)
				if d.roll(8) == 0 {
					share := plan.Share{Link: plan.LinkID(d.roll(8)), Kbps: plan.Kbps(d.wild(2400))}
					h.plan.Grants[i] = plan.Grant{Viewer: r.Viewer, Rung: plan.Rung(d.wild(6)), Split: []plan.Share{share, share}}
				}
			}
		}
	})
}
