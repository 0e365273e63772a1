package demo_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// cameAtOneRung checks that the chunks of a played segment's own rung, with no others, make up what the decoder got.
// A late fetch starts again at a lower rung, so a higher one may have been asked for, but only before, and no lower one at all.
func cameAtOneRung(played media.Ref, digest string, traffic []passage) error {
	var joined []byte
	asked := plan.Rung(plan.MaxRungs)
	for _, p := range traffic {
		switch {
		case p.ref.Feed != played.Feed || p.ref.Seq != played.Seq:
		case p.chunk == nil:
			if p.ref.Rung > asked || p.ref.Rung < played.Rung {
				return fmt.Errorf("%v played, but %v was asked for after rung %d", played, p.ref, asked)
			}
			asked = p.ref.Rung
		case p.ref == played:
			joined = append(joined, make([]byte, max(0, p.chunk.Offset+len(p.chunk.Bytes)-len(joined)))...)
			copy(joined[p.chunk.Offset:], p.chunk.Bytes)
		}
	}
	if fmt.Sprintf("%x", sha256.Sum256(joined)) != digest {
		return fmt.Errorf("%v played, but is not what came at that rung", played)
	}
	return nil
}

func TestOnlyAFallToALowerRungPassesForOneRung(t *testing.T) {
	ask := func(rung plan.Rung) passage { return passage{ref: media.Ref{Rung: rung}} }
	get := func(rung plan.Rung, offset int, bytes string) passage {
		return passage{ref: media.Ref{Rung: rung}, chunk: &proto.Chunk{Offset: offset, Bytes: []byte(bytes)}}
	}
	for name, c := range map[string]struct {
		traffic []passage
		good    bool
	}{
		"one rung":             {[]passage{ask(1), get(1, 2, "cd"), get(1, 0, "ab")}, true},
		"a fall":               {[]passage{ask(2), get(2, 0, "AB"), ask(1), get(1, 0, "abcd"), get(2, 2, "CD")}, true},
		"a piece of another":   {[]passage{ask(2), get(2, 0, "ab"), ask(1), get(1, 2, "cd")}, false},
		"a rise":               {[]passage{ask(0), ask(1), get(1, 0, "abcd")}, false},
		"a higher one as well": {[]passage{ask(2), ask(1), ask(2), get(1, 0, "abcd")}, false},
		"a lower one as well":  {[]passage{ask(1), ask(0), get(1, 0, "abcd")}, false},
	} {
		if err := cameAtOneRung(media.Ref{Rung: 1}, fmt.Sprintf("%x", sha256.Sum256([]byte("abcd"))), c.traffic); (err == nil) != c.good {
			t.Errorf("%s: %v", name, err)
		}
	}
}
