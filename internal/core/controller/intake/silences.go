package intake

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/silence"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// When a viewer's report expires, it has either said goodbye or fallen silent (package silence). The end of a connection is no goodbye,
// since a phone also hangs up to dial again, and an edge gives up those that it does not hear.

// passedOnWithin is how long after its goodbye an edge may still pass on a phone's last report. That excuses no report at another edge:
// the phone may have hung up only to go there.
const passedOnWithin = 2 * plan.Slot

// parting names a viewer's goodbye at one edge.
type parting struct {
	viewer plan.ViewerID
	edge   plan.EdgeID
}

// goodbye was said at some time, and taken in at another.
type goodbye struct{ at, takenAt time.Duration }

// maxPartings bounds those that are kept, since a stolen edge may make viewers up.
const maxPartings = 8 * proto.MaxGoodbyes

// TakeGoodbyes takes in those that an edge has sent at some time.
func (in *Intake) TakeGoodbyes(now, sent time.Duration, edge plan.EdgeID, goodbyes []proto.Goodbye) {
	if in.partings == nil {
		in.partings = map[parting]goodbye{}
	}
	for _, g := range goodbyes {
		at := sent - max(0, g.Ago)
		switch silentAt, silent := in.silences.SilentAt(g.Viewer); {
		case silent && silentAt == edge:
			in.silences.Account(now, g.Viewer, at+passedOnWithin)
		case silent || in.viewers[g.Viewer] != nil || g.Ago < reportLife: // its first report may still wait its turn
			in.silences.Account(now, g.Viewer, at)
			if len(in.partings) < maxPartings {
				in.partings[parting{g.Viewer, edge}] = goodbye{at, now}
			}
		}
	}
}

// Silent counts the viewers that fell silent while they watched, as of the last Sweep: in all, and by each link that they were using.
func (in *Intake) Silent(now time.Duration) (silence.Count, map[plan.LinkID]silence.Count) {
	return in.silences.Count(now)
}

// TellSilences has what has changed within some time, for another controller.
func (in *Intake) TellSilences(now, within time.Duration) silence.Facts {
	return in.silences.Tell(now, within)
}

// MergeSilences takes in the answer of another controller, which was asked at some time.
func (in *Intake) MergeSilences(now, asked time.Duration, theirs silence.Facts, quota func(plan.LinkID) int) {
	for i, s := range theirs.Silences {
		if e := in.viewers[s.Viewer]; e != nil && e.since <= asked+s.At && e.accountedUntil(false) >= asked+s.At {
			theirs.Silences[i].Mistaken = true
		}
	}
	in.silences.Merge(now, asked, theirs, quota)
	in.noteReturns(now)
}

func (in *Intake) noteReturns(now time.Duration) {
	for viewer := range in.silences.Silent {
		if e := in.viewers[viewer]; e != nil {
			in.silences.Account(now, viewer, e.accountedUntil(e.report.Phase == plan.Idle))
		}
	}
}

// accountedUntil leaves room for the controllers' slightly different dates of one report.
func (e *entry) accountedUntil(left bool) time.Duration {
	if left {
		return e.heard + plan.Slot/2
	}
	return e.heard - plan.Slot/2
}

// noteSilences is given the viewers whose reports have just expired, while those still count for their links.
func (in *Intake) noteSilences(now time.Duration, expired []*entry) {
	for _, e := range expired {
		if g, parted := in.partings[parting{e.viewer, e.via.edge}]; parted {
			in.silences.Account(now, e.viewer, g.at+passedOnWithin)
		}
		if e.report.Phase == plan.Idle || !sealed(e.report) && in.hasStopped(now, e) {
			in.silences.Account(now, e.viewer, e.accountedUntil(true))
			continue
		}
		via := in.word(e.via)
		in.silences.Note(now, silence.Silence{
			Viewer: e.viewer, At: e.heard, Link: via.Link, Edge: via.Edge, Links: e.linksInUse(), Among: in.reportingOver(via.Link),
			EdgeSpoke: via.Alive(now) && in.edges[via.Edge].backAt <= e.heard+lateAfter,
		}, Quota(via.Serves))
	}
}

// reviewSilences passes over all who are silent or have said goodbye, so no plan waits for it.
func (in *Intake) reviewSilences(now time.Duration) {
	maps.DeleteFunc(in.partings, func(_ parting, g goodbye) bool { return now > g.takenAt+2*reportLife })
	in.silences.Prune(now)
	in.noteReturns(now)
}

// hasStopped is for a stock player, which cannot say goodbye. Its link's sender reports for it until it asks for nothing more.
func (in *Intake) hasStopped(now time.Duration, e *entry) bool {
	stillSends := func(id plan.LinkID) bool {
		l := in.link(id)
		return l != nil && l.Alive(now) && in.sender(id).since <= e.sent // a newer sender has never had the viewer
	}
	return stillSends(e.via.link) || slices.ContainsFunc(e.report.Paths, func(p plan.Path) bool { return p.State == plan.Up && stillSends(p.Link) })
}

func (e *entry) linksInUse() (links []plan.LinkID) {
	for _, p := range e.report.Paths {
		if p.State == plan.Up || p.State == plan.Elsewhere || p.Link == e.via.link {
			links = append(links, p.Link)
		}
	}
	return links
}

// reportingOver counts the reports that are held and came over a link, through any edge.
func (in *Intake) reportingOver(link plan.LinkID) (count int) {
	for _, l := range in.wordsOn(link) {
		count += int(l.reporting)
	}
	return count
}
