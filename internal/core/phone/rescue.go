package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// A lane that has stealAhead of work left may take on stealFor more.
	stealAhead = 10 * time.Millisecond
	stealFor   = 60 * time.Millisecond
	// Stealing must bring a piece stealGain sooner, or it only makes duplicates.
	stealGain = 15 * time.Millisecond
	// It must gain wasteGain more for each segment's worth of duplicates so far. Without that, a phone that is
	// slow to read takes every link for late, and fills them all.
	wasteGain = 300 * time.Millisecond
	// lookEvery is how often a late fetch is looked at again when no message comes.
	lookEvery = 10 * time.Millisecond
)

// rescue keeps the fetch on course. It finds lanes for pieces that have none; and if the segment is going to be
// late it moves pieces to sooner paths, or starts again at a lower rung if that is sooner still.
func (p *Phone) rescue() {
	p.start(linksLate, p.fetch.offer, outlook{})
	f, due := p.fetch, p.viewing.due
	lanes := p.forecasts(make([]forecast, 0, plan.MaxPaths))
	if len(lanes) == 0 {
		if f.rung > 0 && len(p.usable(f.rung)) == 0 && len(p.usable(0)) > 0 {
			p.start(rungUnavailable, f.offer, outlook{})
			p.rescue()
		} else {
			p.wakeAt(p.now + retryAfter)
		}
		return
	}
	p.distribute(lanes)
	done := latest(lanes).done
	if done > due-margin {
		p.steal(lanes)
	}
	ahead := outlook{lanes, min(done, together(lanes, int(f.layout)-f.joiner.Holds(f.layout.All())))}
	if ahead.done > p.deadline(f.rung, lastMargin) && p.start(fetchLate, f.offer, ahead) {
		p.rescue()
		return
	}
	// While a lane is silent, its forecast slips by twice the time that passes.
	p.wakeAt(p.now + max(lookEvery, (due-margin-done)/2))
}

// forecasts closes the lanes of lost paths, and appends forecasts for those that can go on.
func (p *Phone) forecasts(lanes []forecast) []forecast {
	f, usable := p.fetch, p.usable(p.fetch.rung)
	for _, a := range usable {
		p.lane(a)
	}
	for _, l := range f.lanes {
		open := l.pieces&l.asked != 0
		if open {
			l.path.expected = min(l.path.expected, max(l.turn, l.path.heard))
		}
		p.noteVouching(l)
		// A trusted link that has lost its plan, or is draining, still finishes what it has taken on.
		if !p.up(l.path) || (!open || p.distrusts(l.path)) && (p.now < l.refused || !slices.Contains(usable, l.path)) {
			if l.path.connected() && l.path.state(p.now) == plan.Down {
				l.pieces = 0 // whatever is on its way is still welcome
			} else if l.pieces != 0 || l.id != 0 && !l.path.connected() {
				p.noteLate(l)
				p.closeLane(l)
			}
			continue
		}
		ready := p.ready(l)
		if open {
			ready, l.lateness = max(p.now, l.turn), p.lateness(l)
			p.wakeAt(l.path.downAt())
		}
		c := forecast{lane: l, ready: ready + l.lateness}
		if p.assign(&c, l.pieces); open && c.done > p.viewing.due-lastMargin {
			p.noteLate(l)
		}
		if doubt := p.doubt(l); doubt > 0 {
			c.ready += doubt
			p.assign(&c, l.pieces)
		}
		lanes = append(lanes, c)
	}
	return lanes
}

// soonest returns the lane that would be done first if it had piece i too.
func (p *Phone) soonest(lanes []forecast, i int) (best *forecast) {
	done := never
	for k := range lanes {
		c := lanes[k]
		if p.assign(&c, c.pieces|1<<i); c.done < done {
			best, done = &lanes[k], c.done
		}
	}
	return best
}

// distribute shares out the pieces that no lane has, by speed, and in runs, so that each link sends few chunks.
func (p *Phone) distribute(lanes []forecast) {
	unassigned := p.fetch.layout.All() &^ p.fetch.joiner.Full()
	for _, l := range p.fetch.lanes {
		unassigned &^= l.pieces
	}
	if unassigned == 0 {
		return
	}
	for rest := unassigned; rest != 0; rest &= rest - 1 {
		c := p.soonest(lanes, rest.First())
		p.assign(c, c.pieces|1<<rest.First())
	}
	rest := unassigned
	for i := range lanes {
		c := &lanes[i]
		run := rest.Head((c.pieces & unassigned).Len())
		c.lane.pieces, rest = c.lane.pieces|run, rest&^run
		p.assign(c, c.pieces&^unassigned|run)
	}
}

// steal lets each lane that is about to run dry take a few pieces from the end of the latest, if it would bring them
// sooner. Taking only when idle, and only a little, keeps a wrong forecast cheap: the next steal corrects it.
// It takes no more than brings the segment in on time, since the thief's link has not planned for these bytes.
func (p *Phone) steal(lanes []forecast) {
	waste := wasteGain / time.Millisecond * time.Duration(p.wasted) / time.Duration(p.fetch.layout) * time.Millisecond
	for i := range lanes {
		thief := &lanes[i]
		// Each move gives a link more to answer. So one that is overloaded takes pieces late, only when it has none, and in one go.
		overloaded := thief.lane.path.tick.Overloaded
		if overloaded && (thief.pieces != 0 || !p.reached(p.viewing.due-margin)) {
			continue
		}
		queued := thief.lane.turn > p.now+stealFor // and so may be asked for more at no risk
		if dry := thief.done - thief.lane.path.rtt - stealAhead; p.now < dry && !queued {
			p.wakeAt(max(dry, p.now+lookEvery))
			continue
		}
		for overloaded || thief.done < thief.ready+stealAhead+stealFor {
			from, taking := latest(lanes), *thief
			if from == thief || from.pieces == 0 || from.done <= p.viewing.due-margin-stealFor {
				break
			}
			piece := media.Pieces(1) << from.pieces.Last()
			gain := stealGain
			if p.doubt(from.lane) == 0 { // or it could keep its pieces by sending junk
				gain += waste
			}
			if p.assign(&taking, thief.pieces|piece); taking.done > from.done-gain {
				break
			}
			*thief = taking
			p.assign(from, from.pieces&^piece)
		}
	}
	for _, c := range lanes {
		c.lane.pieces = c.pieces
	}
}
