package passthrough

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

const (
	small      = "6764000aacd9447f9f011000000300100000030320f1225960"
	medium     = "6764000aacd9420bf97011000003000100000300320f122596"
	large      = "6764000cacd941013b011000000300100000030320f1429960"
	interlaced = "67640015acd9444fc46022000003000200000300643e28532c"
	second     = time.Second
)

var (
	ladder = plan.Ladder{100, 400, 1600}
	start  = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

// encoder is one picture of a ladder. Times count from the start of filming.
type encoder struct {
	sps           string
	kbps          plan.Kbps
	stream        int
	step          time.Duration // 40 ms if 0
	gop, firstKey int           // in frames; 2 s if 0
	base, late    time.Duration // of its stamps, and of its arrivals
	reordered     bool
	// edit may change a frame, or leave it out.
	edit func(at time.Duration, f *Frame) (sent bool)
}

func (e encoder) frames(track int, length time.Duration) (all []Frame) {
	step := cmp.Or(e.step, 40*time.Millisecond)
	gop := cmp.Or(e.gop, int(2*second/step))
	sps, _ := hex.DecodeString(e.sps)
	for n := 0; time.Duration(n)*step < length; n++ {
		at, inGOP := time.Duration(n)*step, (n+gop-e.firstKey)%gop
		slice := make([]byte, e.kbps.Bytes(step))
		f := Frame{Stream: e.stream, Coded: tracks.Coded{Track: track, PTS: e.base + at, DTS: e.base + at, Arrived: start.Add(at + step + e.late), Units: [][]byte{slice}}}
		if slice[0] = 1; inGOP == 0 {
			slice[0] = 5
		}
		if n == e.firstKey { // only once, as by RTMP
			f.Units = [][]byte{{9, 0}, sps, {0x68, 1}, slice}
		}
		if e.reordered {
			if f.DTS -= step; inGOP > 0 && inGOP < gop-1 {
				f.PTS += step * time.Duration(2*(inGOP%2)-1)
			}
		}
		if e.edit == nil || e.edit(at, &f) {
			all = append(all, f)
		}
	}
	return all
}

// story is a Cutter's Output. It tells each segment as the number of parts that each rung has, with a dash for one that the take lacks.
type story struct {
	t        *testing.T
	told     []string
	parts    []Part // of the open segment
	all      []Part
	warnings []string
	derived  []Frame
}

func (s *story) Awaits(Part) bool { return false }
func (s *story) Drop()            { s.told = append(s.told, "drop") }

func (s *story) Pause(later time.Duration, late bool) {
	s.told = append(s.told, fmt.Sprint(later, map[bool]string{true: "?"}[late]))
}

func (s *story) Derive(f Frame, _ time.Duration) {
	sps, _ := hex.DecodeString(small)
	slice := []byte{1}
	if f.IsKey() && !slices.ContainsFunc(f.Units, isA(h264.NALUTypeSPS)) {
		s.t.Error("a key frame is given to a decoder with no parameters")
	}
	if f.Stream, f.Track = Derived, 0; f.IsKey() {
		f.Units = [][]byte{sps, {0x68, 1}, {5}}
	} else {
		f.Units = [][]byte{slice}
	}
	s.derived = append(s.derived, f)
}

func (s *story) Part(p Part) {
	for rung, samples := range p.Samples {
		var ticks uint32
		for _, sample := range samples {
			ticks += sample.Duration
		}
		switch {
		case samples == nil && rung == 0, samples != nil && ticks != 18_000 && p.Cadence == media.Usual:
			s.t.Errorf("rung %d has a part of %d ticks", rung, ticks)
		case samples != nil && len(s.parts) == 0 && (samples[0].IsNonSyncSample || samples[0].PTSOffset != 0 || samples[0].Payload[4]&0x1f != 7):
			s.t.Errorf("rung %d begins a segment with %+v", rung, samples[0])
		case samples != nil && len(s.parts) > 0 && s.parts[len(s.parts)-1].Samples[rung] == nil:
			s.t.Errorf("rung %d returns within a segment", rung)
		}
	}
	if s.parts, s.all = append(s.parts, p), append(s.all, p); len(s.parts) == p.Cadence.Parts() {
		s.EndSegment()
	}
}

func (s *story) EndSegment() {
	if len(s.parts) == 0 {
		return
	}
	var word string
	for rung, init := range s.parts[0].Inits {
		count := len(slices.DeleteFunc(slices.Clone(s.parts), func(p Part) bool { return p.Samples[rung] == nil })) / s.parts[0].Cadence.PerPosition()
		word += map[bool]string{true: "-", false: "0123456789X"[count : count+1]}[init == nil]
	}
	s.told, s.parts = append(s.told, word), nil
}

// play sends so much of some pictures. A stream drops at a frame whose track is negative.
func play(t *testing.T, rates []plan.Kbps, length time.Duration, encoders ...encoder) *story {
	return playAt(t, media.Usual, rates, length, encoders...)
}

func playAt(t *testing.T, cadence media.Cadence, rates []plan.Kbps, length time.Duration, encoders ...encoder) *story {
	s := &story{t: t}
	c := Cutter{Cadence: cadence, Ladder: ladder, Rates: rates, Out: s, PictureKbps: func(rung int) plan.Kbps { return ladder[rung] }, Warn: func(message string, args ...any) {
		said, _ := json.Marshal(args) // as the log has them
		s.warnings = append(s.warnings, message+string(said))
	}}
	var frames []Frame
	for track, e := range encoders {
		frames = append(frames, e.frames(track, length)...)
	}
	slices.SortStableFunc(frames, func(a, b Frame) int { return a.Arrived.Compare(b.Arrived) })
	for _, f := range frames {
		if f.Track < 0 {
			c.End(f.Stream)
		} else {
			c.Add(f)
		}
		for c.Cut(f.Arrived); len(s.derived) > 0; c.Cut(f.Arrived) {
			c.Add(s.derived[0])
			s.derived = s.derived[1:]
		}
	}
	return s
}

func silent(from, to time.Duration) func(time.Duration, *Frame) bool {
	return func(at time.Duration, _ *Frame) bool { return at < from || at >= to }
}

func away(from, to time.Duration) func(time.Duration, *Frame) bool {
	return func(at time.Duration, f *Frame) bool {
		if at == from {
			f.Track = -1
		} else if at >= to { // as RTMP counts from each connection
			f.PTS, f.DTS = f.PTS-to, f.DTS-to
		}
		return at <= from || at >= to
	}
}

func jump(from, by time.Duration) func(time.Duration, *Frame) bool {
	return func(at time.Duration, f *Frame) bool {
		if at >= from {
			f.PTS, f.DTS = f.PTS+by, f.DTS+by
		}
		return true
	}
}

func damaged(when time.Duration) func(time.Duration, *Frame) bool {
	return func(at time.Duration, f *Frame) bool {
		if at == when {
			f.Units = nil
		}
		return true
	}
}

func TestSegmentsFollowTheEncodersKeyFrames(t *testing.T) {
	const ms, ntsc, wrap = time.Millisecond, 1001 * second / 30_000, (1 << 32) * time.Millisecond / 90
	type ladderOf = [3]encoder // the low, the middle and the high picture
	both := func(e encoder) ladderOf { return ladderOf{e, e, e} }
	for name, c := range map[string]struct {
		ladderOf
		want, warning string
	}{
		"a plain ladder":            {want: "XXX XXX XXX XXX XXX XXX"},
		"key frames each second":    {both(encoder{gop: 25}), "XXX XXX XXX XXX XXX XXX", ""},
		"29.97 a second":            {both(encoder{step: ntsc, gop: 60}), "XXX XXX XXX XXX XXX XXX", ""},
		"mixed rates and B-frames":  {ladderOf{{step: 80 * ms}, {step: second / 24}, {step: 20 * ms, reordered: true}}, "XXX XXX XXX XXX XXX XXX", ""},
		"streams with other stamps": {ladderOf{{stream: 2}, {stream: 1, base: 4 * second, late: 200 * ms}, {base: 77 * second, late: 100 * ms}}, "XXX XXX XXX XXX XXX XXX", ""},
		"a wrap":                    {both(encoder{base: wrap - 5*second, edit: jump(5*second, -wrap)}), "XXX XXX XXX XXX XXX XXX", ""},
		"a loop":                    {both(encoder{edit: jump(6*second, -6*second)}), "XXX XXX XXX XXX XXX XXX", ""},
		"a jump within a segment":   {both(encoder{edit: jump(5*second, time.Hour)}), "XXX XXX 555 drop XXX XXX XXX", ""},
		"a gap":                     {both(encoder{edit: silent(5*second, 7*second)}), "XXX XXX 555 2s XXX XXX", ""},
		"an encoder that returns":   {both(encoder{edit: away(5*second, 8*second)}), "XXX XXX 555 drop XXX XXX", ""},
		"damage to the lowest":      {ladderOf{0: {edit: damaged(5 * second)}}, "XXX XXX 555 XXX XXX XXX", ""},
		"damage to a higher one":    {ladderOf{2: {edit: damaged(5 * second)}}, "XXX XXX XX5 XXX XXX XXX", ""},
		"a higher stream drops":     {ladderOf{1: {stream: 1, edit: away(5*second, 8*second)}}, "XXX XXX X5X X0X XXX XXX", ""},
		"a higher stream hangs":     {ladderOf{1: {stream: 1, edit: silent(5*second, 8*second)}}, "XXX XXX X5X X0X XXX XXX", ""},
		"the lowest stream drops":   {ladderOf{0: {stream: 1, edit: away(5*second, time.Hour)}}, "XXX XXX 555 drop XXX XXX XXX", "as many pictures"},
		"key frames a frame apart":  {ladderOf{2: {firstKey: 1}}, "XX0 XX0 XX0 XX0 XX0 XX0", "do not line up"},
		"and streams half a second": {ladderOf{2: {stream: 1, firstKey: 12}}, "XX0 XX0 XX0 XX0 XX0 XX0", "do not line up"},
		"a longer interval above":   {ladderOf{2: {gop: 100}}, "XXX XX0 XXX XX0 XXX XX0", "do not line up"},
		"key frames every 4 s":      {both(encoder{gop: 100}), "XXX 2s XXX 2s XXX 2s", "interval to 2 s"},
		"59 frames at 29.97":        {both(encoder{step: ntsc, gop: 59}), "XXX XXX XXX XXX XXX XXX", "not quite 2 s"},
		"twice its rung's bitrate":  {ladderOf{2: {kbps: 3200}}, "XXX XXX XXX XXX XXX XX0", `"256x144","rung_kbps",1600,"set_kbps",1600,"measured_kbps",32`},
		"a fifth of it":             {ladderOf{2: {kbps: 320}}, "XXX XXX XXX XXX XXX XXX", `"set_kbps",1600,"measured_kbps",32`},
		"an interlaced picture":     {ladderOf{2: {sps: interlaced}}, "XX- XX- XX- XX- XX- XX-", "set the encoder to deinterlace"},
	} {
		t.Run(name, func(t *testing.T) {
			for i, sps := range []string{small, medium, large} {
				e := &c.ladderOf[i]
				e.sps, e.kbps = cmp.Or(e.sps, sps), cmp.Or(e.kbps, ladder[i])
			}
			s := play(t, ladder, 12*second+300*ms, c.ladderOf[2], c.ladderOf[0], c.ladderOf[1])
			if got := strings.Join(s.told, " "); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
			if said := strings.Join(slices.Compact(s.warnings), "\n"); (said == "") != (c.warning == "") || !strings.Contains(said, c.warning) {
				t.Errorf("it warns %q, want %q", said, c.warning)
			}
		})
	}
}

func TestASingleRenditionKeepsItsRungAndGetsTheLowestMade(t *testing.T) {
	for rate, want := range map[plan.Kbps]string{100: "X-- X-- X--", 400: "XX- XX- XX-", 1600: "X-X X-X X-X"} {
		s := play(t, []plan.Kbps{rate}, 6*second, encoder{sps: large, kbps: rate})
		if got := strings.Join(s.told, " "); got != want || s.warnings != nil {
			t.Errorf("at %d kbit/s got %s and %q, want %s", rate, got, s.warnings, want)
		}
	}
}

func TestOfMorePicturesThanAreListedThoseThatFitAreTaken(t *testing.T) {
	s := play(t, []plan.Kbps{100, 1600}, 3*second, encoder{sps: small, kbps: 100}, encoder{sps: medium, kbps: 400}, encoder{sps: large, kbps: 1600})
	if size := len(s.all[0].Samples[2][1].Payload); s.told[0] != "X-X" || size != 4+plan.Kbps(1600).Bytes(40*time.Millisecond) {
		t.Errorf("got %s, with frames of %d bytes at the top", s.told, size)
	}
}

func TestReorderedFramesAreShownAtTheirOwnTimesAndTheSoundGoesByTheFirstStream(t *testing.T) {
	s := play(t, []plan.Kbps{100, 400}, 6*second, encoder{sps: small, kbps: 100, stream: 1, reordered: true}, encoder{sps: medium, kbps: 400, base: time.Minute})
	var shown []int
	for i, p := range s.all {
		for j, sample := range p.Samples[0] {
			shown = append(shown, i*18_000+j*3600+int(sample.PTSOffset))
		}
		if at := time.Duration(i) * second / 5; p.SideStamp != time.Minute+at || p.By.After(start.Add(at+second/5)) {
			t.Errorf("part %d has the sound from %v, and was filmed by %v", i, p.SideStamp, p.By.Sub(start))
		}
	}
	if slices.IsSorted(shown) || len(shown) != 150 {
		t.Fatalf("%d frames, in the order %v", len(shown), shown)
	}
	for i, at := range slices.Sorted(slices.Values(shown)) {
		if at != i*3600 {
			t.Fatalf("frame %d is shown at %d", i, at)
		}
	}
}

func TestShortPartsHaveEveryFrameAtItsOwnTime(t *testing.T) {
	const ms, ntsc, tick = time.Millisecond, 1001 * second / 30_000, second / 90_000
	for name, c := range map[string]struct {
		low, high encoder
		parts     int
		frames    int // of the low one, in its third segment
	}{
		"25 a second":              {parts: 40, frames: 50},
		"24 a second":              {encoder{step: second / 24, gop: 48}, encoder{step: second / 24, gop: 48}, 40, 48},
		"29.97 a second":           {encoder{step: ntsc, gop: 60}, encoder{step: ntsc, gop: 60}, 40, 60},
		"mixed rates and B-frames": {encoder{}, encoder{step: 20 * ms, reordered: true}, 40, 50},
		"dropped frames":           {encoder{edit: silent(5*second, 5*second+150*ms)}, encoder{}, 40, 46},
		"12.5 a second":            {encoder{step: 80 * ms}, encoder{}, 20, 25},
		"8 a second":               {encoder{step: 125 * ms}, encoder{}, 10, 16},
	} {
		t.Run(name, func(t *testing.T) {
			c.low.sps, c.low.kbps, c.high.sps, c.high.kbps = small, ladder[0], large, ladder[2]
			s := playAt(t, 40, []plan.Kbps{ladder[0], ladder[2]}, 8*second+100*ms, c.low, c.high)
			if got := strings.Join(s.told, " "); got != "X-X X-X X-X X-X" || len(s.warnings) > 0 != (c.parts < 40) {
				t.Fatalf("it made %s, and said %q", got, s.warnings)
			}
			var shown []time.Duration
			var end [3]int
			for _, p := range s.all[2*c.parts : 3*c.parts] {
				if off := time.Duration(p.Start)*tick - p.Cadence.Time(media.PartNumber(p.Index)); off.Abs() > 45*ms || end != [3]int{p.Start, 0, p.Start} {
					t.Errorf("part %d starts %v off its time, at %d, and the last ended at %v", p.Index, off, p.Start, end)
				}
				for rung, samples := range p.Samples {
					for _, sample := range samples {
						if rung == 0 {
							shown = append(shown, time.Duration(end[0]+int(sample.PTSOffset))*tick)
						}
						end[rung] += int(sample.Duration)
					}
				}
			}
			step := 2 * second / time.Duration(cmp.Or(c.low.gop, int(2*second/cmp.Or(c.low.step, 40*ms))))
			if len(shown) != c.frames || !slices.IsSorted(shown) || slices.ContainsFunc(shown, func(at time.Duration) bool { return (at - at.Round(step)).Abs() > 3*ms }) {
				t.Errorf("%d frames are shown at %v", len(shown), shown)
			}
		})
	}
}

// The higher picture's key frames are 4 s apart, so every other segment of it ends between a frame and the B-frame before that.
func wantNoFrameShownInTheNextSegment(t *testing.T, cadence media.Cadence, step time.Duration) {
	s := playAt(t, cadence, ladder[:2], 8*second, encoder{sps: small, kbps: ladder[0]},
		encoder{sps: medium, kbps: ladder[1], step: step, gop: int(4 * second / step), reordered: true})
	if got := strings.Join(s.told, " "); !strings.HasPrefix(got, "XX- X0- XX-") {
		t.Fatalf("it made %s", got)
	}
	for _, p := range s.all {
		at := p.Start
		for _, sample := range p.Samples[1] {
			if shown := at + int(sample.PTSOffset); shown >= int(SegmentTicks) {
				t.Errorf("a frame is shown %d ticks into the next segment", shown-int(SegmentTicks))
			}
			at += int(sample.Duration)
		}
	}
}

func TestALadderWhoseKeyFramesDoNotLineUpShowsNoFrameInTheNextSegment(t *testing.T) {
	wantNoFrameShownInTheNextSegment(t, media.Usual, 40*time.Millisecond)
	wantNoFrameShownInTheNextSegment(t, 40, 20*time.Millisecond)
}

func TestPartsOfOneFrameShowNoneInTheNextSegment(t *testing.T) {
	if knownbug.Fails(t, "N-camera-9", "into the next segment") {
		return
	}
	wantNoFrameShownInTheNextSegment(t, 40, 40*time.Millisecond)
}
