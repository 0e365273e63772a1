package schedule

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A live tap fetches the parts from its key frame to the one that is due, and never shows them. On a full link those bytes come out of the
// buffers, until a lower rung pays for them. A viewer with no rung to give up cannot pay. So the link spends at most hiddenPercent of its time on
// such viewers' runs, and hiddenAtOnce in a burst. It tells the rest of a rush to show theirs, and to catch up when there is room.
var hiddenPercent, hiddenAtOnce = knob("HP", 4), knob("HO", 50) * time.Millisecond

// rushed counts the run of a tap that has just been resolved, and is true if there is no time for it.
func (s *Scheduler) rushed(now time.Duration, p *Path) bool {
	sub, feed := &p.Subscription, p.Subscription.Tapped
	if feed.Kind != media.Live || len(sub.requests) == 0 || p.Viewer.Seat.Level > 1 {
		return false
	}
	if s.hiddenUntil > now+hiddenAtOnce*100/hiddenPercent {
		return true
	}
	run, bytes := now-feed.FilmedAt(feed.At(feed.Start, 0))-feed.DelayOr(s.LiveDelay)-sub.behind, 0
	for index, slices := range sub.requests[0].Slices[:min(max(0, int(sub.cadence.In(run))), sub.cadence.Parts())] {
		bytes += sub.cadence.UsualBytes(s.Ladder[0], index, slices)
	}
	rate := s.Estimator.Wire.Kbps()
	if s.Estimator.Radio != nil {
		rate = p.Rate.SoloKbps()
	}
	s.hiddenUntil = max(s.hiddenUntil, now) + max(rate, 1).Time(bytes)*100/hiddenPercent
	return false
}
