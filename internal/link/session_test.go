package link

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const benchKbps = 20_000

var benchBytes = func() []byte {
	b := make([]byte, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// shelf has every segment of the feed "main" and none of any other. Rung 0 has 200 kB, and the others 1 MB.
type shelf struct{}

func (shelf) Listing(feed string) media.Listing { return media.Listing{Feed: feed} }

func (shelf) Heard() time.Time { return time.Now() }

func (shelf) Peek(ref media.Ref) *media.Whole {
	if ref.Feed != "main" {
		return nil
	}
	b := benchBytes
	if ref.Rung == 0 {
		b = b[:200_000]
	}
	return &media.Whole{Manifest: media.Manifest{Ref: ref, Bytes: len(b)}, Signed: []byte("signed"), Bytes: b}
}

func (shelf) Get(ctx context.Context, _ media.Ref) (*media.Whole, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// ear is a phone that acknowledges everything at once, unless it is deaf.
type ear struct {
	t       testing.TB
	session *session

	mu       sync.Mutex
	deaf     bool
	unacked  int
	closed   bool
	video    int
	messages []proto.Message // but for chunks
}

func (e *ear) Send(frame []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.deaf {
		e.unacked += len(frame)
	}
	return len(frame), proto.Each(slices.Clone(frame), func(m proto.Message) error {
		if chunk, ok := m.(*proto.Chunk); !ok {
			e.messages = append(e.messages, m)
		} else if e.video += len(chunk.Bytes); !bytes.HasPrefix(benchBytes[chunk.Offset:], chunk.Bytes) {
			e.t.Errorf("wrong bytes at %d", chunk.Offset)
		}
		return nil
	})
}

func (e *ear) Poll() (meter.Reading, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return meter.Reading{Unacked: e.unacked, Choked: e.unacked > 0}, nil
}

func (e *ear) Close() { e.with(func() { e.closed = true }) }

func (e *ear) with(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
}

func (e *ear) got() (video int) {
	e.with(func() { video = e.video })
	return video
}

func (e *ear) say(m proto.Message) error { return e.session.receive(proto.Append(nil, m)) }

func (e *ear) ask(id int, rung plan.Rung, due time.Duration) {
	_ = e.say(&proto.Request{ID: id, Rung: rung, Pieces: 1<<32 - 1, Due: due})
}

func heard[M proto.Message](e *ear) (all []M) {
	e.with(func() {
		for _, m := range e.messages {
			if m, ok := m.(M); ok {
				all = append(all, m)
			}
		}
	})
	return all
}

func benchNode(t testing.TB) *node.Node { return benchNodeIn(t, t.TempDir()) }

func benchNodeIn(t testing.TB, dir string) *node.Node {
	v := venue.Default()
	v.Controllers = []venue.Controller{{Name: "c0", Address: "localhost:1", Peer: "localhost:2"}}
	v.Origins = []venue.Origin{{Name: "o0", Address: "localhost:3"}}
	v.Links = []venue.Link{{Name: "L0", Kbps: benchKbps, Public: "localhost:4"}}
	if _, err := node.Init(v, dir); err != nil {
		t.Fatal(err)
	}
	n, err := node.Open(filepath.Join(dir, "L0"), "")
	if err != nil {
		t.Fatal(err)
	}
	return n
}

// onBench runs a test against a link with a fake clock and no sockets.
func onBench(t *testing.T, n *node.Node, test func(*testing.T, *link)) {
	synctest.Test(t, func(t *testing.T) {
		n.Metrics = prometheus.NewRegistry()
		l := newLink(n)
		l.supply, l.aside = shelf{}, shelf{}
		go l.run(t.Context())
		test(t, l)
		time.Sleep(loadWithin)
	})
}

func join(t testing.TB, l *link, id plan.ViewerID, feed string) *ear {
	e := &ear{t: t}
	e.session = l.open(id, 0, e, maxSessionsPerViewer)
	_ = e.say(&proto.Watch{Viewing: 1, Feed: feed, SignalKbps: 100_000})
	return e
}

// govern gives each of so many viewers the same share of the link, every slot.
func govern(t *testing.T, l *link, viewers int, rung plan.Rung) {
	grants := make([]plan.Grant, viewers)
	for i := range grants {
		grants[i] = plan.Grant{Viewer: plan.ViewerID(i), Rung: rung, Split: []plan.Share{{Kbps: l.ladder[rung]}}}
	}
	l.Fence(1)
	go func() {
		for slot := uint64(1); t.Context().Err() == nil; slot++ {
			_ = l.Accept(plan.ID{Epoch: 1, Slot: slot}, time.Now(), grants)
			select {
			case <-t.Context().Done():
			case <-time.After(plan.Slot):
			}
		}
	}()
	synctest.Wait()
}

func TestATapGoesAheadOfABusyQueueAndAStuckPhone(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 4, 3)
		var buffered []*ear
		for id := range plan.ViewerID(4) {
			buffered = append(buffered, join(t, l, id, "main"))
		}
		buffered[0].with(func() { buffered[0].deaf = true })
		for i, e := range buffered {
			e.ask(1, 3, time.Duration(i)*time.Second)
		}
		time.Sleep(100 * time.Millisecond)
		tap := join(t, l, 99, "main") // no plan knows of it
		tap.ask(1, 0, 0)
		if time.Sleep(100 * time.Millisecond); tap.got() != 200_000 { // 84 ms of the wire
			t.Errorf("the tap has %d bytes", tap.got())
		}
		if wait := heard[*proto.Queued](buffered[3])[0].Wait; wait < 800*time.Millisecond {
			t.Errorf("the last in the queue was told to expect its turn in %v", wait)
		}
		time.Sleep(giveUpAfter + time.Second)
		if buffered[0].with(func() {
			if !buffered[0].closed {
				t.Error("the stuck phone is still connected")
			}
		}); buffered[3].got() != len(benchBytes) {
			t.Errorf("the last in the queue has %d bytes", buffered[3].got())
		}
	})
}

func TestOneTicketOnManyPhonesGetsOneShare(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		govern(t, l, 20, 0)
		var honest, liars []*ear
		for id := range plan.ViewerID(19) {
			honest = append(honest, join(t, l, id+1, "main"))
		}
		for range 10 {
			liars = append(liars, join(t, l, 0, "main"))
		}
		const span = 40 * time.Second
		for id := 1; id <= int(span/time.Second); id++ { // everyone asks for more than the wire has
			for _, e := range honest {
				e.ask(id, 0, 3*time.Second)
			}
			for _, e := range liars {
				e.ask(id, 5, -time.Hour)
			}
			time.Sleep(time.Second)
		}
		lied, sent := 0, 0
		for _, e := range liars {
			lied += e.got()
		}
		for _, e := range honest {
			sent += e.got()
		}
		if most := plan.Kbps(1400).Bytes(span) + 700_000; lied > most {
			t.Errorf("the shared ticket got %d bytes, and is entitled to %d", lied, most)
		}
		if wire := plan.Kbps(benchKbps).Bytes(span); sent+lied > wire*96/100 || sent+lied < wire*92/100 {
			t.Errorf("%d bytes were sent on a wire that carries %d", sent+lied, wire)
		}
	})
}

func TestRefusals(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		e, lost := join(t, l, 1, "main"), join(t, l, 2, "gone")
		e.ask(1, 1, 0)
		e.ask(2, 0, 0)
		lost.ask(1, 0, 0)
		time.Sleep(2 * time.Second)
		if got := heard[*proto.Refused](e); len(got) != 1 || *got[0] != (proto.Refused{ID: 1, Reason: proto.NoPlan}) || e.got() != 200_000 {
			t.Errorf("with no plan: %d bytes, and refusals %v", e.got(), got)
		}
		if got := heard[*proto.Refused](lost); len(got) != 1 || got[0].Reason != proto.NoSegment || len(heard[*proto.Queued](lost)) < 3 {
			t.Errorf("with no segment: refusals %v after %d signs of life", got, len(heard[*proto.Queued](lost)))
		}
		var err error
		for range messageBurst {
			err = e.say(&proto.Report{})
		}
		if _, reports := l.Batch(); !errors.Is(err, errFlood) || len(reports) != 1 || reports[0].Viewer != 1 {
			t.Errorf("a flood of reports ends in %v, and passes on %v", err, reports)
		}
	})
}

func TestALinkIsNeverQuietForLongerThanItSaid(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		e := join(t, l, 0, "main")
		listen := func(want time.Duration) {
			for range 5 {
				ticks := heard[*proto.Tick](e)
				said := ticks[len(ticks)-1].Next
				for began := time.Now(); len(heard[*proto.Tick](e)) == len(ticks); time.Sleep(time.Millisecond) {
					if time.Since(began) > said+choresEvery+time.Millisecond {
						t.Fatalf("no tick after %v, and the last said %v", time.Since(began), said)
					}
				}
			}
			if ticks := heard[*proto.Tick](e); ticks[len(ticks)-1].Next != want {
				t.Errorf("the ticks are %v apart, want %v", ticks[len(ticks)-1].Next, want)
			}
		}
		listen(troubledTick)
		_ = e.say(&proto.Watch{Viewing: 1, Feed: "main", SignalKbps: benchKbps / 2})
		govern(t, l, 1, 0)
		listen(calmTick)
	})
}

func TestAGrantIsDatedOnThePhonesClock(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		e := join(t, l, 0, "main")
		_ = e.say(&proto.Report{Stamp: time.Hour})
		time.Sleep(700 * time.Millisecond)
		l.Fence(1)
		_ = l.Accept(plan.ID{Epoch: 1, Slot: 1}, time.Now().Add(-300*time.Millisecond), []plan.Grant{{Rung: 2}})
		time.Sleep(100 * time.Millisecond)
		if got := heard[*proto.Granted](e); len(got) != 1 || got[0].Born != time.Hour+400*time.Millisecond-clockMargin {
			t.Errorf("got %+v", got)
		}
	})
}

func TestAnOldStampAllowsForASlowClock(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		e := join(t, l, 0, "main") // and no report on this path
		const watched = 10 * time.Minute
		time.Sleep(watched)
		govern(t, l, 1, 2)
		time.Sleep(calmTick + choresEvery)
		got := heard[*proto.Granted](e)[0]
		solved := watched + time.Duration(got.Plan.Slot-1)*plan.Slot
		if onPhone := solved - solved/20_000; got.Born > onPhone || got.Born < onPhone-50*time.Millisecond {
			t.Errorf("the grant is dated %v, and a clock that is 50 ppm slow read %v at its solve", got.Born, onPhone)
		}
	})
}

func TestTwoReportsInOneBatchKeepBothWaits(t *testing.T) {
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		e := join(t, l, 1, "main")
		_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 450}})
		time.Sleep(20 * time.Millisecond) // a path has gone down, which brings the next one forward
		_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 20, BufferMs: 7}})
		if _, reports := l.Batch(); len(reports) != 1 || reports[0].WaitedMs != 470 || reports[0].BufferMs != 7 {
			t.Errorf("got %+v, want the newer report with a wait of 470 ms", reports)
		}
	})
}

func TestAResponseThatHasBegunCannotBeRefused(t *testing.T) {
	refused := &proto.Refused{Reason: proto.TooMany}
	if err := (&response{}).unpack(refused); !errors.Is(err, hlsserver.Refusal(proto.TooMany)) {
		t.Errorf("before the header: %v", err)
	}
	begun := &response{}
	if err := errors.Join(begun.unpack(&proto.Manifest{Signed: []byte("signed")}), begun.unpack(refused)); !errors.Is(err, errCutShort) {
		t.Errorf("in the middle of the body: %v", err)
	}
}

func FuzzSession(f *testing.F) {
	n := benchNode(f)
	frame := proto.Append(nil, &proto.Request{ID: 1, Pieces: 0xf0f0f0f0, Manifest: true})
	f.Add(frame, proto.Append(proto.Append(nil, &proto.Cancel{ID: 1, Pieces: 0x30}), &proto.Request{ID: 1, Pieces: 1}))
	f.Add(proto.Append(nil, &proto.Watch{Feed: "gone", SignalKbps: 1}), frame)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		onBench(t, n, func(t *testing.T, l *link) {
			e := join(t, l, 1, "main")
			_ = e.session.receive(first)
			time.Sleep(5 * time.Millisecond)
			_ = e.session.receive(second)
		})
	})
}
