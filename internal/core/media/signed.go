package media

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
)

// Digest is the SHA-256 of a segment, or of its first parts.
type Digest [sha256.Size]byte

// MaxSignedBytes is more than any signed header takes.
const MaxSignedBytes = 2048

// The ways in which OpenHeader fails.
var (
	ErrMalformed = errors.New("malformed header")
	ErrSignature = errors.New("the header is not signed by an origin")
)

// Segment is one rung of one seq as an origin holds it, whole or as far as it has been filmed. It is never changed.
type Segment struct {
	Parts []*Part
	Key   ed25519.PublicKey // that signed the newest parts
	// Runs are the bytes that origins save and copy, and Digest is their SHA-256. There is a run for each part, except
	// in a replay that was saved before there were parts. That keeps its one run, from which Parts are made anew.
	Runs   [][]byte
	Digest Digest
}

// SignParts adds parts to those that a segment has so far, of which the last must have bytes. The take has length
// segments, or 0 if it is live. Every origin makes the same headers of the same bytes.
func SignParts(key ed25519.PrivateKey, ref Ref, length int, before []*Part, videos [][]byte) *Segment {
	s, d := &Segment{Parts: slices.Clone(before), Key: key.Public().(ed25519.PublicKey)}, NewDescriber(ref, length)
	if len(before) > 0 {
		last := before[len(before)-1]
		d.next = last.Header
		if last.Offset > 0 {
			last.Start.resume(d.sum, last.Offset)
		}
		d.Next(last.Video)
	}
	for _, video := range videos {
		h := d.Next(video)
		s.Parts = append(s.Parts, &Part{h, h.Sign(key), video})
	}
	for _, part := range s.Parts {
		s.Runs, s.Digest = append(s.Runs, part.Video), part.Digest
	}
	return s
}

// Size is the length of the segment so far.
func (s *Segment) Size() (bytes int) {
	for _, run := range s.Runs {
		bytes += len(run)
	}
	return bytes
}

// Announce describes a seq, given at every rung.
func Announce(rungs []*Segment) Announcement {
	ref := rungs[0].Parts[0].Ref
	a := Announcement{ID: ref.ID(), Seq: ref.Seq}
	for _, s := range rungs {
		cuts := make([]int, len(s.Runs))
		for i, run := range s.Runs {
			cuts[i] = len(run)
		}
		a.Sizes, a.Digests = append(a.Sizes, s.Size()), append(a.Digests, s.Digest)
		if len(s.Runs) == len(s.Parts) {
			a.Cuts = append(a.Cuts, cuts)
		}
	}
	return a
}

// Vouch signs bytes that are not a segment's, such as a CMAF header, as the only part under a name.
func Vouch(key ed25519.PrivateKey, ref Ref, bytes []byte) (signed []byte) {
	return SignParts(key, ref, 0, nil, [][]byte{bytes}).Parts[0].Signed
}

// Vouched tells whether one of keys made signed by Vouch, for this name and these bytes.
func Vouched(keys []ed25519.PublicKey, signed []byte, ref Ref, bytes []byte) bool {
	h, err := OpenHeader(signed, keys)
	return err == nil && h.Ref == ref && h.Matches([][]byte{bytes})
}

// verified takes the signature off bytes that start with a format, if one of keys made it.
func verified(signed []byte, format byte, keys []ed25519.PublicKey) ([]byte, error) {
	if len(signed) <= ed25519.SignatureSize || signed[0] != format {
		return nil, ErrMalformed
	}
	b, signature := signed[:len(signed)-ed25519.SignatureSize], signed[len(signed)-ed25519.SignatureSize:]
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, b, signature) }) {
		return nil, ErrSignature
	}
	return b, nil
}
