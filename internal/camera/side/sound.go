// Package side makes a take's side tracks, sound and captions, by the source's own stamps. Each part asks for what goes with the stamp of its
// first picture. So they stay in step with the picture whatever it loses, repeats or jumps over, and nothing here needs to know why it did.
package side

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

const (
	rate      = timeline.SampleRate
	frame     = mpeg4audio.SamplesPerAccessUnit
	frameTime = frame * time.Second / rate
	// slip is how far the sound may be from its picture before a frame is dropped or added. It is over half a frame, or it would waver.
	slip = 17 * time.Millisecond
	// Patience is the longest that a part waits for its sound. MPEG-TS may send sound 0.7 s after its picture.
	Patience = time.Second
	// maxFrames is half a minute.
	maxFrames = 1400
)

// Silence is one frame of stereo AAC-LC.
var Silence = []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}

// SoundHeader is the init segment of every sound: stereo AAC-LC at 48 kHz.
var SoundHeader = cmaf.SoundInit(mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: rate, ChannelConfig: 2})

// SoundKbps is what a ladder's rates leave for the sound.
func SoundKbps(ladder plan.Ladder) plan.Kbps { return min(max(ladder[0]/8, 16), 128) }

// FirstFrame is the first frame of sound in a part. 200 ms are 9.375 frames, so parts have 9 or 10.
func FirstFrame(at media.Place) int { return (firstSample(at) + frame - 1) / frame }

func firstSample(at media.Place) int { return int(at.Start().Milliseconds()) * (rate / 1000) }

// Frames is how many a part has.
func Frames(at media.Place) int { return FirstFrame(at.Next()) - FirstFrame(at) }

// SoundPart fills a part with frames. Silence stands in for any that is nil.
func SoundPart(at media.Place, next func() []byte) ([]byte, error) {
	sound := &fmp4.PartTrack{ID: cmaf.SoundID, BaseTime: uint64(FirstFrame(at) * frame)}
	for range Frames(at) {
		payload := next()
		if payload == nil {
			payload = Silence
		}
		sound.Samples = append(sound.Samples, &fmp4.Sample{Duration: frame, Payload: payload})
	}
	return cmaf.Chunk(at.Number, sound)
}

// Sound is one of a source's, as frames of AAC that know their stamps. It is safe for concurrent use.
type Sound struct {
	mu      sync.Mutex
	frames  []stamped
	heard   time.Time // when the last came, or its source connected
	marks   []mark    // of the samples that are in the encoder
	running bool      // the last frame that was asked for was there
	// passed is when the source's own frames last came. excess is their bytes beyond the allowance, and tooRich says that this once had to end them.
	passed  time.Time
	excess  int
	tooRich bool
}

type stamped struct {
	stamp time.Duration
	bytes []byte
}

// mark is the stamp of the sample that was written after so many.
type mark struct {
	sample int
	stamp  time.Duration
}

// Samples is some stereo sound, as package timeline takes it.
type Samples struct {
	Stamp time.Duration
	Bytes []byte
}

// Encode runs until next has no more, or ctx ends. Each second of the feed gets speed seconds of the source. It calls encoded after each frame.
func (s *Sound) Encode(ctx context.Context, kbps plan.Kbps, speed float64, next func(context.Context) (Samples, bool), encoded func()) error {
	p, err := ffmpeg.Start(ctx, strings.Fields(fmt.Sprintf("-probesize 32 -f s16le -ar %.0f -ac 2 -i %s -ar %d -c:a aac -aac_coder fast -b:a %dk -flush_packets 1 -f adts %s",
		rate*speed, ffmpeg.In, rate, kbps, ffmpeg.Out)), nil)
	if err != nil {
		return err
	}
	s.update(func() { s.marks = nil })
	var writing sync.WaitGroup
	defer writing.Wait()
	defer p.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	writing.Go(func() {
		defer p.In.Close()
		for written := 0; ; {
			some, more := next(ctx)
			if !more {
				return
			}
			if s.Passing() {
				continue
			}
			s.update(func() { s.marks = append(s.marks, mark{written, some.Stamp}) })
			written += len(some.Bytes) / timeline.SampleBytes
			_, _ = p.In.Write(some.Bytes) // if it fails, ffmpeg tells why
		}
	})
	for in, n := bufio.NewReader(p.Out), -1; ; n++ { // the encoder opens with a frame of its own
		bytes, err := readADTS(in)
		if err != nil {
			return p.Wait()
		}
		if sample := int(float64(n*frame) * speed); n >= 0 {
			s.update(func() { s.add(sample, bytes) })
			encoded()
		}
	}
}

func readADTS(in *bufio.Reader) ([]byte, error) {
	const headerBytes = 7
	head, err := in.Peek(headerBytes)
	if err != nil {
		return nil, err
	}
	whole := make([]byte, max(headerBytes, int(head[3]&3)<<11|int(head[4])<<3|int(head[5])>>5))
	_, err = io.ReadFull(in, whole)
	return whole[headerBytes:], err
}

func (s *Sound) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *Sound) add(sample int, bytes []byte) {
	for len(s.marks) > 1 && s.marks[1].sample <= sample {
		s.marks = s.marks[1:]
	}
	stamp := s.marks[0].stamp + time.Duration(sample-s.marks[0].sample)*time.Second/rate
	if !s.passing() {
		s.keep(stamped{stamp, bytes})
	}
}

func (s *Sound) keep(f stamped) {
	s.frames, s.heard = append(s.frames[max(0, len(s.frames)+1-maxFrames):], f), time.Now()
}

// Pass takes a frame as the source has coded it. While those come, none is encoded, which saves 0.1 s and a generation.
// They may have a third more than a rate, so that the usual 128 kbit/s do for the standard ladder.
func (s *Sound) Pass(f tracks.AAC, kbps plan.Kbps) {
	s.mu.Lock()
	defer s.mu.Unlock()
	most := kbps * 4 / 3
	s.excess = max(0, s.excess+len(f.Bytes)-most.Bytes(frameTime))
	if s.tooRich = s.tooRich || s.excess > most.Bytes(time.Second/2); !s.tooRich {
		s.keep(stamped{f.Stamp, f.Bytes})
		s.passed = s.heard
	}
}

// Passing tells whether its frames are the source's own.
func (s *Sound) Passing() (passing bool) {
	s.update(func() { passing = s.passing() })
	return passing
}

func (s *Sound) passing() bool { return !s.tooRich && time.Since(s.passed) < Patience }

// Expect says that a source has connected, whose first sound is worth waiting for.
func (s *Sound) Expect() { s.update(func() { s.heard, s.excess, s.tooRich = time.Now(), 0, false }) }

// Silence is for how long none has come.
func (s *Sound) Silence() (d time.Duration) {
	s.update(func() { d = time.Since(s.heard) })
	return d
}

// firstStamp is that of the first frame in a part which begins at a stamp.
func firstStamp(at media.Place, stamp time.Duration) time.Duration {
	return stamp + time.Duration(FirstFrame(at)*frame-firstSample(at))*time.Second/rate
}

// Awaited tells whether the last frame of a part that begins at a stamp is still on its way.
func (s *Sound) Awaited(at media.Place, stamp time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.heard) > Patience {
		return false
	}
	first, last := firstStamp(at, stamp), time.Duration(Frames(at)-1)*frameTime
	if s.follows(first) && len(s.frames) >= Frames(at) {
		return false
	}
	var begun bool
	for _, f := range s.frames {
		into := tracks.Since(first, f.stamp)
		if within := -slip <= into && into < last; within {
			begun = true
		} else if begun || 0 < into && into < Patience { // it has got to the part's end, or jumped
			return false
		}
	}
	return true
}

// Part is the one at a place, which begins at a stamp.
func (s *Sound) Part(at media.Place, stamp time.Duration) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	stamp = firstStamp(at, stamp)
	return SoundPart(at, func() []byte {
		defer func() { stamp += frameTime }()
		return s.take(stamp)
	})
}

// follows tells whether the oldest frame goes on from the last that was taken, and is near enough to a stamp.
func (s *Sound) follows(stamp time.Duration) bool {
	return len(s.frames) > 0 && s.running && tracks.Since(stamp, s.frames[0].stamp).Abs() <= slip
}

// take goes on with the next frame if that is near enough, and otherwise looks for the nearest.
func (s *Sound) take(stamp time.Duration) []byte {
	i := 0
	if !s.follows(stamp) {
		i = slices.IndexFunc(s.frames, func(f stamped) bool { return tracks.Since(stamp, f.stamp).Abs() <= frameTime/2+time.Millisecond })
	}
	if s.running = i >= 0; !s.running {
		return nil
	}
	bytes := s.frames[i].bytes
	s.frames = s.frames[i+1:]
	return bytes
}
