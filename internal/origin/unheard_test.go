package origin_test

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// The caller has lost o0, and o1 has not, as it seems to o1 in a partition's first seconds.
func TestAFullNameIsWithdrawnWhileTheCallerMissesAnOrigin(t *testing.T) {
	t.Parallel()
	const name = "goal~000000000001"
	r := rig.New(t, 0, nil)
	r.StartOrigins()
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "met~000000000001", Length: 1}, 0, r.Rungs(0, 0)))
	waitForSeqs(t, r, "o0", "met", 0)
	waitForSeqs(t, r, "o1", "met", 0)
	apart := *r.Venue
	apart.Origins = slices.Clone(apart.Origins)
	apart.Origins[0].Address = freeport.Address(t)
	w, err := r.ClientOf(&apart, node.OperatorFolder).WithdrawReplay(t.Context(), name)
	if err != nil || !slices.Equal(w.SavedOn, []string{"o1"}) || w.Doubt == "" {
		t.Fatalf("it is withdrawn as %+v: %v", w, err)
	}
	if r.Client(node.EncoderFolder, "o1").Put(t.Context(), ingest.Feed{Name: name, Length: 1}, 0, r.Rungs(0, 0)) == nil {
		t.Error("o1 has kept no withdrawal")
	}
}
