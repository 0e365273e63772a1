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
// budget as any phone. The player still picks its own rung, but beyond its grant it gets only what nobody else wants.

const (
	// MaxStockPaths allows for ffmpeg, which opens two segments of every rung before it chooses one.
	MaxStockPaths = 12
	// reportFor is how long after a request for video the link reports for a player: until its next segment is a second
	// overdue. The player may then have moved, and its new link is heard only once this one is silent. One that is
	// merely slow keeps its place, since the controller keeps a report for 3 s more.
	reportFor = plan.SegmentTime + time.Second
)

// These are why a download is refused.
var (
	ErrWaiting   = errors.New("waiting for capacity")
	ErrNoPlan    = errors.New("this link has no plan, and serves only the lowest rung")
	ErrNoSegment = errors.New("no such segment")
)

// Download is a stock player's request for a run of a segment's parts, which need not have been filmed yet.
type Download struct {
	Ref          media.Ref
	First, Count int
	Said         Hints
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
	Grant             plan.Grant // zero if it has none
	Planned, Draining bool
}

// Standing tells how things stand for a viewer.
func (l *Link) Standing(now time.Duration, id plan.ViewerID) Standing {
	grant, _ := l.ledger.Grant(now, id)
	return Standing{Grant: grant, Planned: l.ledger.Fresh(now), Draining: l.leaving()}
}

// player is what the link has gathered of a viewer's stock player. It is zero for a phone.
type player struct {
	goneAt   time.Duration // when the link stops reporting for it
	runsDry  time.Duration // when its buffer will be empty
	maxRung  plan.Rung
	playing  media.Ref // the segment of its last download
	admitted bool
	starved  bool // since the last report
}

// asked notes a request, and returns when the player needs the first of its parts.
func (p *player) asked(now time.Duration, d Download, ladder plan.Ladder) time.Duration {
	p.admitted = p.admitted && now < p.goneAt+reportFor
	p.goneAt, p.starved = now+reportFor, p.starved || d.Said.Starved
	// A grant that the player would not use is taken from others. One rung of room lets it climb.
	p.maxRung = min(d.Ref.Rung+1, ladder.Top())
	for d.Said.TopKbps > 0 && p.maxRung > 0 && ladder[p.maxRung] > d.Said.TopKbps {
		p.maxRung--
	}
	if d.Said.HasBuffer {
		p.runsDry = now + d.Said.Buffer
	}
	return max(p.runsDry, now)
}

// OpenStock starts a path for a stock player's connection, on which a ticket has been checked. It is sent only pieces.
func (l *Link) OpenStock(now time.Duration, id plan.ViewerID, ticket string, conn any) *Path {
	p := l.open(now, id, ticket, conn, MaxStockPaths)
	p.stock = true
	return p
}

// Download replaces a stock path's last request. The pieces that follow are the parts' bytes, in order. It fails with ErrFlood,
// or one of the reasons for a refusal.
func (l *Link) Download(now time.Duration, p *Path, d Download) error {
	player := &p.viewer.player
	due := player.asked(now, d, l.Ladder)
	switch standing := l.Standing(now, p.viewer.id); {
	case standing.Grant.Waiting:
		return ErrWaiting
	case d.Ref.Rung > 0 && !standing.Planned && (d.First == 0 || d.Ref != player.playing):
		return ErrNoPlan
	case !l.Store.Expects(d.Ref):
		return ErrNoSegment
	}
	player.playing, player.runsDry = d.Ref, min(due+time.Duration(d.Count)*media.PartTime, now+proto.MostBuffer)
	wish := proto.Wish{Seq: d.Ref.Seq, Rung: d.Ref.Rung, Plays: due - time.Duration(d.First)*media.PartTime}
	for i := range d.Count {
		wish.Slices[d.First+i] = media.AllSlices
	}
	return l.Receive(now, p, &proto.Subscription{
		Stamp: now, Feed: d.Ref.ID().String(), Take: d.Ref.Take, Seen: p.wishes.numbered, PartTime: media.PartTime, Wishes: []proto.Wish{wish},
	})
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
