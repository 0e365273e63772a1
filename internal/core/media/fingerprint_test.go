package media

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestAFingerprintOpensOnlyItsOwnHeaderUnderItsOwnKey(t *testing.T) {
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32))
	video := make([]byte, PartAlign)
	segment := SignParts(key, Header{Ref: Ref{Feed: "main", Take: 1}}, nil, [][]byte{video, video})
	keys, part := Keys{other.Public().(ed25519.PublicKey), segment.Key}, segment.Parts[1]
	known := Fingerprints{Least: 3}
	known.Add(FingerprintsOf([]*Segment{segment}, Announcement{Cuts: [][]int{{1}}}))

	if h := known.Open(part.Signed, keys); h == nil || *h != part.Header {
		t.Errorf("the header opened as %+v", h)
	}
	if known.Open(segment.Parts[0].Signed, keys) != nil {
		t.Error("a header opened that was not told of")
	}
	if known.Open(part.Signed, keys[:1]) != nil {
		t.Error("a header opened whose key is retired")
	}
	for i := range part.Signed {
		altered := bytes.Clone(part.Signed)
		if altered[i]++; known.Open(altered, keys) != nil {
			t.Errorf("a header opened with byte %d altered", i)
		}
	}
	for i := range 2 * known.Least {
		if i <= known.Least && known.Open(part.Signed, keys) == nil {
			t.Errorf("it was forgotten after %d more", i)
		}
		known.Add([]Fingerprint{{byte(i)}})
	}
	if known.Open(part.Signed, keys) != nil {
		t.Error("it was never forgotten")
	}
}
