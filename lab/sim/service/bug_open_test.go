package service

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// alwaysHolds plays the evening on two networks, so that a lucky one does not pass for a cure.
func (h hall) alwaysHolds(t *testing.T) {
	t.Helper()
	for seed := range uint64(2) {
		h.holds(t, seed+1)
	}
}

func wildNight(t *testing.T, seed uint64) hall {
	s, err := evening.Make(evening.WildNight, evening.Options{Seed: seed})
	rig.Must(t, err)
	return hall{s}
}

// Most phones have only weak paths, and need their share of a link whose wire has fallen to a fifteenth.
func TestWeakPhonesKeepTheirShareOfASlowWire(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "F-B", "no steady") {
		return
	}
	for seed := uint64(13); seed < 60 && !t.Failed(); seed++ { // most of these halls hold
		for _, breach := range fansSag(t, seed, 6000, 60) {
			t.Errorf("seed %d: %q failed %d times", seed, breach.Rule, breach.Count)
		}
	}
}

// In an ordinary hall, one wire falls silently from 107 to 6 Mbit/s. Fan 32 needs it, and its one other weak path, for the fair rung.
func TestAFanWhoNeedsASlowWireStaysFairInAnOrdinaryHall(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-check-7", "no steady") {
		return
	}
	s, err := scenario.Load("testdata/slow-wire.json")
	rig.Must(t, err)
	for network := uint64(24); network <= 200 && !t.Failed(); network++ { // about one in twenty shows it
		hall{s}.holds(t, network)
	}
}

// Each fan has one strong path to an idle link, with a round trip of 1 s or 1.4 s.
func TestFansOnVeryFarPathsDoNotWait(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-check-9", "two rungs under its fair one") {
		return
	}
	for _, link := range []scenario.Link{{ID: "L0", Kbps: 60000, DelayMs: 500}, {ID: "L0", Kbps: 60000, DelayMs: 700}} {
		h := newHall(60, link)
		for range 2 {
			h.seat(scenario.Paths{"L0": 20000}, 1)
		}
		h.holds(t, 1)
	}
}

// Every path is weak, so each fan needs all of its own for its fair rung. The wires are so small that waiting for them makes a path
// up to a quarter slower. Most networks show that.
func TestPhonesThatNeedAllTheirWeakPathsStayFair(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "F-C", "no steady wait") {
		return
	}
	h := wildNight(t, 259)
	for network, waits := uint64(1), 0.0; network <= 40 && waits == 0; network++ {
		waits = h.holds(t, network)["long_stalls_steady"]
	}
}

// Every path is a few times the lowest rung at most, loses 4% of its packets, and is first taken to carry far more.
func TestVeryWeakPathsAreNotHandedSecondsOfBytes(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "F-4", "no steady wait") {
		return
	}
	wildNight(t, 5098).alwaysHolds(t)
}

// Links of about 22 Mbit/s sag silently, under 99 ms of jitter.
func TestASmallLinkUnderJitterSeesItsWireSag(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "F-5", "no steady wait") {
		return
	}
	h := wildNight(t, 232)
	for seed := uint64(1); seed <= 40 && !t.Failed(); seed++ { // up to half of the networks hold by chance
		h.holds(t, seed)
	}
}

// A link hangs, and is known to have only as the next segment begins to play. The other link then cannot bring the rest of that to all.
func TestFansWhoseLinkHangsJustBeforeASegmentStallForUnderASecond(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-chance-2", "long stalls") {
		return
	}
	for network := uint64(1); network <= 300 && !t.Failed(); network++ { // about one in twenty shows it
		loseMainPath(t, scenario.Pause, 15.3, 30_000, 20_000, network)
	}
}

// Ten fans have paths of 28 Mbit/s to an idle link. Up to 90 ms are added to each round trip of 20 ms, and packets are lost. BBR's window then
// lets through less than half of that for seconds at a time.
func TestStrongPathsAreUsedInFullUnderLongJitter(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-5", "two rungs under its fair one") {
		return
	}
	h := newHall(30, scenario.Link{ID: "L0", Kbps: 600_000, DelayMs: 10, JitterMs: 90, LossPercent: 0.5})
	for range 10 {
		h.seat(scenario.Paths{"L0": 28_000}, 1)
	}
	h.alwaysHolds(t)
}

// Some fans need two or three paths of under 200 kbit/s each for the lowest rung. They have little to spare for statuses and headers.
func TestFansWhoNeedSeveralCrawlingPathsDoNotWait(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-20", "no steady wait") {
		return
	}
	h := wildNight(t, 307)
	for network := uint64(1); network <= 8 && !t.Failed(); network++ { // about four in five show it
		h.holds(t, network)
	}
}

// Fans are 0.8 s behind the camera, on weak paths with 86 ms of jitter, and some scenes are nearly twice nominal.
func TestWeakPathsAreNotReadTooHighUnderLongJitter(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-10", "no steady wait") {
		return
	}
	h := wildNight(t, 30590)
	for network := uint64(1); network <= 6 && !t.Failed(); network++ {
		h.holds(t, network)
	}
}

// Paths fade and heal under long jitter. A link that took that for a backlog would find their rates again only step by step.
func TestAPathThatHasHealedIsSoonUsedAgainUnderJitter(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-plan-2", "two rungs under fair") {
		return
	}
	for network := uint64(1); network <= 40 && !t.Failed(); network++ { // over half hold by chance
		if under := healingHall(2, 90).play(t, network).Measures["two_under_fair"]; under > 0 {
			t.Errorf("network %d: %.0f segments were two rungs under fair", network, under)
		}
	}
}

// The ladder is fine, and every path is weak.
func TestFansOnWeakPathsShedNoMoreThanTheyMust(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-phone-34", "two rungs under fair") {
		return
	}
	if n := wildNight(t, 21158).play(t, 1).Measures["two_under_needlessly"]; n > 0 {
		t.Errorf("%v segments are two rungs under fair, though more fitted", n)
	}
}

// A link restarts beside very weak paths, under 82 ms of jitter.
func TestWeakPathsDoNotMakeARestartedLinkSeemSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-9", "no steady") {
		return
	}
	h := wildNight(t, 61)
	for network := uint64(38); network <= 200 && !t.Failed(); network++ { // about one in twenty shows it
		h.holds(t, network)
	}
}

// Nearly every path of a lossy link fades within a second, to between 330 kbit/s and 3 Mbit/s. Its wire is whole, and with no trials the hall holds.
func TestTrialsOfAWholeWireCostFadedFansNoRung(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "N-meter-14", "two rungs under its fair one") {
		return
	}
	s, err := scenario.Load("testdata/fading-hall.json.gz")
	rig.Must(t, err)
	for network := uint64(1); network <= 12 && !t.Failed(); network++ { // most show it
		hall{s}.holds(t, network)
	}
}
