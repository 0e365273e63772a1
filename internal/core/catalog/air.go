package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A camera is on the air while its video keeps coming. Cuts, the status, the console and the fan page all go by this one rule.
//
// Its silence runs from when its newest part was first published, on any origin. So an origin that restarts, and copies a dead
// camera's window from its peer, does not take that for new video. Nor does an encoder that only declares its feed count.

// OffAirAfter is the silence that takes a camera off the air. An encoder that sends whole segments is silent for a segment's time, and
// may be a second late.
const OffAirAfter = plan.SegmentTime + time.Second

// OnAir tells whether a camera is on the air, whose newest video was published so long ago.
func OnAir(silence time.Duration) bool { return silence < OffAirAfter }

// OnAir tells whether the take is a camera's that is on the air.
func (s Status) OnAir(now time.Time) bool { return !s.Newest.IsZero() && OnAir(now.Sub(s.Newest)) }

// bringsNoNews tells whether more of a begun seq, or of nil, shows nothing of whether the camera films. So it is if the seq only ends short,
// or if the camera has gone off the air since: an encoder that gives a camera up sends the last that it had of it.
func (b *begunSeq) bringsNoNews(more media.Announcement) bool {
	return b.parts() > 0 && (more.Filled() == b.Parts() || !OnAir(more.Born.Sub(b.Born)))
}

// retireAfter is the silence after which a camera that is not known to have been in the venue file is no longer expected. No event is as long.
const retireAfter = 12 * time.Hour

// retireCameras lets the last take of a camera expire, once it has left the venue file and its footage is older than a window. It would
// otherwise be listed as off the air for ever. An encoder that comes back is told to start a new take.
func (c *Catalog) retireCameras(now time.Time) {
	for _, t := range slices.DeleteFunc(slices.Clone(c.kept), isReplay) {
		inFile, patience := c.config.Limits.HasCamera(t.Feed), retireAfter
		if t.wasInFile = t.wasInFile || inFile; t.wasInFile {
			patience = time.Duration(c.config.Limits.WindowSeqs) * plan.SegmentTime
		}
		if !inFile && now.Sub(t.active) > patience {
			c.raise(t, media.Description{Removal: media.Expired})
		}
	}
}
