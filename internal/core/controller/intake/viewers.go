package intake

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/parallel"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The controller holds one report for each viewer. A report counts for the link that brought it, and for the phone's other
// links only under the phone's seal (proto/seal.go), since a stolen link may make reports up.
//
// A sealed report is the phone's own word whichever link carries it, so the newest stands. All that a link can do is hold
// reports back, or repeat old ones, and the phone's next report through any other link ends that. A report with no seal, such
// as a link makes for a stock player, gives way to a sealed one. It also keeps its viewer with one link at a time, since a
// link goes on reporting for a player that has left it.
const (
	reportLife = plan.ReportLife
	// downAfter is how long a path must be reported down before it leaves the plan. Networks stop for up to a second
	// now and then, and a plan that followed would take rungs away that need seconds to come back.
	downAfter = 900 * time.Millisecond
	// arrivalTime is ample for a phone to hear which edge sends on its link, to connect to that one, and to say so.
	arrivalTime = 4 * plan.Slot
	// keptFor is how long a report with no seal keeps out those of other links. Phones and links keep separate beats,
	// so now and then a report misses its batch, and two come a whole second apart.
	keptFor = 2*plan.Slot + plan.Slot/4

	// A link may report for crowding times the viewers that its wire can serve, and for leastQuota in any case. Under
	// overload that leaves room for those who wait, and for those of its neighbours that have failed.
	crowding, leastQuota = 4, 4096
)

// Quota is the most viewers that a link may report for, given how many its wire can serve at the lowest rung.
func Quota(serves int) int { return max(crowding*serves, leastQuota) }

// entry is the report that stands for one viewer.
type entry struct {
	viewer  plan.ViewerID
	report  plan.Report
	via     route
	sent    time.Duration
	downAt  time.Duration            // when the paths that are still taken to be up were first reported down; 0 if there are none
	heard   time.Duration            // when that edge passed it on, however late it was taken in
	since   time.Duration            // the same for the first of its unbroken run of reports
	namedAt time.Duration            // when it was new, or last named a link that its report before did not
	paths   [plan.MaxPaths]plan.Path // the memory of the report's

	// dealt says that the report came in a census, which had that gap and the grant. See census.go for the rest.
	dealt, poor, located bool
	gap                  uint8
	radio                plan.LinkID
	grant                proto.Dealt
	contestedUntil       time.Duration
	inPlanned, inDealt   bool // the lists that have it
}

// expired allows for the loss of a census, too.
func (e *entry) expired(now time.Duration) bool {
	return now-e.sent > reportLife+2*time.Duration(e.gap)*plan.Slot
}

// list has entries in the order of their viewers, but for its newcomers.
type list struct{ sorted, newcomers []*entry }

func sealed(r plan.Report) bool { return r.Seal.DateMs > 0 }

// CheckSeals takes the bad seals off some reports.
func (in *Intake) CheckSeals(reports []plan.Report) {
	key := in.SealKey()
	for i, r := range reports {
		by := func(key string) bool { return r.Seal == proto.SealOf(r, proto.Secret(key, r.Viewer), r.Seal.DateMs) }
		// The venue's own ticketing may by chance have a viewer in an edge's range.
		if edge, walkIn := proto.DoorOf(r.Viewer); sealed(r) && (!walkIn || !by(proto.DoorSealKey(key, edge))) && !by(key) {
			reports[i].Seal = plan.Seal{}
		}
	}
}

// takeReport is safe beside others of its kind if it replaces a sealed report with a sealed one, and neither is of a census.
func (in *Intake) takeReport(a arrival) {
	r, via, heard, e := *a.report, a.via, a.heard, a.held
	switch {
	case e == nil && int(via.reporting) < Quota(via.Serves):
		e = &entry{viewer: r.Viewer, since: heard, namedAt: in.lastBatch}
		in.viewers[r.Viewer] = e
	case e != nil && in.givesWay(e, r, via):
		holder := via
		if e.via != via.route() {
			holder = in.word(e.via)
			in.noteRoute(e)
		}
		atomic.AddInt64(&holder.reporting, -1)
		holder.dealt.add(e, -1)
	default:
		if e != nil && a.dealt != nil && e.via != via.route() {
			in.notify(notice{displaced, via.route(), r.Viewer})
		}
		return
	}
	atomic.AddInt64(&via.reporting, 1)

	sent := via.Sent
	if sealed(r) {
		sent = in.lastBatch // by the link's own date, a link could have it expire at once
	}
	if sealed(r) && r.Seal.DateMs-e.report.Seal.DateMs > reportLife.Milliseconds() {
		e.report, e.downAt = plan.Report{}, 0 // a repeated or unsealed one does not show that a path was just now up
	}
	if slices.ContainsFunc(r.Paths, e.isNew) {
		e.namedAt = in.lastBatch
	}
	r.Arriving = in.lastBatch < e.namedAt+arrivalTime
	if e.dealt && e.via != via.route() { // remeasureAll leaves it out
		in.fillMeasured(r, nil)
	} else {
		in.fillMeasured(r, e.report.Paths)
	}
	e.outlastStops(r, sent)
	sends := in.sends(via)
	for i, p := range r.Paths {
		// A phone that seals may still be hostile, so it books only links that have it connected.
		if !(sends && p.Link == via.Link) && p.State != plan.Down && p.State != plan.Elsewhere && !(sealed(r) && (e.isUp(p.Link) || in.connected(p.Link, r.Viewer))) {
			r.Paths[i].State = plan.Down
		}
	}
	r.Paths = keepIn(e.paths[:0], r.Paths)
	e.report, e.via, e.sent, e.heard = r, via.route(), sent, heard
	if e.dealt, e.gap = a.dealt != nil, uint8(a.gap); e.dealt {
		e.grant, e.poor = *a.dealt, r.Paths[0].State == plan.Up && r.Paths[0].Poor()
		via.dealt.add(e, 1)
		in.noteRadio(e, via)
	}
	in.enlist(e)
}

func (in *Intake) enlist(e *entry) {
	l, listed := &in.planned, &e.inPlanned
	if e.dealt {
		l, listed = &in.dealt, &e.inDealt
	}
	if !*listed {
		l.newcomers, *listed = append(l.newcomers, e), true
	}
}

// givesWay tells whether a viewer's report is replaced by another.
func (in *Intake) givesWay(e *entry, r plan.Report, via *Link) bool {
	switch {
	case sealed(r) || sealed(e.report):
		return r.Seal.DateMs >= e.report.Seal.DateMs
	case e.via == via.route():
		return true
	case via.late && via.Sent < e.sent || int(via.reporting) >= Quota(via.Serves):
		return false
	}
	holder := in.word(e.via)
	better := !via.Draining && (holder.Draining || holder.Unsupplied && !via.Unsupplied)
	return e.report.Phase == plan.Idle || holder.Gone || better || in.lastBatch-e.sent > keptFor+time.Duration(e.gap)*plan.Slot
}

// outlastStops takes from a newer report the news that a path has only just gone down.
func (e *entry) outlastStops(r plan.Report, sent time.Duration) {
	since := cmp.Or(e.downAt, sent)
	e.downAt = 0
	for i, p := range r.Paths {
		if (p.State == plan.Down || p.State == plan.Elsewhere) && sent-since < downAfter && e.isUp(p.Link) {
			r.Paths[i].State, e.downAt = plan.Up, since
		}
	}
}

func (e *entry) isNew(p plan.Path) bool {
	return !slices.ContainsFunc(e.report.Paths, func(held plan.Path) bool { return held.Link == p.Link })
}

func (e *entry) isUp(link plan.LinkID) bool {
	return slices.ContainsFunc(e.report.Paths, func(p plan.Path) bool { return p.Link == link && p.State == plan.Up })
}

// Taken counts all reports ever taken in.
func (in *Intake) Taken() int { return in.taken }

// Viewers counts those that have reported lately.
func (in *Intake) Viewers() int { return len(in.viewers) }

// keepIn copies some paths to the spare capacity of others.
func keepIn(memory, paths []plan.Path) []plan.Path {
	if len(paths) == 0 {
		return nil
	}
	return slices.Clip(append(memory[len(memory):], paths...))
}

// Reports is a copy of the report of every viewer that is watching and is the leader's to grant, sorted by viewer. Their paths lie in the same order, so that later passes
// over them do not wait for memory.
func (in *Intake) Reports(now time.Duration) []plan.Report {
	in.sweep(now, &in.planned)
	sorted := in.planned.sorted
	type count struct{ reports, paths int }
	starts := make([]count, parallel.Count(len(sorted))+1)
	parallel.Runs(len(sorted), func(run, first, end int) {
		var n count
		for _, e := range sorted[first:end] {
			if e.report.Phase != plan.Idle {
				n = count{n.reports + 1, n.paths + len(e.report.Paths)}
			}
		}
		starts[run+1] = n
	})
	for i := range starts[1:] {
		starts[i+1].reports += starts[i].reports
	}
	reports := make([]plan.Report, starts[len(starts)-1].reports)
	parallel.Runs(len(sorted), func(run, first, end int) {
		next, paths := starts[run].reports, make([]plan.Path, 0, starts[run+1].paths)
		for _, e := range sorted[first:end] {
			if r := e.report; r.Phase != plan.Idle {
				r.Paths = keepIn(paths, r.Paths)
				reports[next], next, paths = r, next+1, paths[:len(paths)+len(r.Paths)]
			}
		}
	})
	in.avoidSetAside(now, reports)
	return reports
}

// Sweep forgets the viewers that have stopped reporting. It must be called every second or so, and passes over all of them.
func (in *Intake) Sweep(now time.Duration) {
	in.sweep(now, &in.planned)
	in.sweep(now, &in.dealt)
	in.pruneNotices(now)
	in.reviewSilences(now)
}

// sweep also drops from a list the entries that are now of the other kind.
func (in *Intake) sweep(now time.Duration, l *list) {
	l.sortNewcomers()
	expired, dealt := make([][]*entry, parallel.Count(len(l.sorted))), l == &in.dealt
	parallel.Runs(len(l.sorted), func(run, first, end int) {
		for i := first; i < end; i++ {
			switch e := l.sorted[i]; {
			case e.dealt != dealt:
				e.inPlanned, e.inDealt, l.sorted[i] = !e.dealt, e.dealt, nil
			case e.expired(now):
				expired[run], l.sorted[i] = append(expired[run], e), nil
			}
		}
	})
	gone := slices.Concat(expired...)
	in.noteSilences(now, gone)
	for _, e := range gone {
		via := in.word(e.via)
		via.reporting--
		via.dealt.add(e, -1)
		delete(in.viewers, e.viewer)
	}
	l.sorted = slices.DeleteFunc(l.sorted, func(e *entry) bool { return e == nil })
}

// sortNewcomers merges from the back, in place, so that a slot with few newcomers sorts few.
func (l *list) sortNewcomers() {
	slices.SortFunc(l.newcomers, func(a, b *entry) int { return cmp.Compare(a.viewer, b.viewer) })
	old := len(l.sorted) - 1
	l.sorted = append(l.sorted, l.newcomers...)
	for to, fresh := len(l.sorted)-1, len(l.newcomers)-1; fresh >= 0; to-- {
		if old >= 0 && l.sorted[old].viewer > l.newcomers[fresh].viewer {
			l.sorted[to], old = l.sorted[old], old-1
		} else {
			l.sorted[to], fresh = l.newcomers[fresh], fresh-1
		}
	}
	l.newcomers = nil
}
