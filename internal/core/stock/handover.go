package stock

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Two links may hold different contents of one segment, and neither sees what a stock player has had from the other. A player could
// begin the segment on one, begin it again on the other, and return for the rest. So a player's name says which link may send it single parts,
// and every other link sends it only whole segments, which are joined to nothing.
//
// That link can pass the right on, by redirecting the player to a neighbour under a name of the neighbour's. It so knows of every
// time that the player leaves, and the player can come back only to an address at which it was redirected.
//   - The link sends no more of a segment that the player may have begun again under the new name.
//   - Once the player begins a segment here again, the new name is never used again. So the neighbour sends no more of what was begun under it.
//
// A link that forgets any of this only refuses more.

// Player tells apart the stock players of one ticket, such as two tabs. Zero may be any number of them, and they are never sent to another link.
type Player uint64

// Home is one link at one edge. Each keeps its own record of what players have begun.
type Home uint32

// HomeOf is just the edge's number for a link that is an edge of its own.
func HomeOf(edge plan.EdgeID, link plan.LinkID) Home { return (Home(link)^Home(edge))<<16 | Home(edge) }

// Edge is the one given to HomeOf.
func (h Home) Edge() plan.EdgeID { return plan.EdgeID(h & 0xffff) }

// NewPlayer makes a name under which one home sends single parts.
func NewPlayer(home Home, random uint32) Player { return Player(home)<<32 | Player(max(1, random)) }

// Next is the name that follows this one, at some home. None comes twice in any run of them.
func (p Player) Next(home Home) Player { return NewPlayer(home, uint32(p)+1) }

// Home is the name's.
func (p Player) Home() Home { return Home(p >> 32) }

// Visits tells whether the name is another home's, so that this one sends only whole segments under it.
func (p Player) Visits(home Home) bool { return p != 0 && p.Home() != home }

// Handover sends one of this link's players to a neighbour.
type Handover struct {
	// From is the player's name here, and To a name of the neighbour's.
	From, To Player
	// Playlist says that the player will have addresses there for every segment, and not just for one that was refused with ErrElsewhere.
	Playlist bool
}

// HandOver returns the name under which to redirect. That is h.To, unless the player is still with that neighbour under an earlier one.
func (ps *Players) HandOver(now time.Duration, id plan.ViewerID, h Handover) Player {
	p := ps.of(id)
	for _, s := range p.begun {
		s.elsewhere = s.elsewhere || h.Playlist && s.player == h.From
	}
	if last := p.away.take(h.From); last != 0 && last.Home() == h.To.Home() {
		h.To = last
	}
	p.away = slices.Insert(p.away[:min(len(p.away), MaxPaths-1)], 0, h)
	p.keptUntil = max(p.keptUntil, now+partsListedFor)
	return h.To
}

// handovers has the last of each of a ticket's players that has begun no segment here since, the newest first.
type handovers []Handover

// take forgets a player's handover, and returns the name that this gave it, or zero.
func (hs *handovers) take(from Player) (to Player) {
	if i := slices.IndexFunc(*hs, func(h Handover) bool { return h.From == from }); i >= 0 {
		to = (*hs)[i].To
		*hs = slices.Delete(*hs, i, i+1)
	}
	return to
}
