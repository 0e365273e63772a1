package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Client runs on the edge, and subscribes and reports for a viewer that does not speak the protocol. Its path is in the same queue
// and budget as a phone's, but is sent only pieces. A phone would learn the rest from statuses; a client reads its Standing, and is
// asked during a tick about what cannot wait.
type Client interface {
	// MayLower tells whether a wish of which nothing has been sent may fall to the lowest rung. Lowered says that it has.
	MayLower() bool
	Lowered()
	// Takes tells whether the viewer may be sent a part, which follows those before it in the store. If not, the path is closed.
	Takes(now time.Duration, before []*media.Part, part *media.Part) bool
}

// Attach starts a client's path, for a viewer whose ticket has been checked. One that has mostPaths already loses its oldest.
func (l *Link) Attach(now time.Duration, id plan.ViewerID, conn any, client Client, mostPaths int) *Path {
	p := l.open(now, id, conn, mostPaths)
	p.client = client
	return p
}

func (p *Path) isPhone() bool { return p.client == nil }

// longestUnread is how long a client's viewer may leave its video unread. ffmpeg asks for a segment ahead, and reads none of it while it
// waits out a gap in the video.
const longestUnread = time.Minute

// Unread tells whether the path is a client's, whose viewer has stopped reading.
func (p *Path) Unread() bool { return !p.isPhone() && p.meter.Choked() }

// patience is how long the path may deliver nothing of what it has been given.
func (p *Path) patience() time.Duration {
	if p.Unread() {
		return longestUnread
	}
	return proto.GiveUpAfter
}

// wantsVideo tells whether the path has a subscription that stands. A phone ends its own. A client's is its last download, and its connection
// may stay open long after that, as when all its requests are redirected.
func (p *Path) wantsVideo(now time.Duration) bool {
	if p.viewer.seat.idle && p.link.givesPlaces(now) { // its replay has ended
		return false
	}
	return p.wishes.feed != "" && (p.isPhone() || p.next.part != nil || now < p.wishes.heardAt+plan.SegmentTime+plan.Slot)
}

// Rung is that of the path's first wish. It is settled once a piece has been sent.
func (p *Path) Rung() plan.Rung {
	if len(p.wishes.list) == 0 {
		return 0
	}
	return p.wishes.list[0].Rung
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
func (l *Link) Tally(t plan.Tally) { l.control.tallies.next[t.Viewer] = t }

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
	grant.Waiting = grant.Waiting || v != nil && (v.waits || l.refusesPlace(now, v))
	standing := Standing{
		Grant: grant, Granted: granted, Planned: l.servesAllRungs(now), Draining: l.leaving(now) || l.supply.setAside && l.supply.unsupplied(),
	}
	if l.ledger.Fresh(now) {
		standing.Spares = l.control.spares
	}
	if l.sentElsewhere(now) || l.dismissal.is && l.control.placement != nil {
		standing.Sender = &l.control.placement.Edge
	}
	return standing
}
