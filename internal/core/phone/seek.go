package phone

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A seek is a tap that says where to start and how fast to play. It names its take, so it too takes one round trip. Decoding can
// begin only at a key frame, so the viewing starts at the segment that holds the point, and what comes before the point is its
// lead: that is needed at once, and takes no time to play.

// Cue is a point in a take, and how to play from there.
type Cue struct {
	// At is a media time of Take. With no Take the viewing starts where a tap's would.
	Take  media.Take
	At    time.Duration
	Speed plan.Speed
	// Live has the viewing catch up with its camera, as after a tap. Otherwise it stays as far behind as it is.
	Live bool
	// In is for how long the player can play on with what it has, if that leads up to the point.
	In time.Duration
}

// Seek is Watch from a cue.
func (p *Phone) Seek(now time.Duration, name string, cue Cue) {
	v, feed := &p.viewing, media.ParseID(name).Feed
	if p.tallier.end(now + max(cue.In, 0)); name != "" {
		p.tallier.begin(now+max(cue.In, 0), feed, cue.Take != 0)
	}
	p.tap(now, name)
	v.due, v.speed = now+max(cue.In, 0), min(cue.Speed, plan.QuarterSpeed)
	v.rewound, v.cued = !cue.Live || v.speed != plan.FullSpeed, cue.Take != 0
	v.pace(0)
	if at := max(cue.At, 0); cue.Take != 0 {
		v.feed, v.next, v.lead = proto.Feed{Take: cue.Take}, media.PositionOf(int(at/plan.SegmentTime), 0), at%plan.SegmentTime
		v.sought = Cue{Take: cue.Take, At: at}
	}
}

// Showing is the cue that goes on from what is now on the screen. It has no Take until a link has answered the tap. A seek
// that has shown nothing yet is still at its point, even if the viewing has given that up: the fan has seen no other.
func (p *Phone) Showing(now time.Duration) Cue {
	v := &p.viewing
	cue := Cue{Take: v.feed.Take, At: media.Position(0).Until(v.next) + v.lead, Speed: v.speed, Live: !v.rewound}
	if len(v.screen) > 0 {
		cue.Take, cue.At = v.screen.showing(now)
	} else if v.sought.Take != 0 {
		cue.Take, cue.At = v.sought.Take, v.sought.At
	}
	return cue
}

// screen has the parts that the player has been given and has yet to show, and always the last. Only they say what is on the screen:
// the playhead also passes parts with no bytes, and may have moved elsewhere.
type screen []stint

// stint is the time for which one part is shown.
type stint struct {
	take                  media.Take
	end                   media.Position
	from, until, partTime time.Duration
}

func (s *screen) add(now time.Duration, next stint) {
	if next.until > next.from {
		*s = append(slices.DeleteFunc(*s, func(shown stint) bool { return shown.until <= now }), next)
	}
}

func (s screen) showing(now time.Duration) (take media.Take, at time.Duration) {
	for len(s) > 1 && s[0].until <= now {
		s = s[1:]
	}
	left := max(0, s[0].until-max(now, s[0].from))
	return s[0].take, media.Position(0).Until(s[0].end) - left*(media.PartTime/time.Microsecond)/(s[0].partTime/time.Microsecond)
}

// firstBytes is about how much must come at some bitrate before a fan who is waiting sees a picture.
func (h *playhead) firstBytes(bitrate plan.Kbps) int {
	return media.UsualBytes(bitrate, 0, media.AllSlices) + int(h.lead/media.PartTime)*media.UsualBytes(bitrate, 1, media.AllSlices)
}
