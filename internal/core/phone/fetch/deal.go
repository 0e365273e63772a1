package fetch

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Parts go to the paths by the grant's split. Each write costs processor time and airtime, so a part goes whole to one
// path, unless it is a key frame or that path could not bring it in half the time there is. It is then sliced. Slices that no
// path has such room for, as at a tap, go wherever they will arrive soonest.
//
// A busy link sends a part only its slack before that plays, however fast the path is. One that has little of the split would
// otherwise seem to have room for all that the main paths are slow with, and hold the whole viewing back to its own slack.

// mostCredit is by how many parts a path may run ahead of its share or behind it.
const mostCredit = 4

// inTheWay is about what a path may still be carrying at a tap. It keeps the key frame off a slow path that would bring little of it.
const inTheWay = 6 << 10

// Dealer shares parts out among paths.
type Dealer struct {
	// credit is by how many bytes each path is behind its share. Ten unequal parts follow a split only coarsely, so the
	// remainder is carried over.
	credit [paths.MostSlots]int
}

// hand is one path during a deal.
type hand struct {
	*paths.Path
	share plan.Kbps     // 0 for a path that is to get only what no other has room for
	free  time.Duration // when it will have brought all that it has been dealt so far
	// minor says that it has under a third of the grant, and bySplit that no path of the split has left its share to the others.
	minor, bySplit bool
	// turn is when its link will come to the part that is being dealt, if it is minor and clearly busier than another.
	turn time.Duration
}

func (h *hand) arrival(bytes int) time.Duration { return h.free + h.Kbps().Time(bytes) }

// inTurn is the arrival after the wait in the link's queue.
func (h *hand) inTurn(bytes int) time.Duration { return max(h.free, h.turn) + h.Kbps().Time(bytes) }

// handsOf lists the paths that can be dealt to. Those of the best grade share by the split or, if that has none of them, by
// their rates. While all are down they are dealt to nonetheless, so that a greeting can carry a subscription.
func handsOf(now time.Duration, ps *paths.Set, started bool) (hands []*hand) {
	newest := ps.Granted(now)
	grant := newest.Grant
	var granted, onBest plan.Kbps
	for _, a := range ps.All {
		granted += grant.On(a.Crosses)
		if a.Grade == ps.Best() {
			onBest += grant.On(a.Crosses)
		}
	}
	if a := ps.Sole(now); a != nil {
		return []*hand{{Path: a, share: a.Kbps(), free: now, bySplit: true}}
	}
	for _, a := range ps.All {
		h := &hand{Path: a, free: now + a.Status.RoundTrip, minor: 3*grant.On(a.Crosses) < granted, bySplit: onBest == granted}
		excused := a.Excused(now)
		if a.Grade == paths.Benched {
			h.free += now - a.Heard - excused
		}
		// A path whose news of the plan is stale has that much of a queue, whatever rate its last status told. An overloaded link only tells it seldom.
		if told := a.Status.Granted; told.Plan.Epoch != 0 && !a.Status.Overloaded {
			h.free += max(0, newest.Born-told.Born-plan.Slot-excused)
		}
		if !started {
			h.free += a.Kbps().Time(inTheWay)
		}
		if a.Grade == ps.Best() && onBest > 0 {
			h.share = grant.On(a.Crosses)
		} else if a.Grade == ps.Best() {
			h.share = a.Kbps()
		}
		if a.Grade != paths.Down || ps.Best() == paths.Down && !a.OnProbation() && !a.OnTrial() {
			hands = append(hands, h)
		}
	}
	return hands
}

// Deal gives out every slice that is neither in hand nor owed.
func (d *Dealer) Deal(now time.Duration, b *Buffer) {
	if !b.Undealt {
		return
	}
	hands := handsOf(now, b.paths, b.Started)
	b.Undealt = false
	for at, s := range b.pending {
		p, from := s.part(at), max(now, b.Feed.FilmedAt(at+1))
		var takers []*hand
		for _, h := range hands {
			h.free = max(h.free, from) + h.Kbps().Time(s.bytes(at, p.owed[h.Slot]))
			if h.Serves(s.Rung, b.Feed.Index(at)) {
				takers = append(takers, h)
			}
		}
		if left := ^p.Have &^ p.owedExcept(-1); left != 0 && len(takers) > 0 {
			queueUp(takers, b.Plays(now, at))
			d.dealPart(p, left, takers, s.bytes(at, 1)+1, (from+b.Plays(now, at))/2, b.Feed.Index(at) == 0)
			p.dealt = now
		} else if left != 0 {
			b.Undealt = true
		}
	}
}

// queueUp sets each path's turn, for a part that plays at some time.
func queueUp(takers []*hand, plays time.Duration) {
	var mostSlack time.Duration
	for _, h := range takers {
		mostSlack = max(mostSlack, h.Status.Slack)
	}
	for _, h := range takers {
		h.turn = 0
		if h.minor && h.Status.Slack < mostSlack-rescueLead/2 {
			h.turn = plays - h.Status.Slack
		}
	}
}

// dealPart gives out some slices of a part, each of about so many bytes, which should arrive by some time.
func (d *Dealer) dealPart(p *Part, left media.Slices, takers []*hand, sliceBytes int, by time.Duration, key bool) {
	var shares plan.Kbps
	for _, h := range takers {
		shares += h.share
	}
	bytes, most := left.Len()*sliceBytes, mostCredit*media.SlicesPerPart*sliceBytes
	for _, h := range takers {
		d.credit[h.Slot] = min(max(d.credit[h.Slot]+int(int64(bytes)*int64(h.share)/int64(max(shares, 1))), -most), most)
	}
	step := 1
	if h := d.taker(takers, 0, clock.Never); p.Doubted != nil || !key && h.share > 0 && h.arrival(bytes) <= by {
		step = left.Len()
	}
	var counts [paths.MostSlots]int
	for range left.Len() / step {
		h := d.taker(takers, step*sliceBytes, by)
		counts[h.Slot], d.credit[h.Slot], h.free = counts[h.Slot]+step, d.credit[h.Slot]-step*sliceBytes, h.arrival(step*sliceBytes)
	}
	for _, h := range takers {
		share := left.Head(counts[h.Slot])
		p.owed[h.Slot], left, h.Outdated = p.owed[h.Slot]|share, left&^share, h.Outdated || share != 0
	}
}

// taker is the path that is furthest behind its share, of those that have one and can bring some bytes in time. If there is
// none, it is the one by which they will arrive soonest. A path whose turn comes late still gets its own share.
func (d *Dealer) taker(takers []*hand, bytes int, by time.Duration) *hand {
	hasRoom := func(h *hand) bool {
		return h.share > 0 && h.arrival(bytes) <= by && (h.turn <= by || h.bySplit && d.credit[h.Slot] > 0)
	}
	best := takers[0]
	for _, h := range takers[1:] {
		if hasRoom(best) && hasRoom(h) && d.credit[h.Slot] > d.credit[best.Slot] || !hasRoom(best) && (hasRoom(h) || h.inTurn(bytes) < best.inTurn(bytes)) {
			best = h
		}
	}
	return best
}
