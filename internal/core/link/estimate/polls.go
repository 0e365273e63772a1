package estimate

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
)

// inFlight stands for a path that has bytes that have not arrived. Every tick counts them all, and to read a Path costs several cache
// misses. So this has all that a tick needs until the next poll. It is renewed after each write and poll, while the Path is in the cache.
type inFlight struct {
	path *Path
	// On a radio whose window is shut, a poll from opensAt on might open it.
	pollAt, opensAt time.Duration
	share           pathrate.Share
}

// Track renews the path's entry among those in flight, or adds or removes it.
func (p *Path) Track() {
	e := p.link
	if !p.added || p.rate.Pending() == 0 && p.HasRoom() {
		p.untrack()
		return
	}
	if p.inFlight == 0 {
		e.inFlight = append(e.inFlight, inFlight{})
		p.inFlight = len(e.inFlight)
	}
	entry := inFlight{path: p, pollAt: p.rate.NextPoll(), opensAt: math.MaxInt64}
	if e.window != nil {
		first := e.window.FirstNews(&p.flow, p.rate.RoundTrip(), p.solo.Fallen())
		if entry.pollAt = max(entry.pollAt, first); p.flow.Holds() {
			entry.opensAt = first
		}
	}
	if p.Newest {
		entry.share = p.rate.Share()
	}
	e.inFlight[p.inFlight-1] = entry
}

func (p *Path) untrack() {
	if p.inFlight == 0 {
		return
	}
	all := p.link.inFlight
	last := all[len(all)-1]
	all[p.inFlight-1], last.path.inFlight = last, p.inFlight
	p.link.inFlight, p.inFlight = slices.Delete(all, len(all)-1, len(all)), 0
}

// Supersede says that the path's viewer has a newer one.
func (p *Path) Supersede() {
	if p.Newest = false; p.inFlight > 0 {
		p.Track()
	}
}

// Polls begins a tick's count of the bytes in flight, and yields the paths whose connections should be read. Read it to its end.
func (e *Estimator) Polls(now time.Duration) iter.Seq[*Path] {
	return func(yield func(*Path) bool) {
		e.wire.Recount()
		measuring, shut := e.wire.Measuring(), e.window != nil && !e.window.Open()
		for _, f := range e.inFlight {
			p := f.path
			due := now >= f.pollAt || measuring && now >= p.rate.NextPoll() || shut && now >= f.opensAt
			if due && f.share != (pathrate.Share{}) {
				e.wire.Count(&p.rate)
			} else {
				e.wire.CountShare(f.share)
			}
			if due && !yield(p) {
				return
			}
		}
	}
}
