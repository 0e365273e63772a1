package media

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
// Invariants: a piece is written only from its start onwards and never past its end; once it is full, nothing more
// is written to it unless it fails its check; only pieces that match the manifest are ever in checked.
type Joiner struct {
	layout   Layout
	alloc    func(bytes int) Room
	room     Room      // nil until bytes arrive, since most segments spend most of their time in a queue
	manifest *Manifest // nil until it has arrived; full pieces wait for it
	filled   Tally
	full     Pieces
	checked  Pieces
	digest   Digest // where the hash of the last piece ended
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

// Tally counts, for each piece, the bytes that came from one source.
type Tally [MaxPieces]int

// Pieces is those to which the source has added anything.
func (t *Tally) Pieces() (p Pieces) {
	for i, bytes := range t {
		if bytes > 0 {
			p |= 1 << i
		}
	}
	return p
}

// Bytes is the source's part of the given pieces.
func (t *Tally) Bytes(pieces Pieces) (bytes int) {
	for ; pieces != 0; pieces &= pieces - 1 {
		bytes += t[pieces.First()]
	}
	return bytes
}

// Forget clears the given pieces.
func (t *Tally) Forget(pieces Pieces) {
	for ; pieces != 0; pieces &= pieces - 1 {
		t[pieces.First()] = 0
	}
}

// Write takes from a run of bytes those that continue one of the allowed pieces, and adds them to their source's
// tally. It returns how many it took.
func (j *Joiner) Write(offset int, run []byte, allowed Pieces, source *Tally) (taken int) {
	if j.room == nil {
		j.room = j.alloc(int(j.layout))
	}
	end := min(offset+len(run), int(j.layout))
	for i := offset / j.layout.PieceBytes(); i*j.layout.PieceBytes() < end; i++ {
		from, to := j.layout.Span(i)
		next := from + j.filled[i]
		if !allowed.Has(i) || next < offset || next >= min(to, end) {
			continue
		}
		n := min(to, end) - next
		j.room.Put(next, run[next-offset:][:n])
		j.filled[i] += n
		source[i] += n
		taken += n
		if next+n == to {
			j.full |= 1 << i
		}
	}
	return taken
}

// Describe gives the joiner its manifest, which must be for a segment of its length.
func (j *Joiner) Describe(m *Manifest) { j.manifest = m }

// Described tells whether the manifest has arrived.
func (j *Joiner) Described() bool { return j.manifest != nil }

// Check checks the full pieces that have not been checked, and returns those that failed. The caller drops them.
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

// Drop forgets what has arrived of the given pieces, unless they have passed their check, and returns its length.
func (j *Joiner) Drop(pieces Pieces) (bytes int) {
	pieces &^= j.checked
	bytes = j.Holds(pieces)
	j.full &^= pieces
	j.filled.Forget(pieces)
	return bytes
}

// Holds is the number of bytes that have arrived of the given pieces.
func (j *Joiner) Holds(pieces Pieces) int { return j.filled.Bytes(pieces) }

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
