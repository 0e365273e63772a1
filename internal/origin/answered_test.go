package origin_test

import (
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestALaterPlayIsNoRepeatOfACutThatWasAnswered(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	play := func(o string, seq int) string {
		r.Start(o, origin.Run)
		defer r.Stop(o)
		c := r.Client(node.EncoderFolder, o)
		rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Filmed: kickOff}}}, seq, r.Rungs(seq, 0)))
		replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 2})
		rig.Must(t, err)
		return replay.Name
	}
	first, second := play("o0", 0), play("o1", 5)
	r.StartOrigins()
	waitForSaved(t, r, "o0", second)
	waitForSaved(t, r, "o1", first)
	wantReplays(t, r, second, first)
	l := r.StartLink(0, nil)
	waitFor(t, "fans are offered both", func() bool {
		offered := 0
		for range l.Feeds() {
			offered++
		}
		return offered == 2
	})
	withdraw(t, r.Client(node.OperatorFolder), second)
	wantReplays(t, r, first)
}
