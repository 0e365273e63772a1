package scenario_test

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const wifi = `{"name": "wifi", "duration_s": 60, "ladder_kbps": [800], "controllers": 3, "origins": 2, "edges": 2,
	"locator": {"after_s": 1, "rate_every_s": 60, "rate_error": 0.3},
	"links": [{"id": "L0", "kbps": 1000000, "air": 0.75, "busy_percent": 20}, {"id": "cellular", "kbps": 50000}],
	"viewers": [{"id": 0, "paths": {}}, {"id": 1, "paths": {"cellular": 9000}}],
	"events": [{"at_s": 1, "do": "move", "viewer": 0, "paths": {"L0": 14000}, "new_address": true},
		{"at_s": 5, "do": "busy", "node": "L0", "percent": 25, "for_s": 5}, {"at_s": 20, "do": "rate", "node": "L0", "kbps": 0}]}`

func TestRadios(t *testing.T) {
	s, err := scenario.Parse([]byte(wifi))
	if err != nil {
		t.Fatal(err)
	}
	if !s.OnWiFi(0) || s.OnWiFi(1) || !s.Events[0].NewAddress || s.RateAt(0, 6) != 1_000_000 {
		t.Errorf("read as %+v", s)
	}
	for at, want := range map[float64]float64{0: 0.75, 6: 0.5, 11: 0.75, 21: 0} {
		if air := s.AirAt(0, at); air != want {
			t.Errorf("at %v s the radio has %v of the time, not %v", at, air, want)
		}
	}
}

func TestMistakesAboutRadios(t *testing.T) {
	for _, c := range [][3]string{
		{`"edges": 2`, `"edges": 0`, "links[0].air: 0.75 makes a radio, which needs edges"},
		{`{"L0": 14000}`, `{"L0": 14000, "cellular": 1}`, "must be the only path"},
		{`"busy", "node": "L0"`, `"busy", "node": "cellular"`, `"cellular" is not a radio`},
		{`"kbps": 0`, `"kbps": 5`, "events[2].kbps: 5 is not 0"},
	} {
		if _, err := scenario.Parse([]byte(strings.Replace(wifi, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s the error is %v", c[1], err)
		}
	}
}
