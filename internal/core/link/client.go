package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/schedule"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Client runs on the edge for a viewer that does not speak the protocol. What a phone would learn from statuses, it reads in its Standing.
type Client = schedule.Client

// Attach starts a client's path, for a viewer whose ticket has been checked. One that has mostPaths already loses its oldest.
func (l *Link) Attach(now time.Duration, id plan.ViewerID, conn any, client Client, mostPaths int) *Path {
	return l.open(now, id, conn, client, mostPaths)
}

// longestUnread is how long a client's viewer may leave its video unread. ffmpeg asks for a segment ahead, and reads none of it while it
// waits out a gap in the video.
const longestUnread = time.Minute

// Unread tells whether the path is a client's, whose viewer has stopped reading.
func (p *Path) Unread() bool { return !p.sched.IsPhone() && p.sched.Rate.Choked() }

// patience is how long the path may deliver nothing of what it has been given. A silent one whose phone has connected again has lost its
// address. Its overdue pieces would pass for the link's own lateness, and have others held back for them.
//
// The kernel sends what it holds whenever the network returns, and no budget covers that. So once another edge may be the sender, a path
// lasts no longer than a phone waits for it. A stock player would not hear of the end, and go on waiting.
func (p *Path) patience(now time.Duration) time.Duration {
	if p.Unread() {
		return longestUnread
	}
	if paths := p.viewer.paths; p.sched.IsPhone() && p != paths[len(paths)-1] {
		return proto.SilentAfter
	}
	if l := p.link; p.sched.IsPhone() && !p.sched.Rate.Choked() && (!l.ledger.Fresh(now) || l.admission.SentElsewhere(now)) {
		return proto.HangUpAfter
	}
	return proto.GiveUpAfter
}

// endSilencedDownloads closes the clients' paths at an edge that may send no more, since they would otherwise wait for ever.
func (l *Link) endSilencedDownloads(now time.Duration) {
	if !l.admission.Silenced(now) {
		return
	}
	for _, p := range l.scheduler.Queue() {
		if !p.IsPhone() {
			l.Closed(pathOf(p))
		}
	}
}

// Rung is that of the path's first request. It is settled once a piece has been sent.
func (p *Path) Rung() plan.Rung {
	rung, _ := p.sched.Subscription.Rung()
	return rung
}

// Expect keeps a viewer in the roster until some time, whether or not it has a path.
func (l *Link) Expect(now time.Duration, id plan.ViewerID, until time.Duration) {
	l.viewer(now, id).expectedUntil = until
}

// Report puts a client's report in the next batch.
func (l *Link) Report(now time.Duration, r plan.Report) {
	l.control.passOn(l.viewer(now, r.Viewer).vouchFor(now, r))
}

// Tally does the same with a tally.
func (l *Link) Tally(now time.Duration, t plan.Tally) { l.control.tallies.take(now, t) }

// LiveDelay is the venue's.
func (l *Link) LiveDelay() time.Duration { return l.settings.LiveDelay }

// Standing is how things stand for one viewer on the link.
type Standing struct {
	Grant                      plan.Grant // zero unless Granted, but for Waiting
	Granted, Planned, Draining bool
	// Spares are the neighbours that can take a viewer. A link with no fresh plan knows of none.
	Spares []plan.LinkID
	// Sender is the other edge that a fresh plan has send on the link, or nil.
	Sender *plan.EdgeID
}

// Standing tells how things stand for a viewer.
func (l *Link) Standing(now time.Duration, id plan.ViewerID) Standing {
	grant, granted := l.ledger.Grant(now, id)
	v := l.viewers[id]
	grant.Waiting = grant.Waiting || v != nil && l.admission.Waits(now, &v.Seat)
	grant.Rung = min(grant.Rung, plan.Rung(l.ceiling.Strained()/proto.CeilingAt(1))) // a stock player hears of no ceiling
	standing := Standing{
		Grant: grant, Granted: granted, Planned: l.isSound(now) && !l.supply.catchingUp, Draining: l.leaving(now) || l.supply.setAside && l.supply.unsupplied(),
	}
	if l.ledger.Fresh(now) {
		standing.Spares = l.control.spares
	}
	if l.admission.SentElsewhere(now) || l.admission.Dismissed() && l.admission.Placement() != nil {
		standing.Sender = &l.admission.Placement().Edge
	}
	return standing
}
