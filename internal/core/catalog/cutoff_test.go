package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func run(take media.Take, began time.Time) media.Description {
	return media.Description{Feed: "main", Take: take, Kind: media.Live, Stamps: media.Stamps{High: uint64(began.UnixMilli())}}
}

func TestEachWithdrawalOfACameraCoversTheTakesThatAreNotKnownYet(t *testing.T) {
	c, later := loaded(paired()), now.Add(time.Minute)
	err := c.Declare(now, run(1, now))
	var onDisk []media.Description
	for _, at := range []time.Time{now, later} {
		removed, refused := c.Withdraw(at, media.ID{Feed: "main"})
		if saved, _ := c.Recorded(removed); saved || errors.Join(err, refused) != nil {
			t.Fatalf("it is confirmed with nothing written: %v, %v, %v", saved, err, refused)
		}
		for w, ok := c.NextWrite(at); ok; w, ok = c.NextWrite(at) {
			onDisk = append(onDisk, *w.Description)
			c.Wrote(at, w, nil)
		}
	}
	restarted, peer := loaded(paired()), loaded(paired())
	aware := loaded(paired())
	for _, d := range onDisk {
		aware.Restore(now, d)
	}
	since := began(t, aware, 4, later.Add(time.Second), 0)
	since.AfterCutoff = 0 // its encoder echoes only the stamp
	elsewhere := []media.Description{run(2, now.Add(-time.Second)), run(3, later.Add(-time.Second)), since}
	meet(t, peer, elsewhere...)
	for _, d := range onDisk {
		restarted.Restore(now, d)
		peer.Recall(now, media.Description{Feed: d.Feed, Take: d.Take, Kind: d.Kind, Removal: d.Removal})
	}
	meet(t, c, elsewhere...)
	meet(t, restarted, elsewhere...)
	for name, c := range map[string]*Catalog{"it": c, "its next life": restarted, "a peer that a link has told": peer} {
		for _, d := range elsewhere {
			if got := c.Withdrawn(d.ID()); got != (d.Take < 4) {
				t.Errorf("%s has withdrawn take %d: %v", name, d.Take, got)
			}
		}
		if err := c.Declare(now, run(5, now)); !errors.Is(err, ErrRemoved) {
			t.Errorf("%s answers an encoder that was running at the time with %v", name, err)
		}
		fresh := media.Description{Feed: "main", Take: 6, Kind: media.Live, Created: now.Add(-time.Hour)}
		if err := c.Declare(now, fresh); err != nil || c.Withdrawn(fresh.ID()) {
			t.Errorf("%s does not let the camera return after its clock was set back: %v", name, err)
		}
	}
}

// Take 2 began 1 s before the withdrawal, at a peer whose clock is 5 s fast and which has restarted since.
func TestACamerasWithdrawalCoversAFastClocksTakeThatHasOnlyItsStamp(t *testing.T) {
	c := loaded(paired())
	_ = c.Declare(now, run(1, now.Add(-time.Minute)))
	_, _ = c.Withdraw(now, media.ID{Feed: "main"})
	other := run(2, now.Add(4*time.Second))
	if err := c.Declare(now, other); !errors.Is(err, ErrRemoved) {
		t.Errorf("its encoder is answered with %v", err)
	}
	if meet(t, c, other); !c.Withdrawn(other.ID()) {
		t.Error("the take escaped")
	}
}

func TestAReplacedTakeCanBeCutForAsLongAsTheWindowIs(t *testing.T) {
	c := alone()
	limits := c.config.Limits
	limits.WindowSeqs, limits.WindowBytes = 60, 1<<20
	old, current := run(1, now), run(2, now.Add(time.Second))
	for _, d := range []media.Description{old, current} {
		if err := errors.Join(c.Declare(now, d), c.Publish(now, onlySeq(d.ID()))); err != nil {
			t.Fatal(err)
		}
	}
	for _, age := range []time.Duration{115 * time.Second, 125 * time.Second} {
		c.Tick(now.Add(age), limits)
		_, err := c.Footage(old.ID(), 0, media.Parts)
		if want := age < 2*time.Minute; (err == nil) != want || (len(c.OtherTakes(now.Add(age), current.ID())) == 1) != want {
			t.Errorf("after %v of a window of 2 minutes: %v", age, err)
		}
	}
}
