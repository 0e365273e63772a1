package plan

import (
	"cmp"
	"slices"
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
}

// Senders is sorted by link.
type Senders []Sender

// Of finds one link's.
func (all Senders) Of(link LinkID) (Sender, bool) {
	i, ok := slices.BinarySearchFunc(all, link, func(s Sender, link LinkID) int { return cmp.Compare(s.Link, link) })
	if !ok {
		return Sender{}, false
	}
	return all[i], true
}
