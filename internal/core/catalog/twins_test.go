package catalog

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// twin is one origin's take of a cut, and its angle.
func twin(take media.Take, made time.Time) (lead, angle media.Description) {
	lead, angle = stamped("g", 1, media.Pending), stamped("g.net", 1, media.Pending)
	lead.Take, lead.Created, lead.Shot = take, made, media.Shot{End: 1, Key: "one request"}
	lead.Dates = media.Dates{{Filmed: media.InstantOf(made)}}
	angle.Take, angle.Shot = take, media.Shot{End: 1, Lead: lead.ID()}
	return lead, angle
}

func TestBugLastWeeksWithdrawalLeavesTonightsCutOfTheSameRequest(t *testing.T) {
	old, _ := twin(1, now.AddDate(0, 0, -7))
	tonight, _ := twin(2, now)
	old.Merge(media.Description{Removal: media.Withdrawn})
	c := restored(tonight)
	meet(t, c, old)
	wantKept(t, c, "g")
}

func TestBugAWithdrawalReachesOnlyTakesThatShareAMomentWithIt(t *testing.T) {
	for name, c := range map[string]struct {
		filmed media.Instant
		kept   string
	}{
		"overlapping": {media.InstantOf(now).Add(media.PartTime / 2), ""},
		"just after":  {media.InstantOf(now).Add(media.PartTime), "g"},
		"just before": {media.InstantOf(now).Add(-media.PartTime), "g"},
		"undated":     {media.Undated, "g"},
	} {
		t.Run(name, func(t *testing.T) {
			withdrawn, _ := twin(1, now)
			withdrawn.Merge(media.Description{Removal: media.Withdrawn})
			other, _ := twin(2, now)
			other.Dates = media.Dates{{Filmed: c.filmed}}
			for _, order := range [][2]media.Description{{withdrawn, other}, {other, withdrawn}} {
				catalog := restored(order[0])
				meet(t, catalog, order[1])
				wantKept(t, catalog, c.kept)
			}
		})
	}
}

func TestBugARepeatAfterARestoreIsAnsweredWithTonightsPlay(t *testing.T) {
	old, _ := twin(2, now.Add(-time.Minute))
	tonight, _ := twin(1, now)
	for _, c := range []*Catalog{restored(old, tonight), restored(tonight, old)} {
		if d, _ := c.CutAs("g", tonight.Shot.Key); d.ID() != tonight.ID() {
			t.Errorf("it is answered with %v", d.ID())
		}
	}
}

func TestBugATwinThatIsHeardOfLaterUndoesNoTitleAndBringsBackNoAngle(t *testing.T) {
	lead, angle := twin(1, now)
	late, lateAngle := twin(2, now)
	c := restored(lead, angle)
	_, _ = c.Withdraw(now, angle.ID())
	_, _ = c.Edit(lead.ID(), media.Description{Title: "1-0", Retitled: 1})
	meet(t, c, lateAngle, late)
	wantKept(t, c, "gg")
	if d, err := c.Description(late.ID()); d.Title != "1-0" {
		t.Errorf("its title is %q: %v", d.Title, err)
	}
}

func TestBugAWithdrawalReachesAFirstTryFromBeforeARestart(t *testing.T) {
	if knownbug.Fails(t, "N-twins-1") {
		return
	}
	unheard, _ := twin(1, now.Add(-10*time.Second))
	repeat, _ := twin(2, now)
	c := restored(repeat)
	_, _ = c.Withdraw(now, repeat.ID())
	meet(t, c, unheard)
	wantKept(t, c, "")
}

func TestBugAWithdrawalThatOnlyEdgesKnowReachesATwin(t *testing.T) {
	if knownbug.Fails(t, "T30-3") {
		return
	}
	unheard, _ := twin(1, now)
	c := restored(unheard)
	c.Recall(now, media.Description{Feed: "g", Take: 2, Kind: media.Replay, Removal: media.Withdrawn})
	wantKept(t, c, "")
}
