package audience

import (
	"maps"
	"math/bits"
	"slices"
	"time"
)

// sums are those of the whole event, or of one feed, link or period.
type sums struct {
	Label
	// Fans is kept only for the event and for feeds.
	Fans, Peak, Views, Viewings       int64
	PlayedMs, WaitedMs, StartMs, Bits int64
	Waits                             waits

	// watching counts the fans of the sample that was taken at seenAt.
	watching int64
	seenAt   time.Time
}

func (s *sums) add(more *sums) {
	s.Peak, s.Views, s.Viewings = max(s.Peak, more.Peak), s.Views+more.Views, s.Viewings+more.Viewings
	s.PlayedMs, s.WaitedMs, s.StartMs, s.Bits = s.PlayedMs+more.PlayedMs, s.WaitedMs+more.WaitedMs, s.StartMs+more.StartMs, s.Bits+more.Bits
	for ms, viewings := range more.Waits {
		s.Waits.add(ms, viewings)
	}
}

// remove undoes add, but for peaks and waits.
func (s *sums) remove(less *sums) {
	s.Views, s.Viewings = s.Views-less.Views, s.Viewings-less.Viewings
	s.PlayedMs, s.Bits = max(0, s.PlayedMs-less.PlayedMs), max(0, s.Bits-less.Bits)
	s.WaitedMs = max(0, s.WaitedMs-less.WaitedMs)
	s.StartMs = min(max(0, s.StartMs-less.StartMs), s.WaitedMs)
}

// raise takes the higher peak of two Counts' sums, and the later sample.
func (s *sums) raise(other *sums) {
	if s.Peak = max(s.Peak, other.Peak); other.seenAt.After(s.seenAt) {
		s.watching, s.seenAt = other.watching, other.seenAt
	}
}

// see counts one more fan in the sample that is being taken.
func (s *sums) see(now time.Time) {
	if !s.seenAt.Equal(now) {
		s.watching, s.seenAt = 0, now
	}
	s.watching++
	s.Peak = max(s.Peak, s.watching)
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
