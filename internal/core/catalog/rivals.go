package catalog

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
)

// An origin that is away may have given a short name to another replay than this one has, and an operator may mean either. So the
// claim of each replay that is not settled goes into the log, and edges tell of any two replays that they show under one name.
// While an origin is unheard, a short name that is not settled therefore has one of three outcomes:
//
//   - A rival is known, and nothing is withdrawn.
//   - The log has just been read and has none, and the replay is withdrawn.
//   - The log cannot be read. The replay is held, which takes it from fans and deletes nothing.

// claimAfter is far longer than origins that are in touch take to settle a name. So the log has few claims.
const claimAfter = 300 * time.Millisecond

// claim is the stored detail of an entry. It has enough of a replay to tell a twin from a rival.
type claim struct {
	Length   int           `json:"length"`
	Lead     string        `json:"lead,omitempty"`
	Key      string        `json:"key,omitempty"`
	From     media.Instant `json:"from,omitempty"`
	To       media.Instant `json:"to,omitempty"`
	Answered bool          `json:"answered,omitempty"`
}

func (k claim) try() media.Try {
	return media.Try{Key: k.Key, From: k.From, To: k.To, Answered: k.Answered}
}

func (t *take) isUnsettled() bool {
	return isReplay(t) && isKept(t) && t.Claim != media.Settled && !t.IsDraft()
}

func (t *take) claimEntry() originlog.Entry {
	try := t.Try()
	k := claim{Length: t.Length, Key: try.Key, From: try.From, To: try.To, Answered: try.Answered}
	if t.IsAngle() {
		k.Lead = t.Shot.Lead.String()
	}
	return entryOf(nameClaimed, t.ID(), k)
}

func (c *Catalog) logClaim(t *take) {
	if t.claimLogged = t.isUnsettled(); t.claimLogged {
		c.log.Add(t.claimEntry())
	}
}

// logOldClaims is for a peer that only seems to be in touch, or has been lost since.
func (c *Catalog) logOldClaims(now time.Time) {
	for _, t := range c.kept {
		if !t.claimLogged && now.Sub(t.active) >= claimAfter {
			c.logClaim(t)
		}
	}
}

// Claimed tells whether any origin will know of a replay's claim to its name. Its maker is answered after that, if a majority can be reached.
func (c *Catalog) Claimed(id media.ID) bool {
	t := c.find(id)
	return t == nil || !t.isUnsettled() || c.log.Confirmed(t.claimEntry())
}

func (c *Catalog) claimed(id media.ID, detail string) {
	var k claim
	if json.Unmarshal([]byte(detail), &k) != nil {
		return
	} else if c.claims[id.Feed] == nil {
		c.claims[id.Feed] = map[media.Take]claim{}
	}
	k.Answered = k.Answered || c.claims[id.Feed][id.Take].Answered
	c.claims[id.Feed][id.Take] = k
}

// isTwin tells whether a claim is for the same cut as a take.
func (c *Catalog) isTwin(k claim, t *take) bool {
	if lead, own := media.ParseID(k.Lead), c.leadOf(t); k.Lead != "" && own != nil {
		return lead == own.ID() || c.claims[lead.Feed][lead.Take].try().Same(own.Try())
	}
	return k.try().Same(t.Try())
}

// Rival takes in an edge's notice of a rival, which an origin has signed. It may have been made with no majority at hand.
func (c *Catalog) Rival(s *media.Statement) {
	told := slices.ContainsFunc(c.rivals[s.Feed], func(d media.Description) bool { return d.Take == s.Take })
	if !told && s.Kind == media.Replay && s.Removal == media.Kept && c.find(s.ID) == nil {
		c.rivals[s.Feed] = append(c.rivals[s.Feed], media.Description{Feed: s.Feed, Take: s.Take, Kind: media.Replay, Length: s.Front})
	}
}

// unknownRivals lists the replays that only the log or edges have told of, under the name of one that is kept here.
func (c *Catalog) unknownRivals(feed string) []media.Description {
	if len(ids(c.feeds[feed])) == 0 {
		return nil
	}
	all := slices.Clone(c.rivals[feed])
	for _, number := range slices.Sorted(maps.Keys(c.claims[feed])) {
		k := c.claims[feed][number]
		listed := slices.ContainsFunc(all, func(d media.Description) bool { return d.Take == number })
		if !listed && !slices.ContainsFunc(c.feeds[feed], func(t *take) bool { return c.isTwin(k, t) }) {
			all = append(all, media.Description{Feed: feed, Take: number, Kind: media.Replay, Length: k.Length})
		}
	}
	return slices.DeleteFunc(all, func(d media.Description) bool { return c.find(d.ID()) != nil })
}

// absentRivals is unknownRivals, while some disk may have them.
func (c *Catalog) absentRivals(feed string) []media.Description {
	if c.knowsEveryDisk() {
		return nil
	}
	return c.unknownRivals(feed)
}

func (c *Catalog) refuseForRival(rival media.ID) error {
	return refuse(ErrConflict, "nothing was withdrawn: an origin that is away has %v: use that full name, or one of %v", rival, ids(c.feeds[rival.Feed]))
}

// clearForAbsent comes before the withdrawal of a replay that is not known here. If that is a rival, the cuts of its name are other plays.
func (c *Catalog) clearForAbsent(id media.ID) {
	if slices.ContainsFunc(c.absentRivals(id.Feed), func(d media.Description) bool { return d.Take == id.Take }) {
		c.clearRivals(&take{Description: media.Description{Feed: id.Feed}})
	}
}

// RefreshClaims comes before a withdrawal, and tells whether that should wait for HasFreshClaims. unsure is for WithdrawUnsure.
func (c *Catalog) RefreshClaims(name media.ID, unsure bool) bool {
	t := c.meant(name)
	needed := t != nil && t.isUnsettled() && (unsure || name.Take == 0 && !c.knowsEveryDisk())
	if needed {
		c.log.Refresh()
	}
	return needed
}

// HasFreshClaims tells whether every claim is known that was confirmed before the last RefreshClaims.
func (c *Catalog) HasFreshClaims(now time.Time) bool { return c.log.Fresh(now) }

// WithdrawUnsure is Withdraw for a full name that its caller has found by a short one, without hearing every origin. It may come late, to
// the very origin that has the rival, and after the operator has looked at both and kept this one.
func (c *Catalog) WithdrawUnsure(now time.Time, id media.ID) ([]media.ID, error) {
	t := c.find(id)
	if t == nil {
		_, err := c.lookUpSaved(id)
		return nil, err
	}
	isRival := func(other *take) bool { return other != t && other.isUnsettled() && !t.SameCut(other.Description) }
	switch unknown := c.unknownRivals(id.Feed); {
	case isKept(t) && t.Hold == media.Cleared:
		return nil, refuseForFullName(t)
	case !t.isUnsettled():
	case c.held(t):
		return nil, nil
	case slices.ContainsFunc(c.feeds[id.Feed], isRival):
		return nil, refuse(ErrConflict, "nothing was withdrawn: rival replays are called %s: use a full name, one of %v", id.Feed, ids(c.feeds[id.Feed]))
	case len(unknown) > 0:
		return nil, c.refuseForRival(unknown[0].ID())
	case !c.log.Fresh(now):
		return nil, c.holdInstead(now, t)
	}
	return c.Withdraw(now, id)
}

func refuseForFullName(t *take) error {
	return refuse(ErrConflict, "nothing was withdrawn: an origin that is away may have another %s: use the full name %v", t.Feed, t.ID())
}

// holdInstead also withdraws a take of the name that nobody has made. Edges pass that on, and so any twin is held too (twins.go).
func (c *Catalog) holdInstead(now time.Time, t *take) error {
	if t.Hold == media.Cleared {
		return refuseForFullName(t)
	}
	c.learn(now, media.Description{Feed: t.Feed, Take: max(1, t.Take^media.MaxTake), Kind: media.Replay, Removal: media.Withdrawn})
	c.raise(t, media.Description{Hold: media.Held})
	c.tellAll()
	return nil
}
