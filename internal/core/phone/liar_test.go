package phone_test

import (
	"bytes"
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
)

var (
	liars = flag.Uint64("liars", 150, "how many seeds of random lies to run")
	aimed = flag.Uint64("aimed", 10, "how many seeds to run of each lie that is aimed at the other links")
)

// The feed's present take, and one that is over, of which the liar has kept every segment.
const rightTake, oldTake = 5, 7

// liar is what a lie can use.
type liar struct {
	*hall
	*rand.Rand
	link *hallLink
}

type lie func(liar, proto.Message) []proto.Message

// alters makes a lie that changes one kind of message.
func alters[M proto.Message](change func(liar, M)) lie {
	return replaces(func(l liar, m M) []proto.Message {
		change(l, m)
		return []proto.Message{m}
	})
}

func replaces[M proto.Message](with func(liar, M) []proto.Message) lie {
	return func(l liar, message proto.Message) []proto.Message {
		if m, ok := message.(M); ok {
			return with(l, m)
		}
		return []proto.Message{message}
	}
}

// all makes one lie of several, each told of what the last has left.
func all(lies []lie) lie {
	return func(l liar, m proto.Message) []proto.Message {
		said := []proto.Message{m}
		for _, lie := range lies {
			var next []proto.Message
			for _, m := range said {
				next = append(next, lie(l, m)...)
			}
			said = next
		}
		return said
	}
}

func withholds[M proto.Message](liar, M) []proto.Message { return nil }

func entries(change func(liar, *media.Entry)) lie {
	return alters(func(l liar, m *proto.Listed) {
		for i := range m.Listing.Entries {
			change(l, &m.Listing.Entries[i])
		}
	})
}

// lists makes a lie that lists a take of the liar's own making.
func lists(f filmed) lie {
	return alters(func(l liar, m *proto.Listed) { m.Listing = f.listing(m.Listing.Feed, l.now) })
}

// atTheLastMoment makes a lie that promises a turn just in time, and then says something else.
func atTheLastMoment(then func(id int) proto.Message) lie {
	return replaces(func(l liar, m *proto.Queued) []proto.Message {
		m.Wait = max(0, l.phone.Status().Buffer-800*milli)
		l.link.open = nil
		l.link.frames = append(l.link.frames, frame{l.now, proto.Append(nil, m)}, frame{l.now + m.Wait, proto.Append(nil, then(m.ID))})
		return nil
	})
}

var lies = map[string]lie{
	"short ladder": alters(func(_ liar, m *proto.Welcome) { m.Ladder = m.Ladder[:1] }),
	"tiny ladder":  alters(func(_ liar, m *proto.Welcome) { m.Ladder = plan.Ladder{0, 1, 2, 3} }),
	"long ladder": func(_ liar, message proto.Message) []proto.Message {
		switch m := message.(type) {
		case *proto.Welcome:
			m.Ladder = append(slices.Clone(m.Ladder), 401, 402)
		case *proto.Granted:
			m.Grant.Rung = 5
		}
		return []proto.Message{message}
	},

	"no plan":  alters(func(_ liar, m *proto.Tick) { m.Planned = false }),
	"draining": alters(func(_ liar, m *proto.Tick) { m.Draining = true }),
	"late":     alters(func(_ liar, m *proto.Tick) { m.Slack, m.Backlog = -time.Hour, time.Hour }),
	"slow":     alters(func(_ liar, m *proto.Tick) { m.SpareKbps, m.PathKbps = 0, 1 }),
	"any tick": alters(func(l liar, m *proto.Tick) {
		some := func() time.Duration { return time.Duration(l.IntN(8000)-4000) * milli }
		*m = proto.Tick{
			Planned: l.IntN(2) == 0, Draining: l.IntN(2) == 0, PathKbps: plan.Kbps(l.Int32()), SpareKbps: plan.Kbps(l.IntN(3000)),
			Backlog: some(), Slack: some(), Next: some(),
		}
	}),

	"false epoch": alters(func(_ liar, m *proto.Granted) { m.Plan.Epoch, m.Grant = math.MaxUint64, plan.Grant{} }),
	"false slot":  alters(func(l liar, m *proto.Granted) { m.Plan.Slot, m.Born, m.Grant.Rung = math.MaxUint64, l.now+time.Hour, 0 }),
	"old grant":   alters(func(_ liar, m *proto.Granted) { m.Born -= time.Minute }),
	"top rung":    alters(func(_ liar, m *proto.Granted) { m.Grant.Rung, m.Grant.Base = 3, 0 }),
	"waiting":     alters(func(_ liar, m *proto.Granted) { m.Plan.Epoch, m.Grant = 99, plan.Grant{Waiting: true} }),
	"all its own": alters(func(l liar, m *proto.Granted) {
		m.Plan.Epoch, m.Grant.Split = 99, []plan.Share{{Link: l.link.id, Kbps: 240}}
	}),
	"no grant":     replaces(withholds[*proto.Granted]),
	"lost reports": alters(func(l liar, _ *proto.Tick) { l.link.swallows = true }),

	"far future":   entries(func(l liar, e *media.Entry) { e.Seq += 1<<40 + int(l.now/milli) }),
	"near future":  entries(func(_ liar, e *media.Entry) { e.Seq++ }),
	"old seqs":     entries(func(_ liar, e *media.Entry) { e.Seq = max(0, e.Seq-20) }),
	"any age":      entries(func(l liar, e *media.Entry) { e.Age = time.Duration(l.IntN(7200)-3600) * time.Second }),
	"huge sizes":   entries(func(_ liar, e *media.Entry) { e.Sizes = []int{20_000, 30 << 20, 30 << 20, 30 << 20} }),
	"tiny sizes":   entries(func(_ liar, e *media.Entry) { e.Sizes = []int{1, 1, 1, 1} }),
	"no listing":   replaces(withholds[*proto.Listed]),
	"withdrawn":    alters(func(_ liar, m *proto.Listed) { m.Listing = media.Listing{Feed: m.Listing.Feed} }),
	"no such take": alters(func(l liar, m *proto.Listed) { m.Listing.Take = 100 + media.Take(l.IntN(2)) }),
	"old take":     lists(filmed{take: oldTake, from: 50 * time.Second, until: forEver}),
	"a replay":     lists(filmed{take: rightTake, length: 90}),
	"short replay": lists(filmed{take: rightTake, length: 1}),
	"live":         lists(filmed{take: rightTake, from: 40 * time.Second, until: forEver}),

	"no pick":    replaces(withholds[*proto.Picked]),
	"wrong pick": alters(func(_ liar, m *proto.Picked) { m.Seq++ }),

	"long wait": alters(func(_ liar, m *proto.Queued) { m.Wait = time.Hour }),
	"any moment now": replaces(func(l liar, m *proto.Chunk) []proto.Message {
		l.link.open.Pieces |= 1 // so that it goes on saying so
		return []proto.Message{&proto.Queued{ID: m.ID}}
	}),
	"puts off":       atTheLastMoment(func(id int) proto.Message { return &proto.Queued{ID: id, Wait: time.Hour} }),
	"refuses late":   atTheLastMoment(func(id int) proto.Message { return &proto.Refused{ID: id, Reason: proto.NoSegment} }),
	"refuses":        replaces(func(_ liar, m *proto.Queued) []proto.Message { return []proto.Message{&proto.Refused{ID: m.ID}} }),
	"no manifest":    replaces(withholds[*proto.Manifest]),
	"bad manifest":   alters(func(_ liar, m *proto.Manifest) { m.Signed[3]++ }),
	"no bytes":       replaces(withholds[*proto.Chunk]),
	"bad bytes":      alters(func(_ liar, m *proto.Chunk) { m.Bytes = bytes.Repeat([]byte{1}, len(m.Bytes)) }),
	"one bad byte":   alters(func(_ liar, m *proto.Chunk) { m.Bytes = []byte{^m.Bytes[0]} }),
	"junk, no bytes": alters(func(_ liar, m *proto.Chunk) { m.Offset, m.Bytes = 30<<20, noise[:20_000] }),
}

// trial is one viewing with one liar.
type trial struct {
	lies          []string
	links, liar   int
	replay        bool
	first         bool          // the liar answers sooner than the others
	from, lasts   time.Duration // from the tap; then the liar is gone for good
	otherDraining bool
	seed          uint64
}

func (c trial) run() error {
	const replayLength, length = 20, 44 * time.Second
	h := newHall(c.links, filmed{take: oldTake, from: -3 * time.Minute}, filmed{take: rightTake, until: forEver})
	if c.replay {
		h.takes = []filmed{{take: rightTake, length: replayLength}}
	}
	l := liar{h, rand.New(rand.NewPCG(c.seed, 1)), h.links[c.liar]}
	if l.link.delay = 30 * milli; c.first {
		l.link.delay = 0
	}
	h.links[(c.liar+1)%c.links].draining = c.otherDraining
	var told []lie
	for _, name := range c.lies {
		told = append(told, lies[name])
	}
	turn := func() {
		l.link.lie = func(m proto.Message) []proto.Message { return all(told)(l, m) }
	}
	if c.from == 0 {
		turn()
	}
	h.run(time.Duration(100+l.IntN(2000)) * milli)
	h.tap("main")
	if h.run(c.from); c.from > 0 {
		turn()
		h.disconnect(l.link)
	}
	h.run(min(c.lasts, length-c.from))
	l.link.dead = c.lasts < length
	h.run(h.tapped + length - h.now)

	until := h.now
	if c.replay {
		until = 0
	}
	// These allowances are those of docs/threat-model.md, under the same conditions.
	mayBeOld := 0
	if c.from == 0 && c.first { // it can have three segments fetched before the right take publishes its next
		mayBeOld = 3
	}
	inThePast := slices.ContainsFunc(h.played[min(mayBeOld, len(h.played)):], func(s phone.Segment) bool { return s.Ref.Take != rightTake })
	mostSpoiled := 1
	if slices.Contains(c.lies, "any tick") || slices.Contains(c.lies, "lost reports") { // it is late at times, or puts off the first grant
		mostSpoiled = 3
	}
	spoiled, outlasts := 0, false
	for _, s := range h.played[min(1, len(h.played)):] { // the first is asked for before there is a grant
		fair, asked := h.grant.Rung, s.Requested-h.tapped
		lying := asked >= c.from && asked-c.from <= c.lasts
		if lying && slices.Contains(c.lies, "late") { // a phone gives up a rung for any link that says that it is running late
			fair--
		}
		if lying && c.otherDraining && c.links == 2 { // and goes by the liar alone while that delivers, since the other is closing
			fair = 0
		}
		if s.Ref.Rung < fair {
			spoiled, outlasts = spoiled+1, outlasts || asked-c.from > c.lasts
		}
	}
	err := h.disorder()
	switch newest := int(h.now / plan.SegmentTime); {
	case err != nil:
	case len(h.played) < replayLength || h.played[0].Plays-h.tapped > time.Second || h.longestStall(until) > time.Second:
		err = fmt.Errorf("it was slow to start, or stalled for %v", h.longestStall(until))
	case c.replay && !h.phone.Status().Ended:
		err = fmt.Errorf("the replay has not ended")
	case !c.replay && (inThePast || len(h.takesPlayed()) > 2 || h.played[len(h.played)-1].Ref.Seq < newest-2):
		err = fmt.Errorf("it was held in the past")
	case spoiled > mostSpoiled || outlasts:
		err = fmt.Errorf("%d segments are under its grant (after the liar had gone: %v)", spoiled, outlasts)
	default:
		return nil
	}
	return fmt.Errorf("%+v: %w: %v", c, err, h.story())
}

// undecidable tells whether no phone could know the truth. A liar that answers the tap first can begin a live viewing at
// the newest segment, which leaves too little time in hand for the higher rungs.
func (c trial) undecidable() bool {
	return c.first && c.from == 0 && !c.replay && slices.Contains(c.lies, "near future")
}

func TestEachLieLeavesThePhonePlaying(t *testing.T) {
	for name := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range 8 {
				c := trial{lies: []string{name}, links: 2, liar: i & 1, replay: i&2 != 0, first: true, lasts: forEver, seed: uint64(i)}
				if i&4 != 0 {
					c.from, c.lasts = 7*time.Second, 100*milli
				}
				if c.undecidable() {
					c.first = false
				}
				if err := c.run(); err != nil {
					t.Error(err)
				}
			}
		})
	}
}

// Each of these once failed, and is too rare for the usual number of seeds to find.
func TestRareLiesLeaveThePhonePlaying(t *testing.T) {
	for _, c := range []trial{
		{lies: []string{"slow", "all its own", "near future"}, links: 3, liar: 2, lasts: forEver, seed: 3302},
		{lies: []string{"junk, no bytes"}, links: 2, liar: 1, from: 5829 * milli, lasts: forEver, otherDraining: true, seed: 1801},
		{lies: []string{"any tick", "draining", "near future", "junk, no bytes"}, links: 3, lasts: forEver, seed: 1132},
		{lies: []string{"draining", "near future", "junk, no bytes"}, links: 2, liar: 1, lasts: forEver, seed: 195},
		{lies: []string{"no plan", "near future", "junk, no bytes"}, links: 3, liar: 2, lasts: forEver, seed: 74},
		{lies: []string{"no plan", "near future", "junk, no bytes"}, links: 3, liar: 1, lasts: forEver, seed: 136},
		{lies: []string{"any tick", "near future", "junk, no bytes"}, links: 2, liar: 1, lasts: forEver, seed: 27},
		{lies: []string{"any tick", "near future", "junk, no bytes"}, links: 3, liar: 1, lasts: forEver, seed: 103},
		{lies: []string{"any tick", "draining", "near future", "junk, no bytes"}, links: 3, lasts: forEver, seed: 45},
		{lies: []string{"long ladder"}, links: 3, first: true, from: 3675 * milli, lasts: forEver, otherDraining: true, seed: 177},
		{lies: []string{"long ladder", "refuses late", "far future"}, links: 2, lasts: forEver, seed: 1324},
	} {
		if err := c.run(); err != nil {
			t.Error(err)
		}
	}
}

// The liar is dealt every piece and sends one wrong byte of each, which the honest link must not build on.
func TestALinkCannotSpoilEverySegmentBySharingItsBadPieces(t *testing.T) {
	for link := range 2 {
		h := newHall(2, filmed{take: rightTake, until: forEver})
		l := liar{hall: h, link: h.links[link]}
		l.link.lie = func(m proto.Message) []proto.Message {
			for _, name := range []string{"one bad byte", "all its own", "top rung"} {
				m = lies[name](l, m)[0]
			}
			return []proto.Message{m}
		}
		h.tap("main")
		h.run(80 * time.Second)
		if h.longestStall(h.now) > 0 || len(h.played) < 39 {
			t.Errorf("link %d: it stalled for %v, and played %v", link, h.longestStall(h.now), h.story())
		}
	}
}

func TestOneLinkCannotMakeAFanWaitWhileThereIsNoController(t *testing.T) {
	h := newHall(2, filmed{take: rightTake, until: forEver})
	h.links[1].unplanned = true
	h.links[0].lie = func(m proto.Message) []proto.Message { return lies["waiting"](liar{}, m) }
	h.tap("main")
	if h.run(10 * time.Second); len(h.played) < 5 {
		t.Errorf("it played %v", h.story())
	}
}

func TestAGrantThatIsTooHighDoesNotPinAPhoneBesideAFullLink(t *testing.T) {
	for _, also := range []string{"slow", "no bytes", "long wait", "refuses"} {
		for i := range 4 {
			h, link := newHall(2, filmed{take: rightTake, until: forEver}), i%2
			h.grant.Rung, h.grant.Base = plan.Rung(1+i/2), plan.Rung(1+i/2)
			h.links[1-link].full = true
			h.links[link].lie = func(m proto.Message) []proto.Message {
				return lies[also](liar{}, lies["top rung"](liar{}, m)[0])
			}
			h.tap("main")
			h.run(80 * time.Second)
			if slices.ContainsFunc(h.played[1:], func(s phone.Segment) bool { return s.Ref.Rung < h.grant.Rung }) || h.longestStall(h.now) > 0 {
				t.Errorf("link %d, %s: it stalled for %v, and played %v", link, also, h.longestStall(h.now), h.story())
			}
		}
	}
}

// The honest path needs most of a second for a segment, so the phone cannot wait to find out what the liar will do.
func TestAPromiseThatALinkNeedNotKeepIsNotCountedOn(t *testing.T) {
	// Bytes that flow end the doubt of a link, so this lie sends one true piece before it puts off the rest.
	onePiece := func() lie {
		sent := map[int]int{}
		return replaces(func(l liar, m *proto.Chunk) []proto.Message {
			if sent[m.ID] += len(m.Bytes); sent[m.ID] > 4000 {
				return lies["puts off"](l, &proto.Queued{ID: m.ID})
			}
			return []proto.Message{m}
		})
	}
	for name, told := range map[string][]lie{
		"it lists nothing":        {lies["no listing"], lies["puts off"]},
		"it grants nothing":       {lies["false slot"], lies["puts off"]},
		"it sends one piece":      {lies["no listing"], onePiece()},
		"it refuses its own rung": {lies["long ladder"], lies["refuses"]},
	} {
		h := newHall(2, filmed{take: rightTake, until: forEver})
		h.links[0].kbps = plan.Kbps(600).Payload()
		h.phone.Move(h.now, []phone.Reach{{Link: 0, SignalKbps: 600}, {Link: 1, SignalKbps: 1700}})
		h.take()
		h.tells(1, all(append(told, lies["all its own"])))
		h.run(time.Second)
		h.tap("main")
		h.run(44 * time.Second)
		if slices.ContainsFunc(h.played[1:], func(s phone.Segment) bool { return s.Ref.Rung < h.grant.Rung }) || h.longestStall(h.now) > 0 {
			t.Errorf("%s: it stalled for %v, and played %v", name, h.longestStall(h.now), h.story())
		}
	}
}

func TestRandomLiesLeaveThePhonePlaying(t *testing.T) {
	t.Parallel()
	names := slices.Sorted(maps.Keys(lies))
	for seed := range *liars {
		r := rand.New(rand.NewPCG(seed, 0))
		c := trial{
			links: 2 + r.IntN(2), replay: r.IntN(2) == 0, first: r.IntN(2) == 0, otherDraining: r.IntN(10) == 0, seed: seed,
			from: time.Duration(r.IntN(2)*r.IntN(10_000)) * milli, lasts: []time.Duration{100 * milli, 3 * time.Second, forEver, forEver}[r.IntN(4)],
		}
		c.liar = r.IntN(c.links)
		for range 1 + r.IntN(4) {
			c.lies = append(c.lies, names[r.IntN(len(names))])
		}
		if c.undecidable() {
			c.first = false
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := c.run(); err != nil {
				t.Error(err)
			}
		})
	}
}

// A link that lists segments early and says that it is draining, or has no plan, is asked for few pieces or none, so it
// is the honest links that fail to bring what it has listed.
func TestAnEarlyListingCostsTheOtherLinksNothing(t *testing.T) {
	t.Parallel()
	for _, excuse := range [][]string{{"draining"}, {"any tick"}, {"any tick", "draining"}, {"no plan"}} {
		for links := 2; links <= 3; links++ {
			t.Run(fmt.Sprint(excuse, links), func(t *testing.T) {
				t.Parallel()
				for seed := range *aimed {
					c := trial{
						lies: append(slices.Clone(excuse), "near future", "junk, no bytes"), links: links, liar: int(seed) % links, lasts: forEver, seed: seed,
					}
					if err := c.run(); err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
}
