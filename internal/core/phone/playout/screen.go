package playout

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// screen has the parts that the player has been given and has yet to show, and always the last. Only they say what is on the screen:
// the playhead also passes parts with no bytes, and may have moved elsewhere.
type screen []stint

// stint is the time for which one part is shown.
type stint struct {
	take                  media.Take
	end, length           time.Duration // in media time
	from, until, partTime time.Duration
}

func (s *screen) add(now time.Duration, next stint) {
	if next.until > next.from {
		*s = append(slices.DeleteFunc(*s, func(shown stint) bool { return shown.until <= now }), next)
	}
}

// Showing is the take and the media time of the picture. The screen must not be empty.
func (s screen) Showing(now time.Duration) (take media.Take, at time.Duration) {
	for len(s) > 1 && s[0].until <= now {
		s = s[1:]
	}
	left := max(0, s[0].until-max(now, s[0].from))
	return s[0].take, s[0].end - left*(s[0].length/time.Microsecond)/(s[0].partTime/time.Microsecond)
}
