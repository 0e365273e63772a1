package edge

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A worker that has any link wakes for every tick, which costs as much as several writes, and leaves its core's caches cold for the next.
// So links are dealt to as few workers as keep up with them. That is measured, since the same Gbit/s costs three times as much on lossy
// paths, and twice as much at a goal.

const (
	// DealEvery is the time between two reviews, and so about how long a worker stays overloaded while another rests.
	DealEvery = plan.Slot / 5
	// A worker sheds links while its ticks take over shedAbove of its time, to one that has leastGap less to do. A tap would otherwise wait for long ticks.
	shedAbove, leastGap = 0.6, 0.15
	// Two are joined once they have together taken under joinBelow for joinAfter.
	joinBelow, joinAfter = 0.5, plan.SegmentTime
)

// Load is what one worker has had to do since the last review.
type Load struct {
	// Busy is the share of the time that its ticks took.
	Busy float64
	// Links has how long each took of that, in any unit.
	Links map[plan.LinkID]float64
}

// Move hands some links from one worker to another.
type Move struct {
	From, To int
	Links    []plan.LinkID
}

// Deal decides which worker has which links. The first worker is never left without any.
type Deal struct {
	busy        []float64     // of each worker, as a mean over two reviews
	crowdedTill time.Duration // when last no two could have been joined
}

// Review takes a Load for each worker.
func (d *Deal) Review(now time.Duration, loads []Load) (moves []Move) {
	d.busy = append(d.busy, make([]float64, len(loads)-len(d.busy))...)
	var order []int // from the least busy
	for i, load := range loads {
		d.busy[i], order = (d.busy[i]+min(load.Busy, 1))/2, append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(d.busy[a], d.busy[b]) })

	for i, idlest := len(order)-1, 0; i > idlest && d.busy[order[i]] > shedAbove; i-- {
		if move := d.shed(order[i], order[idlest], loads[order[i]]); len(move.Links) > 0 {
			moves, idlest = append(moves, move), idlest+1
		}
	}
	order = slices.DeleteFunc(order, func(i int) bool { return i > 0 && len(loads[i].Links) == 0 })
	if len(moves) > 0 || len(order) < 2 || d.busy[order[0]]+d.busy[order[1]] > joinBelow {
		d.crowdedTill = now
	} else if now >= d.crowdedTill+joinAfter {
		from, to := max(order[0], order[1]), min(order[0], order[1])
		d.crowdedTill, d.busy[from], d.busy[to] = now, 0, d.busy[from]+d.busy[to]
		return []Move{{from, to, loads[from].heaviestFirst()}}
	}
	return moves
}

// shed picks links that leave two workers more alike.
func (d *Deal) shed(from, to int, load Load) Move {
	move, all := Move{From: from, To: to}, 0.0
	for _, took := range load.Links {
		all += took
	}
	busy := d.busy[from]
	for _, id := range load.heaviestFirst() {
		if share := busy * load.Links[id] / all; share > 0 && d.busy[from]-d.busy[to] > share+leastGap {
			move.Links, d.busy[from], d.busy[to] = append(move.Links, id), d.busy[from]-share, d.busy[to]+share
		}
	}
	return move
}

func (l Load) heaviestFirst() (links []plan.LinkID) {
	for id := range l.Links {
		links = append(links, id)
	}
	slices.SortFunc(links, func(a, b plan.LinkID) int { return cmp.Or(cmp.Compare(l.Links[b], l.Links[a]), cmp.Compare(a, b)) })
	return links
}
