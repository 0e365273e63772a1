package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Each track of a live seq is published by itself, in any order. The seq exists as far as its base has got (package media), so a higher rung
// that is late or never comes holds nothing up. It may still be filled in for as long as the seq is in the window.
//
// A replay's seq is one file, so its tracks come together. It too may lack higher rungs.

// Publish takes in some tracks of one seq: whole or, of a live take, as far as each has been filmed. A replay's plays from
// now on, but is safe only once it is Saved.
func (c *Catalog) Publish(now time.Time, tracks []*media.Segment) error {
	if published, err := c.admitsAll(now, tracks); published || err != nil {
		return err
	}
	return c.publish(now, tracks)
}

func (c *Catalog) admitsAll(now time.Time, tracks []*media.Segment) (published bool, _ error) {
	published = true
	for _, segment := range tracks {
		if segment == nil {
			continue
		}
		has, err := c.Admits(now, segment)
		if err != nil {
			return false, err
		}
		published = published && has
	}
	a := media.Announce(tracks)
	t := c.find(a.ID)
	if a.Open() && isReplay(t) {
		return false, refuse(ErrInvalid, "%v is a replay, so a call must bring at least the tracks %v", a.ID, a.Sides.Base())
	}
	return published, t.evenEnds(tracks)
}

// givesWayTo tells whether a replay's seq, or nil, may be replaced by some tracks. It must lose none that can be read.
func (s *set) givesWayTo(a media.Announcement) bool {
	return !s.held() || s.state == unreadable || s.Whole()&^a.Whole() == 0
}

func (c *Catalog) publish(now time.Time, tracks []*media.Segment) error {
	a := media.Announce(tracks)
	t := c.find(a.ID)
	if isLive(t) {
		return c.publishLive(now, t.bornAt(now, a.Seq), t, tracks)
	}
	if !t.sets[a.Seq].givesWayTo(a) {
		return nil
	}
	if !c.makeRoom(t, a.Bytes()) {
		return refuse(ErrNotSaved, "the disk is too far behind to take %v/%d, so it is not saved", a.ID, a.Seq)
	}
	a.Born = now
	s := c.know(now, t, a)
	s.hold(now, a, tracks)
	c.warm(s)
	c.config.Published(t.Kind, tracks, media.Announcement{})
	a = s.Announcement
	a.Fingerprints = media.FingerprintsOf(tracks, media.Announcement{})
	c.announce(a)
	return nil
}

func (s *set) hold(now time.Time, a media.Announcement, tracks []*media.Segment) {
	s.describeAs(a)
	s.state, s.tracks, s.used, s.write = inMemory, slices.Clone(tracks), now, write{}
}

// publishLive adds to what is here of a camera's seq. If that takes its base further, the new parts date from born.
func (c *Catalog) publishLive(now, born time.Time, t *take, more []*media.Segment) error {
	seq := media.Announce(more).Seq
	had, tracks := t.here(seq)
	s, grown := t.sets[seq], false
	tracks = append(slices.Clone(tracks), make([]*media.Segment, max(0, len(more)-len(tracks)))...)
	for track, segment := range more {
		// A peer may have the whole, which these can be checked against only when whole.
		if segment != nil && len(segment.Parts) > had.Count(media.Track(track)) && (s == nil || s.held() || segment.Parts[len(segment.Parts)-1].Last()) {
			tracks[track], grown = segment, true
		}
	}
	if !grown {
		return nil
	}
	if err := t.evenEnds(tracks); err != nil {
		return err
	}
	a, begun := media.Announce(tracks), t.begun[seq]
	if a.Born = born; s.held() || begun.parts() > 0 && a.Parts() == begun.Parts() || begun.bringsNoNews(a) {
		a.Born = had.Born
	}
	if a.Open() {
		c.extend(now, t, a, tracks)
	} else if s = c.know(now, t, a); s.state == dropped { // it is older than the whole window
		delete(t.begun, seq)
		return nil
	} else {
		delete(t.begun, seq)
		s.hold(now, a, tracks)
		a = s.Announcement
	}
	if a.Parts() == 0 || s != nil && !s.held() {
		return nil
	}
	if begun != nil && begun.Parts() == 0 { // nobody has been told of it
		had = media.Announcement{}
	}
	c.number(t)
	c.config.Published(t.Kind, tracks, had)
	a.Fingerprints, a.Statement = media.FingerprintsOf(tracks, had), c.statement(t)
	forPeers := !a.Open() && a.Whole() != had.Whole()
	for _, to := range c.told(t.Feed) {
		if to.link || forPeers {
			c.announceTo(to, t, a)
		}
	}
	return nil
}

// Whole is the tracks of a seq that are all here.
func (c *Catalog) Whole(id media.ID, seq int) media.Tracks {
	if s := c.setOf(id, seq); s.held() {
		return s.Whole()
	}
	return 0
}

// here is all that this origin has of a camera's seq.
func (t *take) here(seq int) (media.Announcement, []*media.Segment) {
	if s := t.sets[seq]; s.held() {
		return s.Announcement, s.tracks
	} else if begun := t.begun[seq]; begun != nil {
		return begun.Announcement, begun.tracks
	}
	return media.Announcement{}, nil
}

// evenEnds refuses a seq of which one track has ended short, and another goes on. Opaque bytes have no time, and are cut into parts by their length.
func (t *take) evenEnds(tracks []*media.Segment) error {
	filled, ended := 0, media.MaxParts
	for _, segment := range tracks {
		if segment == nil {
			continue
		}
		if n := segment.Filled(); n < len(segment.Parts) {
			filled, ended = max(filled, n), min(ended, n)
		} else {
			filled = max(filled, n)
		}
	}
	if ref := media.FirstOf(tracks).Parts[0].Ref; filled > ended && t.Renditions != nil {
		return refuse(ErrMistimed, "%v/%d: all tracks must end at the same part", ref.ID(), ref.Seq)
	}
	return nil
}
