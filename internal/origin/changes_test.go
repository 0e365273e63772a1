package origin_test

import (
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestOriginsThatHaveLostTheEventGetItBackFromAnEdge(t *testing.T) {
	t.Parallel()
	r, _ := withASponsorAndAnEvent(t)
	r.Start("o0", origin.Run)
	waitFor(t, "the link has heard all", r.StartLink(0, nil).Informed)
	r.Stop("o0")
	r.Wipe("o0")
	r.Start("o0", origin.Run)
	operator := r.Client(node.OperatorFolder)
	waitFor(t, "the event is back", func() bool { event, _ := operator.Event(t.Context()); return event.Title == "Final" })
}

func TestAReplayPlaysAfterTheLadderHasGainedOrLostARung(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 2, oneOrigin)
	r.Start("o0", origin.Run)
	var sent, stored [][]byte
	for rung := range r.Venue.Ladder {
		video := cmaftest.Segment{Fill: byte(rung)}.Bytes()
		sent, stored = append(sent, video), append(stored, slices.Concat(chunks(t, video, 0)...))
	}
	rig.Must(t, r.Client(node.EncoderFolder).Put(t.Context(), ingest.Feed{Name: "goal", Length: 1, Inits: atEveryRung(r, cmaftest.Header())}, 0, sent))
	for i, ladder := range []plan.Ladder{append(slices.Clone(r.Venue.Ladder), 900), r.Venue.Ladder[:2]} {
		r.Stop("o0")
		r.Venue.Ladder = ladder
		o, l := r.Start("o0", origin.Run), r.StartLink(i, nil)
		wantServed(t, l, "goal", 0, stored[:min(len(stored), len(ladder))])
		d, _ := l.Describe("goal")
		if missing := l.Missing(d.ID(), 0); missing != media.RungsOf(ladder)>>len(stored)<<len(stored) {
			t.Errorf("with %v, phones are told that it lacks the rungs %v", ladder, missing)
		}
		for rung := range plan.Rung(min(len(stored), len(ladder))) {
			if header := d.Renditions[rung]; !media.Vouched(o.Keys.ManifestKeys(), header.Signed, media.InitRef(d.ID(), media.Track(rung)), header.Init) {
				t.Errorf("with %v, the header of rung %d is not signed", ladder, rung)
			}
		}
	}
}

func TestACutSaysThatItLacksACameraOfWhichNoOriginHasATake(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { oneOrigin(v); v.Feeds = []venue.Feed{{Name: "main"}, {Name: "net"}} })
	r.Start("o0", origin.Run)
	c := r.ClientOf(r.Venue, node.EncoderFolder)
	rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Filmed: kickOff}}}, 0, r.Rungs(0, 0)))
	replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 2000})
	if !slices.Equal(replay.Short, []string{"net"}) {
		t.Errorf("it lacks %v: %v", replay.Lacks, err)
	}
}
