package origin_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAReplayHasTheDoubtsAndCorrectionsOfItsFootage(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c, l := r.Client(node.EncoderFolder), r.StartLink(0, nil)
	want := func(name string, filmed media.Instant, stretches ...media.Stretch) {
		t.Helper()
		rig.Eventually(t, func() error {
			if d, _ := l.Describe(name); !slices.Equal(d.Doubts.All(), stretches) || d.Dates[0].Filmed != filmed {
				return fmt.Errorf("%s has the doubts %v and the dates %v", name, d.Doubts, d.Dates)
			}
			return nil
		})
	}
	feed := ingest.Feed{Name: "main", Dates: media.Dates{{Seq: 10, Filmed: kickOff}}, FinalAt: 1}
	feed.Doubts = media.Doubts{Revision: 1, Stretches: []media.Stretch{{From: 90, To: 104}}}
	rig.Must(t, c.Put(t.Context(), feed, 10, r.Rungs(10, 0)))
	_, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 2000})
	rig.Must(t, err)
	want("goal", kickOff, media.Stretch{From: 0, To: 4})

	rig.Must(t, c.PutParts(t.Context(), feed, 11, r.Parts(11, 0)[:1], 0))
	feed.Dates, feed.Revised = media.Dates{{Seq: 10, Filmed: kickOff - 500}}, true
	feed.Doubts = media.Doubts{Revision: 2, Stretches: []media.Stretch{{From: 107, To: 109}}, Pending: 111}
	rig.Must(t, c.PutParts(t.Context(), feed, 11, r.Parts(11, 0)[:2], 1))
	want("main", kickOff-500, media.Stretch{From: 107, To: 109}, media.Stretch{From: 111, To: media.Ongoing})
	want("goal", kickOff-500, media.Stretch{From: 0, To: 4}, media.Stretch{From: 7, To: 9})
}
