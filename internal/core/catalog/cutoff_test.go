package catalog

import (
	"errors"
	"slices"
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
		if err := c.Declare(now, onlyStamp(began(t, loaded(paired()), 5, now, 0))); !errors.Is(err, ErrRemoved) {
			t.Errorf("%s answers an encoder that was running at the time with %v", name, err)
		}
		if err := c.Declare(now, onlyStamp(began(t, aware, 7, now.Add(-time.Hour), 0))); err != nil {
			t.Errorf("%s answers an encoder that has begun since with %v", name, err)
		}
		fresh := media.Description{Feed: "main", Take: 6, Kind: media.Live, Created: now.Add(-time.Hour)}
		if err := c.Declare(now, fresh); err != nil || c.Withdrawn(fresh.ID()) {
			t.Errorf("%s does not let the camera return after its clock was set back: %v", name, err)
		}
	}
}

// onlyStamp is a take as it is declared again by an encoder that does not echo its AfterCutoff.
func onlyStamp(d media.Description) media.Description {
	d.AfterCutoff = 0
	return d
}

// Take 2 began before the withdrawal, at a peer that has restarted since.
func TestACamerasWithdrawalCoversATakeThatHasOnlyItsStampWhateverTheClocksSay(t *testing.T) {
	for _, skew := range []time.Duration{-24 * time.Hour, 5 * time.Second, time.Minute, 24 * time.Hour} {
		c := loaded(paired())
		began(t, c, 1, now.Add(-time.Minute), 0)
		other := began(t, loaded(paired()), 2, now.Add(skew), 0)
		_, _ = c.Withdraw(now, media.ID{Feed: "main"})
		if err := c.Declare(now, onlyStamp(other)); !errors.Is(err, ErrRemoved) {
			t.Errorf("from a clock that is off by %v, its encoder is answered with %v", skew, err)
		}
		if meet(t, c, other); !c.Withdrawn(other.ID()) {
			t.Errorf("from a clock that is off by %v, the take escaped", skew)
		}
	}
}

func TestAStampSaysWhichWithdrawalsCameBeforeHoweverManyThereAre(t *testing.T) {
	c, behind := loaded(paired()), loaded(paired())
	for i := range media.Take(3 * stampStep) {
		last := onlyStamp(began(t, c, 1+i, now, 0))
		if got := behind.afterCutoffOf(last); got != uint64(1+i) {
			t.Fatalf("after %d withdrawals, an origin that lacks the last reads %d", i, got)
		}
		for _, t := range c.feeds["main"] {
			behind.Recall(now, media.Description{Feed: "main", Take: t.Take, Kind: t.Kind, Removal: media.Withdrawn})
		}
		_, _ = c.Withdraw(now, media.ID{Feed: "main"})
		if last.Take = media.MaxTake; !errors.Is(c.Declare(now, last), ErrRemoved) {
			t.Fatalf("withdrawal %d misses a take", i+1)
		}
	}
}

// The first is made at an origin whose clock is an hour fast, where take 3 then begins.
func TestTheLaterOfTwoWithdrawalsThatWereMadeApartCoversATakeBetweenThem(t *testing.T) {
	fast, slow := loaded(paired()), loaded(paired())
	began(t, fast, 1, now, 0)
	began(t, slow, 2, now, 0)
	_, _ = fast.WithdrawLive(now, media.ID{Feed: "main"}, NewCutoff(now.Add(time.Hour)))
	between := began(t, fast, 3, now.Add(time.Hour), 0)
	_, _ = slow.Withdraw(now, media.ID{Feed: "main"})
	for _, t := range slow.feeds["main"] {
		fast.Recall(now, t.Description)
	}
	if !fast.Withdrawn(between.ID()) {
		t.Error("the take escaped")
	}
}

func TestACamerasWithdrawalThatComesAgainSparesItsNextTake(t *testing.T) {
	c, main := loaded(paired()), media.ID{Feed: "main"}
	first := began(t, c, 1, now, 0)
	_, _ = c.WithdrawLive(now, main, NewCutoff(now))
	next := began(t, c, 2, now, 0)
	if removed, err := c.WithdrawLive(now.Add(time.Minute), main, NewCutoff(now)); err != nil || !slices.Equal(removed, []media.ID{first.ID()}) || c.Withdrawn(next.ID()) {
		t.Errorf("the repeat withdraws %v: %v", removed, err)
	}
}

func TestAFreshWithdrawalKeepsOutOlderPicturesWhateverItsClockSays(t *testing.T) {
	next := media.Description{Feed: "main", Take: 2, Kind: media.Live}
	cutoff := media.Description{Feed: "main", Take: NewCutoff(now.Add(-24 * time.Hour)), Kind: media.Cutoff, Removal: media.Withdrawn}
	running, restarted := loaded(paired()), New(now, paired())
	running.Recall(now.Add(time.Minute), cutoff)
	if err := running.Begin(now.Add(time.Minute), next, 0, time.Second); !errors.Is(err, ErrRemoved) {
		t.Errorf("just after it, pictures of a second ago get %v", err)
	}
	restarted.Restore(now, cutoff)
	if err := restarted.Begin(now, next, 0, time.Second); err != nil {
		t.Errorf("yesterday's, on the disk, keeps the camera waiting: %v", err)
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

// Version 0.5.3 numbered a cutoff from the clock, and each origin made its own. Its encoders hold that number as their after.
func TestCutoffsOfAnEarlierReleaseStillCoverOnlyWhatCameBefore(t *testing.T) {
	c, number := New(now, paired()), media.Take(now.Add(-24*time.Hour).UnixMilli())
	for i := range media.Take(2) {
		c.Restore(now, media.Description{Feed: "main", Take: number + i, Kind: media.Cutoff, Removal: media.Withdrawn})
	}
	c.Loaded(now, true, nil)
	old := run(1, now.Add(-time.Hour))
	old.AfterCutoff = uint64(number)
	if err := c.Declare(now, old); !errors.Is(err, ErrRemoved) {
		t.Errorf("a take that no later withdrawal could cover gets %v", err)
	}
	if next := began(t, c, 2, now, old.Stamps.High); c.Withdrawn(next.ID()) {
		t.Error("its encoder cannot return")
	}
}
