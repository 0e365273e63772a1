package edge_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// dealing is an edge whose links begin on its first worker.
type dealing struct {
	edge.Deal
	now     time.Duration
	workers int
	of      [40]int
}

// play gives each link a share of a worker's time. It returns how busy the workers that have links end, and how often links moved.
func (d *dealing) play(span time.Duration, share func(link int) float64) (busy []float64, moves int) {
	for until := d.now + span; ; d.now += edge.DealEvery {
		loads := make([]edge.Load, d.workers)
		for link, w := range d.of {
			if loads[w].Links == nil {
				loads[w].Links = map[plan.LinkID]float64{}
			}
			loads[w].Busy, loads[w].Links[plan.LinkID(link)] = loads[w].Busy+share(link), share(link)
		}
		if d.now >= until {
			for _, load := range slices.DeleteFunc(loads, func(l edge.Load) bool { return l.Links == nil }) {
				busy = append(busy, load.Busy)
			}
			return busy, moves
		}
		for _, m := range d.Review(loads) {
			for moves++; len(m.Links) > 0; m.Links = m.Links[1:] {
				d.of[m.Links[0]] = m.To
			}
		}
	}
}

func each(share float64) func(int) float64 { return func(int) float64 { return share } }

func TestLinksAreOnAsFewWorkersAsKeepUp(t *testing.T) {
	d := dealing{workers: 16}
	if busy, moves := d.play(time.Minute, each(0.007)); len(busy) != 1 || moves != 0 {
		t.Errorf("a quarter of a core's work is dealt as %.2f, in %d moves", busy, moves)
	}
	if busy, _ := d.play(2*plan.Slot, each(0.056)); slices.Max(busy) > 0.4 {
		t.Errorf("a second after the work has grown eightfold: %.2f", busy)
	}
	if _, moves := d.play(time.Minute, each(0.056)); moves > 2 {
		t.Errorf("%d moves under a steady load", moves)
	}
	if busy, _ := d.play(time.Minute, each(0.007)); len(busy) != 1 || slices.Max(d.of[:]) != 0 {
		t.Errorf("after the rush: %.2f on %v", busy, d.of)
	}
}

func TestWorkersThatAreAllBusyShareTheLoad(t *testing.T) {
	d := dealing{workers: 3}
	uneven := func(link int) float64 { return 0.02 + 0.002*float64(link) }
	if busy, _ := d.play(10*time.Second, uneven); len(busy) != 3 || slices.Max(busy) > slices.Min(busy)+0.2 {
		t.Errorf("%.2f", busy)
	}
}

func TestALinkThatFillsAWorkerIsNotPassedAround(t *testing.T) {
	d := dealing{workers: 4}
	one := func(link int) float64 { return map[int]float64{7: 0.9}[link] }
	if _, moves := d.play(time.Minute, one); moves != 0 {
		t.Errorf("%d moves", moves)
	}
}

func TestChanceOnABusyMachineMovesFewLinks(t *testing.T) {
	d, chance := dealing{workers: 8}, rand.New(rand.NewPCG(1, 2))
	d.play(10*time.Second, each(0.12))
	var stolen [8]float64
	_, moves := d.play(time.Minute, func(link int) float64 {
		if link == 0 {
			for i := range stolen {
				stolen[i] = 0.5 + chance.Float64()
			}
		}
		return 0.12 * stolen[d.of[link]]
	})
	if moves > 6 {
		t.Errorf("%d moves", moves)
	}
}
