package ingest

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// A play that has just ended has not reached the origins from every camera, and a cut can never be made longer afterwards. So
// a cut waits until one origin has the play from all cameras that are on the air. That origin can then confirm every angle.
//
// A replay also keeps for ever the dates that it was cut by, and those of a camera's first seconds are provisional. So a cut
// waits until the dates of its footage are final.

const (
	// arrivalTime is the longest that pictures are waited for, beyond the venue's delay_ms. An encoder that sends whole
	// segments to one origin needs a segment's time, and so may the copy to the other.
	arrivalTime = 2*plan.SegmentTime + time.Second
	// stoppedAfter is the silence after which a camera is not waited for. One on the air has a new seq each segment.
	stoppedAfter = plan.SegmentTime + time.Second
	lookEvery    = 50 * time.Millisecond
)

// LongestDelay is how long the pictures of a venue's slowest camera take to reach their encoder.
func LongestDelay(v *venue.Venue) (longest time.Duration) {
	for _, f := range v.Feeds {
		longest = max(longest, time.Duration(f.DelayMs)*time.Millisecond)
	}
	return longest
}

// SettleWhenFilmed is Settle for a play that may still be on its way. look lists the cameras of each origin that answers, and delay is
// the venue's LongestDelay. It also names the cameras whose footage lacks some of the play all the same.
func (c Cut) SettleWhenFilmed(ctx context.Context, delay time.Duration, look func() ([][]Camera, error)) (_ Cut, short []string, err error) {
	var settled Cut     // by the last look that had the lead, whose encoder may restart meanwhile
	var unsure []string // the cameras whose dates were all that was still awaited at the last look
	for asked, began := c, time.Now(); ; {
		views, err := look()
		shareDates(views)
		best := c.bestOffer(views)
		if c.newest.Parts > 0 && best.own.FullName == c.newest.Feed { // its dates may have moved
			c = asked.pinnedTo(best.own, c.newest)
			best = c.bestOffer(views)
		}
		if unsure != nil && settled.FirstSeq != nil && settled.isLeaving(best.cameras) { // to wait on would cost the start of the play
			// Footage that is dated too late ends before the mark.
			return settled, slices.Compact(slices.Sorted(slices.Values(append(short, unsure...)))), nil
		}
		from, to := c.play(best)
		if err = cmp.Or(err, best.err); err == nil {
			short = c.short(views, best, from, to)
			settled = c.borrow(views, best.Cut, short)
		} else if best.err != nil && (asked.From != 0 || asked.To != 0) && settled.lostDate(best.own) {
			return Cut{}, nil, best.err
		} else if settled.FirstSeq != nil {
			return settled, short, nil
		}
		waited := time.Since(began)
		if unsure = nil; !c.awaits(views, best, to, delay+arrivalTime-waited) {
			if unsure = c.unsure(views, from, to); unsure == nil || waited >= DatingTime {
				return settled, short, err
			}
		}
		if c.To == 0 {
			c = asked.pinnedTo(best.own, best.Lead())
		}
		if !sleep.For(ctx, lookEvery) {
			return Cut{}, nil, ctx.Err()
		}
	}
}

// pinnedTo gives a cut the marks that it lacks, from when its footage was filmed. Otherwise the play would move on with the camera.
func (c Cut) pinnedTo(camera Camera, footage Span) Cut {
	from, to := camera.during(footage)
	c.To, c.newest = to, footage
	// Marks cannot stand for undated footage at either end.
	start := media.PositionOf(footage.FirstSeq, 0)
	if c.From == 0 && camera.filmedAt(start) != 0 && camera.filmedAt(start+media.Position(footage.Parts)-1) != 0 {
		c.From, c.Seconds = from.Add(media.PartTime/2), 0
	}
	return c
}

// lostDate tells whether the end of a settled cut's lead has turned out to be undated, so that its marks may have chosen another moment.
func (c Cut) lostDate(camera Camera) bool {
	return c.FirstSeq != nil && camera.FullName == c.Feed && camera.filmedAt(media.PositionOf(*c.FirstSeq, 0)+media.Position(c.Parts)-1) == 0
}

// isLeaving tells whether some of a settled cut's footage has left the window. An origin keeps it for a moment more.
func (c Cut) isLeaving(cameras []Camera) bool {
	return slices.ContainsFunc(append([]Span{c.Lead()}, c.Also...), func(s Span) bool {
		camera, _ := cameraOf(cameras, s.Feed)
		return len(camera.Seqs) > 0 && camera.Seqs[0] > s.FirstSeq
	})
}

// shareDates gives every view of a take all that any origin knows of its dates. One may be a moment behind another, or cut off.
func shareDates(views [][]Camera) {
	all := slices.Concat(views...)
	for _, cameras := range views {
		for i, c := range cameras {
			for _, other := range all {
				if other.FullName == c.FullName {
					c.Dates, c.FinalAt = c.Dates.Merge(other.Dates), max(c.FinalAt, other.FinalAt)
				}
			}
			cameras[i] = c
		}
	}
}

// unsure names the cameras whose footage of a play may yet be dated anew.
func (c Cut) unsure(views [][]Camera, from, to media.Instant) (names []string) {
	if to == 0 {
		return nil
	}
	all := slices.Concat(views...)
	for _, camera := range all {
		isFinal := func(view Camera) bool {
			return view.FullName == camera.FullName && !view.provisional() && view.End >= camera.End
		}
		// A date moves by less than the video that it is judged by.
		if c.wants(camera) && camera.provisional() && !slices.ContainsFunc(all, isFinal) &&
			from < camera.newest() && camera.Dates[len(camera.Dates)-1].Filmed.Add(-DatingTime) < to {
			names = append(names, media.ParseID(camera.FullName).Feed)
		}
	}
	return names
}

// provisional tells whether the newest date may still move. A camera that is in the middle of a seq may have just returned.
func (c Camera) provisional() bool {
	gone := time.Duration(c.SilentMs)*time.Millisecond >= DatingTime && c.End.Index() == 0
	return len(c.Dates) > 0 && c.Dates[len(c.Dates)-1].Filmed != media.Undated && c.FinalAt > 0 && c.End <= media.PositionOf(c.FinalAt, 0) && !gone
}

// offer is a cut as one origin could make it.
type offer struct {
	Cut
	err     error
	own     Camera
	cameras []Camera
}

// bestOffer goes by the origin that has the most of the footage. It has an error only if all have.
func (c Cut) bestOffer(views [][]Camera) offer {
	var offers []offer
	var refused offer
	for _, cameras := range views {
		o := offer{cameras: cameras}
		o.own, _ = cameraOf(cameras, c.Feed)
		if o.Cut, o.err = c.Settle(cameras); o.err == nil {
			offers = append(offers, o)
		} else if refused.own.Name == "" {
			refused = o
		}
	}
	if len(offers) == 0 {
		return refused
	}
	best := slices.MinFunc(offers, func(a, b offer) int { return cmp.Compare(a.own.SilentMs, b.own.SilentMs) })
	for _, o := range offers {
		this, that := o.Lead(), best.Lead()
		// The longer run wins, unless that is for ending more than one seq earlier.
		newer := this.FirstSeq + this.seqs() - (that.FirstSeq + that.seqs())
		more := cmp.Or(this.Parts-that.Parts, newer, len(o.Also)-len(best.Also), o.angleParts()-best.angleParts())
		if o.Feed == best.Feed && (newer > 1 || newer >= -1 && more > 0) {
			best = o
		}
	}
	return best
}

func (o offer) angleParts() (sum int) {
	for _, span := range o.Also {
		sum += span.Parts
	}
	return sum
}

// borrow takes each angle that is short from the origin that has the most of it, beside the same lead. Origins that are cut off from each other
// may have different cameras. Each then saves the angles that it has, and copies the others when they meet.
func (c Cut) borrow(views [][]Camera, settled Cut, short []string) Cut {
	for _, cameras := range views {
		other, err := c.Settle(cameras)
		if err != nil || other.Lead() != settled.Lead() {
			continue
		}
		for _, span := range other.Also {
			switch i := indexOf(settled.Also, span.camera()); {
			case !slices.Contains(short, span.camera()):
			case i < 0 && len(settled.Also) < MaxAngles:
				settled.Also = append(settled.Also, span)
			case i >= 0 && span.Parts > settled.Also[i].Parts:
				settled.Also[i] = span
			}
		}
	}
	return settled
}

func indexOf(spans []Span, camera string) int {
	return slices.IndexFunc(spans, func(s Span) bool { return s.camera() == camera })
}

// play is what every angle should cover: the marks, as far back as the lead goes. Its end is zero if that is not known.
func (c Cut) play(o offer) (from, to media.Instant) {
	switch {
	case len(o.own.Dates) == 0:
		return 0, 0
	case o.err != nil:
		return c.From, c.To
	}
	from, to = o.own.during(o.Lead())
	return max(from, c.From), cmp.Or(c.To, to)
}

// awaits tells whether a camera that is on the air can, in the time that is left, bring an offer's origin more of a play.
func (c Cut) awaits(views [][]Camera, best offer, to media.Instant, left time.Duration) bool {
	if to == 0 || left <= 0 {
		return false
	}
	return slices.ContainsFunc(slices.Concat(views...), func(camera Camera) bool {
		here, _ := cameraOf(best.cameras, camera.Name)
		return c.wants(camera) && camera.onAir() && here.newest() < to && to.Sub(camera.newest()) <= left
	})
}

// newest is when the camera's newest dated picture ends, or zero if that is not known.
func (c Camera) newest() media.Instant {
	if at := c.filmedAt(c.End); at != 0 || len(c.Dates) == 0 {
		return at
	}
	_, to := c.during(c.window())
	return to
}

// short names the cameras that have some of a play on any origin, or are on the air, and of which an offer lacks some.
func (c Cut) short(views [][]Camera, o offer, from, to media.Instant) (names []string) {
	if len(o.own.Dates) == 0 {
		return nil
	}
	spans := append([]Span{o.Lead()}, o.Also...)
	for _, camera := range slices.Concat(views...) {
		name := media.ParseID(camera.FullName).Feed
		lacks := camera.between(from, to).Parts > 0 || camera.undatedBetween(from, to) || camera.onAir() && (to == 0 || camera.newest() < to)
		if i := indexOf(spans, name); i >= 0 {
			here, _ := cameraOf(o.cameras, spans[i].Feed)
			first, last := here.during(spans[i])
			lacks = first.Sub(from) > media.DateError || to.Sub(last) > media.DateError
		}
		if lacks && c.wants(camera) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// undatedBetween tells whether a camera that has since returned has undated footage that may be from between two instants.
func (c Camera) undatedBetween(from, to media.Instant) bool {
	for i, d := range c.Dates {
		if d.Filmed == media.Undated && i+1 < len(c.Dates) && from < c.Dates[i+1].Filmed && c.filmedAt(media.PositionOf(d.Seq, 0)-1).Add(media.PartTime) < to {
			return true
		}
	}
	return false
}

func (c Camera) onAir() bool {
	return len(c.Dates) > 0 && len(c.Seqs) > 0 && time.Duration(c.SilentMs)*time.Millisecond < stoppedAfter
}
