package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const rowPathKbps = 3000

// row is phones behind one wire, which their paths share equally.
type row []*ear

// busyRow seats phones that each ask for more than a test lasts.
func (b *bench) busyRow() row {
	r := make(row, 40)
	b.govern(len(r), 3)
	for i := range r {
		r[i] = b.open(plan.ViewerID(i))
		r[i].manual, r[i].wants.SignalKbps = true, rowPathKbps
		r[i].ask(1, 3, proto.MostBuffer)
	}
	return r
}

// carry runs the wire at a rate, and returns how many paths were carrying video, on average and at most.
func (r row) carry(kbps plan.Kbps, span time.Duration) (mean float64, most int) {
	for passed := time.Duration(0); passed < span; passed += ms {
		if passed%link.TickEvery == 0 {
			r[0].bench.wait(link.TickEvery)
		}
		sharing, carrying := 0, 0
		for _, e := range r {
			sharing += min(e.unacked, 1)
			if e.unacked > 1000 {
				carrying++
			}
		}
		mean, most = mean+float64(carrying)/float64(span/ms), max(most, carrying)
		for _, e := range r {
			e.unacked = max(0, e.unacked-min(rowPathKbps, kbps/plan.Kbps(max(1, sharing))).Payload().Bytes(ms))
		}
	}
	return mean, most
}

// If all forty were drawn in, a tap would get only an equal share of the wire.
func TestAWireThatSagsDrawsInNoMorePaths(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	r := b.busyRow()
	r.carry(benchKbps/4, 3*time.Second)
	if mean, most := r.carry(benchKbps/4, time.Second); mean < 2 || most > 11 {
		t.Errorf("%.1f paths share a wire that 2 would fill, and at times %d", mean, most)
	}
}

func TestASagIsSeenThoughFewPathsAreServedAtOnce(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	r := b.busyRow()
	r.carry(benchKbps, 500*ms)
	if status := b.Batch(b.now).Status; status.BookableKbps < benchKbps*9/10 {
		t.Errorf("before the sag it offers %d kbit/s", status.BookableKbps)
	}
	r.carry(benchKbps*3/4, 1500*ms)
	if status := b.Batch(b.now).Status; status.BookableKbps < benchKbps*6/10 || status.BookableKbps > benchKbps*3/4 {
		t.Errorf("it offers %d kbit/s", status.BookableKbps)
	}
}

// lied runs 120 viewers on a healthy wire of 300 Mbit/s, and returns the least that the link offers the plan. The liars claim a
// strong signal and acknowledge slowly.
func lied(t *testing.T, liars, paths, wishes int) (least plan.Kbps) {
	const viewers, steps, step = 120, 1667, 3 * link.TickEvery
	b := newBench(t)
	b.Set(settings(300_000))
	b.govern(viewers, 0)
	var honest, lying []*ear
	for id := range plan.ViewerID(viewers) {
		if int(id) >= liars {
			honest = append(honest, b.open(id))
			continue
		}
		for range paths {
			e := b.open(id)
			e.manual, lying = true, append(lying, e)
		}
	}
	least = 300_000
	for n := range steps {
		for i, e := range honest {
			if n%160 == i*160/len(honest) {
				e.ask(n/160, 0, 2*time.Second)
			}
		}
		for _, e := range lying {
			if e.unacked = max(0, e.unacked-240); n%16 != 0 {
				continue
			}
			if e.wants.SignalKbps = plan.Kbps(60_000 + n%32*10); n%160 == 0 {
				e.wants.Wishes = nil
				for seq := range wishes {
					e.wants.Wishes = append(e.wants.Wishes, wish(seq, 0, b.now+300*ms))
				}
			}
			e.subscribe()
		}
		b.wait(step)
		least = min(least, b.Batch(b.now).Status.BookableKbps)
	}
	return least
}

func TestSlowAcknowledgementsOfAFewAreNotTheWire(t *testing.T) {
	t.Parallel()
	usual := lied(t, 0, 0, 0)
	for _, c := range [][3]int{{1, 1, 1}, {1, 4, 4}, {2, 4, 4}, {3, 4, 4}, {10, 1, 1}, {10, 4, 1}, {10, 4, 4}} {
		if least := lied(t, c[0], c[1], c[2]); least < usual*9/10 {
			t.Errorf("%d liars, %d paths each, %d wishes a path: it offers %d kbit/s at worst, not %d", c[0], c[1], c[2], least, usual)
		}
	}
}

// Ten fans are granted rung 2, which takes 24 Mbit/s. The plan has yet to hear of the wire's rate.
func TestTheCeilingIsTheRungThatFits(t *testing.T) {
	t.Parallel()
	for kbps, want := range map[plan.Kbps][2]proto.Ceiling{
		60_000: {proto.NoCeiling, proto.NoCeiling}, 30_000: {200, proto.NoCeiling}, 20_000: {130, 170}, 12_000: {30, 70}, 6000: {0, 0},
	} {
		b := newBench(t)
		b.Set(settings(kbps))
		b.govern(10, 2)
		e := b.open(0).ask(1, 0, time.Second)
		if b.wait(time.Second); e.status().Ceiling < want[0] || e.status().Ceiling > want[1] {
			t.Errorf("on a wire of %d kbit/s the ceiling is %d, want %v", kbps, e.status().Ceiling, want)
		}
	}
}

// Every fan taps at once, on a link that the plan has filled. Promise 5 lets them fall by one rung.
func TestALateLinkLowersItsCeilingByAtMostOneRung(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.Set(settings(80_000))
	b.govern(30, 2)
	var ears []*ear
	for id := range plan.ViewerID(30) {
		e := b.open(id)
		e.wants.PartTime = 0
		ears = append(ears, e.ask(1, 2, 0))
	}
	least := proto.NoCeiling
	for range 40 {
		b.wait(100 * ms)
		least = min(least, b.State(b.now).Ceiling)
	}
	if least < proto.CeilingAt(1) || least >= proto.CeilingAt(2) || ears[0].status().Ceiling < proto.CeilingAt(2) {
		t.Errorf("the ceiling fell to %d, and ends at %d", least, ears[0].status().Ceiling)
	}
}
