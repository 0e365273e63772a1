package link

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/link/linktest"
	"github.com/kestrel-fabric/kestrel/internal/core/loan"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The last sender had two watchers, and they come one after the other.
func TestNoRoomIsKeptForAWatcherWhoHasCome(t *testing.T) {
	const now = time.Second
	for name, come := range map[string]func(*Link, plan.ViewerID){
		"stock players": func(l *Link, id plan.ViewerID) { l.Attach(now, id, nil, anyPart{}, 1) },
		"phones with two links": func(l *Link, id plan.ViewerID) {
			_ = l.Receive(now, l.Open(now, id, &proto.Hello{}, nil), &proto.Report{Report: plan.Report{Phase: plan.Playing, Paths: []plan.Path{{}, {Link: 1}}}})
		},
	} {
		config := Config{Ladder: plan.Ladder{800}, Store: linktest.OneCamera{}, Governor: overload.New(0), Claims: loan.Board{}}
		l := New(0, config, Settings{Kbps: 2000, BookPercent: 98, Shared: true, Edges: 2})
		l.Claims.Post(0, 1, loan.Listed, loan.Claims{l.ID: {LowestKbps: 1600}})
		l.Follow(now, &proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Born: now, Senders: plan.Senders{{Backup: 1}}})
		for id, want := range []plan.Kbps{800, 0} {
			come(l, plan.ViewerID(id))
			l.Expect(now, plan.ViewerID(id), now+time.Second)
			l.admission.Review(now)
			if kept := l.bookable() - l.admission.Usable(); kept != want {
				t.Errorf("with %d of the %s here, %d kbit/s are kept, want %d", id+1, name, kept, want)
			}
		}
	}
}
