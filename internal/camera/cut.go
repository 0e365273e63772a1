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
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

const (
	soundRate = timeline.SampleRate
	// soundWait is how much video may pass while a part waits for its sound, before silence stands in. The timeline
	// gives every frame its sound a second sooner, so this bounds only what the encoder itself holds back.
	soundWait = timeline.MaxWait + time.Second
	// maxSoundFrames bounds the sound that is held while no picture comes: about 20 s.
	maxSoundFrames = 1000
	maxBoxBytes    = 64 << 20
)

// fps is a feed's frames a second. A position has a whole number of them.
type fps int

func (r fps) framesIn(d time.Duration) int { return int(d * time.Duration(r) / time.Second) }

func (r fps) partFrames() int { return r.framesIn(media.PartTime) }

func (r fps) timeOf(frames int) time.Duration {
	return time.Duration(frames) * time.Second / time.Duration(r)
}

// footage is what ffmpeg has encoded and no part has yet taken.
type footage struct {
	fps
	// next is the part that follows the last that was taken, which is so many into its position.
	next       media.Place
	within     int
	headers    [][]byte    // the init segments, by rung
	parameters [][]byte    // by rung: the SPS and the PPS, as they go before a key frame
	rungOf     map[int]int // by ffmpeg's track ID
	frames     [][][]byte  // by rung
	soundID    int         // ffmpeg's track ID; 0 if the source has no sound
	sound      [][]byte
	// skip is how many frames of sound must still be dropped, since silence has stood in for them.
	skip  int
	sides *sides // nil if it has only that sound
}

// cut reads ffmpeg's stream to its end, and calls use whenever a part can be taken. Use must take it. The first part
// must go to the start of a segment, since it has a key frame.
func cut(stream io.Reader, rate fps, use func(*footage) error) error {
	return cutWith(stream, rate, media.Usual, nil, use)
}

func cutWith(stream io.Reader, rate fps, cadence media.Cadence, sides *sides, use func(*footage) error) error {
	in := bufio.NewReader(stream)
	header, err := readThrough(in, "moov")
	if err != nil {
		return err
	}
	f, err := newFootage(header, rate)
	if err != nil {
		return err
	}
	f.sides, f.next.Cadence = sides, cadence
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
		init, err := cmaf.PictureInit(video.SPS, video.PPS)
		if err != nil {
			return nil, err
		}
		f.rungOf[track.ID] = len(f.headers)
		f.headers, f.parameters, f.frames = append(f.headers, init), append(f.parameters, parameters), append(f.frames, nil)
	}
	if len(f.headers) == 0 {
		return nil, errors.New("no video")
	}
	return f, nil
}

// declare gives a feed the footage's tracks: the rungs, and its side tracks.
func (f *footage) declare(feed *ingest.Feed) {
	feed.Parts = int(f.next.Cadence)
	if feed.Inits, feed.Sound = f.headers, []ingest.Side{{Init: side.SoundHeader, Role: "main"}}; f.sides != nil {
		f.sides.declare(feed)
	}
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
	_, wanted := f.nextFrames()
	hasSound := f.soundID == 0 || len(f.sound) >= side.Frames(f.next) || f.sides.needsNone()
	if f.sides.passesOwn() {
		hasSound = !f.sides.own.Awaited(f.next, f.sideStamp(false))
	}
	if hasSound && f.sides != nil && frames < f.framesIn(media.PartTime+side.Patience) {
		hasSound = !f.sides.awaits(f.next, f.sideStamp(false))
	}
	return frames >= f.framesIn(media.PartTime+soundWait) || frames >= wanted && (hasSound || ended)
}

// nextFrames is how many of its position's frames come before the next part, and how many that has. Parts of 50 ms have one, two or three.
func (f *footage) nextFrames() (before, count int) {
	c, all := f.next.Cadence, f.framesIn(plan.SegmentTime)
	before = c.FramesBefore(f.within, all)
	return before, c.FramesBefore(f.within+1, all) - before
}

// sideStamp is where the next part begins by the source's stamps.
func (f *footage) sideStamp(endsPosition bool) time.Duration {
	return f.sides.oldest(endsPosition) + f.next.Cadence.Time(media.PartNumber(f.within))
}

// take makes the oldest frames into the next part of a position: that of each rung, and then the sound.
func (f *footage) take(position media.Position) (part ingest.Part, err error) {
	at, ticks := f.next.Cadence.Place(position, f.within), cmaf.PictureScale/int(f.fps)
	before, partFrames := f.nextFrames()
	defer func() { f.next, f.within = at.Next(), (f.within+1)%at.Cadence.PerPosition() }()
	for rung, frames := range f.frames {
		video := &fmp4.PartTrack{ID: cmaf.PictureID, BaseTime: uint64((int(position)*f.partFrames() + before) * ticks)}
		if at.Index() == 0 { // so that the take is switchable
			frames[0] = slices.Concat(f.parameters[rung], frames[0])
		}
		for i, frame := range frames[:partFrames] {
			video.Samples = append(video.Samples, &fmp4.Sample{Duration: uint32(ticks), IsNonSyncSample: at.Index()+i > 0, Payload: frame})
		}
		f.frames[rung] = frames[partFrames:]
		chunk, err := cmaf.Chunk(at.Number, video)
		if err != nil {
			return nil, err
		}
		part = append(part, chunk)
	}
	chunk, err := side.SoundPart(at, f.nextSound)
	if f.sides.passesOwn() { // the encoder's has been taken all the same, so it is in step should it be needed again
		chunk, err = f.sides.own.Part(at, f.sideStamp(false))
	}
	if part = append(part, chunk); err != nil || f.sides == nil {
		return part, err
	}
	return f.sides.take(part, at, f.sideStamp(f.within == at.Cadence.PerPosition()-1))
}

func (f *footage) nextSound() (frame []byte) {
	if len(f.sound) == 0 {
		f.skip++
		return nil
	}
	frame, f.sound = f.sound[0], f.sound[1:]
	return frame
}
