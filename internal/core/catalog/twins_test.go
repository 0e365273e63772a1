package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// twin is one origin's take of a cut, and its angle.
func twin(take media.Take, made time.Time) (lead, angle media.Description) {
	lead, angle = stamped("g", 1, media.Pending), stamped("g.net", 1, media.Pending)
	lead.Take, lead.Created, lead.Shot = take, made, media.Shot{End: 1, Key: "one request"}
	lead.Dates = media.Dates{{Filmed: media.InstantOf(made)}}
	angle.Take, angle.Shot = take, media.Shot{End: 1, Lead: lead.ID()}
	return lead, angle
}

// exactTwin is twin for a request that names its end.
func exactTwin(take media.Take, made time.Time) (lead, angle media.Description) {
	lead, angle = twin(take, made)
	lead.Shot.Key = media.ExactKey("one request")
	return lead, angle
}

// recorder keeps the last that a link has heard of each take.
type recorder struct {
	slowLink
	last map[media.ID]media.Description
}

func (r *recorder) Describe(d media.Description, _ bool) { r.last[d.ID()] = d }

func linkOf(c *Catalog) *recorder {
	r := &recorder{last: map[media.ID]media.Description{}}
	c.Lost(now.Add(aloneAfter), 0)
	c.Subscribe(r, true)
	return r
}

// wantOffered checks, of some takes that must all be kept, whether a link has a signed word that they are.
func wantOffered(t *testing.T, c *Catalog, link *recorder, offered bool, takes ...media.Description) {
	t.Helper()
	c.tellAll()
	for _, d := range takes {
		if s, err := c.Status(d.ID()); err != nil || (s.Hold != media.Held) != offered || (link.last[d.ID()].Removal == media.Kept) != offered {
			t.Errorf("%v has the hold %d, and a link has the removal %d: %v", d.ID(), s.Hold, link.last[d.ID()].Removal, err)
		}
	}
}

func TestLastWeeksWithdrawalOnlyHoldsTonightsCutOfTheSameRequest(t *testing.T) {
	old, _ := twin(1, now.AddDate(0, 0, -7))
	tonight, _ := twin(2, now)
	old.Merge(media.Description{Removal: media.Withdrawn})
	c := restored(tonight)
	link := linkOf(c)
	meet(t, c, old)
	wantKept(t, c, "g")
	wantOffered(t, c, link, false, tonight)
	_, _ = c.Edit(tonight.ID(), media.Description{})
	wantOffered(t, c, link, true, tonight)
}

// The call goes on for seconds after its caller has had the other origin's answer.
func TestALateCallForAShortNameSparesAReplayThatHasBeenOfferedSince(t *testing.T) {
	meant, _ := twin(1, now.AddDate(0, 0, -7))
	other, _ := twin(2, now)
	meant.Merge(media.Description{Removal: media.Withdrawn})
	h := newHall()
	c := h.start(other)
	link := linkOf(c)
	meet(t, c, meant)
	_, _ = c.Edit(other.ID(), media.Description{})
	c.RefreshClaims(other.ID(), true)
	h.call(c, "c0", "c1", "c2")
	if removed, err := c.WithdrawUnsure(now, other.ID()); !errors.Is(err, ErrConflict) {
		t.Errorf("it withdrew %v: %v", removed, err)
	}
	wantOffered(t, c, link, true, other)
}

func TestAWithdrawalDeletesOnlyExactTwinsAndHoldsAnyOther(t *testing.T) {
	at := media.InstantOf(now)
	for _, filmed := range []media.Instant{at.Add(media.PartTime / 2), at.Add(time.Hour), at.Add(-time.Hour), media.Undated} {
		for kept, twin := range map[string]func(media.Take, time.Time) (_, _ media.Description){"g": twin, "": exactTwin} {
			withdrawn, _ := twin(1, now)
			withdrawn.Merge(media.Description{Removal: media.Withdrawn})
			other, _ := twin(2, now)
			other.Dates = media.Dates{{Filmed: filmed}}
			for _, order := range [][2]media.Description{{withdrawn, other}, {other, withdrawn}} {
				c := restored(order[0])
				link := linkOf(c)
				meet(t, c, order[1])
				if wantKept(t, c, kept); kept != "" {
					wantOffered(t, c, link, false, other)
				}
			}
		}
	}
}

func TestARepeatAfterARestoreIsAnsweredWithTonightsPlay(t *testing.T) {
	old, _ := twin(2, now.Add(-time.Minute))
	tonight, _ := twin(1, now)
	for _, c := range []*Catalog{restored(old, tonight), restored(tonight, old)} {
		if d, _ := c.CutAs("g", tonight.Shot.Key); d.ID() != tonight.ID() {
			t.Errorf("it is answered with %v", d.ID())
		}
	}
}

func TestATwinThatIsHeardOfLaterUndoesNoTitleAndBringsBackNoAngle(t *testing.T) {
	lead, angle := exactTwin(1, now)
	late, lateAngle := exactTwin(2, now)
	c := restored(lead, angle)
	_, _ = c.Withdraw(now, angle.ID())
	_, _ = c.Edit(lead.ID(), media.Description{Title: "1-0", Retitled: 1})
	meet(t, c, lateAngle, late)
	wantKept(t, c, "gg")
	if d, err := c.Description(late.ID()); d.Title != "1-0" {
		t.Errorf("its title is %q: %v", d.Title, err)
	}
}

func TestAWithdrawalReachesAFirstTryFromBeforeARestart(t *testing.T) {
	unheard, angle := twin(1, now.Add(-10*time.Second))
	repeat, _ := twin(2, now)
	c := restored(repeat)
	link := linkOf(c)
	_, _ = c.Withdraw(now, repeat.ID())
	meet(t, c, angle, unheard)
	wantOffered(t, c, link, false, unheard, angle)
	if removed, err := c.Withdraw(now, media.ID{Feed: "g"}); !errors.Is(err, ErrRemoved) {
		t.Errorf("a repeat by the short name withdraws %v: %v", removed, err)
	}
	_, _ = c.Edit(unheard.ID(), media.Description{})
	wantOffered(t, c, link, true, unheard, angle)
}

func TestAWithdrawalThatOnlyEdgesKnowReachesATwin(t *testing.T) {
	unheard, angle := exactTwin(1, now)
	c := restored(unheard, angle)
	link := linkOf(c)
	c.Recall(now, media.Description{Feed: "g", Take: 2, Kind: media.Replay, Removal: media.Withdrawn})
	wantOffered(t, c, link, false, unheard, angle)
}

func TestAnAngleThatIsWithdrawnFromOneTryIsHeldInAnother(t *testing.T) {
	lead, angle := twin(1, now)
	late, lateAngle := twin(2, now)
	c := restored(lead, angle)
	link := linkOf(c)
	_, _ = c.Withdraw(now, angle.ID())
	meet(t, c, lateAngle, late)
	c.expire()
	wantOffered(t, c, link, false, lateAngle)
	wantOffered(t, c, link, true, lead, late)
	_, _ = c.Edit(lateAngle.ID(), media.Description{})
	c.expire()
	wantOffered(t, c, link, true, lateAngle)
}

func TestARivalThatTheOperatorWasListedOutlastsAWithdrawal(t *testing.T) {
	meant, _ := twin(1, now)
	rival, _ := exactTwin(2, now)
	c := restored(meant, rival)
	link := linkOf(c)
	_, _ = c.Withdraw(now, meant.ID())
	wantOffered(t, c, link, true, rival)
}

func TestTheTakesOfOneCutCountOnceAndExpireTogether(t *testing.T) {
	c := loaded(paired())
	err := errors.Join(put(c, "a", 1, now, nil), put(c, "b", 1, now, nil))
	first, _ := twin(1, now)
	err = errors.Join(err, c.Declare(now, first), c.Publish(now, onlySeq(first.ID())))
	second, _ := c.Description(first.ID())
	second.Take, second.Lineage.Made = 2, media.Count{Life: 2, Number: 1}
	meet(t, c, second)
	err = errors.Join(err, c.Publish(now, onlySeq(second.ID())))
	flush(c)
	wantKept(t, c, "abgg")
	if err = errors.Join(err, put(c, "x", 1, now, nil), put(c, "y", 1, now, nil), put(c, "z", 1, now, nil)); err != nil {
		t.Fatal(err)
	}
	wantKept(t, c, "xyz")
}

func TestTheSameWordsOnAnotherNightMakeAnotherReplay(t *testing.T) {
	old, _ := twin(1, now.AddDate(0, 0, -7))
	tonight, _ := twin(2, now)
	c := restored(old, tonight)
	link := linkOf(c)
	_, _ = c.Withdraw(now, tonight.ID())
	wantOffered(t, c, link, true, old)
}

func TestAnUploadThatWasGivenUpHoldsNoCutOnceTheOriginsMeet(t *testing.T) {
	cut, _ := twin(1, now)
	stump := media.Description{Feed: cut.Feed, Take: 2, Kind: media.Replay, Removal: media.Withdrawn}
	c := restored(cut)
	link := linkOf(c)
	c.Recall(now, stump)
	stump.Stage = media.Draft
	meet(t, c, stump)
	wantOffered(t, c, link, true, cut)
}

func TestACutThatAPeerListsWhileTheDiskIsReadIsHeldByAWithdrawalOnThatDisk(t *testing.T) {
	withdrawn, _ := twin(1, now)
	other, _ := twin(2, now)
	withdrawn.Merge(media.Description{Removal: media.Withdrawn})
	c := New(now, paired())
	c.Restore(now, withdrawn)
	meet(t, c, other)
	c.Loaded(now, true, nil)
	wantOffered(t, c, linkOf(c), false, other)
}
