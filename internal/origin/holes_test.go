package origin_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Both origins are up, but nothing gets through to them for longer than a call lasts. The camera films seqs 2 to 9 meanwhile.
func TestACutHasTheFootageThatTheOriginsWereTooSlowFor(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	gated := r.CopyVenue()
	var gates []*rig.Gate
	for i, o := range gated.Origins {
		gates = append(gates, rig.NewGate(t, o.Address))
		gated.Origins[i].Address = gates[i].Address()
	}
	encoder, operator := r.ClientOf(gated, node.EncoderFolder), r.Client(node.OperatorFolder)
	out := ingest.NewOutbox(t.Context(), encoder.PutParcel, encoder.Window())
	defer out.Close()
	film := func(from, to int) {
		for seq := from; seq < to; seq++ {
			out.Post(ingest.Parcel{Feed: ingest.Feed{Name: "main"}, Seq: seq, Parts: r.Parts(seq, 0)})
		}
	}
	holds := func(seqs int) {
		rig.Eventually(t, func() error {
			if feeds, err := operator.Feeds(t.Context()); err != nil || len(feeds) != 1 || len(feeds[0].Seqs) != seqs {
				return fmt.Errorf("the origins have %+v: %w", feeds, err)
			}
			return nil
		})
	}
	film(0, 2)
	holds(2)
	for _, g := range gates {
		g.Shut()
	}
	film(2, 10)
	time.Sleep(9 * time.Second)
	for _, g := range gates {
		g.Open()
	}
	holds(10)

	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 20})
	if err != nil || replay.Seconds != 20 || len(replay.Lacks) > 0 {
		t.Fatalf("the cut is %+v: %v", replay, err)
	}
	l := r.StartLink(0, nil)
	waitFor(t, "the link knows the replay", func() bool { _, known := l.Describe("goal"); return known })
	for seq := range 10 {
		if video, err := l.Video(t.Context(), l.Ref("goal", seq, 0)); err != nil || !bytes.Equal(video, r.Rungs(seq, 0)[0]) {
			t.Errorf("seq %d of the replay is not what was filmed: %v", seq, err)
		}
	}
}

func TestAHoleThatTheWindowPassesIsReportedAndOneThatIsFilledIsNot(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.WindowSeconds = 8 })
	r.StartOrigins()
	encoder := r.Client(node.EncoderFolder, "o0")
	after := func(seqs ...int) ingest.Status {
		for _, seq := range seqs {
			rig.Must(t, encoder.PutParts(t.Context(), ingest.Feed{Name: "main"}, seq, r.Parts(seq, 0), 0))
		}
		feeds, err := encoder.Feeds(t.Context())
		rig.Must(t, err)
		return feeds[0]
	}
	before := after(100, 101, 104)
	time.Sleep(media.PartTime)
	if filled := after(102); filled.SilentMs < before.SilentMs+media.PartTime.Milliseconds() {
		t.Errorf("filling a hole made the camera seem to have filmed %d ms ago", filled.SilentMs)
	}
	if s := after(105, 106, 107, 108, 109); s.LostMs != 2000 || !slices.Equal(s.Seqs, []int{106, 107, 108, 109}) {
		t.Errorf("it has the seqs %v, and has lost %d ms, want the 2000 of seq 103", s.Seqs, s.LostMs)
	}
	time.Sleep(media.PartTime)
	if s := after(); before.CountedMs != 0 || s.LostAgoMs == 0 || s.CountedMs < s.LostAgoMs {
		t.Errorf("it had counted for %d ms before any seq left, and has for %d ms with a loss %d ms ago", before.CountedMs, s.CountedMs, s.LostAgoMs)
	}
}
