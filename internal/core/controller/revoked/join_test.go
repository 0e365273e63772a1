package revoked

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// Two lines part, and some seeds have more calls than a record remembers, or a spell under a release that remembers none.
func TestAJoinLosesNoRevocationAndEnds(t *testing.T) {
	for seed := range uint64(60) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0)
		calls, last := []int{3, 40, 2 * mostChanges}[seed%3], map[plan.ViewerID]bool{}
		after := func(r Record) Record {
			for range calls {
				call := Call{plan.ViewerID(random.IntN(2 * calls)), random.IntN(3) > 0, r.Version}
				now = now.Add(time.Duration(1+random.IntN(900)) * time.Millisecond)
				r, _ = r.With(call, now)
				last[call.Viewer] = call.Revoked
			}
			if seed >= 30 && random.IntN(2) == 0 {
				r.Changes, r.Since, r.UndosSince = nil, 0, 0
			}
			return r
		}
		root := after(Record{})
		a := after(root)
		b := after(root)
		if !a.Join(root, false, now).Equal(a) || !root.Join(a, false, now).Equal(a) {
			t.Fatalf("seed %d: an older record of the same line changes it", seed)
		}
		for _, pair := range [][2]Record{{a, b}, {b, a}, {a, b.WithoutUndos()}, {b, a.WithoutUndos()}} {
			for _, forked := range []bool{false, true} {
				joined := pair[0].Join(pair[1], forked, now)
				if !joined.Join(pair[1], forked, now).Equal(joined) || !joined.Join(pair[0], false, now).Equal(joined) || joined.Version < b.Version {
					t.Fatalf("seed %d: a second join changes it, or edges would not take it", seed)
				}
				for viewer, revoked := range last {
					listed := slices.ContainsFunc(joined.List, func(r proto.Revocation) bool { return r.Viewer == viewer })
					if revoked && !listed && (forked || seed < 30 && calls < mostChanges) {
						t.Fatalf("seed %d: %d is let in", seed, viewer)
					}
				}
			}
		}
	}
}

func wantTheAbsentRevocation(t *testing.T, firstIsRevoked bool) {
	now := time.Unix(1_800_000_000, 0)
	absent, _ := Record{}.With(Call{Viewer: 66, Revoked: true}, now)
	var stored Record
	for viewer := range plan.ViewerID(2 * mostChanges) {
		stored, _ = stored.With(Call{1000 + viewer, viewer > 0 || firstIsRevoked, stored.Version}, now.Add(time.Minute))
	}
	if joined := stored.Join(absent, false, now); len(joined.List) != len(stored.List)+1 || !joined.Join(absent, false, now).Equal(joined) {
		t.Errorf("%d and one more make %d", len(stored.List), len(joined.List))
	}
}

func TestManyLaterRevocationsHideNoneOfAnotherLine(t *testing.T) { wantTheAbsentRevocation(t, true) }

func TestAForgottenUndoHidesNoRevocationOfAnotherLine(t *testing.T) {
	if knownbug.Fails(t, "T62-3", "and one more make") {
		return
	}
	wantTheAbsentRevocation(t, false)
}
