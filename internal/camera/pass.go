package camera

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/passthrough"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// passer sends the pictures of a venue's own encoder as they are. A goroutine reads each of its streams, and one cuts them all.
type passer struct {
	*station
	sides   *sides
	deriver deriver
	// events are run by the goroutine that cuts.
	events chan func(*passthrough.Cutter)
	warned map[string]*rate.Sometimes
}

func (st *station) passThrough(ctx context.Context, takes []take) {
	var running sync.WaitGroup
	defer running.Wait()
	const queuedEvents = 1024
	p := &passer{station: st, events: make(chan func(*passthrough.Cutter), queuedEvents), warned: map[string]*rate.Sometimes{}}
	p.sides = st.startSides(ctx, &running, 0, func() { p.post(ctx, func(*passthrough.Cutter) {}) })
	p.deriver = deriver{ladder: st.ladder, cadence: st.feed.Cadence(), kbps: pictureKbps(st.ladder, 0, st.feed.Cadence()), frames: make(chan derived, queuedEvents), log: st.log, give: func(f passthrough.Frame) { p.post(ctx, func(c *passthrough.Cutter) { c.Add(f) }) }}
	running.Go(func() { p.deriver.run(ctx) })
	for stream, take := range takes {
		s := &passedStream{passer: p, number: stream}
		running.Go(func() { st.follow(ctx, st.feed.Sources()[stream], take, s.read) })
	}
	c := &passthrough.Cutter{
		Ladder: st.ladder, Rates: st.feed.PassthroughKbps, Cadence: st.feed.Cadence(), Out: p, Warn: p.warn,
		PictureKbps: func(rung int) plan.Kbps { return pictureKbps(st.ladder, rung, st.feed.Cadence()) },
	}
	ticks := time.NewTicker(media.PartTime / 2)
	defer ticks.Stop()
	defer st.loop.Rest()
	defer p.sender.endShort()
	for ctx.Err() == nil {
		select {
		case event := <-p.events:
			event(c)
		case <-ticks.C:
			st.loop.Turn()
		case <-ctx.Done():
		}
		if len(p.events) == 0 {
			c.Cut(time.Now())
		}
	}
}

func (p *passer) post(ctx context.Context, event func(*passthrough.Cutter)) {
	select {
	case p.events <- event:
	case <-ctx.Done():
	}
}

// warn says each thing about each picture once a minute.
func (p *passer) warn(message string, args ...any) {
	about := fmt.Sprint(message, args[1])
	if p.warned[about] == nil {
		p.warned[about] = &rate.Sometimes{Interval: time.Minute}
	}
	p.warned[about].Do(func() { p.log.Warn(message, args...) })
}

func (p *passer) Awaits(part passthrough.Part) bool {
	return p.sides.awaits(p.sender.place(part.Cadence, part.Index), part.SideStamp)
}

func (p *passer) EndSegment()                                    { p.sender.endSegment() }
func (p *passer) Pause(later time.Duration, late bool)           { p.sender.pause(later, late) }
func (p *passer) Drop()                                          { p.sender.endShort() }
func (p *passer) Derive(f passthrough.Frame, step time.Duration) { p.deriver.add(f, step) }

func (p *passer) Part(part passthrough.Part) {
	p.sides.period.Store(int64(part.Period))
	p.sender.stated, p.sender.audit.unsure, p.sender.skew = part.Stated, part.Unsure, p.client.Skew()
	if err := p.sender.send(passedPart{part, p.sides}, part.By); err != nil {
		p.warn("cannot make a part", "why", err)
	}
}

type passedPart struct {
	passthrough.Part
	sides *sides
}

func (p passedPart) take(position media.Position) (part ingest.Part, _ error) {
	at := p.Cadence.Place(position, p.Index%p.Cadence.PerPosition())
	start := uint64(position.Seq())*passthrough.SegmentTicks + uint64(p.Start)
	for rung, samples := range p.Samples {
		if p.Inits[rung] == nil {
			continue
		} else if samples == nil {
			part = append(part, nil)
			continue
		}
		chunk, err := cmaf.Chunk(at.Number, &fmp4.PartTrack{ID: cmaf.PictureID, BaseTime: start, Samples: samples})
		if err != nil {
			return nil, err
		}
		part = append(part, chunk)
	}
	return p.sides.take(part, at, p.SideStamp)
}

func (p passedPart) declare(feed *ingest.Feed) {
	feed.Inits, feed.Parts = p.Inits, int(p.Cadence)
	p.sides.declare(feed)
}

// passedStream is one of a feed's sources.
type passedStream struct {
	*passer
	number  int
	repeats repeats
}

// read follows one connection, and tells whether that gave any picture.
func (s *passedStream) read(ctx context.Context, in input) (gave bool, err error) {
	defer s.post(ctx, func(c *passthrough.Cutter) { c.End(s.number) })
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	watchdog := time.AfterFunc(startTime, func() { fail(errors.New("no picture of H.264 arrives")) })
	defer watchdog.Stop()
	d := decode.New(decode.Size{}, in.live, s.log)
	d.Received = s.meter.coded
	if d.Passes, d.Told, d.Mute = true, s.told(), s.number > 0; !d.Mute {
		s.sides.connect(d, in.live)
	}
	if s.repeats.reconnected(); in.pushed {
		s.repeats = repeats{}
	}
	decoded := make(chan error, 1)
	go func() {
		decoded <- in.decode(ctx, d)
		close(d.Pictures)
	}()
	clock := passedClock{decoder: d, delay: s.delay(), skew: s.client.Skew, byArrival: s.feed.CaptureTime == venue.ByArrival}
	for f := range d.Pictures {
		if units := f.Coded.Units; f.EndsPiece || d.Live() && len(units) > 0 && s.repeats.has(decode.Frame{Stamp: f.Coded.DTS, Arrived: f.Coded.Arrived, Bytes: units[len(units)-1]}) {
			continue
		}
		watchdog.Reset(startTime)
		frame := clock.next(ctx, passthrough.Frame{Coded: f.Coded, Stream: s.number})
		watchdog.Reset(pictureTime)
		s.post(ctx, func(c *passthrough.Cutter) { c.Add(frame) })
		if s.noteLive(d.Facts); s.number == 0 && frame.Track == clock.track {
			s.meter.picture()
		}
		gave = true
	}
	if gave && in.stalls != nil {
		in.stalls.Reset()
	}
	if err = <-decoded; context.Cause(ctx) != nil {
		err = context.Cause(ctx)
	}
	return gave, err
}

// passedClock finds when one connection's pictures were filmed, and paces those of a source that is not live.
type passedClock struct {
	decoder   *decode.Decoder
	delay     time.Duration
	skew      func() time.Duration
	byArrival bool

	began   time.Time
	played  time.Duration // by the stamps, without their jumps
	track   int           // that those are of
	stamp   time.Duration
	step    time.Duration
	capture timeline.Capture
}

func (c *passedClock) next(ctx context.Context, f passthrough.Frame) passthrough.Frame {
	facts := c.decoder.Facts
	schedule := facts.Schedule.Load()
	if c.began.IsZero() {
		if c.began, c.track, c.stamp = time.Now(), f.Track, f.DTS; schedule != nil && !schedule.Due.IsZero() {
			c.began = schedule.Due
		}
	} else if step := f.DTS - c.stamp; f.Track == c.track {
		if 0 < step && step <= timeline.MaxSkew {
			c.step = step
		} else {
			c.capture = timeline.Capture{}
		}
		c.stamp, c.played = f.DTS, c.played+c.step
	}
	if !c.decoder.Live() {
		f.Arrived = c.began.Add(c.played)
		sleep.For(ctx, time.Until(f.Arrived))
	}
	f.Lag, f.Unsure = facts.Lag(c.delay, 0)-time.Duration(facts.Drift.Load()), facts.InDoubt() || schedule != nil && schedule.Stamped
	if !c.byArrival && (c.decoder.Live() || schedule != nil) {
		c.capture.Picture(f.PTS, f.Arrived.Add(c.skew()-f.Lag), facts.Marks.Take(f.PTS, c.played))
		f.Stated = c.capture.At(f.PTS)
	}
	return f
}
