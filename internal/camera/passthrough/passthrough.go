// Package passthrough cuts a ladder that the venue's own encoder has made into parts, without decoding it. It does no I/O, and is given the time.
//
// A transcoder puts a key frame wherever a segment needs one. Here the encoder has chosen, so segments follow its key frames:
//
//   - The lowest of its pictures is the lead. A segment begins at a key frame of the lead, and takes the next 2 s of it. If that is cut short by
//     a loss or a jump of the stamps, the segment ends short, and the next key frame begins another. So every frame that is sent can be decoded.
//   - Any other picture is in a segment only from a key frame at the same instant, and only until it breaks or falls a second behind.
//     So a phone can always change rung between segments, and a higher rung never holds up the lowest for longer.
//   - Only the times are rewritten. Delimiters and padding are left out, and each key frame gets its parameters.
//
// Every take needs the ladder's lowest rung. If the encoder sends none, that alone is Derived from the lead.
package passthrough

import (
	"cmp"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Derived is the Stream of the lowest rung's frames, if those have had to be made. They have the lead's stamps and key frames.
const Derived = -1

const (
	// patience is the longest that a part waits for a higher rung or for its sound. One that is Derived gets a segment's time more.
	patience = time.Second
	// quietTime is how long after its last frame a picture is no longer waited for.
	quietTime = 500 * time.Millisecond
	// maxPictures bounds the memory.
	maxPictures = 32
)

// Output takes what a Cutter makes.
type Output interface {
	// Awaits tells whether sound is still on its way for a part, which has no samples yet.
	Awaits(Part) bool
	Part(Part)
	// EndSegment ends one short.
	EndSegment()
	// Pause says that the next segment was filmed so much later than its number says. If it has come late, that is only the least.
	Pause(later time.Duration, late bool)
	// Drop says that nothing which has come tells when the next segment was filmed.
	Drop()
	// Derive gets each frame of the lead while the lowest rung is to be made from that, and the time for one.
	Derive(f Frame, step time.Duration)
}

// SegmentTicks is a segment's length in the unit of its samples' times.
const SegmentTicks = cmaf.PictureScale * uint64(plan.SegmentTime/time.Second)

// Part is one of each rung.
type Part struct {
	// Index is its place in the segment, and Start so many ticks into that. Cadence changes only from one segment to the next.
	Cadence      media.Cadence
	Index, Start int
	// By rung. One that the take lacks has neither, and one that this part lacks has no samples.
	Inits   [][]byte
	Samples [][]*fmp4.Sample
	// SideStamp is where it begins by the stamps of stream 0, which has the sound and the captions. Period is a segment's time by those.
	SideStamp, Period time.Duration
	// Stated is when it began by its source's word. By is when its position had been filmed, going by its arrival, unless that is Unsure.
	Stated timeline.Stated
	By     time.Time
	Unsure bool
}

// Cutter follows one feed. Set its exported fields before the first use.
type Cutter struct {
	Ladder plan.Ladder
	// Rates are the rungs that the encoder sends, in rising order. PictureKbps is how much of a rung is left for its picture.
	Rates       []plan.Kbps
	PictureKbps func(rung int) plan.Kbps
	// Cadence has the shortest parts to make. They are longer while some picture has too few frames for them.
	Cadence media.Cadence
	Out     Output
	// Warn is told what to set on the encoder, again and again. Its arguments are as in package slog.
	Warn func(message string, args ...any)

	pictures map[[2]int]*picture // by stream and track
	newest   time.Time           // when any of the encoder's last arrived

	known   []*picture // all that were flowing when the rungs were last arranged
	rungs   []*picture
	lead    *picture
	derives bool

	open  bool      // a segment is being cut
	index int       // of its next part
	since time.Time // when the lead had that part, or zero
	grid  grid
	last  *Frame    // with which the last segment began, unless the lead has dropped since
	whole bool      // that segment did not end short
	cut   time.Time // when the newest frame arrived that has been cut
}

// Add takes in a stream's next frame.
func (c *Cutter) Add(f Frame) {
	name := [2]int{f.Stream, f.Track}
	p := c.pictures[name]
	if i := slices.IndexFunc(f.Units, isA(h264.NALUTypeSPS)); i >= 0 && (p == nil && len(c.pictures) < maxPictures || p != nil && !p.sameAs(f.Units[i])) {
		p = c.replace(name, f.Units[i])
	}
	if p == nil {
		return
	}
	if p.add(f); f.Stream != Derived {
		c.newest = slices.MaxFunc([]time.Time{c.newest, f.Arrived}, time.Time.Compare)
	}
	if c.derives && p == c.lead {
		c.Out.Derive(p.newest, p.step)
	}
	if p.run > rateTime && p.init == nil {
		c.Warn("a picture has no key frames: set the encoder to closed GOPs, with an IDR frame every 2 s and no intra refresh", "picture", p)
	}
	c.judge(p)
}

func (c *Cutter) replace(name [2]int, sps []byte) *picture {
	if c.pictures == nil {
		c.pictures = map[[2]int]*picture{}
	} else if old := c.pictures[name]; old != nil {
		old.end()
		delete(c.pictures, name)
	}
	p, err := newPicture(name[0], sps)
	if err != nil {
		c.Warn("a picture cannot be passed through", "why", err.Error())
		return nil
	}
	c.pictures[name] = p
	return p
}

// End says that a stream has dropped.
func (c *Cutter) End(stream int) {
	for _, p := range c.pictures {
		if p.stream == stream {
			p.end()
		}
	}
}

// Cut makes all the parts that it can. It should be called after anything has come, and several times a second.
func (c *Cutter) Cut(now time.Time) {
	for (c.open || c.beginSegment()) && c.cutPart(now) {
		continue
	}
}

func (c *Cutter) drop() {
	if c.last != nil {
		c.Out.Drop()
	}
	c.last = nil
}

func (c *Cutter) beginSegment() bool {
	if c.arrange(); c.lead == nil {
		return false
	}
	lead := c.lead
	for ; len(lead.frames) > 0 && !lead.frames[0].key; lead.frames = lead.frames[1:] {
		f := lead.frames[0]
		if f.ends {
			c.drop()
		} else if c.whole && c.last != nil && len(f.Units) > 0 && tracks.Since(c.last.DTS, f.DTS) > c.grid.period+keySlack && tracks.Since(lead.taken, f.DTS) <= longestStep {
			c.Warn("a key frame is not followed by another 2 s later, so the feed has holes: set the key-frame interval to 2 s, with closed GOPs, and turn scene detection off", "picture", lead)
		}
		if c.whole = c.whole && len(f.Units) > 0 && tracks.Since(lead.taken, f.DTS).Abs() <= longestStep; c.whole {
			lead.taken = f.DTS
		}
	}
	if len(lead.frames) == 0 {
		return false
	}
	for _, p := range c.rungs {
		if p != nil {
			p.state = waiting
		}
	}
	lead.begin(0)
	c.follow(lead.origin)
	c.open, c.index, c.last, c.grid = true, 0, new(lead.origin), c.nextGrid()
	if (c.grid.period - plan.SegmentTime).Abs() > rounding {
		c.Warn("the key frames are not quite 2 s apart, so the feed plays at a wrong speed: set the key-frame interval to twice the rounded frame rate, in frames", "apart", c.grid.period)
	}
	return true
}

// follow says how much later than the last segment's end the one begins that has some first frame. The stamps tell, if the clock bears them out.
func (c *Cutter) follow(first Frame) {
	if c.last == nil {
		return
	}
	byStamps := tracks.Since(c.last.PTS, first.PTS) - plan.SegmentTime
	byClock := first.Arrived.Sub(c.last.zero.Add(c.last.DTS)) - plan.SegmentTime
	switch {
	case byStamps.Abs() <= keySlack:
	case byStamps > -plan.SegmentTime && byStamps < byClock+keySlack:
		c.Out.Pause(byStamps, byClock > byStamps+media.PartTime)
	case byClock.Abs() > keySlack || !c.whole:
		c.drop()
	}
}

func (c *Cutter) endSegment(short bool) {
	if short {
		c.Out.EndSegment()
	}
	if c.index == 0 { // it has taken no number, so the next does not follow from it
		c.lead.frames = c.lead.frames[min(1, len(c.lead.frames)):]
		c.drop()
	}
	c.open, c.whole, c.since = false, !short, time.Time{}
}

// cutPart is false if it has to wait.
func (c *Cutter) cutPart(now time.Time) bool {
	lead := c.lead
	count, state := lead.part(c.index, c.grid)
	if state == waiting && (c.flows(lead) || !c.surveyed()) {
		return false
	} else if state != ready {
		c.endSegment(true)
		return true
	}
	c.since = cmp.Or(c.since, now)
	counts, state := c.gather(now)
	part, hasSides := c.describe(lead.frames[:count])
	if state == waiting || state == ready && hasSides && now.Sub(c.since) < patience && c.Out.Awaits(part) {
		return false
	} else if state == broken {
		c.endSegment(true)
		return true
	}
	c.cut = lead.frames[count-1].Arrived
	for rung, p := range c.rungs {
		if p == nil {
			continue
		}
		if part.Inits[rung] = p.init; p.state == ready {
			part.Samples[rung] = p.take(counts[rung], c.index, c.grid)
		}
		if p.withheld = c.index > 0 && p.withheld || rung > 0 && !c.fits(rung); p.withheld {
			part.Samples[rung] = nil
			if p != lead {
				p.state = broken
			}
		}
	}
	c.Out.Part(part)
	c.index, c.since = c.index+1, time.Time{}
	if c.index == c.grid.Parts() {
		c.endSegment(false)
	}
	return true
}

// gather counts the frames of each rung's next part, and gives up those that cannot have one. It is broken if the lowest is among them.
func (c *Cutter) gather(now time.Time) (counts []int, all state) {
	if derived := c.pictures[[2]int{Derived}]; c.derives && c.index == 0 && c.rungs[0] != derived {
		c.rungs[0], derived.state = derived, waiting
	}
	counts, all = make([]int, len(c.rungs)), ready
	waited := now.Sub(c.since)
	for rung, p := range c.rungs {
		if p == nil || p.state == broken {
			continue
		}
		if p.state == waiting {
			c.join(p)
		}
		state := p.state
		if state == ready {
			counts[rung], state = p.part(c.index, c.grid)
		}
		quiet := p.newest.ends || c.newest.Sub(p.newest.Arrived) > quietTime
		if state == broken || state == waiting && p.stream != Derived && (quiet || waited >= patience) {
			p.state = broken
		} else if state == waiting {
			all = waiting
		}
	}
	switch lowest := c.rungs[0]; {
	case lowest != nil && lowest.state == broken, (lowest == nil || all == waiting) && waited >= patience+plan.SegmentTime:
		return nil, broken
	case lowest == nil:
		return nil, waiting
	}
	return counts, all
}

// join looks for a picture's key frame at the instant of the lead's.
func (c *Cutter) join(p *picture) {
	lead := c.lead.origin
	// after is how much later than the lead's a frame is, and how much of that may be no true difference. Streams that count from one instant
	// may still be shifted by their muxers. Those that count from when each connected have only their arrivals in common.
	after := func(f Frame) (_, slack time.Duration) {
		switch apart := f.zero.Sub(lead.zero); {
		case p.stream == Derived, p.stream == lead.Stream && apart.Abs() < plan.SegmentTime:
			return tracks.Since(lead.PTS, f.PTS), max(rounding, min(p.step, c.lead.step)/2)
		case apart.Abs() < patience:
			return tracks.Since(lead.PTS, f.PTS), keySlack
		default:
			return apart + f.PTS - lead.PTS, quietTime
		}
	}
	var before bool // it has had all of its frames since before then
	for i, f := range p.frames {
		by, slack := after(f)
		switch {
		case len(f.Units) == 0:
			before = false
		case f.key && by.Abs() <= slack:
			p.begin(i)
			return
		case by.Abs() <= max(slack, p.step):
			before = true
		case by-(f.PTS-f.DTS) > slack && f.Arrived.After(lead.Arrived) && (by < plan.SegmentTime || p.stream != Derived):
			if p.state = broken; before && p.stream != Derived {
				c.Warn("the key frames of two pictures do not line up, so the higher is left out: give all the same key-frame interval of 2 s, start them together, and turn scene detection off",
					"picture", p, "lowest", c.lead)
			}
			return
		}
	}
}

// describe gives all of the next part but its rungs, from the lead's frames.
func (c *Cutter) describe(frames []Frame) (part Part, hasSides bool) {
	origin, first, last := c.lead.origin, frames[0], frames[len(frames)-1]
	into := c.grid.period * time.Duration(c.index) / time.Duration(c.grid.Parts())
	part = Part{
		Cadence: c.grid.Cadence, Index: c.index, Start: c.grid.start(c.index),
		Inits: make([][]byte, len(c.rungs)), Samples: make([][]*fmp4.Sample, len(c.rungs)), Period: c.grid.period, SideStamp: origin.PTS + into,
		Stated: first.Stated, By: last.Arrived.Add(c.lead.step + origin.DTS - origin.PTS - last.Lag), Unsure: last.Unsure,
	}
	if per := c.grid.PerPosition(); per > 1 {
		end := c.grid.period * time.Duration(c.index/per+1) / media.Parts
		part.By = part.By.Add(end - tracks.Since(origin.DTS, last.DTS) - c.lead.step)
	}
	if !part.Stated.Filmed.IsZero() {
		part.Stated.Filmed = part.Stated.Filmed.Add(tracks.Since(first.PTS, origin.PTS+into))
	}
	for _, p := range c.rungs {
		if p != nil && p.stream == 0 && p.state != waiting && c.flows(p) {
			if p.origin.Arrived.Sub(origin.Arrived).Abs() < plan.SegmentTime-quietTime { // it has begun this segment
				part.SideStamp = p.origin.PTS + into
			}
			return part, true
		}
	}
	return part, false
}
