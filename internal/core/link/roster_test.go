package link

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/overload"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func TestAControllerIsSentOnlyWhatItLacksOfTheRoster(t *testing.T) {
	before := Roster{1: {Kbps: 900}, 3: {Kbps: 900}, 4: {Kbps: 900}, 5: {Kbps: 900}, 7: {Kbps: 0}}
	after := Roster{1: {Kbps: 900}, 2: {Kbps: 900}, 4: {Kbps: 500}, 5: {Kbps: 0}, 6: {Kbps: 0}}
	want := &proto.Roster{
		Left: []plan.ViewerID{3, 7}, Joined: []plan.ViewerID{2, 6},
		Measurements: []proto.Measurement{{Viewer: 2, Kbps: 900}, {Viewer: 4, Kbps: 500}, {Viewer: 5}},
	}
	if got := after.Since(before); !reflect.DeepEqual(got, want) || after.Since(after) != nil {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := after.Since(nil); len(got.Joined) != 5 || len(got.Measurements) != 3 {
		t.Errorf("a new controller is sent %v", got)
	}
}

func TestControllersAreSentNoTickets(t *testing.T) {
	const ticket = "header.claims.signature.proof"
	l := New(0, Config{Ladder: plan.Ladder{800}, Governor: overload.New(0)}, Settings{Kbps: 10_000})
	l.Open(0, 7, &proto.Hello{Ticket: ticket}, nil)
	if sent := proto.AppendFramed(nil, &proto.Rosters{Links: []proto.Roster{*l.Roster().Since(nil)}}); len(l.Roster()) != 1 || bytes.Contains(sent, []byte(ticket)) {
		t.Errorf("the controllers are sent %q", sent)
	}
}
