package catalog

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// retryAfter is the pause before a write or a read that failed is tried again.
	retryAfter = time.Second
	// stalledAfter is the longest that one write takes on a disk that keeps up with a replay.
	stalledAfter = time.Second
	// checkEvery is how often a saved seq is read back, so that damage is found while a peer still has a good copy.
	checkEvery = 24 * time.Hour
)

// write is the progress of one thing towards the disk.
type write struct {
	due     bool // not for a seq, whose state says it
	err     error
	retryAt time.Time
}

func (w *write) failure() error {
	if w.err == nil {
		return nil
	}
	return refuse(ErrNotSaved, "cannot write to disk, so this is not saved: %v", w.err)
}

// Write is one piece of work for the disk. Exactly one of Description, Set, Event and Complete is given.
type Write struct {
	// Description replaces the take's last one. If the take is removed, its seqs are deleted.
	Description *media.Description
	Set         *media.Announcement
	Runs        [][]byte // the Set's bytes, track after track
	Event       *media.Event
	// Complete marks the disk, for Loaded.
	Complete bool
}

func (c *Catalog) rewrite(t *take) {
	if !t.write.due {
		t.write, c.dirty = write{due: true}, append(c.dirty, t)
	}
}

func (c *Catalog) unwritten() []*take {
	c.dirty = slices.DeleteFunc(c.dirty, func(t *take) bool { return !t.write.due })
	return c.dirty
}

// NextWrite picks what to write: descriptions first, since they are small and removals make room. The outcome goes to
// Wrote before the next call.
func (c *Catalog) NextWrite(now time.Time) (Write, bool) {
	w, ok := c.pickWrite(now)
	if ok {
		c.writing = now
	}
	return w, ok
}

// stalled tells whether the disk is making no progress.
func (c *Catalog) stalled(now time.Time) bool {
	return !c.writing.IsZero() && now.Sub(c.writing) >= stalledAfter
}

func (c *Catalog) pickWrite(now time.Time) (Write, bool) {
	for _, t := range c.unwritten() {
		if !now.Before(t.write.retryAt) {
			return Write{Description: new(t.Description)}, true
		}
	}
	if c.eventWrite.due && !now.Before(c.eventWrite.retryAt) {
		return Write{Event: new(c.event)}, true
	}
	var best *set
	for _, s := range c.hot {
		if s.state == inMemory && s.take.named && !now.Before(s.write.retryAt) && (best == nil || sooner(s, best) < 0) {
			best = s
		}
	}
	if best != nil {
		w := Write{Set: new(best.Announcement)}
		for _, segment := range best.tracks {
			if segment != nil {
				w.Runs = append(w.Runs, segment.Runs...)
			}
		}
		return w, true
	}
	unheard := slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.whole })
	return Write{Complete: true}, c.loaded && !c.marked && !now.Before(c.mark.retryAt) && (c.complete || !unheard && c.behind() == nil)
}

// Wrote ends a Write. With no error, it will survive a power cut.
func (c *Catalog) Wrote(now time.Time, w Write, err error) {
	c.writing = time.Time{}
	outcome := write{}
	if err != nil {
		outcome = write{due: true, err: err, retryAt: now.Add(retryAfter)}
	}
	switch {
	case w.Complete:
		if c.mark = outcome; err == nil {
			c.markedComplete()
		}
	case w.Event != nil:
		if *w.Event == c.event {
			c.eventWrite = outcome
		}
	case w.Description != nil:
		t := c.find(w.Description.ID())
		if t.write = outcome; err == nil {
			c.found(t, *w.Description)
		}
	default:
		if s := c.setOf(w.Set.ID, w.Set.Seq); s != nil && s.state == inMemory && s.Whole() == w.Set.Whole() {
			if s.write = outcome; err == nil {
				s.state, s.checkAt = saved, now.Add(checkEvery)
				c.noteIfWhole(s.take)
			}
		}
	}
}

// noteIfWhole has the disk say that it has held all of a replay. Otherwise one that has lost a file would pass for an unfinished upload.
func (c *Catalog) noteIfWhole(t *take) {
	if !t.WasWhole && len(t.sets) == t.Length && t.whole() {
		t.WasWhole = true
		c.rewrite(t)
	}
}

// lostSeq finds a seq that the disk has held, and of which no origin is known to have a file.
func (t *take) lostSeq() (seq int, lost bool) {
	if !t.WasWhole || len(t.sets) >= t.Length {
		return 0, false
	}
	for t.sets[seq] != nil {
		seq++
	}
	return seq, true
}

// Misfiled says that the description of a replay could not be read back.
func (c *Catalog) Misfiled(id media.ID) {
	if t := c.find(id); t != nil && isKept(t) {
		t.named = false
		c.rewrite(t)
	}
}

// found notes that a description is on the disk. The take may have changed since it was written.
func (c *Catalog) found(t *take, onDisk media.Description) {
	if t.named, t.write.due, onDisk.Broken = true, false, t.Broken; onDisk.Merge(t.Description) {
		c.rewrite(t)
	} else {
		c.vouch(t)
	}
	c.settle(t)
}

// vouch tells the peers that a description is saved. Links have no use for that.
func (c *Catalog) vouch(t *take) {
	for _, s := range c.told(t.Feed) {
		if !s.link {
			c.describeTo(s, t, c.vouches(t))
		}
	}
}

// Unread is a file that is damaged, missing or cannot be read. Its name says which feed it is of, if any, and may say which take.
type Unread struct {
	File, Feed string
	Take       media.Take
	Err        error
}

// Loaded says that all of the disk has been restored but for some files, and comes again whenever those have been tried
// anew. complete says that the disk has the mark of a Write. No Write is asked for before the first call.
func (c *Catalog) Loaded(now time.Time, complete bool, unread []Unread) {
	knew, first := c.knowsDisk(), !c.loaded
	slices.SortFunc(c.toCheck, sooner)
	if c.loaded, c.unread = true, unread; complete {
		c.markedComplete()
	}
	if first {
		c.holdLoaded()
	}
	if !knew && c.knowsDisk() {
		c.vouchAll()
	}
	c.inform(now)
}

// NotLoaded says why the disk could not be read at all.
func (c *Catalog) NotLoaded(err error) {
	c.loadErr = refuse(ErrUnread, "cannot read the disk: %v", err)
}

// mayHide tells whether the disk may have a take of a feed that is not known.
func (c *Catalog) mayHide(feed string) bool {
	return !c.loaded || slices.ContainsFunc(c.unread, func(u Unread) bool { return u.Feed == feed })
}

// Unreadable names the replays of which nothing is known but the names of files.
func (c *Catalog) Unreadable() (all []media.ID) {
	for _, u := range c.unread {
		id := media.ID{Feed: u.Feed, Take: u.Take}
		known := slices.ContainsFunc(c.feeds[u.Feed], func(t *take) bool { return u.Take == 0 || t.Take == u.Take })
		if u.Feed != "" && !known && !slices.Contains(all, id) {
			all = append(all, id)
		}
	}
	return all
}

// Synced gives the outcome of making safe what an earlier process left on the disk. That fails on a disk that has turned read-only.
// Its replays then play, but none is confirmed or vouched for.
func (c *Catalog) Synced(err error) {
	failed := c.sync.err != nil
	if c.sync.err = err; failed && err == nil {
		c.vouchAll()
	}
}

func (c *Catalog) vouchAll() {
	for _, t := range slices.DeleteFunc(slices.Clone(c.kept), isLive) {
		c.postpone(t.Feed) // to be told again, as saved
		c.settle(t)
	}
}

// knowsDisk tells whether all that is on the disk is known. Until then any name may have a rival there.
func (c *Catalog) knowsDisk() bool { return c.loaded && len(c.unread) == 0 }

// Restore takes in a description that was read from the disk. It may come late, if its file was at first unreadable.
func (c *Catalog) Restore(now time.Time, d media.Description) {
	if !c.loaded { // after that, it would be called broken until its seqs had followed
		now = beforeRestart(now)
	}
	c.found(c.learn(now, d), d)
}

// RestoreSet takes in a seq that is on the disk. It returns false if it must come again, once its take is known.
func (c *Catalog) RestoreSet(now time.Time, a media.Announcement) bool {
	a.Born = beforeRestart(a.Born)
	switch t := c.find(a.ID); {
	case t == nil:
		return false
	case !isKept(t):
		c.rewrite(t) // which deletes it
	default:
		if s := c.know(now, t, a); s.state == absent && s.Agrees(a) {
			s.describeAs(a)
			s.state, s.checkAt, s.unchecked, c.toCheck = saved, now, true, append(c.toCheck, s)
			c.announce(s.Announcement)
			c.noteIfWhole(t)
		} else if s.state == inMemory && slices.Equal(s.Digests, a.Digests) {
			s.checkAt = now // so that the file stands in, if this copy is given up
		}
	}
	return true
}

// Unchecked is about how many of the seqs that were found on the disk have yet to be read back, and is 0 once all have been. The disk may be
// from a bad backup, so the origin is not ready until then, and those checks should not pause.
func (c *Catalog) Unchecked() int {
	for len(c.toCheck) > 0 && !c.toCheck[0].unchecked {
		c.toCheck = c.toCheck[1:]
	}
	return len(c.toCheck)
}

// NextCheck picks a saved seq to read back at every track. The outcome goes to Checked.
func (c *Catalog) NextCheck(now time.Time) (media.Announcement, bool) {
	if c.Unchecked() > 0 {
		return c.toCheck[0].Announcement, true
	}
	var best *set
	for _, t := range c.kept {
		for _, s := range t.sets {
			if due := (s.state == saved || s.state == unreadable) && !now.Before(s.checkAt); due && (best == nil || checkFirst(s, best)) {
				best = s
			}
		}
	}
	if best == nil {
		return media.Announcement{}, false
	}
	return best.Announcement, true
}

// checkFirst puts a seq that failed ahead of those that wait for their routine check, and lets failed ones take turns.
func checkFirst(a, b *set) bool {
	if a.state != b.state {
		return a.state == unreadable
	}
	if !a.checkAt.Equal(b.checkAt) {
		return a.checkAt.Before(b.checkAt)
	}
	return sooner(a, b) < 0
}

// Checked ends a check. A seq that failed stays published and stays on the disk, since the error may pass. It is read
// again soon, and copied meanwhile if a peer has it.
func (c *Catalog) Checked(now time.Time, id media.ID, seq int, err error) {
	switch s := c.setOf(id, seq); {
	case s == nil || s.state != saved && s.state != unreadable:
	case err == nil:
		if s.state == unreadable { // a peer may have taken the replay for broken, and told the links
			c.announce(s.Announcement)
			c.describe(s.take)
		}
		s.state, s.checkAt, s.unchecked = saved, now.Add(checkEvery), false
	default:
		s.checkAt, s.unchecked = now.Add(retryAfter), false
		c.lack(s, unreadable)
	}
}

// Read ends the reading of a segment that Find left to the disk. It keeps the segment in memory while there is room.
func (c *Catalog) Read(now time.Time, ref media.Ref, segment *media.Segment, err error) {
	if s := c.setOf(ref.ID(), ref.Seq); err != nil {
		c.Checked(now, ref.ID(), ref.Seq, err)
	} else if s.held() && s.Whole().Has(ref.Track()) {
		s.tracks = media.WithTrack(s.tracks, ref.Track(), segment)
		c.warm(s)
	}
}

// whole tells whether the take is a replay that is all on the disk.
func (t *take) whole() bool {
	for seq := range t.Length {
		if s := t.sets[seq]; s == nil || s.state != saved {
			return false
		}
	}
	return t.named
}
