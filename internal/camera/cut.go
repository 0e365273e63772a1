package camera

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

const (
	videoScale = 90_000
	soundRate  = 48_000
	soundFrame = mpeg4audio.SamplesPerAccessUnit
	// soundWait is how much video may pass while a part waits for its sound, before silence stands in. The timeline
	// gives every frame its sound a second sooner, so this bounds only what the encoder itself holds back.
	soundWait = timeline.MaxWait + time.Second
	// maxSoundFrames bounds the sound that is held while no picture comes: about 20 s.
	maxSoundFrames = 1000
	maxBoxBytes    = 64 << 20
	videoTrack     = 1
	soundTrack     = 2
)

// fps is a feed's frames a second. A part has a whole number of them.
type fps int

func (r fps) framesIn(d time.Duration) int { return int(d * time.Duration(r) / time.Second) }

func (r fps) partFrames() int { return r.framesIn(media.PartTime) }

func (r fps) timeOf(frames int) time.Duration {
	return time.Duration(frames) * time.Second / time.Duration(r)
}

// silence is one frame of stereo AAC-LC.
var silence = []byte{0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}

// firstSoundFrame is the first frame of sound in a part. 200 ms are 9.375 frames, so parts have 9 or 10.
func firstSoundFrame(at media.Position) int {
	const partSamples = int(soundRate * media.PartTime / time.Second)
	return (int(at)*partSamples + soundFrame - 1) / soundFrame
}

// footage is what ffmpeg has encoded and no part has yet taken.
type footage struct {
	fps
	headers    [][]byte    // the init segments, by rung
	parameters [][]byte    // by rung: the SPS and the PPS, as they go before a key frame
	rungOf     map[int]int // by ffmpeg's track ID
	frames     [][][]byte  // by rung
	soundID    int         // ffmpeg's track ID; 0 if the source has no sound
	sound      [][]byte
	// skip is how many frames of sound must still be dropped, since silence has stood in for them.
	skip int
}

// cut reads ffmpeg's stream to its end, and calls use whenever a part can be taken. Use must take it. The first part
// must go to the start of a segment, since it has a key frame.
func cut(stream io.Reader, rate fps, use func(*footage) error) error {
	in := bufio.NewReader(stream)
	header, err := readThrough(in, "moov")
	if err != nil {
		return err
	}
	f, err := newFootage(header, rate)
	if err != nil {
		return err
	}
	for ended := false; !ended; {
		fragment, err := readThrough(in, "mdat")
		if ended = errors.Is(err, io.EOF); err == nil {
			err = f.add(fragment)
		}
		if err != nil && !ended {
			return err
		}
		for f.ready(ended) {
			if err := use(f); err != nil {
				return err
			}
		}
	}
	return nil
}

// readThrough reads boxes up to the end of the first of a type.
func readThrough(in *bufio.Reader, boxType string) (boxes []byte, err error) {
	for {
		head, err := in.Peek(8)
		if err != nil {
			return nil, err
		}
		size, last := int(binary.BigEndian.Uint32(head)), string(head[4:]) == boxType
		if size < 8 || len(boxes)+size > maxBoxBytes {
			return nil, fmt.Errorf("a box of %d bytes", size)
		}
		boxes = slices.Grow(boxes, size)[:len(boxes)+size]
		if _, err := io.ReadFull(in, boxes[len(boxes)-size:]); err != nil || last {
			return boxes, err
		}
	}
}

func newFootage(header []byte, rate fps) (*footage, error) {
	var all fmp4.Init
	if err := all.Unmarshal(bytes.NewReader(header)); err != nil {
		return nil, err
	}
	// The encoder opens the sound with one frame of its own.
	f := &footage{fps: rate, rungOf: map[int]int{}, skip: 1}
	for _, track := range all.Tracks {
		video, ok := track.Codec.(*codecs.H264)
		if !ok {
			f.soundID = track.ID
			continue
		}
		parameters, err := h264.AVCC{video.SPS, video.PPS}.Marshal()
		if err != nil {
			return nil, err
		}
		init, err := initOf(&fmp4.InitTrack{ID: videoTrack, TimeScale: videoScale, Codec: track.Codec})
		if err != nil {
			return nil, err
		}
		f.rungOf[track.ID] = len(f.headers)
		f.headers, f.parameters, f.frames = append(f.headers, cmaf.MarkSwitchable(init)), append(f.parameters, parameters), append(f.frames, nil)
	}
	if len(f.headers) == 0 {
		return nil, errors.New("no video")
	}
	return f, nil
}

// soundHeader is the init segment of every feed's sound.
var soundHeader, _ = initOf(&fmp4.InitTrack{ID: soundTrack, TimeScale: soundRate, Codec: &codecs.MPEG4Audio{ // it cannot fail
	Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: soundRate, ChannelConfig: 2},
}})

func initOf(track *fmp4.InitTrack) ([]byte, error) {
	var b seekablebuffer.Buffer
	err := (&fmp4.Init{Tracks: []*fmp4.InitTrack{track}}).Marshal(&b)
	return b.Bytes(), err
}

// declare gives a feed the footage's tracks: the rungs, and one of sound.
func (f *footage) declare(feed *ingest.Feed) {
	feed.Inits, feed.Sound = f.headers, []ingest.Side{{Init: soundHeader, Role: "main"}}
}

func (f *footage) add(fragment []byte) error {
	var parts fmp4.Parts
	if err := parts.Unmarshal(fragment); err != nil {
		return err
	}
	for _, part := range parts {
		for _, track := range part.Tracks {
			for _, sample := range track.Samples {
				if rung, ok := f.rungOf[track.ID]; ok {
					f.frames[rung] = append(f.frames[rung], sample.Payload)
				} else if f.skip > 0 {
					f.skip--
				} else {
					f.sound = append(f.sound, sample.Payload)
				}
			}
		}
	}
	if len(f.sound) > maxSoundFrames {
		return errors.New("sound, but no picture")
	}
	return nil
}

// held is how many frames there are at every rung.
func (f *footage) held() int {
	return len(slices.MinFunc(f.frames, func(a, b [][]byte) int { return len(a) - len(b) }))
}

func (f *footage) ready(ended bool) bool {
	frames := f.held()
	hasSound := f.soundID == 0 || len(f.sound) >= firstSoundFrame(1)
	return frames >= f.framesIn(media.PartTime+soundWait) || frames >= f.partFrames() && (hasSound || ended)
}

// take makes the oldest 200 ms into the part at a position: that of each rung, and then the sound.
func (f *footage) take(at media.Position) (part ingest.Part, err error) {
	sound := &fmp4.PartTrack{ID: soundTrack, BaseTime: uint64(firstSoundFrame(at) * soundFrame)}
	for range firstSoundFrame(at+1) - firstSoundFrame(at) {
		frame := silence
		if len(f.sound) > 0 {
			frame, f.sound = f.sound[0], f.sound[1:]
		} else {
			f.skip++
		}
		sound.Samples = append(sound.Samples, &fmp4.Sample{Duration: soundFrame, Payload: frame})
	}
	partFrames, ticks := f.partFrames(), videoScale/int(f.fps)
	for rung, frames := range f.frames {
		video := &fmp4.PartTrack{ID: videoTrack, BaseTime: uint64(at) * uint64(partFrames*ticks)}
		if at.Index() == 0 { // so that the take is switchable
			frames[0] = slices.Concat(f.parameters[rung], frames[0])
		}
		for i, frame := range frames[:partFrames] {
			video.Samples = append(video.Samples, &fmp4.Sample{Duration: uint32(ticks), IsNonSyncSample: at.Index()+i > 0, Payload: frame})
		}
		f.frames[rung] = frames[partFrames:]
		chunk, err := cmaf.Chunk(at, video)
		if err != nil {
			return nil, err
		}
		part = append(part, chunk)
	}
	chunk, err := cmaf.Chunk(at, sound)
	return append(part, chunk), err
}
