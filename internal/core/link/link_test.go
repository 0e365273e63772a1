package link

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestATapGoesAheadOfABusyQueueAndAStuckPhone(t *testing.T) {
	b := newBench(t)
	b.govern(4, 3)
	var buffered []*ear
	for id := range plan.ViewerID(4) {
		buffered = append(buffered, b.join(id, "main"))
	}
	buffered[0].deaf = true
	for i, e := range buffered {
		e.ask(1, 3, time.Duration(i)*time.Second)
	}
	b.wait(100 * time.Millisecond)
	tap := b.join(99, "main") // no plan knows of it
	tap.ask(1, 0, 0)
	if b.wait(100 * time.Millisecond); tap.video != 200_000 { // 84 ms of the wire
		t.Errorf("the tap has %d bytes", tap.video)
	}
	if wait := heard[*proto.Queued](buffered[3])[0].Wait; wait < 800*time.Millisecond {
		t.Errorf("the last in the queue was told to expect its turn in %v", wait)
	}
	b.wait(giveUpAfter + time.Second)
	if !buffered[0].closed {
		t.Error("the stuck phone is still connected")
	}
	if buffered[3].video != len(benchBytes) {
		t.Errorf("the last in the queue has %d bytes", buffered[3].video)
	}
}

func TestOneTicketOnManyPhonesGetsOneShare(t *testing.T) {
	b := newBench(t)
	b.govern(20, 0)
	var honest, liars []*ear
	for id := range plan.ViewerID(19) {
		honest = append(honest, b.join(id+1, "main"))
	}
	for range 10 {
		liars = append(liars, b.join(0, "main"))
	}
	const span = 40 * time.Second
	for id := 1; id <= int(span/time.Second); id++ { // everyone asks for more than the wire has
		for _, e := range honest {
			e.ask(id, 0, 3*time.Second)
		}
		for _, e := range liars {
			e.ask(id, 5, -time.Hour)
		}
		b.wait(time.Second)
	}
	lied, sent := 0, 0
	for _, e := range liars {
		lied += e.video
	}
	for _, e := range honest {
		sent += e.video
	}
	if most := plan.Kbps(1400).Bytes(span) + 700_000; lied > most {
		t.Errorf("the shared ticket got %d bytes, and is entitled to %d", lied, most)
	}
	if wire := plan.Kbps(benchKbps).Bytes(span); sent+lied > wire*96/100 || sent+lied < wire*92/100 {
		t.Errorf("%d bytes were sent on a wire that carries %d", sent+lied, wire)
	}
}

func TestRefusals(t *testing.T) {
	b := newBench(t)
	e, lost := b.join(1, "main"), b.join(2, "gone")
	e.ask(1, 1, 0)
	e.ask(2, 0, 0)
	lost.ask(1, 0, 0)
	b.wait(2 * time.Second)
	if got := heard[*proto.Refused](e); len(got) != 1 || *got[0] != (proto.Refused{ID: 1, Reason: proto.NoPlan}) || e.video != 200_000 {
		t.Errorf("with no plan: %d bytes, and refusals %v", e.video, got)
	}
	if got := heard[*proto.Refused](lost); len(got) != 1 || got[0].Reason != proto.NoSegment || len(heard[*proto.Queued](lost)) < 3 {
		t.Errorf("with no segment: refusals %v after %d signs of life", got, len(heard[*proto.Queued](lost)))
	}
	var err error
	for range messageBurst {
		err = errors.Join(err, e.say(&proto.Report{}))
	}
	if reports := b.Batch(b.now).Reports; !errors.Is(err, ErrFlood) || len(reports) != 1 || reports[0].Viewer != 1 {
		t.Errorf("a flood of reports ends in %v, and passes on %v", err, reports)
	}
}

func TestAnOpeningIsServedLikeAnyRequest(t *testing.T) {
	live := media.Listing{Take: 9, Kind: media.Live, Entries: []media.Entry{{Seq: 5}, {Seq: 6}, {Seq: 7}}}
	replay := media.Listing{Take: 9, Kind: media.Replay, Length: 8, Entries: []media.Entry{{Seq: 0}, {Seq: 1}, {Seq: 2}}}
	gapped := media.Listing{Take: 9, Kind: media.Replay, Length: 8, Entries: replay.Entries[1:]}
	for name, c := range map[string]struct {
		listing media.Listing
		rung    plan.Rung
		want    string
	}{
		"a live feed":            {live, 0, "Tick Listed Picked{1 9 6} Queued Manifest, 12544 bytes"},
		"a replay":               {replay, 0, "Tick Listed Picked{1 9 0} Queued Manifest, 12544 bytes"},
		"a replay with no start": {gapped, 0, "Tick Listed Refused, 0 bytes"},
		"no such feed":           {media.Listing{}, 0, "Tick Listed Refused, 0 bytes"},
		"a rung with no plan":    {live, 1, "Tick Listed Picked{1 9 6} Refused, 0 bytes"},
	} {
		b := newBench(t)
		b.cache.listings["main"] = c.listing
		e := b.open(1)
		e.messages = nil
		_ = e.say(&proto.Watch{Viewing: 1, Feed: "main"}, &proto.Request{ID: 1, Opening: true, Rung: c.rung, Pieces: 0b101, Manifest: true})
		b.wait(20 * ms)
		var got []string
		for _, m := range e.messages {
			kind := strings.TrimPrefix(fmt.Sprintf("%T", m), "*proto.")
			if m, ok := m.(*proto.Picked); ok {
				kind += fmt.Sprintf("{%d %d %d}", m.ID, uint64(m.Take), m.Seq)
			}
			got = append(got, kind)
		}
		if got := fmt.Sprintf("%s, %d bytes", strings.Join(got, " "), e.video); got != c.want {
			t.Errorf("%s: the phone heard %s, want %s", name, got, c.want)
		}
	}
}

func TestALinkIsNeverQuietForLongerThanItSaid(t *testing.T) {
	b := newBench(t)
	e := b.join(0, "main")
	listen := func(want time.Duration) {
		for range 5 {
			ticks := heard[*proto.Tick](e)
			said := ticks[len(ticks)-1].Next
			for began := b.now; len(heard[*proto.Tick](e)) == len(ticks); b.wait(time.Millisecond) {
				if (b.now - began) > said+tickEvery+time.Millisecond {
					t.Fatalf("no tick after %v, and the last said %v", (b.now - began), said)
				}
			}
		}
		if ticks := heard[*proto.Tick](e); ticks[len(ticks)-1].Next != want {
			t.Errorf("the ticks are %v apart, want %v", ticks[len(ticks)-1].Next, want)
		}
	}
	listen(troubledTick)
	_ = e.say(&proto.Watch{Viewing: 1, Feed: "main", SignalKbps: benchKbps / 2})
	b.govern(1, 0)
	listen(calmTick)
}

func TestAGrantIsDatedOnThePhonesClock(t *testing.T) {
	b := newBench(t)
	e := b.join(0, "main")
	_ = e.say(&proto.Report{Stamp: time.Hour})
	b.wait(700 * time.Millisecond)
	_ = b.Control(b.now, &proto.Fence{Epoch: 1})
	_ = b.Control(b.now, &proto.Part{ID: plan.ID{Epoch: 1, Slot: 1}, Born: b.now - 300*ms, Grants: []plan.Grant{{Rung: 2}}})
	b.wait(100 * time.Millisecond)
	if got := heard[*proto.Granted](e); len(got) != 1 || got[0].Born != time.Hour+400*time.Millisecond-clockMargin {
		t.Errorf("got %+v", got)
	}
}

func TestAnOldStampAllowsForASlowClock(t *testing.T) {
	b := newBench(t)
	e := b.join(0, "main") // and no report on this path
	const watched = 10 * time.Minute
	b.wait(watched)
	b.govern(1, 2)
	b.wait(calmTick + tickEvery)
	got := heard[*proto.Granted](e)[0]
	solved := watched + time.Duration(got.Plan.Slot-1)*plan.Slot
	if onPhone := solved - solved/20_000; got.Born > onPhone || got.Born < onPhone-50*time.Millisecond {
		t.Errorf("the grant is dated %v, and a clock that is 50 ppm slow read %v at its solve", got.Born, onPhone)
	}
}

func TestTwoReportsInOneBatchKeepBothWaits(t *testing.T) {
	b := newBench(t)
	e := b.join(1, "main")
	_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 450}})
	b.wait(20 * time.Millisecond) // a path has gone down, which brings the next one forward
	_ = e.say(&proto.Report{Report: plan.Report{WaitedMs: 20, BufferMs: 7}})
	if reports := b.Batch(b.now).Reports; len(reports) != 1 || reports[0].WaitedMs != 470 || reports[0].BufferMs != 7 {
		t.Errorf("got %+v, want the newer report with a wait of 470 ms", reports)
	}
}

func FuzzPath(f *testing.F) {
	frame := proto.Append(nil, &proto.Request{ID: 1, Pieces: 0xf0f0f0f0, Manifest: true})
	f.Add(frame, proto.Append(proto.Append(nil, &proto.Cancel{ID: 1, Pieces: 0x30}), &proto.Request{ID: 1, Pieces: 1}))
	f.Add(proto.Append(nil, &proto.Watch{Feed: "gone", SignalKbps: 1}), frame)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := newBench(t)
		e := b.join(1, "main")
		for _, frame := range [][]byte{first, second} {
			var messages []proto.Message
			_ = proto.Each(frame, func(m proto.Message) error {
				messages = append(messages, m)
				return nil
			})
			_ = e.say(messages...)
			b.wait(5 * ms)
		}
		b.wait(fetchWithin + tickEvery)
	})
}
