package catalog

import (
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Phones believe of a take only what an origin has signed (media.Statement). A replay's statement, and a removed take's, goes
// with its description. A live take's goes with each announcement, and changes once a segment.
//
// A stolen link may hold any statement that was ever signed, so a new one must be later than all of those. The origins' time
// therefore runs with the monotonic clock, and is only ever put forward: to the wall clock, and to any statement that a peer or a
// link shows. Links keep the latest on their disks. Only a signed time counts, so no link can put it past what some origin has read.

const (
	// restateAfter is the age at which a replay's statement is signed anew, if it is to be told. A link that is told of a replay
	// thus has a later word than any expiry that this origin has forgotten or missed.
	restateAfter = 10 * time.Second
	// retellAfter is how far the time must be put forward for links to be told everything again.
	retellAfter = time.Second
)

// timeline turns readings of the monotonic clock into the origins' time.
type timeline struct {
	setTo media.Instant
	setAt time.Time
	now   time.Time // the last Tick, or setAt if that is later
}

func (l *timeline) at(t time.Time) media.Instant { return max(0, l.setTo.Add(t.Sub(l.setAt))) }

// Behind tells whether a statement is later than the origins' time here, which saves checking its signature if it is not.
func (c *Catalog) Behind(now time.Time, s *media.Statement) bool {
	return s != nil && min(s.AsOf, media.MostAsOf(now)) > c.time.at(now)
}

// Shown takes in a statement that an origin has signed, or nil.
func (c *Catalog) Shown(now time.Time, s *media.Statement) {
	if c.Behind(now, s) {
		c.putForward(now, min(s.AsOf, media.MostAsOf(now)))
	}
}

func (c *Catalog) putForward(now time.Time, to media.Instant) {
	was := c.time.at(now)
	if c.time.now = now; to > was {
		c.time.setTo, c.time.setAt = to, now
	}
	if to < was.Add(retellAfter) {
		return
	}
	for _, t := range c.kept {
		if isReplay(t) {
			c.postponeForEdges(t.Feed)
		}
	}
}

// stated is the last statement that was signed of a take.
type stated struct {
	*media.Statement
	signed []byte
}

// sign signs a statement, unless the last one says the same and is no earlier than some time.
func (c *Catalog) sign(t *take, s *media.Statement, since media.Instant) []byte {
	if last := t.stated.Statement; last != nil && last.AsOf >= since {
		then := *s
		if then.AsOf = last.AsOf; reflect.DeepEqual(&then, last) {
			return t.stated.signed
		}
	}
	if c.config.Sign != nil {
		t.stated = stated{s, c.config.Sign(s)}
	}
	return t.stated.signed
}

// prove brings up to date the statement that goes with a take's description.
func (c *Catalog) prove(t *take) {
	if isLive(t) && isKept(t) && !c.hidden(t) {
		t.Proof = nil
		return
	}
	s, since := c.forLinks(t).Statement(), media.Instant(0)
	if s.Removal != media.Withdrawn {
		s.AsOf = c.time.at(c.time.now)
		since = max(c.time.setTo, s.AsOf.Add(-restateAfter))
	}
	if last := t.stated.Statement; s.Removal == media.Expired && last != nil && last.Removal == media.Kept {
		s.AsOf = max(s.AsOf, last.AsOf+1)
	}
	t.Proof = c.sign(t, s, since)
}

// statement is the one that goes with a take's announcements.
func (c *Catalog) statement(t *take) []byte {
	if !isLive(t) || !isKept(t) {
		return nil
	}
	s := &media.Statement{ID: t.ID(), Kind: media.Live, AsOf: t.filmed, Order: t.Stamps.High, Front: t.front, Window: c.window(), Cadence: t.Cadence}
	if t.sets[t.front] != nil {
		s.Front++
	}
	if t.cramped {
		s.Window = min(s.Window, len(t.sets))
	}
	s.Hold(slices.DeleteFunc(t.seqs(), func(seq int) bool { return !c.offered(t.sets[seq]) }))
	return c.sign(t, s, s.AsOf.Add(-media.Restated)+1)
}

// offered tells whether a link can get a live seq here, or from a peer that is in touch.
func (c *Catalog) offered(s *set) bool {
	for i, p := range c.peers {
		if s.heldBy[i] == p.connection && (p.inTouch || p.listing) {
			return true
		}
	}
	return s.held()
}

// Filming lists the cameras' takes, for an attestation.
func (c *Catalog) Filming(now time.Time) (all []media.Filming) {
	for _, t := range c.kept {
		if !isLive(t) || !isKept(t) || c.hidden(t) {
			continue
		}
		_, newest := announced{t}.Candidacy()
		if newest.IsZero() {
			continue
		}
		all = append(all, media.Filming{ID: t.ID(), Seq: t.front + int(max(0, now.Sub(newest))/plan.SegmentTime), Named: c.hasName(t)})
	}
	return all
}

// Expired lists, for an attestation, those of some replays that have expired here. One that is not known may be held by a peer.
func (c *Catalog) Expired(replays []media.ID) (all []media.Filming) {
	for _, id := range replays {
		if t := c.find(id); t != nil && (t.Removal == media.Expired || c.barred(t)) {
			all = append(all, media.ExpiredLine(t.ID()))
		}
	}
	return all
}

// hasName tells whether links give a live take its feed's short name.
func (c *Catalog) hasName(t *take) bool {
	var rivals []announced
	for _, rival := range c.feeds[t.Feed] {
		rivals = append(rivals, announced{rival})
	}
	named, _ := media.Current(rivals)
	return named.take == t
}

// announced is a take as links know it. They give it the name with its first part, before any seq is whole.
type announced struct{ *take }

// Candidacy implements media.Candidate.
func (a announced) Candidacy() (*media.Description, time.Time) {
	if begun := a.begun[a.front]; begun.parts() > 0 && begun.Born.After(a.newest) {
		return &a.Description, begun.Born
	}
	return a.take.Candidacy()
}
