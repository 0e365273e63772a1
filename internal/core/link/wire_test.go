package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The kernel counts retransmissions for a connection's whole life, and a player keeps its connection.
func TestOldRetransmissionsAreNotChargedWithEachSegment(t *testing.T) {
	offer := func(resent int) plan.Kbps {
		b := newBench(t)
		b.Set(Settings{300_000, 98})
		b.govern(10, 0)
		for range 10 {
			for id := range plan.ViewerID(10) {
				e := &ear{bench: b}
				e.path, _ = b.Download(b.now, id, media.Ref{Feed: "main"}, Hints{}, e)
				b.Polled(b.now, e.path, meter.Reading{Resent: resent})
				b.wait(200 * ms)
				e.leave()
			}
		}
		return b.Batch(b.now).Status.BookableKbps
	}
	// 6 MB is 2% of ten minutes at 4 Mbit/s. Nothing is lost during the test.
	if fresh, old := offer(0), offer(6<<20); old < fresh*95/100 {
		t.Errorf("with ten new connections it offers %d kbit/s, and with ten old ones %d", fresh, old)
	}
}

// lied runs 120 viewers on a healthy wire of 300 Mbit/s, and returns the least and the mean rate that it is said to carry.
// The liars claim a strong signal and acknowledge slowly.
func lied(t *testing.T, liars, paths, requests int) (least, mean plan.Kbps) {
	const viewers, steps = 120, 2000
	b := newBench(t)
	b.Set(Settings{300_000, 98})
	b.govern(viewers, 0)
	var honest, lying []*ear
	for id := range plan.ViewerID(viewers) {
		if int(id) >= liars {
			honest = append(honest, b.join(id, "main"))
			continue
		}
		for range paths {
			e := b.join(id, "main")
			e.manual, lying = true, append(lying, e)
		}
	}
	least = 300_000
	for step := range steps {
		for i, e := range honest {
			if step%200 == i*200/len(honest) {
				e.ask(1+step, 0, 2*time.Second)
			}
		}
		for _, e := range lying {
			e.unacked = max(0, e.unacked-200)
			if step%20 == 0 {
				_ = e.say(&proto.Watch{Viewing: 1, Feed: "main", SignalKbps: plan.Kbps(60_000 + step%40*10)})
			}
			for id := 1; step%200 == 0 && id <= requests; id++ {
				e.ask(id, 0, 300*ms)
			}
		}
		b.wait(10 * ms)
		offered := b.wire.Kbps()
		least, mean = min(least, offered), mean+offered
	}
	return least, mean / steps
}

func TestSlowAcknowledgementsOfAFewAreNotTheWire(t *testing.T) {
	_, usual := lied(t, 0, 0, 0)
	for _, c := range [][3]int{{1, 1, 1}, {1, 4, 4}, {2, 4, 4}, {3, 4, 4}, {10, 1, 1}, {10, 4, 1}, {10, 4, 4}} {
		if least, mean := lied(t, c[0], c[1], c[2]); least < usual*9/10 {
			t.Errorf("%d liars, %d paths each, %d requests a path: the wire is %d kbit/s at worst and %d on average, not %d",
				c[0], c[1], c[2], least, mean, usual)
		}
	}
}
