package judge

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// inParts is the flawless run, with origins that publish parts and a viewer that plays them. The camera begins on
// segment i at 2i-2 s. Part p comes 100+20p ms after the request, and plays 250+200p ms after it.
func inParts(t testing.TB) *Run {
	r := flawless(t)
	r.starts[0].Filming = map[string]float64{"main": -2}
	for _, whole := range r.published {
		for part := range scenario.Parts - 1 {
			p := whole
			p.T -= partS * float64(scenario.Parts-1-part)
			p.Bytes, p.SHA256 = r.Scenario.PartsBytes(p.Seq, p.Rung, part+1), partsDigest(p.Seq, p.Rung, part+1)
			r.parts = append(r.parts, record.Part{Published: p, Part: part})
		}
	}
	for i := range r.segments {
		g := &r.segments[i]
		g.Done, g.Played = 0, 0
		for part := range scenario.Parts {
			g.Parts = append(g.Parts, record.PartTimes{100 + 20*float64(part), 250 + 200*float64(part)})
		}
	}
	return r
}

// asReplay is the run in parts, with a replay of 15 segments in place of the camera.
func asReplay(t testing.TB) *Run {
	r := inParts(t)
	s, err := scenario.Parse([]byte(strings.Replace(evening, `"kind": "live"`, `"kind": "replay", "segments": 15`, 1)))
	if err != nil {
		t.Fatal(err)
	}
	r.Scenario, r.segments, r.starts[0].Filming = s, r.segments[:15], nil
	return r
}

func partsDigest(seq int, rung plan.Rung, parts int) string {
	return digest(seq+1000*(scenario.Parts-parts), rung)
}

// playFrom moves the playing of a part, and of all that follow it.
func (r *Run) playFrom(seq, part int, laterMs float64) {
	for i := seq; i < len(r.segments); i, part = i+1, 0 {
		for p := part; p < len(r.segments[i].Parts); p++ {
			r.segments[i].Parts[p][1] += laterMs
		}
	}
}

// spaceParts sets the time from each of a segment's parts to the next.
func (r *Run) spaceParts(seq int, ms float64) {
	for part := 1; part <= scenario.Parts; part++ {
		r.playFrom(seq, part, ms-200)
	}
}

// leaveAfter cuts a segment short, and leaves the times of the others as they are.
func (r *Run) leaveAfter(seq, parts int) {
	g := &r.segments[seq]
	g.Parts, g.Bytes, g.SHA256 = g.Parts[:parts], r.Scenario.PartsBytes(seq, g.Rung, parts), partsDigest(seq, g.Rung, parts)
	g.Links = map[string]int{"L0": g.Bytes}
}

// askEarlier moves a segment's request alone, and has it be for the lowest rung, which needs no grant.
func (r *Run) askEarlier(seq int, ms float64) {
	r.playAt(seq, 0)
	g := &r.segments[seq]
	g.Requested, g.Epoch, g.Slot, g.GrantedRung = g.Requested-ms/1000, 0, 0, 0
	for part, times := range g.Parts {
		g.Parts[part] = record.PartTimes{times[0] + ms, times[1] + ms}
	}
}

// publishLater moves all that the origin wrote of one segment.
func (r *Run) publishLater(seq int, seconds float64) {
	for i := range r.published {
		if r.published[i].Seq == seq {
			r.published[i].T += seconds
		}
	}
	for i := range r.parts {
		if r.parts[i].Seq == seq {
			r.parts[i].T += seconds
		}
	}
}

// The screen never stands still for a second, since the phone jumps over what it lacks.
func TestPictureThatNoStallHasEarnedIsASteadyWait(t *testing.T) {
	for name, c := range map[string]struct {
		earlierMs, stallMs float64
		parts              int // of seq 15, that are shown
		waits              float64
	}{
		"a second or less":                {0, 0, 6, 0},
		"over a second":                   {0, 0, 4, 1},
		"earned by a stall after the tap": {1200, 0, 4, 0},
		"just before a short stall":       {0, 500, 7, 1},
	} {
		r, leftMs := inParts(t), float64(200*(scenario.Parts-c.parts))
		r.playFrom(0, 0, 1200)
		r.playFrom(1, 0, c.earlierMs)
		r.leaveAfter(15, c.parts)
		r.playFrom(16, 0, -leftMs)
		r.playFrom(16, 3, c.stallMs)
		if v := r.Judge(); v.Measures["long_stalls_steady"] != c.waits || v.Held() != (c.waits == 0) {
			t.Errorf("%s: %+v", name, v.Promises)
		}
	}
}

func TestMeasuresOfParts(t *testing.T) {
	type measures map[string]float64
	for _, c := range []struct {
		name   string
		from   func(testing.TB) *Run
		change func(r *Run)
		want   measures
	}{
		{"nothing amiss", inParts, func(*Run) {}, measures{
			"wait_p99_s": 0.25, "live_delay_p50_s": 2.5, "skipped_segments": 0, "mean_bitrate_kbps": 100 * math.Pow(4, 39.5/39.75),
		}},
		{"a stall within a segment", inParts, func(r *Run) { r.playFrom(15, 4, 300) }, measures{
			"wait_p99_s": 0.55, "covered_wait_p99_s": 0.55, "stall_max_s": 0.3, "live_delay_p99_s": 2.8, "mean_bitrate_kbps": 100 * math.Pow(4, 39.2/39.75),
		}},
		{"playing slowly", inParts, func(r *Run) { r.spaceParts(15, 220) }, measures{"wait_p99_s": 0.45, "stall_max_s": 0.02}},
		{"playing slowly by less than rounding", inParts, func(r *Run) { r.spaceParts(15, 201) }, measures{"wait_p99_s": 0.26}},
		{"catching up neither pays for a stall nor adds to quality", inParts, func(r *Run) { r.playFrom(2, 0, 180); r.spaceParts(3, 182) }, measures{
			"wait_p99_s": 0.43, "live_delay_p50_s": 2.5, "live_delay_p99_s": 2.68, "mean_bitrate_kbps": 100 * math.Pow(4, 39.32/39.75),
		}},
		{"a segment left in a stall", inParts, func(r *Run) { r.leaveAfter(15, 7) }, measures{"wait_p99_s": 0.85, "skipped_segments": 0.3}},
		{"a segment left with no stall", inParts, func(r *Run) { r.playFrom(0, 0, 600); r.leaveAfter(15, 7); r.playFrom(16, 0, -600) }, measures{
			"wait_p99_s": 0.85 + 0.6, "stall_max_s": 0, "skipped_segments": 0.3,
		}},
		{"a segment cut short by the end", inParts, func(r *Run) { r.leaveAfter(19, 8) }, measures{"wait_p99_s": 0.25, "skipped_segments": 0}},
		{"stalls 9 parts apart are one", inParts, func(r *Run) { r.playFrom(1, 5, 600); r.playFrom(2, 4, 600) }, measures{"long_stalls": 1}},
		{"stalls 10 parts apart are two", inParts, func(r *Run) { r.playFrom(1, 5, 600); r.playFrom(2, 5, 600) }, measures{"long_stalls": 0}},
		{"no stall counts twice", inParts, func(r *Run) { r.playFrom(1, 5, 1100); r.playFrom(1, 6, 100) }, measures{"long_stalls": 1}},
		{"a long start-up", inParts, func(r *Run) { r.playFrom(0, 0, 1800) }, measures{"long_starts": 1, "long_stalls": 0}},
		{"the runner dates filming", inParts, func(r *Run) { r.starts[0].Filming["main"] -= 0.5 }, measures{"live_delay_p50_s": 3}},
		{"a prompter part dates it", inParts, func(r *Run) { r.parts[100].T -= 0.1 }, measures{"live_delay_p50_s": 2.6}},
		{"a part's end is padded", inParts, func(r *Run) { r.parts[0].Bytes += 64 }, nil},
		{"a replay ends with its last part", asReplay, func(r *Run) { r.playFrom(14, 9, 300) }, measures{"wait_p99_s": 0.55, "stall_share": 0.3 / 30.55}},
		{"a stall excuses an old request", asReplay, func(r *Run) { r.askEarlier(4, 8000); r.playFrom(4, 0, 2500) }, measures{"long_stalls": 1}},
	} {
		r := c.from(t)
		c.change(r)
		v := r.Judge()
		if !v.Held() {
			t.Errorf("%s: %+v", c.name, v.Promises)
		}
		for name, want := range c.want {
			if got, ok := v.Measures[name]; !ok || math.Abs(got-want) > 1e-9 {
				t.Errorf("%s: %s is %v, want %v", c.name, name, got, want)
			}
		}
	}
}

func TestEachBreachOfPartsIsCaught(t *testing.T) {
	for _, c := range []struct {
		promise int
		rule    string
		from    func(testing.TB) *Run
		spoil   func(r *Run)
	}{
		{integrity, "length and digest", inParts, func(r *Run) { r.segments[19].Parts = r.segments[19].Parts[:8] }},
		{integrity, "length and digest", inParts, func(r *Run) { r.leaveAfter(19, 8); r.segments[19].SHA256 = partsDigest(19, 2, 7) }},
		{integrity, "length and digest", inParts, func(r *Run) { r.leaveAfter(19, 8); r.parts = nil }},
		{integrity, "origins agree", inParts, func(r *Run) { r.parts = append(r.parts, r.parts[0]); r.parts[0].SHA256 = digest(99, 0) }},
		{service, "steady wait", inParts, func(r *Run) { r.playFrom(15, 5, 1050) }},
		{service, "steady wait", inParts, func(r *Run) { r.spaceParts(15, 310) }},
		{service, "steady wait", inParts, func(r *Run) { r.leaveAfter(15, 4) }},
		{service, "steady wait", asReplay, func(r *Run) { r.leaveAfter(14, 9) }},
		{fairPlay, "fit the scenario", inParts, func(r *Run) { r.parts[0].Part = 10 }},
		{fairPlay, "fit the scenario", inParts, func(r *Run) { r.segments[1].Parts = append(r.segments[1].Parts, record.PartTimes{}) }},
		{fairPlay, "has its size", inParts, func(r *Run) { r.parts[0].Bytes += 65 }},
		{fairPlay, "content of its own", inParts, func(r *Run) { r.parts[0].SHA256 = r.parts[1].SHA256 }},
		{fairPlay, "runner dates", inParts, func(r *Run) { r.starts[0].Filming = nil }},
		{fairPlay, "as it is filmed", inParts, func(r *Run) { r.starts[0].Filming["main"] -= 1.1 }},
		{fairPlay, "as it is filmed", inParts, func(r *Run) { r.parts[27].T = -0.1 }}, // due at 0.2 s
		{fairPlay, "once it is ready", asReplay, func(r *Run) { r.Scenario.Feeds[0].ReadyS = 0.05 }},
		{fairPlay, "writes nothing", inParts, func(r *Run) { r.parts[330].Node = "L2" }},
		{fairPlay, "done before it plays", inParts, func(r *Run) { r.segments[3].Parts[4][0] = 1052 }},
		{fairPlay, "done before it plays", inParts, func(r *Run) { r.segments[3].Parts[4][0] = -1 }},
		{fairPlay, "done before it plays", inParts, func(r *Run) { r.publishLater(3, 0.7) }},
		{fairPlay, "6 s at most", inParts, func(r *Run) { r.playFrom(0, 5, 6000) }},
		{fairPlay, "at most 10 s", asReplay, func(r *Run) { r.askEarlier(7, 10_100) }},
		{fairPlay, "one after another", inParts, func(r *Run) { r.spaceParts(3, 180) }},
		{fairPlay, "one after another", inParts, func(r *Run) { r.playFrom(3, 0, -20) }},
		{fairPlay, "one after another", asReplay, func(r *Run) { r.spaceParts(3, 198) }},
		{fairPlay, "replay plays in order", asReplay, func(r *Run) { r.leaveAfter(3, 9) }},
		{fairPlay, "replay plays in order", asReplay, func(r *Run) { r.segments = r.segments[1:] }},
		{fairPlay, "two newest", inParts, func(r *Run) { r.publishLater(2, -4.3) }},
		{fairPlay, "run of parts", inParts, func(r *Run) { r.segments[3].Parts[0][0] = 4 }},
		{fairPlay, "run of parts", inParts, func(r *Run) { // the second half is done at 6.5 s, and no clock had it published earlier
			r.publishLater(3, 0.599)
			for i := range r.parts {
				if p := &r.parts[i]; p.Seq == 3 && p.Part >= 5 {
					p.T = 6.599
				}
			}
			for part := 5; part < scenario.Parts; part++ {
				r.segments[3].Parts[part][0] = 250
			}
		}},
		{fairPlay, "round trip", inParts, func(r *Run) { r.starts[0].Delayed = true }},
	} {
		r := c.from(t)
		c.spoil(r)
		wantBreach(t, r.Judge(), c.promise, c.rule)
	}
}

func TestPartsAreToldAndDrawnAsTheyPlayed(t *testing.T) {
	r := inParts(t)
	r.playFrom(15, 4, 300)
	r.leaveAfter(17, 8)
	dir, _ := r.save(t)
	loaded, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	v := loaded.Judge()
	if !v.Held() {
		t.Errorf("%+v", v.Promises)
	}
	var story strings.Builder
	v.PrintSlowest(&story, 1)
	for _, want := range []string{"stalled at 31.300 s for 0.300 s", "30.410 (690)  30.430 (1170)", "skipped 0.4 s"} {
		if !strings.Contains(story.String(), want) {
			t.Errorf("the story leaves out %q:\n%s", want, &story)
		}
	}
	second := v.Timeline()[31]
	if got := []float64{second.Waiting, second.PlayedKbps}; !slices.EqualFunc(got, []float64{0.3, 100 * math.Pow(4, 0.7)}, near) {
		t.Errorf("the second of the stall has %+v", second)
	}
}

// The origins are sure to hold 26 s, and the last segment that the viewing played was filmed at 0 s.
func TestOnlySlowMotionThatHasLeftTheWindowMayJump(t *testing.T) {
	v := &Verdict{s: inParts(t).Scenario, filming: map[string]float64{"main": 0}}
	for _, c := range []struct {
		speed, playsS float64
		may           bool
	}{{0.5, 27, true}, {0.5, 25, false}, {1, 27, false}} {
		w := &viewing{segments: []*segment{{Feed: "main"}}}
		w.Feed, w.Speed = v.s.Feeds[0], c.speed
		if may := v.overtaken(w, &segment{Played: c.playsS}); may != c.may {
			t.Errorf("at speed %v and %v s behind, it may jump: %v", c.speed, c.playsS, may)
		}
	}
}
