package phone

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The lower rung takes a third of the bytes, and the fan is pressed.
func TestBugASegmentThatIsHalfInHandIsNotThrownAwayToSaveLess(t *testing.T) {
	status := proto.Status{Planned: true, PathKbps: 20_000, RoundTrip: 100 * time.Millisecond}
	ps := &paths{all: []*path{{grade: good, connection: connection{status: status}}}}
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
