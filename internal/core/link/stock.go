package link

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A stock HLS player knows nothing of Kestrel, so the link stands in for it. It reports for the player, so that it has
// a grant, and puts its requests in the same queue as any phone's. The player still picks its own rung, but beyond its
// grant it gets only what nobody else wants.

const (
	// MaxDownloadsPerViewer allows for ffmpeg, which opens two segments of every rung before it chooses one.
	MaxDownloadsPerViewer = 12
	// reportFor is how long after a request for a segment the link reports for a player: until the next is a second
	// overdue. The player may then have moved, and its new link is heard only once this one is silent. One that is
	// merely slow keeps its place, since the controller keeps a report for 3 s more.
	reportFor = plan.SegmentTime + time.Second
	// goneAfter is how long the link remembers a player that asks for no segment.
	goneAfter = 3 * plan.SegmentTime
	// mostBuffer bounds the guess at the buffer of a player that does not say.
	mostBuffer = 3 * plan.SegmentTime
)

// ErrWaiting means that the plan has the viewer waiting for capacity.
var ErrWaiting = errors.New("waiting for capacity")

// Refusal is a link's reason for not serving a segment.
type Refusal proto.Reason

func (r Refusal) Error() string { return fmt.Sprintf("refused for reason %d", r) }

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
	// Grant, and the part of the link that it is worth, are zero unless Granted.
	Grant                      plan.Grant
	ShareKbps                  plan.Kbps
	Granted, Planned, Draining bool
}

// Standing tells how things stand for a viewer.
func (l *Link) Standing(now time.Duration, id plan.ViewerID) Standing {
	grant, granted := l.ledger.Grant(now, id)
	return Standing{Grant: grant, ShareKbps: l.ledger.Share(grant), Granted: granted, Planned: l.ledger.Fresh(now), Draining: l.leaving()}
}

// player is what the link has gathered of one stock player.
type player struct {
	asked    time.Duration
	runsDry  time.Duration // when its buffer will be empty
	maxRung  plan.Rung
	measured plan.Kbps
	admitted bool
	starved  bool // since the last report
}

func (p *player) buffer(now time.Duration) time.Duration { return max(0, p.runsDry-now) }

// Download starts a path that carries one whole segment to a stock player. Its Sends are the segment's chunks in
// order, unless a Refused ends them. It fails with ErrWaiting, ErrFlood or a Refusal.
func (l *Link) Download(now time.Duration, id plan.ViewerID, ref media.Ref, said Hints, conn any) (*Path, error) {
	due := l.asked(now, id, ref.Rung, said)
	if l.Standing(now, id).Grant.Waiting {
		return nil, ErrWaiting
	}
	p := l.open(now, id, conn, MaxDownloadsPerViewer)
	p.stock = true
	l.Overhead(meter.AckCost)
	if !p.viewer.messages.AllowN(dated(now), messagesPerDownload) {
		p.close()
		return nil, ErrFlood
	}
	r, reason := p.admit(now, 0, ref)
	if r == nil {
		p.close()
		return nil, Refusal(reason)
	}
	r.add(now, math.MaxUint32, due)
	l.hurry(now)
	return p, nil
}

// asked notes a request for a segment, and returns how soon the player needs it.
func (l *Link) asked(now time.Duration, id plan.ViewerID, rung plan.Rung, said Hints) time.Duration {
	p := l.players[id]
	if p == nil {
		p = &player{}
		l.players[id] = p
	}
	p.asked, p.starved = now, p.starved || said.Starved
	if said.HasBuffer {
		p.runsDry = now + said.Buffer
	}
	// A grant that the player would not use is taken from others. One rung of room lets it climb.
	p.maxRung = min(rung+1, l.Ladder.Top())
	for said.TopKbps > 0 && p.maxRung > 0 && l.Ladder[p.maxRung] > said.TopKbps {
		p.maxRung--
	}
	return p.buffer(now)
}

func (l *Link) served(now time.Duration, path *Path) {
	if p := l.players[path.viewer.id]; p != nil {
		p.runsDry, p.measured = now+min(p.buffer(now)+plan.SegmentTime, mostBuffer), path.meter.Measured()
	}
}

// reportForPlayers just stops for one that has gone, and does not report it idle, since the player may have been
// steered to a link that now reports for it.
func (l *Link) reportForPlayers(now time.Duration) {
	for id, p := range l.players {
		if now > p.asked+goneAfter {
			delete(l.players, id)
		}
		if now > p.asked+reportFor {
			continue
		}
		grant, granted := l.ledger.Grant(now, id)
		r := plan.Report{
			Viewer: id, Phase: plan.Starting, MaxRung: p.maxRung, Held: grant.Rung,
			BufferMs: int(p.buffer(now).Milliseconds()), Paths: []plan.Path{{Link: l.ID}},
		}
		if p.admitted = p.admitted || granted && !grant.Waiting; p.admitted {
			r.Phase = plan.Playing
		}
		if p.starved { // the player says that it stalled, but not for how long
			r.WaitedMs, p.starved = int(plan.Slot.Milliseconds()), false
		}
		l.passOn(r)
	}
}
