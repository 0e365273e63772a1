package media

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
)

// Seam is the state of a segment's SHA-256 between two parts. With the seam before it, a part can be checked
// alone and in any order. Whoever has checked every part has then run the whole hash over the joined bytes, so no
// byte is hashed twice. A seam depends on all the bytes before it, so a part fits no other segment, rung or place.
type Seam [sha256.Size]byte

// A saved SHA-256 is this mark, the state, a block of bytes not yet hashed, and the length so far (8 bytes). Package
// hash undertakes to keep that form readable.
const (
	savedMark  = "sha\x03"
	savedBytes = len(savedMark) + sha256.Size + sha256.BlockSize + 8
)

// seamOf reads the state of a SHA-256 that has taken whole blocks.
func seamOf(h hash.Hash) Seam {
	saved, _ := h.(encoding.BinaryAppender).AppendBinary(make([]byte, 0, savedBytes)) // cannot fail
	return Seam(saved[len(savedMark):])
}

// Before is the SHA-256 of the segment's bytes before the part. If that is the previous part's Digest, then checking the two
// has run one hash over both.
func (h *Header) Before() Digest {
	sum := sha256.New()
	h.Start.resume(sum, h.Offset)
	return Digest(sum.Sum(nil))
}

// Follows tells whether the part continues the very bytes that ended with another. Two contents can be signed under one name,
// if an encoder has given two origins different bytes. A part with no bytes may lie at no seam, and repeats the digest.
func (h *Header) Follows(previous *Header) bool {
	if h.Bytes == 0 {
		return h.Digest == previous.Digest
	}
	return h.Before() == previous.Digest
}

// resume puts a SHA-256 at the seam, which lies so many bytes into its segment.
func (s Seam) resume(h hash.Hash, offset int) {
	var saved [savedBytes]byte
	copy(saved[copy(saved[:], savedMark):], s[:])
	binary.BigEndian.PutUint64(saved[savedBytes-8:], uint64(offset))
	_ = h.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved[:]) // if it failed, no part would match
}
