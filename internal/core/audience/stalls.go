package audience

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// StallsWithin is how far back Stalls looks.
const StallsWithin = 10 * time.Second

// Stalls counts the fans whose pictures have lately stood still for a slot in all. A slow camera gives many short stalls, which no single
// report shows, and a report does not tell a stall from the wait after a tap. Tallies do both.
//
// The zero value is ready. It is not safe for concurrent use.
type Stalls struct {
	players map[player]*stalled
}

type player struct {
	viewer  plan.ViewerID
	session uint32
}

// stalled is one player's: its newest viewing's total, and what it has lately gained.
type stalled struct {
	heardAt         time.Time
	number, totalMs int
	recent          []stall
}

type stall struct {
	at time.Time
	ms int
}

// Take notes a tally that a phone sent at some time. A player's first says nothing of when its stalls were.
func (s *Stalls) Take(at time.Time, t plan.Tally) {
	if s.players == nil {
		s.players = map[player]*stalled{}
	}
	p := row(s.players, player{t.Viewer, t.Session})
	gainMs := 0
	for i, v := range t.Viewings {
		if number := t.First + i; number > p.number {
			p.number, p.totalMs = number, 0
		} else if number < p.number {
			continue
		}
		totalMs := max(p.totalMs, v.WaitedMs-v.StartMs)
		gainMs, p.totalMs = gainMs+totalMs-p.totalMs, totalMs
	}
	if passed := at.Sub(p.heardAt); passed > 0 {
		if p.heardAt = at; gainMs > 0 && passed < StallsWithin {
			p.recent = append(p.recent, stall{at, gainMs})
		}
	}
}

// Fans is the count for the time before now. It forgets all that is older, so it must be called now and then.
func (s *Stalls) Fans(now time.Time) int {
	since, stalling := now.Add(-StallsWithin), map[plan.ViewerID]bool{}
	maps.DeleteFunc(s.players, func(id player, p *stalled) bool {
		p.recent = slices.DeleteFunc(p.recent, func(one stall) bool { return one.at.Before(since) })
		ms := 0
		for _, one := range p.recent {
			ms += one.ms
		}
		if int64(ms) >= slotMs {
			stalling[id.viewer] = true
		}
		return p.heardAt.Before(since)
	})
	return len(stalling)
}
