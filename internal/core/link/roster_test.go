package link

import (
	"reflect"
	"testing"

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
