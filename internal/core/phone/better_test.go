package phone

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The lower rung takes a third of the bytes, and the fan is pressed.
func TestBugASegmentThatIsHalfInHandIsNotThrownAwayToSaveLess(t *testing.T) {
	status := proto.Status{Planned: true, PathKbps: 20_000, RoundTrip: 100 * time.Millisecond}
	ps := &paths{all: []*path{{grade: good, leg: leg{connection: connection{status: status}}}}}
	for _, c := range []struct {
		parts  int // that have come
		inHand time.Duration
		again  bool
	}{{1, time.Second, true}, {5, time.Second, false}, {5, 0, true}} {
		s := &segment{Choice: Choice{Rung: 3, bitrate: 4000}}
		for i := range c.parts {
			s.parts[1+i].Have = media.AllSlices
		}
		if again := (Choice{Rung: 1, bitrate: 1400}).better(s, time.Second, c.inHand, ps); again != c.again {
			t.Errorf("with %d parts come and %v in hand, it begins again: %v", c.parts, c.inHand, again)
		}
	}
}

// The path carries half of the segment's bitrate, so that its first two parts come in time and its last does not.
func TestBugASegmentDoesNotBeginAgainForPartsThatAreCut(t *testing.T) {
	for cut, again := range map[media.Position]bool{0: true, 2: false} {
		p, status := New(Config{}), proto.Status{Planned: true, PathKbps: 1000, Ceiling: proto.NoCeiling}
		p.paths.all = []*path{{leg: leg{connection: connection{ladder: plan.Ladder{300, 2000}, status: status}}}}
		p.aim.venue, p.viewing = 3*time.Second, newViewing(0, 1, "main")
		v := &p.viewing
		v.due, v.cut = time.Second, cut
		v.set(0, Choice{Rung: 1, bitrate: 2000})
		if p.forestall(0); (v.segments[0].Rung == 0) != again {
			t.Errorf("with a cut at %d, the segment has rung %d", cut, v.segments[0].Rung)
		}
	}
}

// The picture is 2.3 times as heavy as usual, and the link is full. Rung 4 would still stall the fan a little, and rung 3 fits its share.
func TestBugAFanWhoGoesUnderItsFloorGoesFarEnoughNotToStall(t *testing.T) {
	ladder, status := plan.Ladder{390, 460, 630, 700, 920, 1100, 1630}, proto.Status{Planned: true, PathKbps: 20_000}
	ps := &paths{all: []*path{{leg: leg{connection: connection{ladder: ladder, status: status}}}}}
	g := plan.Grant{Rung: 6, Base: 6, Split: []plan.Share{{Kbps: ladder[6]}}}
	for inHand, want := range map[time.Duration]plan.Rung{time.Second: 5, media.PartTime: 3} {
		v := newViewing(0, 1, "main")
		v.due = inHand
		for i := range v.weight {
			v.weight[i] = 130
		}
		if rung := steady(0, ps, &v, g, 2, 2500*time.Millisecond); rung != want {
			t.Errorf("with %v in hand it takes rung %d, not %d", inHand, rung, want)
		}
	}
}
