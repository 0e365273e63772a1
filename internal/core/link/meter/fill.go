package meter

import (
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// fillPercent is what the rates of the paths in use may add up to, against the pace.
	fillPercent = 120
	// A limit that has kept the link under shortPercent of its pace for shortFor is lifted for liftFor.
	shortPercent, shortFor, liftFor = 95, 200 * time.Millisecond, 1500 * time.Millisecond
)

// Fill limits how many paths a link serves at once. A wire that is a little slower than the pace would otherwise draw
// in ever more of them, and a tap would get only an equal share. But Pacer knows a sag only by the queue that this
// prevents, so the limit gives way when the link falls well short. The zero Fill is ready to use.
type Fill struct {
	from        time.Duration // since when the link has had more to send than it could
	spent       int           // on the wire since then
	liftedUntil time.Duration
}

// Limit is the most that the rates of the paths in use may add up to.
func (f *Fill) Limit(now time.Duration, pace plan.Kbps) plan.Kbps {
	if elapsed := now - f.from; elapsed >= shortFor {
		if 100*f.spent < shortPercent*pace.Bytes(elapsed) {
			f.liftedUntil = now + liftFor
		}
		f.from, f.spent = now, 0
	}
	if now < f.liftedUntil {
		return math.MaxInt32
	}
	return pace * fillPercent / 100
}

// Spend counts bytes on the wire.
func (f *Fill) Spend(cost int) { f.spent += cost }

// Idle says that the link has nothing more that it could send.
func (f *Fill) Idle(now time.Duration) { f.from, f.spent = now, 0 }
