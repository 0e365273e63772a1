package pathrate

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func TestAWireOpensAfterALongRest(t *testing.T) {
	for told, rest := range map[plan.Kbps]time.Duration{10_000_000: 14 * 24 * time.Hour, 100_000_000: 30 * time.Hour} {
		w := NewWire(0, told)
		if w.Begin(rest, Ticks{Most: rest}); !w.Open() {
			t.Errorf("a wire of %d kbit/s is shut after %v with no video", told, rest)
		}
	}
}

// Even were one viewer counted once for each of its paths.
func TestOneViewerCannotHideOtherPathsFades(t *testing.T) {
	faded := func(paths int) plan.Kbps {
		w := NewWire(0, 300_000)
		liar, p := Path{Wire: w}, Path{Wire: w}
		liar.Signal(0, 100_000)
		p.Signal(0, 20_000)
		for now := 10 * ms; now < 5*time.Second; now += 10 * ms {
			p.Polled(now, Reading{Unsent: max(0, p.Pending()-plan.Kbps(1000).Bytes(10*ms))})
			w.Begin(now, onTime)
			w.Video(Cost(p.Room()))
			p.Wrote(now, p.Room())
			w.Recount()
			liar.Wrote(now, liar.Room())
			for range paths {
				w.Count(&liar)
			}
			w.End(now, false, 10)
		}
		return p.Kbps()
	}
	within(t, "a path of 1 Mbit/s", faded(0), 800, 1200)
	within(t, "the same beside a liar", faded(plan.MaxPaths), 800, 1200)
}
