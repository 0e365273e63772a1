package emulate

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// queue holds packets for a ticker.
type queue interface {
	// step notes the packets that have come, and lets go of those that are due. Its times count from began.
	step(began time.Time, stats *DelayStats) error
	// An idle queue needs no step until its descriptor is readable.
	idle() bool
	descriptor() int
}

// ticker is a thread that serves a few links' queues once a tick.
//
// All that follows from a packet is done within the system call that lets it go: TCP takes the acknowledgement and
// sends more, and the phone's socket receives that. So one thread cannot serve a hall. But waking costs about as much
// as a tick's work for one link, so a thread for each link would waste cores. The threads may run on any core.
type ticker struct {
	load  plan.Kbps // the sum of its links' rates, each times its cost
	ended chan struct{}

	mu      sync.Mutex // guards these, and is held throughout a tick's work
	queues  []queue
	stats   DelayStats
	closing bool
}

const (
	// A packet is let go up to a tick after it is due, and never early.
	tick = 2 * time.Millisecond
	// LateAfter is well beyond what the ticks explain.
	LateAfter = 5 * time.Millisecond
	// A ticker takes on links up to maxTickerLoad, which keeps its core under a third busy. A goal and a failed edge together double that.
	maxTickerLoad = 2_500_000
	// Phones report and acknowledge on a thin link too, so each counts for at least leastLoad.
	leastLoad = 200_000
	// A link with short trains, or with loss, costs up to so many times what one with long trains does.
	shortTrainsCost, lossyCost = 4, 8
)

// DelayStats says how faithfully packets were delayed by NFQueue.
type DelayStats struct {
	// Packets were delayed. Late of them were let go over LateAfter past their time. Overflowed more were lost because
	// their thread fell too far behind.
	Packets, Late, Overflowed int64
	// Err is why a thread stopped, after which its links hear nothing.
	Err error
}

func (s *DelayStats) count(late bool) {
	if s.Packets++; late {
		s.Late++
	}
}

// DelayStats adds up every link's. It is zero with Netem.
func (n *Network) DelayStats() (sum DelayStats) {
	for _, t := range n.tickers {
		t.mu.Lock()
		s := t.stats
		t.mu.Unlock()
		sum = DelayStats{sum.Packets + s.Packets, sum.Late + s.Late, sum.Overflowed + s.Overflowed, errors.Join(sum.Err, s.Err)}
	}
	return sum
}

// tickerFor gives a link to the newest ticker, or to a new one if that has enough.
func (n *Network) tickerFor(rate plan.Kbps, air Air) *ticker {
	switch {
	case air.LossPercent > 0:
		rate *= lossyCost
	case !n.LongTrains:
		rate *= shortTrainsCost
	}
	if rate = max(rate, leastLoad); len(n.tickers) == 0 || n.tickers[len(n.tickers)-1].load+rate > maxTickerLoad {
		n.start(&ticker{}, tick)
	}
	t := n.tickers[len(n.tickers)-1]
	t.load += rate
	return t
}

func (n *Network) start(t *ticker, tick time.Duration) {
	t.ended, n.tickers = make(chan struct{}), append(n.tickers, t)
	go t.run(tick)
}

func (t *ticker) run(tick time.Duration) {
	defer close(t.ended)
	// The thread stands in for hardware, so it goes ahead of every process. Without root it cannot.
	runtime.LockOSThread()
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
	var idle []unix.PollFd
	for began := time.Now(); ; {
		next := time.Since(began).Truncate(tick) + tick
		t.mu.Lock()
		idle = idle[:0]
		for _, q := range t.queues {
			if err := q.step(began, &t.stats); err != nil {
				t.stats.Err, t.closing = fmt.Errorf("delay a link's packets: %w", err), true
			}
			if q.idle() {
				idle = append(idle, unix.PollFd{Fd: int32(q.descriptor()), Events: unix.POLLIN})
			}
		}
		closing, allIdle := t.closing, len(idle) == len(t.queues)
		t.mu.Unlock()
		// A signal that cuts either wait short does no harm.
		switch rest := next - time.Since(began); {
		case closing:
			return
		case allIdle:
			const lookAgainMs = 20 // for a new queue, or the end
			_, _ = unix.Poll(idle, lookAgainMs)
		case rest > 0:
			nap := unix.NsecToTimespec(int64(rest))
			_ = unix.Nanosleep(&nap, nil)
		}
	}
}

func (t *ticker) close() {
	t.mu.Lock()
	t.closing = true
	t.mu.Unlock()
	<-t.ended
	for _, q := range t.queues {
		_ = unix.Close(q.descriptor())
	}
}
