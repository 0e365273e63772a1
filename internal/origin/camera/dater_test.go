package camera

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// An hour of a camera whose clock is 100 parts in a million slow, which begins each run with a burst of what ffmpeg has
// probed, hiccups now and then, and drops once.
func TestDatesFollowACamera(t *testing.T) {
	const first, dropAt, began = media.Position(1000), media.Position(10_000), media.Instant(1e12)
	filmedAt := func(at media.Position) media.Instant {
		filmed := began.Add(first.Until(at) * 10_001 / 10_000)
		if at >= dropAt {
			filmed = filmed.Add(7 * time.Second)
		}
		return filmed
	}
	var d dater
	var heldUntil media.Instant
	random, changes := rand.New(rand.NewPCG(1, 1)), 0
	for at := first; at < first+18_000; at++ {
		if at == first || at == dropAt {
			d.drop()
			heldUntil = filmedAt(at).Add(2500 * time.Millisecond)
		} else if at%500 == 250 {
			heldUntil = filmedAt(at).Add(3 * time.Second)
		}
		before := d.dates
		d.see(at, max(heldUntil, filmedAt(at).Add(media.PartTime)+media.Instant(random.IntN(60))))
		if len(before) == 0 || &before[0] != &d.dates[0] {
			changes++
		}
		// A screen that is 4 s behind finds every picture dated right, even the first of a run.
		if shown := at - 20; shown >= first {
			if off := d.dates.FilmedAt(media.Position(0).Until(shown)).Sub(filmedAt(shown)); off.Abs() > 50*time.Millisecond {
				t.Fatalf("position %d is dated %v off: %v", shown, off, d.dates)
			}
		}
	}
	if changes > 40 {
		t.Errorf("the dates changed %d times, and each change is news for every page", changes)
	}
}

// The encoder is short of processor time, by turns, for longer than it judges a date by.
func TestBugADateThatIsFinalNeverMoves(t *testing.T) {
	const began = media.Instant(1e12)
	for seed := range uint64(50) {
		var d dater
		var by, came media.Instant
		var late time.Duration
		final, random := map[int]media.Instant{}, rand.New(rand.NewPCG(seed, 1))
		for at := range media.Position(15 * media.Parts) {
			if at%60 == 0 || random.IntN(40) == 0 {
				late = time.Duration(random.IntN(3000)) * time.Millisecond
			}
			if by = max(by, began.Add(media.Position(0).Until(at+1)+late)); at == 0 {
				came = by
			}
			d.see(at, by)
			for seq := range at.Seq() + 1 {
				filmed := d.dates.FilmedAt(media.Position(0).Until(media.PositionOf(seq, 0)))
				if was := final[seq]; was != 0 && was != filmed {
					t.Fatalf("seed %d: at position %d the date of seq %d moved by %v", seed, at, seq, filmed.Sub(was))
				}
				if at.Seq() >= d.finalAt || by.Sub(came) >= movingTime {
					final[seq] = filmed
				}
			}
		}
	}
}
