package origin_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestADraftAndItsAnglesReachNoEdgeUntilItIsApproved(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	r.StartOrigins()
	filmAPlay(t, r, "o0", "o1")
	l, operator := r.StartLink(0, nil), r.Client(node.OperatorFolder)
	replay, err := operator.Cut(t.Context(), ingest.Cut{Name: "foul", Feed: "main", From: kickOff + 2500, To: kickOff + 4900, Draft: true})
	if err != nil || !replay.Unapproved || len(replay.Angles) != 1 {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	wantHidden := func(marker string) {
		t.Helper()
		cut(t, r, marker, "main") // by the time that the edge has this, it has all earlier news
		waitFor(t, "the later replay", func() bool { _, known := l.Describe(marker); return known })
		for _, name := range []string{"foul", "foul.side"} {
			if _, known := l.Describe(name); known {
				t.Errorf("the edge offers %s", name)
			}
		}
	}
	wantHidden("goal")
	waitForSaved(t, r, "o1", "foul.side")
	r.Stop("o1")
	r.Start("o1", origin.Run)
	waitForSeqs(t, r, "o1", "main", 10, 11)
	r.Stop("o0")
	wantHidden("save")

	_, err = operator.Approve(t.Context(), "foul.side")
	wantRefusal(t, err, http.StatusConflict, "approved with its lead")
	if approved, err := operator.Approve(t.Context(), "foul"); err != nil || approved.Unapproved {
		t.Fatalf("it is approved as %+v: %v", approved, err)
	}
	wantAngle(t, r, l, "foul", 0, 11, 15, kickOff+2000)
	if side := wantAngle(t, r, l, "foul.side", 1, 50, 22, kickOff+700); side.Shot.Source != "side" {
		t.Errorf("the angle is of %q", side.Shot.Source)
	}
	r.Start("o0", origin.Run)
	rig.Eventually(t, func() error {
		if found, err := r.Client(node.OperatorFolder, "o0").Find(t.Context(), "foul"); err != nil || found.Unapproved {
			return errors.Join(err, errors.New("the origin that was away has not heard of it"))
		}
		return nil
	})
}

func TestTheLogOfActionsIsWhatEitherOriginHas(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	_, o1 := r.StartOrigins()
	for i, origins := range [][]string{{"o0"}, {"o0", "o1"}, {"o1"}} {
		a := ingest.NewAction(time.Unix(int64(10*i), 0), "cut", "title=\"1-0\"\n\x1b[2J")
		rig.Must(t, r.Client(node.OperatorFolder, origins...).LogAction(t.Context(), a, time.Minute))
	}
	r.Stop("o0")
	r.Start("o0", origin.Run)
	all, err := r.Client(node.OperatorFolder).Actions(t.Context())
	if err != nil || len(all) != 3 || all[0].At != 20_000 || all[2].Detail != `title="1-0" [2J` {
		t.Errorf("the log is %+v: %v", all, err)
	}

	hasAll := func(name string) {
		rig.Eventually(t, func() error {
			if own, err := r.Client(node.OperatorFolder, name).Actions(t.Context()); !slices.Equal(own, all) {
				return errors.Join(err, errors.New(name+" has not copied what it missed"))
			}
			return nil
		})
	}
	hasAll("o0")
	r.Stop("o1")
	rig.Must(t, os.RemoveAll(o1.DataDir))
	r.Start("o1", origin.Run)
	hasAll("o1")
}

func TestACutWaitsForItsEndThoughAnOriginStops(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.StartOrigins()
	originsKeepFilming(t, r, "main", 0)
	now := media.InstantOf(time.Now())
	stopped := make(chan struct{})
	time.AfterFunc(time.Second, func() { r.Stop("o0"); close(stopped) })
	replay, err := r.ClientOf(r.Venue, node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", From: now - 4000, To: now + 7000})
	if <-stopped; err != nil || replay.To < now+7000 || len(replay.Lacks) > 0 {
		t.Errorf("at %v it is cut as %+v: %v", now, replay, err)
	}
}

func TestADownloadOfATakeThatCannotSwitchHasTheHighestRungThatAllOfItHas(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, nil)
	r.StartOrigins()
	operator, clip := r.Client(node.OperatorFolder), withSound
	clip.Name, clip.Length = "clip~000000000001", 2
	rig.Must(t, putTracks(t, operator, clip, 0, base|media.TracksOf(1, 2)))
	rig.Must(t, putTracks(t, operator, clip, 1, base|media.TracksOf(1)))
	waitForSaved(t, r, "o1", "clip")
	listed, err := operator.Find(t.Context(), "clip")
	rig.Must(t, err)
	r.Stop("o0")
	var file bytes.Buffer
	rig.Must(t, operator.Download(t.Context(), &file, listed, false))
	for seq := range clip.Length {
		for _, part := range slices.Concat(trackOf(t, seq, 1), trackOf(t, seq, media.FirstSound)) {
			if !bytes.Contains(file.Bytes(), part) {
				t.Fatalf("its %d bytes lack some of seq %d", file.Len(), seq)
			}
		}
	}
}
