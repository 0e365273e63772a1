package media

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
)

// A signature takes as long to check as 60 kB take to hash, and a link checks one for every part. But a link also hears each
// origin's news over a connection of its own, which no other link can touch. So the news of a part has the fingerprint of its
// signed header, and a header that has a known fingerprint needs no other check.

// Fingerprint stands for a signed header together with the key that signed it, so it counts for nothing once that key is retired.
type Fingerprint [16]byte

func fingerprintOf(key ed25519.PublicKey, signed []byte) Fingerprint {
	sum := sha256.Sum256(append(append(make([]byte, 0, 256), key...), signed...))
	return Fingerprint(sum[:])
}

// FingerprintsOf lists those of a seq's parts, given by track, that an earlier announcement lacked.
func FingerprintsOf(tracks []*Segment, had Announcement) (all []Fingerprint) {
	for t, s := range tracks {
		if s == nil {
			continue
		}
		for _, part := range s.Parts[min(had.Count(Track(t)), len(s.Parts)):] {
			all = append(all, fingerprintOf(s.Key, part.Signed))
		}
	}
	return all
}

// Fingerprints remembers at least the last Least that it was given, and at most twice as many.
type Fingerprints struct {
	Least        int
	newer, older map[Fingerprint]struct{}
}

// Add takes an origin's word for some headers.
func (f *Fingerprints) Add(some []Fingerprint) {
	for _, one := range some {
		if f.newer == nil || len(f.newer) >= f.Least {
			f.newer, f.older = map[Fingerprint]struct{}{}, f.newer
		}
		f.newer[one] = struct{}{}
	}
}

// Open decodes a header that one of keys is known to have signed, and is nil for any other.
func (f *Fingerprints) Open(signed []byte, keys []ed25519.PublicKey) *Header {
	known := slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool {
		one := fingerprintOf(key, signed)
		_, newer := f.newer[one]
		_, older := f.older[one]
		return newer || older
	})
	if !known || len(signed) <= ed25519.SignatureSize {
		return nil
	}
	h, _ := decodeHeader(signed[:len(signed)-ed25519.SignatureSize])
	return h
}
