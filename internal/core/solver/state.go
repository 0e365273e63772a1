package solver

import (
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

type (
	// kbps is a rate on one path or of one viewer. Ceilings are at most plan.Unlimited, so it cannot overflow.
	kbps = int32
	// rung is a plan.Rung, or none.
	rung = int8
	// rates is a ladder, at each speed.
	rates = [plan.QuarterSpeed + 1][plan.MaxRungs]kbps
	// split is a rate for each of a viewer's paths.
	split = [plan.MaxPaths]kbps
)

const (
	none  rung = -1
	never rung = math.MaxInt8
)

// viewer fills one cache line, since a solve is mostly passes over all viewers.
type viewer struct {
	link    [plan.MaxPaths]uint16 // indices into sector.links, all different
	ceiling split                 // at most the link's capacity; positive, unless that is drained
	share   split                 // at most ceiling; adds up to the rate of rung, except during a raise
	wish    split                 // the last plan's split, mended to fit the ceilings; adds up to the rate of kept
	paths   uint8                 // how many of the above are in use

	rung rung // what it has been given so far
	base rung // what all of its equals were given, once the rungs are filled
	kept rung // what it held in the last plan, and at most top
	top  rung // the most that it may be given in this plan

	speed plan.Speed
	stage stage
	due   bool // to have its split looked over
}

// stage is for how long a viewer has been watching.
type stage uint8

const (
	starting stage = iota
	playing
	away  // it has only just lost its place (places.go)
	paced // it has played for a while, so what it gains over kept counts against its links' climbKbps
)

type link struct {
	roomKbps     int64 // capacity less the viewers' shares; never negative
	capacityKbps int64
	reservedKbps int64 // what was taken off its room while the lowest rung was filled
	heldKbps     int64 // what the lowest rung takes of it, for those who had places
	climbKbps    int64 // how much more may go to climbing viewers in this plan
	id           plan.LinkID
	lowestOnly   bool
	movable      bool
	drained      bool
	slow         bool // its wire has been found to carry less than it should
	mayReach     rung // see floor.go
	// closedAt is the rung at which a search found that no more room can be brought to this link, or never.
	closedAt [efforts]rung
}

func emptyLink(whole link, capacityKbps int64) link {
	return link{
		id: whole.id, slow: whole.slow, movable: whole.movable, drained: whole.drained, capacityKbps: capacityKbps, roomKbps: capacityKbps, climbKbps: capacityKbps/climbSlots + 1,
		closedAt: [efforts]rung{never, never, never},
	}
}

// sector is a plan in the making, for all viewers or, in a very large venue, for some.
type sector struct {
	rate      rates
	viewers   []viewer                 // in the order of their claim to the odd rung
	resting   int32                    // viewers from this one on have had their turn, and have no claim to keep the odd rung
	links     []link                   // all of the venue's, each with this sector's part of its capacity
	hopes     []rung                   // by viewer: the highest rung that might be fair for it (floor.go)
	hoped     [][plan.MaxRungs]float64 // by link
	lodgers   []bool                   // by viewer (drains.go)
	standings []standing               // by viewer (handover.go)
	graph     graph
	queues    queues
	changes   []change // since the raise in hand began, or the trial
	trial     bool     // raises will be taken back
	late      lateness
}

// change is an amount that was added to one path of one viewer.
type change struct {
	viewer int32
	path   uint8
	amount kbps
}

// add puts amount, which may be negative, on one path.
func (n *sector) add(v *viewer, p uint8, amount kbps) {
	v.share[p] += amount
	n.links[v.link[p]].roomKbps -= int64(amount)
}

// try is an add that undo can take back.
func (n *sector) try(viewer int32, p uint8, amount kbps) {
	n.add(&n.viewers[viewer], p, amount)
	n.changes = append(n.changes, change{viewer, p, amount})
}

// undo takes back all changes but the first keep. It is for the caller to reopen arcs.
func (n *sector) undo(keep int) (undone []change) {
	n.changes, undone = n.changes[:keep], n.changes[keep:]
	for _, c := range undone {
		n.add(&n.viewers[c.viewer], c.path, -c.amount)
	}
	return undone
}

// fits is as much of amount as the link of path p has room for.
func (n *sector) fits(v *viewer, p uint8, amount kbps) kbps {
	return kbps(min(int64(amount), n.links[v.link[p]].roomKbps))
}

// lateness asks the caller, at the first search and then seldom enough to cost nothing, whether time is up.
type lateness struct {
	ask      func() bool
	searches int
	yes      bool
}

func (l *lateness) now() bool {
	if !l.yes && l.ask != nil && l.searches%64 == 0 {
		l.yes = l.ask()
	}
	l.searches++
	return l.yes
}

// resize returns a slice of length n with arbitrary content, in the memory of s if that is enough.
func resize[T any](s []T, n int) []T {
	if n > cap(s) {
		return make([]T, n, n+n/8)
	}
	return s[:n]
}
