package camera

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/matroska"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

const (
	// A source is given up when nothing has come of it for this long: at first, and once it has begun. That finds a
	// camera that vanished without closing its connection, whatever the protocol, and an ffmpeg that hangs.
	startTime = time.Minute
	stallTime = stall.Time
	// pictureTime is for how long sound alone keeps a source: two of the longest usual intervals between key frames.
	pictureTime = 20 * time.Second
	maxStored   = decode.MaxStored
	// warnEvery keeps a lasting fault from filling the log.
	warnEvery = 10 * time.Second
)

// transcoder makes an input into the stream that cut reads.
type transcoder struct {
	fps
	ladder  plan.Ladder
	cadence media.Cadence
	sound   decode.Choice
	told    decode.Told
	preset  string
	log     *slog.Logger
	// frames, unless 0, is how many to encode, as fast as can be. Otherwise a recording is played at its own pace.
	frames int
	// outages, unless nil, hears of each that is left out.
	outages *outages
	// captures, unless nil, gets the capture times that the source states.
	captures *captures
	// facts, unless nil, is where the source's are kept.
	facts *decode.Facts
	// repeats, unless nil, knows what the source's earlier connections gave.
	repeats *repeats
	// sides, unless nil, gets the captions and all sounds but the first.
	sides *sides
	// radio, unless nil, plays the sound of a source that has no picture.
	radio func(context.Context, *decode.Decoder, func(context.Context) (decode.Frame, bool)) error
	// encoder is one of venue.Encoders, or empty for the first.
	encoder string
	meter   *meter
}

// stallLimit is longer for a clip, for which no fan waits. A busy machine takes seconds to open the next of files that were joined.
func (t transcoder) stallLimit() time.Duration {
	if t.frames > 0 {
		return startTime
	}
	return stallTime
}

// run gives read the encoded stream, until the input ends or anything fails.
func (t transcoder) run(ctx context.Context, in input, read func(io.Reader) error) error {
	var stages sync.WaitGroup
	defer stages.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	watchdog := time.AfterFunc(startTime, func() { fail(stall.Err) })
	defer watchdog.Stop()

	encoder, err := ffmpeg.Start(ctx, t.encoderArgs(), nil)
	if err != nil {
		return err
	}
	defer encoder.Close()
	ffmpeg.Fit(encoder.In, topSize(t.ladder).Bytes())
	f := t.newFeeder(in, encoder.In, watchdog)
	defer f.converter.Close()

	// However the input ends, all that came before goes through the encoder.
	decoded, encoded := make(chan error, 1), make(chan error, 1)
	stages.Go(func() {
		decoded <- in.decode(ctx, f.decoder)
		f.decoder.Facts.Ended.Store(true)
		close(f.decoder.Pictures)
	})
	stages.Go(func() {
		err := read(encoder.Out)
		if err != nil && !errors.Is(err, io.EOF) {
			fail(err)
		}
		encoded <- encoder.Wait()
	})
	err = f.feed(ctx, decoded)
	if f.out.frames == 0 {
		return cmp.Or(context.Cause(ctx), err)
	}
	if in.stalls != nil {
		in.stalls.Reset()
	}
	_ = encoder.In.Close() // which tells it to finish
	encoding := <-encoded
	return cmp.Or(context.Cause(ctx), encoding, err)
}

// feeder passes decoded frames to the encoder, as the timeline lays them out.
type feeder struct {
	transcoder
	decoder   *decode.Decoder
	sounds    <-chan decode.Frame // the decoder's, or nil while what it holds belongs to a recording's next piece
	timeline  timeline.Timeline
	converter decode.Converter
	out       raw
	watchdog  *time.Timer
	spans     []*span // of the files that have not ended

	shown      decode.Frame   // the picture of the last frame
	field      decode.Field   // of the last picture
	began      time.Time      // when the source was opened. One that is live after all has been filming since then.
	skipped    int            // the timeline's frames, less those that were written
	fileFrom   int            // how many frames were written before the file that is playing
	ahead      []decode.Frame // the picture that has come, and any that were read after it
	offset     time.Duration  // from the feed's time to the source's stamps
	editor     soundEditor
	pace       pace
	heard      bool
	firstHeard time.Time                              // see isAlone
	mayBeLive  bool                                   // its protocol does not tell, and it has not yet proved to be a recording
	prompt     time.Time                              // see noteDoubts
	reached    struct{ picture, sound time.Duration } // see unscheduled

	capture  timeline.Capture
	believed *bool // what was last logged of that

	jumps, refusals, partings, beliefs rate.Sometimes
}

func (t transcoder) newFeeder(in input, encoder io.Writer, watchdog *time.Timer) *feeder {
	size := topSize(t.ladder)
	f := &feeder{
		transcoder: t, watchdog: watchdog, spans: in.spans, out: raw{Writer: matroska.Writer{To: encoder}, rate: t.fps}, began: time.Now(),
		mayBeLive: !in.live && t.frames == 0,
		decoder:   decode.New(size, in.live, t.log), converter: decode.Converter{Size: size},
		timeline: timeline.Timeline{FrameRate: int(t.fps), Live: in.live, Indexed: in.indexed, Looped: in.looped, Unpaced: t.frames > 0},
		jumps:    rate.Sometimes{Interval: warnEvery}, refusals: rate.Sometimes{Interval: warnEvery}, partings: rate.Sometimes{Interval: warnEvery},
		beliefs: rate.Sometimes{Interval: warnEvery},
	}
	f.decoder.Choice, f.decoder.Facts, f.sounds = t.sound, cmp.Or(t.facts, f.decoder.Facts), f.decoder.Sound
	f.decoder.Told, f.decoder.EachField, f.decoder.Received = t.told, t.fps >= decode.FieldRate, t.meter.coded
	f.decoder.SoundAlone = t.radio != nil
	f.repeats = cmp.Or(t.repeats, new(repeats))
	f.repeats.reconnected()
	if t.sides != nil {
		t.sides.connect(f.decoder, in.live)
	}
	return f
}

// feed runs until the decoder has ended, and then returns what that did.
func (f *feeder) feed(ctx context.Context, decoded <-chan error) (err error) {
	defer func() { err = cmp.Or(err, f.out.sound(f.editor.edit(f.timeline.Finish()))) }()
	for err = f.out.begin(f.converter.Size); err == nil && f.wantsMore(); {
		select {
		case sound := <-f.sounds:
			if f.takeFacts(); f.isAlone(sound.Arrived) {
				err = f.playAlone(ctx)
			} else {
				err = f.hear(sound)
			}
		case picture, more := <-f.decoder.Pictures:
			if f.takeFacts(); len(f.sounds) > 0 && f.isAlone(time.Now()) { // a short recording has come whole
				err = f.playAlone(ctx)
				continue
			}
			if f.hearTheRest(); !more {
				f.ended()
				f.checkSoundTrack()
				return cmp.Or(<-decoded, f.holdLast(ctx, f.decoder.Damage), f.fillPart())
			}
			err = f.seeAll(ctx, picture)
		}
		if f.out.frames > 0 {
			f.watchdog.Reset(f.stallLimit())
		}
	}
	return err
}

func (f *feeder) hear(sound decode.Frame) error {
	if f.out.frames > 0 && f.timeline.Live && sound.Arrived.Sub(f.shown.Arrived) > pictureTime {
		return errors.New("sound, but no picture")
	}
	if f.takeSound(sound); f.timeline.SoundRefused() {
		f.refusals.Do(func() {
			f.log.Warn("the camera's sound is left out, since its time stamps are too far from the picture's", "limit", timeline.MaxSkew)
		})
	}
	return f.playSound()
}

// hearTheRest takes in all the sound that has come, so that no silence stands in for it.
func (f *feeder) hearTheRest() {
	for left := len(f.sounds); left > 0 && f.sounds != nil; left-- {
		f.takeSound(<-f.sounds)
	}
}

func (f *feeder) takeSound(sound decode.Frame) {
	if sound.EndsPiece {
		f.timeline.EndSound()
		f.sounds = nil
		return
	}
	if f.unscheduled(sound, &f.reached.sound) {
		return
	}
	if !f.heard && slices.ContainsFunc(f.sound.Channels, func(c int) bool { return c > sound.Channels }) {
		f.log.Warn("the camera's sound lacks a channel of sound_channels, so silence stands in", "sound_channels", f.sound.Channels, "has", sound.Channels)
	}
	f.heard = true
	f.meter.hear(0, sound.Bytes)
	f.timeline.Sound(sound.Stamp, sound.Bytes, sound.Arrived)
}

func (f *feeder) playSound() error {
	return f.out.sound(f.editor.edit(f.timeline.Play(f.out.frames + f.skipped)))
}

// repeat fills a gap with the last picture.
func (f *feeder) repeat(ctx context.Context, p timeline.Placing) (err error) {
	if !p.Outage || f.outages == nil {
		for i := 0; i < p.Repeats && err == nil; i++ {
			err = f.show(ctx)
		}
		return err
	}
	f.awaitTurn(ctx, p.Repeats)
	from, filler := f.out.frames+f.skipped, f.framesToFill(plan.SegmentTime)
	f.editor.edits = append(f.editor.edits, soundEdit{f.soundBytes(from), f.soundBytes(from + p.Repeats), f.soundBytes(filler)})
	f.skipped += p.Repeats - filler
	f.outages.add(outage{
		from: (f.out.frames + f.framesToFill(media.PartTime)) / f.partFrames(), to: (f.out.frames + filler) / f.partFrames(),
		later: f.timeOf(p.Repeats - filler), late: p.Late,
	})
	return f.fill(filler)
}

// framesToFill is how many frames are lacking up to a multiple of some time.
func (f *feeder) framesToFill(unit time.Duration) int {
	frames := f.framesIn(unit)
	return (frames - f.out.frames%frames) % frames
}

// holdLast shows a clip's last picture for as long as the sound lasts, or the file says that it does.
func (f *feeder) holdLast(ctx context.Context, damage string) (err error) {
	if len(f.spans) == 0 {
		return nil
	}
	span := f.spans[0]
	until, end := f.shown.Stamp+f.timeline.Usual(), span.end(f.shown.Stamp)
	if span.timesPictures && damage == "" {
		until = end
	}
	for err == nil && f.out.frames < f.frames && f.timeline.Hold(until) {
		err = f.show(ctx)
	}
	parts := (f.out.frames - f.fileFrom + f.partFrames() - 1) / f.partFrames()
	span.played, span.missing, span.damage = time.Duration(parts)*media.PartTime, end-until, damage
	f.spans, f.fileFrom = f.spans[1:], f.out.frames
	return err
}

// nextPiece ends a round of a looped file or a piece of a joined one, whose last picture stays for as long as its sound lasts.
func (f *feeder) nextPiece(ctx context.Context, end decode.Frame) (err error) {
	if end.EndsFile {
		err = f.holdLast(ctx, end.Damage)
	}
	for err == nil && f.wantsMore() && f.timeline.Hold(f.shown.Stamp) {
		err = f.show(ctx)
	}
	f.timeline.NextPiece()
	f.sounds = f.decoder.Sound
	return err
}

func (f *feeder) wantsMore() bool { return f.frames == 0 || f.out.frames < f.frames }

// fillPart completes a recording's last part, whose pictures would otherwise be lost.
func (f *feeder) fillPart() error {
	if f.timeline.Live {
		return nil
	}
	return f.fill(f.framesToFill(media.PartTime))
}

func (f *feeder) fill(frames int) (err error) {
	for i := 0; i < frames && err == nil; i++ {
		f.watchdog.Reset(f.stallLimit())
		err = f.writePicture()
	}
	return err
}

func (f *feeder) see(ctx context.Context, picture decode.Frame) error {
	if picture.EndsPiece {
		return f.nextPiece(ctx, picture)
	}
	if f.unscheduled(picture, &f.reached.picture) || f.repeated(picture) {
		f.decoder.Recycle(picture.Bytes)
		return nil
	}
	f.meter.picture()
	var placing timeline.Placing
	first := f.out.frames == 0
	if first {
		f.scheduleFirst(picture.Stamp)
		f.decoder.Facts.Receipts.Begin(picture.Stamp)
	}
	if f.out.frames == f.fileFrom && len(f.spans) > 0 {
		f.timeline.Lead += f.spans[0].lead(picture.Stamp, f.timeline.Indexed)
		f.timeline.Stated = f.spans[0].slide
	}
	f.timeline.Mute, f.timeline.SoundTrails = picture.Mute, picture.SoundTrails
	if f.sides != nil {
		f.sides.mute.Store(picture.Mute)
	}
	if f.decoder.EachField || f.field != decode.TopField || picture.Format.Field != decode.BottomField {
		placing = f.timeline.Picture(picture.Stamp, picture.Arrived)
		f.offset = picture.Stamp - f.timeline.Newest()
	}
	if f.field = picture.Format.Field; placing.Jump != 0 && f.timeline.Live {
		f.jumps.Do(func() {
			f.log.Info("the camera's time stamps jumped, and the feed goes on by the clock", "by", placing.Jump)
		})
	}
	if placing.Paused && f.outages != nil && f.keepsPace(picture) {
		f.timeline.EndPause()
		placing.Outage, f.pace = true, pace{}
	}
	if placing.Outage && placing.Late { // the stamps may hide some of it, so they carry no stated time over it
		f.capture = timeline.Capture{}
	}
	if !first {
		if err := f.repeat(ctx, placing); err != nil {
			return err
		}
	}
	if !placing.Shown {
		f.decoder.Recycle(picture.Bytes)
		return nil
	}
	if picture.Format.OfFrame() != f.shown.Format.OfFrame() {
		f.watchdog.Reset(startTime) // a busy machine takes seconds to prepare for new colours
	}
	if err := f.converter.Convert(ctx, picture); err != nil {
		return err
	}
	f.noteCapture(picture)
	last := f.shown
	if f.shown = picture; first {
		return cmp.Or(f.repeat(ctx, placing), f.show(ctx))
	}
	f.decoder.Recycle(last.Bytes)
	return f.show(ctx)
}

func (f *feeder) checkSoundTrack() {
	if f.sound.Track > 1 && !f.heard && 0 < f.out.frames && f.out.frames <= f.framesIn(timeline.MaxSkew) {
		f.log.Warn("the camera has sent no sound on its sound_track, so silence stands in", "sound_track", f.sound.Track)
	}
}

// show writes the next frame, and the sound that is known up to its end.
func (f *feeder) show(ctx context.Context) error {
	if f.out.frames == f.framesIn(timeline.MaxSkew) {
		f.checkSoundTrack()
	}
	f.awaitTurn(ctx, 0)
	f.watchdog.Reset(f.stallLimit())
	offered := time.Now()
	if err := f.writePicture(); err != nil {
		return err
	}
	if !f.timeline.Unpaced {
		f.pace.note(f.log, f.timeOf(f.out.frames+f.skipped), offered)
		f.noteDoubts(time.Now())
	}
	f.hearTheRest()
	return f.playSound()
}
