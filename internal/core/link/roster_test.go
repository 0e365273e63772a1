package link

import (
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/meter"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAControllerIsSentOnlyWhatItLacksOfTheRoster(t *testing.T) {
	before := Roster{1: {"stays", 900}, 3: {"leaves", 900}, 2: {"old", 900}, 4: {"slows", 900}, 5: {"moves", 900}}
	after := Roster{1: {"stays", 900}, 2: {"new", 900}, 4: {"slows", 500}, 5: {"moves", 0}, 6: {"comes", 0}}
	want := &proto.Roster{
		Tickets:      []proto.Ticket{{Viewer: 3}, {Viewer: 2, Token: "new"}, {Viewer: 6, Token: "comes"}},
		Measurements: []proto.Measurement{{Viewer: 2, Kbps: 900}, {Viewer: 4, Kbps: 500}, {Viewer: 5}},
	}
	if got := after.Since(before); !reflect.DeepEqual(got, want) || after.Since(after) != nil {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := after.Since(nil); len(got.Tickets) != 5 || len(got.Measurements) != 3 {
		t.Errorf("a new controller is sent %v", got)
	}
}

func TestALinkShowsATicketForAsLongAsItsViewerIsThere(t *testing.T) {
	b := newBench(t)
	b.Shown(0, 1, "a phone's")
	b.Shown(0, 2, "a player's")
	phone := b.join(1, "")
	if b.wait(reportFor); len(b.Roster(b.now)) != 2 || b.Roster(b.now)[2].Token != "a player's" {
		t.Errorf("between a stock player's requests: %v", b.Roster(b.now))
	}
	if b.wait(time.Second); len(b.Roster(b.now)) != 1 || b.Roster(b.now)[1].Token != "a phone's" {
		t.Errorf("once the player has gone: %v", b.Roster(b.now))
	}
	if phone.leave(); len(b.Roster(b.now)) != 0 {
		t.Errorf("once the phone has gone too: %v", b.Roster(b.now))
	}
}

// measure has a backlog drain from a path for a second at a rate above its estimate, which is enough to be believed in full.
func (b *bench) measure(p *Path, kbps plan.Kbps) {
	for range 3 { // the first sample has what was left of earlier bytes, and it takes two to undo that
		b.Polled(b.now, p, meter.Reading{Choked: true}) // which ends any earlier spell
		p.meter.Wrote(b.now, kbps.Bytes(time.Second)+2)
		b.Polled(b.now-time.Second, p, meter.Reading{Unsent: kbps.Bytes(time.Second) + 1})
		b.Polled(b.now, p, meter.Reading{Unsent: 1})
	}
}

func TestTheRosterHasWhatWasMeasuredAndNoGuess(t *testing.T) {
	b := newBench(t)
	b.Shown(0, 1, "a phone's")
	phone := b.open(1)
	for _, step := range []struct {
		name string
		do   func()
		want plan.Kbps
	}{
		{"a signal", func() { _ = phone.say(&proto.Watch{SignalKbps: 1000}) }, 0},
		{"a measurement", func() { b.measure(phone.path, 3200) }, 3200},
		{"a wobble", func() { b.measure(phone.path, 3400); b.Shown(0, 1, "a phone's") }, 3200},
		{"a drift", func() { b.measure(phone.path, 3500) }, 3500},
		{"another signal", func() { _ = phone.say(&proto.Watch{SignalKbps: 2000}) }, 0},
		{"a second connection", func() { b.measure(b.open(1).path, 30_000) }, 30_000},
	} {
		if step.do(); b.Roster(b.now)[1].Kbps != step.want {
			t.Errorf("after %s the roster is %v, want a rate of %d", step.name, b.Roster(b.now), step.want)
		}
	}
}

func TestAStockPlayersMeasurementOutlastsItsDownload(t *testing.T) {
	b := newBench(t)
	b.Shown(0, 1, "a player's")
	for range 2 {
		e := &ear{bench: b}
		e.path, _ = b.Download(b.now, 1, media.Ref{Feed: "main"}, Hints{}, e)
		b.wait(plan.Slot)
		if b.now > plan.Slot && b.Roster(b.now)[1].Kbps != 30_000 {
			t.Errorf("during its next download the roster is %v", b.Roster(b.now))
		}
		b.measure(e.path, 30_000)
		if e.leave(); b.Roster(b.now)[1].Kbps != 30_000 {
			t.Errorf("after a download the roster is %v", b.Roster(b.now))
		}
	}
}
