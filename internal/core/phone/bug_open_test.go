package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// The origins have lost everything while their clocks were set back, so the camera's take has a lower order than one that the liar has kept.
func TestBugATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Duration{"shown as live": 0, "only named": opens - 20*time.Second} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Fails(t, "N-phone-7") {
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

// The second encoder stops. The first one's origin never heard of it, so that take's order stays the lower. Link 0 is well.
func TestBugOneLinkCannotKeepTheNameFromComingBackToAnEarlierEncoder(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*hall){
		"it lies":    func(h *hall) { h.tells(1, "withdrawn") },
		"it is deaf": func(h *hall) { h.links[1].origin.Stopped = true },
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Fails(t, "N-phone-8") {
				return
			}
			h := newHall(t, 2, live(9, 0, 0), live(4, opens+5*time.Second, opens+15*time.Second))
			h.tap("main")
			h.run(14 * time.Second)
			spoil(h)
			if h.run(26 * time.Second); !h.isWithTheCamera(9) {
				t.Error(h.story())
			}
		})
	}
}

func TestBugAnExpiredReplayEndsThoughOneLinkGoesOnServingIt(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-9") {
		return
	}
	h := watching(t, replay(1, 40))
	h.lied = true
	h.expire(h.links[0])
	if h.run(30 * time.Second); !h.status().Ended {
		t.Errorf("30 s after the honest link heard of the expiry, it plays seq %d", h.last().Ref.Seq)
	}
}

// The camera is away, and the honest link's connection breaks for a second. It then names the camera's last take again.
func TestBugOldFootageStopsOnceAnHonestLinkIsBack(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-10") {
		return
	}
	h := newHall(t, 2, live(9, 0, opens+5*time.Second))
	h.tap("main")
	h.run(3 * time.Second)
	h.tells(1, "old take")
	h.run(12 * time.Second)
	h.links[0].dead = true
	h.run(time.Second)
	h.links[0].dead = false
	h.run(5 * time.Second)
	back := h.now
	if h.run(20 * time.Second); slices.ContainsFunc(h.played, func(p phone.Part) bool { return p.Ref.Take == oldTake && p.Requested > back }) {
		t.Error(h.story())
	}
}

// isWithTheCamera tells whether the viewing is playing a take, and has not run dry.
func (h *hall) isWithTheCamera(take media.Take) bool {
	return len(h.played) > 0 && h.last().Ref.Take == take && h.endOf(h.last()) > h.now
}
