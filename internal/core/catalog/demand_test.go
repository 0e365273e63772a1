package catalog

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// camera has two rungs, and one whole seq at the lowest. It returns both rungs of that.
func camera(t *testing.T, c *Catalog, name string) (media.ID, []*media.Segment) {
	id, videos := media.ID{Feed: name, Take: 1}, make([][]byte, media.Parts)
	videos[0] = make([]byte, seqBytes)
	var rungs []*media.Segment
	for rung := range plan.Rung(2) {
		rungs = append(rungs, media.SignParts(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), media.Header{Ref: id.Ref(0, rung)}, nil, videos))
	}
	if err := c.Declare(now, media.Description{Feed: name, Take: 1, Kind: media.Live}); err != nil {
		t.Fatal(err)
	}
	if err := c.Publish(now, []*media.Segment{rungs[0], nil}); err != nil {
		t.Fatal(err)
	}
	return id, rungs
}

func twoRungs() *Catalog {
	config := paired()
	config.Limits.Ladder, config.Limits.WindowBytes = plan.Ladder{4, 8}, 1<<20
	return loaded(config)
}

func TestARungThatItsEncoderHoldsBackIsCopiedOnlyOnceThatHasEnded(t *testing.T) {
	c := twoRungs()
	meet(t, c)
	id, rungs := camera(t, c, "main")
	if err := c.Announced(now, 0, media.Announce(rungs)); err != nil {
		t.Fatal(err)
	}
	later := now.Add(time.Minute)
	c.HoldsBack(later, id)
	if _, ok := c.NextCopy(later.Add(time.Second), 0); ok {
		t.Error("it is copied while the encoder will send it")
	}
	if a, ok := c.NextCopy(later.Add(shortFor), 0); !ok || a.Whole() != media.TracksOf(1) {
		t.Errorf("afterwards the copy is of the tracks %q", a.Whole())
	}
}

func TestAnOriginIsShortOnlyIfHalfOfItsCamerasAreHeldBack(t *testing.T) {
	c := twoRungs()
	if c.Tired(now.Add(-shortFor / 2)); c.Short(now) {
		t.Error("it is short with no camera to give way to")
	}
	at := now.Add(shortFor / 2)
	first, _ := camera(t, c, "main")
	second, _ := camera(t, c, "side")
	camera(t, c, "bench")
	if c.HoldsBack(at, first); c.Short(at) {
		t.Error("one narrow uplink of three makes it short")
	}
	if c.HoldsBack(at, second); !c.Short(at) || c.Short(at.Add(shortFor)) {
		t.Error("two do not, or do for ever")
	}
}

func TestACameraIsWatchedAtTheTracksThatEdgesHaveLatelyAskedFor(t *testing.T) {
	c := twoRungs()
	id, _ := camera(t, c, "main")
	c.Asked(now, id.Ref(0, 1))
	c.Asked(now.Add(time.Second), id.Ref(0, 0))
	for after, want := range map[time.Duration]media.Tracks{2 * plan.SegmentTime: 0b11, watchedFor: 0b01, watchedFor + time.Second: 0} {
		if got := c.Watched(now.Add(after), id); got != want {
			t.Errorf("after %v it is watched at %q", after, got)
		}
	}
}

func TestATakeOfWhichOnlyAHigherRungHasComeTakesItsBaseAtAnySeq(t *testing.T) {
	const seq = 16_000_000
	c, id := twoRungs(), media.ID{Feed: "main", Take: 1}
	if err := c.Declare(now, media.Description{Feed: id.Feed, Take: id.Take, Kind: media.Live}); err != nil {
		t.Fatal(err)
	}
	for _, tracks := range [][]*media.Segment{{nil, oneRung(id.Ref(seq, 1), make([]byte, seqBytes))[0]}, oneRung(id.Ref(seq, 0), make([]byte, seqBytes))} {
		if err := c.Publish(now, tracks); err != nil {
			t.Fatal(err)
		}
	}
}

func TestATiredOriginDoesNotCopyWhatItsEncoderIsStillSending(t *testing.T) {
	c := twoRungs()
	meet(t, c)
	id, _ := camera(t, c, "main")
	a := media.Announce(oneRung(id.Ref(1, 0), make([]byte, seqBytes)))
	a.Born, a.Sizes, a.Digests = now, append(a.Sizes, 0), append(a.Digests, media.Digest{})
	if err := c.Announced(now, 0, a); err != nil {
		t.Fatal(err)
	}
	for _, after := range []time.Duration{5 * time.Second, 7 * time.Second} {
		c.Tired(now.Add(after))
		if _, copies := c.NextCopy(now.Add(after), 0); copies != (after > tiredCopyAfter) {
			t.Errorf("after %v, that it is copied is %v", after, copies)
		}
	}
}

func TestAnUploadThatRestsBetweenItsRungsIsStillHeldBack(t *testing.T) {
	c, d := twoRungs(), media.Description{Feed: "goal", Take: 1, Kind: media.Replay, Length: 1}
	if err := c.Declare(now, d); err != nil {
		t.Fatal(err)
	}
	if c.HoldsBack(now, d.ID()); !c.HeldBack(now.Add(8*time.Second), d.ID()) || c.HeldBack(now.Add(uploadShortFor), d.ID()) {
		t.Error("its rungs are copied during its longest rest, or never")
	}
}
