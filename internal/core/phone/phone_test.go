package phone_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const milli = time.Millisecond

var (
	seatLadder = plan.Ladder{80, 140, 240, 400}
	seatReach  = []phone.Reach{{Link: 0, SignalKbps: 2000}, {Link: 1, SignalKbps: 1000}}
	seatKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

// seat is one phone with two model links, which play a replay of ten segments.
type seat struct {
	t       *testing.T
	now     time.Duration
	wake    time.Duration
	phone   *phone.Phone
	links   []*modelLink
	grant   *plan.Grant // nil: no controller
	played  []phone.Segment
	reports []plan.Report
	// onOutput, if set, is shown all that the phone does.
	onOutput func(phone.Output)
}

type modelLink struct {
	id            plan.LinkID
	kbps          plan.Kbps
	measured      plan.Kbps // what its ticks say of the path
	dead, corrupt bool
	unplanned     bool
	wait, slack   time.Duration
	inbox         []proto.Message
	open          *proto.Request
	turn          time.Duration
	sent          int // of the open request's first piece
}

var noise = func() []byte {
	b := make([]byte, 101_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func content(seq int, rung plan.Rung) []byte {
	return noise[10*seq+int(rung):][:seatLadder[rung].Bytes(plan.SegmentTime)]
}

func newSeat(t *testing.T) *seat {
	s := &seat{
		t: t, phone: phone.New(phone.Config{ManifestKeys: []ed25519.PublicKey{seatKey.Public().(ed25519.PublicKey)}}),
		links: []*modelLink{{id: 0, kbps: 1900, slack: time.Hour}, {id: 1, kbps: 950, slack: time.Hour}},
		grant: &plan.Grant{Rung: 3, Base: 2, Split: []plan.Share{{Link: 0, Kbps: 100}, {Link: 1, Kbps: 300}}},
	}
	s.phone.Move(0, seatReach)
	for _, l := range s.links {
		s.tell(l, &proto.Welcome{Link: l.id, Ladder: seatLadder})
	}
	s.run(10 * milli)
	return s
}

func (s *seat) tap() time.Duration {
	s.phone.Watch(s.now, "goal")
	s.take()
	return s.now
}

func (s *seat) take() {
	out := s.phone.Take()
	if s.onOutput != nil {
		s.onOutput(out)
	}
	for _, send := range out.Sends {
		s.links[send.Link].inbox = append(s.links[send.Link].inbox, send.Message)
	}
	for _, g := range out.Segments {
		kept := 0
		for _, n := range g.Links {
			kept += n
		}
		if g.Ref.Seq != len(s.played) || !bytes.Equal(g.Bytes, content(g.Ref.Seq, g.Ref.Rung)) || kept != len(g.Bytes) {
			s.t.Fatalf("segment %d is %v, with wrong bytes or out of order", len(s.played), g.Ref)
		}
		s.played = append(s.played, g)
	}
	s.wake = out.Wake
}

func (s *seat) tell(l *modelLink, messages ...proto.Message) {
	for _, m := range messages {
		s.phone.Receive(s.now, l.id, m)
	}
	s.phone.Advance(s.now)
	s.take()
}

// step lets 5 ms pass for the phone.
func (s *seat) step() {
	if s.now += 5 * milli; s.now >= s.wake {
		s.phone.Advance(s.now)
		s.take()
	}
}

func (s *seat) run(span time.Duration) {
	for end := s.now + span; s.now < end; {
		s.step()
		for _, l := range s.links {
			inbox := l.inbox
			if l.inbox = nil; !l.dead {
				s.serve(l, inbox)
			}
		}
	}
}

func (s *seat) serve(l *modelLink, inbox []proto.Message) {
	tick := &proto.Tick{Planned: s.grant != nil && !l.unplanned, SpareKbps: plan.Unlimited, Slack: l.slack, PathKbps: l.measured}
	if s.now%plan.Slot == 0 && s.grant != nil && len(s.reports) > 0 {
		s.tell(l, tick, &proto.Granted{Plan: plan.ID{Epoch: 1, Slot: uint64(s.now / plan.Slot)}, Born: s.now, Grant: *s.grant})
	} else if s.now%plan.Slot == 0 {
		s.tell(l, tick)
	}
	for _, message := range inbox {
		switch m := message.(type) {
		case *proto.Report:
			s.reports = append(s.reports, m.Report)
		case *proto.Watch:
			listing := media.Listing{Feed: m.Feed, Kind: media.Replay, Length: 10}
			for seq := range listing.Length {
				listing.Entries = append(listing.Entries, media.Entry{Seq: seq, Sizes: []int{20_000, 35_000, 60_000, 100_000}})
			}
			s.tell(l, tick, &proto.Listed{Viewing: m.Viewing, Listing: listing})
		case *proto.Request:
			if m.Opening {
				s.tell(l, &proto.Picked{ID: m.ID})
			}
			s.tell(l, l.enqueue(s.now, "goal", filmed{length: 10}, m)...)
		case *proto.Cancel:
			l.cancel(m)
		}
	}
	l.pump(s.now, func(chunk *proto.Chunk) { s.tell(l, chunk) })
}

// enqueue takes on a request, and returns the answer.
func (l *modelLink) enqueue(now time.Duration, feed string, take filmed, m *proto.Request) []proto.Message {
	if l.open == nil || l.open.ID != m.ID || l.open.Pieces == 0 {
		l.open, l.sent, l.turn = m, 0, now+l.wait
	}
	l.open.Pieces, l.sent = l.open.Pieces|m.Pieces, 0
	answer := []proto.Message{&proto.Queued{ID: m.ID, Wait: l.turn - now}}
	if m.Manifest {
		manifest := media.Describe(media.Ref{Feed: feed, Take: m.Take, Seq: m.Seq, Rung: m.Rung}, content(m.Seq, m.Rung))
		if manifest.Length = take.length; take.length == 0 {
			manifest.Date = (100*forEver + take.from + take.clockError + time.Duration(m.Seq)*plan.SegmentTime).Milliseconds()
		}
		answer = append(answer, &proto.Manifest{ID: m.ID, Signed: manifest.Sign(seatKey)})
	}
	return answer
}

func (l *modelLink) cancel(m *proto.Cancel) {
	if l.open != nil && l.open.ID == m.ID {
		l.open.Pieces, l.sent = l.open.Pieces&^m.Pieces, 0
	}
}

// pump sends 5 ms worth of the open request.
func (l *modelLink) pump(now time.Duration, send func(*proto.Chunk)) {
	for left := l.kbps.Bytes(5 * milli); left > 0 && l.open != nil && l.open.Pieces != 0 && now >= l.turn; {
		whole, i := content(l.open.Seq, l.open.Rung), l.open.Pieces.First()
		from, to := media.Layout(len(whole)).Span(i)
		if from >= to { // the phone had the size wrong
			l.open.Pieces = 0
			break
		}
		chunk := &proto.Chunk{ID: l.open.ID, Offset: from + l.sent, Bytes: whole[from+l.sent : min(to, from+l.sent+left)]}
		if left, l.sent = left-len(chunk.Bytes), l.sent+len(chunk.Bytes); from+l.sent == to {
			l.open.Pieces, l.sent = l.open.Pieces&^(1<<i), 0
		}
		if l.corrupt {
			chunk.Bytes = append([]byte{^chunk.Bytes[0]}, chunk.Bytes[1:]...)
		}
		send(chunk)
	}
}

func (s *seat) stalled() (total time.Duration) {
	for i := 1; i < len(s.played); i++ {
		total += s.played[i].Plays - s.played[i-1].Plays - plan.SegmentTime
	}
	return total
}

func (s *seat) playsToTheEnd() {
	s.t.Helper()
	if s.run(22*time.Second - s.now); len(s.played) != 10 || s.stalled() > 0 {
		s.t.Fatalf("%d segments played, with %v of stalls", len(s.played), s.stalled())
	}
}

func TestAFailingLinkCostsNoStall(t *testing.T) {
	for name, fail := range map[string]func(*modelLink){
		"dies":    func(l *modelLink) { l.dead = true },
		"crawls":  func(l *modelLink) { l.kbps = 20 },
		"lies":    func(l *modelLink) { l.corrupt = true },
		"is full": func(l *modelLink) { l.wait = 5 * time.Second },
	} {
		for at := 500 * milli; at < 4500*milli; at += 650 * milli {
			t.Run(name+" at "+at.String(), func(t *testing.T) {
				s := newSeat(t)
				s.tap()
				s.run(at)
				fail(s.links[1])
				s.playsToTheEnd()
				reported := slices.ContainsFunc(s.reports, func(r plan.Report) bool { return r.Paths[1].State == plan.Corrupt })
				if reported != (name == "lies") {
					t.Errorf("reported as corrupt: %v", reported)
				}
			})
		}
	}
}

func TestALinkWithNoPlanStillRescuesAtTheLowestRung(t *testing.T) {
	for at := 2500 * milli; at < 3500*milli; at += 100 * milli { // at some, less is left than a whole lowest segment
		s := newSeat(t)
		s.tap()
		s.links[0].unplanned = true
		s.run(at)
		s.links[1].kbps = 20
		s.playsToTheEnd()
	}
}

func TestAPhoneThatFreezesDoesNotBlameItsLinks(t *testing.T) {
	s := newSeat(t)
	s.tap()
	s.run(800 * milli) // into the second segment
	s.now += 700 * milli
	s.phone.Advance(s.now)
	for _, path := range s.phone.Status().Paths {
		if path.State != plan.Up {
			t.Errorf("it takes link %d for dead", path.Link)
		}
	}
}

func TestABusyLinkIsNotLeft(t *testing.T) {
	s := newSeat(t)
	s.tap()
	s.run(2 * time.Second)
	s.links[1].wait = 1500 * milli
	s.playsToTheEnd()
	if last := s.played[9]; last.Links[1] != 74_912 {
		t.Errorf("the last segment came over %v", last.Links)
	}
}

func TestWithoutAControllerTheLowestRungPlays(t *testing.T) {
	s := newSeat(t)
	s.tap()
	s.run(5*time.Second - s.now)
	s.grant = nil
	s.playsToTheEnd()
	for _, g := range s.played {
		if g.Requested >= 5*time.Second+plan.GrantLife && (g.Ref.Rung != 0 || g.Plan != plan.ID{}) {
			t.Errorf("%v was asked for at %v under plan %v", g.Ref, g.Requested, g.Plan)
		}
	}
}

func TestADelayedGrantIsNotFresh(t *testing.T) {
	s := newSeat(t)
	s.tell(s.links[0], &proto.Granted{Plan: plan.ID{Epoch: 1, Slot: 1}, Born: s.now - plan.GrantLife, Grant: *s.grant})
	if got := s.phone.Status(); got.Grant.Rung != 0 {
		t.Errorf("holds %+v", got.Grant)
	}
}

func TestLateLinksAreGivenRungsBack(t *testing.T) {
	for slack, want := range map[time.Duration][2]plan.Rung{
		2 * time.Second: {3, 3}, 600 * milli: {2, 2}, 100 * milli: {1, 2}, -time.Second: {0, 0},
	} {
		s := newSeat(t)
		s.links[0].slack, s.links[1].slack = slack, slack
		s.tap()
		s.playsToTheEnd()
		if got := [2]plan.Rung{s.played[3].Ref.Rung, s.played[7].Ref.Rung}; got != want {
			t.Errorf("with %v of slack the rungs early and late in a viewing are %v, want %v", slack, got, want)
		}
	}
}

func TestANewcomerWaitsForCapacity(t *testing.T) {
	s := newSeat(t)
	room := s.grant
	s.grant = &plan.Grant{Waiting: true}
	s.tap()
	if s.run(6 * time.Second); len(s.played) != 1 || !s.phone.Status().Waiting {
		t.Fatalf("%d segments played; status %+v", len(s.played), s.phone.Status())
	}
	s.grant = room
	if s.run(time.Second); len(s.played) < 2 || s.phone.Status().Waiting {
		t.Errorf("with room, %d segments played; status %+v", len(s.played), s.phone.Status())
	}
}
