// Package intake keeps what the links' batches say: each link's status and each viewer's newest report. It is pure.
// Times are on the controller's monotonic clock.
package intake

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/plan"
)

const (
	// reportLife lets a phone whose link has died turn to another without losing its place in the plan.
	reportLife = 3 * time.Second
	// A link has no capacity once its newest batch is overdueAfter old, or if that took lateAfter to come.
	overdueAfter, lateAfter = 3 * plan.Slot, 2 * plan.Slot
	// downAfter is how long a path must be reported down before it leaves the plan. Networks stop for up to a second
	// now and then, and a plan that followed would take rungs away that need seconds to come back.
	downAfter = 900 * time.Millisecond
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
	Sent time.Duration
	// Epoch is the highest that the link knows.
	Epoch   plan.Epoch
	Starved bool
	// Gone says that its connection has closed since.
	Gone bool

	late bool // its plans would be half spent when they came
}

// Alive tells whether a plan may use the link.
func (l Link) Alive(now time.Duration) bool { return !l.Gone && !l.late && now-l.Sent < overdueAfter }

type entry struct {
	report plan.Report
	sent   time.Duration
	downAt time.Duration // when the paths that are still taken to be up were first reported down; 0 if there are none
}

// replace takes in a newer report, but for the news that a path has only just gone down.
func (e *entry) replace(r plan.Report, sent time.Duration) {
	since, kept := cmp.Or(e.downAt, sent), false
	for i, p := range r.Paths {
		wasUp := func(old plan.Path) bool { return old.Link == p.Link && old.State == plan.Up }
		if p.State == plan.Down && sent-since < downAfter && slices.ContainsFunc(e.report.Paths, wasUp) {
			r.Paths[i].State, kept = plan.Up, true
		}
	}
	if *e = (entry{report: r, sent: sent}); kept {
		e.downAt = since
	}
}

// Intake is ready to use as its zero value.
type Intake struct {
	links []Link // sorted

	// Every entry of viewers is in sorted or in newcomers. An Idle one stays until it expires, to outlast older reports.
	viewers           map[plan.ViewerID]*entry
	sorted, newcomers []*entry
	taken             int

	lastBatch, settledAt time.Duration
}

// Take takes in a batch that arrived at now, and keeps its reports' paths.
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

	if i, known := in.find(link.Link); known {
		in.links[i] = link
	} else {
		in.links = slices.Insert(in.links, i, link)
	}
	for _, r := range reports {
		in.takeReport(r, link.Sent)
	}
	in.taken += len(reports)
}

func (in *Intake) takeReport(r plan.Report, sent time.Duration) {
	switch e := in.viewers[r.Viewer]; {
	case e == nil:
		e = &entry{report: r, sent: sent}
		in.viewers[r.Viewer], in.newcomers = e, append(in.newcomers, e)
	case sent > e.sent-plan.Slot/2: // two links' batches of one slot come in no telling order
		e.replace(r, sent)
	}
}

func (in *Intake) find(link plan.LinkID) (int, bool) {
	return slices.BinarySearchFunc(in.links, link, func(l Link, id plan.LinkID) int { return cmp.Compare(l.Link, id) })
}

// Drop notes that a link's connection has closed.
func (in *Intake) Drop(link plan.LinkID) {
	if i, known := in.find(link); known {
		in.links[i].Gone = true
	}
}

// Links is the last word of every link that has ever spoken, sorted. It is good until the next Take.
func (in *Intake) Links() []Link { return in.links }

// Statuses is those of the links that a plan may use, sorted.
func (in *Intake) Statuses(now time.Duration) []plan.Status {
	statuses := make([]plan.Status, 0, len(in.links))
	for _, l := range in.links {
		if l.Alive(now) {
			statuses = append(statuses, l.Status)
		}
	}
	return statuses
}

// Summary is what leadership needs to know. listed is the number of links in the venue file.
func (in *Intake) Summary(now time.Duration, listed int) leadership.Links {
	s := leadership.Links{Listed: listed}
	alive := false
	for _, l := range in.links {
		for _, id := range [...]plan.ID{l.Accepted, {Epoch: l.Epoch}} {
			if s.Newest.Before(id) {
				s.Newest = id
			}
		}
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

// Taken counts all reports ever taken in.
func (in *Intake) Taken() int { return in.taken }

// Viewers counts those that have reported lately.
func (in *Intake) Viewers() int { return len(in.viewers) }

// Reports is the newest report of every viewer that is watching, sorted by viewer.
func (in *Intake) Reports(now time.Duration) []plan.Report {
	in.Sweep(now)
	reports := make([]plan.Report, 0, len(in.sorted))
	for _, e := range in.sorted {
		if e.report.Phase != plan.Idle {
			reports = append(reports, e.report)
		}
	}
	return reports
}

// Sweep forgets the viewers that have stopped reporting. A controller that never asks for Reports must call it.
func (in *Intake) Sweep(now time.Duration) {
	in.sortNewcomers()
	in.sorted = slices.DeleteFunc(in.sorted, func(e *entry) bool {
		expired := now-e.sent > reportLife
		if expired {
			delete(in.viewers, e.report.Viewer)
		}
		return expired
	})
}

// sortNewcomers merges from the back, in place, so that a slot with few newcomers sorts few.
func (in *Intake) sortNewcomers() {
	slices.SortFunc(in.newcomers, func(a, b *entry) int { return cmp.Compare(a.report.Viewer, b.report.Viewer) })
	old := len(in.sorted) - 1
	in.sorted = append(in.sorted, in.newcomers...)
	for to, fresh := len(in.sorted)-1, len(in.newcomers)-1; fresh >= 0; to-- {
		if old >= 0 && in.sorted[old].report.Viewer > in.newcomers[fresh].report.Viewer {
			in.sorted[to], old = in.sorted[old], old-1
		} else {
			in.sorted[to], fresh = in.newcomers[fresh], fresh-1
		}
	}
	in.newcomers = nil
}
