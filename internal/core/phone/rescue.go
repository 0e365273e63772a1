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
	// A theft or a fresh start must bring a piece or the segment this much sooner, or it only makes duplicates.
	stealGain   = 15 * time.Millisecond
	restartGain = 80 * time.Millisecond
	// A theft must gain wasteGain more for each segment's worth of duplicates so far. Without that, a phone that is
	// slow to read takes every link for late, and fills them all.
	wasteGain = 300 * time.Millisecond
	// chunkGap and chunkBytes give the longest quiet between two chunks of a healthy lane.
	chunkGap   = 30 * time.Millisecond
	chunkBytes = 4096
	// lookEvery is how often a late fetch is looked at again when no message comes.
	lookEvery = 10 * time.Millisecond
)

// forecast is when a lane will be done with the pieces that it is to bring.
type forecast struct {
	lane   *lane
	pieces media.Pieces
	ready  time.Duration // when it could start on a first piece
	done   time.Duration
}

// rescue keeps the fetch on course. It finds lanes for pieces that have none; and if the segment is going to be
// late it moves pieces to sooner paths, or starts again at a lower rung if that is sooner still.
func (p *Phone) rescue() {
	f, due := p.fetch, p.viewing.due
	if rung := p.affordable(); rung < f.rung && p.now < due && f.joiner.Holds(f.cut.All()) == 0 && p.holdsGrant() {
		p.start(f.offer, rung) // costs nothing yet, and lets the links catch up
		f = p.fetch
	}
	lanes := p.forecasts(make([]forecast, 0, plan.MaxPaths))
	if len(lanes) == 0 {
		p.stranded()
		return
	}
	p.adopt(lanes)
	done := latest(lanes).done
	if done > due-margin {
		p.steal(lanes)
	}
	if best := min(done, together(lanes, int(f.cut)-f.joiner.Holds(f.cut.All()))); best > p.inTime(f.rung, lastMargin) {
		if carriers := p.usable(f.rung); len(carriers) < len(p.usable(min(f.rung, 1))) { // others say that there is no such rung
			for _, a := range carriers {
				p.fail(a)
			}
			p.weighGrants()
			p.start(f.offer, min(f.rung-1, p.choose(f.offer)))
			p.rescue()
			return
		}
		// Any fall is put off while a link that lacked the segment may yet get it in good time. One past the floor is put
		// off for as long as it can be, since most hold-ups pass.
		hope := p.now < due-handicap && slices.ContainsFunc(f.lanes, func(l *lane) bool { return p.now < l.refused })
		if rung, sooner := p.sooner(lanes); !hope && sooner < best-restartGain && (rung >= p.floor() || sooner > due-margin) {
			p.start(f.offer, rung)
			p.rescue()
			return
		}
	}
	// While a lane is silent, its forecast slips by twice the time that passes.
	p.wakeAt(p.now + max(lookEvery, (due-margin-done)/2))
}

// stranded is for a fetch that no path can go on with just now.
func (p *Phone) stranded() {
	if f := p.fetch; f.rung > 0 && len(p.usable(f.rung)) == 0 && len(p.usable(0)) > 0 {
		p.start(f.offer, min(f.rung-1, p.choose(f.offer)))
		p.rescue()
		return
	}
	p.wakeAt(p.now + retryAfter)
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
		// A trusted link that has lost its plan, or is draining, still finishes what it has taken on.
		distrusted := p.distrusts(l.path)
		if !p.up(l.path) || (!open || distrusted) && (p.now < l.refused || !slices.Contains(usable, l.path)) {
			if l.path.connected() && l.path.state(p.now) == plan.Down {
				l.pieces = 0 // whatever is on its way is still welcome
			} else if l.pieces != 0 || l.id != 0 && !l.path.connected() {
				p.letDown(l)
				p.closeLane(l)
			}
			continue
		}
		ready := p.ready(l)
		if open {
			ready, l.doubt = max(p.now, l.turn), p.doubt(l)
			p.wakeAt(l.path.downAt())
		}
		c := forecast{lane: l, ready: ready + l.doubt}
		if p.assign(&c, l.pieces); open && c.done > p.viewing.due-lastMargin {
			p.letDown(l)
		}
		if distrusted {
			c.ready += handicap
			p.assign(&c, l.pieces)
		}
		lanes = append(lanes, c)
	}
	return lanes
}

// ready is when a lane with no open request could start on a new one. If it has had one, the link has said.
func (p *Phone) ready(l *lane) time.Duration {
	if l.id != 0 {
		return max(p.now+l.path.rtt, l.turn)
	}
	return p.now + l.path.rtt + l.path.wait(p.viewing.due-p.now)
}

// doubt is twice the time by which a lane's bytes are overdue.
func (p *Phone) doubt(l *lane) time.Duration {
	return 2 * max(0, p.now-l.turn-l.path.rtt-chunkGap-l.path.speed().Time(chunkBytes))
}

func (p *Phone) assign(c *forecast, pieces media.Pieces) {
	c.pieces, c.done = pieces, 0
	if pieces != 0 {
		left := p.fetch.cut.Bytes(pieces) - p.fetch.joiner.Holds(pieces&c.lane.asked)
		c.done = c.ready + c.lane.path.speed().Time(left)
	}
}

func latest(lanes []forecast) *forecast {
	last := &lanes[0]
	for i := range lanes {
		if lanes[i].done > last.done {
			last = &lanes[i]
		}
	}
	return last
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

// adopt shares out the pieces that no lane has, by speed, and in runs, so that each link sends few chunks.
func (p *Phone) adopt(lanes []forecast) {
	orphans := p.fetch.cut.All() &^ p.fetch.joiner.Full()
	for _, l := range p.fetch.lanes {
		orphans &^= l.pieces
	}
	if orphans == 0 {
		return
	}
	for rest := orphans; rest != 0; rest &= rest - 1 {
		c := p.soonest(lanes, rest.First())
		p.assign(c, c.pieces|1<<rest.First())
	}
	rest := orphans
	for i := range lanes {
		c := &lanes[i]
		run := rest.Head((c.pieces & orphans).Len())
		c.lane.pieces, rest = c.lane.pieces|run, rest&^run
		p.assign(c, c.pieces&^orphans|run)
	}
}

// steal lets each lane that is about to run dry take a few pieces from the end of the latest, if it would bring them
// sooner. Taking only when idle, and only a little, keeps a wrong forecast cheap: the next theft corrects it.
// It takes no more than brings the segment in on time, since the thief's link has not planned for these bytes.
func (p *Phone) steal(lanes []forecast) {
	waste := wasteGain / time.Millisecond * time.Duration(p.wasted) / time.Duration(p.fetch.cut) * time.Millisecond
	for i := range lanes {
		thief := &lanes[i]
		queued := thief.lane.turn > p.now+stealFor // and so may be asked for more at no risk
		if dry := thief.done - thief.lane.path.rtt - stealAhead; p.now < dry && !queued {
			p.wakeAt(max(dry, p.now+lookEvery))
			continue
		}
		for thief.done < thief.ready+stealAhead+stealFor {
			from, taking := latest(lanes), *thief
			if from == thief || from.pieces == 0 || from.done <= p.viewing.due-margin-stealFor {
				break
			}
			piece := media.Pieces(1) << from.pieces.Last()
			gain := stealGain
			if !p.distrusts(from.lane.path) { // or it could keep its pieces by sending junk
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

// sooner returns the highest lower rung that would be in time, or else the least, and when it would be done.
func (p *Phone) sooner(lanes []forecast) (rung plan.Rung, done time.Duration) {
	f := p.fetch
	_, grant := p.grant()
	done = never
	for r, least := min(f.rung-1, grant.Rung), p.least(lanes); r >= least && (done == never || done > p.inTime(rung, lastMargin)); r-- {
		if r == 0 {
			lanes = p.withUnplanned(lanes)
		}
		rung, done = r, together(lanes, f.sizes[r])+latest(lanes).lane.path.rtt
	}
	return rung, done
}

// least is the lowest rung at which a late fetch may start again for now. A fan that holds on waits for the last moment
// at which the lowest rung would help, and none would while every lane is silent.
func (p *Phone) least(lanes []forecast) plan.Rung {
	if !p.holdsOn() {
		return 0
	}
	lanes, by := p.withUnplanned(lanes), p.viewing.due+shortStall-margin/2
	silent := !slices.ContainsFunc(lanes, func(c forecast) bool { return c.lane.doubt == 0 })
	if silent && p.now < by || together(lanes, p.fetch.sizes[0]) < by {
		return p.floor()
	}
	return 0
}

// withUnplanned adds the paths whose links have no plan, and so can bring only the lowest rung.
func (p *Phone) withUnplanned(lanes []forecast) []forecast {
	for _, a := range p.usable(0) {
		if !a.tick.Planned && !slices.ContainsFunc(lanes, func(c forecast) bool { return c.lane.path == a }) {
			l := &lane{path: a}
			lanes = append(slices.Clip(lanes), forecast{lane: l, ready: p.ready(l)})
		}
	}
	return lanes
}

// together is when the lanes would be done with so many bytes, each starting as soon as it is ready.
func together(lanes []forecast, bytes int) time.Duration {
	lanes = slices.Clone(lanes)
	slices.SortStableFunc(lanes, func(a, b forecast) int { return int(a.ready - b.ready) })
	var kbps plan.Kbps
	for i, c := range lanes[:len(lanes)-1] {
		kbps += c.lane.path.speed()
		if done := c.ready + kbps.Time(bytes); done <= lanes[i+1].ready {
			return done
		}
		bytes -= kbps.Bytes(lanes[i+1].ready - c.ready)
	}
	last := lanes[len(lanes)-1]
	return last.ready + (kbps + last.lane.path.speed()).Time(bytes)
}
