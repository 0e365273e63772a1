package origin_test

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestEveryEdgeIsToldOneNumberingThroughRestartsOfAllOrigins(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, nil)
	r.StartOrigins()
	run := func(take media.Take, seq int) {
		for _, o := range r.Venue.Origins {
			feed := ingest.Feed{Name: media.ID{Feed: "main", Take: take}.String()}
			rig.Must(t, r.Client(node.EncoderFolder, o.Name).Put(t.Context(), feed, seq, r.Rungs(seq, 0)))
			waitFor(t, o.Name+" has saved the take's numbers", func() bool {
				saved, _ := replaystore.New(replaystore.OS{}, filepath.Join(r.Dir(o.Name), node.DataFolder)).LoadSuccessions()
				return saved["main"].Take == take
			})
		}
	}
	old := r.StartLink(0, nil)
	run(1, 1800)
	run(2, 0)
	waitFor(t, "the second take follows the first", func() bool { return old.Listing("main").Numbering == media.Numbering{Breaks: 1, Shift: 1801} })
	r.Stop("o0")
	r.Stop("o1")
	r.StartOrigins()
	run(3, 0)
	restarted := r.StartLink(1, nil)
	waitFor(t, "the third follows the second, on both edges", func() bool {
		n := restarted.Listing("main").Numbering
		return n == old.Listing("main").Numbering && n.Breaks == 2 && n.Shift > 1801
	})
}

func TestEdgesGiveTheNumbersBackToAnOriginWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	l := r.StartLink(0, nil)
	put := func(name string, seq int) {
		rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: name}, seq, r.Rungs(seq, 0)))
		wantServed(t, l, name, seq, r.Rungs(seq, 0))
	}
	put("main~000000000001", 1800)
	put("main~000000000002", 0)
	r.Stop("o0")
	r.Wipe("o0")
	r.Start("o0", origin.Run)
	put("net~000000000001", 0) // so the link has connected
	put("main~000000000003", 0)
	if n := l.Listing("main~000000000003").Numbering; n.Breaks != 2 || n.Shift <= 1801 {
		t.Errorf("after number 1801, seq 0 is numbered by %+v", n)
	}
}
