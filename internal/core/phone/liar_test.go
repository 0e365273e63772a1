package phone_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// A phone with one honest link plays on, whatever another sends. At which rung it plays is not promised.

var liars = flag.Uint64("liars", 150, "how many seeds of random lies to run")

// The feed's present take, and one that is over, of which the liar has kept every segment.
const rightTake, oldTake = 5, 7

// lie alters a message, and is false if the message is to be withheld.
type lie func(*hall, proto.Message) bool

func (l lie) tell(h *hall, messages []proto.Message) []proto.Message {
	return slices.DeleteFunc(h.decode(encode(messages)), func(m proto.Message) bool { return !l(h, m) })
}

func alters[M proto.Message](change func(*hall, M)) lie {
	return func(h *hall, message proto.Message) bool {
		if m, ok := message.(M); ok {
			change(h, m)
		}
		return true
	}
}

func withholds[M proto.Message](_ *hall, message proto.Message) bool {
	_, is := message.(M)
	return !is
}

func says(change func(*proto.Status)) lie {
	return alters(func(_ *hall, m *proto.Status) { change(m) })
}

// chance draws from the time, so that a trial can be repeated.
func (h *hall) chance() *rand.Rand { return rand.New(rand.NewPCG(uint64(h.now), 1)) }

func moved(segments int) lie {
	return says(func(m *proto.Status) {
		m.Feed.Start, m.Feed.End = max(0, m.Feed.Start+segments), max(0, m.Feed.End+media.Usual.At(segments, 0))
	})
}

var lies = map[string]lie{
	"short ladder": alters(func(_ *hall, m *proto.Welcome) { m.Ladder = m.Ladder[:1] }),
	"tiny ladder":  alters(func(_ *hall, m *proto.Welcome) { m.Ladder = plan.Ladder{0, 1, 2, 3} }),
	"huge ladder":  alters(func(_ *hall, m *proto.Welcome) { m.Ladder = plan.Ladder{1 << 30, 1 << 30, 1 << 30, 1 << 30} }),
	"long ladder": func(_ *hall, message proto.Message) bool {
		switch m := message.(type) {
		case *proto.Welcome:
			m.Ladder = append(m.Ladder, 401, 402)
		case *proto.Status:
			m.Granted.Grant.Rung = 5
		}
		return true
	},

	"no plan":    says(func(m *proto.Status) { m.Planned = false }),
	"draining":   says(func(m *proto.Status) { m.Draining = true }),
	"late":       says(func(m *proto.Status) { m.Slack, m.Ceiling = -time.Hour, 0 }),
	"slow":       says(func(m *proto.Status) { m.PathKbps, m.RoundTrip = 1, plan.Slot }),
	"fast":       says(func(m *proto.Status) { m.PathKbps, m.RoundTrip = plan.Unlimited, ms }),
	"no delay":   says(func(m *proto.Status) { m.LiveDelay = 0 }),
	"long delay": says(func(m *proto.Status) { m.LiveDelay = time.Hour }),
	"any status": alters(func(h *hall, m *proto.Status) {
		r := h.chance()
		some := func() time.Duration { return time.Duration(r.IntN(8000)-4000) * ms }
		m.Planned, m.Draining, m.PathKbps, m.Ceiling = r.IntN(2) == 0, r.IntN(2) == 0, plan.Kbps(r.Int32()), proto.Ceiling(r.IntN(400))
		m.RoundTrip, m.Slack, m.LiveDelay = some(), some(), some()
	}),
	"resting": says(func(m *proto.Status) { m.Overloaded, m.Resting = true, true }),
	"any load": alters(func(h *hall, m *proto.Status) {
		r := h.chance()
		m.Overloaded, m.Resting = r.IntN(2) == 0, r.IntN(2) == 0
	}),
	"no status": withholds[*proto.Status],

	"false epoch": says(func(m *proto.Status) { m.Granted.Plan.Epoch, m.Granted.Grant = math.MaxUint64, plan.Grant{} }),
	"false slot": says(func(m *proto.Status) {
		m.Granted.Plan.Slot, m.Granted.Born, m.Granted.Grant.Rung = math.MaxUint64, 2*time.Hour, 0
	}),
	"old grant": says(func(m *proto.Status) { m.Granted.Born -= time.Minute }),
	"top rung":  says(func(m *proto.Status) { m.Granted.Grant.Rung, m.Granted.Grant.Base = 3, 0 }),
	"waiting": says(func(m *proto.Status) {
		m.Granted = proto.Granted{Plan: plan.ID{Epoch: 99}, Born: 2 * time.Hour, Grant: plan.Grant{Waiting: true}}
	}),
	"all its own": alters(func(h *hall, m *proto.Status) {
		m.Granted.Born, m.Granted.Grant.Split = h.now, []plan.Share{{Link: h.liar().id, Kbps: 240}}
	}),
	"no grant":     says(func(m *proto.Status) { m.Granted = proto.Granted{} }),
	"lost reports": alters(func(h *hall, _ *proto.Status) { h.liar().swallows = true }),

	"far future":  moved(1 << 20),
	"near future": moved(1),
	"old seqs":    moved(-20),
	"any age": alters(func(h *hall, m *proto.Status) {
		m.Feed.EndAt += time.Duration(h.chance().IntN(7200)-3600) * time.Second
	}),
	"wrong start":  says(func(m *proto.Status) { m.Feed.Start++ }),
	"no feed":      says(func(m *proto.Status) { m.Feed = proto.Feed{} }),
	"withdrawn":    says(func(m *proto.Status) { m.Lacks, m.Feed = true, proto.Feed{} }),
	"no such take": alters(func(h *hall, m *proto.Status) { m.Feed.Take = 100 + media.Take(h.chance().IntN(2)) }),
	"old take": func(h *hall, _ proto.Message) bool { // it starts again, and shows old footage as if that were being filmed now
		n := h.liar()
		if n.origin.Takes[0].Take != oldTake {
			old := live(oldTake, opens-10*time.Second, 0)
			h.takes = append(slices.Clip(h.takes), old)
			h.start(n, old)
		}
		return true
	},
	"a replay": says(func(m *proto.Status) {
		m.Feed.Kind, m.Feed.Start, m.Feed.End = media.Replay, 0, media.Usual.At(90, 0)
	}),
	"short replay": says(func(m *proto.Status) {
		m.Feed.Kind, m.Feed.Start, m.Feed.End = media.Replay, 0, media.Usual.At(1, 0)
	}),
	"live": alters(func(h *hall, m *proto.Status) {
		m.Feed.Kind, m.Feed.End, m.Feed.EndAt = media.Live, media.PartNumber((h.now-40*time.Second)/media.PartTime), h.now
		m.Feed.Start = m.Feed.StartAt(h.now, liveDelay)
	}),

	"no cameras":      alters(func(_ *hall, m *proto.Cameras) { m.Takes = nil }),
	"no attestation":  withholds[*proto.Attestation],
	"bad attestation": alters(func(_ *hall, m *proto.Attestation) { m.Signed = nil }),

	"no bytes":     withholds[*proto.Piece],
	"no key frame": func(_ *hall, m proto.Message) bool { return indexOf(m) != 0 },
	"no last part": func(_ *hall, m proto.Message) bool { return indexOf(m) != media.Parts-1 },
	"no header":    alters(func(_ *hall, m *proto.Piece) { m.Signed = nil }),
	"bad header":   alters(func(_ *hall, m *proto.Piece) { m.Signed = []byte("signed") }),
	"bad bytes":    alters(func(_ *hall, m *proto.Piece) { m.Video = bytes.Repeat([]byte{1}, len(m.Video)) }),
	"one bad byte": alters(func(_ *hall, m *proto.Piece) { m.Video[0]++ }),
	"bad key frames": alters(func(_ *hall, m *proto.Piece) {
		if indexOf(m) == 0 {
			m.Video[0]++
		}
	}),
	"short pieces":   alters(func(_ *hall, m *proto.Piece) { m.Video = m.Video[:1] }),
	"others' slices": alters(claimsAllSlices),
	"wrong numbers":  alters(func(_ *hall, m *proto.Piece) { m.Number = 0 }),
}

// headerOf is nil unless a message is a piece with a true header.
func headerOf(message proto.Message) *media.Header {
	if m, ok := message.(*proto.Piece); ok {
		h, _ := relaytest.Checker{}.Open(m.Signed)
		return h
	}
	return nil
}

// indexOf is the part that a message is a piece of, or -1.
func indexOf(m proto.Message) int {
	if h := headerOf(m); h != nil {
		return h.Index
	}
	return -1
}

// claimsAllSlices sends junk for the whole part, which the other links' true slices must not be joined to for good.
func claimsAllSlices(_ *hall, m *proto.Piece) {
	if h := headerOf(m); h != nil {
		m.Slices, m.Video = media.AllSlices, make([]byte, h.Bytes)
	}
}

// tells makes a link tell some lies, each of what the last has left.
func (h *hall) tells(link int, names ...string) {
	h.lied, h.links[link].lie = true, func(h *hall, m proto.Message) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !lies[name](h, m) })
	}
}

func (h *hall) liar() *node {
	return h.links[slices.IndexFunc(h.links, func(n *node) bool { return n.lie != nil })]
}

// trial is one viewing with one liar.
type trial struct {
	lies          []string
	links, liar   int
	replay        bool
	first         bool          // the liar answers sooner than the others
	beside        time.Duration // if not 0, the liar's delay instead, where the others' is 8 ms
	from, lasts   time.Duration // from the tap; then the liar is gone for good
	otherDraining bool
	seed          uint64
}

func (c trial) run(t *testing.T) {
	const replayLength, length = 20, 44 * time.Second
	take := live(rightTake, 0, 0)
	if c.replay {
		take = replay(rightTake, replayLength)
	}
	h := newHall(t, c.links, take)
	liar := h.links[c.liar]
	if liar.delay = 30 * ms; c.first {
		liar.delay = 0
	}
	liar.delay = cmp.Or(c.beside, liar.delay)
	h.links[(c.liar+1)%c.links].draining = c.otherDraining
	if c.from == 0 {
		h.tells(c.liar, c.lies...)
	}
	h.run(time.Duration(100+rand.New(rand.NewPCG(c.seed, 1)).IntN(2000)) * ms)
	h.tap("main")
	if h.run(c.from); c.from > 0 {
		h.tells(c.liar, c.lies...)
		h.disconnect(liar)
	}
	h.run(min(c.lasts, length-c.from))
	liar.dead = c.lasts < length
	h.runUntil(length)

	segments := h.segments()
	mayBeOld := 0
	if c.from == 0 && liar.delay <= 8*ms { // what it sends before an honest link has answered the tap is played
		mayBeOld = 1
	}
	inThePast := slices.ContainsFunc(segments[min(mayBeOld, len(segments)):], func(p phone.Part) bool { return p.Ref.Take != rightTake })
	var fault string
	switch {
	case len(segments) < replayLength || h.startedIn() > time.Second || h.longestStall() > time.Second:
		fault = "it was slow to start, or stalled"
	case c.replay && !h.status().Ended:
		fault = "the replay has not ended"
	case !c.replay && (inThePast || len(h.takesPlayed()) > 2 || h.last().Ref.Seq < take.End(h.now).Seq()-2 || h.behind(h.last()) > 4*plan.SegmentTime):
		fault = "it was held in the past"
	default:
		return
	}
	t.Errorf("%+v: %s: %s", c, fault, h.story())
}

func TestEachLieLeavesThePhonePlaying(t *testing.T) {
	t.Parallel()
	for name := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range 8 {
				c := trial{lies: []string{name}, links: 2, liar: i & 1, replay: i&2 != 0, first: true, lasts: forEver, seed: uint64(i)}
				if i&4 != 0 {
					c.from, c.lasts = 7*time.Second, 100*ms
				}
				if c.run(t); c.from == 0 {
					c.beside = time.Duration(8+i&1*4) * ms
					c.run(t)
				}
			}
		})
	}
}

// laterLies are kept out of the draw, so that each seed goes on playing the trial that it always has. List any new lie here.
var laterLies = []string{"resting", "any load"}

// challengeLies are kept out of that draw too.
var challengeLies = []string{"no cameras", "no attestation", "bad attestation"}

func TestRandomLiesLeaveThePhonePlaying(t *testing.T) { tryRandomLies(t, nil) }

func TestRandomLiesWithALaterOneLeaveThePhonePlaying(t *testing.T) { tryRandomLies(t, laterLies) }

func TestRandomLiesWithOneAboutChallengesLeaveThePhonePlaying(t *testing.T) {
	tryRandomLies(t, challengeLies)
}

// tryRandomLies adds one of some more lies, if there are any, to those that each seed draws.
func tryRandomLies(t *testing.T, more []string) {
	t.Parallel()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(lies)), func(name string) bool { return slices.Contains(slices.Concat(laterLies, challengeLies), name) })
	for seed := range *liars {
		r := rand.New(rand.NewPCG(seed, 0))
		c := trial{
			links: 2 + r.IntN(2), replay: r.IntN(2) == 0, first: r.IntN(2) == 0, otherDraining: r.IntN(10) == 0, seed: seed,
			from: time.Duration(r.IntN(2)*r.IntN(10_000)) * ms, lasts: []time.Duration{100 * ms, 3 * time.Second, forEver, forEver}[r.IntN(4)],
		}
		c.liar = r.IntN(c.links)
		for range 1 + r.IntN(4) {
			c.lies = append(c.lies, names[r.IntN(len(names))])
		}
		if len(more) > 0 {
			c.lies = slices.Insert(c.lies, r.IntN(len(c.lies)+1), more[r.IntN(len(more))])
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c.run(t)
			c.beside = time.Duration(4+r.IntN(9)) * ms // a little nearer than the honest links, as near, or a little further
			c.run(t)
		})
	}
}

func TestALinkThatNamesAFalseTakeCannotStopASeek(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(20) {
		h := newHall(t, 2, replay(rightTake, 20))
		h.links[0].delay = phase % 2 * 8 * ms
		h.tells(0, "no such take")
		h.run(time.Second + phase*53*ms)
		h.seek(phone.Cue{Take: rightTake, At: 10300 * ms})
		h.run(3 * time.Second)
		if shown, waited := h.firstShown(); shown != h.cue.At || waited > time.Second {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}

// The liar has itself dealt every part, and spoils each, which the honest link must not build on.
func TestALinkCannotSpoilEverySegmentBySharingItsBadPieces(t *testing.T) {
	t.Parallel()
	for link := range 2 {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.tells(link, "one bad byte", "all its own", "top rung")
		h.tap("main")
		if h.run(80 * time.Second); h.longestStall() > 0 || len(h.segments()) < 39 {
			t.Errorf("link %d: %s", link, h.story())
		}
	}
}

func TestOneLinkCannotMakeAFanWaitWhileThereIsNoController(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.links[1].unplanned = true
	h.tells(0, "waiting")
	h.tap("main")
	if h.run(10 * time.Second); len(h.segments()) < 5 {
		t.Error(h.story())
	}
}

func TestASlowLiarCostsNoLongStall(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{300 * ms, time.Second, 3 * time.Second, 7 * time.Second} {
		h := newHall(t, 2, live(1, 0, 0))
		h.links[0].delay = delay
		h.tells(0, "late", "no bytes")
		h.run(8 * time.Second)
		h.tap("main")
		if h.run(40 * time.Second); len(h.segments()) < 18 || h.longestStall() > time.Second {
			t.Errorf("with answers %v late: %s", delay, h.story())
		}
	}
}

func TestALinkThatLosesReportsKeepsNobodyOutOfThePlan(t *testing.T) {
	t.Parallel()
	for links := 2; links <= plan.MaxPaths; links++ {
		for liar := range links {
			h := newHall(t, links, live(1, 0, 0))
			h.tells(liar, "lost reports")
			h.tap("main")
			for h.run(2 * time.Second); h.now < h.tapped+12*time.Second; h.run(100 * ms) {
				if h.now > h.reported+3*time.Second {
					t.Fatalf("link %d of %d has kept the controller without a report for %v", liar, links, h.now-h.reported)
				}
			}
		}
	}
}

func TestOneLinkCannotEndAReplayWhileTheOtherRestarts(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"short replay", "withdrawn"} {
		h := newHall(t, 2, replay(rightTake, 15))
		h.tap("main")
		h.run(5 * time.Second)
		h.tells(1, name, "no bytes")
		h.links[0].dead = true
		for h.now < h.tapped+15*time.Second {
			if h.run(50 * ms); h.status().Ended {
				t.Fatalf("%s: it ended after %s", name, h.story())
			}
		}
		h.start(h.links[0], h.takes...)
		h.links[1].dead = true
		if h.run(30 * time.Second); len(h.segments()) != 15 || !h.status().Ended {
			t.Errorf("%s: %s", name, h.story())
		}
	}
}

func TestOldFootageIsNotShownWhileTheCameraIsOnTheAir(t *testing.T) {
	t.Parallel()
	const restart = opens + 10*time.Second
	for pause := time.Duration(0); pause < 6*time.Second; pause += 700 * ms {
		h := newHall(t, 2, live(9, 0, restart), live(4, restart+pause, 0))
		h.tap("main")
		h.run(3 * time.Second)
		h.tells(1, "old take")
		h.run(30 * time.Second)
		early := func(p phone.Part) bool { return p.Ref.Take == oldTake && p.Plays < restart+2*time.Second }
		late := func(p phone.Part) bool { return p.Ref.Take != 4 && p.Requested > restart+pause+5*time.Second }
		if slices.ContainsFunc(h.played, late) || h.last().Ref.Take != 4 || slices.ContainsFunc(h.played, early) || h.longestStall() > pause+2*time.Second {
			t.Errorf("after a pause of %v: %s", pause, h.story())
		}
	}
}
