// Package cmaf checks fragmented MP4 with H.264 and AAC, cuts it into parts, and moves it in time. It does no I/O.
package cmaf

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The ways in which a header or a segment is refused.
var (
	ErrMalformed  = errors.New("malformed")
	ErrMisaligned = errors.New("misaligned")
)

// Header is what an init segment says.
type Header struct {
	Codecs        string
	Width, Height int
	// Cadence is the take's, and is for the caller to set.
	Cadence      media.Cadence
	video, sound int           // the tracks' IDs, or 0
	parameters   [][]byte      // the video's SPS and PPS
	scales       map[int]int64 // ticks a second, by track ID
}

// ParseHeader reads an init segment with an H.264 track, an AAC track, or one of each.
func ParseHeader(init []byte) (*Header, error) {
	parsed, err := ReadInit(init)
	if err != nil {
		return nil, fmt.Errorf("%w header: %w", ErrMalformed, err)
	}
	h := &Header{scales: map[int]int64{}}
	var video, audio []string
	for _, track := range parsed.Tracks {
		h.scales[track.ID] = int64(track.TimeScale)
		switch codec := track.Codec.(type) {
		case *codecs.H264:
			var sps h264.SPS
			if err := sps.Unmarshal(codec.SPS); err != nil {
				return nil, fmt.Errorf("%w header: %w", ErrMalformed, err)
			}
			h.video, h.Width, h.Height = track.ID, sps.Width(), sps.Height()
			h.parameters = [][]byte{codec.SPS, codec.PPS}
			video = append(video, fmt.Sprintf("avc1.%x", codec.SPS[1:4]))
		case *codecs.MPEG4Audio:
			h.sound, audio = track.ID, append(audio, fmt.Sprintf("mp4a.40.%d", codec.Config.Type))
		}
		if track.TimeScale == 0 || track.ID == 0 {
			return nil, fmt.Errorf("%w header: track %d has no time scale, or no ID", ErrMalformed, track.ID)
		}
	}
	if n := len(video) + len(audio); n == 0 || len(video) > 1 || len(audio) > 1 || n != len(parsed.Tracks) || n != len(h.scales) {
		return nil, fmt.Errorf("%w header: it must have one H.264 track, one AAC track, or one of each", ErrMalformed)
	}
	h.Codecs = strings.Join(append(video, audio...), ",")
	return h, nil
}

// HasPicture is false for sound alone.
func (h *Header) HasPicture() bool { return h.video != 0 }

// HasSound is false for a picture alone.
func (h *Header) HasSound() bool { return h.sound != 0 }

// Check tells why some video cannot be so many parts from one on: each track must run for just that time, and a
// segment must open with a key frame. It returns the video's start in seconds, on which all rungs must agree.
func (h *Header) Check(video []byte, at media.PartNumber, parts int) (start float64, err error) {
	return h.check(video, at, parts, false)
}

func (h *Header) check(video []byte, at media.PartNumber, parts int, mayEnd bool) (start float64, err error) {
	tracks, err := h.tracks(video)
	if err != nil {
		return 0, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	} else if len(tracks) < len(h.scales) && !mayEnd {
		return 0, fmt.Errorf("%w segment: its sound track has no samples", ErrMalformed)
	}
	wantFrom, wantLength := float64(at)*h.Cadence.PartTime().Seconds(), float64(parts)*h.Cadence.PartTime().Seconds()
	var first []byte
	for _, track := range tracks {
		from, length := float64(track.BaseTime)/float64(h.scales[track.ID]), h.seconds(track)
		if mayEnd {
			length = max(length, wantLength)
		}
		if h.far(from, wantFrom) || h.far(length, wantLength) {
			return 0, fmt.Errorf("%w segment: track %d runs from %.3f s for %.3f s, and must run from %s s for %s s",
				ErrMisaligned, track.ID, from, h.seconds(track), decimal(wantFrom), decimal(wantLength))
		}
		if track.ID == h.video {
			start, first = from, track.Samples[0].Payload
		}
	}
	if !h.HasPicture() {
		return 0, nil
	}
	frame, err := unitsOf(first)
	if err != nil {
		return 0, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	if h.Cadence.Index(at) == 0 && !h264.IsRandomAccess(frame) {
		return 0, fmt.Errorf("%w segment: it does not open with a key frame", ErrMisaligned)
	}
	return start, nil
}

// decimal has one digit after the point, or two if it needs them.
func decimal(seconds float64) string { return strings.TrimSuffix(fmt.Sprintf("%.2f", seconds), "0") }

// KeyFrame returns all that it takes to decode the first picture of a segment, which has passed Check: its NAL units, after
// the header's parameter sets.
func (h *Header) KeyFrame(video []byte) ([][]byte, error) {
	tracks, err := h.tracks(video)
	if err != nil || !h.HasPicture() {
		return nil, cmp.Or(err, errors.New("it has no picture"))
	}
	frame, err := unitsOf(h.lead(tracks).Samples[0].Payload)
	return slices.Concat(h.parameters, frame), err
}

// unitsOf parts a frame into its NAL units. The library takes no more than 50, and a picture may have a slice for each macroblock.
func unitsOf(frame []byte) (units [][]byte, err error) {
	const lengthBytes, maxUnits = 4, 1 << 16
	for len(frame) >= lengthBytes && len(units) < maxUnits {
		end := lengthBytes + int(binary.BigEndian.Uint32(frame))
		if end > len(frame) {
			break
		} else if end > lengthBytes {
			units = append(units, frame[lengthBytes:end])
		}
		frame = frame[end:]
	}
	if len(frame) > 0 || len(units) == 0 {
		return nil, errors.New("a frame is not made of whole NAL units")
	}
	return units, nil
}

// lead is the track that says how long some video is: its picture, or else its sound. That is empty if it has no samples.
func (h *Header) lead(tracks []*fmp4.PartTrack) *fmp4.PartTrack {
	id := cmp.Or(h.video, h.sound)
	if i := slices.IndexFunc(tracks, func(t *fmp4.PartTrack) bool { return t.ID == id }); i >= 0 {
		return tracks[i]
	}
	return &fmp4.PartTrack{ID: id}
}

// far allows for frame rates that do not divide a part, and for audio frames, which never do: half a part, but at least two of those.
func (h *Header) far(a, b float64) bool {
	return max(a-b, b-a) > max(h.Cadence.PartTime()/2, 45*time.Millisecond).Seconds()
}

// tracks joins the fragments of each of the header's tracks, and returns them in the order of their IDs. Only the sound may be missing.
func (h *Header) tracks(video []byte) (tracks []*fmp4.PartTrack, err error) {
	fragments, err := ReadFragments(video)
	if err != nil {
		return nil, err
	}
	joined, unclaimed := map[int]*fmp4.PartTrack{}, len(video)
	for _, fragment := range fragments {
		for _, track := range fragment.Tracks {
			for _, sample := range track.Samples {
				unclaimed -= len(sample.Payload)
			}
			if unclaimed < 0 { // Split would copy them for each
				return nil, errors.New("its frames share their bytes")
			} else if h.scales[track.ID] == 0 {
				return nil, fmt.Errorf("track %d is not in the header", track.ID)
			} else if earlier := joined[track.ID]; earlier != nil {
				earlier.Samples = append(earlier.Samples, track.Samples...)
			} else if len(track.Samples) > 0 {
				joined[track.ID] = track
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(h.scales)) {
		if joined[id] != nil {
			tracks = append(tracks, joined[id])
		} else if id == h.video {
			return nil, fmt.Errorf("track %d has no samples", id)
		}
	}
	return tracks, nil
}

// Split puts the samples of a whole segment, which has passed Check, into a chunk for each part. Origins that split the
// same segment must get the same bytes, so the outcome can change only in a version that all origins take up together.
func (h *Header) Split(segment []byte, seq int) ([][]byte, error) {
	return h.split(segment, seq, h.Cadence.Parts())
}

func (h *Header) split(segment []byte, seq, count int) (parts [][]byte, err error) {
	tracks, err := h.tracks(segment)
	for _, track := range tracks {
		if track.ID == h.video {
			markKeyFrames(track)
		}
	}
	for index := 0; index < count && err == nil; index++ {
		var chunk []*fmp4.PartTrack
		for _, rest := range tracks {
			scale, taken := h.scales[rest.ID], &fmp4.PartTrack{ID: rest.ID, BaseTime: rest.BaseTime}
			end := uint64(int64(h.Cadence.At(seq, index+1)) * scale / int64(time.Second/h.Cadence.PartTime()))
			for ; len(rest.Samples) > 0 && (rest.BaseTime < end || index == count-1); rest.Samples = rest.Samples[1:] {
				taken.Samples, rest.BaseTime = append(taken.Samples, rest.Samples[0]), rest.BaseTime+uint64(rest.Samples[0].Duration)
			}
			if len(taken.Samples) > 0 {
				chunk = append(chunk, taken)
			}
		}
		var part []byte
		part, err = Chunk(h.Cadence.At(seq, index), chunk...)
		parts = append(parts, part)
	}
	return parts, err
}

// markKeyFrames goes by the frames themselves. Most packagers mark a key frame in a trun's first_sample_flags, which the
// library does not read.
func markKeyFrames(video *fmp4.PartTrack) {
	for _, sample := range video.Samples {
		if frame, err := unitsOf(sample.Payload); err == nil && h264.IsRandomAccess(frame) {
			sample.IsNonSyncSample = false
		}
	}
}

// Chunk encodes the part of a number, and pads it with a free box to a multiple of media.PartAlign.
func Chunk[N ~int | ~int64](at N, tracks ...*fmp4.PartTrack) ([]byte, error) {
	var b seekablebuffer.Buffer
	if err := (&fmp4.Part{SequenceNumber: uint32(at + 1), Tracks: tracks}).Marshal(&b); err != nil {
		return nil, err
	}
	padding := (media.PartAlign - (len(b.Bytes())+boxHeader)%media.PartAlign) % media.PartAlign
	return slices.Concat(b.Bytes(), boxOf("free", make([]byte, padding))), nil
}

// Move returns a copy of a part that plays the given number of seqs later, or earlier. Only its times differ.
func (h *Header) Move(segment []byte, seqs int) ([]byte, error) {
	moved := slices.Clone(segment)
	var track int
	_, err := mp4.ReadBoxStructure(bytes.NewReader(segment), func(box *mp4.ReadHandle) (any, error) {
		info := box.BoxInfo
		body := moved[min(info.Offset+info.HeaderSize, uint64(len(moved))):]
		switch info.Type {
		case mp4.BoxTypeMoof(), mp4.BoxTypeTraf():
			return box.Expand()
		case mp4.BoxTypeSidx(): // an optional index, whose times would now be wrong
			copy(moved[info.Offset+4:], "free")
		case mp4.BoxTypeTfhd():
			if len(body) < 8 {
				return nil, errors.New("short tfhd")
			}
			track = int(binary.BigEndian.Uint32(body[4:]))
		case mp4.BoxTypeTfdt():
			return nil, moveTime(body, h.ticks(track, seqs))
		}
		return nil, nil
	})
	if err != nil {
		return nil, fmt.Errorf("%w segment: %w", ErrMalformed, err)
	}
	return moved, nil
}

// ticks is how long so many seqs are, in a track's own unit.
func (h *Header) ticks(track, seqs int) int64 {
	return int64(seqs) * int64(plan.SegmentTime/time.Second) * h.scales[track]
}

// moveTime adds to the time in a tfdt box. A track that would start just before 0, as audio may, starts at 0.
func moveTime(body []byte, ticks int64) error {
	switch {
	case len(body) >= 12 && body[0] == 1:
		binary.BigEndian.PutUint64(body[4:], uint64(max(0, int64(binary.BigEndian.Uint64(body[4:]))+ticks)))
	case len(body) >= 8 && body[0] == 0 && ticks <= 0:
		binary.BigEndian.PutUint32(body[4:], uint32(max(0, int64(binary.BigEndian.Uint32(body[4:]))+ticks)))
	default:
		return errors.New("its tfdt cannot hold the new time")
	}
	return nil
}
