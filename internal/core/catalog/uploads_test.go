package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAnAbandonedUploadIsDescribedAsBrokenUntilItIsFinished(t *testing.T) {
	c, d := alone(), media.Description{Feed: "clip", Take: 1, Kind: media.Replay, Length: 2}
	upload := func(seq int) {
		if err := errors.Join(c.Declare(now, d), c.Publish(now, oneRung(d.ID().Ref(seq, 0), make([]byte, seqBytes)))); err != nil {
			t.Fatal(err)
		}
	}
	want := func(after time.Duration, broken bool) {
		t.Helper()
		c.Tick(now.Add(after), c.config.Limits)
		if got, err := c.Description(d.ID()); err != nil || got.Broken != broken {
			t.Errorf("after %v, broken is %v: %v", after, got.Broken, err)
		}
	}
	upload(0)
	want(media.Abandoned, false)
	want(media.Abandoned+time.Second, true)
	upload(1)
	want(time.Hour, false)
}

func TestNobodyWaitsForTheRestOfAnAbandonedReplay(t *testing.T) {
	c, d := alone(), media.Description{Feed: "clip", Take: 1, Kind: media.Replay, Length: 2}
	if err := c.Declare(now, d); err != nil {
		t.Fatal(err)
	}
	for i, want := range []Whereabouts{Coming, Nowhere} {
		c.Tick(now.Add(media.Abandoned+time.Duration(i)*time.Second), c.config.Limits)
		if _, where := c.Find(now, d.ID().Ref(1, 0)); where != want {
			t.Errorf("at step %d its seq is %d, want %d", i, where, want)
		}
	}
}

func TestAnUnfinishedUploadIsBrokenFromTheMomentOfARestart(t *testing.T) {
	d := media.Description{Feed: "clip", Take: 1, Kind: media.Replay, Length: 2, Created: now}
	for saved := range d.Length + 1 {
		c := New(now, alone().config)
		c.Restore(now, d)
		for seq := range saved {
			c.RestoreSet(now, media.Announcement{ID: d.ID(), Seq: seq, Born: now, Sizes: []int{seqBytes}})
		}
		c.Loaded(now, true, nil)
		if got, err := c.Description(d.ID()); err != nil || got.Broken != (saved < d.Length) {
			t.Errorf("with %d seqs on the disk, broken is %v: %v", saved, got.Broken, err)
		}
	}
}

func TestAnUploadThatIsDeclaredBrokenIsSoUntilItIsWhole(t *testing.T) {
	c, d := alone(), media.Description{Feed: "clip", Take: 1, Kind: media.Replay, Length: 2, Broken: true}
	for seq := range d.Length {
		err := errors.Join(c.Declare(now, d), c.Publish(now, oneRung(d.ID().Ref(seq, 0), make([]byte, seqBytes))))
		c.Tick(now, c.config.Limits)
		if got, _ := c.Description(d.ID()); err != nil || got.Broken != (seq == 0) {
			t.Errorf("after seq %d, broken is %v: %v", seq, got.Broken, err)
		}
	}
}
