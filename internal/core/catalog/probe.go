package catalog

import (
	"fmt"
	"time"
)

// An origin writes nothing between cuts, so it would learn that its disk is full, read-only or hung only by failing to save a goal.
// It therefore probes the disk every few seconds, and is not ready while the last probe says that a cut would fail.

const (
	// UsualCutSeqs is the length of a replay whose start is not marked.
	UsualCutSeqs = 8
	// probeHungAfter is how long a probe may take. By then the caller of a cut would have given up.
	probeHungAfter = 8 * time.Second
)

// probe is the outcome of the last trial write. The zero value says that nothing is wrong.
type probe struct {
	began     time.Time // of the one that is under way; zero if there is none
	done      bool
	freeBytes int64
	err       error
}

// Probing says that a trial write begins. The outcome goes to Probed.
func (c *Catalog) Probing(now time.Time) { c.probe.began = now }

// Probed ends a trial write, and gives the room that is left on the disk.
func (c *Catalog) Probed(freeBytes int64, err error) {
	c.probe = probe{done: true, freeBytes: freeBytes, err: err}
}

// cannotSave says why a usual cut from every camera would not be saved, and is nil if it would.
func (c *Catalog) cannotSave() error {
	p := c.probe
	needed := c.usualCutBytes()
	switch {
	case p.err != nil:
		return fmt.Errorf("cannot write to disk, so no replay can be saved: %w", p.err)
	case p.done && p.freeBytes < needed:
		return fmt.Errorf("the disk is full: it has %.1f MB free, and a replay takes %.1f MB: withdraw some, or lower replays_mb", megabytes(p.freeBytes), megabytes(needed))
	case !p.began.IsZero() && c.time.now.Sub(p.began) >= probeHungAfter:
		return fmt.Errorf("the disk has not finished a write for %v, so no replay can be saved", c.time.now.Sub(p.began).Truncate(time.Second))
	}
	return nil
}

func (c *Catalog) usualCutBytes() int64 {
	cameras := 0
	for _, t := range c.kept {
		if c.isCamera(t) {
			cameras++
		}
	}
	return int64(UsualCutSeqs*max(1, cameras)) * int64(c.config.Limits.SeqBytes())
}

func megabytes(bytes int64) float64 { return float64(bytes) / (1 << 20) }
