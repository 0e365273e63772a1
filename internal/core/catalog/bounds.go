package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// leastWindow is the seqs that a fan may start at, and those that one who is late still needs.
	leastWindow = 4
	// idleTime is how long a saved seq stays in memory unasked for. Its rungs above keptRung, which are nine tenths of it, stay only for
	// topIdleTime. Most of a cut's angles are never asked for at those.
	idleTime, topIdleTime = 30 * time.Second, 5 * time.Second
	keptRung              = 1
	// leavingTime is how long the seqs that leave a window together are all kept for a cut. The second of two origins is asked for it
	// within a fraction of that.
	leavingTime = time.Second
	// mostMisdated is half of the 0.1 s by which two angles may be out of step.
	mostMisdated = 50 * time.Millisecond
)

// Limits bound an origin's memory and disk.
type Limits struct {
	Ladder plan.Ladder
	// Cameras names those of the venue file.
	Cameras []string
	// WindowSeqs bounds each live take, and WindowBytes all of them together.
	WindowSeqs, WindowBytes int
	// Replays and ReplayBytes bound the whole replays on the disk and, separately, the unfinished ones.
	Replays, ReplayBytes int
	// BoundsSetAt orders those two among venue files (expiry.go).
	BoundsSetAt int64
	// MemoryBytes bounds the replays in memory: those being watched, and those that the disk has yet to take.
	MemoryBytes int
}

// HasCamera tells whether a feed is a camera of the venue file.
func (l Limits) HasCamera(feed string) bool { return slices.Contains(l.Cameras, feed) }

// SeqBytes is the nominal size of one seq, at every rung.
func (l Limits) SeqBytes() (bytes int) {
	for _, kbps := range l.Ladder {
		bytes += kbps.Bytes(plan.SegmentTime)
	}
	return bytes
}

// Tick does what falls due with time. It is called several times a second, with the limits as they now are.
func (c *Catalog) Tick(now time.Time, limits Limits) {
	was := c.config.Limits
	c.newBounds = c.newBounds || limits.BoundsSetAt > was.BoundsSetAt && (limits.Replays < was.Replays || limits.ReplayBytes < was.ReplayBytes)
	c.config.Limits = limits
	c.putForward(now, media.InstantOf(now))
	c.inform(now)
	c.logOldClaims(now)
	c.retireCameras(now)
	for _, t := range slices.Clone(c.kept) {
		if c.forgettable(now, t) {
			c.release(t)
			c.feeds[t.Feed] = slices.DeleteFunc(c.feeds[t.Feed], func(other *take) bool { return other == t })
		}
	}
	live, window := slices.DeleteFunc(slices.Clone(c.kept), isReplay), c.window()
	for _, t := range live {
		t.trim(now, window)
	}
	c.fitLeaving(now, live, c.fitWindows(now, live))
	c.lacks()
	c.findBroken()
	c.cool(now)
	if !now.Before(c.expireAt) { // it looks at every seq of every replay
		c.expireAt = now.Add(time.Second)
		c.expire()
	}
}

// forgettable tells whether a take is a camera's that has been replaced, and whose footage is all older than a window. An encoder that
// restarts without end must not use up maxLiveTakes, so when there are many they go sooner.
func (c *Catalog) forgettable(now time.Time, t *take) bool {
	silence := now.Sub(t.active)
	if !isLive(t) || silence <= media.Abandoned || c.find(media.ID{Feed: t.Feed}) == t {
		return false
	}
	return silence > time.Duration(c.window())*plan.SegmentTime || c.liveTakes() > maxLiveTakes/2
}

func (c *Catalog) liveTakes() (n int) {
	for _, t := range c.kept {
		if t.Kind == media.Live {
			n++
		}
	}
	return n
}

func (c *Catalog) window() int { return c.config.Limits.Window(c.liveTakes()) }

// Window is how many whole seqs of each live take are kept, unless they are over their nominal sizes.
func (l Limits) Window(liveTakes int) int {
	return max(leastWindow, min(l.WindowSeqs, l.WindowBytes/max(1, l.SeqBytes()*liveTakes)))
}

func (t *take) trim(now time.Time, window int) {
	for seqs := t.seqs(); len(seqs) > window; seqs = seqs[1:] {
		t.leave(now, seqs[0])
		t.cramped = false
	}
}

// dropMisdated follows a change of a take's dates. A description keeps only the newest, and the first of those then dates all that is
// older. Footage from before a drop would be off by the length of the drop, so it leaves the window.
func (t *take) dropMisdated(now time.Time, before media.Dates) {
	if !isLive(t) || len(t.Dates) < media.MaxDates {
		return
	}
	first := t.Dates[0].Seq
	t.lostDates = append(t.lostDates, slices.DeleteFunc(slices.Clone(before), func(d media.Date) bool { return d.Seq >= first || d.Seq > t.front })...)
	oldest := t.floor
	if len(t.leaving) > 0 { // they can still be cut
		oldest = t.leaving[0].Seq
	}
	for len(t.lostDates) > 1 && t.lostDates[1].Seq <= oldest {
		t.lostDates = t.lostDates[1:]
	}
	seqs := t.seqs()
	for i, seq := range slices.Backward(seqs) {
		at := media.Position(0).Until(media.PositionOf(seq, 0))
		if seq < first && len(t.lostDates) > 0 && t.lostDates.FilmedAt(at).Sub(t.Dates.FilmedAt(at)).Abs() > mostMisdated {
			for _, seq := range seqs[:i+1] {
				t.leave(now, seq)
			}
			t.cramped = true
			return
		}
	}
}

// fitWindows shortens the largest windows until all are within WindowBytes. A seq counts once it is known of, so that all origins
// keep the same. It returns by how many bytes they are still over, which is negative if there is room.
func (c *Catalog) fitWindows(now time.Time, live []*take) (over int) {
	live, bytes, over := slices.Clone(live), map[*take]int{}, -c.config.Limits.WindowBytes
	for _, t := range live {
		bytes[t] = t.bytes()
		over += bytes[t]
	}
	for over > 0 {
		if live = slices.DeleteFunc(live, func(t *take) bool { return len(t.sets) <= leastWindow }); len(live) == 0 {
			break
		}
		t := slices.MaxFunc(live, func(a, b *take) int { return cmp.Or(bytes[a]-bytes[b], byOrder(a, b)) })
		freed := t.leave(now, t.seqs()[0])
		over, bytes[t], t.cramped = over-freed, bytes[t]-freed, true
	}
	return over
}

// leave moves a live take's window past its oldest seq.
func (t *take) leave(now time.Time, seq int) (bytes int) {
	if t.floor == 0 { // a take may begin at any seq
		t.countedAt = now
	} else if seq > t.floor {
		t.lost, t.lostAt = t.lost+seq-t.floor, now
	}
	left := *t.sets[seq]
	left.used, t.leaving, t.floor = now, append(t.leaving, &left), seq+1
	t.sets[seq].drop()
	return left.Bytes()
}

// fitLeaving lets go of the seqs that have left the windows, but for each take's last. When a camera joins, every window gives up
// several at once, for room that the newcomer has yet to fill. So they stay for leavingTime, as far as they fit in that room.
func (c *Catalog) fitLeaving(now time.Time, live []*take, over int) {
	for _, t := range live {
		for len(t.leaving) > 1 && now.Sub(t.leaving[0].used) >= leavingTime {
			t.leaving = slices.Delete(t.leaving, 0, 1)
		}
		if len(t.leaving) == 0 { // it has no use yet for the seq that each take may keep besides
			over -= c.config.Limits.SeqBytes()
			continue
		}
		for _, s := range t.leaving[:len(t.leaving)-1] {
			over += s.Bytes()
		}
	}
	for over > 0 && len(live) > 0 {
		t := slices.MaxFunc(live, func(a, b *take) int { return len(a.leaving) - len(b.leaving) })
		if len(t.leaving) <= 1 {
			return
		}
		over -= t.leaving[0].Bytes()
		t.leaving = slices.Delete(t.leaving, 0, 1)
	}
}

// Fits tells whether a take's rungs, as far as they are described, were made for this ladder. A replay that does not fit still plays at the
// rungs that both have.
func (l Limits) Fits(d media.Description) bool {
	for t := range (d.Tracks(nil) & media.AllRungs).All() {
		if kbps := d.Renditions[t].Kbps; int(t) >= len(l.Ladder) || kbps != 0 && kbps != l.Ladder[t] {
			return false
		}
	}
	return true
}

// warm notes that a replay's seq has bytes in memory.
func (c *Catalog) warm(s *set) {
	if !slices.Contains(c.hot, s) {
		c.hot = append(c.hot, s)
	}
	c.cool(s.used)
}

// cool leaves on the disk alone the saved seqs and top rungs that are idle, and the seqs that were last used too long ago to fit.
func (c *Catalog) cool(now time.Time) {
	slices.SortStableFunc(c.hot, func(a, b *set) int { return b.used.Compare(a.used) })
	bytes := c.unsavedBytes()
	c.hot = slices.DeleteFunc(c.hot, func(s *set) bool {
		if s.state == inMemory {
			return false
		}
		idle := now.Sub(s.used)
		for track, segment := range s.tracks {
			switch {
			case segment == nil:
			case idle > topIdleTime && keptRung < track && media.Track(track).IsRung() && s.state == saved && s.take.Tracks(c.config.Limits.Ladder)&^s.Whole() == 0:
				s.tracks[track] = nil // unless the seq is to gain a rung, and be saved anew with all that it has
			case s.Cuts == nil: // its parts are a second copy
				bytes += 2 * s.Sizes[track]
			default:
				bytes += s.Sizes[track]
			}
		}
		cold := s.state == absent || s.state == dropped || idle > idleTime || bytes > c.config.Limits.MemoryBytes
		if cold {
			clear(s.tracks)
		}
		return cold
	})
}

func (c *Catalog) unsavedBytes() (bytes int) {
	for _, s := range c.hot {
		if s.state == inMemory {
			bytes += s.Bytes()
		}
	}
	return bytes
}

// Backlogged tells whether a disk that works is far behind, so that more of a replay had better wait for it.
func (c *Catalog) Backlogged() bool {
	failed := slices.ContainsFunc(c.hot, func(s *set) bool { return s.write.err != nil || s.take.write.err != nil })
	return !failed && c.unsavedBytes() > c.config.Limits.MemoryBytes/2
}

// makeRoom gives up the oldest unsaved seqs of older replays until so many more bytes fit in memory. With a disk that
// is full or hung, the newest replays then still play. What is given up was never confirmed by this origin.
func (c *Catalog) makeRoom(newcomer *take, bytes int) bool {
	unsaved := slices.DeleteFunc(slices.Clone(c.hot), func(s *set) bool { return s.state != inMemory || byOrder(s.take, newcomer) >= 0 })
	slices.SortFunc(unsaved, sooner)
	for over := c.unsavedBytes() + bytes - c.config.Limits.MemoryBytes; over > 0; unsaved = unsaved[:len(unsaved)-1] {
		if len(unsaved) == 0 {
			return false
		}
		s := unsaved[len(unsaved)-1]
		over -= s.Bytes()
		clear(s.tracks)
		if s.checkAt.IsZero() {
			c.lack(s, absent)
			c.announce(media.Announcement{ID: s.ID, Seq: s.Seq, Born: s.Born})
		} else { // it was to replace a file, which may yet prove readable
			c.lack(s, unreadable)
		}
	}
	return true
}
