package edge

import (
	"cmp"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A worker that has any link wakes for every tick, which costs as much as several writes, and leaves its core's caches cold for the next.
// So links are dealt to as few workers as keep up with them. That is measured, since the same Gbit/s costs three times as much on lossy
// paths, and rises by half when another edge fails.

const (
	// DealEvery is the time between two reviews, and so about how long a worker stays overloaded while another rests.
	DealEvery = plan.Slot / 5
	// A worker whose ticks take over shedAbove of its time wakes another at once, and gives it half. That leaves room for a goal.
	shedAbove = 0.4
	// Other moves go by the mean over evenEvery, since on a busy machine a review's own is mostly chance. Two workers that together take
	// under joinBelow are joined. One that takes over evenAbove gives links to one that will still have leastGap less to do.
	evenEvery, joinBelow, evenAbove, leastGap = plan.SegmentTime, 0.3, 0.6, 0.1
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
	lately []float64 // each worker's Busy, as a mean over two reviews
	// sums has the Busy of so many reviews, with no move between them.
	sums    []float64
	reviews int
}

// Review takes a Load for each worker, every DealEvery.
func (d *Deal) Review(loads []Load) (moves []Move) {
	if d.lately == nil {
		d.lately, d.sums = make([]float64, len(loads)), make([]float64, len(loads))
	}
	var awake, resting []int
	for i, load := range loads {
		if d.lately[i], d.sums[i] = (d.lately[i]+min(load.Busy, 1))/2, d.sums[i]+min(load.Busy, 1); i == 0 || len(load.Links) > 0 {
			awake = append(awake, i)
		} else {
			resting = append(resting, i)
		}
	}
	d.reviews++
	moves = pair(loads, d.lately, shedAbove, awake, resting)
	if len(moves) == 0 && d.reviews < int(evenEvery/DealEvery) {
		return nil
	} else if len(moves) == 0 {
		moves = d.even(loads, awake)
	}
	d.reviews = 0
	clear(d.sums)
	return moves
}

func (d *Deal) even(loads []Load, awake []int) []Move {
	usual := d.sums
	for i := range usual {
		usual[i] /= float64(d.reviews)
	}
	slices.SortStableFunc(awake, func(a, b int) int { return cmp.Compare(usual[a], usual[b]) })
	if len(awake) > 1 && usual[awake[0]]+usual[awake[1]] < joinBelow {
		from, to := max(awake[0], awake[1]), min(awake[0], awake[1])
		return []Move{{from, to, loads[from].heaviestFirst()}}
	}
	return pair(loads, usual, evenAbove, awake[len(awake)/2:], awake[:len(awake)/2])
}

// pair has each giver that is busier than most shed links to the next taker, from the busiest down. It keeps busy up to date.
func pair(loads []Load, busy []float64, most float64, givers, takers []int) (moves []Move) {
	for _, from := range slices.SortedStableFunc(slices.Values(givers), func(a, b int) int { return cmp.Compare(busy[b], busy[a]) }) {
		if len(moves) == len(takers) || busy[from] <= most {
			break
		}
		load, move, all := loads[from], Move{From: from, To: takers[len(moves)]}, 0.0
		for _, took := range load.Links {
			all += took
		}
		before := busy[from]
		for _, id := range load.heaviestFirst() {
			if share := before * load.Links[id] / all; share > 0 && busy[from]-busy[move.To] > share+leastGap {
				move.Links, busy[from], busy[move.To] = append(move.Links, id), busy[from]-share, busy[move.To]+share
			}
		}
		if len(move.Links) > 0 {
			moves = append(moves, move)
		}
	}
	return moves
}

func (l Load) heaviestFirst() (links []plan.LinkID) {
	for id := range l.Links {
		links = append(links, id)
	}
	slices.SortFunc(links, func(a, b plan.LinkID) int { return cmp.Or(cmp.Compare(l.Links[b], l.Links[a]), cmp.Compare(a, b)) })
	return links
}
