// Package directory is what a link has heard from the origins: which takes there are, what each name stands for, and
// the digest of each segment. It does no I/O, and times are readings of a monotonic clock.
//
// News comes from every origin, and is merged. So an origin with an empty or an old disk takes nothing away, and
// brings nothing back that was withdrawn.
package directory

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// liveEntries is how many of a live take's newest seqs are listed.
const liveEntries = 5

// Take is what the origins have told of one take. Callers must not change it.
type Take struct {
	media.Description
	Entries []media.Announcement // sorted by seq
	room    []media.Announcement // is free, and ends where Entries begins
	// Stated is the statement to go by, of all that origins have signed of the take, and is nil until one has come.
	Stated *media.Statement
	signed []byte
	// dissent is one that had footage which Stated lacked (media.Statement.Disputes).
	dissent       *media.Statement
	signedDissent []byte
	// described says that an origin has described it since, and so may have started again with another key.
	described bool

	origins   map[string]bool // that have described it
	heard     time.Time       // when it was last described, or gained a seq
	broken    bool            // it is a replay that has stopped short of its length
	published time.Time       // when its newest part reached an origin
	offAir    bool            // it is a camera whose video has stopped, or has yet to come
	// callsBroken has the last word of each origin on whether the replay is Broken. A word that it is not lasts only as long as
	// its connection.
	callsBroken map[string]bool
}

// Candidacy implements media.Candidate.
func (t *Take) Candidacy() (d *media.Description, newest time.Time) {
	if len(t.Entries) > 0 {
		newest = t.Entries[len(t.Entries)-1].Born
	}
	return &t.Description, newest
}

// State takes in a signed statement of a take, or ignores anything else. One that is only as good as the last counts after a description.
func (d *Directory) State(t *Take, signed []byte) {
	if bytes.Equal(signed, t.signed) {
		return
	}
	s := d.Note(signed)
	if s == nil || s.Removal != t.Removal {
		return
	}
	if t.Stated == nil || s.Outdates(t.Stated) || t.described && !t.Stated.Outdates(s) {
		s, signed, t.Stated, t.signed, t.described = t.Stated, t.signed, s, bytes.Clone(signed), false
	}
	if s.IsDissent(t.Stated, t.dissent) {
		t.dissent, t.signedDissent = s, bytes.Clone(signed)
	}
}

// Oldest is the first seq of a live take that an origin holds.
func (t *Take) Oldest() int {
	switch {
	case t.Stated == nil:
		return 0
	case t.dissent.Disputes(t.Stated):
		return min(t.Stated.Oldest, t.dissent.Oldest)
	}
	return t.Stated.Oldest
}

// Note reads a signed statement, and keeps it if it is the latest.
func (d *Directory) Note(signed []byte) *media.Statement {
	s := media.ReadStatement(signed)
	if s != nil && s.AsOf > d.latestAsOf {
		d.latest, d.latestAsOf = bytes.Clone(signed), s.AsOf
	}
	return s
}

// IsLater tells whether a statement is later than any here, which saves checking its signature if it is not.
func (d *Directory) IsLater(signed []byte) bool {
	s := media.ReadStatement(signed)
	return s != nil && s.AsOf > d.latestAsOf
}

// Latest is the signed statement with the latest time, or nil.
func (d *Directory) Latest() []byte { return d.latest }

// ForgetLatest is for when the key that signed it has been dropped.
func (d *Directory) ForgetLatest() { d.latest, d.latestAsOf = nil, 0 }

// Statement is the signed one of the take that a short or a full name stands for, or nil. Only a full name finds a removed take.
func (d *Directory) Statement(name media.ID) []byte {
	if t, ok := media.Resolve(d.feeds, name); ok && t.Stated != nil && t.Stated.Removal == t.Removal {
		return t.signed
	}
	return nil
}

// Dissent is a signed statement by which an origin holds footage that the take's Statement lacks, or nil.
func (d *Directory) Dissent(id media.ID) []byte {
	if t := d.kept[id]; t != nil && t.dissent.Disputes(t.Stated) {
		return t.signedDissent
	}
	return nil
}

func (t *Take) search(seq int) (i int, found bool) {
	return slices.BinarySearchFunc(t.Entries, seq, func(a media.Announcement, seq int) int { return cmp.Compare(a.Seq, seq) })
}

// insert is as cheap at the front as at the end, since origins list a replay's seqs backwards.
func (t *Take) insert(i int, a media.Announcement) {
	count := len(t.Entries)
	if i > 0 || count == 0 || t.Kind == media.Live {
		t.Entries, t.room = slices.Insert(t.Entries, i, a), nil
		return
	}
	if len(t.room) == 0 {
		t.room = append(make([]media.Announcement, count, 2*count), t.Entries...)[:count]
	}
	free := len(t.room) - 1
	t.room, t.Entries = t.room[:free], t.room[free:free+1+count]
	t.Entries[0] = a
}

// Entry finds a listed seq.
func (t *Take) Entry(seq int) (media.Announcement, bool) {
	if i, found := t.search(seq); found {
		return t.Entries[i], true
	}
	return media.Announcement{}, false
}

// Current is the take's description, with OffAir, and with a FinalAt only until that seq has begun. So it has one while its newest date is provisional.
func (t *Take) Current() media.Description {
	d := t.Description
	d.OffAir = t.offAir
	if i, _ := t.search(d.FinalAt); i < len(t.Entries) {
		d.FinalAt = 0
	}
	return d
}

// Listing is the take as phones are told of it, under the name that they asked for.
func (t *Take) Listing(now time.Time, name string) media.Listing {
	l := media.Listing{Feed: name, Take: t.Take, Kind: t.Kind, Length: t.Length, Cadence: t.Cadence, Numbering: t.Numbering, Entries: make([]media.Entry, len(t.Entries))}
	for i, a := range t.Entries {
		l.Entries[i] = media.Entry{Seq: a.Seq, Age: now.Sub(a.Born), Parts: a.Filled(), Open: a.Open()}
	}
	return l
}

// Directory is one link's. It is not safe for concurrent use.
type Directory struct {
	feeds          map[string][]*Take // every take, removed or not
	kept           map[media.ID]*Take
	unlisted       map[string]bool
	cameras        []string // the feeds that have had a live take since they were last without any take, sorted
	shown          []*Take  // what Shown last returned; nil after a change
	compareCameras func(a, b string) int
	event          media.Event
	hidesReplays   bool
	blackouts      map[string]*Take // one that stands, by camera
	// latest is the statement with the latest time, of any take. It outlasts its take.
	latest     []byte
	latestAsOf media.Instant
}

// New returns an empty directory.
func New() *Directory {
	return &Directory{feeds: map[string][]*Take{}, kept: map[media.ID]*Take{}, unlisted: map[string]bool{}, blackouts: map[string]*Take{}, compareCameras: cmp.Compare[string]}
}

// Take finds a take by its full name. It returns nil if that is unknown or removed.
func (d *Directory) Take(id media.ID) *Take { return d.kept[id] }

// Find is Take for a short or a full name.
func (d *Directory) Find(name string) *Take {
	id := media.ParseID(name)
	if t, ok := media.Resolve(d.feeds, id); ok && t.Removal == media.Kept && !d.Hides(t) {
		return t
	}
	return nil
}

// Removed tells whether a take is known to have been removed.
func (d *Directory) Removed(id media.ID) bool {
	return d.kept[id] == nil && slices.ContainsFunc(d.feeds[id.Feed], func(t *Take) bool { return t.Take == id.Take })
}

// HeardOf tells whether a short or a full name is that of any take, removed or not, that it does not hide. A camera's removed take does not
// count for its short name, since another may have followed.
func (d *Directory) HeardOf(name media.ID) bool {
	return d.blackouts[name.Feed] != nil || slices.ContainsFunc(d.feeds[name.Feed], func(t *Take) bool {
		return (t.Take == name.Take || name.Take == 0 && (t.Kind == media.Replay || t.Removal == media.Kept)) && !d.Hides(t)
	})
}

// Name is a take's short name if that stands for it, and otherwise its full name.
func (d *Directory) Name(t *Take) string {
	if d.Find(t.Feed) == t {
		return t.Feed
	}
	return t.ID().String()
}

// Shown lists what a fan can pick: each camera's current take (see OrderCameras), and then the replays, the newest first.
// A replay's other angles come just before it, and are not shown without it.
func (d *Directory) Shown() []*Take {
	if d.shown == nil {
		d.shown = d.list(func(t *Take) bool { return !d.event.Follows(t.Description) })
	}
	return d.shown
}

// Earlier lists, as Shown does, the replays of earlier events.
func (d *Directory) Earlier() []*Take {
	return d.list(func(t *Take) bool { return t.IsAngle() || d.event.Follows(t.Description) })
}

func (d *Directory) list(wanted func(*Take) bool) []*Take {
	takes := slices.DeleteFunc(slices.Collect(maps.Values(d.kept)), func(t *Take) bool {
		return !wanted(t) || d.Hides(t) || t.broken || t.Kind == media.Live && d.Find(t.Feed) != t || d.repeats(t)
	})
	slices.SortFunc(takes, func(a, b *Take) int {
		if a.Kind != b.Kind || a.Kind == media.Live {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), d.compareCameras(a.Feed, b.Feed))
		}
		// A replay is pending while an origin is away, and its stamps may be low if the other has an empty disk.
		return cmp.Or(cmp.Compare(min(a.Claim, media.Rivalled), min(b.Claim, media.Rivalled)), b.Compare(a.Description))
	})
	return byPlay(takes)
}

// repeats tells whether a replay was made twice, and the other take is the one to show, or may have been withdrawn in its place.
// Its origin, which would hold it, may be away.
func (d *Directory) repeats(t *Take) bool {
	return slices.ContainsFunc(d.feeds[t.Feed], func(other *Take) bool {
		if other.Kind == media.Replay && other.Removal == media.Withdrawn && !other.IsDraft() && t.Try().MayBeWithdrawn() {
			return true
		}
		plays := !other.broken && !other.Broken
		return t.SameCut(other.Description) && (other.Removal == media.Withdrawn || plays && other.Outlasts(t.Description))
	})
}

// Live is the cameras' part of Shown. It takes no longer however many replays there are.
func (d *Directory) Live() (takes []*Take) {
	for _, feed := range d.cameras {
		if t := d.Find(feed); t != nil && t.Kind == media.Live {
			takes = append(takes, t)
		}
	}
	return takes
}

// byPlay moves each angle to its lead.
func byPlay(takes []*Take) []*Take {
	angles := map[media.ID][]*Take{}
	for _, t := range takes {
		if t.IsAngle() {
			angles[t.Shot.Lead] = append(angles[t.Shot.Lead], t)
		}
	}
	ordered := make([]*Take, 0, len(takes))
	for _, t := range takes {
		if !t.IsAngle() {
			others := angles[t.ID()]
			slices.SortFunc(others, func(a, b *Take) int { return cmp.Compare(a.Feed, b.Feed) })
			ordered = append(append(ordered, others...), t)
		}
	}
	return ordered
}

// Describe takes in an origin's description. It tells whether anything changed, and whether that origin's segments
// fit the take as it is known here.
func (d *Directory) Describe(now time.Time, origin string, desc media.Description) (changed, fits bool) {
	if desc.IsAngle() && d.withdrawn(desc.Shot.Lead) {
		desc = unproven(desc.ID())
	}
	if media.BlackedOut(desc, d.feeds[desc.Feed]) { // this origin has yet to hear of it
		return false, false
	}
	t, known := media.Resolve(d.feeds, desc.ID())
	if known && t.Removal == media.Expired && desc.Removal == media.Kept {
		// An origin that crashes may forget that a replay expired, and keep it. It does no harm if the replay is shown again.
		d.drop(desc.ID())
		known = false
	}
	if !known {
		t = &Take{Description: desc, offAir: desc.Kind == media.Live, origins: map[string]bool{}, callsBroken: map[string]bool{}}
		d.feeds[desc.Feed], d.kept[desc.ID()] = append(d.feeds[desc.Feed], t), t
	}
	if i, listed := slices.BinarySearch(d.cameras, desc.Feed); !listed && desc.Kind == media.Live {
		d.cameras = slices.Insert(d.cameras, i, desc.Feed)
	}
	t.callsBroken[origin], t.described = desc.Broken, true
	desc.Broken = t.calledBroken()
	changed = t.Merge(desc) || !known
	if changed {
		d.shown = nil
	}
	if t.Removal != media.Kept {
		delete(d.kept, t.ID())
		t.Entries, t.room, t.origins = nil, nil, nil
		d.State(t, desc.Proof)
		if desc.Removal == media.Withdrawn && len(desc.Proof) > 0 && !bytes.Equal(desc.Proof, t.Proof) { // as after a change of keys
			t.Kind, t.Proof, changed = desc.Kind, desc.Proof, true
		}
		if changed && t.Removal == media.Withdrawn {
			d.removeWith(t)
		}
		return changed, false
	}
	fits = t.SameMedia(desc)
	if fits {
		t.origins[origin], t.heard, t.Renditions, t.LayoutProof = true, now, desc.Renditions, desc.LayoutProof // signed with the origin's present key
		d.State(t, desc.Proof)
	}
	return changed, fits
}

func (d *Directory) withdrawn(id media.ID) bool {
	t, known := media.Resolve(d.feeds, id)
	return known && t.Removal == media.Withdrawn
}

// removeWith removes what goes with a withdrawal, and what its origin may not have known: a replay's angles, or the takes before a cutoff.
func (d *Directory) removeWith(withdrawn *Take) {
	after := media.AfterCutoffs(d.feeds[withdrawn.Feed])
	goes := func(t *Take) bool {
		return t.Shot.Lead == withdrawn.ID() || t.Feed == withdrawn.Feed && (t.IsCutOff(after) || media.BlackedOut(t.Description, d.feeds[t.Feed]))
	}
	d.noteMark(withdrawn)
	for _, id := range d.forget(goes) {
		d.unlisted[id.Feed] = true
	}
}

// unproven describes a replay that the link no longer serves, though no origin has signed its removal.
func unproven(id media.ID) media.Description {
	return media.Description{Feed: id.Feed, Take: id.Take, Kind: media.Replay, Removal: media.Expired}
}

// calledBroken tells whether an origin calls the replay broken, and none that this link can reach says otherwise. One that is cut off
// from the others keeps to its word, though another may have mended its copy since.
func (t *Take) calledBroken() bool {
	words := slices.Collect(maps.Values(t.callsBroken))
	return len(words) > 0 && !slices.Contains(words, false)
}

// Disconnected says that the connection to an origin has ended.
func (d *Directory) Disconnected(origin string) {
	for _, t := range d.kept {
		if !t.callsBroken[origin] {
			delete(t.callsBroken, origin)
		}
		if !t.Broken && t.calledBroken() {
			t.Broken, d.unlisted[t.Feed] = true, true
		}
	}
}

// Unlisted names the feeds whose place in the list for fans has changed since the last call, though no origin had news of them.
func (d *Directory) Unlisted() []string {
	defer clear(d.unlisted)
	return slices.Sorted(maps.Keys(d.unlisted))
}

// Announce takes in a seq, and tells whether the listing gained it. The first digests heard for a seq are the ones
// that hold.
func (d *Directory) Announce(now time.Time, a media.Announcement) bool {
	t := d.kept[a.ID]
	if t == nil || len(a.Sizes) == 0 || len(a.Digests) != len(a.Sizes) {
		return false
	}
	i, found := t.search(a.Seq)
	if t.broken || t.Kind == media.Live && len(d.feeds[t.Feed]) > 1 {
		d.shown = nil
	}
	if found {
		was := t.Entries[i]
		t.Entries[i], _ = was.Plus(a)
		if a.Parts() > was.Parts() {
			t.Entries[i].Born, t.heard = a.Born, now
		} else if a.Parts() == was.Parts() && a.Born.Before(was.Born) { // the origin that told first may have come to it late
			t.Entries[i].Born = a.Born
		}
		return false
	}
	t.insert(i, a)
	t.heard, t.broken = now, false
	if t.Kind == media.Live && len(t.Entries) > liveEntries {
		t.Entries = slices.Delete(t.Entries, 0, 1)
		return i > 0
	}
	return true
}

// Sweep follows an origin's whole list of takes, and forgets those that no origin has any more.
func (d *Directory) Sweep(origin string, has map[media.ID]bool) (gone []media.ID) {
	return d.forget(func(t *Take) bool {
		if !has[t.ID()] {
			delete(t.origins, origin)
		}
		return len(t.origins) == 0
	})
}

// Tidy forgets the live takes that have been replaced and abandoned. It also stops showing a replay whose making was
// abandoned, since a fan would be stuck at its first missing seq. What there is of it still plays by name.
func (d *Directory) Tidy(now time.Time) (gone []media.ID) {
	for _, t := range d.kept {
		d.checkAir(now, t)
		if !t.broken && len(t.Entries) < t.Length && now.Sub(t.heard) > media.Abandoned {
			t.broken, d.shown, d.unlisted[t.Feed] = true, nil, true
		}
	}
	return d.forget(func(t *Take) bool {
		return t.Kind == media.Live && now.Sub(t.heard) > t.lasts() && d.Find(t.Feed) != t
	})
}

func (d *Directory) forget(over func(*Take) bool) (gone []media.ID) {
	for id, t := range d.kept {
		if over(t) {
			gone = append(gone, id)
		}
	}
	for _, id := range gone {
		if t := d.kept[id]; t.Kind == media.Replay {
			// It may be safe on an origin that this link has not heard, so it keeps its name, as one that expired does.
			d.Describe(time.Time{}, "", unproven(id))
		} else {
			d.drop(id)
		}
	}
	return gone
}

func (d *Directory) drop(id media.ID) {
	delete(d.kept, id)
	d.shown, d.feeds[id.Feed] = nil, slices.DeleteFunc(d.feeds[id.Feed], func(t *Take) bool { return t.Take == id.Take })
	if len(d.feeds[id.Feed]) == 0 {
		delete(d.feeds, id.Feed)
		d.cameras = slices.DeleteFunc(d.cameras, func(feed string) bool { return feed == id.Feed })
	}
}

// Withdrawals lists the takes that operators have withdrawn, each with its proof. A link keeps them on its disk, and
// tells them to every origin, which may have been away at the time or have lost its disk since.
func (d *Directory) Withdrawals() (all []media.Description) {
	for _, takes := range d.feeds {
		for _, t := range takes {
			if t.Removal == media.Withdrawn {
				all = append(all, t.Description)
			}
		}
	}
	slices.SortFunc(all, media.Description.Compare)
	return all
}
