package link

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
)

// inFlight stands for a path that has bytes that have not arrived. Every tick counts them all, and to read a Path costs several cache misses.
// So this has all that a tick needs until the next poll. It is renewed after each write and poll, while the Path is in the cache.
type inFlight struct {
	path   *Path
	pollAt time.Duration
	share  pathrate.Share
}

// track renews the path's entry among those in flight, or adds or removes it.
func (p *Path) track() {
	l := p.link
	if p.closed || p.meter.Pending() == 0 && p.meter.Room() > 0 {
		p.untrack()
		return
	}
	if p.inFlight == 0 {
		l.inFlight = append(l.inFlight, inFlight{})
		p.inFlight = len(l.inFlight)
	}
	entry := inFlight{path: p, pollAt: p.meter.NextPoll()}
	if p.counts() {
		entry.share = p.meter.Share()
	}
	l.inFlight[p.inFlight-1] = entry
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

// counts tells whether an open path is the one by which the wire counts its viewer.
func (p *Path) counts() bool { return p == p.viewer.paths[len(p.viewer.paths)-1] }

// Polls lists the paths whose connections should be read before the next Advance. The list is good until the next call.
func (l *Link) Polls(now time.Duration) []*Path {
	l.polls = slices.DeleteFunc(append(l.polls[:0], l.greeted...), (*Path).Closed) // a Welcome comes with the round trip
	l.wire.Recount()
	measuring := l.wire.Measuring()
	for _, f := range l.inFlight {
		p := f.path
		due := now >= f.pollAt || measuring && now >= p.meter.NextPoll() || l.radio != nil && l.radio.Awaits(now, &p.flow, p.meter.RoundTrip())
		if due {
			l.polls = append(l.polls, p)
		}
		if due && f.share != (pathrate.Share{}) {
			l.wire.Count(&p.meter)
		} else {
			l.wire.CountShare(f.share)
		}
	}
	return l.polls
}

// Polled takes in what the kernel says of a path's connection.
func (l *Link) Polled(now time.Duration, p *Path, reading pathrate.Reading) {
	p.rtt = reading.RTT
	if p.greeting {
		return
	}
	arrived := max(0, p.meter.Pending()-reading.Pending())
	if p.meter.Polled(now, reading); l.radio != nil {
		l.radio.Polled(now, &p.flow, p.airtime(arrived), p.airtime(reading.Pending()), p.meter.RoundTrip())
		p.learnSolo(now, reading, arrived)
		if reading.Choked {
			l.radio.Drop(&p.flow)
		}
	}
	if p.track(); p.meter.Quiet() > p.patience() {
		l.Closed(p)
	}
}
