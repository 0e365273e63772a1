package deploy

import (
	"bytes"
	"maps"
	"reflect"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/kestrel-fabric/kestrel/internal/venue"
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

func TestTheVenueFileShowsEveryKey(t *testing.T) {
	var shown any
	if err := yaml.Unmarshal(bytes.ReplaceAll(VenueFile, []byte("  # - "), []byte("  - ")), &shown); err != nil {
		t.Fatal(err)
	}
	wantKeys(t, "", reflect.TypeFor[venue.Venue](), shown)
}

// wantKeys looks for every field of typ in shown. The items of a list count together, since some keys exclude each other.
func wantKeys(t *testing.T, prefix string, typ reflect.Type, shown any) {
	if list, ok := shown.([]any); ok && len(list) > 0 {
		together := map[string]any{}
		for _, item := range list {
			values, _ := item.(map[string]any)
			maps.Copy(together, values)
		}
		shown = together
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
		if !ok {
			t.Errorf("venue.yaml does not show %s%s", prefix, key)
		}
		wantKeys(t, prefix+key+".", field.Type, value)
	}
}
