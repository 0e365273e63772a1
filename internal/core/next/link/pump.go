package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/next/link/meter"
)

var fillOn = knob.On("fill")

// leastWitnesses is how many phones may well be slow at once, however few a link has.
const leastWitnesses = 3

// liars is how many of the link's viewers may be slow on purpose without being taken for a slow wire.
func (l *Link) liars() int { return len(l.viewers) / 12 }

// pump sends pieces for as long as the wire's pace, the slot's budget and the sockets allow.
func (l *Link) pump(now time.Duration) {
	l.wire.Begin(now, l.tickedAt+TickEvery)
	for {
		p, fill := l.pick(now)
		paced := p != nil && !(l.wire.Open(now) && l.send(now, p))
		if p == nil || paced {
			l.wire.End(paced, fill)
			return
		}
	}
}

// pick finds the path to send to: the earliest deadline among the viewers that are within their grants, or else among those
// that may use idle capacity. It sums up the paths in use on the way, and unless a fan is waiting it looks no further than it
// takes to fill the wire.
func (l *Link) pick(now time.Duration) (*Path, meter.Fill) {
	fill := l.wire.Fill(l.liars())
	l.fills++
	var beyond *Path
	for _, p := range l.queue {
		v, urgent := p.viewer, p.next.urgent(now)
		switch {
		case fillOn && fill.Full && !urgent:
			return nil, fill
		case p.meter.Room() == 0:
			if v.fill != l.fills {
				v.fill = l.fills
				fill.Add(&p.meter)
			}
		case v.account.within(now, urgent):
			return p, fill
		case beyond == nil && v.mayUseIdle(now):
			beyond = p
		}
	}
	return beyond, fill
}

// send writes a path's next piece, and is false if the slot's budget is too small. A write costs far more than its bytes, so
// it leaves no small rest for another.
func (l *Link) send(now time.Duration, p *Path) bool {
	next := p.next
	run := next.wish.Slices[next.part.Index].Run()
	sliceBytes := next.part.Bytes/media.SlicesPerPart + 1
	if fits := max(1, min(p.meter.Room(), l.wire.MostBytes())/sliceBytes); 2*run.Len() > 3*fits {
		run = run.Head(fits)
	}
	if run = run.Head(l.ledger.Budget() / sliceBytes); run == 0 {
		return false
	}
	if p.hasNews(now) {
		p.tell(now)
	}
	piece := p.wishes.piece(next.wish, next.part, run)
	l.ledger.Spend(len(piece.Video))
	l.wire.Video(p.write(now, piece))
	playTime := media.PartTime * time.Duration(run.Len()) / media.SlicesPerPart
	p.viewer.account.charge(now, l.Ladder[next.wish.Rung], playTime, next.urgent(now))
	p.requeue(now)
	return true
}
