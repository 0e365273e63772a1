package media_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

var (
	partKey  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	partKeys = media.Keys{partKey.Public().(ed25519.PublicKey)}
	partRef  = media.Ref{Feed: "main", Take: media.MaxTake, Seq: media.MaxSeq, Rung: 3}
)

// partsOf describes a segment whose parts have these lengths. Those that are not given are empty.
func partsOf(lengths ...int) (parts []media.Part, whole []byte) {
	describer, random := media.NewDescriber(media.Header{Ref: partRef, Length: 12}), rand.NewChaCha8([32]byte{})
	for _, length := range append(lengths, make([]int, media.Parts-len(lengths))...) {
		video := make([]byte, length)
		_, _ = random.Read(video)
		h := describer.Next(video)
		parts, whole = append(parts, media.Part{Header: h, Signed: h.Sign(partKey), Video: video}), append(whole, video...)
	}
	return parts, whole
}

func TestEachPartIsCheckedAloneAndAllAddUpToTheSegment(t *testing.T) {
	for _, lengths := range [][]int{{6400, 64, 128, 640, 640, 640, 640, 640, 640, 777}, {6400, 640, 33}, {1}} {
		parts, whole := partsOf(lengths...)
		for i, p := range parts {
			h, err := partKeys.Open(p.Signed)
			if err != nil || *h != p.Header || h.Position() != media.PositionOf(media.MaxSeq, i) || len(p.Signed) > media.MaxSignedBytes {
				t.Fatalf("part %d of %v opens as %+v, %v", i, lengths, h, err)
			}
			if half := h.Bytes / 2; !h.Matches([][]byte{p.Video[:half], nil, p.Video[half:]}) {
				t.Errorf("part %d of %v fails its check", i, lengths)
			}
		}
		if parts[media.Parts-1].Digest != sha256.Sum256(whole) {
			t.Errorf("the last digest of %v is not the segment's", lengths)
		}
	}
}

func TestNoOtherBytesPassForAPart(t *testing.T) {
	parts, _ := partsOf(128, 128, 128, 5)
	for _, p := range parts {
		wrong := [][]byte{append(slices.Clone(p.Video), 0), parts[(p.Index+1)%3].Video}
		for i := range p.Video {
			flipped := slices.Clone(p.Video)
			flipped[i] ^= 1
			wrong = append(wrong, flipped, p.Video[:i])
		}
		for _, video := range wrong {
			if p.Matches([][]byte{video}) {
				t.Fatalf("part %d passes with %x", p.Index, video)
			}
		}
	}
}

func TestNoOtherHeaderOpens(t *testing.T) {
	parts, _ := partsOf(128, 128)
	signed := parts[1].Signed
	wrong := [][]byte{parts[1].Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)))}
	for i := range signed {
		flipped := slices.Clone(signed)
		flipped[i] ^= 1
		wrong = append(wrong, flipped, signed[:i])
	}
	for _, b := range wrong {
		if h, err := partKeys.Open(b); err == nil {
			t.Fatalf("%x opens as %+v", b, h)
		}
	}
}

func TestRunsOfSlicesTileAPart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		length, some := []int{0, 1, 31, 33, 6400, media.MaxBytes}[random.IntN(6)], media.Slices(random.Uint32())
		at, shares := 0, [2]media.Slices{some, ^some}
		for turn := int(^some & 1); shares != [2]media.Slices{}; turn = 1 - turn {
			run := shares[turn].Run()
			from, to := run.Span(length)
			if from != at || to < from || run != shares[turn].Head(run.Len()) {
				t.Fatalf("of %x in %d bytes, the run %x is from %d to %d, after %d", some, length, run, from, to, at)
			}
			at, shares[turn] = to, shares[turn]&^run
		}
		if at != length {
			t.Fatalf("the runs of %x end at %d of %d bytes", some, at, length)
		}
	}
}

// FuzzOpenHeader signs whatever it is given, so that the parser behind the signature is reached.
func FuzzOpenHeader(f *testing.F) {
	parts, _ := partsOf(128, 5)
	for _, p := range parts[:3] {
		f.Add(p.Signed[:len(p.Signed)-ed25519.SignatureSize])
	}
	f.Add(parts[0].Signed[:9])
	f.Fuzz(func(t *testing.T, body []byte) {
		h, err := partKeys.Open(append(slices.Clip(body), ed25519.Sign(partKey, body)...))
		if err != nil {
			return
		}
		if again, err := partKeys.Open(h.Sign(partKey)); err != nil || *again != *h || h.Index >= media.Parts {
			t.Errorf("%+v comes back as %+v, %v", h, again, err)
		}
		h.Matches([][]byte{body})
	})
}

func TestAPartFollowsOnlyTheBytesBeforeIt(t *testing.T) {
	parts, _ := partsOf(128, 64, 33)
	others, _ := partsOf(192, 64, 33)
	for i := 1; i < media.Parts; i++ {
		if !parts[i].Follows(&parts[i-1].Header) || parts[i].Follows(&others[i-1].Header) {
			t.Errorf("part %d is misjudged", i)
		}
	}
}
