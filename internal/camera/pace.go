package camera

import (
	"log/slog"
	"time"
)

// pace finds a feed that is encoded more slowly than it is filmed.
type pace struct {
	since   time.Time
	from    time.Duration // the feed's time by then
	blocked time.Duration // for how long the encoder has since kept pictures waiting
}

// note takes in that the feed has reached some time, with a picture that was offered to the encoder at an instant.
// It warns when a tenth of warnEvery has been lost.
func (p *pace) note(log *slog.Logger, reached time.Duration, offered time.Time) {
	now := time.Now()
	p.blocked += now.Sub(offered)
	took := now.Sub(p.since)
	if took < warnEvery {
		return
	}
	if made := reached - p.from; !p.since.IsZero() && made < took*9/10 {
		why := "its pictures come too slowly: check the camera's route, and this machine's processor time"
		if p.blocked > took/2 {
			why = "the encoder is short of processor time: give it more cores, or a faster preset"
		}
		log.Warn("the feed is falling behind, so fans stall", "why", why, "encoded", made.Round(time.Millisecond), "in", took.Round(time.Millisecond))
	}
	*p = pace{since: now, from: reached}
}
