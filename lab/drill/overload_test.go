package drill

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func TestAMachineThatDidNotKeepUpIsNamedASizeThatWouldFit(t *testing.T) {
	hall := &scenario.Scenario{Viewers: make([]scenario.Viewer, 9000), Links: make([]scenario.Link, 60)}
	for i := range hall.Links {
		hall.Links[i].Kbps = 300_000
	}
	for _, c := range []struct {
		what    string
		second  record.Machine
		seconds int
		want    string // in the last line; empty if it kept up
	}{
		{"busy, but in time", record.Machine{Cores: 32, BusyCores: 30, LateMs: 90, StalledShare: 0.04, DelayedPackets: 1000, LatePackets: 19}, 60, ""},
		{"a short hitch", record.Machine{Cores: 32, BusyCores: 32, LateMs: 500}, 2, ""},
		{"full", record.Machine{Cores: 32, BusyCores: 32}, 3, "6300 seats on 42 links of 300000"},
		{"late taps", record.Machine{Cores: 32, BusyCores: 29, LateMs: 200}, 3, "6750 seats on 45 links"},
		{"stalled phones on idle cores", record.Machine{Cores: 32, BusyCores: 16, StalledShare: 0.1}, 3, "7200 seats"},
		{"late packets", record.Machine{Cores: 32, BusyCores: 16, DelayedPackets: 1000, LatePackets: 20}, 1, "2.0% of delayed packets"},
		{"far too small", record.Machine{Cores: 2, BusyCores: 2}, 3, "450 seats on 3 links of 300000"},
		{"too small for one section", record.Machine{Cores: 1, BusyCores: 1}, 3, "275 seats on 3 links of 183333"},
	} {
		a, got := &Account{}, ""
		for range c.seconds {
			c.second.T++
			a.machines = append(a.machines, c.second)
		}
		if overload := a.Overload(hall); overload != nil {
			got = overload.String()
		}
		if (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("%s: %q", c.what, got)
		}
	}
}

func TestOneMachinesLatePacketsSpoilARunOnMany(t *testing.T) {
	a := &Account{machines: load{{Place: 1, Cores: 4, DelayedPackets: 100_000}, {Place: 2, Cores: 4, DelayedPackets: 1000, LatePackets: 100}}}
	if a.Overload(&scenario.Scenario{Viewers: make([]scenario.Viewer, 9), Links: []scenario.Link{{Kbps: 1000}}}) == nil {
		t.Error("the run counts")
	}
	var printed strings.Builder
	a.Print(&printed)
	lines := strings.Split(strings.TrimSpace(printed.String()), "\n")
	if last := lines[len(lines)-1]; !strings.HasPrefix(last, "2 ") || !strings.Contains(last, "10.0%") || strings.Count(printed.String(), "late") != 1 {
		t.Errorf("the late machine is not the one that is named:\n%s", &printed)
	}
}
