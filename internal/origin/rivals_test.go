package origin_test

import (
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The operator means the replay of the origin that is away.
func TestAShortNameDeletesNothingWhileItMayMeanAnAbsentOriginsReplay(t *testing.T) {
	t.Parallel()
	const meant, other = "goal~000000000001", "goal~000000000002"
	r := rig.New(t, 1, nil)
	l := r.StartLink(0, nil)
	upload := func(o, name string) {
		r.Start(o, origin.Run)
		rig.Must(t, r.Client(node.EncoderFolder, o).Put(t.Context(), ingest.Feed{Name: name, Length: 1}, 0, r.Rungs(0, 0)))
		wantServed(t, l, name, 0, r.Rungs(0, 0)) // the link's fetch follows its word of the rival
	}
	upload("o0", meant)
	r.Stop("o0")
	upload("o1", other)
	operator := r.Client(node.OperatorFolder)
	_, err := operator.Withdraw(t.Context(), "goal")
	wantRefusal(t, err, http.StatusConflict, meant)
	withdraw(t, operator, meant)
	r.Start("o0", origin.Run)
	waitForSaved(t, r, "o0", other)
	wantReplays(t, r, other)
}
