package link_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// All have the same deadlines, so deadline order alone would give each one part at a time.
func TestAVisitIsAsLongAsTheLinksSlackAllows(t *testing.T) {
	t.Parallel()
	for due, want := range map[time.Duration]int{150 * ms: 1, 2 * time.Second: 3} {
		b := newBench(t)
		b.Set(settings(10 * benchKbps))
		b.wait(time.Second)
		b.govern(40, 0)
		var ears []*ear
		for id := range plan.ViewerID(40) {
			ears = append(ears, b.open(id).ask(1, 0, due))
		}
		b.wait(time.Second)
		first := 0
		for _, p := range ears[0].pieces {
			if p.at == ears[0].pieces[0].at {
				first++
			}
		}
		if first != want || ears[0].video != bytesOf(0) {
			t.Errorf("with %v of slack the first visit had %d pieces, and %d bytes came in all", due, first, ears[0].video)
		}
	}
}

// The part that is owed is far from being filmed.
func TestAPathIsQuietUntilAPartIsNeededOfIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		split []plan.Share
		quiet time.Duration
	}{
		"the only path": {[]plan.Share{{Kbps: 800}}, proto.MostQuiet},
		"the main path": {[]plan.Share{{Kbps: 600}, {Link: 1, Kbps: 200}}, proto.MainQuiet},
		"a minor path":  {[]plan.Share{{Kbps: 200}, {Link: 1, Kbps: 600}}, proto.MinorQuiet},
	} {
		b := newBench(t, relaytest.Live(take, 0, 0))
		b.govern(1, 0)
		b.grants[0].Split = c.split
		e := b.open(0)
		e.subscribe()
		b.wait(time.Second)
		watch := func(span, plays time.Duration) (writes int) {
			before := len(e.statuses)
			for end := b.now + span; b.now < end; b.wait(link.TickEvery) {
				if by := e.status().Silence(0).Until(e.heardAt, plays); b.now > by {
					t.Fatalf("%s: it wrote at %v, and not again by %v", name, e.heardAt, by)
				}
			}
			return len(e.statuses) - before
		}
		if writes := watch(10*c.quiet, time.Hour); writes < 10 || writes > 12 {
			t.Errorf("%s: it was written to %d times in %v", name, writes, 10*c.quiet)
		}
		plays := b.now + 3*time.Second
		e.ask(int(b.now/plan.SegmentTime)+media.Parts, 0, plays-b.now)
		if watch(3*time.Second, plays); watch(10*proto.MostQuiet, plays) < 10 {
			t.Errorf("%s: it stayed quiet", name)
		}
	}
}

func TestAQuietPathHearsOfADrainAndOfLostPlansInASlot(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*bench)
		after  time.Duration
	}{
		"stopping": {func(b *bench) { b.Stop() }, 0},
		"no plans": {func(b *bench) { b.grants = nil }, plan.GrantLife},
	} {
		for phase := range time.Duration(10) {
			b := newBench(t)
			b.govern(1, 0)
			b.grants[0].Split = []plan.Share{{Kbps: 200}, {Link: 1, Kbps: 600}}
			e := b.open(0)
			e.subscribe()
			b.wait(time.Second + phase*proto.MinorQuiet/10)
			c.change(b)
			if b.wait(c.after + plan.Slot); e.status().Planned && !e.status().Draining {
				t.Errorf("%s, at phase %d: it was last told %+v", name, phase, e.status())
			}
		}
	}
}
