package venue

import (
	"fmt"
	"strings"
	"testing"
)

func TestEachMachineHasOneWitness(t *testing.T) {
	noPeers := func(v *Venue) {
		for i := range v.Controllers {
			v.Controllers[i].Peer = ""
		}
	}
	for _, c := range []struct {
		// Each letter is the host of one node.
		controllers, origins, encoders, edges string
		edit                                  func(*Venue)
		want                                  string
	}{
		{"abc", "de", "f", "gh", nil, "c0 a:2, c1 b:2, c2 c:2, o0 d:3, o1 e:3"},
		{"abc", "Ab", "aef", "abc", nil, "c0 a:2, c1 b:2, c2 c:2, encoder e:7400"},
		{"abc", "ab", "", "abgh", nil, "c0 a:2, c1 b:2, c2 c:2, e2 g:7400"},
		{"abc", "ab", "", "gh", func(v *Venue) { v.Revoked = []string{"e0"} }, "c0 a:2, c1 b:2, c2 c:2, e1 h:7400"},
		{"abc", "d", "", "", noPeers, "c0 a:7400, c1 b:7400, c2 c:7400, o0 d:3"},
		{"abc", "ab", "c", "abc", nil, "c0 a:2, c1 b:2, c2 c:2"},
		{"aab", "ab", "c", "abc", func(v *Venue) { v.Etcd.Endpoints = []string{"etcd"} }, "c0 a:2, c1 a:2, c2 b:2"},
		{"aaa", "aa", "f", "ghi", nil, ""},
	} {
		v := Default()
		for i, host := range strings.Split(c.controllers, "") {
			v.Controllers = append(v.Controllers, Controller{Name: fmt.Sprint("c", i), Address: host + ":1", Peer: host + ":2"})
		}
		for i, host := range strings.Split(c.origins, "") {
			v.Origins = append(v.Origins, Origin{Name: fmt.Sprint("o", i), Address: host + ":3"})
		}
		for host := range strings.SplitSeq(c.encoders, "") {
			v.Feeds = append(v.Feeds, Feed{Host: host})
		}
		for i, host := range strings.Split(c.edges, "") {
			v.Edges = append(v.Edges, Edge{Name: fmt.Sprint("e", i), Public: fmt.Sprint("public", i, ":443"), Address: host + ":4"})
		}
		if c.edit != nil {
			c.edit(v)
		}
		var got []string
		for _, w := range v.Witnesses() {
			got = append(got, w.Node+" "+w.Address)
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestAWitnessDoesNotTakeAPortOfItsOwnNode(t *testing.T) {
	v := Default()
	for _, host := range []string{"a", "b", "c"} {
		v.Controllers = append(v.Controllers, Controller{Name: host, Address: host + ":1", Peer: host + ":2"})
	}
	v.Links = []Link{{Name: "L0", Public: "d:443", Address: "d:7400", Ops: "d:7401"}}
	if got := v.Witnesses()[3]; got != (Witness{"L0", "d:7402", true, "d"}) {
		t.Errorf("the fourth witness is %+v", got)
	}
}
