package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// began is a camera's take as an origin has stamped it.
func began(t *testing.T, c *Catalog, take media.Take, wall time.Time, place uint64) media.Description {
	t.Helper()
	d := media.Description{Feed: "main", Take: take, Kind: media.Live, Created: wall}
	if err := c.Begin(now, d, place, 0); err != nil {
		t.Fatal(err)
	}
	return c.find(d.ID()).Description
}

func TestACamerasWithdrawalCoversATakeFromAFastClock(t *testing.T) {
	c := loaded(paired())
	began(t, c, 1, now.Add(-time.Minute), 0)
	other := began(t, loaded(paired()), 2, now.Add(4*time.Second), 0)
	_, _ = c.Withdraw(now, media.ID{Feed: "main"})
	if err := c.Declare(now, other); !errors.Is(err, ErrRemoved) {
		t.Errorf("its encoder is answered with %v", err)
	}
	if meet(t, c, other); !c.Withdrawn(other.ID()) {
		t.Error("the take escaped")
	}
}

func TestAnEncoderKeepsItsPlaceThroughAWithdrawal(t *testing.T) {
	c := alone()
	earlier, later := began(t, c, 1, now, 0), began(t, c, 2, now, 0)
	_, _ = c.Withdraw(now, media.ID{Feed: "main"})
	began(t, c, 3, now, later.Stamps.High)
	began(t, c, 4, now, earlier.Stamps.High)
	if d, err := c.Description(media.ID{Feed: "main"}); d.Take != 3 {
		t.Errorf("the feed is take %d: %v", d.Take, err)
	}
}

func TestATakeMayNotBeginWithPicturesFromBeforeAWithdrawal(t *testing.T) {
	c := alone()
	began(t, c, 1, now.Add(-time.Minute), 0)
	_, _ = c.Withdraw(now, media.ID{Feed: "main"})
	next := media.Description{Feed: "main", Take: 2, Kind: media.Live}
	if err := c.Begin(now.Add(3*time.Second), next, 0, 4*time.Second); !errors.Is(err, ErrRemoved) {
		t.Errorf("3 s after the withdrawal, pictures of 4 s ago get %v", err)
	}
	if err := c.Begin(now.Add(5*time.Second), next, 0, 4*time.Second); err != nil {
		t.Error(err)
	}
}

// The origin was away at the cutoff, and restarted a second later. The encoder's pictures are all from after it.
func TestARestartedOriginTakesPicturesFromAfterACutoff(t *testing.T) {
	if knownbug.Fails(t, "N-rights-2", "may have been withdrawn") {
		return
	}
	c := loaded(paired())
	meet(t, c, media.Description{Feed: "main", Take: NewCutoff(now.Add(-time.Second)), Kind: media.Cutoff})
	next := media.Description{Feed: "main", Take: 2, Kind: media.Live}
	if err := c.Begin(now.Add(4700*time.Millisecond), next, 0, 5400*time.Millisecond); err != nil {
		t.Error(err)
	}
}
