package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// chunkGap and chunkBytes give the longest quiet between two chunks of a healthy lane.
	chunkGap   = 30 * time.Millisecond
	chunkBytes = 4096
)

// forecast is when a lane will be done with the pieces that it is to bring.
type forecast struct {
	lane   *lane
	pieces media.Pieces
	ready  time.Duration // when it could start on a first piece
	done   time.Duration
}

// outlook is the forecast for a whole fetch.
type outlook struct {
	lanes []forecast
	done  time.Duration // the soonest that it could be whole, were its pieces shared out ideally
}

// ready is when a lane with no open request could start on a new one. If it has had one, the link has said.
func (p *Phone) ready(l *lane) time.Duration {
	if l.id != 0 {
		return max(p.now+l.path.rtt, l.turn)
	}
	return p.now + l.path.rtt + l.path.wait(p.viewing.due-p.now)
}

// lateness is twice the time by which a lane's bytes are overdue.
func (p *Phone) lateness(l *lane) time.Duration {
	return 2 * max(0, p.now-l.turn-l.path.rtt-chunkGap-l.path.speed().Time(chunkBytes))
}

func (p *Phone) assign(c *forecast, pieces media.Pieces) {
	c.pieces, c.done = pieces, 0
	if pieces != 0 {
		left := p.fetch.layout.Bytes(pieces) - p.fetch.joiner.Holds(pieces&c.lane.asked)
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

// atLower turns the fetch's forecasts into those for starting again at a lower rung. They differ for a link that grants
// that rung and not the fetch's. It has been left out, or may be holding the request back, so it is forecast afresh.
func (p *Phone) atLower(lanes []forecast, rung plan.Rung) []forecast {
	for _, a := range p.usable(rung) {
		old := p.lane(a)
		isOld := func(c forecast) bool { return c.lane == old }
		if grants := p.grants(a); grants < rung || grants >= p.fetch.rung || old.vouched && slices.ContainsFunc(lanes, isOld) {
			continue
		}
		l := &lane{path: a}
		lanes = append(slices.DeleteFunc(slices.Clone(lanes), isOld), forecast{lane: l, ready: p.ready(l) + old.lateness + p.doubt(l)})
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
