package walk

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func TestTheSheetHasEachLinksLatestWordFromEitherOrigin(t *testing.T) {
	v := &venue.Venue{Links: []venue.Link{
		{Name: "East", ID: 0, Air: 0.9, Aliases: []string{"02:00:00:00:0A:01"}}, {Name: "west", ID: 1, Air: 0.9}, {Name: "north", ID: 2, Air: 0.9},
		{Name: "cellular", ID: 3, Subnets: []string{"0.0.0.0/0"}},
	}}
	good, stalled := Figures{Kbps: 4000, StartMs: 300}, Figures{Kbps: 800, StartMs: 300, StalledMs: 1200}
	got := Join(v, []Notes{
		{Latest([]Test{{At: 1, Link: "west", Figures: good}, {At: 7, Link: "west", Figures: stalled}, {At: 2, Link: "gone"}}), Heard{"020000000a01": 5, "lobby": 3}},
		{[]Test{{At: 3, Link: "west", Figures: good}, {At: 4, Link: "cellular", Figures: good}}, Heard{"east": 4, "lobby": 3}},
	})
	want := Sheet{Unlisted: []string{"lobby"}, Links: []Row{
		{Name: "East", Radio: true, Heard: 5},
		{Name: "west", Radio: true, Heard: 7, Test: &Test{At: 7, Link: "west", Figures: stalled}, Fault: "the picture stood still for 1.2 s"},
		{Name: "north", Radio: true},
		{Name: "cellular", Test: &Test{At: 4, Link: "cellular", Figures: good}},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func TestStrangersDoNotCrowdOutARadio(t *testing.T) {
	var ear Ear
	for i := range 1000 {
		ear.Hear(fmt.Sprint("stranger-", i), 1, nil)
	}
	if ear.Hear("east", 2, venue.Radios{"east": 0}); len(ear.All()) != mostUnlisted+1 || ear.All()["east"] != 2 {
		t.Errorf("it has %v", ear.All())
	}
}
