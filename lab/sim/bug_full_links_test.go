package sim

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

//suite:test full
func TestNoWatcherOfAnOverfullWireStallsOnAnyNetworkWhenItsSenderIsCutOff(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "T52-1", "a watcher stalls") {
		return
	}
	for evening := range uint64(128) { // about one in sixteen shows it
		s, atS := crowded(1, 24, 60, 9), 25+float64(evening%8)/8
		s.DurationS, s.Events = 40, append(s.Events, scenario.Event{AtS: atS, Do: scenario.Cut, From: scenario.FromControllers, Node: "e0"})
		_, gaps := playJudgedOn(t, s, 6+evening/8, 1, func(w *world) { w.at(atS, func() { w.edges[0].alone = true }) })
		for _, g := range gaps {
			if g.Viewer < 24 && g.ToS > 25 {
				t.Fatalf("on evening %d a watcher stalls: %+v", evening, g)
			}
		}
	}
}

// Ten seconds after a rush, or the death of an edge, the watchers are to lose under a hundredth of their time.
//
//suite:test full
func TestWatchersOfTwoFullLinksSoonPlaySmoothlyAgain(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-link-30", "watchers stall") {
		return
	}
	const watchers, fromS = 48, 35
	for network := uint64(1); network <= 8; network++ {
		rush, death := crowded(2, watchers, 100, 25), crowded(2, watchers, watchers, 9)
		death.Events = append(death.Events, scenario.Event{AtS: 25, Do: scenario.Kill, Node: "e0"})
		for _, s := range []*scenario.Scenario{death, rush} {
			_, gaps := playJudgedOn(t, s, network, 0.05, func(*world) {})
			stalls, lostS := 0, 0.0
			for _, g := range gaps {
				if g.Viewer < watchers && g.ToS > fromS {
					stalls, lostS = stalls+1, lostS+g.ToS-max(g.FromS, fromS)
				}
			}
			if lostS > watchers*(s.DurationS-fromS)/100 {
				t.Fatalf("on network %d the watchers stall %d times, for %.0f s in all", network, stalls, lostS)
			}
		}
	}
}

// The wire falls to 40%, which still carries everyone's lowest rung.
//
//suite:test full
func TestSeveralSendersStallNoMoreFansThanOneWhenTheirWireSlows(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-shards-1", "with four senders") {
		return
	}
	stalls := func(senders int) (count int) {
		s := ring(1, 160, 110_000, 28)
		s.Edges, s.Links[0].Senders = 4, senders
		s.Events = append(s.Events, scenario.Event{AtS: 20, Do: scenario.Rate, Node: "L0", Kbps: 44_000, Silent: true})
		_, gaps := playJudged(t, s, 1, func(*world) {})
		for _, g := range gaps {
			if g.ToS > 20 {
				count++
			}
		}
		return count
	}
	if one, four := stalls(1), stalls(4); four > one {
		t.Errorf("there are %d stalls of over 1 s with four senders, and %d with one", four, one)
	}
}
