package origin_test

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
	"github.com/kestrel-fabric/kestrel/internal/origin/replaystore"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var goalByMarks = ingest.Cut{Name: "goal", Feed: "main", From: kickOff - 1000, To: kickOff + 4900}

func TestARepeatedCutGetsItsFirstAnswerThoughTheFootageIsGone(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	for _, request := range []ingest.Cut{goalByMarks, {Name: "save", Feed: "main", From: kickOff, Key: "one press"}} {
		filmAPlay(t, r, "o0")
		first, err := r.Client(node.OperatorFolder).Cut(t.Context(), request)
		rig.Must(t, err)
		r.Stop("o0")
		r.Start("o0", origin.Run)
		if again, err := r.Client(node.OperatorFolder).Cut(t.Context(), request); err != nil || !reflect.DeepEqual(again, first) {
			t.Errorf("the answer was %+v, and is now %+v: %v", first, again, err)
		}
	}
}

func TestAnotherPlayUnderAUsedNameIsNoRepeat(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, oneOrigin)
	r.Start("o0", origin.Run)
	film(t, r, "main", 0, 0)
	cut(t, r, "goal", "main")
	film(t, r, "main", 2, 0)
	_, err := r.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
	wantRefusal(t, err, http.StatusConflict, "which was cut from main at")
}

// videoDisk is the real disk, but calls a function before it saves a seq.
type videoDisk struct {
	replaystore.OS
	before func() error
}

func (d videoDisk) Create(path string) (replaystore.File, error) {
	if strings.Contains(path, "@") {
		if err := d.before(); err != nil {
			return nil, err
		}
	}
	return d.OS.Create(path)
}

// The origin restarts with only the replay's name on its disk. By then the camera has filmed more of the marks.
func TestARepeatFinishesTheCutThatWasBegun(t *testing.T) {
	t.Parallel()
	r, request := rig.New(t, 1, oneOrigin), ingest.Cut{Name: "goal", Feed: "main", From: kickOff, Key: "one press"}
	r.Start("o0", origin.On(videoDisk{before: func() error { return syscall.EIO }}))
	filmAPlay(t, r, "o0")
	_, err := r.Client(node.OperatorFolder).Cut(t.Context(), request)
	wantRefusal(t, err, http.StatusInsufficientStorage, "not saved")
	r.Stop("o0")
	r.Start("o0", origin.Run)
	_, err = r.Client(node.OperatorFolder).Cut(t.Context(), request)
	wantRefusal(t, err, http.StatusConflict, "was begun")

	filmAPlay(t, r, "o0")
	rig.Must(t, r.Client(node.EncoderFolder).PutParts(t.Context(), live, 12, r.Parts(12, 0), 0))
	_, err = r.Client(node.OperatorFolder).Cut(t.Context(), request)
	rig.Must(t, err)
	wantAngle(t, r, r.StartLink(0, nil), "goal", 0, 10, 26, kickOff)
}

// One origin lacks the footage, and the caller gives up while the other is saving it.
func TestACutThatMayHaveBeenMadeIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	r, hung := rig.New(t, 0, nil), make(chan struct{})
	defer close(hung)
	r.Start("o1", origin.On(videoDisk{before: func() error { <-hung; return nil }}))
	film(t, r, "main", 0, 0, "o1")
	both := r.Client(node.OperatorFolder)
	r.Venue.Origins[1].Address = "127.0.0.1:1" // which keeps o0 from catching up
	o0 := r.Start("o0", origin.Run)
	r.Venue.Origins[1].Address = r.Gates["o1"].Address()

	ctx, giveUp := context.WithCancel(t.Context())
	var err error
	var cutting sync.WaitGroup
	cutting.Go(func() {
		_, err = both.Cut(ctx, ingest.Cut{Name: "goal", Feed: "main", FirstSeq: new(0), Parts: media.Parts})
	})
	waitForSeqs(t, r, "o1", "goal", 0)
	waitFor(t, "o0 has refused", func() bool { return rig.Metric(t, o0, "kestrel_origin_refusals_total", "") > 0 })
	giveUp()
	cutting.Wait()
	wantRefusal(t, err, http.StatusGatewayTimeout, "may have cut goal")
}

// The origin that made the replay dies unheard. The other has less of the play, so the repeat is another take.
func TestACutThatOriginsMadeApartIsShownOnceAndWithdrawnOnce(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, nil)
	var names []string
	for first, o := range []string{"o0", "o1"} {
		r.Start(o, origin.Run)
		c := r.Client(node.EncoderFolder, o)
		for seq := first; seq < 3; seq++ {
			rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live.Name, Dates: media.Dates{{Seq: 0, Filmed: kickOff}}}, seq, r.Rungs(seq, 0)))
		}
		replay, err := c.Cut(t.Context(), goalByMarks)
		rig.Must(t, err)
		names = append(names, replay.Name)
		r.Stop(o)
	}
	r.StartOrigins()
	l := r.StartLink(0, nil)
	wantServed(t, l, names[0], 0, r.Rungs(0, 0))
	wantServed(t, l, names[1], 0, r.Rungs(1, 0))
	var shown []string
	for name, d := range l.Feeds() {
		if d.Kind == media.Replay {
			shown = append(shown, name)
		}
	}
	if !slices.Equal(shown, names[:1]) {
		t.Errorf("of %v, fans are shown %v", names, shown)
	}
	if w, err := r.Client(node.OperatorFolder).Withdraw(t.Context(), names[1]); err != nil || len(w.FullNames) != 2 {
		t.Errorf("withdrew %+v: %v", w, err)
	}
}
