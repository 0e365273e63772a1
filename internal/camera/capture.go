package camera

import (
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// captures passes the capture times that a source states from the encoder's input to its output. timeline.Capture has the rule.
type captures struct {
	delay time.Duration        // that the venue file declares
	skew  func() time.Duration // see ingest.Client.Skew

	mu    sync.Mutex
	parts []timeline.Stated // of those that are in the encoder
}

// around tells a sender of each part's.
func (c *captures) around(s *sender, use func(*footage) error) func(*footage) error {
	return func(f *footage) error {
		c.mu.Lock()
		if len(c.parts) > 0 && f.within == 0 {
			s.stated, c.parts = c.parts[0], c.parts[1:]
		}
		c.mu.Unlock()
		return use(f)
	}
}

// noteCapture takes in what the source states of the picture that is shown next.
func (f *feeder) noteCapture(picture decode.Frame) {
	if f.captures == nil || !f.timeline.Live && !f.timeline.Scheduled { // a recording's times are of another day
		return
	}
	facts, at, arrived := f.decoder.Facts, f.timeline.Newest(), picture.Arrived
	if f.timeline.Scheduled {
		arrived = f.began.Add(at + time.Duration(facts.Drift.Load()))
	}
	arrived = arrived.Add(f.captures.skew() - facts.Lag(f.captures.delay, f.timeOf(1)))
	f.capture.Picture(at, arrived, facts.Marks.Take(picture.Stamp, at))
	delay, stated := f.capture.Delay()
	if believed := !f.capture.At(at).Filmed.IsZero(); stated && (f.believed == nil || believed != *f.believed) {
		f.beliefs.Do(func() {
			f.believed = &believed
			f.log.Info("the camera states its capture times", "used", believed, "arrives_later_by", delay.Round(time.Millisecond))
		})
	}
}

// writePicture gives the encoder the next frame.
func (f *feeder) writePicture() error {
	if c := f.captures; c != nil && f.out.frames%f.partFrames() == 0 {
		c.mu.Lock()
		c.parts = append(c.parts, f.capture.At(f.timeOf(f.out.frames+f.skipped)))
		c.mu.Unlock()
	}
	if f.sides != nil && f.out.frames%f.partFrames() == 0 {
		f.sides.begin(f.timeOf(f.out.frames+f.skipped) + f.offset)
	}
	return f.out.picture(f.shown.Bytes)
}
