package venue

import (
	"net/netip"
	"strings"
	"testing"
)

const wifiVenue = `
controllers: [{name: c0, address: "a:1", peer: "a:2", console: "a:3"}]
origins: [{name: o0, address: "a:4"}]
edges: [{name: e0, id: 0, public: "a:5", address: "a:6"}]
wifi: {subnets: [10.30.0.0/16]}
links:
  - {name: North-1, id: 7, kbps: 1000000, air: 0.88, aliases: ["02:00:00:00:0A:01"]}
  - {name: north-2, id: 8, kbps: 1000000, air: 0.5}
  - {name: cellular, id: 9, kbps: 50000, subnets: [0.0.0.0/0]}
`

func TestRadiosAreFoundByAnyFormOfTheirNames(t *testing.T) {
	v, err := Parse([]byte(wifiVenue))
	if err != nil {
		t.Fatal(err)
	}
	a := v.Addresses()
	for _, name := range []string{"north-1", "02-00-00-00-0a-01", "0200.0000.0A01", " 020000000a01"} {
		if id, found := a.Radios.Find(name); !found || id != 7 {
			t.Errorf("%q is not found", name)
		}
	}
	inside, _ := a.NetworkOf(netip.MustParseAddr("10.30.9.9"))
	outside, _ := a.NetworkOf(netip.MustParseAddr("192.0.2.1"))
	if _, found := a.Radios.Find("cellular"); found || !inside.WiFi || outside != (Network{Link: 9}) || v.LinkName(v.Topology().Unlocated(5)) != "unlocated" {
		t.Errorf("the networks are %+v and %+v", inside, outside)
	}
}

func TestMistakesAboutRadios(t *testing.T) {
	for _, c := range [][3]string{
		{"air: 0.88", "air: 88", "links[0].air"},
		{"wifi: {subnets: [10.30.0.0/16]}", "", "wifi.subnets"},
		{"air: 0.5", "air: 0.5, subnets: [10.1.0.0/16]", "all radios share wifi.subnets"},
		{"air: 0.5", "air: 0.5, aliases: [02-00-00-00-0a-01]", "links[1].aliases[0]"},
		{`, address: "a:6"`, "", "the locator needs it"},
		{"id: 8", "id: 65500", "links[1].id"},
		{"north-2", "unlocated", "links[1].name"},
		{"name: e0", "name: locator", "the locator's"},
	} {
		if _, err := Parse([]byte(strings.Replace(wifiVenue, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %q for %q the error is %v", c[1], c[0], err)
		}
	}
}
