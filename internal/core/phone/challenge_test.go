package phone_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// These are about takes whose statements cannot be told from the camera's, so that an origin has to be asked.

// The origins have lost everything while their clocks were set back, so the camera's take has a lower order than one that the liar has kept.
// Every honest link has lost its disk too, so the origins' time goes through the same readings again.
func TestATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCamera(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Duration{"shown as live": 0, "only named": opens - 20*time.Second} {
		t.Run(name, func(t *testing.T) {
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

// The other take is a standby encoder's, or was filmed until just now. Or it is older, and was filmed while the phone was idle, and the
// honest link is slow.
func TestALiarThatAnswersFirstShowsNothingWhileNoStatementCanExposeIt(t *testing.T) {
	t.Parallel()
	t.Run("a take of the last seconds", func(t *testing.T) {
		if h := tapBesideAnotherTake(t, 3*time.Second, 0); len(h.takesPlayed()) > 1 {
			t.Error(h.story())
		}
	})
	t.Run("an honest link that is silent", func(t *testing.T) {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.run(50 * time.Second)
		recording := live(rightTake, 15*time.Second, 0)
		recording.Ago, h.lied = recording.From, true
		h.start(h.links[0], recording)
		h.run(time.Second)
		h.links[1].paused = true
		h.tap("main")
		h.run(time.Second)
		h.links[1].paused = false
		if h.run(5 * time.Second); h.behind(h.played[0]) > 2*liveDelay {
			t.Error(h.story())
		}
	})
}

// The thief's take has the higher order, and its times are level with the camera's or ahead. The origins never catch up with them.
func TestNoFootageFromBeforeTheClocksWereSetBackIsShownWheneverItComes(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{0, time.Hour} {
		for _, when := range []string{"idle", "connecting", "honest link away", "playing"} {
			for phase := range time.Duration(5) {
				camera, kept := live(rightTake, 0, 0), live(9, 0, 0)
				camera.Order, kept.Ago = 1, -ahead
				h := newHall(t, 2, camera)
				h.takes, h.lied, h.links[0].delay, h.links[1].delay = append(h.takes, kept), true, 0, 60*ms
				h.now += phase * 420 * ms
				if h.links[1].dead = when == "honest link away"; when == "playing" {
					h.tap("main")
					h.run(5 * time.Second)
				}
				if h.start(h.links[0], kept); when == "idle" {
					h.run(time.Second)
				}
				if when != "playing" {
					h.tap("main")
				}
				h.run(3 * time.Second)
				h.links[1].dead = false
				h.run(20 * time.Second)
				slow := h.startedIn() > time.Second && when != "honest link away" || h.longestStall() > time.Second
				if !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) || !h.isWithTheCamera(rightTake) || slow {
					t.Errorf("%s, %v ahead, at phase %d: %s", when, ahead, phase, h.story())
				}
			}
		}
	}
}

// The camera is not in use. The phone reaches only the thief at first, and then an honest link too.
func TestFootageFromBeforeTheClocksWereSetBackStopsThoughNoTakeReplacesIt(t *testing.T) {
	t.Parallel()
	kept := live(9, 0, 0)
	h := newHall(t, 2, named("other", live(rightTake, 0, 0)))
	h.takes, h.lied = append(h.takes, kept), true
	h.start(h.links[0], kept)
	h.move(2000)
	h.tap("main")
	h.run(5 * time.Second)
	h.move(2000, 2000)
	came := h.now
	if h.run(30 * time.Second); h.endOf(h.last()) > came+media.OffAir+plan.SegmentTime {
		t.Error(h.story())
	}
}

// The encoder has run on through the loss, so the thief's footage is of the camera's own take, and its time is level with the camera's.
func TestATapShowsNoFootageOfTheSameTakeFromBeforeTheClocksWereSetBack(t *testing.T) {
	t.Parallel()
	for _, idle := range []time.Duration{0, 9 * time.Second} {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.lied, h.links[0].delay, h.links[1].delay = true, 0, 60*ms
		h.start(h.links[0], live(rightTake, 30*time.Second, 0))
		h.run(idle)
		h.tap("main")
		if h.run(5 * time.Second); h.startedIn() > time.Second || h.behind(h.played[0]) > liveDelay+plan.SegmentTime {
			t.Errorf("idle for %v: %s", idle, h.story())
		}
	}
}

// The honest link listed the first encoder's take, and was away when the name passed to the second's.
func TestALinkThatIsAwayBacksNoTake(t *testing.T) {
	t.Parallel()
	standby := live(3, 0, 0)
	h := newHall(t, 2, standby, live(rightTake, opens+5*time.Second, 0))
	h.lied = true
	h.start(h.links[0], standby)
	h.run(time.Second)
	h.links[1].dead = true
	h.run(9 * time.Second)
	h.tap("main")
	if h.run(5 * time.Second); len(h.played) > 0 {
		t.Error(h.story())
	}
}

// Both encoders are filming. The thief's origin attests the truth: that the standby's take does not have the name.
func TestATapShowsNothingOfAStandbyEncoder(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		for _, idle := range []time.Duration{0, 9 * time.Second} {
			standby := live(3, 0, 0)
			h := newHall(t, 2, live(rightTake, time.Second, 0), standby, named("other", live(3, 500*ms, 0)))
			h.lied, h.links[0].delay, h.links[1].delay = true, 0, 200*ms
			h.start(h.links[0], standby)
			h.now += phase * media.PartTime
			h.run(idle)
			h.tap("main")
			if h.run(5 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) || h.startedIn() > time.Second {
				t.Errorf("idle for %v, at phase %d: %s", idle, phase, h.story())
			}
		}
	}
}

// The thief had the recording attested while that was being filmed, for this very phone, and shows the answer under a new stamp or the old.
func TestAnAttestationCannotBeUsedAgain(t *testing.T) {
	t.Parallel()
	for _, restamp := range []bool{false, true} {
		camera := live(rightTake, 0, 0)
		h := newHall(t, 2, camera)
		var kept *proto.Attestation
		h.lied, h.links[1].dead, h.links[0].lie = true, true, alters(func(_ *hall, m *proto.Attestation) {
			if kept == nil {
				kept = new(*m)
			} else if stamp := m.Challenge.Stamp; restamp {
				*m = *kept
				m.Challenge.Stamp = stamp
			} else {
				*m = *kept
			}
		})
		h.tap("main")
		h.run(time.Second)
		h.tap("")
		h.run(20 * time.Second)
		recording := live(rightTake, 21*time.Second, 0)
		recording.Ago = recording.From
		h.start(h.links[0], recording)
		h.tap("main")
		if h.run(10 * time.Second); kept == nil || len(h.played) > 0 {
			t.Errorf("restamped is %v: %s", restamp, h.story())
		}
	}
}

func TestALinkThatDisputesEveryTakeCostsATapOneRoundTripAndAViewingNothing(t *testing.T) {
	t.Parallel()
	const restart = opens + 20*time.Second
	for phase := range time.Duration(10) {
		h := newHall(t, 2, live(9, 0, restart), live(4, restart, 0))
		h.tells(1, "no cameras", "no feed", "no attestation")
		h.run(time.Second + phase*media.PartTime)
		h.tap("main")
		h.runUntil(15 * time.Second)
		stalled := h.longestStall()
		if h.run(20 * time.Second); h.startedIn() > 200*ms || stalled > 0 || !h.isWithTheCamera(4) || h.longestStall() > time.Second {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}

func TestNoOriginIsAskedWhileTheLinksAgree(t *testing.T) {
	t.Parallel()
	h := newHall(t, 3, live(rightTake, 0, 0), named("other", live(9, 0, 0)), named("goal", replay(2, 5)))
	h.watch = func(work phone.Work) {
		for _, send := range work.Sends {
			if slices.ContainsFunc(send.Messages, func(m proto.Message) bool { _, is := m.(*proto.Challenge); return is }) {
				t.Fatalf("it asked at %v", h.now-opens)
			}
		}
	}
	for _, name := range []string{"", "main", "other", "goal", "", "main"} {
		h.tap(name)
		h.run(20 * time.Second)
	}
	h.links[2].dead = true
	h.run(20 * time.Second)
}

// No link lies. One has never been reached, so a tap on a camera would need an origin's word.
func TestReplaysAndSeeksPlayFromTheCacheWithNoOrigin(t *testing.T) {
	t.Parallel()
	for _, take := range []*relaytest.Take{replay(rightTake, 40), live(rightTake, 0, 0)} {
		h := newHall(t, 2, take)
		h.links[1].dead, h.grant.Rung = true, 0
		cue := phone.Cue{Take: rightTake, At: 50 * time.Second}
		h.seek(cue)
		h.run(time.Second)
		h.links[0].origin.Stopped = true
		h.seek(cue)
		if h.run(time.Second); h.startedIn() > 100*ms {
			t.Error(h.story())
		}
	}
}

// No link lies. One is dead, and the other hears no origin for a while around the tap, and loses what it is asked meanwhile.
func TestATapThatFindsNoOriginBeginsOnceOneIsBack(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{300 * ms, 3 * time.Second, 20 * time.Second} {
		for phase := range time.Duration(10) {
			h := newHall(t, 2, live(rightTake, 0, 0))
			h.links[1].dead = true
			h.tap("main")
			h.run(5*time.Second + phase*media.PartTime)
			h.links[0].origin.Stopped = true
			h.tap("main")
			h.run(away)
			h.links[0].origin.Stopped = false
			if h.run(10 * time.Second); h.startedIn() > away+plan.SegmentTime || !h.isWithTheCamera(rightTake) {
				t.Errorf("away for %v, at phase %d: %s", away, phase, h.story())
			}
		}
	}
}

// The thief disputes the camera's take, and shows the fan's ticket to the honest link, with as many challenges as that allows.
func TestAThiefWithTheFansTicketCannotUseUpItsChallenges(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.tells(1, "no cameras", "no feed", "no attestation")
	honest := h.links[0].core
	posing := honest.Open(h.now, 0, &proto.Hello{}, &conn{})
	for i := range 50 {
		if i == 23 {
			h.tap("main")
		}
		_ = honest.Receive(h.now, posing, &proto.Challenge{})
		h.run(100 * ms)
	}
	if h.startedIn() > 300*ms {
		t.Error(h.story())
	}
}

func TestForgedAttestationsCostTwoChecksForEachChallenge(t *testing.T) {
	t.Parallel()
	kept := live(9, 0, 0)
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.takes, h.lied, h.links[1].dead = append(h.takes, kept), true, true
	h.start(h.links[0], kept)
	h.tap("main")
	h.run(200 * ms)
	opened := h.opened
	for range 100 {
		h.phone.Receive(h.now, phone.OwnRoute(0), relaytest.Attest(h.now, &proto.Challenge{Stamp: h.now}, kept))
	}
	checked := h.opened - opened
	if h.run(time.Second); checked != 2 || len(h.played) > 0 {
		t.Errorf("it checked %d signatures, and had %s", checked, h.story())
	}
}

// The thief is sent the same nonce as the honest link, and is nearer to that than the phone is. It shows the fan's ticket there.
func TestAThiefThatRepeatsTheFansNonceDoesNotTakeItsAnswer(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.tells(1, "no cameras", "no feed", "no attestation")
	h.links[0].delay = 20 * ms
	h.run(time.Second)
	honest := h.links[0].core
	posing := honest.Open(h.now, 0, &proto.Hello{}, &conn{})
	h.onChallenge(1, func(m *proto.Challenge) { _ = honest.Receive(h.now, posing, m) })
	h.tap("main")
	if h.run(5 * time.Second); h.startedIn() > 300*ms {
		t.Error(h.story())
	}
}

func (h *hall) onChallenge(link plan.LinkID, f func(*proto.Challenge)) {
	h.watch = func(work phone.Work) {
		for _, send := range work.Sends {
			for _, message := range send.Messages {
				if m, is := message.(*proto.Challenge); is && send.Link == link {
					f(m)
				}
			}
		}
	}
}

// No link lies. One is dead, so every tap is a challenge, and they come faster than a link passes them on.
func TestAFanWhoFlicksThroughCamerasBesideADeadLinkDoesNotWait(t *testing.T) {
	t.Parallel()
	for taps := 1; taps <= 16; taps++ {
		if h := flickBesideADeadLink(t, taps); h.startedIn() > plan.Slot+100*ms {
			t.Errorf("after %d taps: %s", taps, h.story())
		}
	}
}

// flickBesideADeadLink has the fan tap five times a second, and then watch.
func flickBesideADeadLink(t *testing.T, taps int) *hall {
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.links[1].dead = true
	h.run(time.Second)
	for range taps {
		h.tap("main")
		h.run(200 * ms)
	}
	h.run(3 * time.Second)
	return h
}

// The thief brings the camera's true statement, and then disputes it. The honest link connects after the challenge, and has no newer one.
func TestALinkThatConnectsAfterAChallengeIsAskedToo(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := newHall(t, 2, live(rightTake, 0, 0))
		h.tells(1, "no cameras", "no feed", "no attestation")
		h.links[0].dead = true
		h.run(time.Second + phase*media.PartTime)
		h.tap("main")
		h.run(50 * ms)
		h.links[0].dead = false
		if h.run(5 * time.Second); h.startedIn() > 500*ms {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}

// The thief has each challenge answered first, with an older nonce of the phone's. That is a true word, but lapses just after the honest
// link's answer has come. Its statement from before the clocks were set back makes the camera seem old for good.
func TestAnAnswerThatIsAboutToLapseDoesNotDisplaceAFreshOne(t *testing.T) {
	t.Parallel()
	camera, kept := live(rightTake, 0, 0), live(9, 0, 0)
	camera.Order, kept.Ago = 1, -time.Hour
	h := newHall(t, 2, camera)
	h.takes, h.lied, h.links[0].delay = append(h.takes, kept), true, 0
	h.start(h.links[0], kept)
	var seen []*proto.Challenge
	asked := false
	h.onChallenge(0, func(m *proto.Challenge) { seen, asked = append(seen, m), true })
	for range 20 { // the thief gathers nonces
		h.tap("main")
		h.run(520 * ms)
	}
	h.links[0].lie = withholds[*proto.Attestation]
	for h.tap("main"); h.now < h.tapped+30*time.Second; {
		if h.run(4 * ms); asked {
			asked = false
			for _, m := range seen {
				if lapses := m.Stamp + media.OffAir; lapses > h.now+100*ms {
					h.phone.Receive(h.now, phone.OwnRoute(0), relaytest.Attest(h.now, m, camera))
					break
				}
			}
		}
	}
	if h.startedIn() > time.Second || h.longestStall() > 0 || !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) {
		t.Error(h.story())
	}
}

// The thief answers second, with a take of a higher order. The viewing goes to that while both are disputed, and comes back.
func TestATapThatReturnsToTheCamerasTakeAsksTheLinkThatHasIt(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		kept := live(3, 0, 0)
		kept.Order = 1 << 60
		h := newHall(t, 2, live(rightTake, time.Second, 0))
		h.takes, h.lied, h.links[0].delay, h.links[1].delay = append(h.takes, kept), true, 30*ms, 20*ms
		h.start(h.links[0], kept)
		h.run(3*time.Second + phase*media.PartTime)
		h.tap("main")
		if h.run(5 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) || h.startedIn() > 250*ms {
			t.Errorf("at phase %d: %s", phase, h.story())
		}
	}
}
