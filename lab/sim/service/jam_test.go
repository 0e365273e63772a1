package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// One wire falls silently from 107 to 6 Mbit/s, and a fan with weak paths needs it.
func TestBugAWeakPathOutlastsTheJamOfASlowWire(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/slow-wire.json")
	rig.Must(t, err)
	var under, waits float64
	for network := range uint64(10) {
		m := hall{s}.play(t, network+1).Measures
		under, waits = under+m["two_under_needlessly"], waits+m["long_stalls_steady"]
	}
	if under > 22 || waits > 0 { // 35 if the path is blamed
		t.Errorf("%v segments were two rungs under fair, and there were %v steady waits", under, waits)
	}
}
