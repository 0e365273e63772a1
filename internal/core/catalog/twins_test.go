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

func TestBugAWithdrawalThatOnlyEdgesKnowReachesATwin(t *testing.T) {
	if knownbug.Fails(t, "T30-3") {
		return
	}
	unheard, _ := twin(1, now)
	c := restored(unheard)
	c.Recall(now, media.Description{Feed: "g", Take: 2, Kind: media.Replay, Removal: media.Withdrawn})
	wantKept(t, c, "")
}
