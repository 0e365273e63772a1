package counter

import (
	"maps"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Origins with empty disks are in no event until a backup brings the last one back. That one has been running all along, so it does not
// end what was counted meanwhile: it is that count's event.

// liesWithin tells whether a count was made in no event, and all of it after an event's start.
func liesWithin(count *audience.Count, event media.Event) bool {
	if !count.Event.Started.IsZero() || event.Started.IsZero() || len(count.Fans) == 0 || len(count.Periods) == 0 {
		return false
	}
	return slices.Min(slices.Collect(maps.Keys(count.Periods))) > event.Started.Unix()
}

// eventOf is the event of a count from the disk or from another controller, which may have been made before that event was known.
// One that a later count has gone on from stays apart. It needs mu.
func (c *Counter) eventOf(count *audience.Count) media.Event {
	for _, known := range slices.Backward(c.counts) {
		if liesWithin(count, known.Event) {
			if known.Before == 0 {
				return known.Event
			}
			break
		}
	}
	return count.Event
}
