package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

const kickOff = media.Instant(1e12)

// filmAPlay has two cameras film up to the seq that has 5 s after kickOff in it, and six parts of that. Their numbers
// differ, and so do their key frames, by 0.7 s.
func filmAPlay(t *testing.T, r *rig.Rig, origins ...string) {
	for salt, f := range []ingest.Feed{
		{Name: "main~000000000001", Title: "Main", Dates: media.Dates{{Seq: 10, Filmed: kickOff}}},
		{Name: "side~000000000001", Title: "Side", Dates: media.Dates{{Seq: 50, Filmed: kickOff + 700}}},
	} {
		for _, o := range origins {
			encoder, first := r.Client(node.EncoderFolder, o), f.Dates[0].Seq
			for i, parts := range []int{media.Parts, media.Parts, 6} {
				rig.Must(t, encoder.PutParts(t.Context(), f, first+i, r.Parts(first+i, byte(salt))[:parts], 0))
			}
		}
	}
}

// wantAngle checks that a link serves a camera's parts from one on as a replay, and no more of them.
func wantAngle(t *testing.T, r *rig.Rig, l rig.Link, name string, salt byte, first, parts int, filmed media.Instant) (d media.Description) {
	t.Helper()
	for seq := 0; seq*media.Parts < parts; seq++ {
		rungs := make([][]byte, len(r.Venue.Ladder))
		for _, part := range r.Parts(first+seq, salt)[:min(media.Parts, parts-seq*media.Parts)] {
			for rung := range rungs {
				rungs[rung] = append(rungs[rung], part[rung]...)
			}
		}
		wantServed(t, l, name, seq, rungs)
	}
	if d, _ = l.Describe(name); d.End() != media.Position(parts) || d.Dates.FilmedAt(0) != filmed {
		t.Errorf("%s ends at %d, and is dated %v", name, d.End(), d.Dates)
	}
	return d
}

func TestOneCutSavesEveryAngleUpToAMarkThatIsStillBeingFilmed(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.Start("o0", origin.Run)
	filmAPlay(t, r, "o0")
	operator := r.Client(node.OperatorFolder, "o0")
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff + 2500, To: kickOff + 4900})
	if err != nil || replay.From != kickOff+2000 || replay.To != kickOff+5000 || !slices.Equal(replay.Angles, []string{"side"}) {
		t.Fatalf("cut %+v: %v", replay, err)
	}

	// All that is known of it comes back from the disk, and is copied to an origin that never saw the cameras.
	r.Stop("o0")
	r.StartOrigins()
	waitForSeqs(t, r, "o1", "goal.side", 0, 1, 2)
	waitForSeqs(t, r, "o1", "goal", 0, 1)
	r.Stop("o0")
	l := r.StartLink(0, nil)
	lead, side := wantAngle(t, r, l, "goal", 0, 11, 15, kickOff+2000), wantAngle(t, r, l, "goal.side", 1, 50, 22, kickOff+700)
	if lead.IsAngle() || lead.Shot.Camera != "Main" || side.Shot.Lead != lead.ID() || side.Shot.Camera != "Side" {
		t.Errorf("the lead is %+v, and the other angle %+v", lead.Shot, side.Shot)
	}

	w, err := r.Client(node.OperatorFolder, "o1").Withdraw(t.Context(), "goal")
	if err != nil || len(w.FullNames) != 2 {
		t.Errorf("withdrew %+v: %v", w, err)
	}
	waitForSeqs(t, r, "o1", "goal.side")
}

func TestBothOriginsCutTheSameAnglesThoughOneIsFurtherOn(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	filmAPlay(t, r, "o0", "o1")
	rig.Must(t, r.Client(node.EncoderFolder, "o1").PutParts(t.Context(), live, 12, r.Parts(12, 0), 0))
	cut := ingest.Cut{Name: "goal", Feed: "main", From: kickOff + 4100, To: kickOff + 4900}
	var lists [2][]byte
	for i, o := range []string{"o0", "o1"} {
		_, err := r.Client(node.OperatorFolder, o).Cut(t.Context(), cut)
		rig.Must(t, err)
		all, err := r.Client(node.OperatorFolder, o).Feeds(t.Context())
		rig.Must(t, err)
		for _, s := range all {
			if s.Saved {
				lists[i] = fmt.Appendln(lists[i], s.FullName, s.AngleOf)
			}
		}
	}
	if !bytes.Equal(lists[0], lists[1]) || bytes.Count(lists[0], []byte("\n")) != 2 {
		t.Errorf("one origin has saved\n%sand the other\n%s", lists[0], lists[1])
	}
}

func TestARefusedCutLeavesNoAngleAndAMissingAngleRefusesNoCut(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	r.Start("o0", origin.Run)
	filmAPlay(t, r, "o0")
	c := r.Client(node.EncoderFolder)
	rig.Must(t, c.Declare(t.Context(), ingest.Feed{Name: "taken", Length: 1}))
	_, err := c.Cut(t.Context(), ingest.Cut{Name: "taken", Feed: "main", Seconds: 2})
	wantRefusal(t, err, http.StatusConflict, "taken")
	waitForSeqs(t, r, "o0", "taken.side")

	replay, err := c.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", FirstSeq: new(10), Parts: 5, Also: []ingest.Span{{Feed: "side", FirstSeq: 3, Parts: 5}}})
	if err != nil || replay.Angles != nil {
		t.Errorf("cut %+v: %v", replay, err)
	}
}

// The disk is slow, so a confirmation that waited only for the lead would come while the longer angle was unwritten.
func TestEveryAngleOfAConfirmedCutSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, oneOrigin)
	disk := newMemDisk(t, r, func() error { time.Sleep(5 * time.Millisecond); return nil })
	r.Start("o0", origin.On(disk))
	filmAPlay(t, r, "o0")
	_, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: kickOff + 2500, To: kickOff + 4900})
	left := disk.CrashClone(vfs.CrashCloneCfg{})
	rig.Must(t, err)
	r.Stop("o0")
	r.Start("o0", origin.On(memDisk{left, disk.step}))
	l := r.StartLink(0, nil)
	wantAngle(t, r, l, "goal", 0, 11, 15, kickOff+2000)
	wantAngle(t, r, l, "goal.side", 1, 50, 22, kickOff+700)
}
