package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// Three links of 1.4 Mbit/s, under long jitter, have room for eight fans of twelve. One waits until others leave.
func TestAFanWhoWaitsStartsWithinASecondOfThereBeingRoom(t *testing.T) {
	t.Parallel()
	s, err := evening.Make(evening.WildNight, evening.Options{Seats: 12, Links: 3, DurationS: 40, Seed: 22})
	rig.Must(t, err)
	for network := uint64(1); network <= 200 && !t.Failed(); network++ { // about one in ten showed it
		hall{s}.holds(t, network)
	}
}
