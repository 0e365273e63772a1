package cut

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// take has some whole seqs, and is seen 60 s after kickOff, when its seq 0 began. Its name is its camera's, and a digit.
func take(name string, seqs ...int) Take {
	end := media.PositionOf(slices.Max(seqs)+1, 0)
	return Take{Camera: name[:len(name)-1], FullName: name, Seqs: seqs, End: end, Silence: end.Until(lastTick), Dates: media.Dates{{Filmed: kickOff}}}
}

func (t Take) but(change func(*Take)) Take { change(&t); return t }

func undated(t *Take) { t.Dates = nil }

// String has each span as take:first+parts, and each lack in seconds after kickOff.
func (d Decision) String() string {
	if d.Err != nil {
		return d.Err.Error()
	}
	var words []string
	for _, s := range slices.Concat(d.Angles...) {
		words = append(words, fmt.Sprintf("%s:%d+%d", s.Feed, s.FirstSeq, s.Parts))
	}
	for _, l := range d.Lacks {
		words = append(words, fmt.Sprintf("[%s %v-%v: %s]", l.Camera, float64(max(0, l.From-kickOff))/1000, float64(max(0, l.To-kickOff))/1000, l.Why))
	}
	if d.Wait {
		words = append(words, "waits")
	}
	return strings.Join(words, " ")
}

func TestTheLastEightSecondsAfterEachFaultOfTheLead(t *testing.T) {
	side := take("side1", 25, 26, 27, 28, 29)
	for name, c := range map[string]struct {
		origin Origin
		want   string
	}{
		"none":   {Origin{take("main1", 25, 26, 27, 28, 29), side}, "main1:26+40 side1:26+40"},
		"a hole": {Origin{take("main1", 25, 26, 29), side}, "main1:26+10 main1:29+10 side1:26+40 [main 54-58: that video did not reach the origins]"},
		"a restart in the middle of a seq": {
			Origin{take("main2", 29), take("main1", 26).but(func(t *Take) { t.End += 4 }), side},
			"main1:26+14 main2:29+10 side1:26+40 [main 54.8-58: its encoder restarted]",
		},
		"a drop": {
			Origin{take("main1", 26, 27, 28, 29).but(func(t *Take) { t.Partial = map[int]int{27: 3} }), side},
			"main1:26+40 side1:26+40 [main 54.6-56: it was off the air]",
		},
		"a hole that a standby fills": {Origin{take("main2", 26, 29), take("main1", 26, 27, 28, 29)}, "main2:26+10 main1:27+20 main2:29+10"},
		"a short window":              {Origin{take("main1", 29), side}, "main1:29+10 side1:26+40 [main 52.1-58: the origins hold nothing older]"},
		"a stall":                     {Origin{take("main1", 25, 26, 27, 28), side}, "main1:26+30 side1:26+40 [main 58-60: that video had not arrived yet] waits"},
		"a death during the play":     {Origin{take("main1", 23, 24, 25, 26), side}, "main1:26+10 side1:26+40 [main 54-60: it was off the air]"},
		"a death before it":           {Origin{take("main1", 1, 2, 3, 4), side}, "side1:26+40 [main 52-60: it was off the air]"},
		"the only camera's death":     {Origin{take("main1", 1, 2, 3, 4)}, "main has been off the air for 50s, and no other camera that was asked for has the play"},
		"a restart before its date was final": {
			Origin{take("main2", 29), take("main1", 26).but(func(t *Take) { t.FinalAt = 30 })},
			"main1:26+10 main2:29+10 [main 54-58: its encoder restarted] [main 52.1-54: " + string(Provisional) + "]",
		},
		"no dates, and a hole":    {Origin{take("main1", 25, 26, 29).but(undated), side}, "main1:26+10 main1:29+10 [main 0-0: that video did not reach the origins]"},
		"no dates, and a restart": {Origin{take("main2", 29).but(undated), take("main1", 24, 25, 26).but(undated)}, "main1:26+10 main2:29+10 [main 0-0: its encoder restarted]"},
		"no dates, and a death":   {Origin{take("main1", 1, 2).but(undated), side}, "side1:26+40 [main 52-60: it was off the air]"},
		"no dates, and no other":  {Origin{take("main1", 1, 2).but(undated)}, "main has been off the air for 54s, and no other camera that was asked for has the play"},
	} {
		if got := (&Cutter{Request: Request{Feed: "main", Seconds: 8}}).Look([]Origin{c.origin}, 0).String(); got != c.want {
			t.Errorf("after %s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestACutDoesNotLoseItsStartWhileItWaitsForALateAngle(t *testing.T) {
	c := &Cutter{Request: Request{Feed: "main", From: kickOff + 52_000, To: kickOff + 60_000}}
	side := take("side1", 26, 27, 28)
	if d := c.Look([]Origin{{take("main1", 26, 27, 28, 29), side}}, 0); !d.Wait {
		t.Fatalf("at first: %v", d)
	}
	const want = "main1:26+40 side1:26+30 [side 58-60: that video had not arrived yet]"
	if d := c.Look([]Origin{{take("main1", 27, 28, 29, 30), side}}, time.Second); d.String() != want {
		t.Errorf("once the window has moved: %v", d)
	}
}

func TestACutWaitsForOriginsToCopyWhatEachLacks(t *testing.T) {
	c := &Cutter{Request: Request{Feed: "main", Seconds: 8}}
	apart := []Origin{{take("main1", 29)}, {take("main1", 26, 27, 28)}}
	const want = "main1:26+30 [main 58-60: " + string(Apart) + "]"
	if first, last := c.Look(apart, 0), c.Look(apart, arrivalTime); first.String() != want+" waits" || last.String() != want {
		t.Errorf("at first %v, and at last %v", first, last)
	}
}

// The lead died 14 s after kickOff and returned at 56 s. It drops again while the cut waits for its date, or just before the cut.
func TestALeadThatLosesItsDateGivesNoOldFootageAndCostsNoAngle(t *testing.T) {
	side := take("side1", 25, 26, 27, 28, 29)
	lead := func(returned media.Instant) Take {
		return take("main1", 3, 4, 5, 6, 7, 8).but(func(t *Take) {
			t.Silence, t.FinalAt, t.Dates = 0, 11, append(t.Dates, media.Date{Seq: 7, Filmed: returned})
		})
	}
	for _, first := range []media.Instant{kickOff + 56_000, media.Undated} {
		c := &Cutter{Request: Request{Feed: "main", Seconds: 8}}
		c.Look([]Origin{{lead(first), side}}, 0)
		const want = "main1:7+20 side1:26+40 [main 52-60: " + string(Undated) + "]"
		if got := c.Look([]Origin{{lead(media.Undated), side}}, time.Second).String(); got != want {
			t.Errorf("got %s", got)
		}
	}
}

// The lead's newest picture has only just arrived, and is 4 s old.
func TestALatePictureIsNotTakenForNow(t *testing.T) {
	const now = kickOff + 60_000
	late := func(name string) Take { return take(name, 24, 25, 26, 27).but(func(t *Take) { t.Silence = 0 }) }
	prompt := func(name string) Take { return take(name, 24, 25, 26, 27, 28, 29) }
	for name, c := range map[string]struct {
		Request
		side Take
		want string
	}{
		"another camera shows it":      {Request{From: now - 8000}, prompt("side1"), "main1:26+40 side1:26+40"},
		"so too by seconds":            {Request{Seconds: 8}, prompt("side1"), "main1:26+40 side1:26+40"},
		"only the clock shows it":      {Request{From: now - 8000, Asked: now}, late("side1"), "main1:26+40 side1:26+40"},
		"which cannot cost the start":  {Request{Seconds: 8, Asked: now}, late("side1"), "main1:24+60 side1:24+60"},
		"nor count if it is far ahead": {Request{Seconds: 8, Asked: now + 3_600_000}, late("side1"), "main1:24+40 side1:24+40"},
	} {
		c.Feed = "main"
		cutter := &Cutter{Request: c.Request}
		cutter.Look([]Origin{{late("main1"), c.side}}, 0)
		if got := cutter.Look([]Origin{{prompt("main1"), prompt("side1")}}, time.Second).String(); got != c.want {
			t.Errorf("%s:\n got %s\nwant %s", name, got, c.want)
		}
	}
}

func TestACutThatStoodStillGoesByWhatIsLeft(t *testing.T) {
	c := &Cutter{Request: Request{Feed: "main", From: kickOff + 52_000, To: kickOff + 60_000}}
	c.Look([]Origin{{take("main1", 26, 27, 28, 29), take("side1", 26, 27, 28)}}, 0)
	const want = "main1:29+10 side1:29+10 [main 52-58: the origins hold nothing older] [side 52-58: the origins hold nothing older]"
	if d := c.Look([]Origin{{take("main1", 29, 30, 31, 32), take("side1", 29, 30, 31, 32)}}, 6*time.Second); d.String() != want {
		t.Errorf("got %v", d)
	}
}

func TestAVenuesCameraThatHasNoTakeLeavesTheLeadToAnother(t *testing.T) {
	origin := Origin{take("net1", 28, 29), take("side1", 25, 26, 27, 28, 29), take("dead1", 1, 2)}
	for inVenue, want := range map[bool]string{true: "side1:26+40 net1:28+20 [main 52.1-60: it was off the air]", false: "there is no feed"} {
		if got := (&Cutter{Request: Request{Feed: "main", InVenue: inVenue, Seconds: 8}}).Look([]Origin{origin}, 0).String(); !strings.HasPrefix(got, want) {
			t.Errorf("got %s\nwant %s", got, want)
		}
	}
}
