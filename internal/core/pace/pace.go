// Package pace tells whether a camera's video keeps up with real time, from nothing but the arrival of its parts. So it serves for any
// encoder, and needs no clock but the origin's.
//
// A part's lag is its arrival less its media time. The network and an encoder's bursts only ever add to that, so the least lag in a few
// seconds is the encoder's own. It is constant while the encoder keeps up, and grows by what fans must wait while it does not.
package pace

import (
	"slices"
	"time"
)

const (
	// burst is the time in which an encoder that keeps up has sent at least one part with no extra lag, even if it sends whole segments.
	burst = 3 * time.Second
	// span is the time over which the speed is given.
	span = 10 * time.Second
	// A camera is slow once its lag has grown by sudden within a span, or by creeping in each of the last few. That is 90% and 99% speed.
	sudden, creeping, spans = span / 10, span / 100, 3
)

// Meter is one take's. The zero value is ready.
type Meter struct {
	arrivals []arrival // in order of both times
}

type arrival struct {
	at    time.Time
	media time.Duration
}

// Note takes in that video up to some media time arrived at some time. Video that fills an earlier hole says nothing of the speed.
func (m *Meter) Note(at time.Time, media time.Duration) {
	if n := len(m.arrivals); n > 0 && (media <= m.arrivals[n-1].media || at.Before(m.arrivals[n-1].at)) {
		return
	}
	for len(m.arrivals) > 0 && at.Sub(m.arrivals[0].at) > spans*span+2*burst {
		m.arrivals = m.arrivals[1:]
	}
	m.arrivals = append(m.arrivals, arrival{at, media})
}

// Slow gives the speed, in percent of real time, of a camera that is falling behind. It is 0 for any other, and until that can be told.
func (m *Meter) Slow() (percent int) {
	all := sinceOutage(m.arrivals)
	if len(all) == 0 {
		return 0
	}
	first, last := all[0].at, all[len(all)-1].at
	growth := func(i int) (lag, over time.Duration) { // in a span, counted back from the newest
		until := last.Add(-time.Duration(i) * span)
		from := until.Add(-span)
		if i == 0 && from.Before(first.Add(burst)) {
			from = first.Add(burst)
		}
		a, b := promptest(all, from), promptest(all, until)
		if over = b.at.Sub(a.at); a.at.IsZero() || over < burst {
			return 0, 0
		}
		return over - (b.media - a.media), over
	}
	lag, over := growth(0)
	for i := 0; lag < sudden && i < spans; i++ {
		if earlier, _ := growth(i); earlier < creeping {
			return 0
		}
	}
	return max(1, int(100*(over-lag)/over))
}

// sinceOutage drops what came before a single silence, which was an outage that is over. Repeated silences are a camera's slowness.
func sinceOutage(all []arrival) []arrival {
	var ends []int
	for i := 1; i < len(all); i++ {
		if all[i].at.Sub(all[i-1].at) >= burst {
			ends = append(ends, i)
		}
	}
	if n := len(ends); n == 1 || n > 1 && all[ends[n-1]-1].at.Sub(all[ends[n-2]].at) >= burst {
		return all[ends[n-1]:]
	}
	return all
}

// promptest is the arrival with the least lag in the burst that ends with the last arrival up to some time. It is zero if there is none.
func promptest(all []arrival, until time.Time) (best arrival) {
	n, _ := slices.BinarySearchFunc(all, until.Add(1), func(a arrival, t time.Time) int { return a.at.Compare(t) })
	for i := n - 1; i >= 0 && all[n-1].at.Sub(all[i].at) < burst; i-- {
		if a := all[i]; i == n-1 || best.at.Sub(a.at) > best.media-a.media {
			best = a
		}
	}
	return best
}
