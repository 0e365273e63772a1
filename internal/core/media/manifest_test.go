package media

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

var (
	originKey  = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	strangeKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	originKeys = []ed25519.PublicKey{originKey.Public().(ed25519.PublicKey)}
)

func noise(length int) []byte {
	b := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}

func TestAManifestOpensOnlyAsItWasSigned(t *testing.T) {
	m := Describe(Ref{Feed: "goal", Seq: 900_000_000, Rung: 3}, noise(5000))
	m.Length, m.Date = 900_000_001, 1_800_000_000_000
	signed := m.Sign(originKey)
	if got, err := Open(signed, originKeys); err != nil || !reflect.DeepEqual(got, m) {
		t.Fatalf("opened %+v, %v, want %+v", got, err, m)
	}
	if _, err := Open(m.Sign(strangeKey), originKeys); !errors.Is(err, ErrSignature) {
		t.Errorf("a stranger's manifest: %v", err)
	}
	for i := range signed {
		altered := slices.Clone(signed)
		altered[i] ^= 1
		if _, err := Open(altered, originKeys); err == nil {
			t.Errorf("opened with byte %d altered", i)
		}
		if _, err := Open(signed[:i], originKeys); err == nil {
			t.Errorf("opened when cut to %d bytes", i)
		}
	}
}

func TestAPieceFitsOnlyItsSegmentAndItsPlace(t *testing.T) {
	for _, length := range []int{1, 63, minPieceBytes, minPieceBytes + 1, 3 * minPieceBytes, 200_001} {
		whole := noise(length)
		m := Describe(Ref{}, whole)
		if m.Digest != sha256.Sum256(whole) || !m.Matches(whole) || m.Matches(whole[1:]) {
			t.Errorf("%d bytes: the digest is not the segment's SHA-256", length)
		}
		j := NewJoiner(m.Layout(), NewBuffer)
		j.Describe(&m)
		for i := m.Layout().Count() - 1; i >= 0; i-- {
			from, to := m.Layout().Span(i)
			altered := slices.Clone(whole[from:to])
			altered[len(altered)-1] ^= 1
			wrong := [][]byte{altered}
			if i > 0 && to-from > 1 {
				wrong = append(wrong, whole[:to-from]) // the first piece, out of its place
			}
			for _, piece := range wrong {
				j.Write(0, from, piece, m.Layout().All(), 0)
				bad := j.Check()
				if dropped, _, named := j.Reject(i); bad != 1<<i || dropped != to-from || !named {
					t.Fatalf("%d bytes: with piece %d wrong, %b were found bad", length, i, bad)
				}
			}
			if bytes, _ := j.Whole(); bytes != nil {
				t.Fatalf("%d bytes: whole without piece %d", length, i)
			}
			if j.Write(0, from, whole[from:to], m.Layout().All(), 0); j.Check() != 0 {
				t.Fatalf("%d bytes: piece %d was refused", length, i)
			}
		}
		if joined, digest := j.Whole(); !bytes.Equal(joined, whole) || digest != sha256.Sum256(whole) {
			t.Errorf("%d bytes: joined wrongly", length)
		}
	}
}

func TestABadPieceFromTwoLinksBlamesNeitherAndDelaysNothing(t *testing.T) {
	const honest, liar = 1, 2
	whole := noise(minPieceBytes)
	m := Describe(Ref{}, whole)
	j := NewJoiner(m.Layout(), NewBuffer)
	j.Describe(&m)
	junk := make([]byte, len(whole))
	j.Write(liar, 0, junk[:200], 1, 1)
	j.Write(honest, 0, whole[:100], 1, 1) // the piece has been moved
	j.Write(liar, 200, junk[200:], 1, 0)
	bad := j.Check()
	if dropped, _, named := j.Reject(0); bad != 1 || named || dropped != len(whole)-100 {
		t.Fatalf("bad: %b, dropped: %d, blamed: %v", bad, dropped, named)
	}
	j.Write(honest, 100, whole[100:], 1, 1)
	if j.Check() != 0 || j.Checked() != 1 || j.From(honest) != 1 {
		t.Error("the honest link's piece was not accepted")
	}
}

func TestASeamIsTheStateOfSHA256(t *testing.T) {
	// The one block of "abc", padded, leaves the state that FIPS 180 gives as its digest.
	block := make([]byte, sha256.BlockSize)
	copy(block, "abc\x80")
	block[len(block)-1] = 24
	h := sha256.New()
	h.Write(block)
	if got := seamOf(h); got != sha256.Sum256([]byte("abc")) {
		t.Errorf("the state is %x", got)
	}
}

// FuzzOpen signs what it is given too, or it would never get past the signature.
func FuzzOpen(f *testing.F) {
	m := Describe(Ref{Feed: "main", Seq: 7, Rung: 1}, noise(5000))
	signed := m.Sign(originKey)
	f.Add(signed[:len(signed)-ed25519.SignatureSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = Open(body, originKeys)
		signed := slices.Concat(body, ed25519.Sign(originKey, body))
		m, err := Open(signed, originKeys)
		if err != nil {
			return
		}
		if len(m.Seams) != m.Layout().Count()-1 || !bytes.Equal(m.Sign(originKey), signed) {
			t.Errorf("%x opened as %+v", body, m)
		}
	})
}

func FuzzLayout(f *testing.F) {
	for _, length := range []uint32{1, minPieceBytes, minPieceBytes + 1, MaxPieces * minPieceBytes, MaxPieces*minPieceBytes + 1, 200_000, MaxBytes} {
		f.Add(length-1, uint32(0xa000_0005), uint8(2))
		f.Add(length-1, ^uint32(0), uint8(40))
	}
	f.Fuzz(func(t *testing.T, length, set uint32, n uint8) {
		layout, some := Layout(length%MaxBytes+1), Pieces(set)
		end, chosenBytes := 0, 0
		var chosen []int
		for i := range layout.Count() {
			from, to := layout.Span(i)
			if from != end || to <= from {
				t.Fatalf("%d bytes: piece %d is %d to %d, after %d", layout, i, from, to, end)
			}
			if end = to; some.Has(i) {
				chosenBytes, chosen = chosenBytes+to-from, append(chosen, i)
			}
		}
		if end != int(layout) || layout.Count() > MaxPieces || layout.All().Len() != layout.Count() || layout.Bytes(some) != chosenBytes {
			t.Fatalf("%d bytes: %d pieces end at %d, and %b have %d bytes, want %d", layout, layout.Count(), end, some, layout.Bytes(some), chosenBytes)
		}
		var head Pieces
		for _, i := range chosen[:min(int(n), len(chosen))] {
			head |= 1 << i
		}
		some &= layout.All()
		if some.Head(int(n)) != head || some != 0 && (some.First() != chosen[0] || some.Last() != chosen[len(chosen)-1]) {
			t.Fatalf("%b: the head of %d is %b, the first %d, the last %d", some, n, some.Head(int(n)), some.First(), some.Last())
		}
	})
}
