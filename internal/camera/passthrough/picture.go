package passthrough

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

const (
	// rounding is more than two stamps of FLV can be off together, and under half a frame at 60 a second.
	rounding = 5 * time.Millisecond
	// keySlack is how far from the end of a segment a key frame still begins the next.
	keySlack = media.PartTime / 2
	// longestStep between two frames leaves no part without one. Any other is a gap or a jump.
	longestStep = media.PartTime + rounding
	// surveyTime shows a picture's bitrate, and how far apart its key frames are.
	surveyTime = plan.SegmentTime + keySlack
	// usualSteps are so many that one gap does not make a picture seem slow.
	usualSteps = 64
	// rateTime is over how long a bitrate is judged.
	rateTime = 5 * plan.SegmentTime
	// Frames that no segment has taken are kept for so long, and so many of them.
	keptTime, keptFrames = 4 * plan.SegmentTime, 2000
)

// Frame is one picture from one of a feed's streams.
type Frame struct {
	tracks.Coded
	Stream int
	// Stated is when its source says that it was filmed. Failing that, it was at least Lag before it arrived, unless that is Unsure.
	Stated timeline.Stated
	Lag    time.Duration
	Unsure bool

	key  bool
	ends bool      // it is no picture, but marks where its stream dropped
	zero time.Time // when stamp 0 would have arrived, by the promptest frame since the stamps last jumped
}

// IsKey tells whether it is an IDR picture.
func (f Frame) IsKey() bool { return slices.ContainsFunc(f.Units, isA(h264.NALUTypeIDR)) }

func isA(kinds ...h264.NALUType) func(unit []byte) bool {
	return func(unit []byte) bool { return slices.Contains(kinds, h264.NALUType(unit[0]&0x1f)) }
}

// picture is one size of a camera's picture, for as long as its SPS stays the same.
type picture struct {
	stream        int
	sps           []byte
	pps           [][]byte
	init          []byte
	width, height int
	listed        plan.Kbps // the rung that it had when all that are listed were there

	frames []Frame // that no part has taken
	newest Frame
	step   time.Duration // between its last two frames
	usual  time.Duration // the mean of that, over so many steps
	steps  int
	run    time.Duration   // of video since it last began to flow
	keys   []time.Duration // the runs at its last key frames
	// period is how long it takes for a segment's worth of frames: 2.002 s at 29.97 a second. It follows a measure that has come twice.
	period, measured time.Duration
	bytes            int           // since the bitrate was last judged
	counted          time.Duration // and the time of those
	kbps             plan.Kbps     // as it was then judged

	// Of the segment that is being cut:
	state    state
	origin   Frame         // its first frame
	taken    time.Duration // the DTS of the last that was taken
	sent     int           // bytes
	withheld bool          // it has been too large
}

type state int

const (
	waiting state = iota
	ready
	broken
)

func (p *picture) String() string { return fmt.Sprintf("%dx%d", p.width, p.height) }

// MarshalText names it in a log.
func (p *picture) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// newPicture fails for one that some phones cannot decode.
func newPicture(stream int, sps []byte) (*picture, error) {
	var s h264.SPS
	switch err := s.Unmarshal(sps); {
	case err != nil:
		return nil, fmt.Errorf("its SPS cannot be read: %w", err)
	case !s.FrameMbsOnlyFlag:
		return nil, errors.New("it is interlaced: set the encoder to deinterlace, or to progressive")
	case !slices.Contains([]uint8{66, 77, 100}, s.ProfileIdc):
		return nil, errors.New("it is not 8-bit 4:2:0: set the encoder's profile to High, Main or Baseline")
	}
	return &picture{stream: stream, sps: sps, width: s.Width(), height: s.Height()}, nil
}

func (p *picture) add(f Frame) {
	const drift = 500 // no encoder's clock loses one part in so many
	f.key, f.zero = f.IsKey(), f.Arrived.Add(-f.DTS)
	step := tracks.Since(p.newest.DTS, f.DTS)
	if p.newest.ends || f.Arrived.Sub(p.newest.Arrived) >= deadTime {
		p.run, p.keys = 0, nil
	}
	switch {
	case p.newest.ends || p.newest.Arrived.IsZero():
	case 0 < step && step <= longestStep:
		p.step, p.run, p.counted = step, p.run+step, p.counted+step
		p.steps = min(p.steps+1, usualSteps)
		p.usual += (step - p.usual) / time.Duration(p.steps)
		if was := p.newest.zero.Add(step / drift); was.Before(f.zero) && f.DTS > p.newest.DTS {
			f.zero = was
		}
	default:
		p.keys = nil
	}
	f.Units = slices.DeleteFunc(slices.Clone(f.Units), isA(h264.NALUTypeAccessUnitDelimiter, h264.NALUTypeFillerData))
	if pps := slices.DeleteFunc(slices.Clone(f.Units), func(unit []byte) bool { return !isA(h264.NALUTypePPS)(unit) }); len(pps) > 0 && (f.key || p.pps == nil) {
		p.pps = pps
	}
	if f.key = f.key && p.pps != nil; f.key {
		p.addKey(&f)
	}
	for _, unit := range f.Units {
		p.bytes += len(unit)
	}
	for len(p.frames) >= keptFrames || len(p.frames) > 0 && f.Arrived.Sub(p.frames[0].Arrived) > keptTime {
		p.frames = p.frames[1:]
	}
	p.frames, p.newest = append(p.frames, f), f
}

// addKey gives a key frame its parameters, so that the take is switchable, and measures the period.
func (p *picture) addKey(f *Frame) {
	f.Units = slices.Concat([][]byte{p.sps}, p.pps, slices.DeleteFunc(f.Units, isA(h264.NALUTypeSPS, h264.NALUTypePPS)))
	if p.init == nil {
		p.init, _ = cmaf.PictureInit(p.sps, p.pps[0]) // its SPS has been read
	}
	p.keys = slices.DeleteFunc(p.keys, func(run time.Duration) bool { return p.run-run > surveyTime })
	if len(p.keys) > 0 && p.run-p.keys[0] >= plan.SegmentTime-keySlack {
		measured := (p.run - p.keys[0]).Round(time.Millisecond)
		if p.period == 0 || measured == p.measured {
			p.period = measured
		}
		p.measured = measured
	}
	p.keys = append(p.keys, p.run)
}

func (p *picture) end() {
	if !p.newest.ends {
		p.newest.ends = true
		p.frames = append(p.frames, Frame{ends: true, Coded: tracks.Coded{Arrived: p.newest.Arrived}})
	}
}

// rate is its bitrate of late.
func (p *picture) rate() plan.Kbps {
	if p.kbps > 0 {
		return p.kbps
	}
	return max(1, plan.Kbps(int64(p.bytes)*8/max(1, p.counted.Milliseconds())))
}

func (p *picture) sameAs(sps []byte) bool { return bytes.Equal(p.sps, sps) }

// begin opens a segment with one of its frames.
func (p *picture) begin(i int) {
	p.frames, p.origin, p.state, p.sent = p.frames[i:], p.frames[i], ready, 0
}

// timeOf is the media time, within the segment, of so much of the source's time.
func timeOf(source, period time.Duration) time.Duration {
	return time.Duration(float64(source) * float64(plan.SegmentTime) / float64(period))
}

// part counts the frames of the segment's next part. It is ready as soon as its last has come, going by the step between them.
// A short part whose frames were dropped takes the next one early, since a part with none would end the segment.
func (p *picture) part(index int, g grid) (count int, _ state) {
	period, short := g.period, g.Cadence != media.Usual
	end, last, full := time.Duration(index+1)*g.PartTime()-rounding, p.taken, false
	for i, f := range p.frames {
		at, step := timeOf(tracks.Since(p.origin.DTS, f.DTS), period), tracks.Since(last, f.DTS)
		switch follows := index+i == 0 || 0 < step && step <= longestStep; {
		case len(f.Units) == 0 || !follows:
			if !full {
				return i, broken
			}
			return i, ready
		case i > 0 && (at >= end || f.key && at >= plan.SegmentTime-keySlack):
			return i, ready
		case i > 0 && index == g.Parts()-1 && timeOf(tracks.Since(p.origin.PTS, f.PTS), period) >= plan.SegmentTime-rounding:
			return i, ready // with no key frame at the segment's end, a reordered frame may be shown after it
		case at >= end+media.PartTime-g.PartTime(), short && (at >= plan.SegmentTime-rounding || f.key && at >= plan.SegmentTime-keySlack):
			return 0, broken
		}
		last, full = f.DTS, at+timeOf(p.step, period) >= end
	}
	if full {
		return len(p.frames), ready
	}
	return 0, waiting
}

// take makes frames into a part that lasts exactly its time, so that all rungs' parts begin together whatever their frame rates.
// Each frame is still shown at its own time. With reordering that may be before it is decoded, as CMAF allows.
func (p *picture) take(count, index int, g grid) (samples []*fmp4.Sample) {
	ticks := func(d time.Duration) int { return int(d * cmaf.PictureScale / time.Second) }
	start, part := g.start(index), g.start(index+1)-g.start(index)
	for i, f := range p.frames[:count] {
		from, to := part*i/count, part*(i+1)/count
		later := ticks(timeOf(tracks.Since(p.origin.PTS, f.PTS), g.period)) - start - from
		if whole := int(time.Duration(later).Round(time.Duration(to - from))); max(whole-later, later-whole) < ticks(rounding)/2 {
			later = whole
		}
		payload, _ := h264.AVCC(f.Units).Marshal() // which cannot fail
		samples = append(samples, &fmp4.Sample{Duration: uint32(to - from), PTSOffset: int32(later), IsNonSyncSample: !f.key, Payload: payload})
		p.taken, p.sent = f.DTS, p.sent+len(payload)
	}
	p.frames = p.frames[count:]
	return samples
}
