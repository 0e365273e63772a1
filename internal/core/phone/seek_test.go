package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

func (h *hall) seek(cue phone.Cue) {
	h.tapped, h.played, h.cue = h.now, nil, cue
	h.phone.Seek(h.now, "main", cue)
	h.work()
}

// firstShown is the media time of the first picture since the tap, and how long that took.
func (h *hall) firstShown() (at, waited time.Duration) {
	i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Skip < media.PartTime })
	if i < 0 {
		h.t.Helper()
		h.t.Fatal("it has shown nothing")
	}
	return media.Position(0).Until(h.played[i].Position()) + h.played[i].Skip, h.played[i].Plays - h.tapped
}

// watching is a hall whose fan has watched a take for long enough to have a grant.
func watching(t *testing.T, take *relaytest.Take) *hall {
	h := newHall(t, 2, take)
	h.tap("main")
	h.run(4 * time.Second)
	return h
}

func TestASeekStartsAtItsPointAndPlaysAtItsSpeed(t *testing.T) {
	t.Parallel()
	for _, take := range []*relaytest.Take{replay(1, 40), live(1, 0, 0)} {
		for speed := range plan.QuarterSpeed + 1 {
			for _, at := range []time.Duration{50 * time.Second, 50*time.Second + 70*ms, 51*time.Second + 999*ms} {
				h := watching(t, take)
				h.seek(phone.Cue{Take: 1, At: at, Speed: speed})
				h.run(12 * time.Second)
				shown, waited := h.firstShown()
				played := h.phone.Showing(h.now).At - at
				_, stalled := h.stalls()
				if off := speed.Stretch(played) - (h.now - h.tapped - stalled - h.startedIn()); shown != at || waited > 150*ms || stalled > 150*ms || off.Abs() > ms {
					t.Errorf("to %v at speed %d: it showed %v after %v, and played %v, with %s", at, speed, shown, waited, played, h.story())
				}
				if last := h.reports[len(h.reports)-1]; last.Speed != speed || h.last().Rung != h.grant.Rung {
					t.Errorf("at speed %d it reports %d, and played %s", speed, last.Speed, h.story())
				}
			}
		}
	}
}

func TestASeekToAKeyFrameIsAsQuickAsATap(t *testing.T) {
	t.Parallel()
	tapped, sought := watching(t, replay(1, 40)), watching(t, replay(1, 40))
	tapped.tap("main")
	sought.seek(phone.Cue{Take: 1, At: 30 * time.Second})
	tapped.run(time.Second)
	sought.run(time.Second)
	if sought.startedIn() > tapped.startedIn() || sought.played[0].Rung != tapped.played[0].Rung {
		t.Errorf("the seek had %s, and the tap %s", sought.story(), tapped.story())
	}
}

func TestASeekThatThePlayerCanWaitForHasTheGrantedRung(t *testing.T) {
	t.Parallel()
	h := watching(t, replay(1, 40))
	h.seek(phone.Cue{Take: 1, At: 6 * time.Second, Speed: plan.QuarterSpeed, In: 3 * time.Second})
	if h.run(4 * time.Second); h.startedIn() != h.cue.In || h.played[0].Rung != h.grant.Rung {
		t.Error(h.story())
	}
}

func TestOnlyALiveSeekCatchesUpAndCountsAsBehind(t *testing.T) {
	t.Parallel()
	for isLive, want := range map[bool]time.Duration{true: liveDelay, false: 5900 * ms} {
		h := watching(t, live(1, 0, 0))
		h.seek(phone.Cue{Take: 1, At: h.now - 5900*ms, Live: isLive})
		counted := 0
		for range 250 {
			h.run(200 * ms)
			counted += h.links[0].core.Batch(h.now).Status.Behind.Phones
		}
		if shown, _ := h.firstShown(); shown != h.cue.At || (h.behind(h.last())-want).Abs() > 200*ms || counted > 0 != isLive {
			t.Errorf("live %v: it is %v behind, was counted %d times, and had %s", isLive, h.behind(h.last()), counted, h.story())
		}
	}
}

func TestASeekOutsideTheWindowGoesToItsEdge(t *testing.T) {
	t.Parallel()
	const window = relaytest.WindowSeqs * plan.SegmentTime
	for at, behind := range map[time.Duration]time.Duration{0: window - plan.SegmentTime, time.Hour: liveDelay} {
		h := watching(t, live(1, 0, 0))
		h.seek(phone.Cue{Take: 1, At: at})
		h.run(6 * time.Second)
		if got := h.behind(h.last()); (got-behind).Abs() > plan.SegmentTime || h.startedIn() > 150*ms || h.longestStall() > 0 {
			t.Errorf("to %v: it is %v behind, and had %s", at, got, h.story())
		}
	}
}

func TestSlowMotionThatFallsOutOfTheWindowSkipsAhead(t *testing.T) {
	t.Parallel()
	h := watching(t, live(1, 0, 0))
	h.seek(phone.Cue{Take: 1, At: h.now - 24*time.Second, Speed: plan.QuarterSpeed})
	h.run(time.Minute)
	low := slices.ContainsFunc(h.segments()[2:], func(p phone.Part) bool { return p.Rung < h.grant.Rung-1 })
	if low || h.longestStall() > 200*ms || h.behind(h.last()) > (relaytest.WindowSeqs+6)*plan.SegmentTime {
		t.Error(h.story())
	}
}

func TestAChangeToAStoppedCameraShowsNoOldPictures(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, opens-10*time.Second))
	h.run(time.Second)
	h.seek(phone.Cue{Take: 1, At: h.now - liveDelay, Live: true})
	if h.run(3 * time.Second); len(h.played) > 0 {
		t.Error(h.story())
	}
}

func TestARewoundFanOutlivesALinkAndFollowsANewTake(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, opens+8*time.Second), live(2, opens+9*time.Second, 0))
	h.run(time.Second)
	h.seek(phone.Cue{Take: 1, At: opens - 10*time.Second})
	h.run(3 * time.Second)
	h.links[1].dead = true
	h.run(25 * time.Second)
	old := slices.DeleteFunc(slices.Clone(h.played), func(p phone.Part) bool { return p.Ref.Take != 1 })
	if len(old) != 9*media.Parts || h.last().Ref.Take != 2 || h.longestStall() > 200*ms {
		t.Error(h.story())
	}
}

// The encoder restarts, or a second one that has long been filming takes over.
func TestARewoundFanStaysAsFarBehindInANewTake(t *testing.T) {
	t.Parallel()
	for from, seq := range map[time.Duration]int{opens + 9*time.Second: 0, opens - 11*time.Second: 9} {
		first := live(1, 0, opens+8*time.Second)
		if from < opens {
			first.Order = 1 << 60
		}
		h := newHall(t, 2, first, live(2, from, 0))
		h.run(time.Second)
		h.seek(phone.Cue{Take: 1, At: opens - 16*time.Second})
		h.run(35 * time.Second)
		if i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Ref.Take == 2 }); i < 0 || h.played[i].Ref.Seq != seq {
			t.Error(h.story())
		}
	}
}

func TestAFanWhoRewindsPastARestartPlaysOnFromTheNextTakesStart(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, opens+2*time.Second), live(2, opens+3*time.Second, 0))
	h.run(16 * time.Second)
	h.seek(phone.Cue{Take: 1, At: opens - 4*time.Second})
	h.run(12 * time.Second)
	if i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Ref.Take == 2 }); i < 1 || h.played[i].Ref.Seq != 0 {
		t.Error(h.story())
	}
}

// The wires slow down just as the fan seeks, so the parts before the point take longer than a stall for which a segment is left.
func TestASeekIsNotMovedOnBecauseItsLeadIsSlow(t *testing.T) {
	t.Parallel()
	for _, take := range []*relaytest.Take{replay(1, 40), live(1, 0, 0)} {
		h, at := watching(t, take), 51800*ms
		h.move(50_000, 50_000)
		for _, n := range h.links {
			n.core.Set(link.Settings{Kbps: 250, BookPercent: 98, LiveDelay: liveDelay})
		}
		h.seek(phone.Cue{Take: 1, At: at})
		h.run(6 * time.Second)
		if shown, _ := h.firstShown(); shown != at || h.played[0].Rung == 0 {
			t.Errorf("it showed %v first, and had %s", shown, h.story())
		}
	}
}

// The player has been given two segments at two speeds, as when a viewing has just caught up.
func TestShowingFollowsTheScreenAcrossAChangeOfPace(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(1, 0, 0))
	h.grant.Rung, h.grant.Base = 0, 0
	h.run(1500 * ms)
	h.tap("main")
	for h.run(time.Second); h.now < h.tapped+20*time.Second; h.run(100 * ms) {
		p := h.played[slices.IndexFunc(h.played, func(p phone.Part) bool { return h.now < p.Plays+p.PartTime })]
		want := media.Position(0).Until(p.Position()) + (h.now-p.Plays)*media.PartTime/p.PartTime
		if got := h.phone.Showing(h.now).At; (got - want).Abs() > ms {
			t.Fatalf("at %v it says %v, and the screen has %v", h.now-h.tapped, got, want)
		}
	}
}

// onScreen is the media time that a player shows now, going by the parts that it was given.
func (h *hall) onScreen() (at time.Duration, playing bool) {
	i := slices.IndexFunc(h.played, func(p phone.Part) bool { return p.Plays <= h.now && h.now < h.endOf(p) })
	if i < 0 {
		return 0, false
	}
	p := h.played[i]
	return media.Position(0).Until(p.Position()) + p.Skip + (h.now-p.Plays)*media.PartTime/p.PartTime, true
}

// A replay that is cut ends with its mark's part, so its last segment is short nine times in ten. Pause, a change of speed and a change of angle
// all go on from Showing.
func TestShowingFollowsTheScreenBeforeASegmentThatEndsShort(t *testing.T) {
	t.Parallel()
	for name, short := range map[string]map[int]int{"the replay's last segment": {5: 1}, "one in which the camera dropped": {3: 2}} {
		take := replay(1, 6)
		take.Short = short
		h := newHall(t, 2, take)
		h.run(time.Second)
		h.tap("main")
		var worst, wrongFor time.Duration
		for h.now < h.tapped+12*time.Second {
			h.run(100 * ms)
			if at, playing := h.onScreen(); playing {
				if off := (h.phone.Showing(h.now).At - at).Abs(); off > 100*ms {
					worst, wrongFor = max(worst, off), wrongFor+100*ms
				}
			}
		}
		if worst > 0 {
			t.Errorf("before %s, Showing was up to %v from the screen, for %v", name, worst, wrongFor)
		}
	}
}

// That is where a pause in a replay's last moment, or a change to an angle that is a little shorter, goes on from.
func TestASeekToTheEndOfAReplayEndsAndGivesItsShareBack(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(1, 3))
	h.run(time.Second)
	h.tap("main")
	h.run(7 * time.Second)
	h.seek(h.phone.Showing(h.now))
	h.run(time.Minute)
	if last := h.reports[len(h.reports)-1]; !h.status().Ended || last.Phase != plan.Idle {
		t.Errorf("a minute after a seek to %v of a replay of 6 s: ended is %v, and it holds %+v", h.cue.At, h.status().Ended, h.status().Grant)
	}
}

// The path carries the lower rungs at half speed, though none at full speed.
func TestSlowMotionBeginsNoSegmentAgainThatWouldComeInTime(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, live(rightTake, 0, 0))
	h.move(90)
	h.tap("main")
	h.run(3 * time.Second)
	h.seek(phone.Cue{Take: rightTake, At: 26 * plan.SegmentTime, Speed: plan.HalfSpeed})
	h.run(24 * time.Second)
	wasted := 0
	for _, p := range h.played[1:] {
		wasted += p.Wasted
	}
	if wasted > 0 || h.longestStall() > 100*ms {
		t.Errorf("it wastes %d bytes, after %s", wasted, h.story())
	}
}

// The picture has stood still for so long that a live seek to it is given up. Before another has come, the fan chooses slow motion.
func TestASeekThatHasShownNothingIsStillAtItsPoint(t *testing.T) {
	t.Parallel()
	h := watching(t, live(rightTake, 0, 0))
	still := h.phone.Showing(h.now)
	still.At -= 14 * time.Second
	h.move(40, 40)
	h.seek(still)
	if h.run(700 * ms); len(h.played) > 0 {
		t.Fatal(h.story())
	}
	cue := h.phone.Showing(h.now)
	cue.Speed = plan.HalfSpeed
	h.move(5000, 5000)
	h.seek(cue)
	h.run(2 * time.Second)
	if shown, _ := h.firstShown(); shown != still.At {
		t.Errorf("from %v it went on at %v: %s", still.At, shown, h.story())
	}
}

func TestAChangeOfSpeedIsReportedWithItsSeek(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(5) {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.tap("main")
		h.run(5*time.Second + phase*100*ms)
		told := false
		h.watch = func(w phone.Work) {
			for _, send := range w.Sends {
				report, is := send.Messages[len(send.Messages)-1].(*proto.Report)
				told = told || is && report.Report.Speed == plan.HalfSpeed
			}
		}
		if h.seek(phone.Cue{Take: rightTake, At: 26 * plan.SegmentTime, Speed: plan.HalfSpeed}); !told {
			t.Errorf("at phase %d it is not", phase)
		}
	}
}
