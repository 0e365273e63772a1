// Package intake keeps what the links' batches say: each link's status, each viewer's newest report, and what it
// has measured of its paths (roster.go). It is pure. Times are on the controller's monotonic clock.
//
// Any one link may be stolen, so a link is believed only about itself. What it says of epochs and plans counts if a
// controller has signed it, and a viewer's report counts for other links only if the phone has sealed it (viewers.go).
package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// A link has no capacity once its newest batch is overdueAfter old, or if that took lateAfter to come.
	overdueAfter, lateAfter = 3 * plan.Slot, 2 * plan.Slot
	// heardFor is the age up to which a link counts towards its controller's case to lead.
	heardFor = plan.Slot + 150*time.Millisecond

	// A silence of all links at once is taken for the controller's own fault: it was paused, cut off or not running.
	// Planning then would take everyone's grant away, so it waits for what lies in its sockets. After a long silence
	// it waits for the links to dial again and for every phone to report.
	shortSilence, shortSettling = 800 * time.Millisecond, 100 * time.Millisecond
	longSilence, longSettling   = 3 * plan.Slot, 2*plan.Slot + 100*time.Millisecond
)

// Link is a link's last word.
type Link struct {
	plan.Status
	// Sent is when the link said it.
	Sent            time.Duration
	Starved, Lapsed bool
	// Serves is how many viewers its wire can serve at the lowest rung, by the venue file.
	Serves int
	// Gone says that its connection has closed since.
	Gone bool

	late       bool          // its plans would be half spent when they came
	reporting  int           // how many of the reports that are held came through it
	suppliedAt time.Duration // when it was last supplied, or first said that it was not
}

// Alive tells whether a plan may use the link.
func (l Link) Alive(now time.Duration) bool { return !l.Gone && !l.late && now-l.Sent < overdueAfter }

// Intake is ready to use once it has a SealKey.
type Intake struct {
	SealKey func() string
	// rosters has each link's viewers, and what its path to each was measured to carry, or zero.
	rosters map[plan.LinkID]map[plan.ViewerID]plan.Kbps

	links []Link // sorted
	// These are the newest that any link has shown a signature for: a plan or the start of an epoch, and a plan.
	newest, newestPlan plan.ID

	// Every entry of viewers is in sorted or in newcomers. An Idle one stays until it expires, to outlast older reports.
	viewers           map[plan.ViewerID]*entry
	sorted, newcomers []*entry
	taken             int
	cutOff            map[plan.ViewerID]*absence
	// ahead and touched are prefetch's.
	ahead   []*entry
	touched plan.Kbps

	lastBatch, settledAt time.Duration
	commonUntil          time.Duration // most links have lately been unsupplied
}

// Take takes in a batch that arrived at now and has been through CheckSeals. It keeps its reports' paths.
func (in *Intake) Take(now time.Duration, link Link, reports []plan.Report) {
	switch silence := now - in.lastBatch; {
	case in.viewers == nil:
		in.viewers, in.settledAt = map[plan.ViewerID]*entry{}, now+longSettling
	case silence > longSilence:
		in.settledAt = now + longSettling
	case silence > shortSilence:
		in.settledAt = max(in.settledAt, now+shortSettling)
	}
	in.lastBatch, link.late = now, now-link.Sent >= lateAfter

	i, known := in.find(link.Link)
	if !known {
		in.links = slices.Insert(in.links, i, Link{})
	}
	link.reporting = in.links[i].reporting
	in.noteSupply(now, &link, &in.links[i])
	in.links[i] = link
	in.TakeReports(link.Link, reports)
}

// TakeReports takes in the reports of a link's newest batch, if Take was not given them.
func (in *Intake) TakeReports(link plan.LinkID, reports []plan.Report) {
	via := in.link(link)
	in.prefetch(reports)
	for _, r := range reports {
		in.takeReport(r, via)
	}
	in.taken += len(reports)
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

// link is nil for one that has never spoken, and otherwise good until the next Take.
func (in *Intake) link(id plan.LinkID) *Link {
	if i, known := in.find(id); known {
		return &in.links[i]
	}
	return nil
}

func (in *Intake) find(link plan.LinkID) (int, bool) {
	return slices.BinarySearchFunc(in.links, link, func(l Link, id plan.LinkID) int { return cmp.Compare(l.Link, id) })
}

// Drop notes that a link's connection has closed.
func (in *Intake) Drop(link plan.LinkID) {
	if l := in.link(link); l != nil {
		l.Gone = true
	}
}

// Links is the last word of every link that has ever spoken, sorted. It is good until the next Take.
func (in *Intake) Links() []Link { return in.links }

// Statuses is those of the links that a plan may use, sorted.
func (in *Intake) Statuses(now time.Duration) []plan.Status {
	statuses, recovering := make([]plan.Status, 0, len(in.links)), in.recovering(now)
	for _, l := range in.links {
		if l.Alive(now) {
			l.LowestOnly = l.LowestOnly || l.Unsupplied && recovering
			statuses = append(statuses, l.Status)
		}
	}
	return statuses
}

// Summary is what leadership needs to know. listed is the number of links in the venue file.
func (in *Intake) Summary(now time.Duration, listed int) leadership.Links {
	s := leadership.Links{Listed: listed, Newest: in.newest}
	alive := false
	for _, l := range in.links {
		if !l.Alive(now) {
			continue
		}
		if alive = true; now-l.Sent < heardFor {
			s.Heard++
			if l.Starved {
				s.Starved++
			}
		}
	}
	s.Settled = alive && now >= in.settledAt && now-in.lastBatch <= shortSilence
	return s
}
