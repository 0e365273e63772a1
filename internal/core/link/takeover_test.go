package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The last sender had two watchers, and they come one after the other.
func TestNoRoomIsKeptForAWatcherWhoHasCome(t *testing.T) {
	for name, come := range map[string]func(*Link, plan.ViewerID){
		"stock players": func(l *Link, id plan.ViewerID) { l.Attach(0, id, nil, anyPart{}, 1) },
		"phones with two links": func(l *Link, id plan.ViewerID) {
			v := l.Open(0, id, &proto.Hello{}, nil).viewer
			v.playing, v.seat.links = true, 2
		},
	} {
		l := New(0, Config{Ladder: plan.Ladder{800}, Store: linktest.OneCamera{}, Governor: overload.New(0)}, Settings{Kbps: 2000, BookPercent: 98})
		l.control.placement, l.guest.others.LapsedKbps = &proto.Placement{}, 1600
		for id, want := range []plan.Kbps{800, 0} {
			come(l, plan.ViewerID(id))
			l.Expect(0, plan.ViewerID(id), time.Second)
			if l.reviewTakeover(0); l.control.awaitedKbps != want {
				t.Errorf("with %d of the %s here, %d kbit/s are kept, want %d", id+1, name, l.control.awaitedKbps, want)
			}
		}
	}
}
