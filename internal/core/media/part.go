package media

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/bits"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A segment is filmed, signed, sent and played in parts. The first has the key frame, so playing can begin only there.

const (
	// Parts is the number of parts in every segment. One that ends short is filled up with parts that have no bytes.
	Parts = 10
	// PartTime is how long a part plays at normal speed.
	PartTime = plan.SegmentTime / Parts
	// PartAlign divides the length of every part that has bytes after it, so that each part starts at a Seam.
	PartAlign = sha256.BlockSize
)

// Position counts a take's parts, from the first of seq 0.
type Position int64

// PositionOf is the position of one part of a segment.
func PositionOf(seq, index int) Position { return Position(seq)*Parts + Position(index) }

// Seq is the segment that the position is in.
func (p Position) Seq() int { return int(p / Parts) }

// Index is its place in that segment.
func (p Position) Index() int { return int(p % Parts) }

// Until is the playing time from p to another position.
func (p Position) Until(other Position) time.Duration { return time.Duration(other-p) * PartTime }

// Slices is a set of a part's slices. Every part has SlicesPerPart of them, as near equal as can be, so a phone can share
// a part out among its links before anyone knows how long it will be.
type Slices uint32

const (
	// SlicesPerPart is the number of bits in Slices.
	SlicesPerPart = 32
	// AllSlices is a whole part.
	AllSlices Slices = 1<<SlicesPerPart - 1
)

// Len counts the slices.
func (s Slices) Len() int { return bits.OnesCount32(uint32(s)) }

// Head is the set's lowest n slices.
func (s Slices) Head(n int) Slices {
	rest := s
	for ; n > 0 && rest != 0; n-- {
		rest &= rest - 1
	}
	return s &^ rest
}

// Run is the set's lowest slice, and all that follow it without a gap.
func (s Slices) Run() Slices { return s &^ (s + s&-s) }

// Span is where a run of slices starts and ends in a part of so many bytes.
func (s Slices) Span(partBytes int) (from, to int) {
	first := bits.TrailingZeros32(uint32(s))
	return partBytes * first / SlicesPerPart, partBytes * (first + s.Len()) / SlicesPerPart
}

// UsualBytes is about how long some slices of a part are at a bitrate. A key frame makes the first part twice as long as the others.
func UsualBytes(bitrate plan.Kbps, index int, some Slices) int {
	bytes := bitrate.Bytes(plan.SegmentTime) / (Parts + 1) * some.Len() / SlicesPerPart
	if index == 0 {
		return 2 * bytes
	}
	return bytes
}

// Header is what an origin signs of one part. It is all that it takes to check that part.
type Header struct {
	Ref   Ref
	Index int
	// Length is the take's number of segments, and 0 if it is live.
	Length int
	// The part is Bytes long, and starts Offset bytes into its segment.
	Offset, Bytes int
	// Start is the state of the segment's hash at Offset, and Digest is the SHA-256 of the segment up to the part's end.
	// So checking every part hashes each byte once, and the last part's Digest is the whole segment's.
	Start  Seam
	Digest Digest
}

// Position is where the part is in its take.
func (h *Header) Position() Position { return PositionOf(h.Ref.Seq, h.Index) }

// Matches tells whether some runs of bytes, one after the other, are the part.
func (h *Header) Matches(runs [][]byte) bool {
	sum, length := sha256.New(), 0
	if h.Offset > 0 {
		h.Start.resume(sum, h.Offset)
	}
	for _, run := range runs {
		sum.Write(run)
		length += len(run)
	}
	return length == h.Bytes && (length == 0 || Digest(sum.Sum(nil)) == h.Digest)
}

// Part is a part's bytes with the header that they were checked against. Neither is ever changed.
type Part struct {
	Header
	Signed []byte // the header as an origin encoded and signed it
	Video  []byte
}

// Describer makes the headers of one segment's parts, in order.
type Describer struct {
	next Header
	sum  hash.Hash
}

// NewDescriber starts a segment of a take that has length segments, or 0 if it is live.
func NewDescriber(ref Ref, length int) *Describer {
	return &Describer{Header{Ref: ref, Length: length}, sha256.New()}
}

// Next describes the next part.
func (d *Describer) Next(video []byte) Header {
	h := d.next
	h.Bytes, h.Start = len(video), seamOf(d.sum)
	d.sum.Write(video)
	d.sum.Sum(h.Digest[:0])
	d.next.Index, d.next.Offset = h.Index+1, h.Offset+h.Bytes
	return h
}

// A signed header is its format (1 byte), the numbers of Header.numbers as varints, Start (32), Digest (32), the feed's
// name, and the Ed25519 signature of all of that (64).
const headerFormat = 5

func (h *Header) numbers() [7]uint64 {
	return [...]uint64{uint64(h.Ref.Take), uint64(h.Ref.Seq), uint64(h.Ref.Rung), uint64(h.Index), uint64(h.Length), uint64(h.Offset), uint64(h.Bytes)}
}

// Sign encodes and signs the header. The same header and key always give the same bytes.
func (h *Header) Sign(key ed25519.PrivateKey) []byte {
	b := []byte{headerFormat}
	for _, n := range h.numbers() {
		b = binary.AppendUvarint(b, n)
	}
	b = slices.Concat(b, h.Start[:], h.Digest[:], []byte(h.Ref.Feed))
	return append(b, ed25519.Sign(key, b)...)
}

// OpenHeader decodes a header that one of keys has signed.
func OpenHeader(signed []byte, keys []ed25519.PublicKey) (*Header, error) {
	b, err := verified(signed, headerFormat, keys)
	if err != nil {
		return nil, err
	}
	return decodeHeader(b)
}

// ReadHeader decodes a header without checking its signature, so that one which is not wanted costs no check.
func ReadHeader(signed []byte) (*Header, error) {
	if len(signed) <= ed25519.SignatureSize || signed[0] != headerFormat {
		return nil, ErrMalformed
	}
	return decodeHeader(signed[:len(signed)-ed25519.SignatureSize])
}

func decodeHeader(b []byte) (_ *Header, err error) {
	b = b[1:]
	wide := func(most uint64) uint64 {
		n, length := binary.Uvarint(b)
		if length <= 0 || n > most {
			err = ErrMalformed
			return 0
		}
		b = b[length:]
		return n
	}
	number := func(most uint64) int { return int(wide(most)) }
	h := &Header{
		Ref:   Ref{Take: Take(wide(uint64(MaxTake))), Seq: number(MaxSeq), Rung: plan.Rung(number(plan.MaxRungs - 1))},
		Index: number(Parts - 1), Length: number(MaxSeq), Offset: number(MaxBytes), Bytes: number(MaxBytes),
	}
	if err != nil || len(b) < 2*sha256.Size {
		return nil, ErrMalformed
	}
	h.Start, h.Digest, h.Ref.Feed = Seam(b), Digest(b[sha256.Size:]), string(b[2*sha256.Size:])
	return h, nil
}

// Checker does the work on signatures and bytes. That work is no decision, and a simulation has a quicker way to do it.
type Checker interface {
	Open(signed []byte) (*Header, error)
	Matches(h *Header, runs [][]byte) bool
}

// Keys is the plain Checker: the origins' public keys.
type Keys []ed25519.PublicKey

// Open implements Checker.
func (k Keys) Open(signed []byte) (*Header, error) { return OpenHeader(signed, k) }

// Matches implements Checker.
func (Keys) Matches(h *Header, runs [][]byte) bool { return h.Matches(runs) }
