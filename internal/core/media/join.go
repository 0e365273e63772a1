package media

// Joiner puts one segment together from runs of bytes.
//
// Invariants: a piece is written only from its start onwards and never past its end; once it is full, nothing more
// is written to it unless it fails its check; only pieces that match the manifest are ever in checked.
type Joiner struct {
	layout   Layout
	alloc    func(bytes int) []byte
	bytes    []byte    // nil until the first arrive, since most segments spend most of their time in a queue
	manifest *Manifest // nil until it has arrived; full pieces wait for it
	filled   Tally
	full     Pieces
	checked  Pieces
	digest   Digest // where the hash of the last piece ended
}

// NewJoiner joins a segment in room that it gets from alloc.
func NewJoiner(layout Layout, alloc func(bytes int) []byte) *Joiner {
	return &Joiner{layout: layout, alloc: alloc}
}

// Room is what alloc returned, and nil if it has not been called.
func (j *Joiner) Room() []byte { return j.bytes }

// Tally counts, for each piece, the bytes that came from one source.
type Tally [maxPieces]int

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
	if j.bytes == nil {
		j.bytes = j.alloc(int(j.layout))
	}
	end := min(offset+len(run), len(j.bytes))
	for i := offset / j.layout.PieceBytes(); i*j.layout.PieceBytes() < end; i++ {
		from, to := j.layout.Span(i)
		next := from + j.filled[i]
		if !allowed.Has(i) || next < offset || next >= min(to, end) {
			continue
		}
		n := copy(j.bytes[next:to], run[next-offset:])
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
		from, to := j.layout.Span(i)
		if reached := j.manifest.follow(i, j.bytes[from:to]); reached == j.manifest.end(i) {
			if j.checked |= 1 << i; to == int(j.layout) {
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
	return j.bytes, j.digest
}
