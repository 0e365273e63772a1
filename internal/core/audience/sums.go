package audience

import (
	"maps"
	"math/bits"
	"slices"
)

// sums are those of the whole event, or of one feed, link or period.
type sums struct {
	Label
	// Fans is kept only for the event and for feeds.
	Fans, Peak, Views, Viewings       int64
	PlayedMs, WaitedMs, StartMs, Bits int64
	Waits                             waits

	watching int64 // when the report was read
}

func (s *sums) add(more *sums) {
	s.Fans, s.Peak, s.Views, s.Viewings = s.Fans+more.Fans, max(s.Peak, more.Peak), s.Views+more.Views, s.Viewings+more.Viewings
	s.PlayedMs, s.WaitedMs, s.StartMs, s.Bits = s.PlayedMs+more.PlayedMs, s.WaitedMs+more.WaitedMs, s.StartMs+more.StartMs, s.Bits+more.Bits
	for ms, viewings := range more.Waits {
		s.Waits.add(ms, viewings)
	}
}

// waits counts viewings by their wait in ms, which is rounded to waitBits and so by under 0.4%. Unlike a histogram's, its counts can fall:
// a viewing moves on when it stalls.
type waits map[int64]int64

const waitBits = 8

func (w *waits) add(ms, viewings int64) {
	if *w == nil {
		*w = waits{}
	}
	step := int64(1) << max(0, bits.Len64(uint64(ms))-waitBits)
	rounded := (ms + step/2) / step * step
	if (*w)[rounded] += viewings; (*w)[rounded] == 0 {
		delete(*w, rounded)
	}
}

// seconds gives, for each share, the longest wait that at most that share of the viewings are under.
func (w waits) seconds(shares ...float64) []float64 {
	var all, shorter int64
	for _, viewings := range w {
		all += viewings
	}
	found := make([]float64, len(shares))
	for _, ms := range slices.Sorted(maps.Keys(w)) {
		for i, share := range shares {
			if shorter <= int64(share*float64(all)) {
				found[i] = float64(ms) / 1000
			}
		}
		shorter += w[ms]
	}
	return found
}
