package camera

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// noteDoubts states what only the feeder can know of the dates, after each frame. It is prompt if pictures do not
// pile up behind it. One may well wait, as the second of each pair does at twice the feed's rate.
func (f *feeder) noteDoubts(now time.Time) {
	prompt := len(f.decoder.Pictures) < cap(f.decoder.Pictures)/2
	if !f.timeline.Live {
		prompt = !f.timeline.Scheduled || now.Sub(f.began) <= f.timeOf(f.out.frames+f.skipped)+mostError
	}
	if prompt || f.prompt.IsZero() {
		f.prompt = now
	}
	facts := f.decoder.Facts
	facts.Starved.Store(now.Sub(f.prompt) >= movingTime-media.Parts*media.PartTime) // which is before a first date is final
	if apart := f.timeline.Apart(); !facts.Apart.Swap(apart) && apart {
		f.partings.Do(func() {
			f.log.Warn("the time stamps of one of the camera's tracks have moved alone, so its sound may be out of step: if it is, restart the camera")
		})
	}
}
