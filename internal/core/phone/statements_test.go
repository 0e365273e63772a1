package phone_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// "One lying link cannot stop a phone that has an honest one." In these tests one link lies, and the others are honest.

// owesNothing has the liar ask for no share, so that it never owes a part and is never found late.
var owesNothing = []string{"slow", "draining", "no bytes"}

func TestALinkThatOwesNothingCannotLeadAViewingAway(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a tap on a camera", "a tap on a replay", "a seek in a camera", "a seek in a replay"} {
		const tries = 20
		stopped := 0
		for phase := range time.Duration(tries) {
			take := live(rightTake, 0, 0)
			if kind == "a tap on a replay" || kind == "a seek in a replay" {
				take = replay(rightTake, 40)
			}
			h := newHall(t, 2, take)
			h.links[0].delay, h.links[1].delay = 0, 30*ms // so that its word comes before the first picture
			h.tells(0, owesNothing...)
			idle := h.links[0].lie
			h.links[0].lie = func(h *hall, message proto.Message) bool {
				if m, ok := message.(*proto.Status); ok && m.Feed.Take != 0 {
					m.Feed.Kind, m.Feed.End, m.Feed.Oldest, m.Feed.EndAt = media.Live, media.Usual.At(1<<20, 0), 1<<20-15, h.now
				}
				return idle(h, message)
			}
			h.run(time.Second + phase*53*ms)
			if kind == "a seek in a camera" || kind == "a seek in a replay" {
				h.seek(phone.Cue{Take: rightTake, At: 50 * time.Second})
			} else {
				h.tap("main")
			}
			if h.run(30 * time.Second); len(h.segments()) < 12 {
				stopped++
			}
		}
		if stopped > 0 {
			t.Errorf("%s: it had not played after 30 s in %d of %d tries", kind, stopped, tries)
		}
	}
}

func TestALinkThatNamesFalseTakesCannotStopATapOnAReplay(t *testing.T) {
	t.Parallel()
	const tries = 20
	for liar := range 2 {
		stopped := 0
		for phase := range time.Duration(tries) {
			h := newHall(t, 2, replay(rightTake, 20))
			h.tells(liar, "no such take")
			h.run(time.Second + phase*53*ms)
			h.tap("main")
			if h.run(20 * time.Second); h.startedIn() > 2*time.Second {
				stopped++
			}
		}
		if stopped > 0 {
			t.Errorf("link %d lies: the replay did not start in %d of %d tries", liar, stopped, tries)
		}
	}
}

// These are the trials of TestRandomLiesLeaveThePhonePlaying that fail among its first 3,000 seeds.
func TestTheRandomLiesThatStopThePhoneLeaveItPlaying(t *testing.T) {
	t.Parallel()
	for _, c := range []trial{
		{lies: []string{"far future", "any status", "top rung"}, links: 2, liar: 1, first: true, lasts: forEver, seed: 1098},
		{lies: []string{"far future", "bad key frames", "any status"}, links: 3, first: true, lasts: forEver, seed: 1467},
		{lies: []string{"old take", "late", "no such take"}, links: 3, first: true, lasts: forEver, seed: 1557},
		{lies: []string{"far future", "any status"}, links: 2, first: true, from: 625 * ms, lasts: forEver, seed: 1623},
		{lies: []string{"any status", "bad bytes", "far future", "no plan"}, links: 2, first: true, lasts: forEver, seed: 1728},
	} {
		t.Run(fmt.Sprint(c.seed), c.run)
	}
}

// The liar answers the tap first, with a take that is over. The honest link tells of the camera's present take twice a second.
func TestOldFootageIsNotShownAsLiveBesideAnHonestLink(t *testing.T) {
	t.Parallel()
	old := live(oldTake, opens-10*time.Second, 0)
	h := newHall(t, 2, live(rightTake, 0, 0))
	h.takes, h.lied, h.links[0].delay = append(h.takes, old), true, 0
	h.start(h.links[0], old)
	h.run(time.Second)
	h.tap("main")
	h.run(2 * time.Minute)
	shown := slices.DeleteFunc(slices.Clone(h.played), func(p phone.Part) bool { return p.Ref.Take != oldTake })
	if span := time.Duration(len(shown)) * media.PartTime; span > 10*time.Second || h.last().Ref.Take != rightTake {
		t.Errorf("in 2 minutes it showed %v of old footage as live", span)
	}
}

func TestAWithdrawnReplayEndsThoughOneLinkGoesOnServingIt(t *testing.T) {
	t.Parallel()
	h := newHall(t, 2, replay(rightTake, 40))
	h.lied = true
	h.start(h.links[0], replay(rightTake, 40)) // a copy of its own, which is never withdrawn
	h.run(time.Second)
	h.tap("main")
	h.run(5 * time.Second)
	h.takes[0].Withdrawn = true
	if h.run(30 * time.Second); !h.status().Ended {
		t.Errorf("30 s after the honest link heard of the withdrawal, it plays seq %d", h.last().Ref.Seq)
	}
}

// The honest link is away for 20 s, or the camera is. Nothing has been withdrawn.
func TestOneLinkCannotEndAViewingForGood(t *testing.T) {
	t.Parallel()
	t.Run("a replay, while the honest link restarts", func(t *testing.T) {
		h := newHall(t, 2, replay(rightTake, 15))
		h.tap("main")
		h.run(5 * time.Second)
		h.tells(0, "withdrawn", "no bytes")
		h.links[1].dead = true
		h.run(20 * time.Second)
		h.start(h.links[1], h.takes...)
		if h.run(40 * time.Second); len(h.segments()) != 15 {
			t.Errorf("ended is %v, after %s", h.status().Ended, h.story())
		}
	})
	t.Run("a camera whose encoder restarts, while the honest link is drained", func(t *testing.T) {
		h := newHall(t, 2, live(9, 0, opens+5*time.Second), live(4, opens+25*time.Second, 0))
		h.links[1].draining = true
		h.tap("main")
		h.run(3 * time.Second)
		h.tells(0, "withdrawn", "no bytes")
		if h.run(40 * time.Second); h.status().Ended || h.last().Ref.Take != 4 {
			t.Errorf("ended is %v, after %s", h.status().Ended, h.story())
		}
	})
}

// The liar has kept every statement and segment of the camera's present take, and shows them as they were some time ago.
func TestOldStatementsOfTheRightTakeHoldNobodyInThePast(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{7 * time.Second, 20 * time.Second, 50 * time.Second} {
		for _, cue := range []phone.Cue{{Live: true}, {Take: rightTake, At: opens - 3*time.Second}} {
			h := newHall(t, 2, live(rightTake, 0, 0))
			h.start(h.links[0], live(rightTake, lag, 0))
			h.lied, h.links[0].delay, h.links[1].delay = true, 0, 60*ms
			h.run(time.Second)
			h.seek(cue)
			h.run(6 * time.Second)
			if shown, _ := h.firstShown(); h.behind(h.last()) > 4*plan.SegmentTime || cue.Take != 0 && shown != cue.At || h.longestStall() > time.Second {
				t.Errorf("from %+v, beside a link that is %v late: %s", cue, lag, h.story())
			}
		}
	}
}

func TestAWithdrawalEndsNoViewingOfAnotherTake(t *testing.T) {
	t.Parallel()
	rival := replay(oldTake, 20)
	stated := rival.Description().Proof
	rival.Withdrawn = true
	for _, take := range []*relaytest.Take{live(rightTake, 0, 0), replay(oldTake+1, 20)} {
		h := watching(t, take)
		h.lied, h.links[0].lie = true, says(func(m *proto.Status) { m.Statements = [][]byte{rival.Description().Proof, stated} })
		if h.run(20 * time.Second); h.status().Ended || h.longestStall() > 0 {
			t.Error(h.story())
		}
	}
}

// A signature takes a browser milliseconds, during which it does nothing else.
func TestNoFloodMakesAPhoneCheckManySignatures(t *testing.T) {
	t.Parallel()
	take, old := live(rightTake, 0, 0), live(oldTake, 0, 0)
	forged := func(signed []byte) []byte {
		return append(slices.Clone(signed[:len(signed)-1]), ^signed[len(signed)-1])
	}
	piece := func(p *media.Part, signed []byte) proto.Message {
		return &proto.Piece{Viewing: 1, Slices: media.AllSlices, Signed: signed, Video: p.Video}
	}
	for name, flood := range map[string]func(end media.Position, i int) proto.Message{
		"forged headers": func(end media.Position, i int) proto.Message {
			p := take.Parts(ladder, end.Seq(), plan.Rung(i%3))[i%media.Parts]
			return piece(p, forged(p.Signed))
		},
		"true headers that are not wanted": func(_ media.Position, i int) proto.Message {
			p := take.Parts(ladder, i%5, 0)[i%media.Parts]
			return piece(p, p.Signed)
		},
		"forged statements": func(end media.Position, _ int) proto.Message {
			return &proto.Status{Viewing: 1, Statements: [][]byte{forged(take.Statement(end + media.Parts))}}
		},
		"old statements": func(_ media.Position, i int) proto.Message {
			return &proto.Status{Viewing: 1, Statements: [][]byte{old.Statement(media.PositionOf(i/2, 0))}}
		},
	} {
		h := watching(t, take)
		h.lied, h.opened = true, 0
		for i := range 1000 {
			h.phone.Receive(h.now, phone.OwnRoute(0), flood(take.End(h.now), i))
			if h.work(); i%10 == 0 {
				h.run(20 * ms)
			}
		}
		if h.opened > 30 || h.longestStall() > 0 {
			t.Errorf("%s: it checked %d signatures in 2 s, and had %s", name, h.opened, h.story())
		}
	}
}

// The seeks are to a point in the window, to one that has left it, and to one that is not yet filmed.
func TestEachLieLeavesASeekPlaying(t *testing.T) {
	t.Parallel()
	for name := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range 12 {
				at := []time.Duration{opens - 10*time.Second, 0, time.Hour}[i%3]
				h := newHall(t, 2, live(rightTake, 0, 0))
				h.links[i&1].delay = time.Duration(i/6) * 10 * ms
				h.tells(i&1, name)
				h.run(time.Second + time.Duration(i)*130*ms)
				h.seek(phone.Cue{Take: rightTake, At: at})
				h.run(6 * time.Second)
				if h.startedIn() > time.Second || h.longestStall() > time.Second || len(h.takesPlayed()) != 1 {
					t.Fatalf("case %d: %s", i, h.story())
				}
				if shown, _ := h.firstShown(); i%3 == 0 && shown != at {
					t.Errorf("case %d: it showed %v first", i, shown)
				}
			}
		})
	}
}

// The liar's word is the furthest that fits the statement, and has the camera stop long ago.
func TestOneLinkCannotMakeASeekWaitForACameraThatIsOnTheAir(t *testing.T) {
	t.Parallel()
	h := watching(t, live(rightTake, 0, 0))
	h.lied, h.links[1].lie = true, says(func(m *proto.Status) {
		m.Feed.End, m.Feed.EndAt = media.Usual.At(m.Feed.Front(), media.Parts-1), 0
	})
	h.seek(phone.Cue{Take: rightTake, At: time.Hour})
	if h.run(3 * time.Second); h.startedIn() > time.Second {
		t.Error(h.story())
	}
}

// The camera is away for 25 s. The honest link goes on naming its last take, or has forgotten it with the origins.
func TestOldFootageFillsNoBreakBesideAnHonestLink(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []bool{false, true} {
		h := newHall(t, 2, live(9, 0, opens+5*time.Second), live(4, opens+30*time.Second, 0))
		h.tap("main")
		h.run(3 * time.Second)
		h.tells(1, "old take")
		if h.run(3 * time.Second); forgotten {
			h.links[0].origin.Takes = h.takes[1:2]
			h.links[0].origin.Relay.Sweep("origin", nil)
		}
		if h.run(27 * time.Second); !slices.Equal(h.takesPlayed(), []media.Take{9, 4}) {
			t.Errorf("forgotten is %v: %s", forgotten, h.story())
		}
	}
}

// An origin that crashes may forget that a replay had expired. The liar has kept the proof.
func TestAnOldExpiryEndsNoReplayThatStillPlays(t *testing.T) {
	t.Parallel()
	take := replay(rightTake, 10)
	expiry := relaytest.Sign(&media.Statement{ID: take.ID, Kind: media.Replay, Removal: media.Expired})
	for _, cue := range []phone.Cue{{Live: true}, {Take: rightTake}} {
		h := newHall(t, 2, take)
		h.lied, h.links[0].delay, h.links[0].lie = true, 0, says(func(m *proto.Status) { m.Statements = [][]byte{expiry} })
		h.run(time.Second)
		h.seek(cue)
		if h.run(25 * time.Second); len(h.segments()) != 10 || !h.status().Ended {
			t.Errorf("from %+v: %s", cue, h.story())
		}
	}
}

// The Go client uses a message's buffer again at once unless it has video, and a statement may wait 200 ms for its check.
func TestAStatementOutlastsTheBufferThatItWasReadFrom(t *testing.T) {
	t.Parallel()
	take := live(rightTake, 0, 0)
	h := newHall(t, 1, take)
	h.run(time.Second)
	var status proto.Status
	h.overhear = func(_ plan.LinkID, m proto.Message) {
		if m, ok := m.(*proto.Status); ok {
			status = *m
		}
	}
	h.tap("main")
	h.run(2 * time.Second) // to the middle of a segment, when the link has no statement of its own to send
	ahead := status.Feed.Front() + 5
	for _, front := range []int{ahead, ahead + 5} { // the second comes too soon after the first
		buffer := slices.Clone(take.Statement(media.PositionOf(front, 0)))
		status.Statements = [][]byte{buffer}
		h.phone.Receive(h.now, phone.OwnRoute(0), &status)
		clear(buffer)
	}
	h.run(2 * media.PartTime)
	if end := h.status().End; end.Seq() != ahead+5 {
		t.Errorf("the phone has missed the second statement: it has the camera at seq %d, not %d", end.Seq(), ahead+5)
	}
}
