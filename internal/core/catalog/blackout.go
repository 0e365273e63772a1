package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A blackout (see media.Mark) hides footage where a withdrawal deletes it. The camera goes on filming for the replay desk. These hold:
//
//   - A mark ends every take that began unaware of it. Its encoder is refused, and begins another with no older pictures.
//   - A take that began in a blackout is Held. Edges are told that it has expired, as they are of each take that a mark has ended.
//   - A cut has no footage of a Held take, and none that was filmed after a blackout which its take knew nothing of, unless it overrides that.

// BlackOut takes some cameras off the screens, or with none every camera. It may be repeated, and changes nothing once it has been lifted.
func (c *Catalog) BlackOut(now time.Time, number media.Take, cameras ...string) ([]media.ID, error) {
	known := c.cameraNames()
	for _, camera := range cameras {
		if !slices.Contains(known, camera) && (camera == media.AllCameras || !c.withMarks[camera]) {
			return nil, refuse(ErrUnknown, "nothing was blacked out: there is no camera %q", camera)
		}
	}
	if len(cameras) == 0 {
		cameras = append(known, media.AllCameras)
	}
	var marks []media.ID
	for _, camera := range cameras {
		marks = append(marks, c.learn(now, media.Mark(camera, number)).ID())
	}
	c.tellAll()
	return marks, nil
}

// cameraNames lists those of the venue file, and all others that film or are blacked out.
func (c *Catalog) cameraNames() []string {
	names := slices.Clone(c.config.Limits.Cameras)
	for feed, takes := range c.feeds {
		films := slices.ContainsFunc(takes, func(t *take) bool { return isLive(t) && isKept(t) })
		if films || feed != media.AllCameras && len(c.standing(feed)) > 0 {
			names = append(names, feed)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Lift ends the blackouts that it names, each by its camera and its number. They need not be known here. One of all cameras goes with
// the last of them.
func (c *Catalog) Lift(now time.Time, blackouts ...media.ID) (marks []media.ID) {
	for _, b := range blackouts {
		c.learnMark(now, b.Feed, b.Take.Lift())
		marks = append(marks, media.ID{Feed: b.Feed, Take: b.Take.Lift()})
		stands := func(camera string) bool { return slices.Contains(c.standing(camera), b.Take) }
		if stands(media.AllCameras) && !slices.ContainsFunc(c.cameraNames(), stands) {
			marks = append(marks, c.learn(now, media.Mark(media.AllCameras, b.Take.Lift())).ID())
		}
	}
	c.tellAll()
	return marks
}

// Carried takes in marks that an encoder has had from any origin. So one that hears only the encoder obeys a blackout too.
func (c *Catalog) Carried(now time.Time, camera, encoder string, marks ...media.Take) {
	const mostCarriers = 2 // a main encoder and its standby
	for _, mark := range marks {
		if t := c.learnMark(now, camera, mark); len(t.carriers) < mostCarriers && !slices.Contains(t.carriers, encoder) {
			t.carriers = append(t.carriers, encoder)
		}
	}
}

// learnMark takes in a lift with its blackout, which never stands meanwhile.
func (c *Catalog) learnMark(now time.Time, camera string, mark media.Take) *take {
	defer c.learn(now, media.Mark(camera, mark.Blackout()))
	return c.learn(now, media.Mark(camera, mark))
}

// NewestMarks is what a camera's encoder is given to pass on: the blackouts that stand, or else the last lift.
func (c *Catalog) NewestMarks(camera string) []media.Take {
	marks := media.Marks(c.feeds[camera])
	if standing := media.Standing(marks); len(standing) > 0 || len(marks) == 0 {
		return standing
	}
	return []media.Take{slices.Max(marks)}
}

func (c *Catalog) standing(camera string) []media.Take {
	return media.Standing(media.Marks(c.feeds[camera]))
}

// coverNewcomer comes before a live take is declared.
func (c *Catalog) coverNewcomer(now time.Time, camera string) {
	for _, number := range c.standing(media.AllCameras) {
		c.learnMark(now, camera, number)
	}
}

// applyMark follows the addition of one.
func (c *Catalog) applyMark(now time.Time, mark *take) {
	for _, t := range c.feeds[mark.Feed] {
		if isLive(t) && isKept(t) {
			c.holdIfBlackedOut(t)
			c.retell(t)
		}
	}
	blackout := mark.Take.Blackout()
	if c.find(media.ID{Feed: media.AllCameras, Take: blackout.Lift()}) == nil {
		return
	}
	cameras := []string{mark.Feed}
	if mark.Feed == media.AllCameras {
		cameras = c.cameraNames()
	}
	for _, camera := range cameras { // an origin may have covered a newcomer that the lift did not name
		if slices.Contains(c.standing(camera), blackout) {
			c.learn(now, media.Mark(camera, blackout.Lift()))
		}
	}
}

// holdIfBlackedOut spares a take that knows of more marks than this origin does, since one of those may be the lift.
func (c *Catalog) holdIfBlackedOut(t *take) {
	if isLive(t) && isKept(t) && t.Hold == 0 && t.AfterCutoff == c.afterCutoff(t.Feed) && len(c.standing(t.Feed)) > 0 {
		c.raise(t, media.Description{Hold: media.Held})
	}
}

func (c *Catalog) blackedOut(t *take) bool { return media.BlackedOut(t.Description, c.feeds[t.Feed]) }

// ended tells whether a live take is to get no more video, for a mark. A Held one that has outlived its blackout was begun beside a lift.
func (c *Catalog) ended(t *take) bool {
	after := c.afterCutoff(t.Feed)
	return c.blackedOut(t) && (t.IsCutOff(after) || t.AfterCutoff == after && len(c.standing(t.Feed)) == 0)
}

// Accepts is nil unless a mark has ended a take. Its encoder is then refused, though peers still copy what it has sent.
func (c *Catalog) Accepts(id media.ID) error {
	if t := c.find(id); t != nil && c.ended(t) {
		return refuse(ErrRemoved, "%v has ended, since a blackout of %s has begun or been lifted: start a new take", t.ID(), t.Feed)
	}
	return nil
}

// blackedOutFrom is the first position of a live take that a cut may not have, or nil.
//
// An origin that hears late of a blackout has gone on taking video. Only capture times can tell that from the rest, so this one rule reads
// a clock. It takes the cutoffs that the take has missed to be the last that were ordered.
func (c *Catalog) blackedOutFrom(t *take) *media.Position {
	if !c.blackedOut(t) {
		return nil
	}
	var ordered []media.Instant
	for _, cutoff := range c.feeds[t.Feed] {
		if isCutoff(cutoff) {
			ordered = append(ordered, cutoff.Take.OrderedAt())
		}
	}
	slices.Sort(ordered)
	from := media.Position(0)
	if knew := int(max(1, t.AfterCutoff)) - 1; t.Hold != media.Held && knew < len(ordered) {
		from += media.Position(max(0, t.Dates.MediaTime(ordered[knew])) / media.PartTime)
	}
	return &from
}

// MayCut is nil unless some positions of a live take, from the start of a seq, have footage of a blackout.
func (c *Catalog) MayCut(name media.ID, first, parts int) error {
	if t := c.find(name); t != nil {
		if from := c.blackedOutFrom(t); from != nil && media.PositionOf(first, parts) > *from {
			return refuse(ErrConflict, "%s was blacked out for some of that time: only a cut that overrides the blackout can have it", t.Feed)
		}
	}
	return nil
}

// Blackout is one that stands.
type Blackout struct {
	media.ID
	// Logged says that a majority of the controllers have saved it.
	Logged bool
	// Carriers counts the encoders that have brought it here, and so bring it to every origin that they reach.
	Carriers int
}

// liftsListed is how many of each camera's newest lifts are listed, for a caller that also asks an origin which has missed them.
const liftsListed = 4

// Blackouts lists those that stand, and the newest that have been lifted.
func (c *Catalog) Blackouts() (standing []Blackout, lifted []media.ID) {
	for _, camera := range slices.Sorted(maps.Keys(c.withMarks)) {
		marks := media.Marks(c.feeds[camera])
		for _, number := range media.Standing(marks) {
			id := media.ID{Feed: camera, Take: number}
			standing = append(standing, Blackout{id, c.Confirmed([]media.ID{id}), len(c.find(id).carriers)})
		}
		lifts := slices.DeleteFunc(slices.Sorted(slices.Values(marks)), media.Take.IsBlackout)
		for _, lift := range lifts[max(0, len(lifts)-liftsListed):] {
			lifted = append(lifted, media.ID{Feed: camera, Take: lift.Blackout()})
		}
	}
	return standing, lifted
}
