package hlsserver

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

const (
	// ReportFor is how long after a request for a segment the link reports for a player: until the next is a second
	// overdue. The player may then have moved, and its new link is heard only once this one is silent. One that is
	// merely slow keeps its place, since the controller keeps a report for 3 s more.
	ReportFor = plan.SegmentTime + time.Second
	// goneAfter is how long the link remembers a player that asks for no segment.
	goneAfter = 3 * plan.SegmentTime
	// mostBuffer bounds the guess at the buffer of a player that does not say.
	mostBuffer = 3 * plan.SegmentTime
)

// player is what the link has gathered of one stock player.
type player struct {
	asked    time.Time
	runsDry  time.Time // when its buffer will be empty
	maxRung  plan.Rung
	measured plan.Kbps
	admitted bool
	starved  bool // since the last report
}

// asked notes a request for a segment, and returns how soon the player needs it.
func (s *Server) asked(viewer plan.ViewerID, rung plan.Rung, said hls.CMCD) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.players[viewer]
	if p == nil {
		p = &player{}
		s.players[viewer] = p
		go s.standIn(viewer, p)
	}
	p.asked, p.starved = time.Now(), p.starved || said.Starved
	if said.HasBuffer {
		p.runsDry = p.asked.Add(said.Buffer)
	}
	// A grant that the player would not use is taken from others. One rung of room lets it climb.
	p.maxRung = min(rung+1, s.ladder.Top())
	for said.TopKbps > 0 && p.maxRung > 0 && s.ladder[p.maxRung] > said.TopKbps {
		p.maxRung--
	}
	return p.buffer()
}

func (p *player) buffer() time.Duration { return max(0, time.Until(p.runsDry)) }

func (s *Server) served(viewer plan.ViewerID, measured plan.Kbps) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.players[viewer]; p != nil {
		p.runsDry, p.measured = time.Now().Add(min(p.buffer()+plan.SegmentTime, mostBuffer)), measured
	}
}

// standIn reports for a player every slot until it has gone. It then just stops, and does not report it idle,
// since the player may have been steered to a link that now reports for it.
func (s *Server) standIn(viewer plan.ViewerID, p *player) {
	for slots := time.Tick(plan.Slot); ; <-slots {
		report, silent := s.report(viewer, p, s.link.Standing(viewer))
		if silent > goneAfter {
			return
		}
		if silent <= ReportFor {
			s.link.Report(report)
		}
	}
}

// report also tells how long ago the player last asked for a segment.
func (s *Server) report(viewer plan.ViewerID, p *player, standing Standing) (_ plan.Report, silent time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if silent = time.Since(p.asked); silent > goneAfter {
		delete(s.players, viewer)
		return plan.Report{}, silent
	}
	r := plan.Report{
		Viewer: viewer, Phase: plan.Starting, MaxRung: p.maxRung, Held: standing.Grant.Rung,
		BufferMs: int(p.buffer().Milliseconds()), Paths: []plan.Path{{Link: s.id, MeasuredKbps: p.measured}},
	}
	if p.admitted = p.admitted || standing.Granted && !standing.Grant.Waiting; p.admitted {
		r.Phase = plan.Playing
	}
	if p.starved { // CMCD says that it stalled, but not for how long
		r.WaitedMs, p.starved = int(plan.Slot.Milliseconds()), false
	}
	return r, silent
}
