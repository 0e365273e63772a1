package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/knob"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Parts go to the paths by the grant's split. Each write costs processor time and airtime, so a part goes whole to one
// path, unless it is a key frame or that path could not bring it in half the time there is. It is then sliced. Slices that no
// path has such room for, as at a tap, go wherever they will arrive soonest.

var sliceAll = knob.F("sliceAll", 0) != 0
var sliceKeys = knob.On("sliceKeys")

// dealer shares parts out among paths.
type dealer struct {
	// credit is by how many bytes each path is behind its share. Ten unequal parts follow a split only coarsely, so the
	// remainder is carried over.
	credit [plan.MaxPaths]float64
}

// hand is one path during a deal.
type hand struct {
	*path
	share float64       // of the bytes; 0 for a path that is to get only what no other has room for
	free  time.Duration // when it will have brought all that it has been dealt so far
}

// hands lists the paths that can be dealt to. Those of the best grade share by the split or, if that has none of them, by their rates.
func hands(now time.Duration, ps *paths) []hand {
	all, grant := make([]hand, 0, plan.MaxPaths), ps.granted(now).Grant
	var granted, carried plan.Kbps
	for _, a := range ps.all {
		if a.grade == ps.best {
			granted, carried = granted+grant.On(a.Link), carried+a.kbps()
		}
	}
	for _, a := range ps.all {
		h := hand{path: a, free: now + a.status.RoundTrip}
		switch {
		case a.grade == down && (ps.best < down || a.probe != nil):
			continue
		case a.grade == benched:
			h.free += now - a.heard
		}
		switch {
		case a.grade > ps.best:
		case granted > 0:
			h.share = float64(grant.On(a.Link)) / float64(granted)
		default:
			h.share = float64(a.kbps()) / float64(carried)
		}
		all = append(all, h)
	}
	return all
}

// deal gives out every slice that is neither in hand nor owed.
func (d *dealer) deal(now time.Duration, v *viewing, ps *paths, sizes *sizes) {
	if !v.undealt {
		return
	}
	all := hands(now, ps)
	v.undealt = len(all) == 0
	for at, s := range v.pending {
		p, exists := &s.parts[at.Index()], filmedAt(v.feed, at+1)
		takers := make([]*hand, 0, plan.MaxPaths)
		for i := range all {
			h := &all[i]
			h.free = max(h.free, exists) + h.kbps().Time(sizes.of(s.Rung, at.Index(), p.owed[h.slot]))
			if at.Index() > 0 || s.Rung == 0 || h.status.Planned {
				takers = append(takers, h)
			}
		}
		left := p.undealt()
		if left == 0 {
			continue
		}
		if len(takers) == 0 {
			v.undealt = true
			continue
		}
		from := max(now, exists)
		by := from + (v.plays(now, at)-from)/2
		d.dealPart(p, takers, sizes.of(s.Rung, at.Index(), 1)+1, by, at.Index() == 0 && sliceKeys || sliceAll)
		if p.deals == 0 {
			s.pattern[at.Index()] = p.owed
		}
		v.last = s
		p.dealt, p.deals = now, p.deals+1
	}
}

// dealPart gives out one part's slices, each of about so many bytes, which should arrive by some time.
func (d *dealer) dealPart(p *part, takers []*hand, sliceBytes int, by time.Duration, sliced bool) {
	left := p.undealt()
	bytes := left.Len() * sliceBytes
	for _, h := range takers {
		d.credit[h.slot] = min(max(d.credit[h.slot]+h.share*float64(bytes), -4*float64(sliceBytes*media.SlicesPerPart)), 4*float64(sliceBytes*media.SlicesPerPart))
	}
	var counts [plan.MaxPaths]int
	give := func(h *hand, slices int) {
		counts[h.slot] += slices
		d.credit[h.slot] -= float64(slices * sliceBytes)
		h.free += h.kbps().Time(slices * sliceBytes)
	}
	if h := d.neediest(takers, 0, never); p.spoiled {
		give(d.taker(takers, bytes, by), left.Len())
	} else if !sliced && h != nil && h.arrival(bytes) <= by {
		give(h, left.Len())
	} else {
		for range left.Len() {
			give(d.taker(takers, sliceBytes, by), 1)
		}
	}
	for _, h := range takers {
		share := left.Head(counts[h.slot])
		p.owed[h.slot], left, h.outdated = p.owed[h.slot]|share, left&^share, h.outdated || share != 0
	}
}

func (h *hand) arrival(bytes int) time.Duration { return h.free + h.kbps().Time(bytes) }

// neediest is the path that is furthest behind its share, among those that have one and can bring some bytes in time.
func (d *dealer) neediest(takers []*hand, bytes int, by time.Duration) (best *hand) {
	for _, h := range takers {
		if h.share > 0 && h.arrival(bytes) <= by && (best == nil || d.credit[h.slot] > d.credit[best.slot]) {
			best = h
		}
	}
	return best
}

// taker is the neediest path, or else the one by which the bytes will arrive soonest.
func (d *dealer) taker(takers []*hand, bytes int, by time.Duration) *hand {
	best := d.neediest(takers, bytes, by)
	if best != nil {
		return best
	}
	for _, h := range takers {
		if best == nil || h.arrival(bytes) < best.arrival(bytes) {
			best = h
		}
	}
	return best
}
