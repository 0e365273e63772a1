package controller_test

import (
	"testing"
	"time"
)

// The whole venue loses power. One controller comes back on an old disk, one was behind, and the third, which has every
// plan, is only slow to boot. Links that have just started have seen no plan, and so must not count as vouching for a log.
// The hall holds the records against promise 3 when the test ends.
func TestAnOldDiskDoesNotVoteOnTheWordOfLinksThatHaveJustStarted(t *testing.T) {
	h := smallHall(t, 3).open()
	const good, behind, bad = "c1", "c2", "c0"
	restore := h.copyDisk(bad)
	h.kill(behind)
	for range 3 {
		h.awaitPlans()
	}
	h.kill(good, bad)
	restore()
	for i := range h.links {
		h.restartLink(i)
	}

	h.start(bad, behind)
	time.Sleep(5 * time.Second)
	h.start(good)
	h.awaitReady(h.names()...)
	h.awaitPlans()
}
