package plan

import (
	"cmp"
	"slices"
	"time"
)

// EdgeID names an edge: a server that phones dial. It comes from the edge's certificate. A link that has a public address of
// its own is served by the edge that has its number.
type EdgeID uint16

// Sender is a plan's word on which edge sends on one link.
type Sender struct {
	Link LinkID
	Edge EdgeID
	// Backup gets the link if Edge fails, so phones that lose Edge go there. It is Edge if no other could.
	Backup EdgeID
	// Pending says that another edge may still hold grants for the link, so that this plan gives none.
	Pending bool
	// Wait, unless it is 0, is the longest that it must stay so, from the plan's solve. Only the next leader needs it.
	Wait  time.Duration
	Stage Stage
}

// Stage is how far an orderly move of a link to its Backup has got. Edge sends, with grants, in all of them.
type Stage uint8

const (
	// Steady links are not moving.
	Steady Stage = iota
	// Calling has the link's phones open a second connection, to the backup.
	Calling
	// Final is Calling, with grants that end before the next plan is made. So that plan can give the backup its own at once.
	Final
)

// beatSlack is by how much two solves may be less than a whole number of slots apart, and a link still change hands in the second.
const beatSlack = 20 * time.Millisecond

// GrantLife is how long an edge honours a plan's grants for a shared link. They end just ahead of a solve, even by a clock that is
// 1% slow, since the next sender would otherwise wait for a whole slot more.
func (s Stage) GrantLife() time.Duration {
	life := GrantLife
	if s == Final {
		life = Slot
	}
	return life*99/100 - beatSlack
}

// Senders is sorted by link. A plan has those of the shared links alone.
type Senders []Sender

// Of finds one link's.
func (all Senders) Of(link LinkID) (Sender, bool) {
	i, ok := slices.BinarySearchFunc(all, link, func(s Sender, link LinkID) int { return cmp.Compare(s.Link, link) })
	if !ok {
		return Sender{}, false
	}
	return all[i], true
}
