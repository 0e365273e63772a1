package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

// hall is three controllers, and the lives of the origins that they call.
type hall struct {
	keepers map[string]*originlog.Keeper
	lives   uint64
}

func newHall() *hall {
	h := &hall{keepers: map[string]*originlog.Keeper{}}
	h.wipe("c0", "c1", "c2")
	return h
}

func (h *hall) wipe(controllers ...string) {
	for _, name := range controllers {
		h.keepers[name] = originlog.NewKeeper(name, nil)
	}
}

// blank is an origin that has yet to read its disk.
func (h *hall) blank(name string) *Catalog {
	config := paired()
	h.lives++
	config.Name, config.Life, config.Controllers = name, 100+h.lives, []string{"c0", "c1", "c2"}
	return New(now, config)
}

// start is an origin whose disk is complete, and has some replays.
func (h *hall) start(replays ...media.Description) *Catalog {
	c := h.blank("o0")
	for _, d := range replays {
		c.Restore(now, d)
		c.RestoreSet(now, media.Announce(onlySeq(d.ID())))
	}
	c.Loaded(now, true, nil)
	return c
}

// call has some controllers call an origin until neither side has news.
func (h *hall) call(c *Catalog, controllers ...string) {
	sessions := make([]originlog.Session, len(controllers))
	for range 5 {
		for i, name := range controllers {
			k, s := h.keepers[name], &sessions[i]
			request := k.Request(s)
			c.Logged(now, name, request)
			reply, _ := c.LogReply(now, request)
			k.Replied(s, reply)
			k.Saved(s, reply, k.ToSave(reply))
		}
	}
}

var injury = stamped("injury", 2, media.Settled)

// withdrawnBeside has an origin withdraw injury, while only some controllers run.
func (h *hall) withdrawnBeside(t *testing.T, controllers ...string) (confirmed bool) {
	t.Helper()
	c := h.start(injury)
	h.call(c, "c0", "c1", "c2")
	removed, err := c.Withdraw(now, injury.ID())
	if flush(c); err != nil || !c.Withdrawn(injury.ID()) {
		t.Fatalf("it is not in effect at once: %v", err)
	}
	h.call(c, controllers...)
	return c.Confirmed(removed)
}

func TestAWithdrawalIsConfirmedByAMajorityAndInEffectWithoutOne(t *testing.T) {
	if newHall().withdrawnBeside(t, "c0") || !newHall().withdrawnBeside(t, "c0", "c2") {
		t.Error("one controller of three confirms it, or two do not")
	}
}

// The origin that took the withdrawal is down, and so is every edge that heard of it.
func TestAnOriginThatMayHaveMissedAWithdrawalOffersNothing(t *testing.T) {
	h := newHall()
	h.withdrawnBeside(t, "c0", "c2")
	c := h.start(stamped(goal.Feed, 1, media.Settled), injury)
	link := linkOf(c)
	h.call(c, "c1")
	if c.Tick(now.Add(time.Hour), c.config.Limits); len(link.last) > 0 || !c.Withholds(goal) {
		t.Errorf("with one controller heard, a new edge is offered %v", link.last)
	}
	h.call(c, "c1", "c2")
	if c.tellAll(); link.last[goal].Take == 0 || c.Withholds(goal) || link.last[injury.ID()].Removal != media.Withdrawn {
		t.Errorf("with two heard, it is offered %v", link.last)
	}
}

func TestAControllerThatHasLostItsDiskVouchesForNothingUntilItIsFilled(t *testing.T) {
	h := newHall()
	h.withdrawnBeside(t, "c0", "c2")
	h.wipe("c2")
	c := h.start(stamped(goal.Feed, 1, media.Settled), injury)
	if h.call(c, "c2", "c1"); !c.Withholds(injury.ID()) {
		t.Error("an empty disk has made up the majority")
	}
	h.call(c, "c0", "c1", "c2")
	c = h.start(stamped(goal.Feed, 1, media.Settled), injury)
	if h.call(c, "c1", "c2"); c.Withholds(goal) || !c.Withdrawn(injury.ID()) {
		t.Error("it does not count once it has been filled")
	}
}

func TestWithNoMajorityAnOriginOffersItsNewReplaysAndTheRestOnceItHasHeardItsPeer(t *testing.T) {
	c := newHall().start(injury)
	link := linkOf(c)
	if err := put(c, goal.Feed, 1, now, nil); err != nil || link.last[goal].Take == 0 || len(link.last) > 1 {
		t.Errorf("an edge is offered %v: %v", link.last, err)
	}
	a, _ := c.NextCheck(now)
	c.Checked(now, a.ID, a.Seq, nil)
	if meet(t, c); !errors.Is(c.Ready(), ErrNotCurrent) {
		t.Errorf("before the controllers have had their time, ready says %v", c.Ready())
	}
	if c.Tick(now.Add(majorityWait), c.config.Limits); len(link.last) != 2 || c.Ready() != nil {
		t.Errorf("after that an edge is offered %v: %v", link.last, c.Ready())
	}
}

// What is left is the same as if the withdrawal had never been made.
func TestABackupFromBeforeAWithdrawalPlaysItsReplayIfEveryOtherCopyIsLost(t *testing.T) {
	h := newHall()
	h.withdrawnBeside(t, "c0", "c1", "c2")
	h.wipe("c0", "c1", "c2")
	c := h.start(injury)
	link := linkOf(c)
	if h.call(c, "c0", "c1", "c2"); link.last[injury.ID()].Take == 0 || link.last[injury.ID()].Removal != media.Kept {
		t.Fatal("the venue does not go on from its backup")
	}
	removed, err := c.Withdraw(now, injury.ID())
	if h.call(c, "c0", "c1", "c2"); err != nil || !c.Confirmed(removed) {
		t.Errorf("the withdrawal cannot be repeated: %v", err)
	}
}

// The operator means the replay of the origin that is away, and no edge that runs has heard of it.
func TestAShortNameDeletesNothingWhileNoRunningNodeKnowsItsOtherReplay(t *testing.T) {
	other, _ := twin(1, now)
	c := newHall().start(other)
	link := linkOf(c)
	if removed, err := c.Withdraw(now, media.ID{Feed: other.Feed}); err != nil || len(removed) > 0 || c.Withdrawn(other.ID()) {
		t.Errorf("it is deleted: %v, %v", removed, err)
	}
	if link.last[other.ID()].Removal != media.Expired {
		t.Error("it is not taken from fans")
	}
}

func TestTheLogTellsAnAbsentOriginsRivalFromItsTwin(t *testing.T) {
	for key, rival := range map[string]bool{"one request": false, "another": true} {
		h := newHall()
		away, awayAngle := twin(1, now)
		away.Shot.Key = key
		h.call(h.start(away, awayAngle), "c0", "c2")
		lead, angle := twin(2, now)
		c := h.start(lead, angle)
		h.call(c, "c1", "c2")
		for _, d := range []media.Description{angle, lead} {
			if _, err := c.Withdraw(now, media.ID{Feed: d.Feed}); errors.Is(err, ErrConflict) != rival || c.Withdrawn(d.ID()) == rival {
				t.Errorf("beside the cut of %q, the withdrawal of %s gives %v", key, d.Feed, err)
			}
		}
	}
}

func TestTheMarkOfANewDiskIsBelievedOnlyOnce(t *testing.T) {
	h := newHall()
	for _, first := range []bool{true, false} {
		c := h.blank("o0")
		c.MarkedNew()
		c.Loaded(now, false, nil)
		linkOf(c)
		if h.call(c, "c0"); c.KnowsVenue() == nil {
			t.Error("it answers for the venue with no majority")
		}
		h.call(c, "c0", "c1")
		if flush(c); (c.KnowsVenue() == nil) != first || (c.Ready() == nil) != first {
			t.Errorf("on its first disk: %v; ready says %v", first, c.Ready())
		}
		h.call(c, "c1", "c2")
	}
}

// The controllers have no log yet, and the origin's only mark is the one that an earlier release wrote.
func TestAnUpgradedVenueOffersItsReplaysWithOneServerDown(t *testing.T) {
	h := newHall()
	c := h.blank("o0")
	c.Restore(now, injury)
	c.MarkedNew()
	c.Loaded(now, false, nil)
	if h.call(c, "c0", "c2"); c.Withholds(injury.ID()) || c.KnowsVenue() != nil {
		t.Errorf("it withholds its replay, or does not answer for the venue: %v", c.KnowsVenue())
	}
}

// These are as version 0.6.0 stores them.
func TestStoredEntriesAreUnderstood(t *testing.T) {
	h := newHall()
	stored := []originlog.Entry{
		{Kind: "replay withdrawn", Name: "injury~000000000001", Detail: `{"length":1}`},
		{Kind: "live take withdrawn", Name: "main~000000000001", Detail: `{}`},
		{Kind: "cutoff", Name: "main~0000000000ff", Detail: `{}`},
		{Kind: "name claimed", Name: "goal~000000000002", Detail: `{"length":1}`},
		{Kind: "founded", Name: "o0"},
	}
	h.keepers["c0"] = originlog.NewKeeper("c0", stored)
	c := h.blank("o0")
	c.MarkedNew()
	c.Restore(now, stamped(goal.Feed, 1, media.Pending))
	c.Loaded(now, false, nil)
	h.call(c, "c0", "c1")
	if _, err := c.Withdraw(now, media.ID{Feed: goal.Feed}); !errors.Is(err, ErrConflict) || c.KnowsVenue() == nil {
		t.Errorf("the claim or the founding is not: %v, %v", err, c.KnowsVenue())
	}
	if !c.Withdrawn(injury.ID()) || !c.Withdrawn(media.ID{Feed: "main", Take: 1}) || c.afterCutoff("main") != 2 {
		t.Error("some withdrawal is not")
	}
}
