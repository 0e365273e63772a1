package console

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

func TestAReplayAndItsAnglesAreOneSoleCopy(t *testing.T) {
	lead, angle := ingest.Status{FullName: "goal~1", Saved: true}, ingest.Status{FullName: "goal.net~2", AngleOf: "goal~1", Saved: true}
	for _, other := range [][]ingest.Status{nil, {lead}} {
		if sole := soleCopies([][]ingest.Status{{angle, lead}, other}); !slices.Equal(sole, []int{1, 0}) {
			t.Errorf("beside %v the sole copies are %v", other, sole)
		}
	}
}
