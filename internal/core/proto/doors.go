package proto

import (
	"crypto/sha256"
	"fmt"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// With open doors each edge makes tickets. It must not have the seal key, or be able to name another's viewer. So it has a range of
// viewers of its own, and a seal key that gives the secrets of those alone.

// walkIns is the top 16 bits of those viewers. The next 16 are the edge.
const walkIns = 0x7fff

// WalkIn is one of an edge's viewers.
func WalkIn(edge plan.EdgeID, number uint32) plan.ViewerID {
	return walkIns<<48 | plan.ViewerID(edge)<<32 | plan.ViewerID(number)
}

// DoorOf is the edge in whose range a viewer is, if any.
func DoorOf(viewer plan.ViewerID) (plan.EdgeID, bool) {
	return plan.EdgeID(viewer >> 32 & math.MaxUint16), viewer>>48 == walkIns
}

// DoorSealKey is an edge's own seal key.
func DoorSealKey(sealKey string, edge plan.EdgeID) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%s door %d", sealKey, edge)))
}

func init() { register[Revocations]() }

// MaxRevocations is the most that an operator can make stand at once. A join of several copies may have more.
const MaxRevocations = 5000

// Revocations is all that stand. A controller sends it to an edge that joins, and to all edges at each change.
type Revocations struct {
	// Version is higher in a later list of one store's history. Epoch is the leader's when the list was last changed.
	Version int64        `json:"version"`
	Epoch   plan.Epoch   `json:"epoch,omitempty"`
	List    []Revocation `json:"list"`
	// Unstored is what the controller has taken since, with no majority. Nothing orders those, so they raise no version, and an edge adds
	// them to the list that it has. The last Fresh of them were made since the last list on this connection.
	Unstored []Revocation `json:"-"`
	Fresh    int          `json:"-"`
}

// Following is the message for a connection whose last was told, or nil.
func (m Revocations) Following(told *Revocations) *Revocations {
	if m.Fresh = len(m.Unstored); told != nil && !m.Supersedes(told) {
		m.Fresh -= len(told.Unstored)
	}
	return &m
}

// Supersedes tells whether the list takes the place of another. A store that has been lost may use versions again, but its epochs climb
// above those that the edges know.
func (m *Revocations) Supersedes(o *Revocations) bool {
	return m.Version > o.Version || m.Epoch > o.Epoch
}

// Revocation ends a viewer's tickets.
type Revocation struct {
	Viewer plan.ViewerID `json:"viewer,string"`
	// At is when it was made, in Unix seconds.
	At int64 `json:"at"`
	// UntilUndone is false if a release before v0.6.0 made it. It then spares the tickets that were issued after At.
	UntilUndone bool `json:"until_undone,omitempty"`
}

func (*Revocations) kind() byte { return 58 }
func (m *Revocations) code(c *coder) {
	upTo(c, &m.Version, maxDateMs)
	upTo(c, &m.Epoch, math.MaxUint64)
	for _, items := range []*[]Revocation{&m.List, &m.Unstored} {
		list(c, items, 10*MaxRevocations, func(c *coder, r *Revocation) {
			upTo(c, &r.Viewer, math.MaxUint64)
			upTo(c, &r.At, maxDateMs)
			flag(c, &r.UntilUndone)
		})
	}
	upTo(c, &m.Fresh, 10*MaxRevocations)
}
