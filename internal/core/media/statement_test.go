package media_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestAStatementSaysWhatIsHeldAndSurvivesItsSigning(t *testing.T) {
	key, random := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), rand.New(rand.NewPCG(1, 2))
	for range 300 {
		s := &media.Statement{ID: media.ID{Feed: "main", Take: media.MaxTake}, Kind: media.Live, AsOf: media.MaxInstant, Order: media.MaxOrder, Front: random.IntN(2)*(media.MaxSeq-50) + random.IntN(40)}
		var held []int
		for seq := max(0, s.Front-40); seq < s.Front; seq++ {
			if random.IntN(4) > 0 {
				held = append(held, seq)
			}
		}
		s.Hold(held)
		s.Window = len(held) + 1
		if read := media.ReadStatement(s.Sign(key)); !reflect.DeepEqual(read, s) {
			t.Fatalf("%+v is read as %+v", s, read)
		}
		for seq := max(0, s.Front-41); seq <= s.Front; seq++ {
			from := s.HeldFrom(seq)
			exact := len(s.Gaps) < media.MaxGaps || seq >= s.Gaps[0].To
			if from < s.Front && !slices.Contains(held, from) || exact && slices.Contains(held, seq) && from != seq {
				t.Fatalf("of %v, %+v goes from %d to %d", held, s, seq, from)
			}
		}
	}
}

// Links keep the proofs of withdrawals on their disks, so that form stays as it is.
func TestOnlyAWithdrawalIsProvenAsOne(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys := []ed25519.PublicKey{key.Public().(ed25519.PublicKey)}
	withdrawn := media.Description{Feed: "goal", Take: 3, Kind: media.Replay, Length: 2, Removal: media.Withdrawn}
	for removal := range media.Withdrawn + 1 {
		d := withdrawn
		d.Removal = removal
		withdrawn.Proof = d.Statement().Sign(key)
		if s := media.ReadStatement(withdrawn.Proof); s.Removal != removal || s.Kind != media.Replay || withdrawn.Proven(keys) != (removal == media.Withdrawn) {
			t.Errorf("the removal %d is read as %+v", removal, s)
		}
	}
	if !slices.Equal(withdrawn.Proof, media.Vouch(key, media.Ref{Feed: "goal/withdrawn", Take: 3, Seq: int(media.Replay)}, nil)) {
		t.Error("a withdrawal's proof has changed")
	}
	if s := media.ReadStatement(media.Vouch(key, media.Ref{Feed: "goal", Take: 3}, nil)); s != nil {
		t.Errorf("a part's header passes for %+v", s)
	}
}
