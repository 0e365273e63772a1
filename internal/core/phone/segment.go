package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// segment is one whose rung is settled.
type segment struct {
	Choice
	weight weight // the viewing's, when it was chosen
	parts  [media.Parts]part
}

// bytes is about how long some slices of the part at a position are.
func (s *segment) bytes(at media.Position, some media.Slices) int {
	return s.weight.bytes(s.bitrate, at.Index(), some)
}

// final tells whether the segment will never begin again, since even the lowest rung would take more bytes than going on.
func (s *segment) final(ladder plan.Ladder) bool {
	if ladder == nil {
		return false
	}
	lacking, _ := s.lacks(1)
	afresh, _ := (&segment{Choice: Choice{bitrate: ladder[0]}, weight: s.weight}).lacks(1)
	return lacking <= afresh
}

// lacks is about how many bytes are yet to come, and how long before the segment plays they must begin to, at some rate.
func (s *segment) lacks(kbps plan.Kbps) (bytes int, lead time.Duration) {
	return s.lacksAt(kbps, plan.FullSpeed, media.Parts)
}

// lacksAt is the same for the first few parts, at any speed. In slow motion the later parts have longer to come.
func (s *segment) lacksAt(kbps plan.Kbps, speed plan.Speed, parts media.Position) (bytes int, lead time.Duration) {
	for at := range parts {
		bytes += s.bytes(at, ^s.parts[at].Have)
		lead = max(lead, kbps.Time(bytes)+speed.Stretch(at.Until(0)))
	}
	return bytes, lead
}

// part is one that is being fetched. Each of its slices is in hand, or owed by some path, or yet to be dealt. One that has failed
// its check is taken from one path alone.
type part struct {
	media.Joiner
	owed        [mostSlots]media.Slices // by slot
	dealt, done time.Duration
}

// owedExcept is the slices that are owed by any path but the one in a slot.
func (p *part) owedExcept(slot int) (owed media.Slices) {
	for i := range p.owed {
		if i != slot {
			owed |= p.owed[i]
		}
	}
	return owed
}

// wants tells whether a piece from a path would add to the part.
func (p *part) wants(piece media.Piece, from *path) bool {
	return !p.Whole && (p.Doubted == nil || piece.Slices&^p.owed[from.slot] == 0)
}

// put keeps what is new of a piece, whoever owed it, and returns its length. Another path is let off once all that it owed of the
// part has come. To tell it at each piece would take more messages than a link allows.
func (p *part) put(h *media.Header, piece media.Piece, from *path, ps *paths) (kept int) {
	kept = p.Put(h, piece)
	for _, a := range ps.all {
		a.outdated = a.outdated || a != from && p.owed[a.slot] != 0 && p.owed[a.slot]&^p.Have == 0
		p.owed[a.slot] &^= p.Have
	}
	return kept
}
