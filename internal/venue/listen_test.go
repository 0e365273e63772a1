package venue

import (
	"fmt"
	"net"
	"strings"
	"testing"
)

func TestANodeListensOnlyAtAnAddressOfItsOwnThatTheFileGives(t *testing.T) {
	cases := map[string]string{"127.0.0.9:1": "127.0.0.9:1", "localhost:1": "localhost:1", "server0.hall.example:1": ":1", "203.0.113.77:1": ":1"}
	own, _ := net.InterfaceAddrs()
	for _, a := range own {
		address := net.JoinHostPort(a.(*net.IPNet).IP.String(), "1")
		cases[address] = address
	}
	for address, want := range cases {
		if got := ListenOn(address); got != want {
			t.Errorf("for %s it listens on %s, want %s", address, got, want)
		}
		v := Venue{Edges: []Edge{{Public: address}, {Public: "203.0.113.9:443"}}}
		for _, v.Doors.Address = range []string{"", "203.0.113.9", "watch.hall.example"} {
			if host, _, _ := net.SplitHostPort(address); v.Doors.Address == "watch.hall.example" && !isLoopback(host) {
				want = ":1"
			}
			if got := v.ListenForFans(v.Edges[0]); got != want {
				t.Errorf("for %s, with doors at %q, it listens for fans on %s, want %s", address, v.Doors.Address, got, want)
			}
		}
	}
}

func TestAnEdgeWhoseOpsIsOnAllInterfacesIsAWitnessThatCanBeDialled(t *testing.T) {
	v := Default()
	v.Controllers = []Controller{{Name: "c0", Address: "s0:1"}, {Name: "c1", Address: "s1:1"}, {Name: "c2", Address: "s2:1"}}
	v.Edges = []Edge{{Name: "e0", Public: "e0:443", Ops: "0.0.0.0:9"}}
	if all := v.Witnesses(); len(all) != 4 || all[3].Address != "e0:7400" {
		t.Errorf("the witnesses are %v", all)
	}
}

func TestEachMachineMayHaveTheSameOpsAddressOnce(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "0.0.0.0"} {
		ops := fmt.Sprintf(`, ops: "%s:9"}]`, host)
		text := strings.NewReplacer(`"c0:2"}]`, `"c0:2"`+ops, `"o0:1"}]`, `"o0:1"`+ops).Replace(typed)
		if _, err := loadTyped(t, text); err != nil {
			t.Error(err)
		}
		if _, err := loadTyped(t, strings.Replace(text, "o0:1", "c0:3", 1)); !strings.Contains(fmt.Sprint(err), "origins[0].ops's port") {
			t.Errorf("for two on one machine it says: %v", err)
		}
	}
}
