package segment

import (
	"bytes"
	"crypto/ed25519"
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
	// Every piece of both segments has the same bytes, but for the last of the second.
	low, high := make([]byte, 4*minPieceBytes), make([]byte, 4*minPieceBytes)
	high[len(high)-1] = 1
	a, b := Describe(Ref{Rung: 0}, low), Describe(Ref{Rung: 1}, high)
	if a.Pieces[0] == b.Pieces[0] || a.Pieces[0] == a.Pieces[1] {
		t.Error("equal bytes have equal digests in another segment or place")
	}
	if from, to := b.Cut().Span(3); !b.MatchesPiece(3, high[from:to]) || b.MatchesPiece(3, low[from:to]) {
		t.Error("the last piece is not told from the other rung's")
	}
	if !a.Matches(low) || a.Matches(high) || a.Matches(low[1:]) {
		t.Error("the whole segment is not told from another")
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
		if len(m.Pieces) != m.Cut().Count() || !bytes.Equal(m.Sign(originKey), signed) {
			t.Errorf("%x opened as %+v", body, m)
		}
	})
}

func FuzzCut(f *testing.F) {
	for _, length := range []uint32{1, minPieceBytes, minPieceBytes + 1, maxPieces * minPieceBytes, maxPieces*minPieceBytes + 1, 200_000, MaxBytes} {
		f.Add(length-1, uint32(0xa000_0005), uint8(2))
		f.Add(length-1, ^uint32(0), uint8(40))
	}
	f.Fuzz(func(t *testing.T, length, set uint32, n uint8) {
		cut, some := Cut(length%MaxBytes+1), Pieces(set)
		end, chosenBytes := 0, 0
		var chosen []int
		for i := range cut.Count() {
			from, to := cut.Span(i)
			if from != end || to <= from {
				t.Fatalf("%d bytes: piece %d is %d to %d, after %d", cut, i, from, to, end)
			}
			if end = to; some.Has(i) {
				chosenBytes, chosen = chosenBytes+to-from, append(chosen, i)
			}
		}
		if end != int(cut) || cut.Count() > maxPieces || cut.All().Len() != cut.Count() || cut.Bytes(some) != chosenBytes {
			t.Fatalf("%d bytes: %d pieces end at %d, and %b have %d bytes, want %d", cut, cut.Count(), end, some, cut.Bytes(some), chosenBytes)
		}
		var head Pieces
		for _, i := range chosen[:min(int(n), len(chosen))] {
			head |= 1 << i
		}
		some &= cut.All()
		if some.Head(int(n)) != head || some != 0 && (some.First() != chosen[0] || some.Last() != chosen[len(chosen)-1]) {
			t.Fatalf("%b: the head of %d is %b, the first %d, the last %d", some, n, some.Head(int(n)), some.First(), some.Last())
		}
	})
}
