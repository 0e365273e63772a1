// Package catalog makes every decision of an origin, and does no I/O. Calls, other origins' news, the results of disk
// work and the time go in. News for subscribers, and the next thing to write, check or copy, come out.
//
// Two origins cannot both stay available and agree on everything, so nothing that must be right needs them to agree:
//
//   - A content's name is its take, which its maker draws. No restart, clock or rival can give it to other bytes.
//   - What changes about a take only grows (see media.Description), so origins that were apart just merge.
//   - Only a replay's short name is agreed on. It is settled when every origin has saved the claim (peers.go).
//   - A replay expires only for others that are known to be newer, and never by bounds that may be old (expiry.go).
//   - A withdrawal is confirmed by a majority of the controllers, whom an origin asks before it offers what it has saved (log.go).
//   - A withdrawal deletes only what it names exactly. A cut that it may have meant is kept, and hidden (twins.go).
//
// Times are readings of a monotonic clock, and their wall clock is only a floor for stamps and statements (statement.go).
// A Catalog is not safe for concurrent use.
package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
	"github.com/kestrel-fabric/kestrel/internal/core/pace"
)

// The kinds of refusal. Each error of this package is one of them, by errors.Is.
var (
	ErrUnknown  = errors.New("unknown")
	ErrRemoved  = errors.New("removed")
	ErrInvalid  = errors.New("invalid")
	ErrConflict = errors.New("conflict")
	ErrNotSaved = errors.New("not saved")
	// ErrMistimed says that the tracks of a seq do not line up.
	ErrMistimed = errors.New("mistimed")
	// ErrUnread says that the answer is on a disk that has yet to give it.
	ErrUnread = errors.New("unread")
	// ErrLeft is the ErrConflict for footage that has left the window.
	ErrLeft = fmt.Errorf("%w: too old", ErrConflict)
	// ErrTooSoon says that the origin has just started, and will know the answer in a few seconds.
	ErrTooSoon = errors.New("too soon")
)

type refusal struct {
	kind error
	text string
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

func refuse(kind error, format string, args ...any) error {
	return refusal{kind, fmt.Sprintf(format, args...)}
}

// Config is what a catalog starts from.
type Config struct {
	Limits Limits
	// Life is drawn at random, and is not 0. It tells the replays that this catalog makes from all others.
	Life uint64
	// Name is this origin's, Peers names the other origins, and Controllers those that keep the log.
	Name               string
	Peers, Controllers []string
	// Sign signs a statement. With none, links are told of takes that no phone will play.
	Sign func(*media.Statement) []byte
	// Vouch signs a take's numbering.
	Vouch func(ref media.Ref, header []byte) []byte
	// Published hears of all that is put, cut or copied here, before any subscriber does: a seq by track, and how much of it was here before.
	Published func(kind media.Kind, tracks []*media.Segment, had media.Announcement)
}

// Catalog is all that one life of an origin holds.
type Catalog struct {
	config  Config
	started time.Time
	clock   uint64 // the highest stamp of any replay known
	time    timeline
	made    uint64 // counts the replays that this life has made

	feeds map[string][]*take // every take, removed or not
	kept  []*take            // those that are not removed
	// These lists keep the work for each event from growing with the catalog. Each is a superset, pruned on use.
	dirty   []*take // those whose description must be written
	lacking []*set  // those that are absent or unreadable
	hot     []*set  // replays' seqs with bytes in memory
	toCheck []*set  // those that are unchecked, the newest first

	peers         []*peer
	subscriptions []*subscription
	log           *originlog.Log
	// open, informed and current (log.go) stay true once they are.
	open, informed, current bool

	awaitsDisk bool  // it has not been read, and is not yet taken for hung
	loaded     bool  // the disk has been read, but for unread
	loadErr    error // why it has not
	unread     []Unread
	complete   bool      // the disk has at some time held all that the other origins did
	marked     bool      // it says so, by the origin's own mark
	mark       write     // of that
	markedNew  bool      // see founding.go
	sync       write     // of what an earlier process left
	writing    time.Time // when the write that is under way began; zero if there is none
	newBounds  bool      // a reload has lowered them since replays last expired
	expireAt   time.Time
	probe      probe
	tiredUntil time.Time // see demand.go

	event        media.Event // the newest
	eventWrite   write
	eventHeardAt time.Time
	proposal     media.Event // the last that was given for a next one
	proposedAt   time.Time

	successions Successions
	rivals      map[string][]media.Description  // by feed
	claims      map[string]map[media.Take]claim // likewise
	withMarks   map[string]bool                 // the cameras that have ever been blacked out
}

type take struct {
	media.Description
	demand
	sets  map[int]*set
	begun map[int]*begunSeq
	size  int // the bytes of all sets
	front int // a live take's highest seq, begun or whole
	floor int // a live take's seqs under this have left the window
	lost  int // how many of those no origin ever had whole
	// lostAt is when that last rose, and countedAt when the first seq left, before which it knows of no loss.
	lostAt, countedAt time.Time
	pace              pace.Meter
	// cramped says that the last of them left for its bytes or its date, before the window was full.
	cramped bool
	// lostDates has the dates of seqs in the window, or leaving it, for which its description no longer has room.
	lostDates media.Dates
	followers []follower
	// leaving has the last seqs that have left the window, the oldest first. A cut is settled in one call and made in the next, and the
	// window may move on between them. Their used is when they left.
	leaving []*set
	newest  time.Time // when its newest seq was published, by any origin
	active  time.Time // when it was first known, or last gained a part
	// filmed is when a live take last gained video, in the origins' time as it then stood. So putting that forward makes no old take seem new.
	filmed media.Instant

	// otherLadder says that it is a replay that was made for another ladder. It takes no more from an encoder.
	otherLadder bool
	// wasInFile says that this life has had its camera in the venue file.
	wasInFile bool
	stated    stated
	// madeHere says that this life has made the replay, and claimLogged that the log has its claim.
	madeHere, claimLogged bool
	carriers              []string // the encoders that have brought a mark

	named   bool     // some description of it is on the disk
	write   write    // of the present description
	savedBy []saving // by peer
}

// saving is what a peer has said, on its present connection, that its disk holds of a take.
type saving struct{ name, settled bool }

// vouches tells whether the disk has a take's present description, and cannot have a rival that is not known.
func (c *Catalog) vouches(t *take) bool {
	return t.named && !t.write.due && c.knowsDisk() && c.sync.err == nil
}

// Candidacy implements media.Candidate.
func (t *take) Candidacy() (*media.Description, time.Time) { return &t.Description, t.newest }

// state is what this origin has of a seq.
type state uint8

const (
	absent     state = iota // it is only known of
	inMemory                // as every live seq stays
	saved                   // on the disk, and perhaps in memory too
	unreadable              // it was saved, but the last read failed
	dropped                 // it is no longer in its take
)

// set is one seq of a take whose base is whole. Its announcement has the tracks that are here or, while it is absent, those that are known of.
// A camera's gains higher rungs as they come. A replay's has only whole tracks, and changes only for a copy that has them all and more.
type set struct {
	media.Announcement
	take    *take
	state   state
	tracks  []*media.Segment // by track; nil where the bytes are not in memory
	used    time.Time
	write   write
	checkAt time.Time // when to read it back from the disk; zero if it has never been there
	copyAt  time.Time // the earliest that it is fetched from a peer
	// unchecked says that an earlier process saved it, and that only its label has been read. It plays, but nothing rests on it.
	unchecked bool
	// heldBy is, for each peer, the number of the connection on which it announced the seq, or 0.
	heldBy []int
	// theirs has, for each peer, the whole tracks that it last announced.
	theirs []media.Announcement
	// failedAt tells, for each peer, whether it has failed to give a replay's seq since it last announced it.
	failedAt []bool
	missed   bool // a peer already had it when a connection began
}

func (s *set) held() bool { return s != nil && s.state != absent }

// New returns an empty catalog. What is on the disk comes by Restore and RestoreSet, and then Loaded.
func New(now time.Time, config Config) *Catalog {
	c := &Catalog{config: config, started: now, awaitsDisk: true, feeds: map[string][]*take{}, successions: Successions{}, withMarks: map[string]bool{}}
	c.rivals, c.claims = map[string][]media.Description{}, map[string]map[media.Take]claim{}
	c.log = originlog.New(now, config.Life, config.Controllers)
	c.current = c.log.Read()
	c.time = timeline{max(0, media.InstantOf(now)), now, now}
	for _, name := range config.Peers {
		c.peers = append(c.peers, &peer{name: name})
	}
	return c
}

func (c *Catalog) find(id media.ID) *take {
	t, _ := media.Resolve(c.feeds, id)
	return t
}

// lookUp finds a take that has not been removed, by its short or its full name.
func (c *Catalog) lookUp(name media.ID) (*take, error) {
	t := c.meant(name)
	switch takes := c.feeds[name.Feed]; {
	case t != nil && t.Removal == media.Kept:
		return t, nil
	case t != nil:
		return nil, refuse(ErrRemoved, "%v has been withdrawn", name)
	case name.Take == 0 && onlyHeld(takes):
		return nil, refuse(ErrRemoved, "%v has been withdrawn. %v may be the same play, and is kept from fans: offer or withdraw it by its full name", name, ids(takes))
	case name.Take == 0 && len(takes) == 1 && takes[0].IsAngle():
		return nil, refuse(ErrConflict, "the name %v is taken, by an angle of %v: use its full name, %v", name, takes[0].Shot.Lead, takes[0].ID())
	case name.Take == 0 && slices.ContainsFunc(takes, isKept) && media.Claims(takes) > 0:
		return nil, refuse(ErrConflict, "rival replays are called %v: use a full name, one of %v", name, ids(takes))
	}
	return nil, refuse(ErrUnknown, "there is no feed %q", name.String())
}

// lookUpSaved is lookUp for an operator, who must not be told that there is no such replay while the disk may have it. An encoder is told
// so, since it then declares its take again.
func (c *Catalog) lookUpSaved(name media.ID) (*take, error) {
	t, err := c.lookUp(name)
	if errors.Is(err, ErrUnknown) && c.mayHide(name.Feed) {
		err = refuse(ErrUnread, "%v may be in a file that this origin has not been able to read", name)
	}
	return t, err
}

func isKept(t *take) bool { return t.Removal == media.Kept }

func isLive(t *take) bool { return t.Kind == media.Live }

func isReplay(t *take) bool { return t.Kind == media.Replay }

func ids(takes []*take) (all []media.ID) {
	for _, t := range takes {
		if isKept(t) {
			all = append(all, t.ID())
		}
	}
	return all
}

// add takes in a take that was not known.
func (c *Catalog) add(now time.Time, d media.Description) *take {
	t := &take{Description: d, active: now, savedBy: make([]saving, len(c.peers)), madeHere: d.Lineage.Made.Life == c.config.Life}
	c.feeds[d.Feed] = append(c.feeds[d.Feed], t)
	if isKept(t) {
		t.sets, t.begun, c.kept = map[int]*set{}, map[int]*begunSeq{}, append(c.kept, t)
	}
	c.applyCutoffs(t)
	if c.mustHold(t) { // before any link hears of it
		t.Hold = media.Held
	}
	if c.changed(t); t.Hold == media.Held {
		c.retell(t)
	}
	c.applyKeyCutoffs(t)
	if c.holdIfBlackedOut(t); t.IsMark() {
		c.withMarks[t.Feed] = true
		c.applyMark(now, t)
	} else if t.Review == media.Approved { // its angles may have come first
		c.retell(t)
	}
	return t
}

// learn merges a description, and adds its take if that is new.
func (c *Catalog) learn(now time.Time, d media.Description) *take {
	t := c.find(d.ID())
	if t == nil {
		if d.Kind == media.Replay { // there may be thousands at once
			c.postpone(d.Feed)
		}
		return c.add(now, d)
	}
	c.raise(t, d)
	return t
}

// raise merges what is now known of a take. Whether it is broken is left to broken.go.
func (c *Catalog) raise(t *take, to media.Description) {
	dates, hold, draft, hidden := t.Dates, t.Hold, t.IsDraft(), c.hidden(t)
	if to.Broken = t.Broken; t.Merge(to) {
		t.dropMisdated(c.time.now, dates)
		c.changed(t)
		c.redate(t)
	}
	if !draft && t.IsDraft() && !isKept(t) {
		c.releaseFor(t)
	}
	if c.holdIfBlackedOut(t); t.Hold != hold || t.IsDraft() != draft || isKept(t) && c.hidden(t) != hidden {
		c.retell(t)
	}
}

// changed follows every change of a description.
func (c *Catalog) changed(t *take) {
	if isReplay(t) {
		c.clock = max(c.clock, t.Stamps.High)
	}
	if !isKept(t) && t.sets != nil {
		c.release(t)
	}
	if t.Kind == media.Replay || !isKept(t) { // a live take is not saved: its encoder declares it again
		c.rewrite(t)
	}
	c.logChange(t)
	c.describe(t)
	c.matchTwins(t)
}

// release lets go of a take's seqs.
func (c *Catalog) release(t *take) {
	for _, s := range t.sets {
		s.drop()
	}
	t.sets, t.begun, t.leaving, c.kept = nil, nil, nil, slices.DeleteFunc(c.kept, func(other *take) bool { return other == t })
}

func (s *set) drop() {
	delete(s.take.sets, s.Seq)
	s.take.size -= s.Bytes()
	s.state, s.tracks, s.unchecked = dropped, nil, false
}

// seqs lists, in rising order, a take's seqs that are known of.
func (t *take) seqs() []int { return slices.Sorted(maps.Keys(t.sets)) }

// heldSeqs lists those of them that are here.
func (t *take) heldSeqs() []int {
	return slices.DeleteFunc(t.seqs(), func(seq int) bool { return !t.sets[seq].held() })
}

// know returns the set that an announcement is about, which it adds as absent if it is new.
func (c *Catalog) know(now time.Time, t *take, a media.Announcement) *set {
	s := t.sets[a.Seq]
	if s != nil {
		return s
	}
	s = &set{Announcement: a, take: t, theirs: make([]media.Announcement, len(c.peers)), heldBy: make([]int, len(c.peers)), failedAt: make([]bool, len(c.peers))}
	t.sets[a.Seq], t.size, c.lacking = s, t.size+a.Bytes(), append(c.lacking, s)
	t.otherLadder = t.otherLadder || !c.fits(t, a)
	if t.Kind == media.Live {
		if c.stir(now, t, a); a.Born.After(t.newest) {
			t.newest = a.Born
		}
		t.trim(now, c.window())
	} else if t.Stage == media.Draft && len(t.sets) == t.Length {
		c.raise(t, media.Description{Stage: media.Finished})
	}
	return s
}

// setOf wants a full name.
func (c *Catalog) setOf(id media.ID, seq int) *set {
	if t := c.find(id); t != nil && id.Take != 0 {
		return t.sets[seq]
	}
	return nil
}

// fits tells whether a seq was made for this ladder. Only its seqs tell that of a take of opaque bytes.
func (c *Catalog) fits(t *take, a media.Announcement) bool {
	return c.config.Limits.Fits(t.Description) && (t.Renditions != nil || len(a.Sizes) == len(c.config.Limits.Ladder))
}

// describeAs changes what a set says of its tracks.
func (s *set) describeAs(a media.Announcement) {
	s.take.size += a.Bytes() - s.Bytes()
	s.Sizes, s.Digests, s.Cuts = a.Sizes, a.Digests, a.Cuts
}
