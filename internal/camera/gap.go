package camera

import (
	"context"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// A live source may pause while its stamps run on unbroken. Either it was held up, or it has lost pictures and stamps them by count.
// The picture that ends the pause looks the same in both cases, and a date cannot be moved later once a replay may have been cut by it.
// So that picture waits for the next ones. A source that was held up has a backlog, and shows that at once by gaining on the clock.
// The encoder rests meanwhile, so a backlog of its own making shows in the same way. A machine that is short of processor time may not
// gain even so. It is late again and again, which is why only a source that has long been prompt is judged.

// seeAll is see, and then the same for the pictures that have had to be read ahead.
func (f *feeder) seeAll(ctx context.Context, picture decode.Frame) (err error) {
	f.ahead = append(f.ahead, picture)
	for i := 0; i < len(f.ahead) && err == nil; i++ {
		err = f.see(ctx, f.ahead[i])
	}
	f.ahead = nil
	return err
}

// keepsPace tells whether the pictures after a late one are just as late, for timeline.PaceTime. It judges only by new ones.
func (f *feeder) keepsPace(late decode.Frame) bool {
	if len(f.ahead) > 1 {
		return false
	}
	for {
		select {
		case next, more := <-f.decoder.Pictures:
			if !more {
				return false
			}
			f.ahead = append(f.ahead, next)
			if passed := next.Stamp - late.Stamp; !timeline.InPace(passed, next.Arrived.Sub(late.Arrived)) {
				return false
			} else if passed >= timeline.PaceTime {
				return true
			}
		case <-time.After(timeline.PaceTime):
			return false
		}
	}
}
