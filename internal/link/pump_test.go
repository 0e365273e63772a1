package link

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const rowPathKbps = 3000

// row is phones behind one wire, which their paths share equally.
type row struct {
	mu      sync.Mutex
	unacked [40]int
}

type seat struct {
	*row
	number int
}

func (s seat) Send(frame []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unacked[s.number] += len(frame)
	return len(frame), nil
}

func (s seat) Poll() (meter.Reading, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return meter.Reading{Unacked: s.unacked[s.number]}, nil
}

func (seat) Close() {}

// busyRow seats phones that each ask for more than a test lasts.
func busyRow(t *testing.T, l *link) *row {
	r := &row{}
	govern(t, l, len(r.unacked), 3)
	for i := range r.unacked {
		s := l.open(plan.ViewerID(i), 0, seat{r, i}, maxSessionsPerViewer)
		frame := proto.Append(nil, &proto.Watch{Viewing: 1, Feed: "main", SignalKbps: rowPathKbps})
		if err := s.receive(proto.Append(frame, &proto.Request{ID: 1, Rung: 3, Pieces: 1<<32 - 1, Due: latestDue})); err != nil {
			t.Fatal(err)
		}
	}
	return r
}

// carry runs the wire at a rate, and returns how many paths were carrying video at the end.
func (r *row) carry(kbps plan.Kbps, span time.Duration) (carrying int) {
	for range span / time.Millisecond {
		time.Sleep(time.Millisecond)
		r.mu.Lock()
		carrying = 0
		for _, bytes := range r.unacked {
			if bytes > 1000 {
				carrying++
			}
		}
		for i := range r.unacked {
			r.unacked[i] = max(0, r.unacked[i]-min(rowPathKbps, kbps/plan.Kbps(max(1, carrying))).Payload().Bytes(time.Millisecond))
		}
		r.mu.Unlock()
	}
	return carrying
}

// The wire stands still for less time than makes a path late or lifts the limit, so only the limit holds the link back.
func TestAWireThatFallsBehindDrawsInNoMorePaths(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		if paths := busyRow(t, l).carry(0, 40*time.Millisecond); paths < 5 || paths > 11 {
			t.Errorf("%d paths share a wire that 7 would fill", paths)
		}
	})
}

func TestASagIsSeenThoughFewPathsAreServedAtOnce(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		r := busyRow(t, l)
		r.carry(benchKbps, 500*time.Millisecond)
		if status, _ := l.Batch(); status.BookableKbps < benchKbps*9/10 {
			t.Errorf("before the sag it offers %d kbit/s", status.BookableKbps)
		}
		r.carry(benchKbps*3/4, 1500*time.Millisecond)
		if status, _ := l.Batch(); status.BookableKbps < benchKbps*6/10 || status.BookableKbps > benchKbps*3/4 {
			t.Errorf("it offers %d kbit/s", status.BookableKbps)
		}
	})
}
