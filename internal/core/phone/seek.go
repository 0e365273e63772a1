package phone

import (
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
	p.Watch(now, name)
	v := &p.viewing
	v.due, v.speed = now+max(cue.In, 0), min(cue.Speed, plan.QuarterSpeed)
	v.rewound, v.cued = !cue.Live || v.speed != plan.FullSpeed, cue.Take != 0
	v.pace(0)
	if at := max(cue.At, 0); cue.Take != 0 {
		v.feed, v.next, v.lead = proto.Feed{Take: cue.Take, EndAt: now}, media.PositionOf(int(at/plan.SegmentTime), 0), at%plan.SegmentTime
	}
}

// Showing is the cue that goes on from what is now on the screen. It has no Take until a link has answered the tap.
func (p *Phone) Showing(now time.Duration) Cue {
	v := &p.viewing
	end := media.Position(0).Until(v.next) + v.lead
	if v.started && v.played > 0 { // it may have moved on while the screen stands still
		end = media.Position(0).Until(v.played)
	}
	return Cue{Take: v.feed.Take, At: end - v.unplayed(now), Speed: v.speed, Live: !v.rewound}
}

// restartAt is the seq at which the viewing belongs, by a word on its feed. One that was rewound stays where it is, unless that is
// not yet filmed, or has left the origins' window. A live one is held to its point until that is on the screen, or about 10 s old.
func (v *viewing) restartAt(feed proto.Feed, now, aim time.Duration) int {
	seq, live := v.next.Seq(), feed.StartAt(now, aim)
	stays := v.rewound || v.cued && !v.started && live <= seq+proto.MaxWishes
	early := feed.Kind == media.Live && seq > feed.End.Seq()+1 && now < feed.EndAt+proto.SilentAfter // a stopped camera is waited for
	switch {
	case !stays || early || feed.Take != v.feed.Take:
		return live
	case seq < feed.Oldest:
		return min(feed.Oldest+1, live)
	}
	return seq
}

// firstBytes is about how much must come at some bitrate before a fan who is waiting sees a picture.
func (h *playhead) firstBytes(bitrate plan.Kbps) int {
	return media.UsualBytes(bitrate, 0, media.AllSlices) + int(h.lead/media.PartTime)*media.UsualBytes(bitrate, 1, media.AllSlices)
}
