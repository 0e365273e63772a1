package cut

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// look is a request, beside what the origins hold at one moment.
type look struct {
	Request
	origins []Origin
	all     Origin
	lead    string   // the short name of the request's feed
	cameras []string // that, and then the other dated cameras that are wanted
	absent  bool     // the camera that was named has no take, and the one with the newest pictures stands in as the lead
}

func newLook(r Request, origins []Origin) (look, error) {
	l := look{Request: r}
	l.all, l.origins = merge(origins)
	l.lead = cmp.Or(l.all.take(r.Feed).Camera, r.Feed)
	if len(l.all.of(l.lead)) > 0 {
		l.cameras = []string{l.lead}
	}
	for _, t := range l.all {
		wanted := r.Angles == nil || slices.Contains(r.Angles, t.Camera) || slices.Contains(r.Angles, t.FullName)
		if wanted && len(t.Dates) > 0 && !slices.Contains(l.cameras, t.Camera) {
			l.cameras = append(l.cameras, t.Camera)
		}
	}
	if l.absent = !slices.Contains(l.cameras, l.lead); !l.absent {
		return l, nil
	} else if !r.InVenue || l.cameras == nil {
		return l, refuse(ErrUnknown, "there is no feed %q on air", r.Feed)
	}
	newest := func(camera string) media.Instant { return l.all.of(camera).footage().extent().to }
	slices.SortStableFunc(l.cameras, func(a, b string) int { return cmp.Compare(newest(b), newest(a)) })
	l.lead = l.cameras[0]
	return l, nil
}

// choice is the footage of a cut.
type choice struct {
	play    interval
	lead    string // the camera that fans see first; empty if there is no footage
	origin  Origin // which has the lead's footage
	cameras []string
	angles  map[string]footage
	lacks   []Lack
}

// choose finds the footage of a play that ends at e.
func (l look) choose(e end) (choice, error) {
	play := l.play(e)
	switch marked := l.From != 0 || l.To != 0; {
	case len(l.all.footage()) == 0:
		return choice{}, refuse(ErrNoFootage, "%s has no segments yet", l.Feed)
	case marked && !l.all.of(l.lead).hasDates():
		return choice{}, refuse(ErrNoFootage, "the encoder of %s does not say when it films, so give only seconds", l.Feed)
	case !marked && play.empty():
		return l.byCount(e)
	}
	lead := l.lead
	covers := func(camera string) time.Duration { return l.all.of(camera).footage().covers(play) }
	if covers(lead) == 0 || l.absent {
		lead = slices.MaxFunc(l.cameras, func(a, b string) int { return cmp.Compare(covers(a), covers(b)) })
	}
	if covers(lead) == 0 {
		return choice{play: play}, l.nothingFilmed()
	}
	var offers []choice
	for _, o := range l.origins {
		offers = append(offers, l.offer(o, play, lead, e.bound(splice(o.of(lead), play))))
	}
	best := slices.MaxFunc(offers, func(a, b choice) int {
		return cmp.Or(cmp.Compare(a.angles[lead].covers(play), b.angles[lead].covers(play)), cmp.Compare(a.covers(), b.covers()))
	})
	return l.complete(best), nil
}

// byCount is choose for a lead whose newest footage has no date. The other angles show the last seconds of the cameras that are on the air,
// or else as much of the lead's footage as is dated.
func (l look) byCount(e end) (choice, error) {
	var play interval
	counted, takes := e.counted, l.all.of(l.lead)
	if takes.hasDates() && e.filmed != 0 && len(l.cameras) > 1 {
		play = interval{max(1, e.filmed.Add(-l.length())), e.filmed}
	}
	var offers []choice
	for _, o := range l.origins {
		var own footage
		for _, c := range counted { // with their dates as they now are
			own = append(own, filter(o.take(c.take).footage(), func(held clip) bool { return held.finished && held.seq == c.seq })...)
		}
		offers = append(offers, l.offer(o, cmp.Or(play, own.extent()), l.lead, own))
	}
	best := slices.MaxFunc(offers, func(a, b choice) int {
		return cmp.Or(len(a.angles[l.lead])-len(b.angles[l.lead]), cmp.Compare(a.covers(), b.covers()))
	})
	own := best.angles[l.lead]
	if len(own) == 0 && play.empty() {
		return choice{}, l.nothingFilmed()
	} else if len(own) == 0 {
		return l.choose(end{instant: play.to})
	}
	if best = l.complete(best); !play.empty() {
		return best, nil
	}
	if why := l.whyFewer(own, counted); why != "" {
		best.lacks = append(best.lacks, Lack{Camera: l.lead, Why: why})
	}
	for _, camera := range l.cameras[1:] {
		if takes.hasDates() { // or else it never has other angles
			best.lacks = append(best.lacks, Lack{Camera: camera, Why: LeadUndated})
		}
	}
	return best, nil
}

// whyFewer says why the lead's own footage is less than the request's seconds, and is empty if it is not.
func (l look) whyFewer(own, counted footage) Reason {
	switch {
	case !l.all.of(l.lead).filming().onAir():
		return OffAir
	case own[0].take != own.last().take:
		return Restarted
	case len(own) == l.seqs():
		return ""
	case len(own) < len(counted):
		return Apart
	case len(own.spans()) == 1 && slices.Contains(l.all.take(own[0].take).Seqs, own[0].seq-1): // which is from before a drop
		return OffAir
	case len(own.spans()) > 1, l.all.take(own[0].take).Seqs[0] < own[0].seq:
		return Lost
	}
	return TooOld
}

func (l look) nothingFilmed() error {
	takes := l.all.of(l.lead)
	switch t, held := takes.filming(), takes.footage().extent(); {
	case len(t.Seqs) == 0 && held.empty():
		return refuse(ErrNoFootage, "%s has no segments yet", l.Feed)
	case l.To == 0 && !t.onAir():
		return refuse(ErrNoFootage, "%s has been off the air for %v, and no other camera that was asked for has the play", l.Feed, t.Silence.Round(time.Second))
	case held.empty():
		return refuse(ErrNoFootage, "the footage of %s has no capture time, so give only seconds", l.Feed)
	default:
		return refuse(ErrNoFootage, "%s has nothing between those marks: its window is from %v to %v", l.Feed, held.from, held.to)
	}
}

// offer is the cut as one origin could make it alone, around some footage of its lead.
func (l look) offer(o Origin, play interval, lead string, own footage) choice {
	c := choice{play: play, lead: lead, origin: o, cameras: l.cameras, angles: map[string]footage{lead: own}}
	for _, camera := range l.cameras {
		if camera != lead {
			c.angles[camera] = splice(o.of(camera), play.hull(own.extent())) // so that a fan can change angle at any of the lead's pictures
		}
	}
	return c
}

// covers sums what the angles show of the play.
func (c choice) covers() (sum time.Duration) {
	for _, angle := range c.angles {
		sum += angle.covers(c.play)
	}
	return sum
}

// complete takes each angle from the origin that has the most of it beside the same lead, and says what is then lacking. Origins
// that are cut off from each other may have different cameras. Each saves the angles that it has, and copies the others when they meet.
func (l look) complete(c choice) choice {
	own := c.angles[c.lead]
	for _, o := range l.origins {
		if len(filter(own, o.of(c.lead).footage().has)) < len(own) {
			continue
		}
		for camera, angle := range l.offer(o, c.play, c.lead, own).angles {
			if angle.covers(c.play) > c.angles[camera].covers(c.play) {
				c.angles[camera] = angle
			}
		}
	}
	if l.absent {
		c.lacks = append(c.lacks, Lack{l.Feed, c.play.from, c.play.to, OffAir})
	}
	wanted := l.Angles
	if wanted == nil {
		wanted = l.Expected
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(wanted))) {
		if name != l.Feed && !slices.Contains(l.cameras, cmp.Or(l.all.take(name).Camera, name)) {
			c.lacks = append(c.lacks, Lack{name, c.play.from, c.play.to, Unknown})
		}
	}
	others := 0
	for _, camera := range l.cameras {
		takes, leftOut := l.all.of(camera), Apart
		if camera != c.lead && len(c.angles[camera]) > 0 {
			if others++; others > MaxAngles {
				c.angles[camera], leftOut = nil, TooMany
			}
		}
		if !c.play.empty() {
			c.lacks = append(c.lacks, lacksOf(takes, c.angles[camera], c.play, leftOut)...)
		}
		for _, t := range takes {
			c.lacks = append(c.lacks, doubtsOf(t, t.Doubts.All(), c.angles[camera], c.play)...)
		}
		for _, t := range filter(takes, c.dependsOnGuess) {
			doubt := t.doubtful().within(c.play)
			if guessed := (interval{t.Dates[len(t.Dates)-1].Filmed, media.MaxInstant}).within(doubt); !guessed.empty() {
				doubt = guessed
			}
			c.lacks = append(c.lacks, Lack{camera, doubt.from, doubt.to, Provisional})
		}
	}
	return c
}

// dependsOnGuess tells whether the choice may be another once a take's provisional date has moved: either it has footage by that date,
// or it has a gap that such footage may turn out to fill.
func (c choice) dependsOnGuess(t Take) bool {
	doubt, angle := t.doubtful().within(c.play), c.angles[t.Camera]
	if doubt.empty() {
		return false
	}
	guessed := func(c clip) bool { return c.take == t.FullName && c.seq >= t.Dates[len(t.Dates)-1].Seq }
	return slices.ContainsFunc(angle, guessed) || len(slices.DeleteFunc(angle.gaps(doubt), interval.negligible)) > 0
}
