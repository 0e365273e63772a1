package hlsserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// timeline keeps the playlist under a live feed's short name moving forward from take to take. The numbers are the origins'
// (media.Numbering), and it decides only which to list: if two encoders ran side by side, those that both have filmed are listed once.
type timeline struct {
	take  media.Take
	shift int
	first int // the lowest number that the take may use
	next  int // one more than the highest number so far
	// farBehind is since when the take has been more than shownFor short of first, or zero.
	farBehind time.Time
	// followedAt is when the camera last had a listing.
	followedAt time.Time
	// shown is the last playlist that a player was given, of shownTake. A player asked for it at shownAt, while the link knew the feed.
	shown     hls.Media
	shownTake media.Take
	shownAt   time.Time
	described media.Description // the feed, as it was then
}

// shownFor is how long the last playlist stands for a camera that nobody asks for, or that the link has ceased to know. One that is
// withdrawn is back within two segments, and has a whole one after three.
const shownFor = 5 * plan.SegmentTime

func (t timeline) stands() bool { return time.Since(t.shownAt) < shownFor }

// follow takes in a listing that has entries. A take stays far behind only if every origin has lost count. The timeline then begins again,
// or new players would get no picture either.
func (t timeline) follow(l media.Listing) timeline {
	if l.Take != t.take || l.Numbering.Shift != t.shift {
		t.take, t.shift, t.first = l.Take, l.Numbering.Shift, t.next
	}
	end := l.Entries[len(l.Entries)-1].Seq + t.shift + 1
	switch {
	case end+int(shownFor/plan.SegmentTime) >= t.first:
		t.farBehind = time.Time{}
	case t.farBehind.IsZero():
		t.farBehind = time.Now()
	case time.Since(t.farBehind) >= longestHold:
		return timeline{}.follow(l)
	}
	t.next, t.followedAt = max(t.next, end), time.Now()
	return t
}

// Published says that a feed's listing has changed. A link follows every live feed, watched or not, so that it lists the same
// as the others when a player is steered to it.
func (s *Server) Published(feed string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d, _ := s.catalogue.Describe(feed); d.Kind != media.Replay { // to list a replay at each of its seqs would take the square of its length
		s.follow(feed)
	}
	if waiting := s.awaited[feed]; waiting != nil {
		close(waiting)
		delete(s.awaited, feed)
	}
}

// nextChange is closed when a feed's listing next changes.
func (s *Server) nextChange(feed string) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited[feed] == nil {
		s.awaited[feed] = make(chan struct{})
	}
	return s.awaited[feed]
}

// follow returns a name's listing, and moves its timeline on. A full name or a replay has one take, and no timeline. It needs the lock,
// or an older listing could be taken for a change of take.
func (s *Server) follow(name string) media.Listing {
	l := s.catalogue.Listing(name)
	if l.Kind == media.Live && len(l.Entries) > 0 && media.ParseID(name).Take == 0 {
		s.timelines[name] = s.timelines[name].follow(l)
	}
	return l
}

// standIn describes a camera that the link has ceased to know, for as long as its last playlist stands. That is all through a blackout.
func (s *Server) standIn(name string) media.Description {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.timelines[name]; t.stands() {
		return t.described
	}
	return media.Description{}
}

// blackedOut also notes that the camera is expected back. So its last playlist stands, and a player that tries again at the lift waits for it.
func (s *Server) blackedOut(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.catalogue.BlackedOut(name) {
		return false
	}
	if t, followed := s.timelines[name]; followed {
		if t.followedAt = time.Now(); t.shownTake != 0 {
			t.shownAt = time.Now()
		}
		s.timelines[name] = t
	}
	return true
}

// awaitReturn describes a camera that the link has just ceased to know, once it is back. A new player would quit at a 404.
func (s *Server) awaitReturn(ctx context.Context, name string) media.Description {
	s.mu.Lock()
	since := s.timelines[name].followedAt
	s.mu.Unlock()
	cutsOff := func(d media.Description) bool { return d.Kind == media.Cutoff && d.Feed == name }
	if since.IsZero() && slices.ContainsFunc(s.catalogue.Withdrawals(), cutsOff) { // it may have been withdrawn just before this edge started
		since = time.Now()
	}
	ctx, cancel := context.WithDeadline(ctx, since.Add(longestHold))
	defer cancel()
	for ctx.Err() == nil {
		changed := s.nextChange(name)
		if d, known := s.catalogue.Describe(name); known {
			return d
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return media.Description{}
}

// listedTake is a camera's take that a playlist has named.
type listedTake struct {
	media.Description
	at time.Time
}

// list notes that a playlist names a take, which the link may have ceased to know. It needs the lock.
func (s *Server) list(id media.ID) {
	d, known := s.catalogue.Describe(id.String())
	if last, again := s.listed[id]; !again {
		maps.DeleteFunc(s.listed, func(_ media.ID, t listedTake) bool { return time.Since(t.at) > media.Abandoned })
	} else if !known {
		d = last.Description
	}
	s.listed[id] = listedTake{d, time.Now()}
}

// lastListed describes a take that has gone, for its init segments. They have no footage, and ffmpeg outlives any missing file but those.
func (s *Server) lastListed(id media.ID) media.Description {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.listed[id].Description
}

// goneWithin tells whether the link has ceased to know a take that a playlist has named within some time.
func (s *Server) goneWithin(id media.ID, last time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, known := s.catalogue.Describe(id.String())
	return !known && time.Since(s.listed[id].at) < last
}

// media is a variant's playlist. It gives every address by the take's full name, so that none ever has two contents.
//
// Under a camera's short name it only ever moves on. A listing need not: it has no whole segment at the start of a take or after a hole,
// and a hole may be filled late. ffmpeg takes one failed reload for the end of the stream, so until there is a newer playlist the last one stands.
func (s *Server) media(c call) hls.Media {
	name, variant := c.PathValue("feed"), c.PathValue("rung")
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.follow(name)
	m, take := playable(l), l.Take
	var dates media.Dates
	if l.Kind == media.Live { // c.feed is as old as the request, which may have been held since before the camera returned
		now, _ := s.catalogue.Describe(media.ID{Feed: c.feed.Feed, Take: l.Take}.String())
		dates = now.Dates
	}
	m.Shortfall, m.Dates = c.feed.LastPartShortfall(), dates
	if t, followed := s.timelines[name]; followed && l.Kind != media.Replay {
		m, take = t.show(l, dates)
		t.described = c.feed
		s.list(media.ID{Feed: name, Take: take})
		s.timelines[name] = t
	}
	if media.AllCaptions.Has(c.side) {
		m.Suffix, m.InitURI = ".vtt", ""
	}
	if m.Count > 0 && l.Kind != media.Replay {
		m.HoldBack = s.link.LiveDelay(c.feed.Feed, m.Cadence)
		if c.player.Visits(s.id) || c.player == 0 && s.shared {
			m = m.Whole()
		} else if change := s.link.SenderChange(); c.URL.Query().Has(steered) && change.settling() {
			m.Begun = change.mayList(m.Cadence, m.Begun)
		} else if c.URL.Query().Has(steered) && c.side == 0 {
			m.PartsFrom = s.joins.partsFrom(c, take, m.First+m.Count)
		}
		m = m.Joined()
		if _, own := parseFolder(variant); !c.led && c.side == 0 {
			for _, other := range s.variants(c.feed, suffixIn(variant), own) {
				if other.ID != media.Track(c.rung).String() {
					m.Others = append(m.Others, "../"+other.Folder+"/index.m3u8")
				}
			}
		}
	}
	query := c.named(c.player)
	if c.URL.Query().Has(steered) {
		query.Set(steered, "1")
	}
	if len(query) > 0 {
		m.Suffix += "?" + query.Encode()
	}
	if id := (media.ID{Feed: media.ParseID(name).Feed, Take: take}); id.String() != name {
		m.Folder = fmt.Sprintf("../../%v/%s/", id, variant)
	}
	return m
}

// show returns the playlist for a listing that it has followed, and the take that this is of. It has no segment if there is none to give.
func (t *timeline) show(l media.Listing, dates media.Dates) (hls.Media, media.Take) {
	n := l.Numbering
	l.Entries = slices.DeleteFunc(slices.Clone(l.Entries), func(e media.Entry) bool { return e.Seq < max(n.From, t.first-n.Shift) })
	m := playable(l)
	m.Dates = dates
	for l.Take != t.shownTake && m.Count > 1 && t.hasShown(m) { // the newest stays, since the encoders' clocks may differ
		m.First, m.Count, m.Filled = m.First+1, m.Count-1, m.Filled[1:]
	}
	m.Shift, m.Discontinuities, m.Discontinuous = int64(n.Shift), n.Breaks, n.Breaks > 0 && m.First == n.From
	switch {
	case m.Count > 0 && !m.Before(t.shown):
		t.shown, t.shownTake, t.first = m, l.Take, m.First+n.Shift
	case !t.stands():
		return hls.Media{}, l.Take
	}
	if l.Take != 0 {
		t.shownAt = time.Now()
	}
	return t.shown, t.shownTake
}

// hasShown tells whether another take's playlist begins with footage that players have had. Two encoders need not give one instant one seq.
func (t timeline) hasShown(m hls.Media) bool {
	begins := m.Dates.FilmedAt(media.Position(0).Until(media.PositionOf(m.First, 0)))
	lastPart := t.shown.Cadence.At(t.shown.First+t.shown.Count, t.shown.Begun) - 1
	return begins != 0 && begins < t.shown.Dates.FilmedAt(t.shown.Cadence.Time(lastPart))
}

// playable is the unbroken run of a listing that a playlist can show: a live feed's newest, or a replay's first.
func playable(l media.Listing) hls.Media {
	m := hls.Media{Cadence: l.Cadence, Suffix: ".m4s", InitURI: "init.mp4", FromStart: l.Kind == media.Replay, MarksGaps: l.Kind == media.Replay}
	for i, e := range l.Entries {
		if e.Seq != m.First+m.Count && l.Kind == media.Live {
			m.First, m.Count, m.Filled = e.Seq, 0, nil
		}
		switch {
		case e.Seq != m.First+m.Count:
		case !e.Open:
			m.Count, m.Filled = m.Count+1, append(m.Filled, e.Parts)
		case i == len(l.Entries)-1: // an earlier one has been abandoned, and is a hole
			m.Begun = e.Parts
		}
	}
	m.Ended = l.Kind == media.Replay && m.Count == l.Length
	return m
}
