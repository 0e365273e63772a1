package planner

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const arena = `
controllers: [{name: c0, address: "c0:1", peer: "c0:2"}]
origins: [{name: o0, address: "o0:1"}]
edges:
  - {name: e0, id: 10, public: "e0:443", address: "e0:1", kbps: 1000000}
  - {name: e1, id: 11, public: "e1:443", address: "e1:1", kbps: 10000000}
wifi: {subnets: [10.30.0.0/16]}
links:
  - {name: east-1, id: 0, kbps: 1000000, air: 0.88}
  - {name: east-2, id: 1, kbps: 1000000, air: 0.88}
  - {name: west, id: 2, kbps: 1000000, air: 0.88}
  - {name: away, id: 3, kbps: 1000000, air: 0.88}
  - {name: boxes, id: 4, kbps: 2000000, subnets: [10.20.0.0/16]}
  - {name: annex, id: 5, kbps: 100000, public: "annex:443"}
stands:
  - {name: East stand, seats: 80, links: ["east-*"]}
  - {name: West, seats: 140, links: [west]}
  - {name: Away, seats: 400, links: [away]}
  - {name: Boxes, seats: 1900, links: [boxes]}
  - {name: Annex, seats: 300, links: [annex]}
`

const want = `With 50% of the seats watching:
STAND       LINKS  WATCHING  TYPICAL     LOWEST 5%   ROOM
East stand  2      40        3.4 Mbit/s  1.4 Mbit/s  enough
West        1      70        0.9 Mbit/s  0.8 Mbit/s  tight: other traffic can stall fans
Away        1      200       0.8 Mbit/s  0.0 Mbit/s  too little: no video for 76
Boxes       1      950       1.7 Mbit/s  1.4 Mbit/s  enough
Annex       1      150       0.8 Mbit/s  0.0 Mbit/s  too little: no video for 44
The edges send 2.03 Gbit/s. Each needs %s, for its 2.03 Gbit/s while e0 is down.
Without e1 their kbps add up to only 0.95 Gbit/s of video, so fans would then get less.
A link with an address of its own sends up to 0.09 Gbit/s, and needs 1 core.
`

func TestEachStandGetsWhatItsOwnLinksCarry(t *testing.T) {
	v, err := venue.Parse([]byte(arena))
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	if err := Make(v, Crowd{TakeUp: 0.5, SoloKbps: 120_000, Other: 0.2}).Print(&got, v); err != nil || got.String() != strings.Replace(want, "%s", cores(2_030_000), 1) {
		t.Errorf("%v:\n%s", err, &got)
	}
}

func TestMistakesInStandsAreNamed(t *testing.T) {
	_, err := venue.Parse([]byte(arena + "  - {name: West, seats: 0, links: [\"north-*\"]}\n  - {seats: 5}\n"))
	for _, want := range []string{`stands[5].name: is "West"`, "stands[5].seats", "stands[5].links[0]", "stands[6].name", "stands[6].links"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s in %v", want, err)
		}
	}
}
