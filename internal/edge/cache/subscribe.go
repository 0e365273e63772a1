package cache

import (
	"bytes"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// subscription hears one connection to an origin.
type subscription struct {
	cache  *Cache
	source *source
	// fits has the takes that the origin has described as this link knows them.
	fits map[media.ID]bool
}

func (s *subscription) Describe(d media.Description, _ bool) {
	c := s.cache
	changed, fits := c.describe(s.source.name, d)
	if s.fits[d.ID()] = fits; !fits {
		delete(s.fits, d.ID())
	}
	if changed {
		c.changed(d.Feed)
	}
}

// describe passes a new withdrawal on to the disk and to every origin, since one may be cut off from the others. So it does with rivals.
func (c *Cache) describe(origin string, d media.Description) (changed, fits bool) {
	defer c.lock()()
	changed, fits = c.core.Describe(time.Since(c.started), origin, d)
	if changed && d.Removal == media.Withdrawn {
		for _, origin := range c.origins() {
			origin.Send(&proto.Recall{Withdrawn: d})
		}
		c.files.withdrawals.Changed()
	} else if changed {
		for _, statement := range c.core.Rivals(d.Feed) {
			for _, origin := range c.origins() {
				origin.Send(&proto.Rival{Statement: statement})
			}
		}
	}
	return changed, fits
}

func (c *Cache) numbered() (cameras []*proto.Numbered) {
	defer c.lock()()
	for _, t := range c.core.Live() {
		cameras = append(cameras, &proto.Numbered{Statement: c.core.Statement(t.ID()), Numbering: t.Numbering, Proof: t.NumberingProof})
	}
	return cameras
}

func (c *Cache) rivals() [][]byte {
	defer c.lock()()
	return c.core.AllRivals()
}

func (s *subscription) Announce(a media.Announcement) {
	if c := s.cache; s.fits[a.ID] {
		c.update(func(now time.Duration) {
			if take := c.core.Take(a.ID); take != nil && take.Kind == media.Replay {
				c.replays.Add(a.Fingerprints)
			} else {
				c.live.Add(a.Fingerprints)
			}
			a.Fingerprints = nil
			c.core.Announced(now, time.Since(a.Born), s.source.name, a)
		})
		c.changed(a.Feed)
	}
}

// CaughtUp counts as heard even if it is not whole, since live video must not wait for an origin's disk.
func (s *subscription) CaughtUp(whole bool) {
	c := s.cache
	var gone []media.ID
	c.update(func(time.Duration) {
		if c.core.CaughtUp(); whole {
			gone, s.source.listed = c.core.Sweep(s.source.name, s.fits), true
		}
	})
	c.heard.Store(new(time.Now()))
	c.changed("")
	for _, id := range gone {
		c.changed(id.Feed)
	}
}

// withdrawalsFile keeps them on the link's disk. An origin that missed a withdrawal would otherwise show the
// replay again after a power cut, for as long as the origin that knows better stays down.
const withdrawalsFile = "withdrawals"

// Withdrawals lists the takes that operators have withdrawn, the oldest first.
func (c *Cache) Withdrawals() []media.Description {
	defer c.lock()()
	return c.core.Withdrawals()
}

// BlackedOut tells whether a camera is.
func (c *Cache) BlackedOut(camera string) bool {
	defer c.lock()()
	return c.core.BlackedOut(camera)
}

// reviewWithdrawals hides the replays for as long as the disk is unread and some origin has yet to tell what it holds. Those two
// may be all that know of a withdrawal.
func (c *Cache) reviewWithdrawals() {
	c.mu.Lock()
	listed := len(c.sources) > 0
	for place, s := range c.sources {
		listed = listed && (s.listed || !place.Origin)
	}
	c.knowsWithdrawals = c.knowsWithdrawals || listed || c.files.withdrawals.IsRead()
	changed := c.core.HideReplays(!c.knowsWithdrawals)
	c.mu.Unlock()
	if changed {
		c.changed("")
	}
}

// restoreWithdrawals takes what it can from a file that is damaged, since the origins tell all of it again.
func (c *Cache) restoreWithdrawals(file []byte) {
	_ = proto.ReadControl(bytes.NewReader(file), func(m proto.Message) error {
		if m, ok := m.(*proto.Recall); ok && m.Withdrawn.Proven(c.node.Keys.ManifestKeys()) {
			m.Withdrawn.Proof = bytes.Clone(m.Withdrawn.Proof) // the reader uses its frame again
			if changed, _ := c.describe("", m.Withdrawn); changed {
				c.changed(m.Withdrawn.Feed)
			}
		}
		return nil
	})
}

func (c *Cache) saveWithdrawals(path string) error {
	var file []byte
	for _, d := range c.Withdrawals() {
		file = proto.AppendFramed(file, &proto.Recall{Withdrawn: d})
	}
	return atomicfile.WriteDurably(path, file)
}
