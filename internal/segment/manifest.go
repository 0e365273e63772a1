package segment

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/plan"
)

// Digest is the SHA-256 of a whole segment.
type Digest [sha256.Size]byte

// PieceDigest is the first half of the SHA-256 of a segment's digest, a piece's index and the piece's bytes. It
// binds the piece to its segment and its place, so pieces of two rungs cannot meet.
type PieceDigest [16]byte

// Manifest is what an origin vouches for about one segment.
type Manifest struct {
	Ref    Ref
	Bytes  int
	Digest Digest
	Pieces []PieceDigest
}

// Describe computes a segment's manifest.
func Describe(ref Ref, bytes []byte) Manifest {
	m := Manifest{Ref: ref, Bytes: len(bytes), Digest: sha256.Sum256(bytes)}
	for i := range m.Cut().Count() {
		from, to := m.Cut().Span(i)
		m.Pieces = append(m.Pieces, m.digestPiece(i, bytes[from:to]))
	}
	return m
}

// Cut is how the segment falls into pieces.
func (m *Manifest) Cut() Cut { return Cut(m.Bytes) }

// Matches tells whether bytes are the whole segment.
func (m *Manifest) Matches(bytes []byte) bool {
	return len(bytes) == m.Bytes && sha256.Sum256(bytes) == m.Digest
}

// MatchesPiece tells whether bytes are piece i.
func (m *Manifest) MatchesPiece(i int, bytes []byte) bool {
	return m.digestPiece(i, bytes) == m.Pieces[i]
}

func (m *Manifest) digestPiece(i int, bytes []byte) PieceDigest {
	h := sha256.New()
	h.Write(m.Digest[:])
	h.Write([]byte{byte(i)})
	h.Write(bytes)
	var sum Digest
	return PieceDigest(h.Sum(sum[:0]))
}

// A signed manifest is, in big-endian order: the format (1 byte), seq (8), rung (1), length (4), digest (32), each
// piece's digest (16), the feed's name, and the Ed25519 signature of all of that (64).
const (
	manifestFormat = 1
	headerBytes    = 1 + 8 + 1 + 4 + sha256.Size
)

// Sign encodes and signs the manifest. The same manifest and key always give the same bytes.
func (m *Manifest) Sign(key ed25519.PrivateKey) []byte {
	b := binary.BigEndian.AppendUint64([]byte{manifestFormat}, uint64(m.Ref.Seq))
	b = binary.BigEndian.AppendUint32(append(b, byte(m.Ref.Rung)), uint32(m.Bytes))
	b = append(b, m.Digest[:]...)
	for _, piece := range m.Pieces {
		b = append(b, piece[:]...)
	}
	b = append(b, m.Ref.Feed...)
	return append(b, ed25519.Sign(key, b)...)
}

// The ways in which Open fails.
var (
	ErrMalformed = errors.New("malformed manifest")
	ErrSignature = errors.New("the manifest is not signed by an origin")
)

// Open decodes a manifest that one of keys has signed.
func Open(signed []byte, keys []ed25519.PublicKey) (Manifest, error) {
	if len(signed) < headerBytes+ed25519.SignatureSize || signed[0] != manifestFormat {
		return Manifest{}, ErrMalformed
	}
	b, signature := signed[:len(signed)-ed25519.SignatureSize], signed[len(signed)-ed25519.SignatureSize:]
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, b, signature) }) {
		return Manifest{}, ErrSignature
	}
	m := Manifest{
		Ref:    Ref{Seq: int(binary.BigEndian.Uint64(b[1:])), Rung: plan.Rung(b[9])},
		Bytes:  int(binary.BigEndian.Uint32(b[10:])),
		Digest: Digest(b[14:]),
	}
	b = b[headerBytes:]
	if m.Ref.Seq < 0 || m.Bytes <= 0 || m.Bytes > MaxBytes || len(b) < m.Cut().Count()*len(PieceDigest{}) {
		return Manifest{}, ErrMalformed
	}
	m.Pieces = make([]PieceDigest, m.Cut().Count())
	for i := range m.Pieces {
		b = b[copy(m.Pieces[i][:], b):]
	}
	m.Ref.Feed = string(b)
	return m, nil
}
