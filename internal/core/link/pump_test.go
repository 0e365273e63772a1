package link

import (
	"testing"
	"time"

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
		r[i].manual = true
		_ = r[i].say(&proto.Watch{Viewing: 1, Feed: "main", SignalKbps: rowPathKbps}, &proto.Request{ID: 1, Rung: 3, Pieces: 1<<32 - 1, Due: latestDue})
	}
	return r
}

// carry runs the wire at a rate, and returns how many paths were carrying video at the end.
func (r row) carry(kbps plan.Kbps, span time.Duration) (carrying int) {
	for range span / ms {
		r[0].bench.wait(ms)
		carrying = 0
		for _, e := range r {
			if e.unacked > 1000 {
				carrying++
			}
		}
		for _, e := range r {
			e.unacked = max(0, e.unacked-min(rowPathKbps, kbps/plan.Kbps(max(1, carrying))).Payload().Bytes(ms))
		}
	}
	return carrying
}

// The wire stands still for less time than makes a path late or lifts the limit, so only the limit holds the link back.
func TestAWireThatFallsBehindDrawsInNoMorePaths(t *testing.T) {
	b := newBench(t)
	if paths := b.busyRow().carry(0, 40*time.Millisecond); paths < 5 || paths > 11 {
		t.Errorf("%d paths share a wire that 7 would fill", paths)
	}
}

func TestASagIsSeenThoughFewPathsAreServedAtOnce(t *testing.T) {
	b := newBench(t)
	r := b.busyRow()
	r.carry(benchKbps, 500*time.Millisecond)
	if status := b.Batch(b.now).Status; status.BookableKbps < benchKbps*9/10 {
		t.Errorf("before the sag it offers %d kbit/s", status.BookableKbps)
	}
	r.carry(benchKbps*3/4, 1500*time.Millisecond)
	if status := b.Batch(b.now).Status; status.BookableKbps < benchKbps*6/10 || status.BookableKbps > benchKbps*3/4 {
		t.Errorf("it offers %d kbit/s", status.BookableKbps)
	}
}
