package phone_test

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The origins have lost everything while their clocks were set back, so the camera's take has a lower order than one that the liar has kept.
// Every honest link has lost its disk too, so the origins' time goes through the same readings again.
func TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Duration{"shown as live": 0, "only named": opens - 20*time.Second} {
		t.Run(name, func(t *testing.T) {
			if until == 0 && knownbug.Fails(t, "N-phone-7") {
				return
			}
			camera, kept := live(rightTake, 0, 0), live(9, 0, until)
			camera.Order = 1
			h := newHall(t, 2, camera)
			h.takes, h.lied = append(h.takes, kept), true
			h.start(h.links[1], kept)
			h.run(time.Second)
			h.tap("main")
			if h.run(30 * time.Second); !h.isWithTheCamera(rightTake) {
				t.Error(h.story())
			}
		})
	}
}
