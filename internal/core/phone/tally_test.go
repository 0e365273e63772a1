package phone_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// tallied keeps the last that the phone has told of each viewing, and how often it told of its end.
func (h *hall) tallied() (viewings map[int]plan.Viewing, ends map[int]int) {
	viewings, ends = map[int]plan.Viewing{}, map[int]int{}
	h.watch = func(work phone.Work) {
		for _, send := range work.Sends {
			for _, message := range send.Messages {
				m, ok := message.(*proto.Tally)
				for i := 0; ok && i < len(m.Tally.Viewings); i++ {
					if viewings[m.Tally.First+i] = m.Tally.Viewings[i]; m.Tally.Viewings[i].Ended {
						ends[m.Tally.First+i]++
					}
				}
			}
		}
	}
	return viewings, ends
}

// seen is what the fan has had of the viewing by now.
func (h *hall) seen() plan.Viewing {
	_, stalls := h.stalls()
	played := make([]time.Duration, h.grant.Rung+1)
	for _, p := range h.played {
		played[p.Rung] += max(0, min(h.endOf(p), h.now)-p.Plays)
	}
	v := plan.Viewing{Feed: plan.KeyOf("main"), Ended: true, StartMs: int(h.startedIn() / ms), WaitedMs: int((h.startedIn() + stalls) / ms)}
	for _, span := range played {
		v.PlayedMs = append(v.PlayedMs, int(span/ms))
	}
	return v
}

func TestTalliesAddUpToWhatTheFanSaw(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	told, ends := h.tallied()
	h.tap("main")
	h.run(3 * time.Second)
	h.links[0].paused = true
	h.run(7 * time.Second)
	h.links[0].paused = false
	h.run(3100 * ms)
	want := map[int]plan.Viewing{0: h.seen()} // cut short, with video in hand
	h.tapped, h.played, h.cue = h.now, nil, phone.Cue{Take: 1, At: 12 * time.Second}
	h.phone.Seek(h.now, "main", h.cue)
	h.work()
	h.run(20 * time.Second)
	sought := h.seen() // played out
	sought.Sought = true
	if want[1] = sought; !reflect.DeepEqual(told, want) || want[0].WaitedMs < 1000 || ends[0] != 3 {
		t.Errorf("it told of %+v, and of their ends %v times, and the fan saw %+v", told, ends, want)
	}
}

func TestLivePictureThatIsSkippedCountsAsWait(t *testing.T) {
	t.Parallel()
	camera := live(1, 0, 0)
	camera.Lost = []int{30}
	h := newHall(t, 1, camera)
	told, _ := h.tallied()
	h.run(5 * time.Second)
	h.seek(phone.Cue{Take: 1, At: 58 * time.Second, Live: true})
	h.run(8 * time.Second)
	if _, stalls := h.stalls(); stalls > time.Second || told[0].WaitedMs != told[0].StartMs+int(max(leftOut(h.played), plan.SegmentTime)/ms) {
		t.Errorf("it told of %+v, after %s", told, h.story())
	}
}

// The page slows down what it has in hand, and has the phone go on from there.
func TestSlowingDownIsNoWait(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	told, _ := h.tallied()
	h.tap("main")
	h.run(3 * time.Second)
	want := h.seen().WaitedMs
	h.tapped, h.played, h.cue = h.now, nil, phone.Cue{Take: 1, At: 4 * time.Second, Speed: plan.QuarterSpeed, In: 16 * time.Second}
	h.phone.Seek(h.now, "main", h.cue)
	h.work()
	h.run(20 * time.Second)
	if !told[0].Ended || told[0].WaitedMs != want {
		t.Errorf("it told of %+v, and the fan waited %d ms", told[0], want)
	}
}

// The page's button goes to a quarter by way of a half.
func TestSlowingDownTwiceIsNoWait(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	told, _ := h.tallied()
	h.tap("main")
	h.run(3 * time.Second)
	for _, cue := range []phone.Cue{{Speed: plan.HalfSpeed, In: 8 * time.Second}, {Speed: plan.QuarterSpeed, In: 14 * time.Second}} {
		cue.Take, cue.At = 1, 4*time.Second
		h.tapped, h.played, h.cue = h.now, nil, cue
		h.phone.Seek(h.now, "main", cue)
		h.work()
		h.run(time.Second)
	}
	h.run(20 * time.Second)
	if !told[1].Ended || told[1].WaitedMs != 0 {
		t.Errorf("it told of %+v, and the fan did not wait", told[1])
	}
}

// Such a phone gives up its place, and so stops reporting, as soon as it has the last part.
func TestTheEndOfAReplayOnTheLowestRungIsTallied(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 10))
	h.grant.Rung = 0
	told, ends := h.tallied()
	h.tap("main")
	h.run(30 * time.Second)
	if !reflect.DeepEqual(told[0], h.seen()) || ends[0] != 3 {
		t.Errorf("it told of %+v, and of its end %d times, and the fan saw %+v", told[0], ends[0], h.seen())
	}
}

func TestSlowMotionAtAReplaysEndIsTallied(t *testing.T) {
	t.Parallel()
	h := newHall(t, 1, replay(1, 4))
	told, _ := h.tallied()
	h.tap("main")
	h.run(7 * time.Second)
	h.phone.Seek(h.now, "main", phone.Cue{Take: 1, At: 8 * time.Second, Speed: plan.QuarterSpeed, In: 4 * time.Second})
	h.work()
	h.run(10 * time.Second)
	lasted := told[0].WaitedMs
	for _, played := range told[0].PlayedMs {
		lasted += played
	}
	if len(told) != 1 || !told[0].Ended || told[0].WaitedMs != told[0].StartMs || lasted != 11_000 {
		t.Errorf("it told of %+v, and the fan watched for 11 s", told)
	}
	h.tap("main")
	if h.run(time.Second); h.played[0].Viewing != 3 {
		t.Errorf("the third call's parts carry %d", h.played[0].Viewing)
	}
}
