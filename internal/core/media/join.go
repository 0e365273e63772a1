package media

import "github.com/kestrel-fabric/kestrel/internal/core/plan"

// Room holds the bytes of a segment that is being joined, and does all the work that takes time by the byte.
type Room interface {
	Put(offset int, run []byte)
	// Hash carries the segment's hash through piece i as it is here, from the manifest's seam before it.
	Hash(m *Manifest, i int) Seam
	Bytes() []byte
	// Free says that no segment will come of it.
	Free()
}

// Buffer is the plain Room. Its length is the segment's.
type Buffer []byte

// NewBuffer returns a Buffer for a segment of so many bytes.
func NewBuffer(bytes int) Room { return make(Buffer, bytes) }

// Put implements Room.
func (b Buffer) Put(offset int, run []byte) { copy(b[offset:], run) }

// Hash implements Room.
func (b Buffer) Hash(m *Manifest, i int) Seam {
	from, to := m.Layout().Span(i)
	return m.follow(i, b[from:to])
}

// Bytes implements Room.
func (b Buffer) Bytes() []byte { return b }

// Free implements Room.
func (Buffer) Free() {}

// Joiner puts one segment together from runs of bytes.
//
// A piece that is moved from one link to another may be finished by either, and if it is then bad, nothing shows which of
// them lied. But each link sends a piece from its start. So the link that is waited for writes over what is there, at its
// own pace, and any other can only add to the end. A bad piece is then either all one link's, or is cut back to the bytes
// of the link that is waited for, which goes on undisturbed.
//
// Invariants: a piece is written only from its start onwards and never past its end; once it is full, nothing more
// is written to it unless it fails its check; only pieces that match the manifest are ever in checked.
type Joiner struct {
	layout   Layout
	alloc    func(bytes int) Room
	room     Room      // nil until bytes arrive, since most segments spend most of their time in a queue
	manifest *Manifest // nil until it has arrived; full pieces wait for it
	pieces   [MaxPieces]progress
	full     Pieces
	checked  Pieces
	digest   Digest // where the hash of the last piece ended
}

// progress is how much of a piece has arrived.
type progress struct {
	filled, owned int // bytes from its start: all of them, and those that are the owner's
	owner         plan.LinkID
	furthest      plan.LinkID // brought the last byte
}

// NewJoiner joins a segment in room that it gets from alloc.
func NewJoiner(layout Layout, alloc func(bytes int) Room) *Joiner {
	return &Joiner{layout: layout, alloc: alloc}
}

// Abandon gives back the room of a segment that will not be finished.
func (j *Joiner) Abandon() {
	if j.room != nil {
		j.room.Free()
	}
}

// Write takes from a link's run of bytes those that continue one of the allowed pieces. The link is waited for in the
// awaited ones. It returns how many of the bytes were new.
func (j *Joiner) Write(link plan.LinkID, offset int, run []byte, allowed, awaited Pieces) (taken int) {
	if j.room == nil {
		j.room = j.alloc(int(j.layout))
	}
	end := min(offset+len(run), int(j.layout))
	for i := offset / j.layout.PieceBytes(); i*j.layout.PieceBytes() < end; i++ {
		if !allowed.Has(i) || j.full.Has(i) {
			continue
		}
		p := &j.pieces[i]
		from, to := j.layout.Span(i)
		if link != p.owner && from >= offset && (p.filled == 0 || awaited.Has(i)) {
			p.owner, p.owned = link, 0
		}
		next, stop := from+p.filled, min(to, end)
		if link == p.owner {
			next = from + p.owned
		}
		if next < offset || next >= stop {
			continue
		}
		j.room.Put(next, run[next-offset:stop-offset])
		if link == p.owner {
			p.owned = stop - from
		}
		if more := stop - from - p.filled; more > 0 {
			p.filled, p.furthest, taken = stop-from, link, taken+more
		}
		if stop == to {
			j.full |= 1 << i
		}
	}
	return taken
}

// Describe gives the joiner its manifest, which must be for a segment of its length.
func (j *Joiner) Describe(m *Manifest) { j.manifest = m }

// Described tells whether the manifest has arrived.
func (j *Joiner) Described() bool { return j.manifest != nil }

// Check checks the full pieces that have not been checked, and returns those that failed. The caller rejects them.
func (j *Joiner) Check() (bad Pieces) {
	for rest := j.full &^ j.checked; rest != 0 && j.manifest != nil; rest &= rest - 1 {
		i := rest.First()
		if reached := j.room.Hash(j.manifest, i); reached == j.manifest.End(i) {
			if j.checked |= 1 << i; i == j.layout.Count()-1 {
				j.digest = Digest(reached)
			}
		} else {
			bad |= 1 << i
		}
	}
	return bad
}

// Reject throws away what cannot be trusted of a bad piece, and returns its length. If that is the whole piece as one
// link sent it, it names that link.
func (j *Joiner) Reject(i int) (bytes int, liar plan.LinkID, named bool) {
	p := &j.pieces[i]
	if named = p.owned == p.filled; named {
		p.owned = 0
	}
	bytes, p.filled, p.furthest = p.filled-p.owned, p.owned, p.owner
	j.full &^= 1 << i
	return bytes, p.owner, named
}

// Holds is the number of bytes that have arrived of the given pieces.
func (j *Joiner) Holds(pieces Pieces) (bytes int) {
	for ; pieces != 0; pieces &= pieces - 1 {
		bytes += j.pieces[pieces.First()].filled
	}
	return bytes
}

// From is the pieces in which a link has got furthest. It has sent all that has arrived of them.
func (j *Joiner) From(link plan.LinkID) (pieces Pieces) {
	for i, p := range j.pieces {
		if p.filled > 0 && p.furthest == link {
			pieces |= 1 << i
		}
	}
	return pieces
}

// Full is the pieces whose bytes have all arrived.
func (j *Joiner) Full() Pieces { return j.full }

// Checked is the pieces that have been accepted.
func (j *Joiner) Checked() Pieces { return j.checked }

// Whole returns the segment and the digest of its joined bytes once every piece has been accepted, and nil until then.
// Each piece's hash began where that of the piece before it ended, so together they are the segment's.
func (j *Joiner) Whole() ([]byte, Digest) {
	if j.checked != j.layout.All() {
		return nil, Digest{}
	}
	return j.room.Bytes(), j.digest
}
