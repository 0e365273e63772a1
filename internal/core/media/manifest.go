package media

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Digest is the SHA-256 of a whole segment.
type Digest [sha256.Size]byte

// Manifest is what an origin vouches for about one segment.
type Manifest struct {
	Ref Ref
	// Length is the take's number of segments, and 0 if it is live.
	Length int
	// Date is when the origin took in a live segment, in milliseconds since 1970 by its wall clock, and 0 for all else.
	// Clocks can be wrong, so it only helps a phone to choose between links that list different takes.
	Date   int64
	Bytes  int
	Digest Digest
	// Seams has one fewer than there are pieces: seam i lies after piece i.
	Seams []Seam
}

// Describe computes a segment's manifest, but for its Length and Date.
func Describe(ref Ref, bytes []byte) Manifest {
	m := Manifest{Ref: ref, Bytes: len(bytes), Seams: make([]Seam, max(0, Layout(len(bytes)).Count()-1))}
	h := sha256.New()
	for i := range m.Layout().Count() {
		from, to := m.Layout().Span(i)
		if h.Write(bytes[from:to]); i < len(m.Seams) {
			m.Seams[i] = seamOf(h)
		}
	}
	h.Sum(m.Digest[:0])
	return m
}

// Layout is how the segment falls into pieces.
func (m *Manifest) Layout() Layout { return Layout(m.Bytes) }

// Matches tells whether bytes are the whole segment.
func (m *Manifest) Matches(bytes []byte) bool {
	return len(bytes) == m.Bytes && sha256.Sum256(bytes) == m.Digest
}

// End is where piece i must lead: the seam after it, or for the last piece the digest.
func (m *Manifest) End(i int) Seam {
	if i == len(m.Seams) {
		return Seam(m.Digest)
	}
	return m.Seams[i]
}

// follow carries the segment's hash through the bytes of piece i, from the seam before it.
func (m *Manifest) follow(i int, bytes []byte) Seam {
	h := sha256.New()
	if i > 0 {
		m.Seams[i-1].resume(h, i*m.Layout().PieceBytes())
	}
	if h.Write(bytes); i == len(m.Seams) {
		return Seam(h.Sum(nil))
	}
	return seamOf(h)
}

// A signed manifest is, in big-endian order: the format (1 byte), seq (8), rung (1), bytes (4), take (8), length (4), date (8),
// digest (32), each seam (32), the feed's name, and the Ed25519 signature of all of that (64).
const (
	manifestFormat = 4
	headerBytes    = 1 + 8 + 1 + 4 + 8 + 4 + 8 + sha256.Size
	// MaxSignedBytes is more than any signed manifest takes.
	MaxSignedBytes = 2048
)

// Sign encodes and signs the manifest. The same manifest and key always give the same bytes.
func (m *Manifest) Sign(key ed25519.PrivateKey) []byte {
	b := binary.BigEndian.AppendUint64([]byte{manifestFormat}, uint64(m.Ref.Seq))
	b = binary.BigEndian.AppendUint32(append(b, byte(m.Ref.Rung)), uint32(m.Bytes))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(m.Ref.Take)), uint32(m.Length))
	b = append(binary.BigEndian.AppendUint64(b, uint64(m.Date)), m.Digest[:]...)
	for _, seam := range m.Seams {
		b = append(b, seam[:]...)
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
		Ref:    Ref{Take: Take(binary.BigEndian.Uint64(b[14:])), Seq: int(binary.BigEndian.Uint64(b[1:])), Rung: plan.Rung(b[9])},
		Bytes:  int(binary.BigEndian.Uint32(b[10:])),
		Length: int(binary.BigEndian.Uint32(b[22:])),
		Date:   int64(binary.BigEndian.Uint64(b[26:])),
		Digest: Digest(b[34:]),
	}
	b = b[headerBytes:]
	if m.Ref.Seq < 0 || m.Bytes <= 0 || m.Bytes > MaxBytes || len(b) < (m.Layout().Count()-1)*len(Seam{}) {
		return Manifest{}, ErrMalformed
	}
	m.Seams = make([]Seam, m.Layout().Count()-1)
	for i := range m.Seams {
		b = b[copy(m.Seams[i][:], b):]
	}
	m.Ref.Feed = string(b)
	return m, nil
}

// Want says which segment to fetch from another node.
type Want struct {
	Ref Ref
	// Bytes and Digest are as an origin announced them. If none has, Bytes is a guess and Digest is zero.
	Bytes  int
	Digest Digest
}

// Want is one rung of an announced seq.
func (a Announcement) Want(rung plan.Rung) Want {
	return Want{a.Ref(a.Seq, rung), a.Sizes[rung], a.Digests[rung]}
}

// Fits tells whether a manifest is that of the segment.
func (w Want) Fits(m *Manifest) bool {
	return m.Ref == w.Ref && (w.Digest == Digest{} || m.Digest == w.Digest)
}
