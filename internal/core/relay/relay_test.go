package relay_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

const (
	ms, tick = time.Millisecond, 4 * time.Millisecond
	origins  = 2
	start    = time.Minute
)

var ladder = plan.Ladder{40, 80}

// fault is what is wrong with a source.
type fault int

const (
	silent fault = iota + 1
	altersBytes
	altersHeaders
	refuses
	withholds // but answers probes
	dead      // its connections are refused
	cutOff    // from the origins alone
)

// backhaul is relays, and two origins that have all that is filmed. Each hop takes a tick.
type backhaul struct {
	t      *testing.T
	now    time.Duration
	takes  []*relaytest.Take
	told   map[media.ID]media.Position
	relays []*relay.Relay
	faults map[relay.Source]fault
	open   []subscription // at the origins
	asked  map[relay.Source]int
	askers map[int]bool // the links that have asked an origin
	// originsLag is how long the origins take over a part that they have told of.
	originsLag time.Duration
	// The origins do nothing while they are stopped. With no wires, all that they send arrives at once.
	stopped bool
	wires   []*wire
	ladder  plan.Ladder
}

type subscription struct {
	relay.Request
	place int
}

func newBackhaul(t *testing.T, links, maxBytes int, takes ...*relaytest.Take) *backhaul {
	return newBackhaulOf(t, ladder, links, maxBytes, takes...)
}

func newBackhaulOf(t *testing.T, ladder plan.Ladder, links, maxBytes int, takes ...*relaytest.Take) *backhaul {
	b := &backhaul{t: t, ladder: ladder, now: start, takes: takes, told: map[media.ID]media.Position{}, faults: map[relay.Source]fault{}, asked: map[relay.Source]int{}}
	b.askers = map[int]bool{}
	for place := range links {
		b.relays = append(b.relays, relay.New(relay.Config{
			Place: place, Links: links, Origins: origins, Ladder: ladder, Checker: relaytest.Checker{}, MaxBytes: maxBytes,
		}))
	}
	b.run(tick)
	return b
}

func (b *backhaul) take(ref media.Ref) *relaytest.Take {
	return b.takes[slices.IndexFunc(b.takes, func(t *relaytest.Take) bool { return t.ID == ref.ID() })]
}

func (b *backhaul) filmed(ref media.Ref) []*media.Part {
	return b.take(ref).Parts(b.ladder, ref.Seq, ref.Rung)
}

func (b *backhaul) run(span time.Duration) {
	for end := b.now + span; b.now < end; {
		b.now += tick
		if !b.stopped {
			b.runOrigins()
		}
		works := make([]relay.Work, len(b.relays))
		for place, r := range b.relays {
			r.Advance(b.now)
			works[place] = r.Work()
		}
		for place, work := range works {
			b.carryOut(place, work)
		}
	}
}

func (b *backhaul) runOrigins() {
	for _, t := range b.takes {
		for place, r := range b.relays {
			if b.faults[relay.Source{Place: place}] != cutOff {
				relaytest.Tell(r, b.now, b.ladder, t, b.told[t.ID], t.End(b.now))
			}
		}
		b.told[t.ID] = t.End(b.now)
	}
	for i := range b.open {
		s := &b.open[i]
		for end := b.take(s.Ref).End(b.now - b.originsLag); s.From < media.Parts && media.PositionOf(s.Ref.Seq, s.From) < end; s.From++ {
			if part := b.filmed(s.Ref)[s.From]; b.wires != nil {
				b.wires[s.To.Place].queue(s, part)
			} else {
				b.reply(s.To, relay.Reply{To: s.place, Ref: s.Ref, Part: part})
			}
		}
	}
	b.open = slices.DeleteFunc(b.open, func(s subscription) bool { return s.From == media.Parts })
	for _, w := range b.wires {
		w.carry(b)
	}
}

func (b *backhaul) cancel(place int, r relay.Request) {
	if !r.To.Origin {
		b.relays[r.To.Place].Cancelled(place, r.Ref)
		return
	}
	b.open = slices.DeleteFunc(b.open, func(s subscription) bool { return s.place == place && s.To == r.To && s.Ref == r.Ref })
	if b.wires != nil {
		b.wires[r.To.Place].lines[place].queue.Cancel(r.Ref)
	}
}

func (b *backhaul) carryOut(place int, work relay.Work) {
	for _, r := range work.Cancels {
		b.cancel(place, r)
	}
	for _, r := range work.Requests {
		if b.asked[r.To]++; r.To.Origin && b.faults[relay.Source{Place: place}] == cutOff {
			continue
		} else if r.To.Origin {
			b.open, b.askers[place] = append(b.open, subscription{r, place}), true
		} else if b.faults[r.To] == dead {
			b.relays[place].Unsent(b.now, r)
		} else {
			b.relays[r.To.Place].Serve(b.now, place, r.Ref, r.From)
		}
	}
	for _, parent := range work.Probes {
		if b.faults[parent] != silent && b.relays[parent.Place].Working(b.now) {
			b.relays[place].Answered(parent)
		}
	}
	for _, r := range work.Replies {
		if r.Part != nil && !bytes.Equal(r.Part.Video, b.filmed(r.Ref)[r.Part.Index].Video) {
			b.t.Errorf("link %d passes on wrong bytes of %v", place, r.Ref)
		}
		b.reply(relay.Source{Place: place}, r)
	}
}

func (b *backhaul) reply(from relay.Source, r relay.Reply) {
	switch to, fault := b.relays[r.To], b.faults[from]; {
	case fault == silent || fault == withholds:
	case fault == refuses || r.Part == nil:
		to.Refused(b.now, from, r.Ref)
	case fault == altersBytes:
		to.Receive(b.now, from, r.Part.Signed, make([]byte, len(r.Part.Video)))
	case fault == altersHeaders:
		to.Receive(b.now, from, r.Part.Signed[1:], r.Part.Video)
	case b.wires != nil: // a house moves too much to hash it all
		to.Keep(b.now, from, r.Part)
	default:
		to.Receive(b.now, from, r.Part.Signed, r.Part.Video)
	}
}

// held counts the parts of a segment that a link has, all of which must be the true ones.
func (b *backhaul) held(place int, ref media.Ref) int {
	parts, _ := b.relays[place].Parts(b.now, ref)
	for i, part := range parts {
		if !bytes.Equal(part.Video, b.filmed(ref)[i].Video) {
			b.t.Errorf("link %d holds wrong bytes of %v", place, ref)
		}
	}
	return len(parts)
}

func (b *backhaul) askedOfOrigins() int {
	return b.asked[relay.Source{Origin: true}] + b.asked[relay.Source{Origin: true, Place: 1}]
}

func TestOnlyWhatIsWatchedIsFetchedAndOnlyOnce(t *testing.T) {
	t.Parallel()
	var takes []*relaytest.Take
	for i := range 100 {
		takes = append(takes, &relaytest.Take{ID: media.ID{Feed: fmt.Sprint("feed", i), Take: 1}, Length: i % 2 * 8})
	}
	b := newBackhaul(t, 1, 1<<30, takes...)
	if b.run(time.Second); len(b.asked) > 0 {
		t.Fatalf("with nobody watching it asked %v", b.asked)
	}
	ref := takes[7].Ref(3, 1)
	for range 3 {
		b.relays[0].Fetch(b.now, ref)
		b.run(2 * tick)
	}
	if b.askedOfOrigins() != 1 || b.held(0, ref) != media.Parts || b.relays[0].Bytes() != ladder[1].Bytes(plan.SegmentTime) {
		t.Errorf("it asked %v, and holds %d bytes", b.asked, b.relays[0].Bytes())
	}
	if b.run(proto.MostBuffer + 2*plan.Slot); b.relays[0].Bytes() > 0 {
		t.Errorf("it keeps %d bytes that nobody watches", b.relays[0].Bytes())
	}
}

func TestWhatCannotExistIsNotFetched(t *testing.T) {
	t.Parallel()
	camera, goal := relaytest.Live(1, 0, 0), &relaytest.Take{ID: media.ID{Feed: "goal", Take: 2}, Length: 8}
	b := newBackhaul(t, 1, 1<<30, camera, goal)
	for ref, want := range map[media.Ref]bool{
		camera.Ref(31, 0): true, camera.Ref(32, 0): false, camera.Ref(29, 2): false, goal.Ref(7, 1): true, goal.Ref(8, 1): false,
		{Feed: "main", Take: 2}: false,
	} {
		if got := b.relays[0].Fetch(b.now, ref); got != want {
			t.Errorf("%v is fetched: %v", ref, got)
		}
	}
}

func TestALivePartReachesEveryLinkAsItIsFilmedAndNoSourceIsTakenForLate(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	b, ref := newBackhaul(t, 10, 1<<30, camera), camera.Ref(31, 0)
	for _, r := range b.relays {
		r.Fetch(b.now, ref)
	}
	for index := range media.Parts {
		b.run(camera.FilmedAt(media.PositionOf(31, index+1)) + 2*tick - b.now)
		for place := range b.relays {
			if b.held(place, ref) != index+1 {
				t.Fatalf("link %d has %d parts once %d are filmed", place, b.held(place, ref), index+1)
			}
		}
	}
	if b.askedOfOrigins() != 2 {
		t.Errorf("two groups of links asked %v", b.asked)
	}
}

// Each link would find its parent late, and the origins could not send to them all.
func TestOriginsThatAreSlowAreNotAskedByEveryLink(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	b, ref := newBackhaul(t, 150, 1<<30, camera), camera.Ref(30, 0)
	b.originsLag = 300 * ms
	for _, r := range b.relays {
		r.Fetch(b.now, ref)
	}
	b.run(camera.FilmedAt(media.PositionOf(31, 0)) + b.originsLag + 4*tick - b.now)
	if last := len(b.relays) - 1; len(b.askers) != 2 || b.held(last, ref) != media.Parts {
		t.Errorf("%d links asked the origins, and the last has %d parts", len(b.askers), b.held(last, ref))
	}
}

// At 1 s links do ask the origins as well, since they cannot tell this from a slow parent. But they get each part as soon as the tree
// can bring it, and leave the origins again once those are prompt.
func TestOriginsThatAreSlowForLongAreLeftAgainByEveryLink(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{time.Second, 1500 * ms, 3 * time.Second} {
		h := newHouse(t, 60, 3)
		h.play(4 * time.Second)
		h.originsLag = lag
		if p := h.play(8 * time.Second); lag < liveDelay && p.lowestLate > 0 {
			t.Errorf("with origins %v late, fans cannot play", lag)
		}
		h.originsLag = 0
		h.play(8 * time.Second)
		clear(h.askers)
		if p := h.play(4 * time.Second); p.late > 0 || len(h.askers) != 16 {
			t.Errorf("after the origins were %v late, %d links go on asking them", lag, len(h.askers))
		}
	}
}

// The parent sends nothing, or some parts and then nothing, or every part slowly. No fan who has tapped waits for over a second.
func TestAParentThatSaysItIsWorkingIsLeftAfterASecond(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		parts int
		every time.Duration
	}{{0, 0}, {4, tick}, {4, 600 * ms}, {media.Parts, 320 * ms}, {media.Parts, 600 * ms}, {media.Parts, 980 * ms}} {
		camera, parent := relaytest.Live(1, 0, 0), relay.Source{Place: 1}
		b := newBackhaul(t, 2, 1<<30, camera)
		b.faults[parent] = withholds
		b.run(plan.Slot)
		refs, began := []media.Ref{camera.Ref(28, 0), camera.Ref(29, 0)}, b.now // of which one is the other link's stripe
		for _, ref := range refs {
			b.relays[0].Fetch(b.now, ref)
		}
		for sent, held := 0, 0; held < media.Parts; {
			b.run(tick)
			if sent < c.parts && b.now >= began+time.Duration(sent+1)*c.every {
				for _, ref := range refs {
					b.relays[0].Receive(b.now, parent, b.filmed(ref)[sent].Signed, b.filmed(ref)[sent].Video)
				}
				sent++
			}
			held = min(b.held(0, refs[0]), b.held(0, refs[1]))
			if held < media.Parts && b.now >= began+time.Duration(held)*media.PartTime+time.Second+3*tick {
				t.Fatalf("with %+v it has %d parts after %v", c, held, b.now-began)
			}
		}
		if b.asked[parent] != 1 {
			t.Errorf("with %+v it asked %v", c, b.asked)
		}
	}
}

func TestAParentThatSaysItIsWorkingCannotStretchASegment(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{400 * ms, 900 * ms} {
		camera, parent := relaytest.Live(1, 0, 0), relay.Source{Place: 1}
		b := newBackhaul(t, 2, 1<<30, camera)
		b.faults[parent] = withholds
		b.run(plan.Slot)
		for _, ref := range []media.Ref{camera.Ref(28, 0), camera.Ref(29, 0)} {
			began := b.now
			for b.relays[0].Fetch(b.now, ref); b.held(0, ref) < media.Parts; {
				part := b.filmed(ref)[b.held(0, ref)]
				b.run(every)
				b.relays[0].Receive(b.now, parent, part.Signed, part.Video)
			}
			if took := b.now - began; took > plan.SegmentTime+time.Second {
				t.Errorf("with a part every %v, %v took %v", every, ref, took)
			}
		}
	}
}

// The parent holds each part back until the link has turned to an origin, whose own copy then comes a moment too late.
func TestAParentThatJustBeatsTheOriginGetsNoNewSecond(t *testing.T) {
	t.Parallel()
	camera, parent := relaytest.Live(1, 0, 0), relay.Source{Place: 1}
	b := newBackhaul(t, 2, 1<<30, camera)
	b.faults[parent] = withholds
	b.run(plan.Slot)
	for _, ref := range []media.Ref{camera.Ref(28, 0), camera.Ref(29, 0)} { // of which one is the other link's stripe
		began, asked := b.now, b.asked[parent]
		for b.relays[0].Fetch(b.now, ref); b.held(0, ref) < media.Parts; b.run(tick) {
			held := b.held(0, ref)
			if b.now > began+time.Duration(held)*(media.PartTime+2*tick)+time.Second+3*tick {
				t.Fatalf("%v has %d parts after %v", ref, held, b.now-began)
			}
			b.stopped = b.asked[parent] > asked && slices.ContainsFunc(b.open, func(s subscription) bool { return s.place == 0 }) // for a tick
			if b.stopped {
				b.relays[0].Receive(b.now, parent, b.filmed(ref)[held].Signed, b.filmed(ref)[held].Video)
			}
		}
	}
}

// Every link but the first is at fault, and one origin too. A source that has failed is not tried again for a while.
func TestASourceThatIsLateWrongOrRefusingCostsNoPart(t *testing.T) {
	t.Parallel()
	for fault, within := range map[fault]time.Duration{silent: 100 * ms, altersBytes: 30 * ms, altersHeaders: 30 * ms, refuses: 30 * ms} {
		goal := relaytest.Replay(1, 40)
		b := newBackhaul(t, 3, 1<<30, goal)
		for _, source := range []relay.Source{{Place: 1}, {Place: 2}, {Origin: true}} {
			b.faults[source] = fault
		}
		for seq := range 24 {
			b.relays[0].Fetch(b.now, goal.Ref(seq, 0))
			if b.run(within); b.held(0, goal.Ref(seq, 0)) != media.Parts {
				t.Fatalf("fault %d: after %v it has %d parts of seq %d", fault, within, b.held(0, goal.Ref(seq, 0)), seq)
			}
		}
		if fault != refuses && b.asked[relay.Source{Place: 1}] != 1 {
			t.Errorf("fault %d: the sources were asked %v", fault, b.asked)
		}
	}
}

func TestASegmentGoesOnFromWhereItsSourceWasLost(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	b, ref := newBackhaul(t, 1, 1<<30, camera), camera.Ref(30, 0)
	b.relays[0].Fetch(b.now, ref)
	b.run(time.Second)
	lost, held := b.open[0].To, b.held(0, ref)
	b.open = nil
	b.relays[0].Lost(b.now, lost)
	if b.run(tick); len(b.open) != 1 || b.open[0].To == lost || b.open[0].From != held {
		t.Fatalf("with %d parts in hand it asks %+v", held, b.open)
	}
	if b.run(time.Second); b.held(0, ref) != media.Parts {
		t.Errorf("it has %d parts", b.held(0, ref))
	}
}

func TestWhenAllSourcesFailTheyAreAskedGentlyUntilOneIsBack(t *testing.T) {
	t.Parallel()
	for _, fault := range []fault{silent, altersBytes} {
		goal := relaytest.Replay(1, 8)
		b, ref := newBackhaul(t, 1, 1<<30, goal), goal.Ref(0, 0)
		b.faults[relay.Source{Origin: true}], b.faults[relay.Source{Origin: true, Place: 1}] = fault, fault
		b.relays[0].Fetch(b.now, ref)
		if b.run(3 * time.Second); b.askedOfOrigins() > 20 {
			t.Errorf("fault %d: it asked %d times in 3 s", fault, b.askedOfOrigins())
		}
		delete(b.faults, relay.Source{Origin: true, Place: 1})
		if b.run(plan.Slot); b.held(0, ref) != media.Parts {
			t.Errorf("fault %d: a slot after an origin is back it has %d parts", fault, b.held(0, ref))
		}
	}
}

func TestASegmentThatAllRefuseIsGivenUpAndCanBeAskedForAgain(t *testing.T) {
	t.Parallel()
	goal := relaytest.Replay(1, 8)
	b, ref := newBackhaul(t, 1, 1<<30, goal), goal.Ref(0, 0)
	b.faults[relay.Source{Origin: true}], b.faults[relay.Source{Origin: true, Place: 1}] = refuses, refuses
	b.relays[0].Fetch(b.now, ref)
	b.run(time.Second)
	if _, subscribed := b.relays[0].Parts(b.now, ref); subscribed || b.askedOfOrigins() != origins {
		t.Fatalf("it asked %v, and is still subscribed: %v", b.asked, subscribed)
	}
	clear(b.faults)
	b.relays[0].Fetch(b.now, ref)
	if b.run(2 * tick); b.held(0, ref) != media.Parts {
		t.Errorf("it has %d parts", b.held(0, ref))
	}
}

func TestMemoryIsBoundedAndWhatIsInUseStays(t *testing.T) {
	t.Parallel()
	goal, most := relaytest.Replay(1, 40), 5*ladder[1].Bytes(plan.SegmentTime)
	b, watched := newBackhaul(t, 1, most, goal), goal.Ref(0, 1)
	for seq := range goal.Length {
		b.relays[0].Fetch(b.now, goal.Ref(seq, 1))
		if b.run(2 * tick); b.relays[0].Bytes() > most || b.held(0, watched) != media.Parts {
			t.Fatalf("it holds %d bytes of %d, and %d parts of the segment in use", b.relays[0].Bytes(), most, b.held(0, watched))
		}
	}
}

func TestAWithdrawnTakeLeavesTheMemory(t *testing.T) {
	t.Parallel()
	goal := relaytest.Replay(1, 8)
	b := newBackhaul(t, 1, 1<<30, goal)
	r := b.relays[0]
	r.Fetch(b.now, goal.Ref(0, 0))
	b.run(2 * tick)
	goal.Withdrawn = true
	if b.run(plan.Slot + 2*tick); r.Bytes() > 0 || r.Knows(goal.ID) || r.Feed("main").Take != 0 || r.Fetch(b.now, goal.Ref(0, 0)) {
		t.Errorf("it holds %d bytes, and says %+v", r.Bytes(), r.Feed("main"))
	}
}

// Up to 16 links are one link away from an origin at most, and up to 144 two. A hop takes a tick each way.
func TestEveryLinkIsReachedAndTheOriginsLoadIsFlat(t *testing.T) {
	t.Parallel()
	const seqs = 8 // which covers every stripe
	for links, hops := range map[int]time.Duration{1: 1, 3: 2, 9: 2, 16: 2, 67: 3, 144: 3, 150: 4} {
		goal := relaytest.Replay(1, seqs)
		b := newBackhaul(t, links, 1<<30, goal)
		for seq := range seqs {
			for _, r := range b.relays {
				r.Fetch(b.now, goal.Ref(seq, 0))
			}
		}
		b.run((hops + 1) * tick)
		for place, r := range b.relays {
			if r.Bytes() != seqs*ladder[0].Bytes(plan.SegmentTime) || b.asked[relay.Source{Place: place}] > 3*seqs {
				t.Fatalf("link %d of %d holds %d bytes, and was asked %d times", place, links, r.Bytes(), b.asked[relay.Source{Place: place}])
			}
		}
		if b.askedOfOrigins() > 2*seqs {
			t.Errorf("%d links asked the origins %d times for %d segments", links, b.askedOfOrigins(), seqs)
		}
	}
}

func TestACamerasTimeIsThatOfFilmingNotOfHearing(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	o := relaytest.NewOrigin(ladder, camera)
	o.Lag = 3 * time.Second
	o.Supply(time.Minute)
	if feed := o.Relay.Feed("main"); feed.Position(feed.End) != camera.End(time.Minute-o.Lag) || feed.EndAt != time.Minute-o.Lag {
		t.Errorf("it says %+v", feed)
	}
}

// Whatever its sources send first, a link ends with the signed bytes, and passes on no others.
func FuzzSupply(f *testing.F) {
	goal := relaytest.Replay(1, 8)
	ref := goal.Ref(0, 0)
	for _, part := range slices.Concat(goal.Parts(ladder, 0, 0)[:2], goal.Parts(ladder, 0, 1)[:1], goal.Parts(ladder, 1, 0)[:1]) {
		f.Add(proto.Append(nil, &proto.Supplied{Signed: part.Signed, Video: part.Video}))
		f.Add(proto.Append(nil, &proto.Supplied{Signed: part.Signed, Video: part.Video[1:]}))
	}
	f.Add(proto.Append(nil, &proto.Missing{Ref: ref}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		b, from := newBackhaul(t, 2, 1<<30, goal), relay.Source{Origin: true}
		for _, r := range b.relays {
			r.Fetch(b.now, ref)
			_ = proto.Each(frame, func(message proto.Message) error {
				switch m := message.(type) {
				case *proto.Supplied:
					r.Receive(b.now, from, m.Signed, m.Video)
				case *proto.Missing:
					r.Refused(b.now, from, m.Ref)
				}
				return nil
			})
		}
		if b.run(100 * ms); b.held(0, ref) != media.Parts || b.held(1, ref) != media.Parts {
			t.Errorf("the links have %d and %d parts", b.held(0, ref), b.held(1, ref))
		}
	})
}

// One origin is down, and the other hangs while it owes a part. The first is back a second later, with that part.
func TestALinkTurnsAtOnceFromAHungOriginToOneThatHasReturned(t *testing.T) {
	camera := relaytest.Live(1, 0, 0)
	b := newBackhaul(t, 1, 1<<30, camera)
	returning, hung := relay.Source{Origin: true}, relay.Source{Origin: true, Place: 1}
	b.relays[0].Lost(b.now, returning)
	b.relays[0].Fetch(b.now, camera.Ref(camera.End(b.now).Seq()-2, 0))
	b.run(2 * tick)
	b.faults[returning], b.faults[hung] = refuses, silent
	ref := camera.Ref(camera.End(b.now).Seq()-1, 0)
	watch := func(span time.Duration) {
		for end := b.now + span; b.now < end; b.run(tick) {
			b.relays[0].Fetch(b.now, ref)
		}
	}
	watch(time.Second)
	delete(b.faults, returning)
	returned := b.now
	for b.held(0, ref) < media.Parts && b.now < returned+10*time.Second {
		watch(tick)
	}
	if took := b.now - returned; took > time.Second/2 {
		t.Errorf("the link had the segment %v after an origin could give it", took)
	}
}
