package drill

import (
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func TestAMoveOpensNewPathsEarlyAndClosesOldOnesOnTime(t *testing.T) {
	s := &scenario.Scenario{
		Viewers: []scenario.Viewer{{Paths: scenario.Paths{"L0": 100, "L1": 200}}},
		Events:  []scenario.Event{{AtS: 1, Do: scenario.Move, Paths: scenario.Paths{"L1": 300, "L2": 400}}},
	}
	want := []reshaping{{1 - pathLeadS, 0, scenario.Paths{"L2": 400}}, {1, 0, scenario.Paths{"L0": 0, "L1": 300}}}
	if got := reshapings(s); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSeatingKeepsLinksAndViewersApart(t *testing.T) {
	s, err := evening.Make("small", evening.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, hosts := range []int{3, 5, 8, 24} {
		seats, err := (&Machines{Hosts: make([]string, hosts)}).seat(s)
		if err != nil {
			t.Fatal(err)
		}
		nodesOn, taken := map[int]int{}, map[seat]bool{}
		for _, machine := range seats.nodes {
			nodesOn[machine]++
		}
		for _, seat := range seats.viewers {
			if taken[seat] || nodesOn[seat.machine] > 0 || seat.machine >= hosts {
				t.Fatalf("on %d hosts, a viewer has seat %+v", hosts, seat)
			}
			taken[seat] = true
		}
		if hosts == 24 && len(nodesOn) != len(seats.nodes) {
			t.Errorf("with a host for each, %d nodes are on %d", len(seats.nodes), len(nodesOn))
		}
	}
}

func TestSetChangesOneKeyAndNamesAWrongOne(t *testing.T) {
	v := venue.Default()
	if err := Set([]string{"ladder_kbps=[1, 2]"})(v); err != nil || len(v.Ladder) != 2 || v.Name != venue.Default().Name {
		t.Errorf("got %+v, %v", v, err)
	}
	if err := Set([]string{"no.such=1"})(v); err == nil || !strings.Contains(err.Error(), "no.such") {
		t.Errorf("got %v", err)
	}
}
