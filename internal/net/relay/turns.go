package relay

import (
	"sync"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
)

// reviewTurns is how often turns that have run out are looked for, while a connection waits for one.
const reviewTurns = 5 * time.Millisecond

var turnsEpoch = time.Now()

// turns gives core.Turns a clock, and wakes the connections that it names. Its zero value is ready.
type turns struct {
	mu        sync.Mutex // guards the rest
	core      core.Turns[*Conn]
	reviewing bool // a review is due
}

func (t *turns) update(f func(now time.Duration)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Since(turnsEpoch)
	f(now)
	begin, waiting := t.core.Next(now)
	for _, c := range begin {
		c.queue(func() { c.inTurn = true })
	}
	if waiting && !t.reviewing {
		t.reviewing = true
		time.AfterFunc(reviewTurns, func() { t.update(func(time.Duration) { t.reviewing = false }) })
	}
}

// writing takes note of a connection's next batch, and tells whether to ask for a receipt.
func (t *turns) writing(c *Conn, b batch) (timed bool) {
	t.update(func(now time.Duration) {
		t.core.Want(c, b.detour)
		timed = b.timed || len(b.parts) > 0 && t.core.Times(now, c)
	})
	return timed
}

func (t *turns) received(c *Conn) (due bool) {
	t.update(func(now time.Duration) { due = t.core.Received(now, c) })
	return due
}

func (t *turns) forget(c *Conn) { t.update(func(time.Duration) { t.core.Forget(c) }) }
