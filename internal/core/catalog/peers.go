package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Each origin subscribes to the others, its peers, and copies whatever they have and it lacks. That one rule mends an
// empty, old or damaged disk, a cut from the encoder, and an encoder that feeds only one origin.

const (
	// aloneAfter is how long an origin that starts waits for peers that do not answer. Links and peers dial it several
	// times in that span, so it hears of any withdrawal that it missed before it offers anything.
	aloneAfter = time.Second
	// openAfter is the same for live video. Each of them dials at least once in that span. The rest of the second within which an
	// origin carries live video is for the encoder, which must declare its feed and send its open segment again.
	openAfter = aloneAfter / 2
	// hungAfter is how long it waits for its disk to be read. Ten thousand replays take about a third of that.
	hungAfter = 30 * time.Second
	// copyAfter gives the encoder, which sends to every origin, the time to deliver a seq itself.
	copyAfter = 300 * time.Millisecond
	// copyAgain is the pause before a copy that failed is tried again.
	copyAgain = 2 * time.Second
	// tiredCopyAfter is about as long as an encoder goes on sending a seq to an origin that is short of processor time.
	tiredCopyAfter = 3 * copyAgain
)

type peer struct {
	name       string
	connection int          // counts them
	listing    bool         // it is telling all that it holds
	inTouch    bool         // it has done so, and tells each change
	heard      bool         // it has been in touch in this life
	whole      bool         // and could then read all of its disk
	tried      bool         // a connection, or an attempt at one, has ended
	bounds     media.Bounds // the last that it told of
}

func (p *peer) toldAll() bool { return p.whole }

// Connected says that a new subscription to a peer, given by its index in Config.Peers, has begun.
func (c *Catalog) Connected(from int) {
	p := c.peers[from]
	p.connection, p.listing, p.inTouch = p.connection+1, true, false
	for _, t := range c.kept {
		t.savedBy[from] = saving{}
	}
}

// Lost says that a subscription to a peer, or an attempt at one, has ended.
func (c *Catalog) Lost(now time.Time, from int) {
	p := c.peers[from]
	p.listing, p.inTouch, p.tried = false, false, true
	c.inform(now)
}

// Described takes in a peer's description. It fails if the peer has other media under the same full name, which takes
// an encoder that has broken the rule to draw a new take.
func (c *Catalog) Described(now time.Time, from int, d media.Description, saved bool) error {
	c.Shown(now, media.ReadStatement(d.Proof))
	d.WasWhole = false
	if t := c.find(d.ID()); t != nil && isKept(t) && d.Removal == media.Kept && !t.SameMedia(d) {
		return refuse(ErrConflict, "%v has other headers here", d.ID())
	}
	t := c.learn(now, d)
	if d.Broken { // the peer may know of a damaged file that it never could announce
		c.setBroken(t, !t.playable())
	}
	if saved {
		t.savedBy[from] = saving{name: !d.IsDraft(), settled: d.Claim == media.Settled}
	}
	c.settle(t)
	c.tellAll()
	return nil
}

// settle decides a replay's claim to its short name, once every origin has the claim on its disk.
//
// An origin refuses a replay whose name it knows, and tells its peers of a feed's other takes before it says that it has
// saved one. So any rival that a peer made is known here by then, and after that it makes none.
// Two replays therefore cannot both be settled, unless every disk has forgotten the first (media.Current).
func (c *Catalog) settle(t *take) {
	if t.Kind != media.Replay || t.Claim != media.Pending || t.IsDraft() || !t.named || !c.knowsDisk() || c.sync.err != nil {
		return
	}
	if !c.inTouch() || slices.ContainsFunc(t.savedBy, func(s saving) bool { return !s.name }) {
		return
	}
	claim := media.Settled
	if media.Claims(c.feeds[t.Feed]) > 1 {
		claim = media.Rivalled
	}
	c.raise(t, media.Description{Claim: claim})
}

// Announced takes in a peer's announcement. It fails as Described does.
func (c *Catalog) Announced(now time.Time, from int, a media.Announcement) error {
	c.Shown(now, media.ReadStatement(a.Statement))
	a.Statement = nil
	t, p := c.find(a.ID), c.peers[from]
	if t == nil || !isKept(t) || a.Seq < t.floor {
		return nil
	}
	if len(a.Sizes) == 0 || isLive(t) && !c.fits(t, a) {
		if s := t.sets[a.Seq]; s != nil {
			s.heldBy[from] = 0
		}
		return nil
	}
	s := c.know(now, t, a)
	if !s.Agrees(a) {
		return refuse(ErrConflict, "%v/%d has other bytes here", a.ID, a.Seq)
	}
	if a.Born.Before(s.Born) {
		s.Born = a.Born
	}
	s.heldBy[from], s.failedAt[from], s.missed, s.copyAt = p.connection, false, p.listing, a.Born.Add(copyAfter)
	if s.theirs[from] = a; s.gainsFrom(from) {
		s.copyAt = now.Add(copyAfter) // a higher rung may have come long after its base
		c.lack(s, s.state)
	}
	return nil
}

// InTouch tells whether a peer has told all that it holds, and tells each change.
func (c *Catalog) InTouch(peer int) bool { return c.peers[peer].inTouch }

func (c *Catalog) inTouch() bool {
	return !slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.inTouch })
}

// PeersMayFinish tells whether a replay may yet become whole by copying: all its seqs are known of, or a peer is away.
func (c *Catalog) PeersMayFinish(id media.ID) bool {
	t := c.find(id)
	return !c.inTouch() || t != nil && len(t.sets) == t.Length
}

// CaughtUp says that a peer has told all that it holds. If that is whole, it no longer has what it did not tell of.
func (c *Catalog) CaughtUp(now time.Time, from int, whole bool) {
	p := c.peers[from]
	p.listing, p.inTouch, p.heard, p.whole = false, true, true, whole
	for _, t := range slices.SortedFunc(slices.Values(c.kept), byOrder) {
		for _, s := range t.sets {
			if whole && s.heldBy[from] != p.connection {
				s.heldBy[from] = 0
			}
		}
		c.settle(t)
	}
	if c.knowsEveryDisk() {
		clear(c.rivals)
	}
	c.inform(now)
}

// Recall takes in a withdrawal that a link has passed on, and whose proof is good. It holds even for a take that is not
// known here, which a peer with an old disk, or a camera, may yet bring.
func (c *Catalog) Recall(now time.Time, withdrawn media.Description) {
	c.learn(now, withdrawn)
	c.tellAll()
}

// Withdrawn tells whether a take is known to be, which saves checking a proof.
func (c *Catalog) Withdrawn(id media.ID) bool {
	t := c.find(id)
	return t != nil && t.Removal == media.Withdrawn
}

// Open tells whether the origin may take and give live video. That waits for nothing longer than openAfter.
func (c *Catalog) Open() bool { return c.open }

// Informed tells whether it may deal in replays too. Until it has heard its disk and its peers, or given up on them, it
// could offer what they have withdrawn, or give away a name that they have taken.
func (c *Catalog) Informed() bool { return c.informed }

// KnowsVenue is nil if a list of what is here says what the venue holds. That is not so before the disk has been read, nor while it is new
// and some peer has yet to tell all that it holds.
func (c *Catalog) KnowsVenue() error {
	switch {
	case !c.loaded:
		return refuse(ErrUnread, "has yet to be read")
	case !c.complete && slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.toldAll() }):
		return refuse(ErrUnread, "is new, and has yet to be filled from the other origins")
	}
	return nil
}

// knowsEveryDisk tells whether no origin can have a replay that is not known here.
func (c *Catalog) knowsEveryDisk() bool {
	return c.knowsDisk() && !slices.ContainsFunc(c.peers, func(p *peer) bool { return !p.inTouch || !p.toldAll() })
}

func (c *Catalog) inform(now time.Time) {
	awaited := func(p *peer) bool { return !p.heard && (!p.tried || p.listing || now.Sub(c.started) < aloneAfter) }
	c.awaitsDisk = !c.loaded && now.Sub(c.started) < hungAfter
	if !c.informed && !c.awaitsDisk && !slices.ContainsFunc(c.peers, awaited) {
		c.informed = true
		c.findBroken() // before any link hears of a replay
	}
	c.becomeCurrent(now)
	c.complete = c.complete || c.isFirstDisk()
	c.open = c.informed || now.Sub(c.started) >= openAfter
	c.tellAll()
}

func (c *Catalog) lack(s *set, how state) {
	if s.state = how; !slices.Contains(c.lacking, s) {
		c.lacking = append(c.lacking, s)
	}
}

func (c *Catalog) lacks() []*set {
	c.lacking = slices.DeleteFunc(c.lacking, func(s *set) bool { return !s.wanted() })
	return c.lacking
}

// wanted tells whether there is anything to copy of a seq.
func (s *set) wanted() bool {
	for from := range s.theirs {
		if s.gainsFrom(from) {
			return true
		}
	}
	return s.state == absent || s.state == unreadable
}

// gainsFrom tells whether a seq that is here would get more tracks by a copy from a peer.
func (s *set) gainsFrom(from int) bool {
	theirs := s.theirs[from]
	return (s.state == inMemory || s.state == saved) && s.heldBy[from] != 0 && theirs.Whole()&^s.Whole() != 0 && (isLive(s.take) || s.givesWayTo(theirs))
}

// NextCopy picks a seq to fetch from a peer, for Copied: live video first, and then the newest replay from its start.
func (c *Catalog) NextCopy(now time.Time, from int) (media.Announcement, bool) {
	if !c.peers[from].inTouch {
		return media.Announcement{}, false
	}
	var best *set
	room := c.loaded && c.unsavedBytes() < c.config.Limits.MemoryBytes/2
	for _, s := range c.lacks() {
		due := s.copyAt
		if s.failedAt[from] && s.readable() { // so that a third origin has its turn
			due = due.Add(copyAgain)
		}
		heldBack := c.slowToCome(now, s.take)
		if now.Before(c.tiredUntil) { // it is most likely on its way, and a copy would slow it further
			due = due.Add(tiredCopyAfter)
		} else if heldBack {
			due = due.Add(copyAgain)
		}
		wanted := s.heldBy[from] != 0 && (s.state == absent || s.state == unreadable || s.gainsFrom(from) && !heldBack) && !now.Before(due) && (room || s.take.Kind == media.Live)
		if wanted && (best == nil || sooner(s, best) < 0) {
			best = s
		}
	}
	if best == nil {
		return media.Announcement{}, false
	}
	a := best.theirs[from]
	if best.copyAt, a.Born = now.Add(copyAgain), best.Born; isLive(best.take) && best.held() {
		a = a.Only(^best.Whole())
	}
	return a, true
}

// Copied is Publish for a seq that NextCopy asked for, and that matches its announcement.
func (c *Catalog) Copied(now time.Time, tracks []*media.Segment) error {
	ref := media.FirstOf(tracks).Parts[0].Ref
	switch s := c.setOf(ref.ID(), ref.Seq); {
	case s == nil || !s.take.otherLadder:
		return c.Publish(now, tracks)
	case s.wanted():
		return c.publish(now, tracks)
	}
	return nil
}

func sooner(a, b *set) int {
	if a.take.Kind == media.Live && b.take.Kind == media.Live {
		return cmp.Or(b.Born.Compare(a.Born), b.Seq-a.Seq)
	}
	return cmp.Or(cmp.Compare(a.take.Kind, b.take.Kind), byOrder(b.take, a.take), a.Seq-b.Seq)
}

// Missing says that a peer could not give a seq. A live one has then left its window. A replay's is asked for again:
// the peer may have the only copy, and its disk may yet give it.
func (c *Catalog) Missing(from int, a media.Announcement) {
	if s := c.setOf(a.ID, a.Seq); s != nil && s.take.Kind == media.Live {
		s.heldBy[from] = 0
	} else if s != nil {
		s.failedAt[from] = true
	}
}

// Ready is nil while this origin has on its disk all that it knows any origin to have saved, and has the live video
// that they had when it met them, and can save more. Another origin's disk can then be taken away. Otherwise it says what is lacking.
func (c *Catalog) Ready() error {
	if err := c.cannotSave(); err != nil {
		return err
	}
	if err := c.behind(); err != nil && (c.complete || !errors.Is(err, errAsking)) { // a new disk says more than that
		return err
	}
	if !c.complete {
		return cmp.Or(c.mark.failure(), errors.New("this disk is new, and has yet to be filled from the other origins"))
	}
	if c.withholdsAny() {
		return ErrNotCurrent
	}
	return nil
}

// OnlySaving tells whether an error of Ready says only that the origin is saving what has lately come, on a disk that keeps up.
func (c *Catalog) OnlySaving(now time.Time, unready error) bool {
	return c.complete && !c.stalled(now) && errors.Is(unready, errSaving)
}

var errSaving = errors.New("saving")

var errAsking = errors.New("asking the other origins what they hold")

func (c *Catalog) behind() error {
	if !c.loaded {
		return cmp.Or(c.loadErr, errors.New("reading the disk"))
	}
	if c.sync.err != nil {
		return fmt.Errorf("cannot write to disk: %w", c.sync.err)
	}
	if len(c.unread) > 0 {
		u := c.unread[0]
		remedy := "delete it"
		if u.Take != 0 {
			remedy = fmt.Sprintf("kestrel withdraw %v will delete it, and the rest of its replay", media.ID{Feed: u.Feed, Take: u.Take})
		}
		return fmt.Errorf("cannot read %s (%w): if it is not soon replaced by a copy, %s", u.File, u.Err, remedy)
	}
	if !c.informed || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.listing }) {
		return errAsking
	}
	for _, p := range c.peers {
		if p.inTouch && !p.whole {
			return fmt.Errorf("%s cannot read all of its disk, and may have more", p.name)
		}
	}
	for _, s := range c.lacks() {
		for i, p := range c.peers {
			if s.heldBy[i] != 0 && (s.take.Kind == media.Replay || s.state == absent && s.missed && p.inTouch) {
				return c.uncopied(s, p)
			}
		}
		if s.state == unreadable {
			return fmt.Errorf("cannot read %v/%d, and knows of no other copy", s.ID, s.Seq)
		}
	}
	for _, t := range c.kept {
		if seq, lost := t.lostSeq(); lost {
			return fmt.Errorf("the file of %v/%d is missing, and no other copy is known: restore it from a backup, or withdraw the replay", t.ID(), seq)
		}
	}
	if seqs := c.Unchecked(); seqs > 0 {
		return fmt.Errorf("checking the saved replays: %d files are left", seqs)
	}
	if c.eventWrite.due {
		return cmp.Or(c.eventWrite.failure(), fmt.Errorf("%w the start of the event", errSaving))
	}
	for _, t := range c.unwritten() {
		return cmp.Or(t.write.failure(), fmt.Errorf("%w %v", errSaving, t.ID()))
	}
	for _, s := range c.hot {
		if s.state == inMemory {
			return cmp.Or(s.write.failure(), fmt.Errorf("%w %v", errSaving, s.ID))
		}
	}
	return nil
}

func (c *Catalog) uncopied(s *set, from *peer) error {
	err := fmt.Errorf("has yet to copy %v/%d from %s", s.ID, s.Seq, from.name)
	if s.state == absent && !s.missed && c.time.now.Sub(s.Born) < copyAgain { // one origin is always a little ahead with a cut
		return refuse(errSaving, "%v", err)
	}
	return err
}
