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

// These are about the origins' time, by which a phone tells an old statement from a new one.

func TestATapShowsNoOldFootageThoughALiarAnswersFirst(t *testing.T) {
	t.Parallel()
	old := live(oldTake, opens-10*time.Second, 0)
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.takes, h.lied, h.links[0].delay, h.links[1].delay = append(h.takes, old), true, 0, 60*ms
	h.start(h.links[0], old)
	h.run(time.Second)
	h.tap("main")
	if h.run(5 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) {
		t.Error(h.story())
	}
}

// The footage was filmed after the phone had connected, so it is later than any statement that the phone has seen.
func TestATapShowsNoFootageThatWasFilmedWhileThePhoneWasIdle(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.run(50 * time.Second)
	recording := live(rightTake, 15*time.Second, 0)
	recording.Ago, h.lied, h.links[0].delay, h.links[1].delay = recording.From, true, 0, 60*ms
	h.start(h.links[0], recording)
	h.run(time.Second)
	h.tap("main")
	if h.run(5 * time.Second); h.startedIn() > time.Second || h.behind(h.played[0]) > liveDelay+plan.SegmentTime {
		t.Errorf("it began %v behind, with %s", h.behind(h.played[0]), h.story())
	}
}

// The camera is not in use today, so the honest link has nothing to say of it. Later that link is gone.
func TestOldFootageIsNotShownOfACameraThatAnHonestLinkDoesNotHave(t *testing.T) {
	t.Parallel()
	old := live(oldTake, opens-10*time.Second, 0)
	h := newHall(t, 2, named("other", live(rightTake, 0, 0)))
	h.takes, h.lied = append(h.takes, old), true
	h.start(h.links[0], old)
	h.run(time.Second)
	h.tap("main")
	h.run(10 * time.Second)
	played := len(h.played)
	h.links[1].dead = true
	h.tap("main")
	if h.run(10 * time.Second); played+len(h.played) > 0 {
		t.Error(h.story())
	}
}

// The fan taps as the phone connects, so the liar may answer before the honest link has said anything at all.
func TestOldFootageOfAnUnusedCameraStopsOnceAnHonestLinkHasConnected(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 300 * ms} {
		old := live(oldTake, opens-10*time.Second, 0)
		h := newHall(t, 2, named("other", live(rightTake, 0, 0)))
		h.takes, h.lied, h.links[1].delay = append(h.takes, old), true, delay
		h.start(h.links[0], old)
		h.tap("main")
		if h.run(10 * time.Second); len(h.played) > 0 && (delay == 0 || h.last().Done > h.tapped+delay+100*ms) {
			t.Errorf("with the honest link %v away: %s", delay, h.story())
		}
	}
}

// The phone connected before the filming. The camera has stopped since, and the honest link has its take or has forgotten it.
func TestAPhoneThatWasIdleIsShownNoFootageOfACameraThatHasStopped(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []bool{false, true} {
		camera, other := live(rightTake, opens+2*time.Second, opens+30*time.Second), named("other", live(9, 0, 0))
		h := newHall(t, 2, camera, other)
		if forgotten {
			h.start(h.links[1], other)
		}
		h.run(50 * time.Second)
		recording := live(rightTake, h.now-10*time.Second, 0)
		recording.Ago, h.lied, h.links[0].delay, h.links[1].delay = recording.From-camera.From, true, 0, 60*ms
		h.start(h.links[0], recording)
		h.run(time.Second)
		h.tap("main")
		if h.run(10 * time.Second); len(h.played) > 0 {
			t.Errorf("forgotten is %v: %s", forgotten, h.story())
		}
	}
}

// The tests of the oldTake date it an hour ago. Here it was filmed only so long before it is shown.
func TestOldFootageIsNotShownThoughItIsOnlySecondsOld(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{media.OffAir + plan.SegmentTime, 20 * time.Second, time.Minute} {
		for phase := range time.Duration(10) {
			if h := tapBesideAnotherTake(t, age, phase*media.PartTime); !slices.Equal(h.takesPlayed(), []media.Take{rightTake}) {
				t.Errorf("%v old: %s", age, h.story())
			}
		}
	}
}

// tapBesideAnotherTake has a liar answer first, with a take of some age that does not have the name.
func tapBesideAnotherTake(t *testing.T, age, phase time.Duration) *hall {
	old := live(oldTake, opens-10*time.Second, 0)
	h := newHall(t, 2, live(rightTake, 0, 0))
	old.Ago, h.takes, h.lied, h.links[0].delay, h.links[1].delay = age, append(h.takes, old), true, 0, 60*ms
	h.start(h.links[0], old)
	h.run(time.Second + phase)
	h.tap("main")
	h.run(5 * time.Second)
	return h
}

// No link lies. The venue's delay is long, and the phone connects anew while it plays the last that the camera filmed.
func TestAFanPlaysOutTheBufferOfACameraThatHasStopped(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		camera := live(rightTake, 0, opens+10*time.Second+phase*media.PartTime)
		h := newHall(t, 2, camera, named("other", live(9, 100*ms, 0)))
		h.liveDelay = proto.MostBuffer
		for _, n := range h.links {
			h.start(n, h.takes...)
		}
		h.tap("main")
		h.run(12 * time.Second)
		for range 8 {
			h.run(1100 * ms)
			h.disconnect(h.links[1])
		}
		if h.last().Position()+1 != camera.End(h.now) {
			t.Errorf("at phase %d it stopped %v early", phase, (h.last().Position() + 1).Until(camera.End(h.now)))
		}
	}
}

func TestATapOnACameraWaitsForNoSlowLink(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		h := newHall(t, 2, live(rightTake, 0, 0), named("other", live(1, 0, 0)))
		h.links[1].delay = 200 * ms
		h.run(10*time.Second + phase*media.PartTime)
		h.tap("main")
		if h.run(time.Second); h.startedIn() > 200*ms {
			t.Error(h.story())
		}
	}
}

// runWithOriginsTime is run, with each link's origin putting its time forward to that link's latest statement.
func (h *hall) runWithOriginsTime(span time.Duration) {
	for end := h.now + span; h.now < end; h.run(media.PartTime) {
		for _, n := range h.links {
			for _, take := range n.origin.Takes {
				if s := media.ReadStatement(n.origin.Relay.Latest()); s != nil && n.lie == nil && take.Until == 0 {
					take.Ago = min(take.Ago, relaytest.AsOf(h.now).Sub(s.AsOf))
				}
			}
		}
	}
}

// No link lies. The origins have never heard of each other, no link hears both, and the camera's has its clock an hour behind.
func TestAnOriginWhoseTimeIsBehindKeepsNobodyFromItsCamera(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]*relaytest.Take{"another feed": named("other", live(9, 0, 0)), "an earlier take": live(9, 0, opens-20*time.Second)} {
		camera := live(rightTake, 0, 0)
		camera.Ago = time.Hour
		h := newHall(t, 2, camera, other)
		h.start(h.links[0], camera)
		h.start(h.links[1], other)
		h.run(time.Second)
		h.tap("main")
		if h.runWithOriginsTime(12 * time.Second); !h.isWithTheCamera(rightTake) {
			t.Errorf("beside %s: %s", name, h.story())
		}
	}
}

// The fan comes within reach of a link whose origin is years ahead, and which does not have the camera.
func TestAFanPlaysOnBesideALinkWhoseOriginsTimeIsAhead(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(10) {
		camera, other := live(rightTake, 0, 0), named("other", live(9, 0, 0))
		camera.Ago = 3 * 365 * 24 * time.Hour
		h := newHall(t, 2, camera, other)
		h.start(h.links[0], camera)
		h.links[1].dead = true
		h.tap("main")
		h.run(10*time.Second + phase*media.PartTime)
		h.start(h.links[1], other)
		if h.runWithOriginsTime(20 * time.Second); h.longestStall() > 0 || camera.Ago > time.Minute {
			t.Errorf("the camera is %v behind, after %s", camera.Ago, h.story())
		}
	}
}

// The phone has just seen another camera's statement, and connects anew every few seconds.
func TestACameraThatIsLateOrSendsWholeSegmentsIsNotTakenForOld(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 3 * time.Second} {
		for phase := range time.Duration(10) {
			camera := live(rightTake, 0, 0)
			camera.Whole, camera.Ago = late == 0, late
			h := newHall(t, 2, camera, named("other", live(9, time.Second, 0)))
			h.tap("other")
			h.run(5*time.Second + phase*media.PartTime)
			h.tap("main")
			for range 6 {
				h.run(3100 * ms)
				h.disconnect(h.links[1])
			}
			if h.startedIn() > 200*ms && !camera.Whole || h.startedIn() > plan.SegmentTime || h.longestStall() > 50*ms {
				t.Errorf("%v late, at phase %d: %s", late, phase, h.story())
			}
		}
	}
}

// Origins and links come back with empty disks, and with their clocks set back. Only the phone remembers.
func TestALiveViewingOutlastsTheLossOfTheOriginsTime(t *testing.T) {
	t.Parallel()
	next := live(4, opens+10*time.Second, 0)
	next.Order, next.Ago = 1, time.Hour
	h := newHall(t, 2, live(9, 0, opens+5*time.Second), next)
	h.tap("main")
	h.run(8 * time.Second)
	for _, n := range h.links {
		h.start(n, next)
	}
	if h.runWithOriginsTime(12 * time.Second); !h.isWithTheCamera(4) {
		t.Error(h.story())
	}
}

// The origins have lost everything with their clocks set back, and the liar has kept a take of a higher order. The honest link
// has kept that take's last statement.
func TestATakeFromBeforeTheClocksWereSetBackKeepsNobodyFromTheCameraIfALinkRemembers(t *testing.T) {
	t.Parallel()
	for name, until := range map[string]time.Duration{"shown as live": 0, "only named": opens - 20*time.Second} {
		camera, kept := live(rightTake, 0, 0), live(9, 0, until)
		camera.Order, camera.Ago, kept.Ago = 1, time.Hour, 10*time.Minute
		h := newHall(t, 2, camera)
		h.takes = append(h.takes, kept)
		h.start(h.links[1], kept)
		h.tells(1)
		h.links[0].origin.Relay.Note(kept.Statement(kept.End(opens + 5*time.Minute)))
		h.runWithOriginsTime(media.OffAir + plan.SegmentTime) // until then the kept take counts as on the air
		h.tap("main")
		if h.runWithOriginsTime(30 * time.Second); !h.isWithTheCamera(rightTake) || len(h.takesPlayed()) > 1 {
			t.Errorf("%s: %s", name, h.story())
		}
	}
}

// The replay was held, expired, and is held again. The liar starts the viewing on the first statement, and then shows the second.
func TestAnOldExpiryEndsNoReplayBeforeASlowLinkHasAnswered(t *testing.T) {
	t.Parallel()
	take, before := replay(rightTake, 10), replay(rightTake, 10)
	before.Ago = time.Minute
	expiry := relaytest.Sign(&media.Statement{ID: take.ID, Kind: media.Replay, Removal: media.Expired, AsOf: relaytest.AsOf(-time.Second)})
	h := newHall(t, 2, take)
	h.start(h.links[0], before)
	h.lied, h.links[1].delay = true, 300*ms
	h.run(time.Second)
	h.tap("main")
	h.run(100 * ms)
	h.links[0].lie = says(func(m *proto.Status) { m.Statements = [][]byte{expiry} })
	if h.run(25 * time.Second); len(h.played) != 10*media.Parts || !h.status().Ended {
		t.Error(h.story())
	}
}

func TestALinksLatestStatementCostsOneCheckAndCountsOnlyIfSigned(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, live(rightTake, 0, 0))
	forged := slices.Clone(h.takes[0].Statement(media.PositionOf(1000, 0)))
	forged[len(forged)-1]++
	h.lied, h.links[0].lie = true, alters(func(_ *hall, m *proto.Latest) { m.Statement = forged })
	h.links[1].delay = 200 * ms
	h.run(time.Second)
	for range 100 {
		h.phone.Receive(h.now, phone.OwnRoute(0), &proto.Latest{Statement: forged})
		h.run(20 * ms)
	}
	opened := h.opened
	h.tap("main")
	if h.run(time.Second); opened > 2 || h.startedIn() > 100*ms {
		t.Errorf("it checked %d signatures, and had %s", opened, h.story())
	}
}

// The second encoder stops. The first one's origin never heard of it, so that take's order stays the lower. Link 0 is well.
func TestOneLinkCannotKeepTheNameFromComingBackToAnEarlierEncoder(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*hall){
		"it lies":    func(h *hall) { h.tells(1, "withdrawn") },
		"it is deaf": func(h *hall) { h.links[1].origin.Stopped = true },
	} {
		t.Run(name, func(t *testing.T) {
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

func TestAnExpiredReplayEndsThoughOneLinkGoesOnServingIt(t *testing.T) {
	t.Parallel()
	h := watching(t, replay(1, 40))
	h.lied = true
	h.expire(h.links[0])
	if h.run(30 * time.Second); !h.status().Ended {
		t.Errorf("30 s after the honest link heard of the expiry, it plays seq %d", h.last().Ref.Seq)
	}
}

// The camera is away, and the honest link's connection breaks for a second. It then names the camera's last take again.
func TestOldFootageStopsOnceAnHonestLinkIsBack(t *testing.T) {
	t.Parallel()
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
