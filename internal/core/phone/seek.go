package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/fetch"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/playout"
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
	at := now + max(cue.In, 0)
	p.tallier.playsOn(now, at)
	p.taps++
	if v.ended && cue.In > 0 && cue.Take == v.Feed.Take && cue.At >= v.Feed.Time(v.Next) { // only the time of the end changes
		v.Due = at
		return
	}
	if p.tallier.end(at); name != "" {
		p.tallier.begin(at, feed, cue.Take != 0)
	}
	p.paths.Tap(now, media.ParseID(name), v.name != "")
	v.takes.Tap(name)
	p.chooser.disturb(now)
	p.reporter.waited += v.stalled(now)
	head := playout.New(now+max(cue.In, 0), min(cue.Speed, plan.QuarterSpeed))
	*v = viewing{Buffer: fetch.New(head, v.Number+1, feed, p.paths, &p.wasted), name: name, tappedAt: now, takes: v.takes, left: map[media.Take]media.PartNumber{}}
	v.Sides = p.sides
	v.Rewound, v.Cued = !cue.Live || v.Speed != plan.FullSpeed, cue.Take != 0
	if at := max(cue.At, 0); cue.Take != 0 {
		v.Feed, v.Next, v.Lead = proto.Feed{Take: cue.Take}, media.Usual.At(int(at/plan.SegmentTime), 0), at%plan.SegmentTime
		v.sought = Cue{Take: cue.Take, At: at}
	} else if !v.Rewound {
		v.Lead = p.paths.SinceKey(head.Due - p.aim.Extra(now))
	}
}

// Select says which side tracks the fan wants, from the next tap or seek on. See media.Tracks.Pick.
func (p *Phone) Select(sides media.Tracks) { p.sides = sides & media.AllSides }

// Showing is the cue that goes on from what is now on the screen. It has no Take until a link has answered the tap. A seek
// that has shown nothing yet is still at its point, even if the viewing has given that up: the fan has seen no other.
func (p *Phone) Showing(now time.Duration) Cue {
	v := &p.viewing
	cue := Cue{Take: v.Feed.Take, At: v.Feed.Time(v.Next) + v.Lead, Speed: v.Speed, Live: !v.Rewound}
	if len(v.Screen) > 0 {
		cue.Take, cue.At = v.Screen.Showing(now)
	} else if v.sought.Take != 0 {
		cue.Take, cue.At = v.sought.Take, v.sought.At
	}
	return cue
}
