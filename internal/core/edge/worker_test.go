package edge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

const (
	here, there plan.EdgeID = 0, 1
	take        media.Take  = 1
)

var ladder = plan.Ladder{800, 12_000}

func shared(rates ...plan.Kbps) *topology.Topology {
	var links []topology.Link
	for id, kbps := range rates {
		links = append(links, topology.Link{ID: plan.LinkID(id), Kbps: kbps, Edges: []plan.EdgeID{here, there}, Shared: true})
	}
	return topology.New(links...)
}

// bench is one worker that gets a plan every slot, and whose phones take all that they are sent at once.
type bench struct {
	*edge.Worker
	origin  *relaytest.Origin
	senders []plan.EdgeID // by link
	stage   plan.Stage
	now     time.Duration
	slot    uint64
	heard   map[*link.Path][]proto.Message
	slots   map[plan.LinkID]int
}

func newBench(senders ...plan.EdgeID) *bench {
	b := &bench{origin: relaytest.NewOrigin(ladder, relaytest.Replay(take, 60)), senders: senders, heard: map[*link.Path][]proto.Message{}, slots: map[plan.LinkID]int{}}
	settings := edge.Settings{Topology: shared(100_000, 300_000, 100_000), BookPercent: 100, LiveDelay: plan.SegmentTime}
	b.Worker = edge.NewWorker(0, edge.Config{Edge: here, Ladder: ladder, Store: b.origin.Relay}, settings)
	b.run(plan.Slot, link.TickEvery)
	return b
}

func (b *bench) run(span, every time.Duration) {
	for end := b.now + span; b.now < end; {
		if b.now += every; b.now >= time.Duration(b.slot)*plan.Slot {
			b.plan()
		}
		for _, ref := range b.origin.Supply(b.now) {
			b.Grown(b.now, ref)
		}
		ticks := b.Begin(b.now)
		for _, l := range b.Links() {
			for _, p := range l.Polls(b.now) {
				l.Polled(b.now, p, pathrate.Reading{})
			}
			work := l.Advance(b.now, ticks)
			for _, send := range work.Sends {
				b.heard[send.Path] = append(b.heard[send.Path], send.Messages...)
			}
			b.slots[l.ID] += len(work.Slots)
		}
	}
}

// plan grants most of each link that is sent on here to one viewer.
func (b *bench) plan() {
	b.slot++
	orders := &proto.Orders{ID: plan.ID{Epoch: 1, Slot: b.slot}, Born: b.now}
	for i, sender := range b.senders {
		id := plan.LinkID(i)
		if orders.Senders = append(orders.Senders, plan.Sender{Link: id, Edge: sender, Backup: 1 - sender, Stage: b.stage}); sender == here {
			orders.Tables = append(orders.Tables, proto.Table{Link: id, Grants: []plan.Grant{{Viewer: 99, Rung: 1, Split: []plan.Share{{Link: id, Kbps: 90_000}}}}})
		}
	}
	b.Obey(b.now, orders)
	for _, t := range orders.Tables {
		b.Link(b.now, t.Link)
	}
}

func (b *bench) open(on plan.LinkID, viewer plan.ViewerID, greeting ...proto.Message) *link.Path {
	return b.Link(b.now, on).Open(b.now, viewer, &proto.Hello{Stamp: b.now}, nil, greeting...)
}

func (b *bench) statuses() map[plan.LinkID]plan.Status {
	var batch proto.Batch
	b.Report(b.now, &batch, edge.Rosters{})
	all := map[plan.LinkID]plan.Status{}
	for _, l := range batch.Links {
		all[l.Status.Link] = l.Status
	}
	return all
}

func heard[M proto.Message](b *bench, p *link.Path) (all []M) {
	for _, m := range b.heard[p] {
		if m, is := m.(M); is {
			all = append(all, m)
		}
	}
	return all
}

func TestAPhoneThatIsNotWatchingIsToldOfANewSenderAndOfNothingElse(t *testing.T) {
	b := newBench(there)
	p := b.open(0, 1)
	b.run(5*time.Second, link.TickEvery)
	b.senders[0] = here
	b.run(5*time.Second, link.TickEvery)
	told := heard[*proto.Status](b, p)
	if len(told) != 2 || told[0].Placement.Edge != there || told[0].Planned || told[1].Placement.Edge != here || !told[1].Planned {
		t.Errorf("it was told %+v", told)
	}
}

// The phone asks for the rest of one segment of the top rung after another, as if it had begun each elsewhere.
func TestAGuestGivesAPhoneNoMoreThanTheLowestRungNeeds(t *testing.T) {
	for sender, ok := range map[plan.EdgeID]func(plan.Kbps) bool{
		there: func(kbps plan.Kbps) bool { return kbps >= ladder[0] && kbps < 2*ladder[0] },
		here:  func(kbps plan.Kbps) bool { return kbps > 3*ladder[0] },
	} {
		b := newBench(sender)
		p := b.open(0, 1)
		const segments = 20
		for seq := range segments {
			wish := proto.Wish{Seq: seq, Rung: 1, Plays: b.now}
			for i := 1; i < media.Parts; i++ {
				wish.Slices[i] = media.AllSlices
			}
			b.origin.Relay.Fetch(b.now, media.ID{Feed: "main", Take: take}.Ref(seq, 1))
			_ = b.Link(b.now, 0).Receive(b.now, p, &proto.Subscription{Stamp: b.now, Feed: "main", Take: take, PartTime: media.PartTime, Wishes: []proto.Wish{wish}})
			b.run(plan.SegmentTime, link.TickEvery)
		}
		bytes := 0
		for _, piece := range heard[*proto.Piece](b, p) {
			bytes += len(piece.Video)
		}
		if kbps := plan.RateOf(bytes, segments*plan.SegmentTime); !ok(kbps) {
			t.Errorf("with edge %d as the sender it got %d kbit/s", sender, kbps)
		}
	}
}

func TestALinkThatHasPartedSendsNoVideoAndTellsNoGrant(t *testing.T) {
	b := newBench(here)
	p := b.open(0, 99)
	b.stage = plan.Final
	b.run(plan.Slot, link.TickEvery)
	b.stage, b.senders[0] = plan.Steady, there
	b.run(plan.Final.GrantLife(), link.TickEvery)
	clear(b.heard)
	wish := proto.Wish{Plays: b.now, Slices: proto.PartSlices{media.AllSlices}}
	_ = b.Link(b.now, 0).Receive(b.now, p, &proto.Subscription{Stamp: b.now, Feed: "main", Take: take, PartTime: media.PartTime, Wishes: []proto.Wish{wish}})
	b.run(plan.Slot, link.TickEvery)
	statuses := heard[*proto.Status](b, p)
	wrong := slices.ContainsFunc(statuses, func(s *proto.Status) bool { return !s.Planned || s.Granted.Plan.Epoch != 0 })
	if pieces := len(heard[*proto.Piece](b, p)); pieces > 0 || len(statuses) == 0 || wrong {
		t.Errorf("it sent %d pieces and %d statuses; one has a grant or no plan: %v", pieces, len(statuses), wrong)
	}
	if b.run(plan.Slot, link.TickEvery); len(heard[*proto.Piece](b, p)) == 0 {
		t.Error("a phone that has stayed behind is not served again")
	}
}

func TestALinkThatIsGivenAwayHoldsNoGrantsAndIsSoonForgotten(t *testing.T) {
	b := newBench(here, here)
	b.senders[0] = there
	b.plan()
	if s := b.statuses(); s[0].GrantedKbps > 0 || s[0].BookableKbps > 0 || !s[0].Guest || s[1].GrantedKbps == 0 {
		t.Fatalf("just after the plan: %+v", s)
	}
	before := b.slots[0]
	if b.run(5*time.Second, link.TickEvery); len(b.Links()) != 1 || b.slots[0] != before+2 { // the last with grants, and one to show that they have ended
		t.Errorf("the worker has %d links, and recorded %d more slots of the one that left", len(b.Links()), b.slots[0]-before)
	}
}

func TestAWorkersLinksShedTogetherAndANewOneBringsNoTime(t *testing.T) {
	b := newBench(here, here, there)
	crawl := func(span time.Duration) {
		b.Governor.Took(60 * time.Millisecond)
		b.run(span, 60*time.Millisecond)
	}
	ceilings := func() (all []proto.Ceiling) {
		for _, l := range b.Links() {
			all = append(all, l.State(b.now).Ceiling)
		}
		return all
	}
	if crawl(time.Second); !slices.Equal(ceilings(), []proto.Ceiling{0, 0}) {
		t.Fatalf("its links' ceilings are %v", ceilings())
	}
	b.senders[2] = here
	b.plan()
	if crawl(time.Millisecond); !slices.Equal(ceilings(), []proto.Ceiling{0, 0, 0}) {
		t.Errorf("with one more link they are %v", ceilings())
	}
	b.Governor.Took(0)
	if b.run(time.Second, link.TickEvery); slices.Min(ceilings()) < proto.CeilingAt(1) || b.statuses()[2].BookableKbps < 90_000 {
		t.Errorf("with time to spare they are %v, and it offers %+v", ceilings(), b.statuses())
	}
}

func TestOneSignatureAnswersThePhonesOfManyLinks(t *testing.T) {
	b := newBench(here, here, there)
	var paths []*link.Path
	for i := range 9 {
		paths = append(paths, b.open(plan.LinkID(i%3), plan.ViewerID(i), &proto.Challenge{Nonce: media.Nonce([]byte{byte(i)})}))
	}
	b.run(plan.Slot, link.TickEvery)
	roots := map[string]string{}
	for i, p := range paths {
		answers := heard[*proto.Attestation](b, p)
		if len(answers) != 1 {
			t.Fatalf("phone %d has %d answers", i, len(answers))
		}
		signed, root := string(answers[0].Signed), string(media.RootOf(media.Nonce([]byte{byte(i)}), answers[0].Siblings...))
		if roots[signed] = root; !media.Attested(relaytest.Checker{}, []byte(root), answers[0].List, answers[0].Signed) {
			t.Errorf("phone %d cannot check its answer", i)
		}
	}
	if len(roots) > 2 { // the first link's goes at once
		t.Errorf("the origin signed %d times", len(roots))
	}
}

func TestALinkThatChangesWorkerOffersItsWholeWire(t *testing.T) {
	from, to := newBench(here), newBench()
	from.Give(0, to.Worker)
	from.statuses()
	if s := to.statuses(); s[0].BookableKbps < 90_000 {
		t.Errorf("it offers %+v", s)
	}
}
