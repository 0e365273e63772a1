package crowd

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/record"
)

// steadyAfter is how long after its last tap or move a fan counts as steady.
const steadyAfter = 10 * time.Second

// writes counts what one phone writes to its sockets while it is steady.
type writes struct {
	unsampled atomic.Int64
	sampledAt time.Time
	steady    record.Writes
}

// sample counts the time since it was last called, if the phone is playing and was steady for all of that.
func (w *writes) sample(now, actedAt time.Time, playing bool) {
	count := int(w.unsampled.Swap(0))
	if playing && w.sampledAt.Sub(actedAt) >= steadyAfter {
		w.steady.Writes, w.steady.Seconds = w.steady.Writes+count, w.steady.Seconds+now.Sub(w.sampledAt).Seconds()
	}
	w.sampledAt = now
}

// steadyWrites sums the fans' counts, once the evening is over.
func (c *crowd) steadyWrites() (sum record.Writes) {
	for _, f := range c.fans {
		sum.Writes, sum.Seconds = sum.Writes+f.writes.steady.Writes, sum.Seconds+f.writes.steady.Seconds
	}
	return sum
}
