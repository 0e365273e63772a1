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

// Segment is one track of one seq as an origin holds it, whole or as far as it has been filmed. It is never changed.
type Segment struct {
	Parts []*Part
	Key   ed25519.PublicKey // that signed the newest parts
	// Runs are the bytes that origins save and copy, and Digest is their SHA-256. There is a run for each part, except
	// in a replay that was saved before there were parts. That keeps its one run, from which Parts are made anew.
	Runs   [][]byte
	Digest Digest
	// end is the seam after the last part, if that is known.
	end *Seam
}

// SignParts adds parts to those that a segment has so far, of which the last must have bytes. Common is as for
// NewDescriber. Every origin makes the same headers of the same bytes.
func SignParts(key ed25519.PrivateKey, common Header, before []*Part, videos [][]byte) *Segment {
	return (&Segment{Parts: before}).With(key, common, len(before), videos)
}

// With is SignParts for a segment's parts before the first new one. If those are all that it has, no byte is hashed again.
func (s *Segment) With(key ed25519.PrivateKey, common Header, first int, videos [][]byte) *Segment {
	d := NewDescriber(common)
	if first > 0 {
		last := s.Parts[first-1]
		if d.next = last.Header; first == len(s.Parts) && s.end != nil {
			d.next.Index, d.next.Offset = first, last.Offset+last.Bytes
			s.end.resume(d.sum, d.next.Offset)
		} else {
			if last.Offset > 0 {
				last.Start.resume(d.sum, last.Offset)
			}
			d.Next(last.Video)
		}
	}
	s = &Segment{Parts: slices.Clone(s.Parts[:first]), Key: key.Public().(ed25519.PublicKey)}
	for _, video := range videos {
		h := d.Next(video)
		s.Parts = append(s.Parts, &Part{h, h.Sign(key), video})
	}
	for _, part := range s.Parts {
		s.Runs, s.Digest = append(s.Runs, part.Video), part.Digest
	}
	if d.next.Offset%PartAlign == 0 && d.next.Index < common.Cadence.Parts() {
		s.end = new(seamOf(d.sum))
	}
	return s
}

// Filled counts the parts that have bytes.
func (s *Segment) Filled() int {
	if i := slices.IndexFunc(s.Parts, func(p *Part) bool { return p.Bytes == 0 }); i >= 0 {
		return i
	}
	return len(s.Parts)
}

// Size is the length of the segment so far.
func (s *Segment) Size() (bytes int) {
	for _, run := range s.Runs {
		bytes += len(run)
	}
	return bytes
}

// Played gives the parts of a rung as they reach a player that picks no sound: each after its part of the first sound track, if the take
// has one. It stops where either does.
func Played(rung, sound *Segment) (parts [][]byte) {
	for i, part := range rung.Parts {
		switch {
		case !part.Sides.Has(FirstSound):
			parts = append(parts, part.Video)
		case sound != nil && i < len(sound.Parts):
			parts = append(parts, slices.Concat(sound.Parts[i].Video, part.Video))
		}
	}
	return parts
}

// Prefix is the length and the SHA-256 of a segment up to the end of one part.
type Prefix struct {
	Bytes  int
	Digest Digest
}

// PlayedDigests has one for each part that Played gives.
func PlayedDigests(rung, sound *Segment) (all []Prefix) {
	if !rung.Parts[0].Sides.Has(FirstSound) { // the headers have them
		for _, part := range rung.Parts {
			all = append(all, Prefix{part.Offset + part.Bytes, part.Digest})
		}
		return all
	}
	sum, bytes := sha256.New(), 0
	for _, part := range Played(rung, sound) {
		sum.Write(part)
		bytes += len(part)
		all = append(all, Prefix{bytes, Digest(sum.Sum(nil))})
	}
	return all
}

// Vouch signs bytes that are not a segment's, such as a CMAF header, as the only part under a name.
func Vouch(key ed25519.PrivateKey, ref Ref, bytes []byte) (signed []byte) {
	return SignParts(key, Header{Ref: ref}, nil, [][]byte{bytes}).Parts[0].Signed
}

// Vouched tells whether one of keys made signed by Vouch, for this name and these bytes.
func Vouched(keys []ed25519.PublicKey, signed []byte, ref Ref, bytes []byte) bool {
	h, err := OpenHeader(signed, keys)
	return err == nil && h.Ref == ref && h.Matches([][]byte{bytes})
}

// verified takes the signature off a header, if one of keys made it.
func verified(signed []byte, keys []ed25519.PublicKey) ([]byte, error) {
	if !isHeader(signed) {
		return nil, ErrMalformed
	}
	b, signature := signed[:len(signed)-ed25519.SignatureSize], signed[len(signed)-ed25519.SignatureSize:]
	if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, b, signature) }) {
		return nil, ErrSignature
	}
	return b, nil
}
