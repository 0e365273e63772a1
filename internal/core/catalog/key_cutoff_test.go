package catalog

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// recallWithdrawal withdraws a take at an origin that knows no other, and passes on what an edge would.
func recallWithdrawal(to *Catalog, take media.Description) {
	wiped := restored(take)
	edge := linkOf(wiped)
	_, _ = wiped.Withdraw(now, take.ID())
	for _, d := range edge.last {
		to.Recall(now, media.Description{Feed: d.Feed, Take: d.Take, Kind: d.Kind, Removal: d.Removal})
	}
}

func TestAWithdrawalThatOnlyEdgesKnowReachesASettledTwin(t *testing.T) {
	for kept, twin := range map[string]func(media.Take, time.Time) (_, _ media.Description){"g": twin, "": exactTwin} {
		first, _ := twin(1, now)
		repeat, _ := twin(2, now.Add(time.Minute))
		first.Claim = media.Settled
		c := restored(first)
		link := linkOf(c)
		recallWithdrawal(c, repeat)
		if wantKept(t, c, kept); link.last[first.ID()].Removal == media.Kept {
			t.Errorf("with the key %q it is still offered", first.Shot.Key)
		}
	}
}

func TestLastWeeksWithdrawalLeavesASettledCutOfTheSameKey(t *testing.T) {
	old, _ := twin(1, now.AddDate(0, 0, -7))
	tonight, _ := twin(2, now)
	tonight.Claim = media.Settled
	c := restored(tonight)
	link := linkOf(c)
	recallWithdrawal(c, old)
	wantOffered(t, c, link, true, tonight)
}

func TestAHoldIsSavedAndPassedOn(t *testing.T) {
	lead, angle := twin(1, now)
	c, peer, disk := restored(lead, angle), &recorder{last: map[media.ID]media.Description{}}, map[media.ID]media.Hold{}
	linkOf(c)
	c.Subscribe(peer, false)
	want := func(hold media.Hold) {
		for w, ok := c.NextWrite(now); ok; w, ok = c.NextWrite(now) {
			disk[w.Description.ID()] = w.Description.Hold
			c.Wrote(now, w, nil)
		}
		if id := lead.ID(); disk[id] != hold || peer.last[id].Hold != hold {
			t.Errorf("the hold of %v on the disk is %v, and for the peer %v", id, disk[id], peer.last[id].Hold)
		}
	}
	c.Recall(now, media.Description{Feed: lead.Feed, Take: 2, Kind: media.Replay, Removal: media.Withdrawn})
	want(media.Held)
	_, _ = c.Edit(lead.ID(), media.Description{})
	want(media.Cleared)
}
