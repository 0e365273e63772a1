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
	i, ok := all.find(link)
	if !ok {
		return Sender{}, false
	}
	return all[i], true
}

// Involving lists the links of which an edge is the sender or the backup. It is never nil.
func (all Senders) Involving(edge EdgeID) []LinkID {
	links := []LinkID{}
	for _, s := range all {
		if s.Edge == edge || s.Backup == edge {
			links = append(links, s.Link)
		}
	}
	return links
}

// find needs no search where links are numbered from 0 on, as init numbers them.
func (all Senders) find(link LinkID) (int, bool) {
	if int(link) < len(all) && all[link].Link == link {
		return int(link), true
	}
	return slices.BinarySearchFunc(all, link, func(s Sender, link LinkID) int { return cmp.Compare(s.Link, link) })
}

// Since is those that differ from earlier ones of the same links. If the links differ, it is all of them.
func (all Senders) Since(before Senders) (changed Senders, sameLinks bool) {
	if len(all) != len(before) {
		return all, false
	}
	for i := range all {
		if all[i].Link != before[i].Link {
			return all, false
		} else if all[i] != before[i] {
			changed = append(changed, all[i])
		}
	}
	return changed, true
}

// With undoes Since. It leaves the list as it is, and is false if that lacks one of the links.
func (all Senders) With(changed Senders) (Senders, bool) {
	if len(changed) == 0 {
		return all, true
	}
	next := slices.Clone(all)
	for _, s := range changed {
		i, listed := all.find(s.Link)
		if !listed {
			return nil, false
		}
		next[i] = s
	}
	return next, true
}
