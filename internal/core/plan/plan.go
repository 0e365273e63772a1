// Package plan is the vocabulary that every part of Kestrel shares: ladder, report, grant, plan and epoch.
package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// Slot is the time between two plans, and the period of a link's byte budget.
	Slot = 500 * time.Millisecond
	// GrantLife is how long a grant holds, counted from just before its plan was solved.
	GrantLife = 4 * Slot
	// SegmentTime is how long one segment plays.
	SegmentTime = 2 * time.Second
	// MaxPaths is the most links that one viewer may use at once.
	MaxPaths = 4
	// MaxRungs is the longest ladder.
	MaxRungs = 16
)

// Kbps is a rate in kbit/s.
type Kbps int

// Bytes is what the rate carries in d.
func (k Kbps) Bytes(d time.Duration) int { return int(int64(k) * d.Microseconds() / 8000) }

// Time is how long the rate takes to carry bytes. A rate under 1 kbit/s counts as 1.
func (k Kbps) Time(bytes int) time.Duration {
	return time.Duration(int64(bytes) * 8_000_000 / int64(max(k, 1)))
}

// RateOf is the rate that carries bytes in d.
func RateOf(bytes int, d time.Duration) Kbps {
	return Kbps(int64(bytes) * 8000 / max(d.Microseconds(), 1))
}

// Scaled is k * part / whole. The product of two rates would overflow an int of 32 bits.
func (k Kbps) Scaled(part, whole Kbps) Kbps {
	return Kbps(int64(k) * int64(part) / int64(max(whole, 1)))
}

// Payload is the part of a rate on the wire that is left for video after the headers of Ethernet, IP, TCP and TLS.
func (k Kbps) Payload() Kbps { return k * 95 / 100 }

// Rung is an index into a Ladder. Rung 0 is the lowest.
type Rung int

// Ladder is the bitrates on offer, in rising order.
type Ladder []Kbps

// Top is the highest rung.
func (l Ladder) Top() Rung { return Rung(len(l) - 1) }

// Speed is how fast a viewer plays. Each is half the one before.
type Speed uint8

// The speeds.
const (
	FullSpeed Speed = iota
	HalfSpeed
	QuarterSpeed
)

// Stretch is how long some media time takes to play.
func (s Speed) Stretch(d time.Duration) time.Duration { return d << s }

// Of is the rate that a viewer needs to play a bitrate, rounded up.
func (s Speed) Of(bitrate Kbps) Kbps { return (bitrate + 1<<s - 1) >> s }

// ViewerID names a viewer. It comes from the viewer's ticket.
type ViewerID uint64

// LinkID names a link. It comes from the venue file.
type LinkID uint16

// Epoch counts leaders, from 1. Zero means none.
type Epoch uint64

// ID names a plan. Plans are ordered by epoch, then by slot. The zero ID means no plan.
type ID struct {
	Epoch Epoch
	Slot  uint64
}

// Before tells whether a is older than b.
func (a ID) Before(b ID) bool { return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Slot < b.Slot }

func (a ID) String() string { return fmt.Sprintf("%d.%d", a.Epoch, a.Slot) }

// Share is a rate on one link.
type Share struct {
	Link LinkID
	Kbps Kbps
}

// Grant is what a plan gives one viewer.
type Grant struct {
	Viewer ViewerID
	Rung   Rung
	// Base is the rung that all of this viewer's equals reached. Where it is under Rung, the viewer holds the odd
	// rung, and is the first to give it up when its links run late.
	Base Rung
	// Tight says that the rung above Base may be the fair one, since the plan missed it by no more than its own errors.
	Tight bool
	// Waiting means that not even the lowest rung fits. Rung is then 0 and Split is empty.
	Waiting bool
	// Split adds up to the rung's bitrate at the viewer's Speed. It has no zero shares. A link that declares less than the plan
	// counted on tells phones its own share shrunk.
	Split []Share
}

// Diff tells, in the order of viewers, how one sorted list of grants becomes another.
func Diff(old, next []Grant, changed func(*Grant), gone func(ViewerID)) {
	for i := range next {
		g := &next[i]
		for ; len(old) > 0 && old[0].Viewer < g.Viewer; old = old[1:] {
			gone(old[0].Viewer)
		}
		held := len(old) > 0 && old[0].Viewer == g.Viewer
		if !held || !old[0].Equal(*g) {
			changed(g)
		}
		if held {
			old = old[1:]
		}
	}
	for _, g := range old {
		gone(g.Viewer)
	}
}

// Equal tells whether two grants give the same viewer the same.
func (g Grant) Equal(h Grant) bool {
	return g.Viewer == h.Viewer && g.Rung == h.Rung && g.Base == h.Base && g.Tight == h.Tight && g.Waiting == h.Waiting && slices.Equal(g.Split, h.Split)
}

// Floor is the lowest rung that a phone may choose and still be within one of its fair rung.
func (g Grant) Floor() Rung {
	if g.Tight {
		return min(g.Base, g.Rung)
	}
	return max(0, min(g.Base, g.Rung)-1)
}

// On is the grant's share of one link.
func (g Grant) On(link LinkID) Kbps {
	for _, s := range g.Split {
		if s.Link == link {
			return s.Kbps
		}
	}
	return 0
}

// Plan is the controller's decision for one slot.
type Plan struct {
	ID ID
	// Grants is sorted by viewer, with one grant for each viewer that is watching, but for those whose grants follow from the Levels.
	Grants  []Grant
	Levels  Levels
	Senders Senders
}

// Grant finds one viewer's grant.
func (p Plan) Grant(viewer ViewerID) (Grant, bool) {
	i, ok := slices.BinarySearchFunc(p.Grants, viewer, func(g Grant, v ViewerID) int { return cmp.Compare(g.Viewer, v) })
	if !ok {
		return Grant{}, false
	}
	return p.Grants[i], true
}

// ErrOtherLadder means that two nodes' venue files have different ladders. A rung would mean another bitrate to each, so they do not work together.
var ErrOtherLadder = errors.New("the venue files differ in ladder_kbps")

// Match compares the ladder of a node with that of one which calls it. A caller that states none is not checked.
func (l Ladder) Match(callers Ladder) error {
	if len(callers) == 0 || slices.Equal(l, callers) {
		return nil
	}
	return fmt.Errorf("%w: the caller has %v, and the node that it called has %v", ErrOtherLadder, callers, l)
}
