package deploy

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestTheVenueFileShowsTheDefaults(t *testing.T) {
	shown, err := venue.Parse(VenueFile)
	if err != nil {
		t.Fatal(err)
	}
	shown.Controllers, shown.Origins, shown.Edges, shown.Links, shown.Feeds = nil, nil, nil, nil, nil
	got, _ := shown.Text()
	want, _ := venue.Default().Text()
	if string(got) != string(want) {
		t.Errorf("venue.yaml shows\n%s\nand the defaults are\n%s", got, want)
	}
}

// otherLinksKeys exclude the subnets that the first link has, so examples in comments show them.
var otherLinksKeys = []string{"public", "address", "ops", "air", "aliases"}

func TestTheVenueFileShowsEveryKey(t *testing.T) {
	var shown any
	rig.Must(t, yaml.Unmarshal(VenueFile, &shown))
	wantKeys(t, "", reflect.TypeFor[venue.Venue](), shown)
}

func TestTheVenueFilesOtherKindsOfLinkAndItsRoomsWork(t *testing.T) {
	text := []byte(strings.NewReplacer("  # - ", "  - ", "subnets: []", "subnets: [10.30.0.0/16]", "rooms: []", "rooms:", "stands: []", "stands:").Replace(string(VenueFile)))
	_, err := venue.Parse(text)
	rig.Must(t, err)
	var shown struct{ Links []map[string]any }
	rig.Must(t, yaml.Unmarshal(text, &shown))
	for _, key := range otherLinksKeys {
		if !slices.ContainsFunc(shown.Links, func(link map[string]any) bool { return link[key] != nil }) {
			t.Errorf("venue.yaml does not show links.%s", key)
		}
	}
	var rooms struct{ Rooms, Stands any }
	rig.Must(t, yaml.Unmarshal(text, &rooms))
	wantKeys(t, "commented rooms.", reflect.TypeFor[[]venue.Room](), rooms.Rooms)
	wantKeys(t, "commented stands.", reflect.TypeFor[[]venue.Stand](), rooms.Stands)
}

// wantKeys looks for every field of typ in shown. The first item of a list speaks for the list.
func wantKeys(t *testing.T, prefix string, typ reflect.Type, shown any) {
	if list, ok := shown.([]any); ok && len(list) > 0 {
		shown = list[0]
	}
	if typ.Kind() == reflect.Slice || typ.Kind() == reflect.Pointer {
		typ = typ.Elem()
	}
	if typ.Kind() != reflect.Struct {
		return
	}
	values, _ := shown.(map[string]any)
	for field := range typ.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		value, ok := values[key]
		if prefix == "links." && slices.Contains(otherLinksKeys, key) {
			continue
		}
		if !ok {
			t.Errorf("venue.yaml does not show %s%s", prefix, key)
		}
		if key != "rooms" && key != "stands" { // a venue has none by default, so comments show them
			wantKeys(t, prefix+key+".", field.Type, value)
		}
	}
}
