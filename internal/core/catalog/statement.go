package catalog

import (
	"reflect"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// Phones believe of a take only what an origin has signed (media.Statement). A replay's statement, and a removed take's, goes
// with its description. A live take's goes with each announcement, and changes once a segment.

// stated is the last statement that was signed of a take.
type stated struct {
	*media.Statement
	signed []byte
	order  uint64 // of a live take, which outlasts its removal
}

func (c *Catalog) sign(t *take, s *media.Statement) []byte {
	if c.config.Sign != nil && !reflect.DeepEqual(s, t.stated.Statement) {
		t.stated.Statement, t.stated.signed = s, c.config.Sign(s)
	}
	return t.stated.signed
}

// statement is the one that goes with a take's announcements.
func (c *Catalog) statement(t *take) []byte {
	if !isLive(t) || !isKept(t) {
		return nil
	}
	s := &media.Statement{ID: t.ID(), Kind: media.Live, Order: c.rank(t), Front: t.front}
	if t.sets[t.front] != nil {
		s.Front++
	}
	s.Hold(slices.DeleteFunc(t.seqs(), func(seq int) bool { return !c.offered(t.sets[seq]) }))
	return c.sign(t, s)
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

// rank is a live take's Order. That is its stamp, until the feed's name comes back to it from a later encoder that has gone
// silent: it then rises above that one's. Origins that have restarted know of no such rival, so the time at which the take was
// declared is a floor. So is the time of the restart, for a take that has the name and has been filmed since.
func (c *Catalog) rank(t *take) uint64 {
	t.stated.order = max(t.stated.order, t.Stamps.High, uint64(max(0, t.Created.UnixMilli())))
	if c.find(media.ID{Feed: t.Feed}) != t {
		return t.stated.order
	}
	if t.newest.After(c.started) {
		t.stated.order = max(t.stated.order, uint64(max(0, c.started.UnixMilli())))
	}
	for _, rival := range c.feeds[t.Feed] {
		if rival != t && !rival.newest.IsZero() {
			t.stated.order = max(t.stated.order, rival.stated.order+1)
		}
	}
	return t.stated.order
}
