package edge

import (
	"crypto/tls"
	"runtime"
	"sync"
	"time"
)

// keyExchanges leaves out ML-KEM, which makes a handshake a third dearer, and thousands come at once when an edge fails. It guards a
// recording against the computers of years to come, and what crosses these connections is public video and tickets for one evening.
var keyExchanges = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}

const (
	// handshakeTime is about what one takes of a core.
	handshakeTime = 500 * time.Microsecond
	// staleAfter is the wait after which a browser may well give up before it is welcomed.
	staleAfter = 3 * time.Second
	// longestYield bounds what a worker leaves to handshakes after one tick, which may have been long only because the process was stopped.
	longestYield = 100 * time.Millisecond
)

// handshakes shares the cores between ticks and key exchanges.
//
// Go runs goroutines in turn, and a storm brings thousands. If they began at any set rate, an edge with less time than that would have its plans,
// its video and the ends of those same handshakes wait for seconds behind them. The controllers would take it for dead and move its links, which
// brings more dials. So the invariants are (journal/storm-that-feeds-itself.md):
//
//   - A key exchange begins only on a core that has no tick and no other, and after all else that was ready. A tick never waits for a core.
//   - While callers wait, a worker leaves them as much time as its last tick took. So they get all that is spare, and no less than half.
//   - None is spent on a caller that has gone, or is about to. The oldest goes first, but the newest while the oldest is stale.
type handshakes struct {
	mu      sync.Mutex // guards the rest
	free    int        // cores; negative while a tick shares one, and never positive while a caller waits
	waiting []waiter   // the oldest first
}

type waiter struct {
	since time.Time
	turn  chan struct{}
}

// join returns a channel that is closed once the caller has a core, which it must release.
func (h *handshakes) join(now time.Time) <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	turn := make(chan struct{})
	if h.free > 0 {
		h.free--
		close(turn)
	} else {
		h.waiting = append(h.waiting, waiter{now, turn})
	}
	return turn
}

// seize takes a core for a tick.
func (h *handshakes) seize() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.free--
}

// release gives a core back, and tells whether any caller was waiting. One whose time is over gets its turn only to leave.
func (h *handshakes) release(now time.Time) (wanted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := len(h.waiting) - 1
	if last < 0 || h.free < 0 {
		h.free++
	} else if waited := now.Sub(h.waiting[0].since); waited < staleAfter || waited >= helloWithin {
		close(h.waiting[0].turn)
		h.waiting = h.waiting[1:]
	} else {
		close(h.waiting[last].turn)
		h.waiting = h.waiting[:last]
	}
	return last >= 0
}

// beginExchange follows the caller's hello. It returns once the socket has a core, and is false if there is no more need of it.
func (s *socket) beginExchange() bool {
	since := time.Now()
	<-s.link.handshakes.join(since)
	if s.exchanging.Store(true); time.Since(since) >= helloWithin || s.abandoned() {
		s.endExchange()
		return false
	}
	runtime.Gosched()
	return true
}

// endExchange comes before the answer to the hello is written, so no caller can keep a core by being slow.
func (s *socket) endExchange() {
	if s.exchanging.Swap(false) {
		s.link.handshakes.release(time.Now())
	}
}
