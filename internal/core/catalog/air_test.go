package catalog

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestACameraIsOnTheAirWhileItsPartsKeepComing(t *testing.T) {
	c, d := alone(), media.Description{Feed: "main", Take: 1, Kind: media.Live}
	want := func(when string, at time.Time, onAir bool) {
		t.Helper()
		if err := c.Declare(at, d); err != nil || c.Cameras()[0].OnAir(at) != onAir {
			t.Errorf("%s, on the air is %v: %v", when, !onAir, err)
		}
	}
	want("with no video", now, false)
	for seq, at := range []time.Time{now, now.Add(time.Minute)} {
		rungs := oneRung(d.ID().Ref(seq, 0), make([]byte, seqBytes))
		rungs[0].Parts = rungs[0].Parts[:1]
		if err := c.Publish(at, rungs); err != nil {
			t.Fatal(err)
		}
		want("with a first part", at, true)
		want("just in time", at.Add(OffAirAfter-1), true)
		want("after a silence", at.Add(OffAirAfter), false)
	}
}

func TestADeadCameraIsNotOnTheAirForAnOriginThatHasJustCopiedIt(t *testing.T) {
	config := alone().config
	config.Peers = []string{"o1"}
	c, d := loaded(config), media.Description{Feed: "main", Take: 1, Kind: media.Live}
	rungs := oneRung(d.ID().Ref(0, 0), make([]byte, seqBytes))
	a := media.Announce(rungs)
	a.Born = now.Add(-time.Minute)
	c.Connected(0)
	if err := errors.Join(c.Described(now, 0, d, false), c.Announced(now, 0, a), c.Publish(now, rungs)); err != nil {
		t.Fatal(err)
	}
	if camera := c.Cameras()[0]; camera.OnAir(now) || !camera.Newest.Equal(a.Born) {
		t.Errorf("it was last on the air %v ago", now.Sub(camera.Newest))
	}
}

func TestEndingASegmentShortDoesNotPutACameraBackOnTheAir(t *testing.T) {
	c, d := alone(), run(1, now)
	whole := onlySeq(d.ID())
	begun := media.SignParts(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), media.Header{Ref: d.ID().Ref(0, 0)}, nil, [][]byte{whole[0].Parts[0].Video})
	givenUp := now.Add(5 * time.Second)
	err := errors.Join(c.Declare(now, d), c.Publish(now, []*media.Segment{begun}), c.Publish(givenUp, whole))
	if s, _ := c.Status(d.ID()); err != nil || len(s.Seqs) != 1 || s.OnAir(givenUp) {
		t.Errorf("it has the seqs %v, and its newest video is %v old: %v", s.Seqs, givenUp.Sub(s.Newest), err)
	}
}

// An encoder that gives a camera up sends the parts that were waiting for their sound.
func TestTheLastPartsOfADeadCameraDoNotPutItBackOnTheAir(t *testing.T) {
	c, d, givenUp := alone(), run(1, now), now.Add(5*time.Second)
	parts := func(seq, count int) []*media.Segment {
		videos := slices.Repeat([][]byte{make([]byte, media.PartAlign)}, count)
		return []*media.Segment{media.SignParts(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), media.Header{Ref: d.ID().Ref(seq, 0)}, nil, videos)}
	}
	err := errors.Join(c.Declare(now, d), c.Publish(now, parts(0, 1)))
	for seq := range 2 {
		err = errors.Join(err, c.Publish(givenUp, parts(seq, 2)))
		if s, _ := c.Status(d.ID()); err != nil || s.OnAir(givenUp) != (seq == 1) {
			t.Errorf("after parts of seq %d it is on the air: %v, %v", seq, s.OnAir(givenUp), err)
		}
	}
}

func TestASlowCamerasSpeedIsToldAtEveryCadence(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, cadence := range []media.Cadence{media.Usual, 20, 40, 50} {
		for percent, want := range map[time.Duration]int{100: 0, 80: 80, 56: 56, 25: 25} {
			c, d := alone(), media.Description{Feed: "main", Take: 1, Kind: media.Live, Cadence: cadence}
			var parts []*media.Part
			for n := range cadence.At(12, 0) {
				at := now.Add(cadence.Time(n) * 100 / percent)
				segment := media.SignParts(key, media.Header{Ref: d.ID().Ref(cadence.Seq(n), 0), Cadence: cadence}, parts[:cadence.Index(n)], [][]byte{make([]byte, media.PartAlign)})
				if err := errors.Join(c.Declare(at, d), c.Publish(at, []*media.Segment{segment})); err != nil {
					t.Fatal(err)
				}
				parts = segment.Parts
				if got := c.Cameras()[0].SlowPercent; at.Sub(now) > 8*time.Second && (got < want-1 || got > want) {
					t.Errorf("with %d parts in a segment, a camera at %d%% has a SlowPercent of %d after %v", cadence.Parts(), percent, got, at.Sub(now))
					break
				}
			}
		}
	}
}
