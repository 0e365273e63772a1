package timeline

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	ms     = time.Millisecond
	s      = time.Second
	wrap   = (1 << 32) * s / 90_000
	inStep = 45 * ms
	length = 40 * s
)

type span struct{ from, to time.Duration }

func (p span) has(at time.Duration) bool { return p.from <= at && at < p.to }

type jump struct{ at, by time.Duration }

// track is what happens to a source's pictures, or to its sound, by the true time at which they were made.
type track struct {
	jumps   []jump
	lost    span
	stuck   span          // in which its stamps stand still, as a muxer makes of a step back
	delay   time.Duration // in the mux
	gathers time.Duration // the mux sends it only so often
	// promptFrom, unless 0, is when that delay ends. What it still holds back then comes at once.
	promptFrom time.Duration
}

func (k track) stamp(made time.Duration) time.Duration {
	stamp := made + time.Hour - (min(max(made, k.stuck.from), k.stuck.to) - k.stuck.from)
	for _, j := range k.jumps {
		if made >= j.at {
			stamp += j.by
		}
	}
	return stamp.Round(ms)
}

// source films for length. Each sample of its sound holds its own number, so that the feed tells where it came from.
type source struct {
	rate           float64 // of pictures; 0 is 30
	picture, sound track
	drift          float64       // by which the microphone's clock is slow
	jitter         time.Duration // of the sound's stamps
	stall          span          // what would arrive in it comes at its end
	skipped        span          // its sender was behind by that long, and catches up there
	recording      bool
	held           int // how many pictures the decoder holds back until later ones come
	soundHeld      int // likewise, of chunks of sound
	// Each track begins late by its backlog, and is then decoded at some times the speed of filming.
	backlog time.Duration
	speed   float64
	related time.Duration // unless 0, when Relate is called
}

func both(jumps ...jump) source {
	return source{picture: track{jumps: jumps}, sound: track{jumps: jumps}}
}

func (c source) with(change func(*source)) source {
	change(&c)
	return c
}

func (c source) madeAt(sample int64) time.Duration {
	return time.Duration(float64(LengthOf(sample)) * (1 + c.drift))
}

type event struct {
	made, stamp, arrives time.Duration
	samples              []byte // nil for a picture
}

func (c source) events() (events []event) {
	add := func(k track, made, sent, jitter time.Duration, samples []byte) {
		arrives := max(sent, made.Truncate(k.gathers)+k.gathers) + k.delay
		if k.promptFrom != 0 {
			arrives = min(arrives, max(sent, k.promptFrom))
		}
		if !k.lost.has(made) {
			events = append(events, event{made, k.stamp(made) + jitter, arrives, samples})
		}
	}
	rate := cmp.Or(c.rate, 30)
	for i := range int(length.Seconds() * rate) {
		made := time.Duration(float64(i) / rate * float64(s))
		add(c.picture, made, made, 0, nil)
	}
	for i := range events {
		events[i].arrives = events[min(i+c.held, len(events)-1)].arrives
	}
	const chunk = 1024
	pictures := len(events)
	random := rand.New(rand.NewPCG(1, 1))
	for first := int64(0); c.madeAt(first) < length; first += chunk {
		samples := make([]byte, chunk*SampleBytes)
		for i := range int64(chunk) {
			binary.BigEndian.PutUint32(samples[i*SampleBytes:], uint32(first+i+1))
		}
		add(c.sound, c.madeAt(first), c.madeAt(first+chunk), time.Duration((2*random.Float64()-1)*float64(c.jitter)), samples)
	}
	for i := pictures; i < len(events); i++ {
		events[i].arrives = events[min(i+c.soundHeld, len(events)-1)].arrives
	}
	if c.backlog > 0 {
		c.queue(events[:pictures], time.Duration(float64(s)/rate))
		c.queue(events[pictures:], LengthOf(chunk))
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.arrives, b.arrives) })
	return events
}

func (c source) queue(track []event, each time.Duration) {
	free := c.backlog
	for i := range track {
		track[i].arrives = max(track[i].arrives, free)
		free = track[i].arrives + time.Duration(float64(each)/c.speed)
	}
}

// feed is what came of a source.
type feed struct {
	source
	pictures []time.Duration // when each frame's was made
	samples  []byte
	refused  bool
	apart    []bool // for each frame
}

func (c source) play(t *testing.T) feed {
	f, line := feed{source: c}, Timeline{FrameRate: 30, Live: !c.recording}
	for _, e := range c.events() {
		e.arrives -= min(max(e.arrives, c.skipped.from), c.skipped.to) - c.skipped.from
		if c.related != 0 && e.arrives >= c.related {
			line.Relate()
			c.related = 0
		}
		if c.stall.has(e.arrives) {
			e.arrives = c.stall.to
		}
		if arrived := time.Unix(0, 0).Add(e.arrives); e.samples != nil {
			line.Sound(e.stamp, e.samples, arrived)
		} else {
			p := line.Picture(e.stamp, arrived)
			if line.timeOf(p.Repeats) > length {
				t.Fatalf("a picture is repeated %d times", p.Repeats)
			}
			for range p.Repeats {
				f.pictures = append(f.pictures, f.pictures[len(f.pictures)-1])
			}
			if p.Shown {
				f.pictures = append(f.pictures, e.made)
			}
		}
		f.samples = append(f.samples, line.Play(len(f.pictures))...)
		if behind := f.end() - LengthOf(int64(len(f.samples)/SampleBytes)); behind < -ms || behind > MaxWait+ms {
			t.Fatalf("at %v the sound is given out %v behind the pictures", e.arrives, behind)
		}
		f.apart = append(f.apart, slices.Repeat([]bool{line.Apart()}, len(f.pictures)-len(f.apart))...)
		f.refused = f.refused || line.SoundRefused()
	}
	f.samples = append(f.samples, line.Finish()...)
	return f
}

func (f feed) end() time.Duration { return time.Duration(len(f.pictures)) * s / 30 }

// heard is the number of the source's sample at one of the feed's, or -1 for silence.
func (f feed) heard(sample int) int64 {
	return int64(binary.BigEndian.Uint32(f.samples[sample*SampleBytes:])) - 1
}

// want checks each new picture: that it keeps to the clock, and has its own sound. So much sound may be missing.
func (f feed) want(t *testing.T, offClock, missing time.Duration) {
	t.Helper()
	for i, made := range f.pictures {
		if i > 0 && made == f.pictures[i-1] {
			continue
		}
		if off := time.Duration(i)*s/30 - (made - f.pictures[0]); off.Abs() > offClock {
			t.Fatalf("the picture of %v is %v off the clock", made, off)
		}
		heard := f.heard(i * SampleRate / 30)
		if late := made - f.madeAt(heard); heard >= 0 && late.Abs() > inStep {
			t.Fatalf("at %v the sound is %v late", made, late)
		}
		if heard < 0 && !f.sound.lost.has(made) {
			missing -= time.Duration(float64(s) / min(cmp.Or(f.rate, 30), 30))
		}
	}
	if last := f.pictures[len(f.pictures)-1]; missing < 0 || f.refused || last < length-3*s {
		t.Errorf("%v too much sound is missing, it is refused: %v, and the last picture is of %v", -missing, f.refused, last)
	}
}

func TestAJumpOfAnySizeTakesNoTime(t *testing.T) {
	for _, by := range []time.Duration{600 * ms, 2 * s, 9 * s, time.Minute, wrap} {
		for _, at := range []time.Duration{300 * ms, 20 * s} {
			for _, recording := range []bool{false, true} {
				t.Run(fmt.Sprint(by, " at ", at, " ", recording), func(t *testing.T) {
					t.Parallel()
					for _, by := range []time.Duration{by, -by} {
						both(jump{at, by}).with(func(c *source) { c.recording = recording }).play(t).want(t, ms, 0)
					}
				})
			}
		}
	}
}

func TestSoundStaysWithItsPicture(t *testing.T) {
	gap := span{10 * s, 13 * s}
	for name, c := range map[string]struct {
		source
		missing time.Duration
	}{
		"a small jump ahead":         {source: both(jump{10 * s, 100 * ms})},
		"a small jump back":          {source: both(jump{10 * s, -100 * ms})},
		"there and back":             {source: both(jump{10 * s, time.Hour}, jump{10*s + 200*ms, -time.Hour})},
		"one wild stamp":             {source: source{picture: track{jumps: []jump{{10 * s, time.Hour}, {10*s + 20*ms, -time.Hour}}}}},
		"only pictures jump ahead":   {source: source{picture: track{jumps: []jump{{10 * s, 2 * s}}}}},
		"only pictures jump back":    {source: source{picture: track{jumps: []jump{{10 * s, -time.Minute}}}}},
		"only sound jumps ahead":     {source{sound: track{jumps: []jump{{10 * s, 2 * s}}}}, 100 * ms},
		"only sound jumps back":      {source{sound: track{jumps: []jump{{10 * s, -time.Minute}}}}, 100 * ms},
		"a gap after it jumped":      {source{sound: track{jumps: []jump{{5 * s, time.Minute}}, lost: span{10 * s, 10*s + 85*ms}}}, 100 * ms},
		"a gap after they jumped":    {source: source{picture: track{jumps: []jump{{5 * s, time.Minute}}}, sound: track{lost: span{10 * s, 10*s + 85*ms}}}},
		"a gap after a short one":    {source: source{picture: track{jumps: []jump{{2 * s, 2 * s}}}, sound: track{lost: span{20 * s, 20*s + 85*ms}}}},
		"one frame of sound lost":    {source: source{sound: track{lost: span{10 * s, 10*s + 21*ms}}}},
		"a long gap in the sound":    {source: source{sound: track{lost: span{5 * s, 30 * s}}}},
		"the same in a recording":    {source: source{recording: true, sound: track{lost: span{5 * s, 30 * s}}}},
		"sound that begins late":     {source: source{sound: track{lost: span{0, 6 * s}}}},
		"pictures that begin late":   {source: source{picture: track{lost: span{0, 9 * s}}}},
		"a gap in the pictures":      {source: source{picture: track{lost: gap}}},
		"a still in a recording":     {source: source{recording: true, picture: track{lost: gap}}},
		"slides":                     {source: source{recording: true, rate: 0.5}},
		"a gap in both":              {source: source{picture: track{lost: gap}, sound: track{lost: gap}}},
		"a jump in a gap":            {source: both(jump{11 * s, -time.Minute}).with(func(c *source) { c.picture.lost, c.sound.lost = gap, gap })},
		"a jump while sound is off":  {source: both(jump{15 * s, -3 * s}).with(func(c *source) { c.sound.lost = span{7 * s, 17 * s} })},
		"stamps stand still":         {source: source{picture: track{stuck: span{10 * s, 20 * s}}, sound: track{stuck: span{10 * s, 20 * s}}}},
		"only the pictures' do":      {source: source{recording: true, picture: track{stuck: span{10 * s, length}}}},
		"a stall":                    {source: source{stall: gap}},
		"a jump in a stall":          {source: both(jump{11 * s, time.Minute}).with(func(c *source) { c.stall = gap })},
		"a jump as long as its wait": {source: both(jump{10 * s, 600 * ms}).with(func(c *source) { c.sound.gathers = 625 * ms })},
		"sound trails":               {source: source{sound: track{delay: 1200 * ms}}},
		"sound trails far":           {source{sound: track{delay: 4 * s}}, 4 * s},
		"sound leads":                {source: source{picture: track{delay: 3 * s}}},
		"it trails over a jump":      {source: both(jump{10 * s, -700 * ms}).with(func(c *source) { c.sound.delay = 1200 * ms })},
		"it leads over a jump":       {source: both(jump{10 * s, -700 * ms}).with(func(c *source) { c.picture.delay = 1200 * ms })},
		"a slow microphone":          {source: source{drift: 0.001}},
		"a very fast microphone":     {source: source{drift: -0.01}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.play(t).want(t, ms, c.missing+70*ms) // a picture at either end of a gap may lack its sound
		})
	}
}

func TestAGapKeepsItsLengthThoughTheDecoderHoldsPicturesBack(t *testing.T) {
	short, long := span{10 * s, 14 * s}, span{10 * s, 25 * s}
	for held := range 6 {
		for name, c := range map[string]source{
			"a jump in a gap":            both(jump{11 * s, -time.Minute}).with(func(c *source) { c.picture.lost, c.sound.lost = short, short }),
			"a jump in a stall":          both(jump{11 * s, time.Minute}).with(func(c *source) { c.stall = short }),
			"a long gap in the pictures": {picture: track{lost: long}},
		} {
			t.Run(fmt.Sprint(name, " with ", held), func(t *testing.T) {
				t.Parallel()
				c.held = held
				c.play(t).want(t, ms, 250*ms)
			})
		}
	}
}

func TestAGapKeepsItsLengthThoughTheTracksAreSentFarApart(t *testing.T) {
	gap, long := span{14300 * ms, 16 * s}, span{14300 * ms, 17300 * ms}
	gapped := func(c *source) { c.picture.lost, c.sound.lost = gap, gap }
	for name, c := range map[string]source{
		"in both":          both().with(gapped),
		"in the sound":     {sound: track{lost: long}},
		"a long one in it": {sound: track{lost: span{10 * s, 25 * s}}},
		"a short one":      {sound: track{lost: span{14 * s, 14300 * ms}}},
		"with a jump":      both(jump{15 * s, time.Minute}).with(gapped),
		"with a step back": both(jump{15 * s, -10 * s}).with(gapped),
		"with a step on":   both(jump{15 * s, s}).with(gapped),
	} {
		for _, skew := range []time.Duration{-3 * s, -1500 * ms, -1200 * ms, 0, 1200 * ms, 1500 * ms, 3 * s} {
			t.Run(fmt.Sprint(name, " ", skew), func(t *testing.T) {
				t.Parallel()
				c := c
				c.picture.delay, c.sound.delay, c.held = max(0, -skew), max(0, skew), 2
				for c.soundHeld = range 3 {
					c.play(t).want(t, ms, 250*ms+max(0, skew)) // sound that trails is not waited for at first
				}
			})
		}
	}
}

// An RTSP camera's clock is set, and each track's stamps follow at its own next report.
func TestSoundStaysInStepThoughItsStampsJumpSecondsAfterThePictures(t *testing.T) {
	for _, by := range []time.Duration{-900 * ms, -300 * ms, 300 * ms, 500 * ms} {
		source{picture: track{jumps: []jump{{10 * s, by}}}, sound: track{jumps: []jump{{15 * s, by}}}}.play(t).want(t, ms, 100*ms)
	}
}

func TestASmallStepOfOnlyTheSoundsStampsLeavesItInStep(t *testing.T) {
	for _, by := range []time.Duration{-900 * ms, -500 * ms, -150 * ms, 150 * ms, 200 * ms, 500 * ms, 900 * ms} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			t.Parallel()
			c := source{sound: track{jumps: []jump{{10 * s, by}}}}
			c.play(t).want(t, ms, 100*ms)
			c.picture.jumps = []jump{{15 * s, by}}
			c.play(t).want(t, ms, 100*ms)
		})
	}
}

// To the clock that too is a jump of the pictures alone.
func TestSoundStaysInStepThoughTheSenderDropsPicturesToCatchUp(t *testing.T) {
	for _, by := range []time.Duration{300 * ms, 500 * ms, 900 * ms} {
		gap := span{20 * s, 20*s + by}
		f := source{picture: track{lost: gap}, skipped: gap}.play(t)
		for i := 22 * 30; i < len(f.pictures); i++ {
			if late := f.pictures[i] - f.madeAt(f.heard(i*SampleRate/30)); late.Abs() > inStep {
				t.Fatalf("after it has dropped %v, the sound of %v is %v late", by, f.pictures[i], late)
			}
		}
	}
}

func TestSoundThatDriftsOrHasUnsteadyStampsIsNotCut(t *testing.T) {
	for _, c := range []source{{drift: 0.001}, {drift: -0.001}, {jitter: 25 * ms}} {
		f := c.play(t)
		f.want(t, ms, 100*ms)
		for i := 2 * SampleRate; i < int(samplesIn(length-s)); i++ {
			if step := f.heard(i) - f.heard(i-1); step < 0 || step > 3 {
				t.Fatalf("%+v: at %v the sound skips %d samples", c, LengthOf(int64(i)), step)
			}
		}
	}
}

func TestSoundThatWasNeverNearItsPictureIsRefused(t *testing.T) {
	for _, sound := range []track{{delay: 8 * s}, {jumps: []jump{{0, time.Hour}}}} {
		f := source{sound: sound}.play(t)
		if silent := slices.Max(f.samples[:len(f.samples)/2]) == 0; !f.refused || !silent || f.end() != length {
			t.Errorf("%+v: refused: %v, silent: %v, and %v long", sound, f.refused, silent, f.end())
		}
	}
}

func TestAFrameRateNearTheFeedsRepeatsNoMoreThanItMust(t *testing.T) {
	f := source{rate: 30 / 1.001}.play(t)
	if repeats := len(f.pictures) - len(slices.Compact(f.pictures)); repeats != 1 {
		t.Errorf("%d pictures are repeated in %v", repeats, length)
	}
}

// Each source has two jumps of any size, a gap in either track or both, a stall, drift, and tracks that are sent apart.
func TestAnySourceKeepsToTheClockAndInStep(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 0))
			upTo := func(most time.Duration) time.Duration { return time.Duration(r.Int64N(int64(most))) }
			slots := r.Perm(4)
			at := func(i int) time.Duration { return time.Duration(slots[i])*9*s + 2*s + upTo(2*s) }
			size := func() time.Duration { return (150*ms + upTo(s<<r.IntN(16))) * time.Duration(1-2*r.IntN(2)) }
			c := both(jump{at(0), size()}, jump{at(1), size()})
			c.rate, c.drift = []float64{24, 25, 30 / 1.001, 30, 50, 60 / 1.001, 60}[r.IntN(7)], (r.Float64()-0.5)/1000
			tracks := []*track{&c.picture, &c.sound}
			gap, stall := at(2), at(3)
			lost := span{gap, gap + upTo(3*s)}
			tracks[r.IntN(2)].lost, tracks[r.IntN(2)].lost = lost, lost
			tracks[r.IntN(2)].delay = upTo(1500 * ms)
			c.stall = span{stall, stall + upTo(3*s)}
			t.Logf("%+v", c)
			c.play(t).want(t, s/60+3*rounding, 200*ms)
		})
	}
}

func FuzzAnyStampsKeepTheFeedNearTheClock(f *testing.F) {
	f.Add([]byte{0, 0, 5, 33, 1, 200, 20, 0, 0, 100, 30, 33})
	f.Fuzz(func(t *testing.T, script []byte) {
		line, now := Timeline{FrameRate: 30, Live: true}, time.Unix(0, 0)
		var stamps [2]time.Duration
		var samples int64
		for ; len(script) >= 4; script = script[4:] {
			kind := script[0] % 2
			stamps[kind] += time.Duration(int8(script[1])) * ms << (script[2] % 24)
			if now = now.Add(time.Duration(script[3]) * ms); kind == 1 {
				line.Sound(stamps[1], make([]byte, 1024*SampleBytes), now)
			} else if p := line.Picture(stamps[0], now); line.timeOf(p.Repeats) > now.Sub(time.Unix(0, 0))+2*MaxSkew {
				t.Fatalf("%d repeats after %v", p.Repeats, now.Sub(time.Unix(0, 0)))
			}
			samples += int64(len(line.Play(line.frames)) / SampleBytes)
		}
		if samples += int64(len(line.Finish()) / SampleBytes); samples != samplesIn(line.timeOf(line.frames)) {
			t.Errorf("%d samples for %d frames", samples, line.frames)
		}
	})
}
