// Package camera turns a source of video into a live feed. It is encoded once into every rung, and the same bytes go to every origin.
//
//	push, rtsp, whip → depacket → tracks → decode → core/timeline → decode.Converter → encoder → cut → sender
//	                                     ↘ passthrough, which cuts an encoder's own pictures as they are ↗
//
// Sounds and captions go beside either, by package side, and a source with no picture is sound alone. The rest of this is about transcoding.
//
// ffmpeg decodes, converts and encodes, in a process for each, and fetches what no library here does. Every decision lies between those: which
// tracks to take, what a stamp means, and what a picture's shape and colours are. So the encoder gets one unbroken format
// whatever the source does, and its stream is cut into parts by counting frames. The rungs are aligned, the headers stay
// the same, and each seq has its own media time. A drop or an outage in the middle of a segment ends that one short.
package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/push"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// restartPause is short, since a camera that pushes by SRT is turned away while no ffmpeg listens.
const restartPause = 250 * time.Millisecond

// Run feeds the origins from a source until ctx ends, and starts again whenever the source drops. The source is
// Pattern, a file, which plays on a loop, or a URL that ffmpeg can read. A source that is venue.Keyed waits for the
// camera to push, and to show the master key that key gives, or its own.
func Run(ctx context.Context, client *ingest.Client, v *venue.Venue, feed venue.Feed, key func() string, loop *node.Loop) error {
	return run(ctx, client, v, feed, key, loop, "", nil, false)
}

// station is one feed that runs.
type station struct {
	feed   venue.Feed
	ladder plan.Ladder
	rate   fps
	client *ingest.Client
	sender *sender
	keys   push.Keys
	loop   *node.Loop
	meter  *meter
	log    *slog.Logger
	// grew is what the liveMark said at the start.
	grew    bool
	setMark func()
}

func run(ctx context.Context, client *ingest.Client, v *venue.Venue, feed venue.Feed, key func() string, loop *node.Loop, mark liveMark, meter *meter, standby bool) error {
	loop.Rest()
	ctx, stop := context.WithCancel(ctx) // which frees the ports that have been opened, if another cannot be
	defer stop()
	st := &station{feed: feed, ladder: v.Ladder, rate: fps(v.FrameRate), client: client, loop: loop, meter: meter, log: slog.With("feed", feed.Name), grew: mark.exists()}
	st.keys = func() []string { return trust.CameraKeys(key(), feed.Name) }
	st.setMark = sync.OnceFunc(func() { go mark.set(st.log) }) // no feed waits for a disk
	return st.run(ctx, func() *sender {
		declared := ingest.Feed{Name: feed.Name, Title: feed.Title}
		if len(feed.StandbySources) == 0 {
			return startSender(ctx, client, declared)
		}
		t := &turns{
			standby: standby, log: st.log,
			ask: func(ctx context.Context, standsBy bool) (ingest.Air, error) {
				return client.Air(ctx, feed.Name, standsBy)
			},
			begin: func(ctx context.Context) outbox { return newTake(ctx, client, feed.Name) },
		}
		return senderTo(ctx, client, declared, t.start(ctx))
	})
}

// run begins a take only once all of the sources have been opened.
func (st *station) run(ctx context.Context, begin func() *sender) error {
	var takes []take
	for _, source := range st.feed.Sources() {
		take, err := open(ctx, source, st.ladder, st.rate, st.keys, st.log)
		if err != nil {
			return err
		}
		takes = append(takes, take)
	}
	st.sender = begin()
	st.sender.meter = st.meter
	defer st.sender.stop()
	if len(st.feed.PassthroughKbps) > 0 {
		st.passThrough(ctx, takes)
	} else {
		st.transcode(ctx, takes[0])
	}
	return nil
}

func (st *station) delay() time.Duration { return time.Duration(st.feed.DelayMs) * time.Millisecond }

func (st *station) told() decode.Told {
	kind := st.feed.SourceKind
	return decode.Told{Live: kind == venue.LiveSource, Recording: kind == venue.RecordedSource, Rate: st.feed.SourceFPS, Grew: st.grew}
}

func (st *station) noteLive(facts *decode.Facts) {
	if facts.Schedule.Load() != nil {
		st.setMark()
	}
}

// follow reads a source again whenever it drops, until ctx ends. read tells whether a connection gave any picture.
func (st *station) follow(ctx context.Context, source string, take take, read func(context.Context, input) (gave bool, _ error)) {
	for logged := ""; ; {
		gave, shown := false, st.keys()
		err := take(ctx, func(in input) (err error) {
			gave, err = read(ctx, in)
			return err
		})
		if ctx.Err() != nil {
			return
		}
		if why := redact(err, source, append(shown, st.keys()...)...); gave || why != logged {
			st.log.Warn("no picture from the camera", "why", why)
			logged = why
		}
		sleep.For(ctx, restartPause)
	}
}

func (st *station) transcode(ctx context.Context, take take) {
	var running sync.WaitGroup
	defer running.Wait()
	s, first := st.sender, st.feed.AllSounds()[0]
	t := transcoder{
		ladder: st.ladder, fps: st.rate, cadence: st.feed.Cadence(), encoder: st.feed.Encoder, preset: cmp.Or(st.feed.Preset, presetFor(1, st.rate)), log: st.log,
		sound: decode.Choice{Track: first.Track, Channels: first.Channels}, told: st.told(),
		sides: st.startSides(ctx, &running, 1, func() {}), meter: st.meter, radio: st.playRadio,
	}
	send := func(f *footage) error {
		st.noteLive(t.facts)
		s.audit.unsure, s.audit.counted, s.flushing = t.facts.InDoubt(), t.facts.Counted.Load(), t.facts.Ended.Load()
		s.dater.starved = t.facts.Starved.Load()
		s.skew = st.client.Skew()
		lag := t.facts.Lag(st.delay(), t.timeOf(1)) + t.facts.Transit(t.timeOf(1))
		return s.sendLive(f, time.Now().Add(time.Duration(t.facts.Drift.Load())-lag))
	}
	st.follow(ctx, st.feed.Source, take, func(ctx context.Context, in input) (bool, error) {
		defer st.loop.Rest()
		defer s.endShort()
		if t.outages, t.facts = new(outages), new(decode.Facts); in.pushed || t.repeats == nil {
			t.repeats = new(repeats)
		}
		first := s.next
		s.dater.received = receivedBy(t.facts, first.Seq(), func() time.Duration { return s.skew - st.delay() })
		use := t.outages.around(s, send)
		if st.feed.CaptureTime != venue.ByArrival {
			t.captures = &captures{delay: st.delay(), skew: st.client.Skew}
			use = t.captures.around(s, use)
		}
		err := t.run(ctx, in, func(stream io.Reader) error { return cutWith(resting{stream, st.loop}, t.fps, t.cadence, t.sides, use) })
		return s.next != first, err
	})
}

// receivedBy dates a source's first seq by when its bytes came, and some correction.
func receivedBy(facts *decode.Facts, seq int, correction func() time.Duration) func() (media.Date, bool) {
	return func() (media.Date, bool) {
		by, prompt := facts.Receipts.Filmed()
		if by.IsZero() {
			return media.Date{}, false
		}
		return media.Date{Seq: seq, Filmed: media.InstantOf(by.Add(correction()))}, prompt
	}
}

// resting excuses the feed's loop while it waits for ffmpeg. So only cutting that hangs, or an ffmpeg that does not
// exit, makes the node unhealthy.
type resting struct {
	io.Reader
	loop *node.Loop
}

func (r resting) Read(b []byte) (int, error) {
	r.loop.Rest()
	defer r.loop.Turn()
	return r.Reader.Read(b)
}

// clipRate is that of the clips that Encode makes.
const clipRate = 30

func clipPath(dir string) string { return filepath.Join(dir, "ladder.mp4") }

// Encode writes the first seconds of a source into dir, at every rung, for Loop. The clip appears whole or not at all.
func Encode(ctx context.Context, source string, seconds int, ladder plan.Ladder, dir string) error {
	in, err := inputOf(source, ladder, clipRate)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	var seqs int
	t := transcoder{ladder: ladder, fps: clipRate, preset: presetFor(1, clipRate), log: slog.Default(), frames: max(1, seconds*clipRate)}
	err = t.run(ctx, in, func(stream io.Reader) (err error) {
		seqs, err = wholeSegments(io.TeeReader(stream, file))
		return err
	})
	if err == nil && seqs == 0 {
		err = errors.New("it has less than 2 s of video")
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("cannot encode the source: %s", redact(err, source))
	}
	return os.Rename(file.Name(), clipPath(dir))
}

func wholeSegments(clip io.Reader) (int, error) {
	var end media.Position
	err := cut(clip, clipRate, func(f *footage) error {
		_, err := f.take(end)
		end++
		return err
	})
	return end.Seq(), err
}

// Encoded tells whether dir holds a clip.
func Encoded(dir string) bool {
	_, err := os.Stat(clipPath(dir))
	return err == nil
}

// Loop feeds the origins from the clip in dir, over and over, until ctx ends. It needs no ffmpeg and little CPU. The clip
// keeps to a timetable from when it began, so clips that begin together stay in step. Dubs need the usual Parts.
func Loop(ctx context.Context, client *ingest.Client, feed ingest.Feed, dir string, began time.Time, dubs ...Dub) error {
	file, err := os.Open(clipPath(dir))
	if err != nil {
		return err
	}
	defer file.Close()
	seqs, err := wholeSegments(file)
	if err != nil || seqs == 0 {
		return fmt.Errorf("%s: %w", file.Name(), cmp.Or(err, errors.New("it holds no whole segment")))
	}
	s := startSender(ctx, client, feed)
	defer s.stop()
	s.dater.punctual = true
	cadence, _ := media.CadenceOf(feed.Parts)
	for first := s.next; err == nil; {
		end := s.next + media.PositionOf(seqs, 0)
		err = cutWith(io.NewSectionReader(file, 0, 1<<62), clipRate, cadence, nil, func(f *footage) error {
			if s.next == end { // the rest is less than a segment
				_, err := f.take(end)
				return err
			}
			filmed := began.Add(first.Until(s.next + 1))
			if !sleep.For(ctx, time.Until(filmed)-cadence.Time(media.PartNumber(cadence.PerPosition()-1-f.within))) {
				return ctx.Err()
			}
			return s.send(dubbed{f, dubs, end - media.PositionOf(seqs, 0)}, filmed)
		})
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("%s: %w", file.Name(), err)
}
