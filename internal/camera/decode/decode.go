// Package decode turns a source into raw pictures and sound of one fixed format, each with the source's own stamp.
//
// ffmpeg decodes, and decides nothing: it keeps the stamps as they are, stretches each picture to one size, and logs what
// every frame was. A picture whose shape or colours are not yet the feed's then goes through a Converter.
package decode

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
)

const (
	// queuedPictures lets the decoder work on while the encoder is busy with a key frame.
	queuedPictures = 4
	// QueuedFrames is how many frames of sound, or lines of the log, may wait: more than the pipes can hold.
	QueuedFrames = 4096
)

// Size is a picture's, in pixels.
type Size struct{ Width, Height int }

// Bytes is how much a raw picture takes, as 8-bit 4:2:0.
func (s Size) Bytes() int { return s.Width * s.Height * 3 / 2 }

// Frame is a picture, or some sound as package timeline takes it.
type Frame struct {
	Stamp       time.Duration
	Arrived     time.Time
	Format      Format // of a picture
	Mute        bool   // the source of a picture has no track of sound
	SoundTrails bool   // it may send the sound of a whole fragment after its pictures
	Channels    int    // that sound had in the source
	Bytes       []byte
	Coded       tracks.Coded // stands for all else of a picture that is passed through
	// EndsPiece marks, in place of a frame, the end of a looped file or of one that another is joined to.
	// Each channel gets one, and that of the sound first.
	EndsPiece bool
	// EndsFile says that the piece, whose pictures this ends, was a file of its own, with that Damage.
	EndsFile bool
	Damage   string
}

// Rendition says which of a playlist's pictures to take. The zero value is the first.
type Rendition struct {
	Variant int // of HLS, counted from 1. Its sound is taken too.
	Picture int // of DASH, counted from 0
}

// picture and sound are ffmpeg's names for its tracks.
func (r Rendition) picture() string { return fmt.Sprint(r.scope(), "V:", r.Picture) }

func (r Rendition) sound(c Choice) string { return fmt.Sprint(r.scope(), "a:", max(0, c.Track-1)) }

func (r Rendition) scope() string {
	if r.Variant == 0 {
		return ""
	}
	return fmt.Sprintf("p:%d:", r.Variant-1)
}

// Decoder decodes one source. Its user must take from both channels.
type Decoder struct {
	Pictures, Sound chan Frame
	// Choice and Told may be set before the first use.
	Choice Choice
	Told   Told
	// NeedsSound may be too. It makes an error of a track of sound that cannot be decoded at all.
	NeedsSound bool
	// Rendition may be too.
	Rendition Rendition
	// EachField may be too. It gives a picture for each field of an interlaced frame, and not only for the first.
	EachField bool
	// Passes may be too. Pictures of H.264 then come as they were coded, from all of the source's tracks, and only the sound is decoded.
	Passes bool
	// SoundAlone may be too. It decodes a source that has no picture, which is otherwise an error.
	SoundAlone bool
	// Mute may be too. It leaves the sound of a source that Passes undecoded.
	Mute bool
	// Others may be too. Each decodes one more sound of this source, by its own Choice and onto its own channel.
	Others []*Decoder
	// Captions and AAC may be too. They are those of a tracks.Splitter.
	Captions func(stamp time.Duration, data []byte)
	AAC      func(tracks.AAC)
	// Received may be replaced before the first use. It hears how many bytes of coded pictures have come.
	Received func(bytes int)
	// Facts may be replaced before the first use.
	Facts *Facts
	// Damage is what ffmpeg complained of, or what else was wrong, once Input or Stream has returned.
	Damage string

	heard, saw       atomic.Bool
	pictured         atomic.Bool
	bitstream        atomic.Bool // see ErrBitstream
	retagged         bool        // the colour tags have changed midway
	rewinder         rewinder    // of a stream that package tracks does not take
	cadence          *cadence    // nil until one has been looked for
	size             Size
	live             atomic.Bool
	impatient        bool // its protocol may drop what is not read at once
	fetched          bool // see Fetch
	log              *slog.Logger
	unused           chan []byte
	openings         map[string]*opening // by URL
	unmixed, unsplit sync.Once
}

// New makes a Decoder for pictures of a size. A live source must never be kept waiting, and a recording is read no sooner than needed.
func New(size Size, live bool, log *slog.Logger) *Decoder {
	d := &Decoder{
		Pictures: make(chan Frame, queuedPictures), Sound: make(chan Frame, QueuedFrames),
		Received: func(int) {}, Facts: new(Facts), openings: map[string]*opening{}, size: size, impatient: live, log: log, unused: make(chan []byte, queuedPictures),
	}
	d.live.Store(live)
	return d
}

// Began tells whether any picture has been decoded, or any sound of a source that has none.
func (d *Decoder) Began() bool { return d.saw.Load() || d.heard.Load() && !d.Pictured() }

// Pictured tells whether the source has listed a track of pictures.
func (d *Decoder) Pictured() bool { return d.pictured.Load() }

// SoundError is ErrBitstream once some sound has been silenced for that.
func (d *Decoder) SoundError() error {
	if d.bitstream.Load() {
		return ErrBitstream
	}
	return nil
}

// Recycle takes back the bytes of a picture.
func (d *Decoder) Recycle(picture []byte) {
	select {
	case d.unused <- picture:
	default:
	}
}

// Input decodes what ffmpeg opens with some options, to its end. Its tracks are those that it has at the start.
// If its first picture is late, it is opened again.
func (d *Decoder) Input(ctx context.Context, input []string) error {
	return d.whole(ctx, input, func() io.Reader { return strings.NewReader("") })
}

// Stream decodes a stream of bytes to its end, and follows its tracks if its format lets them change.
func (d *Decoder) Stream(ctx context.Context, stream io.Reader) error {
	in := bufio.NewReader(stream)
	start, err := in.Peek(tracks.SniffBytes)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	if !tracks.Splits(start) {
		return d.piped(ctx, in, FormatOptions(start)...)
	}
	shared, done := d.share(ctx, in)
	defer done()
	err = d.splitter(ctx, stream).Split(shared)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		d.Damage, err = "it stops in the middle of a packet", nil
	}
	return err
}

// FormatOptions names bare JPEG, which ffmpeg is sure of only after a megabyte.
func FormatOptions(start []byte) []string {
	if bytes.HasPrefix(start, []byte(jpegStart)) {
		return []string{"-f", "mjpeg"}
	}
	return nil
}

// piped has one ffmpeg decode all of a stream, with some options.
func (d *Decoder) piped(ctx context.Context, stream *bufio.Reader, options ...string) error {
	d.rewinder.stream = stream
	start, _ := stream.Peek(tracks.SniffBytes) // an error comes again
	if d.impatient ||                          // whose stream may begin within a picture
		(d.Live() || d.fetched) && (IsCounted(start) || slices.Contains(options, multipartJPEG)) {
		ahead := &readAhead{stream: stream}
		d.findCadence(ctx, ahead, options...)
		d.rewinder.stream = ahead.fromStart()
	}
	return d.whole(ctx, append(options, "-i", ffmpeg.In), d.rewinder.fromStart)
}

// Loop decodes a file that package tracks takes, over and over, until ctx ends.
func (d *Decoder) Loop(ctx context.Context, file io.ReadSeeker) error {
	shared, done := d.share(ctx, file)
	defer done()
	return d.splitter(ctx, nil).Loop(ctx, struct {
		io.Reader
		io.Seeker
	}{shared, file})
}

func (d *Decoder) endPiece(ctx context.Context, kind tracks.Kind) {
	to := d.Pictures
	if kind == tracks.Sound {
		to = d.Sound
	}
	if !d.Passes { // whose sound goes by its stamps alone
		send(ctx, to, Frame{EndsPiece: true})
	}
}

// EndFile parts one file from the next.
func (d *Decoder) EndFile(ctx context.Context) {
	d.endPiece(ctx, tracks.Sound)
	send(ctx, d.Pictures, Frame{EndsPiece: true, EndsFile: true, Damage: d.Damage})
	d.Damage = ""
}

// LoopInput is Input over and over, until ctx ends. ffmpeg's own loop is quicker, but starts a round when the sound has ended,
// and with the last round's parameters.
func (d *Decoder) LoopInput(ctx context.Context, input []string) error {
	for ctx.Err() == nil {
		if err := d.Input(ctx, input); err != nil {
			return err
		}
		d.EndFile(ctx)
		if !d.heard.Load() && !d.retagged {
			return d.Input(ctx, append([]string{"-stream_loop", "-1"}, input...))
		}
	}
	return nil
}

// process is an ffmpeg whose frames are being passed to a Decoder's channels.
type process struct {
	*ffmpeg.Process
	passing sync.WaitGroup
}

// start gives the sound to hear. Once ffmpeg has opened the source, seer says what is to take the pictures.
func (d *Decoder) start(ctx context.Context, input, output []string, needs treatment, hear func(entry, Frame), seer func(*process, frameLog) func(entry, Frame)) (*process, error) {
	args := []string{"-max_error_rate", "1", "-guess_layout_max", "2"}
	if d.Live() { // the decoder's threads share a frame, since otherwise each would hold one back
		args = append(args, "-thread_type", "slice")
	} else if d.fetched {
		args = append(args, "-threads", fetchThreads)
	}
	pictures, sound := make(chan entry, QueuedFrames), make(chan entry, QueuedFrames)
	var clock clock
	var steps stepWatch
	var log frameLog
	log = frameLog{picture: func(e entry) {
		if e.secondField = d.EachField && isSecondField(e.stamp); e.secondField {
			e.stamp = steps.secondField()
			send(ctx, pictures, e)
			return
		}
		if clock != nil {
			e.stamp = clock.next(e.stamp, time.Now())
			d.Facts.Unsure.Store(!clock.settled())
			d.Facts.Counted.Store(true)
		}
		if step := steps.next(e.stamp); d.Live() {
			d.Facts.held.Store(needs.holds() + unendedPictures(log))
			d.Facts.step.Store(int64(step))
		}
		d.saw.Store(true)
		d.judgeEnd(log.statedEnd, e.stamp)
		send(ctx, pictures, e)
	}, sound: func(e entry) {
		d.heard.Store(true)
		send(ctx, sound, e)
	}}
	opened := make(chan frameLog, 1)
	tellOpened := sync.OnceFunc(func() {
		clock = d.opened(log)
		opened <- log
	})
	running, err := ffmpeg.Start(ctx, slices.Concat(args, input, output), func(line string) {
		if log.read(line); log.codec != "" || len(pictures) > 0 {
			tellOpened()
		}
	})
	if err != nil {
		return nil, err
	}
	p := &process{Process: running}
	if ffmpeg.Fit(p.In, 0); d.impatient { // a large pipe lets the sound of a recording run minutes ahead
		ffmpeg.Fit(p.In, ffmpeg.MaxPipeBytes)
	}
	ffmpeg.Fit(p.Out, d.size.Bytes())
	p.passing.Go(func() { pass(pictures, p.Out, d.pictureBytes, seer(p, <-opened)) })
	p.passing.Go(func() {
		pass(sound, p.Extra, func(e entry) []byte { return make([]byte, 2*keptChannels*e.samples) }, hear)
	})
	p.passing.Go(func() {
		_ = p.Wait() // finish reports it
		tellOpened()
		close(pictures)
		close(sound)
	})
	return p, nil
}

func (d *Decoder) pictureBytes(entry) []byte {
	select {
	case bytes := <-d.unused:
		return bytes
	default:
		return make([]byte, d.size.Bytes())
	}
}

// pass joins each entry of the log with its bytes.
func pass(entries <-chan entry, raw io.Reader, bytesFor func(entry) []byte, take func(entry, Frame)) {
	for e := range entries {
		bytes := bytesFor(e)
		if _, err := io.ReadFull(raw, bytes); err == nil {
			take(e, Frame{Stamp: e.stamp, Arrived: time.Now(), Format: e.format, Channels: e.channels, Bytes: bytes})
		}
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) {
	select {
	case to <- value:
	case <-ctx.Done():
	}
}

// finish waits until all that ffmpeg was given has been passed on.
func (p *process) finish() error {
	defer p.Close()
	_ = p.In.Close() // it may be closed already
	p.passing.Wait()
	return p.Wait()
}
