package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// These are the calls of encoders and operators. A camera's may be made once the catalog is Open, and all others once it
// is Informed.

const (
	maxLiveTakes = 256
	// maxLeap is how far a take on air may jump ahead. A mistyped seq would otherwise stay its newest.
	maxLeap = 1800
	// maxStamp is the highest stamp that an encoder can bring. One above it is mistyped, and counts as none. That leaves
	// room for later encoders, in numbers that any reader of JSON keeps exact.
	maxStamp = 1 << 52
)

// Declare makes a take known. Declaring it again changes nothing, but that a live take may bring a higher stamp, more dates and newer doubts.
//
// Origins do not save live takes, so the order of a camera's rival encoders would be lost when all origins restart. Each
// encoder therefore keeps the stamp that it was given, and brings it whenever it declares its take. One that brings none
// has just started, and is stamped above its rivals. The wall clock is only a floor, for rivals that are not known here yet.
//
// The angles of a play are declared together, and none is made known if any is refused.
func (c *Catalog) Declare(now time.Time, takes ...media.Description) error {
	takes = slices.Clone(takes)
	for i, d := range takes {
		if d.Kind == media.Live {
			c.coverNewcomer(now, d.Feed)
		}
		if d.Stamps.High > maxStamp {
			takes[i].Stamps.High = 0
		} else if d.Kind == media.Live && d.Stamps.High != 0 {
			takes[i].AfterCutoff = c.afterCutoffOf(d)
		}
	}
	for _, d := range slices.Backward(takes) { // the lead is last, and its refusal says the most
		if err := c.checkDeclaration(now, d); err != nil {
			return err
		}
	}
	for _, d := range takes {
		c.declare(now, d)
	}
	return nil
}

func (c *Catalog) checkDeclaration(now time.Time, d media.Description) error {
	// A camera has any number of takes, and a replay shares its name with nothing. Once it has gone, only the venue file can give that to a camera.
	rivals := c.feeds[d.Feed]
	rival := slices.IndexFunc(rivals, func(t *take) bool {
		if t.IsDraft() && (d.IsDraft() || !isKept(t) || t.abandoned(now)) { // of two drafts, the first to be finished has the name
			return false
		}
		return d.Kind == media.Replay || t.Kind == media.Replay && t.Claim != media.Rivalled && (isKept(t) || !c.config.Limits.HasCamera(d.Feed))
	})
	switch t := c.find(d.ID()); {
	case t != nil && (!isKept(t) || isReplay(t) && c.held(t) || c.ended(t) && d.AfterCutoff <= t.AfterCutoff), t == nil && d.Stamps.High != 0 && c.covered(d):
		return refuse(ErrRemoved, "%v has been withdrawn", d.ID())
	case t != nil && !t.SameMedia(d):
		return refuse(ErrConflict, "%v has other headers, or another length: declare a new take", d.ID())
	case t != nil:
	case rival >= 0:
		return refuse(ErrConflict, "the name %s is taken, by %v%s", d.Feed, rivals[rival].ID(), rivals[rival].summary())
	case d.Kind == media.Replay && !c.loaded && !slices.ContainsFunc(c.peers, (*peer).toldAll):
		return refuse(ErrUnread, "the name %s may be taken: this origin has yet to read its disk, and hears no other that has", d.Feed)
	case d.Kind == media.Replay && c.loaded && c.mayHide(d.Feed):
		return refuse(ErrConflict, "the name %s is taken, by a file that cannot be read", d.Feed)
	case d.Kind == media.Live && c.liveTakes() >= maxLiveTakes:
		return refuse(ErrConflict, "there are %d live feeds already: withdraw one", maxLiveTakes)
	}
	return nil
}

// summary lets an operator whose cut had no answer see whether a replay is that cut. It is empty for any other take.
func (t *take) summary() string {
	if t.Shot.Camera == "" {
		return ""
	}
	return fmt.Sprintf(", which was cut from %s at %v", t.Shot.Camera, media.InstantOf(t.Created))
}

func (c *Catalog) declare(now time.Time, d media.Description) {
	if t := c.find(d.ID()); t != nil {
		c.raise(t, media.Description{Stamps: d.Stamps, AfterCutoff: d.AfterCutoff, Dates: d.Dates, FinalAt: d.FinalAt, Doubts: d.Doubts})
		return
	}
	if d.Kind == media.Replay {
		stamp := max(c.clock+1, uint64(c.time.at(now)))
		d.Stamps, d.Event, d.Lineage = media.Stamps{Low: stamp, High: stamp}, c.event.Start(), c.lineage(d)
	} else if d.Stamps.High == 0 {
		c.stamp(&d, 0)
	}
	c.add(now, d)
}

// Description describes a take, by its short or its full name.
func (c *Catalog) Description(name media.ID) (media.Description, error) {
	t, err := c.lookUp(name)
	if err != nil {
		return media.Description{}, err
	}
	return t.Description, nil
}

// Admits tells whether a segment, or its first parts, may be published, and whether it is already, in a seq whose base is whole.
func (c *Catalog) Admits(now time.Time, segment *media.Segment) (published bool, err error) {
	ref, whole := segment.Parts[0].Ref, segment.Parts[len(segment.Parts)-1].Last()
	t, err := c.lookUp(ref.ID())
	if err != nil {
		return false, err
	}
	switch s := t.sets[ref.Seq]; {
	case t.otherLadder:
		return false, refuse(ErrConflict, "%v was saved with another ladder", t.ID())
	case !t.agrees(segment) || s != nil && whole && s.Whole().Has(ref.Track()) && s.Digests[ref.Track()] != segment.Digest:
		return false, refuse(ErrConflict, "%v is already published, with other bytes", ref)
	case isReplay(t) && !whole:
		return false, refuse(ErrInvalid, "%v is a replay, so all of a seq's parts must come at once", t.ID())
	case s != nil:
		return s.held() && s.state != unreadable && s.Count(ref.Track()) >= len(segment.Parts), nil
	case isReplay(t) && ref.Seq >= t.Length:
		return false, refuse(ErrConflict, "%v has %d segments, so no seq %d", t.ID(), t.Length, ref.Seq)
	case ref.Seq < t.floor:
		return false, refuse(ErrConflict, "%v has left the window: the take goes on at seq %d or later", ref, t.front+1)
	case isLive(t) && len(t.sets)+t.begun[t.front].parts() > 0 && ref.Seq > t.front+maxLeap && now.Sub(t.active) < media.OffAir:
		return false, refuse(ErrConflict, "%v is on air at seq %d, far from %d", t.ID(), t.front, ref.Seq)
	case isLive(t) && c.awaitsLaterEncoder(now, t):
		return false, refuse(ErrTooSoon, "a later encoder had %s when this origin stopped, and has %v to return", t.Feed, OffAirAfter)
	}
	return false, nil
}

// Saved tells whether a replay's description, and some of its seqs, are safely on the disk. After an error they are
// not, and there is no use in waiting.
func (c *Catalog) Saved(id media.ID, first, length int) (bool, error) {
	t, err := c.lookUp(id)
	if err != nil {
		return false, err
	}
	if !t.named || c.sync.err != nil {
		return false, cmp.Or(t.write.failure(), c.sync.failure())
	}
	done := true
	for seq := first; seq < first+length; seq++ {
		switch s := t.sets[seq]; {
		case !s.held() || s.state == unreadable:
			return false, refuse(ErrNotSaved, "%v/%d was lost before the disk took it, so it is not saved", id, seq)
		case s.state == inMemory && s.write.err != nil:
			return false, s.write.failure()
		case s.state == inMemory, s.unchecked:
			done = false
		}
	}
	return done, nil
}

// Name is the name that stands for a replay for ever: the short one if every origin has saved that the replay is
// settled, and otherwise the full one. Until final, an origin that is in touch has yet to answer, and the short name may still come.
func (c *Catalog) Name(id media.ID) (name media.ID, final bool, err error) {
	t, err := c.lookUp(id)
	switch {
	case err != nil:
		return id, true, err
	case c.held(t):
		return id, true, refuse(ErrRemoved, "%s has been withdrawn", id.Feed)
	case t.Claim == media.Settled && c.vouches(t) && !slices.ContainsFunc(t.savedBy, func(s saving) bool { return !s.settled }):
		return media.ID{Feed: id.Feed}, true, nil
	}
	return id, !c.inTouch() || t.Claim != media.Settled && media.Claims(c.feeds[id.Feed]) > 1, nil
}

// Withdraw removes a take for ever. A camera's short name removes all of its takes, and a lead takes its angles with it.
// It returns those that it removed, now or earlier, for Recorded. A full name may be of a replay that only an absent peer
// has, and that links still show. A short name may only hold its replay (rivals.go), and then removes none.
func (c *Catalog) Withdraw(now time.Time, name media.ID) ([]media.ID, error) {
	return c.withdraw(now, name, 0)
}

func (c *Catalog) withdraw(now time.Time, name media.ID, cutoff media.Take) (removed []media.ID, err error) {
	if !c.inTouch() || c.mayHide(name.Feed) {
		c.withdrawIfUnknown(now, name)
	}
	if owners := c.settledAs(name.Feed); name.Take == 0 && len(owners) > 1 {
		return nil, refuse(ErrConflict, "nothing was withdrawn: several replays were confirmed as %v: use a full name, one of %v", name, owners)
	}
	if rivals := c.absentRivals(name.Feed); name.Take == 0 && len(rivals) > 0 {
		return nil, c.refuseForRival(rivals[0].ID())
	}
	if t := c.meant(name); name.Take == 0 && t != nil && t.isUnsettled() && !c.knowsEveryDisk() && !c.log.Fresh(now) {
		return nil, c.holdInstead(now, t)
	}
	takes := slices.DeleteFunc(slices.Clone(c.feeds[name.Feed]), isCutoff)
	if t := c.meant(name); t != nil && (name.Take != 0 || t.Kind == media.Replay) {
		if takes = c.twinsOf(t); !t.Try().Exact() { // its twins are held
			takes = []*take{t}
		}
		c.clearRivals(t)
	} else if t != nil {
		takes = slices.DeleteFunc(takes, isReplay)
	} else if name.Take != 0 || slices.ContainsFunc(takes, isKept) || len(takes) == 0 && c.mayHide(name.Feed) {
		_, err := c.lookUpSaved(name)
		return nil, err
	} else if !slices.ContainsFunc(takes, ownsName) { // those that were removed earlier need not be the one that is meant
		return nil, refuse(ErrUnknown, "nothing was withdrawn: no feed %s is left here. %s", name, byFullName(name))
	}
	for _, t := range slices.Concat(takes, c.anglesOf(takes)) {
		c.raise(t, media.Description{Removal: media.Withdrawn})
		c.cutOffKey(now, t)
		removed = append(removed, t.ID())
	}
	if name.Take == 0 && slices.ContainsFunc(takes, isLive) {
		c.learn(now, media.Description{Feed: name.Feed, Take: cmp.Or(cutoff, c.unusedCutoff(now, name.Feed)), Kind: media.Cutoff, Removal: media.Withdrawn})
	}
	c.tellAll()
	return removed, nil
}

// WithdrawApart is Withdraw for a caller that has not heard some origin. It takes this one seconds to miss a peer.
func (c *Catalog) WithdrawApart(now time.Time, name media.ID) ([]media.ID, error) {
	c.withdrawIfUnknown(now, name)
	return c.Withdraw(now, name)
}

func (c *Catalog) withdrawIfUnknown(now time.Time, name media.ID) {
	if name.Take != 0 && c.find(name) == nil && !slices.ContainsFunc(c.feeds[name.Feed], isLive) {
		c.clearForAbsent(name)
		c.learn(now, media.Description{Feed: name.Feed, Take: name.Take, Kind: media.Replay, Removal: media.Withdrawn})
	}
}

// settledAs lists the kept replays that were settled under a name. After a restore there may be two, and an operator may mean either.
func (c *Catalog) settledAs(feed string) []media.ID {
	return ids(slices.DeleteFunc(slices.Clone(c.feeds[feed]), func(t *take) bool { return t.Claim != media.Settled }))
}

// ownsName tells whether a take's short name is known to be its own, whatever an origin that is away holds.
func ownsName(t *take) bool { return isLive(t) || t.Claim == media.Settled }

func byFullName(name media.ID) string {
	return fmt.Sprintf("If an origin that is away has a replay called %[1]s, give its full name: kestrel replay printed it, "+
		"and so does printf '%[1]s~%%012x' TAKE, with the take that any link lists at /v1/feeds?all", name.Feed)
}

// Doubt follows Withdraw. It says why the replay that was meant may still be on an origin that has not confirmed, and is
// empty if it cannot be.
func (c *Catalog) Doubt(name media.ID) string {
	switch {
	case name.Take == 0 && !slices.ContainsFunc(c.feeds[name.Feed], ownsName):
		return DoubtOfUnsettled(name.Feed)
	case name.Take != 0 && isReplay(c.find(name)) && c.find(name).Length == 0:
		return fmt.Sprintf("%v was not known here, so the name is unchecked: see that the replay has left the links' list", name)
	}
	return ""
}

// HeldAs lists the replays of a name that are held.
func (c *Catalog) HeldAs(feed string) []media.ID {
	return ids(slices.DeleteFunc(slices.Clone(c.feeds[feed]), func(t *take) bool { return !c.held(t) }))
}

// DoubtOfUnsettled is the Doubt of a short name that is not known to be one replay's alone.
func DoubtOfUnsettled(feed string) string {
	return fmt.Sprintf("the name %s is not known to be settled, so it may have been used twice. %s", feed, byFullName(media.ID{Feed: feed}))
}

// Recorded is Saved for a withdrawal or an edit.
func (c *Catalog) Recorded(takes []media.ID) (bool, error) {
	for _, t := range c.recordsOf(takes) {
		if t.write.due {
			return false, t.write.failure()
		}
	}
	return c.sync.err == nil, c.sync.failure()
}

// recordsOf lists some takes, and the cutoffs that go with them.
func (c *Catalog) recordsOf(takes []media.ID) (all []*take) {
	for _, id := range takes {
		cutoff, _ := c.find(id).KeyCutoff()
		for _, t := range slices.Concat(c.feeds[id.Feed], c.feeds[cutoff.Feed]) {
			if t.Take == id.Take || isCutoff(t) {
				all = append(all, t)
			}
		}
	}
	return all
}

// Status is what is here of one take.
type Status struct {
	media.Description
	// Current says that the feed's short name stands for it.
	Current bool
	// Earlier says that it is a replay of an earlier event.
	Earlier bool
	Seqs    []int
	// Saved says that it is a replay, and whole on the disk.
	Saved bool
	// Thin counts a replay's seqs that lack some of its rungs.
	Thin int
	// NotCurrent says that it is kept from edges, for the reason of ErrNotCurrent.
	NotCurrent bool
	// Newest is when a live take's newest part was published, by any origin. It is zero if there is none.
	Newest time.Time
	// Filmed is the position after a live take's newest part, which may be in a seq that is not yet whole.
	Filmed media.Position
	// Partial has the number of positions with video in each of a live take's seqs that ended short, or is unfinished.
	Partial map[int]int
	// Lost counts a live take's seqs that the window has passed before they came.
	Lost int
	// LostAt is when that last rose, and CountedAt when this origin began to count it, if it has.
	LostAt, CountedAt time.Time
	// SlowPercent is as in pace.Meter.Slow.
	SlowPercent int
	// BlackedOutFrom, unless nil, is the first position of a live take that only a cut which overrides blackouts may have.
	BlackedOutFrom *media.Position
}

// Status describes a take, by its short or its full name.
func (c *Catalog) Status(name media.ID) (Status, error) {
	t, err := c.lookUpSaved(name)
	if errors.Is(err, ErrUnknown) && name.Take == 0 && slices.ContainsFunc(c.feeds[name.Feed], isReplay) && media.Claims(c.feeds[name.Feed]) > 0 { // it went before its name was settled
		err = refuse(ErrRemoved, "%v has been withdrawn", name)
	}
	if err != nil {
		return Status{}, err
	}
	return c.status(t), nil
}

func (c *Catalog) status(t *take) Status {
	current := c.find(media.ID{Feed: t.Feed}) == t
	s := Status{Description: t.Description, Current: current, Earlier: c.event.Follows(t.Description), Saved: t.whole(), NotCurrent: c.mayBeWithdrawn(t)}
	if c.held(t) {
		s.Hold = media.Held
	}
	if s.Review == media.Unapproved && !c.unapproved(t) {
		s.Review = media.Approved
	}
	s.Seqs = t.heldSeqs()
	for _, seq := range s.Seqs {
		if isReplay(t) && t.Tracks(nil)&^t.sets[seq].Whole() != 0 {
			s.Thin++
		}
	}
	_, s.Newest = announced{t}.Candidacy()
	if isLive(t) {
		s.Partial, s.Lost, s.LostAt, s.CountedAt, s.SlowPercent = t.partial(), t.lost, t.lostAt, t.countedAt, t.pace.Slow()
		s.BlackedOutFrom = c.blackedOutFrom(t)
	}
	if begun := t.begun[t.front]; begun.parts() > 0 {
		s.Filmed = t.Cadence.Position(t.Cadence.At(t.front, begun.Parts()))
	} else if len(s.Seqs) > 0 {
		s.Filmed = media.PositionOf(slices.Max(s.Seqs)+1, 0)
	}
	return s
}

// Claimants lists what an operator may mean by a short name: a camera's current take, and every replay. Those that have been removed
// count only while the name stands for nothing.
func (c *Catalog) Claimants(feed string) (all []Status) {
	meant := c.meant(media.ID{Feed: feed})
	for _, t := range c.feeds[feed] {
		if t == meant || isReplay(t) && (isKept(t) && !t.IsDraft() || meant == nil) {
			all = append(all, c.status(t))
		}
	}
	for _, d := range c.absentRivals(feed) {
		all = append(all, Status{Description: d})
	}
	return all
}

// Statuses lists every replay, the oldest first, and each camera's current take.
func (c *Catalog) Statuses() (all []Status) {
	for _, t := range slices.SortedFunc(slices.Values(c.kept), byOrder) {
		if s := c.status(t); s.Current || t.Kind == media.Replay {
			all = append(all, s)
		}
	}
	return all
}

// Removed lists the replays that have been withdrawn, or have expired.
func (c *Catalog) Removed() (all []Status) {
	for _, takes := range c.feeds {
		for _, t := range takes {
			if isReplay(t) && !isKept(t) {
				all = append(all, Status{Description: t.Description})
			}
		}
	}
	return all
}
