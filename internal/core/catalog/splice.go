package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Splice is the footage of one replay: runs of one camera that play one after the other. Each begins a seq, and has a date of its own.
// So a hole or a restart of the encoder looks to a player like a camera that dropped: a seq that ends short, and a step in the dates.
type Splice []Footage

// Splices joins a camera's runs. A replay has one set of headers, so there are several if its encoder came back with other settings.
// The longest is first. It fails if one needs more dates than a replay has room for.
func Splices(runs []Footage) (all []Splice, _ error) {
	for _, f := range runs {
		if i := slices.IndexFunc(all, func(s Splice) bool { return s[0].From.SameMedia(f.From) }); i >= 0 {
			all[i] = append(all[i], f)
		} else {
			all = append(all, Splice{f})
		}
	}
	slices.SortStableFunc(all, func(a, b Splice) int { return cmp.Compare(b.End(), a.End()) })
	for _, s := range all {
		if misdated(s.allDates(), 0, s.Length()) {
			return nil, tooManyDrops(media.ID{Feed: s[0].From.Feed})
		}
	}
	return all, nil
}

// Take is Footage.Take for all of the runs.
func (s Splice) Take(lead media.ID) media.Take {
	for _, f := range s {
		lead = media.ID{Take: f.Take(lead)}
	}
	return lead.Take
}

// Length is the replay's number of seqs.
func (s Splice) Length() (seqs int) {
	for _, f := range s {
		seqs += len(f.Seqs)
	}
	return seqs
}

// End is the position at which the replay ends.
func (s Splice) End() media.Position {
	return media.PositionOf(s[:len(s)-1].Length(), 0) + s[len(s)-1].End
}

// Shortfall is as in a media.Shot.
func (s Splice) Shortfall() time.Duration { return s[len(s)-1].Shortfall }

// Cadence is the replay's. Short parts gain a replay nothing, and each costs every fan a message and two signatures, so they are joined.
// They are not if that would leave a part half empty before the end, which players take for a stall, or one of a side track too long.
func (s Splice) Cadence() media.Cadence {
	own := s[0].From.Cadence
	for seq := range s.Length() {
		run, i := s.Source(seq)
		if seq < s.Length()-1 && run.Seqs[i][0].Filled()%own.PerPosition() > 0 {
			return own
		}
		for t := range run.From.Sides().All() {
			parts := run.Seqs[i][t].Parts
			parts = parts[:min(len(parts), run.parts(i))]
			if slices.ContainsFunc(parts, func(p *media.Part) bool { return p.Bytes*own.PerPosition() > media.MaxSideBytes }) {
				return own
			}
		}
	}
	return media.Usual
}

// Source finds one of the replay's seqs: its run, and its index in that.
func (s Splice) Source(seq int) (Footage, int) {
	for seq >= len(s[0].Seqs) {
		seq, s = seq-len(s[0].Seqs), s[1:]
	}
	return s[0], seq
}

// Dates dates the replay.
func (s Splice) Dates() media.Dates { return s.allDates().Cut(0, s.Length()) }

// Doubts are the replay's.
func (s Splice) Doubts() media.Doubts {
	var all []media.Stretch
	for i, f := range s {
		all = append(all, f.From.Doubts.Placed(f.First, len(f.Seqs), s[:i].Length())...)
	}
	return media.DoubtsOf(all)
}

// allDates may be more than a replay has room for.
func (s Splice) allDates() (all media.Dates) {
	if !slices.ContainsFunc(s, func(f Footage) bool { return len(f.From.Dates) > 0 }) {
		return nil
	}
	for i, f := range s {
		all = append(all, placed(f.From.Dates, f.First, len(f.Seqs), s[:i].Length())...)
	}
	return all
}

// placed dates so many of a camera's seqs, from the first on, as those of a replay from at on.
func placed(camera media.Dates, first, length, at int) media.Dates {
	dates := camera.Cut(first, length)
	if dates == nil {
		dates = media.Dates{{Filmed: media.Undated}}
	}
	for i := range dates {
		dates[i].Seq += at
	}
	return dates
}

// misdated tells whether the dates for which a replay has room would put any of its seqs at another instant than all the dates do.
func misdated(all media.Dates, first, length int) bool {
	kept := all.Cut(first, length)
	for seq := range length {
		at := time.Duration(seq) * plan.SegmentTime
		if kept.FilmedAt(at).Sub(all.FilmedAt(at+time.Duration(first)*plan.SegmentTime)).Abs() > mostMisdated {
			return true
		}
	}
	return false
}

func tooManyDrops(camera media.ID) error {
	return refuse(ErrConflict, "%v dropped more often in that time than a replay's %d dates can tell: cut a shorter one", camera, media.MaxDates)
}

// follower is one run of a replay: so many of a camera's seqs from the first on, which are the replay's from at on.
type follower struct {
	replay            media.ID
	first, length, at int
}

// Follow is for a replay that has just been declared. It is dated anew whenever a date of its footage moves, and gains each doubt of that.
func (c *Catalog) Follow(replay media.ID, s Splice) {
	for i, f := range s {
		camera, run := c.find(f.From.ID()), follower{replay, f.First, len(f.Seqs), s[:i].Length()}
		if camera != nil && !slices.Contains(camera.followers, run) {
			camera.followers = append(camera.followers, run)
			c.redate(camera)
		}
	}
}

// redate passes a camera's dates and doubts on to its followers, for as long as it has the date of their first seq.
func (c *Catalog) redate(camera *take) {
	camera.followers = slices.DeleteFunc(camera.followers, func(f follower) bool {
		t := c.find(f.replay)
		if t == nil || !isKept(t) || len(camera.Dates) == 0 || f.first < camera.Dates[0].Seq {
			return true
		}
		news := media.Description{Doubts: media.DoubtsOf(t.Doubts.Stretches, camera.Doubts.Placed(f.first, f.length, f.at))}
		if camera.FinalAt > 0 { // or else its encoder moves no date
			news.Dates = placed(camera.Dates, f.first, f.length, f.at)
		}
		c.raise(t, news)
		return false
	})
}

// Play lists a replay, and then its other angles by name.
func (c *Catalog) Play(lead media.ID) ([]Status, error) {
	t, err := c.lookUp(lead)
	if err != nil {
		return nil, err
	}
	all := []Status{c.status(t)}
	for _, angle := range c.anglesOf([]*take{t}) {
		all = append(all, c.status(angle))
	}
	slices.SortFunc(all[1:], func(a, b Status) int { return cmp.Compare(a.Feed, b.Feed) })
	return all, nil
}
