package proto

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func init() { register[Orders]() }

// Orders is one edge's part of an acknowledged plan.
type Orders struct {
	ID plan.ID
	// Signature is the controller's, of ID. The edge only hands it back.
	Signature string
	// Born is a time on the edge's own clock at which the plan had not been acknowledged.
	Born time.Duration
	// Prompt says that batches are due whole slots after Born, and not plan.BatchLead before that.
	Prompt bool
	// Senders has those of the links that the edge shares with others.
	Senders plan.Senders
	// Tables is sorted by link, and has those that the edge is to send on.
	Tables []Table
	// Loans are what the senders of other links leave this edge, since it has asked.
	Loans []plan.Share
	// Unplaced is sorted, and has the viewers at this edge who must wait for a place on such a link.
	Unplaced []plan.ViewerID
	// CensusGap is for how many slots a Census may leave out a viewer with no news.
	CensusGap int
	// Dismissed says that no plan counts this process, as when the venue no longer lists it. It has Senders only in order to send phones on.
	Dismissed bool
}

func (*Orders) kind() byte { return 50 }
func (m *Orders) code(c *coder) {
	m.codeRequired(c)
	m.codeOptional(c)
}

// codeOptional is for the fields that end the message, which may be a Change.
func (m *Orders) codeOptional(c *coder) {
	if c.reading && len(c.b) > 0 || m.Dismissed {
		flag(c, &m.Dismissed)
	}
}

func (m *Orders) codeRequired(c *coder) {
	planID(c, &m.ID)
	text(c, &m.Signature, signatureBytes)
	millis(c, &m.Born)
	list(c, (*[]plan.Sender)(&m.Senders), maxLinks, func(c *coder, s *plan.Sender) {
		linkID(c, &s.Link)
		edgeID(c, &s.Edge)
		edgeID(c, &s.Backup)
		flag(c, &s.Pending)
		upTo(c, &s.Stage, plan.Final)
	})
	list(c, &m.Tables, maxLinks, func(c *coder, t *Table) { t.code(c) })
	list(c, &m.Loans, maxLinks, func(c *coder, s *plan.Share) {
		linkID(c, &s.Link)
		count(c, &s.Kbps)
	})
	viewers(c, &m.Unplaced)
	flag(c, &m.Prompt)
	upTo(c, &m.CensusGap, MaxCensusGap)
}

// Table finds one link's. A link that has none is Withheld.
func (m *Orders) Table(link plan.LinkID) Table {
	i, found := slices.BinarySearchFunc(m.Tables, link, func(t Table, link plan.LinkID) int { return cmp.Compare(t.Link, link) })
	if !found {
		return Table{Link: link, Withheld: true}
	}
	return m.Tables[i]
}

// CallSpread is the time over which a link's phones dial, once they have been called to its next edge.
const CallSpread = 3 * plan.Slot / 2

// These bound a Table's lists.
const MaxNeighbours, MaxSponsors = 2, 16

// Table is one link's part of a plan.
type Table struct {
	Link plan.LinkID
	// Withheld says that the edge may hold no grants for the link, and is to serve it as if there were no plan.
	Withheld bool
	Drain    bool
	// SetAside says that the link gets no video while most do, and is given only the viewers who have no other link.
	SetAside bool
	// Neighbours are those of a link with an edge of its own, the nearest first. Sponsors have it among theirs.
	Neighbours, Sponsors []plan.LinkID
	// Spares are the Neighbours that are up, and neither draining nor set aside.
	Spares []plan.LinkID
	Grants []plan.Grant // sorted by viewer
	// Level is nil unless the link is on the Wi-Fi. The grants of its other viewers follow from it.
	Level *plan.Level
	// But for the guests' rates and the lists of viewers, Estimates is zero except in the first plan that gives a shared link to this edge.
	Estimates Estimates
}

// Estimates are what a link's last sender had measured, from which the next one starts. Each is zero if it is not known.
type Estimates struct {
	WireKbps          plan.Kbps
	FreeAir, UsualAir plan.Air
	Paths             []Measurement // sorted by viewer
	// UnplannedKbps is the part of GuestKbps that goes to phones which the plan does not count, and so was left out of it.
	UnplannedKbps plan.Kbps
	// GuestKbps is the payload that other edges have just sent on the link, or are lent. Loans has the latter by edge, and goes to those edges alone.
	GuestKbps plan.Kbps
	Loans     map[plan.EdgeID]plan.Kbps
	// Seated likewise has the viewers whom each of them is to serve only if the plan gives them places.
	Seated map[plan.EdgeID][]plan.ViewerID
	// On the Wi-Fi, Displaced viewers are to be dealt nothing, since their tickets are in use on another link. Roamers have just come from another radio.
	Displaced, Roamers []plan.ViewerID
}

func (t *Table) code(c *coder) {
	linkID(c, &t.Link)
	flag(c, &t.Withheld)
	flag(c, &t.Drain)
	flag(c, &t.SetAside)
	list(c, &t.Neighbours, MaxNeighbours, linkID)
	list(c, &t.Sponsors, MaxSponsors, linkID)
	list(c, &t.Spares, MaxNeighbours, linkID)
	count(c, &t.Estimates.WireKbps)
	upTo(c, &t.Estimates.FreeAir, plan.AllAir)
	upTo(c, &t.Estimates.UsualAir, plan.AllAir)
	measurements(c, &t.Estimates.Paths)
	count(c, &t.Estimates.GuestKbps)
	count(c, &t.Estimates.UnplannedKbps)
	viewers(c, &t.Estimates.Displaced)
	viewers(c, &t.Estimates.Roamers)
	optional(c, &t.Level, level)
	list(c, &t.Grants, MaxViewersPerLink, func(c *coder, g *plan.Grant) {
		upTo(c, &g.Viewer, math.MaxUint64)
		grant(c, g)
	})
}
