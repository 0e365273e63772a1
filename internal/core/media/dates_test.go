package media

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// dropped is a camera that began at seq 100, was off for 7 s, and came back at seq 103. web/player/dates.test.ts has it too.
var dropped = Dates{{100, 50_000, true}, {103, 63_000, false}}

func TestDatesGoBothWays(t *testing.T) {
	for mediaMs, filmed := range map[time.Duration]Instant{199_000: 49_000, 200_000: 50_000, 205_999: 55_999, 206_000: 63_000, 300_000: 157_000} {
		at := mediaMs * time.Millisecond
		if dropped.FilmedAt(at) != filmed || dropped.MediaTime(filmed) != at {
			t.Errorf("%v was filmed at %d, and %d is at %v", at, dropped.FilmedAt(at), filmed, dropped.MediaTime(filmed))
		}
	}
	if at := dropped.MediaTime(60_000); at != 206*time.Second {
		t.Errorf("an instant at which the camera was off is at %v", at)
	}
}

func TestAReplayKeepsItsCamerasInstants(t *testing.T) {
	if cut, want := dropped.Cut(101, 4), (Dates{{0, 52_000, true}, {2, 63_000, false}}); !slices.Equal(cut, want) {
		t.Errorf("it is dated %v, want %v", cut, want)
	}
	if cut := dropped.Cut(101, 2); len(cut) != 1 || Dates(nil).Cut(0, 1) != nil {
		t.Errorf("it is dated %v", cut)
	}
}

func TestDatesMergeAlikeInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var heard []Date
	for range 4 * MaxDates {
		heard = append(heard, Date{random.IntN(2 * MaxDates), Instant(random.IntN(4)), random.IntN(2) == 0})
	}
	var first Dates
	for round := range 20 {
		random.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
		var origins [2]Dates
		for i, d := range heard {
			origins[i%2] = origins[i%2].Merge(Dates{d})
		}
		if merged := origins[0].Merge(origins[1]); round == 0 {
			first = merged
		} else if !slices.Equal(merged, first) || len(merged) != MaxDates {
			t.Fatalf("one order gives %v, and another %v", first, merged)
		}
	}
}

// An origin may know more of a camera's dates than a description holds. This camera dropped for 7 s after its first seq, and then drifted.
func TestACutWithTooManyDatesLosesThoseThatMatterLeast(t *testing.T) {
	var camera Dates
	for seq := range MaxDates + 2 {
		camera = append(camera, Date{Seq: seq, Filmed: Instant(50_000 + 2020*seq + 7000*min(seq, 1))})
	}
	replay := Dates(nil).Merge(camera.Cut(0, len(camera))) // as a description takes them in
	for _, d := range camera {
		if by := replay.FilmedAt(d.mediaTime()).Sub(d.Filmed); by.Abs() > 20*time.Millisecond {
			t.Errorf("seq %d is dated %v off", d.Seq, by)
		}
	}
}
