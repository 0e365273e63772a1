package link

import (
	"errors"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A stock HLS player knows nothing of Kestrel, so the link stands in for it. Each of its connections is a path, each of its
// requests for video is a subscription, and the link reports for it, so that it has a grant. So it is in the same queue and
// budget as any phone. It may leave the rung to the link, which then begins each segment at the granted one, as a phone would.
// If it picks its own, it gets beyond its grant only what nobody else wants.

const (
	// MaxStockPaths allows for ffmpeg, which opens two segments of every rung before it chooses one.
	MaxStockPaths = 12
	// reportFor is how long after a request for video the link reports for a player: until its next segment is a second
	// overdue. The player may then have moved, and its new link is heard only once this one is silent. One that is
	// merely slow keeps its place, since the controller keeps a report for 3 s more.
	reportFor = plan.SegmentTime + time.Second
	// stockMargin is how long before its buffer is empty a player is served. On a full link a phone is served just in time, but a phone
	// can turn to another link or a lower rung in mid-segment, and its deadline is no guess.
	stockMargin = plan.SegmentTime / 2
)

// These are why a download is refused.
var (
	ErrWaiting   = errors.New("waiting for capacity")
	ErrNoPlan    = errors.New("this link has no plan or is overloaded, and serves only the lowest rung")
	ErrNoSegment = errors.New("no such segment")
	ErrElsewhere = errors.New("this segment is to come from a neighbour")
)

// Download is a stock player's request for a run of a segment's parts, which need not have been filmed yet.
type Download struct {
	Ref          media.Ref
	First, Count int
	Said         Hints
	// Led leaves Ref.Rung to the link.
	Led    bool
	Player Player
	// Movable says that the player can be sent to a neighbour for it.
	Movable bool
}

// Hints are what a player says of itself with a request.
type Hints struct {
	// Buffer is valid if HasBuffer.
	Buffer    time.Duration
	HasBuffer bool
	// TopKbps is the highest bitrate that the player will use, and 0 if it does not say.
	TopKbps plan.Kbps
	// Starved means that the buffer ran empty since the last request.
	Starved bool
}

// Standing is how things stand for one viewer on the link.
type Standing struct {
	Grant             plan.Grant // zero if it has none, but for Waiting
	Planned, Draining bool
	// Downloading says that a stock player of the viewer's gets its video from this link, and so may be in mid-segment.
	Downloading bool
	// Spares are the neighbours that can take a player. A link with no fresh plan knows of none.
	Spares []plan.LinkID
}

// Standing tells how things stand for a viewer.
func (l *Link) Standing(now time.Duration, id plan.ViewerID) Standing {
	grant, _ := l.ledger.Grant(now, id)
	v := l.viewers[id]
	grant.Waiting = grant.Waiting || v != nil && v.waits
	standing := Standing{
		Grant: grant, Planned: l.servesAllRungs(now), Draining: l.leaving() || l.supply.setAside && l.supply.unsupplied(),
		Downloading: v != nil && now < v.player.goneAt,
	}
	if l.ledger.Fresh(now) {
		standing.Spares = l.control.spares
	}
	return standing
}

// player is what the link has gathered of a viewer's stock players, which it reports for as one. It is zero for a phone.
type player struct {
	goneAt    time.Duration // when the link stops reporting for it
	keptUntil time.Duration // until when the link must remember begun and away
	runsDry   time.Duration // when its buffer will be empty
	maxRung   plan.Rung
	begun     begunSegments
	away      handovers
	admitted  bool
	starved   bool // since the last report
}

// asked notes a request, and returns when the player needs the first of its parts.
func (p *player) asked(now time.Duration, d Download, ladder plan.Ladder) time.Duration {
	p.admitted = p.admitted && now < p.goneAt+reportFor
	p.goneAt, p.starved = now+reportFor, p.starved || d.Said.Starved
	// A grant that the player would not use is taken from others. One rung of room lets it climb.
	p.maxRung = min(d.Ref.Rung+1, ladder.Top())
	if d.Led {
		p.maxRung = ladder.Top()
	}
	for d.Said.TopKbps > 0 && p.maxRung > 0 && ladder[p.maxRung] > d.Said.TopKbps {
		p.maxRung--
	}
	if d.Said.HasBuffer {
		p.runsDry = now + d.Said.Buffer
	}
	return max(p.runsDry, now)
}

// OpenStock starts a path for a stock player's connection, on which a ticket has been checked. It is sent only pieces.
func (l *Link) OpenStock(now time.Duration, id plan.ViewerID, conn any) *Path {
	p := l.open(now, id, conn, MaxStockPaths)
	p.stock = true
	return p
}

// Download replaces a stock path's last request. The pieces that follow are the parts' bytes, in order, at the rung that it returns,
// unless the plan expires before a led segment's first byte is sent (see Rung). It fails with ErrFlood, or one of the reasons for a refusal.
func (l *Link) Download(now time.Duration, p *Path, d Download) (plan.Rung, error) {
	player, standing := &p.viewer.player, l.Standing(now, p.viewer.id)
	begun := player.begun.find(d)
	whole := d.Count == media.Parts // it is joined to nothing, so any link may send it, whatever the player has had
	if !whole && d.Player.Visits(l.ID) {
		return 0, ErrNoSegment
	}
	elsewhere := !whole && begun != nil && begun.elsewhere
	if d.Movable && (elsewhere || standing.Draining && (whole || begun == nil)) {
		if !whole {
			player.begun.note(d, false).elsewhere = true
		}
		player.goneAt, player.keptUntil = min(player.goneAt, now), max(player.keptUntil, now+partsListedFor)
		return 0, ErrElsewhere
	}
	due := player.asked(now, d, l.Ladder)
	finishes := begun != nil && d.First > 0
	switch {
	case !d.Led:
	case finishes || begun != nil && standing.Planned:
		d.Ref.Rung = begun.ref.Rung
	case standing.Planned:
		d.Ref.Rung = min(standing.Grant.Rung, player.maxRung)
	default:
		d.Ref.Rung = 0
	}
	switch {
	case standing.Grant.Waiting && (!finishes || !standing.Draining):
		return 0, ErrWaiting
	case d.Ref.Rung > 0 && !standing.Planned && !finishes:
		return 0, ErrNoPlan
	case d.First > 0 && (begun == nil || begun.ambiguous): // the link cannot know what the player has of the segment
		return 0, ErrNoSegment
	case !l.Store.Expects(d.Ref) || elsewhere:
		return 0, ErrNoSegment
	}
	p.download = player.begun.note(d, l.mayHaveForgotten(now, d))
	if d.First == 0 {
		player.away.take(d.Player)
	}
	if d.unnamed() {
		player.keptUntil = now + unnamedKeptFor
	}
	p.sent = &p.download.sent
	if whole {
		p.sent = &sentParts{}
	}
	mostBuffer := proto.MostBuffer
	if !whole { // a player that takes parts keeps to the venue's delay, whatever it has fetched before
		mostBuffer = l.settings.LiveDelay
	}
	player.runsDry = min(due+time.Duration(d.Count)*media.PartTime, now+mostBuffer)
	// Most players can use a response only once it is whole, so all its parts are due at once.
	wish := proto.Wish{Seq: d.Ref.Seq, Rung: d.Ref.Rung, Plays: max(due-stockMargin, now)}
	for i := range d.Count {
		wish.Slices[d.First+i] = media.AllSlices
	}
	return d.Ref.Rung, l.Receive(now, p, &proto.Subscription{
		Stamp: now, Feed: d.Ref.ID().String(), Take: d.Ref.Take, Seen: p.wishes.numbered, Wishes: []proto.Wish{wish},
	})
}

// Rung is that of a stock path's download. It is settled once a piece has been sent.
func (p *Path) Rung() plan.Rung {
	if len(p.wishes.list) == 0 {
		return 0
	}
	return p.wishes.list[0].Rung
}

// reportForPlayers just stops for one that has gone, and does not report it idle, since the player may have been
// steered to a link that now reports for it.
func (l *Link) reportForPlayers(now time.Duration) {
	for id, v := range l.viewers {
		p := &v.player
		if now >= p.goneAt {
			continue
		}
		grant, granted := l.ledger.Grant(now, id)
		r := plan.Report{
			Viewer: id, Phase: plan.Starting, MaxRung: p.maxRung, Held: grant.Rung,
			BufferMs: int(max(0, p.runsDry-now).Milliseconds()), Paths: []plan.Path{{Link: l.ID}},
		}
		p.admitted = p.admitted || granted && !grant.Waiting
		if p.admitted {
			r.Phase = plan.Playing
		}
		if p.starved { // the player says that it stalled, but not for how long
			r.WaitedMs, p.starved = int(plan.Slot.Milliseconds()), false
		}
		l.control.passOn(v.vouchFor(now, r))
	}
}

// phones counts the viewer's paths that are not a stock player's.
func (v *viewer) phones() (count int) {
	for _, p := range v.paths {
		if !p.stock {
			count++
		}
	}
	return count
}
