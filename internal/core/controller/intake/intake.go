// Package intake keeps what the edges' batches say: each edge's and link's status (edges.go), each viewer's newest report, and what it
// has measured of its paths (roster.go). It is pure. Times are on the controller's monotonic clock.
//
// Any one edge may be stolen, so it is believed only about the links that it may serve. What it says of epochs and plans counts if a
// controller has signed it, and a viewer's report counts for other links only if the phone has sealed it (viewers.go).
package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// A link has no capacity once its newest batch is overdueAfter old, or if that took lateAfter to come.
	overdueAfter, lateAfter = 3 * plan.Slot, 2 * plan.Slot
	// heardFor is the age up to which a link counts towards its controller's case to lead.
	heardFor = plan.Slot + 150*time.Millisecond

	// A silence of all links at once is taken for the controller's own fault: it was paused, cut off or not running.
	// Planning then would take everyone's grant away, so it waits for what lies in its sockets. After a long silence
	// it waits for the links to dial again and for every phone to report. Edges do not all speak at once, so a short silence can
	// also end the connections of some. It then waits until those are back, but no longer than after a long one.
	shortSilence, shortSettling = 800 * time.Millisecond, 100 * time.Millisecond
	longSilence, longSettling   = 3 * plan.Slot, 2*plan.Slot + 100*time.Millisecond
)

// Link is one edge's last word on one link.
type Link struct {
	plan.Status
	Edge plan.EdgeID
	// Contact is the edge's, as of that word.
	Contact
	// Serves is how many viewers its wire can serve at the lowest rung, by the venue file.
	Serves int

	placeKbps  plan.Kbps     // the lowest rung
	reporting  int64         // how many of the reports that are held came through it
	dealt      Dealt         // of those
	suppliedAt time.Duration // when it was last supplied, or first said that it was not
}

// route names a Link.
type route struct {
	link plan.LinkID
	edge plan.EdgeID
}

func (l *Link) route() route { return route{l.Link, l.Edge} }

// Intake is ready to use once it has a SealKey.
type Intake struct {
	SealKey func() string
	edges   map[plan.EdgeID]Edge
	rosters map[plan.LinkID]map[plan.EdgeID]roster
	senders []sender // by link
	// Until placedUntil the senders are those of this controller's own plan.
	placedUntil time.Duration

	links  []*Link   // sorted by link, and then by edge
	byLink [][]*Link // the same
	// These are the newest that any link has shown a signature for: a plan or the start of an epoch, and a plan.
	newest, newestPlan plan.ID

	// Every entry of viewers is in the list of its kind, and may be in the other until that is swept. An Idle one stays until it expires, to outlast older reports.
	viewers        map[plan.ViewerID]*entry
	planned, dealt list
	notices        map[notice]time.Duration // with when each lapses
	taken          int
	silences       silence.Book
	partings       map[parting]goodbye // those whose last reports may have yet to expire
	shards         []shard             // TakeReports's

	lastBatch, settledAt time.Duration
	// The edges that were heard when a short silence began, at silentFrom, are waited for until missedUntil.
	silentFrom, missedUntil time.Duration
	// enough is how many edges must be heard to end the settling sooner, or 0. That is for a controller that was stopped again before
	// its last one ended, and might never outlast one.
	enough      int
	commonUntil time.Duration // most links have lately been unsupplied
	counted     bool          // they have been for this batch
}

// takeLink takes in one link's part of the batch that its edge was last heard with.
func (in *Intake) takeLink(now time.Duration, link Link) {
	link.Contact = in.edges[link.Edge].Contact
	in.noteClaim(now, &link)
	last := in.word(link.route())
	known := last != nil
	if !known {
		last = in.addWord(link.route())
	}
	if s := in.sender(link.Link); link.Guest && s.Edge == link.Edge && known && now < min(s.since+plan.GrantLife, in.placedUntil) {
		link.Status = last.Status // see Place
	}
	link.reporting, link.dealt = last.reporting, last.dealt
	in.noteSupply(now, &link, last)
	*last = link
}

// Repeat takes in the newest plan that a link has been sent or, with slot 0, the epoch that it was fenced at. It is
// false for a forgery. signed checks the controller's signature, and is called only if the ID is news, so about once a
// slot however many links repeat it. What is signed is true whoever says it, and is kept after that link has gone.
func (in *Intake) Repeat(id plan.ID, signed func() bool) bool {
	newer, newerPlan := in.newest.Before(id), id.Slot > 0 && in.newestPlan.Before(id)
	if (newer || newerPlan) && !signed() {
		return false
	}
	if newer {
		in.newest = id
	}
	if newerPlan {
		in.newestPlan = id
	}
	return true
}

// NewestPlan is the newest that any link has shown to be acknowledged.
func (in *Intake) NewestPlan() plan.ID { return in.newestPlan }

// link is the word of a link's sender. It is nil if that has never spoken of the link, and otherwise good until the next batch.
func (in *Intake) link(id plan.LinkID) *Link { return in.word(route{id, in.sender(id).Edge}) }

func (in *Intake) word(r route) *Link {
	for _, l := range in.wordsOn(r.link) {
		if l.Edge == r.edge {
			return l
		}
	}
	return nil
}

// wordsOn is sorted by edge.
func (in *Intake) wordsOn(link plan.LinkID) []*Link {
	if int(link) < len(in.byLink) {
		return in.byLink[link]
	}
	return nil
}

// addWord makes room for an edge's first word on a link.
func (in *Intake) addWord(r route) *Link {
	l := &Link{Status: plan.Status{Link: r.link}, Edge: r.edge}
	insert := func(all []*Link) []*Link {
		i, _ := slices.BinarySearchFunc(all, r, func(l *Link, r route) int { return cmp.Or(cmp.Compare(l.Link, r.link), cmp.Compare(l.Edge, r.edge)) })
		return slices.Insert(all, i, l)
	}
	in.byLink = append(in.byLink, make([][]*Link, max(0, int(r.link)+1-len(in.byLink)))...)
	in.links, in.byLink[r.link] = insert(in.links), insert(in.byLink[r.link])
	return l
}

// Links is the last word of each link's sender, if it has spoken of that link, sorted.
func (in *Intake) Links() (all []Link) {
	for l := range in.sent {
		all = append(all, *l)
	}
	return all
}

// sent yields the same.
func (in *Intake) sent(yield func(*Link) bool) {
	for _, l := range in.links {
		if in.sends(l) && !yield(l) {
			return
		}
	}
}

// GuestPhones counts, by link, those at edges that do not send on it.
func (in *Intake) GuestPhones(now time.Duration) map[plan.LinkID]int {
	phones := map[plan.LinkID]int{}
	for _, l := range in.links {
		if l.Guest && l.Alive(now) {
			phones[l.Link] += l.Phones
		}
	}
	return phones
}

// Statuses is those of the links that a plan may use, sorted.
func (in *Intake) Statuses(now time.Duration) []plan.Status {
	statuses, recovering := make([]plan.Status, 0, len(in.links)), in.recovering(now)
	for l := range in.sent {
		if status := l.Status; l.Alive(now) && !in.sender(l.Link).Pending {
			status.LowestOnly = l.LowestOnly || l.Unsupplied && recovering
			statuses = append(statuses, status)
		}
	}
	return statuses
}
