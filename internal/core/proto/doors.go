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

// MaxRevocations is the most that stand at once.
const MaxRevocations = 5000

// Revocations is all that stand. A controller sends it to an edge that joins, and to all edges at each change.
type Revocations struct {
	// Version is higher in a later list.
	Version int64        `json:"version"`
	List    []Revocation `json:"list"`
}

// Revocation ends a viewer's tickets, but for those that were issued after it.
type Revocation struct {
	Viewer plan.ViewerID `json:"viewer,string"`
	// At is in Unix seconds.
	At int64 `json:"at"`
}

func (*Revocations) kind() byte { return 58 }
func (m *Revocations) code(c *coder) {
	upTo(c, &m.Version, maxDateMs)
	list(c, &m.List, MaxRevocations, func(c *coder, r *Revocation) {
		upTo(c, &r.Viewer, math.MaxUint64)
		upTo(c, &r.At, maxDateMs)
	})
}
