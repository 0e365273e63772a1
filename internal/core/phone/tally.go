package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// toldEnded is how many tallies tell of a viewing's end, in case some are lost.
const toldEnded = 3

// tallier counts what the fan has seen, for the report of the night. All of a viewing's time is either played or waited.
type tallier struct {
	session  uint32
	first    int // the number of viewings[0]
	viewings []*tallied
	told     []*tallied // the last before first, whose ends may have gone into a dead connection
	feed     string     // of the last, which a pause may have followed
	rung     plan.Rung  // the last to be played
	sentAt   time.Duration
}

type tallied struct {
	feed   plan.FeedKey
	sought bool
	// It lasts from one time until another, and has its first picture at startsAt. The last two are never until they are known.
	from, startsAt, until time.Duration
	// played is all that was handed to the player, by rung. Of that, ahead has what may not be over.
	played []time.Duration
	ahead  []shown
	// skipped is the live picture that it has left out. Beyond its stalls, that counts as wait too.
	skipped time.Duration
	// By the last tally it had passed so many of those three times, and ends counts the tallies that had it ended.
	passed, ends int
}

type shown struct {
	rung        plan.Rung
	from, until time.Duration
}

// end says by when every viewing so far ends.
func (t *tallier) end(at time.Duration) {
	for _, v := range t.viewings {
		v.until = min(v.until, at)
	}
}

// playsOn says that the player has video until some time. That is later than the parts were due if the fan has slowed them down.
func (t *tallier) playsOn(now, until time.Duration) {
	if len(t.viewings) == 0 || t.viewings[len(t.viewings)-1].until <= now {
		return
	}
	v := t.viewings[len(t.viewings)-1]
	v.until = max(v.until, until)
	from := max(now, v.from)
	for _, s := range v.ahead {
		from = max(from, s.until)
	}
	t.play(now, shown{t.rung, from, until}, 0)
}

func (t *tallier) begin(at time.Duration, feed string, cued bool) {
	sought := cued && feed == t.feed
	t.feed = feed
	t.viewings = append(t.viewings, &tallied{feed: plan.KeyOf(feed), sought: sought, from: at, startsAt: clock.Never, until: clock.Never})
	if len(t.viewings) > plan.MaxTallied {
		t.forget()
	}
}

func (t *tallier) forget() {
	t.told = append(t.told[max(0, len(t.told)+1-plan.MaxTallied):], t.viewings[0])
	t.first, t.viewings = t.first+1, t.viewings[1:]
}

// welcomed has the viewings that have lately ended told once more.
func (t *tallier) welcomed(now time.Duration) {
	for n := len(t.told); n > 0 && len(t.viewings) < plan.MaxTallied && now < t.told[n-1].until+proto.RetoldFor; n-- {
		t.first, t.viewings, t.told = t.first-1, slices.Insert(t.viewings, 0, t.told[n-1]), t.told[:n-1]
	}
}

func (t *tallier) play(now time.Duration, s shown, skipped time.Duration) {
	if s.until <= s.from {
		return
	}
	v := t.viewings[len(t.viewings)-1]
	for int(s.rung) >= len(v.played) {
		v.played = append(v.played, 0)
	}
	t.rung = s.rung
	v.skipped += skipped
	v.played[s.rung] += s.until - s.from
	v.startsAt, v.ahead = min(v.startsAt, s.from), append(slices.DeleteFunc(v.ahead, func(s shown) bool { return s.until <= now }), s)
}

// tally is nil unless one is due.
func (t *tallier) tally(now time.Duration, paths []plan.Path) *proto.Tally {
	due := now >= t.sentAt+proto.TallyEvery
	for _, v := range t.viewings {
		passed := 0
		for _, at := range []time.Duration{v.from, v.startsAt, v.until} {
			if at <= now {
				passed++
			}
		}
		due, v.passed = due || passed != v.passed, passed
	}
	if !due || len(t.viewings) == 0 {
		return nil
	}
	tally := plan.Tally{Session: t.session, First: t.first}
	for _, p := range paths {
		tally.Links = append(tally.Links, p.Link)
	}
	for _, v := range t.viewings {
		if tally.Viewings = append(tally.Viewings, v.at(now)); v.until <= now {
			v.ends++
		}
	}
	for t.sentAt = now; len(t.viewings) > 0 && t.viewings[0].ends >= toldEnded; {
		t.forget()
	}
	return &proto.Tally{Tally: tally}
}

// remind wakes a phone that sends no reports when its next tally is due.
func (t *tallier) remind(c *clock.Clock) {
	if len(t.viewings) > 0 {
		c.Reached(t.sentAt + proto.TallyEvery)
	}
}

func (v *tallied) at(now time.Duration) plan.Viewing {
	told, at := plan.Viewing{Feed: v.feed, Sought: v.sought, Ended: v.until <= now}, max(v.from, min(now, v.until))
	waited := at - v.from
	for rung, played := range v.played {
		for _, s := range v.ahead {
			if int(s.rung) == rung {
				played -= max(0, s.until-max(s.from, at))
			}
		}
		told.PlayedMs, waited = append(told.PlayedMs, millis(played)), waited-played
	}
	start := min(v.startsAt, at) - v.from
	told.WaitedMs, told.StartMs = millis(max(waited, start+v.skipped)), millis(start)
	return told
}

func millis(d time.Duration) int { return int(d.Round(time.Millisecond).Milliseconds()) }
