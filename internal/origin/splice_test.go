package origin_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	corecut "github.com/kestrel-fabric/kestrel/internal/core/cut"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The first encoder's seq 11 is lost, and it dies four parts into seq 13. The second begins 9 s after kickOff.
func TestAReplayHasItsFootageFromBeforeAHoleAndARestart(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	c := r.Client(node.EncoderFolder)
	first := ingest.Feed{Name: "main~000000000001", Dates: media.Dates{{Seq: 10, Filmed: kickOff}}}
	second := ingest.Feed{Name: "main~000000000002", Dates: media.Dates{{Seq: 0, Filmed: kickOff + 9000}}}
	rig.Must(t, c.Put(t.Context(), first, 10, r.Rungs(10, 0)))
	rig.Must(t, c.Put(t.Context(), first, 12, r.Rungs(12, 0)))
	rig.Must(t, c.PutParts(t.Context(), first, 13, r.Parts(13, 0)[:4], 0))
	rig.Must(t, c.Put(t.Context(), second, 0, r.Rungs(0, 1)))

	replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", To: kickOff + 11_000, Seconds: 16})
	lacks := []ingest.Lack{
		{Camera: "main", From: kickOff - 5000, To: kickOff, Why: corecut.TooOld},
		{Camera: "main", From: kickOff + 2000, To: kickOff + 4000, Why: corecut.Lost},
		{Camera: "main", From: kickOff + 6800, To: kickOff + 9000, Why: corecut.Restarted},
	}
	if err != nil || replay.From != kickOff || replay.To != kickOff+11_000 || !slices.Equal(replay.Lacks, lacks) || !slices.Equal(replay.Short, []string{"main"}) {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	l, unfinished := r.StartLink(0, nil), make([][]byte, len(r.Venue.Ladder))
	for _, part := range r.Parts(13, 0)[:4] {
		for rung := range part {
			unfinished[rung] = append(unfinished[rung], part[rung]...)
		}
	}
	for seq, rungs := range [][][]byte{r.Rungs(10, 0), r.Rungs(12, 0), unfinished, r.Rungs(0, 1)} {
		wantServed(t, l, "goal", seq, rungs)
	}
	if d, _ := l.Describe("goal"); !slices.Equal(d.Dates, media.Dates{{Seq: 0, Filmed: kickOff}, {Seq: 1, Filmed: kickOff + 4000}, {Seq: 3, Filmed: kickOff + 9000}}) {
		t.Errorf("it is dated %v", d.Dates)
	}
}

func TestFootageWithOtherHeadersBecomesAFurtherAngle(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	c := r.Client(node.EncoderFolder)
	for seq, header := range [][]byte{cmaftest.Header(), cmaftest.Header(), cmaf.MarkSwitchable(cmaftest.Header())} {
		feed := ingest.Feed{Name: "main", Inits: atEveryRung(r, header), Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}
		rig.Must(t, c.Put(t.Context(), feed, seq, atEveryRung(r, cmaftest.Segment{Start: float64(2 * seq)}.Bytes())))
	}
	replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 6000})
	if err != nil || replay.To != kickOff+4000 || !slices.Equal(replay.Angles, []string{"main.2"}) {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	if len(replay.Lacks) != 1 || replay.Lacks[0].Camera != "main" || replay.Lacks[0].From != kickOff+4000 || replay.Lacks[0].To != kickOff+6000 {
		t.Errorf("the lead is said to lack %v", replay.Lacks)
	}
	waitForSeqs(t, r, "o0", "goal.main.2", 0)
}

func atEveryRung(r *rig.Rig, bytes []byte) [][]byte {
	return slices.Repeat([][]byte{bytes}, len(r.Venue.Ladder))
}

// The encoder has gone, and the only origin that is left has its doubts from the other.
func TestACutSaysWhichOfItsFootageIsDoubted(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.Start("o0", origin.Run)
	c := r.Client(node.EncoderFolder)
	feed := ingest.Feed{Name: "main", Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}
	for seq, stretches := range [][]media.Stretch{nil, {{From: 0, To: 11}}, {{From: 7, To: 13}, {From: 24, To: 30}}} {
		feed.Doubts = media.Doubts{Revision: seq, Stretches: stretches}
		rig.Must(t, c.Put(t.Context(), feed, seq, r.Rungs(seq, 0)))
	}
	c.Close()
	r.Start("o1", origin.Run)
	waitForSeqs(t, r, "o1", "main", 0, 1, 2)
	r.Stop("o0")
	replay, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 4400})
	if want := []ingest.Lack{{Camera: "main", From: kickOff + 1400, To: kickOff + 2600, Why: corecut.Doubted}}; err != nil || !slices.Equal(replay.Lacks, want) {
		t.Errorf("cut %+v: %v", replay, err)
	}
}

func TestAnEncodersLastPartsOutlastRestartsOfBothOriginsInTurn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.StartOrigins()
	feed := ingest.Feed{Name: "main", Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}
	rig.Must(t, r.Client(node.EncoderFolder, "o1").PutParts(t.Context(), feed, 0, r.Parts(0, 0)[:8], 0))
	stopped := time.Now()
	for _, name := range []string{"o0", "o1"} {
		r.Stop(name)
		r.Start(name, origin.Run)
		rig.Eventually(t, func() error {
			silence := time.Since(stopped)
			cameras, err := r.Client(node.OperatorFolder, name).Cameras(t.Context())
			if len(cameras) != 1 || cameras[0].End != 8 {
				return fmt.Errorf("%s has %+v: %w", name, cameras, err)
			} else if cameras[0].SilentMs < silence.Milliseconds()/2 {
				t.Errorf("after %v, %s has the camera silent for %d ms", silence, name, cameras[0].SilentMs)
			}
			return nil
		})
	}
	replay, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, To: kickOff + 1600})
	if err != nil || replay.Lacks != nil {
		t.Errorf("cut %+v: %v", replay, err)
	}
}
