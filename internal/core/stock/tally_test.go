package stock

import (
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// The player comes a second into the event, and fills its buffer at once.
func TestAPlayerThatComesJustAfterANewEventIsNotInTheLastReport(t *testing.T) {
	began, ledger := time.Date(2031, 5, 1, 20, 0, 0, 0, time.UTC), audience.New()
	ledger.Begin(media.Event{Started: began}, began, began)
	b := newStockBench(t)
	for seq := range 3 {
		b.download(wholeSegment(seq, 0, Hints{}))
	}
	for ; b.now < time.Minute; b.now += plan.Slot {
		for _, told := range b.Batch(b.now).Tallies {
			ledger.Take(began.Add(time.Second+b.now), told, audience.Venue{Ladder: b.Ladder})
		}
	}
	counts := ledger.Counts(began.Add(time.Hour))
	if last, this := counts[0].Report().All, counts[1].Report().All; last != (audience.Row{}) || this.Fans != 1 || this.Views != 1 || this.Minutes != 0.1 {
		t.Errorf("the last event has %+v, and this one %+v", last, this)
	}
}
