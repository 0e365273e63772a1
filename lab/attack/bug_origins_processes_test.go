package attack_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// docs/operating.md: an origin takes "window_mb and 1 GB". Its disk hangs, and three plays are cut from ten cameras. Those
// film as fast as the origin takes it, so that the test need not wait for the window to move on.
func TestBugAnOriginWhoseDiskHangsKeepsWithinItsMemory(t *testing.T) {
	if knownbug.MayFail(t, "H9") {
		return
	}
	const cameras = 10
	a := originsOnly(t, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	// A pipe that nobody reads takes the place of the first file of video.
	for camera := range cameras {
		name := strings.TrimSuffix(fmt.Sprint("goal0.camera", camera), ".camera0")
		rig.Must(t, syscall.Mkfifo(a.path("nodes", "o0", node.DataFolder, name+"@0.kestrel.partial"), 0o600))
	}
	c, rungs, seq := a.client(node.EncoderFolder), (&rig.Rig{Venue: a.venue}).Rungs(0, 0), 0
	film := func(seqs int) {
		for end := seq + seqs; seq < end; seq++ {
			for camera := range cameras {
				rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: fmt.Sprint("camera", camera), Dates: media.Dates{{Seq: 0, Filmed: 1e12}}}, seq, rungs))
			}
		}
	}
	var operators sync.WaitGroup
	defer operators.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for play := range 3 {
		film(8)
		pressed, leave := context.WithTimeout(ctx, time.Second)
		operators.Go(func() {
			operator := a.client(node.OperatorFolder)
			defer operator.Close()
			defer leave()
			_, _ = operator.Cut(pressed, ingest.Cut{Name: fmt.Sprint("goal", play), Feed: "camera0", Seconds: 16}) // none is confirmed
		})
		sleep.For(ctx, time.Second)
	}
	film(15)
	if peak, most := a.PeakMB("o0"), a.venue.WindowMB+1024; peak > most {
		t.Errorf("the origin took %d MB, and may take %d", peak, most)
	}
}

// docs/video-in.md: an upload "leaves the fans' list if it is unfinished and gains no segment for 30 s". No camera is on air.
func TestBugAnAbandonedUploadLeavesTheFansListThoughNothingElseChanges(t *testing.T) {
	if knownbug.MayFail(t, "H17") {
		return
	}
	a := newArena(t, func(v *venue.Venue) { v.Ladder = v.Ladder[:1] })
	a.open()
	feed := ingest.Feed{Name: "goal", Length: 2, Inits: [][]byte{cmaftest.Header()}}
	rig.Must(t, a.client(node.EncoderFolder).Put(t.Context(), feed, 0, [][]byte{cmaftest.Segment{}.Bytes()}))
	link := discovery.Client{HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: a.phoneTLS()}}, URLs: []string{"https://" + a.venue.Links[0].Public}}
	listed := func() bool {
		programme, err := link.Programme(t.Context())
		rig.Must(t, err)
		return len(programme.Feeds) > 0
	}
	if time.Sleep(2 * time.Second); !listed() {
		t.Fatal("it was never listed")
	}
	if time.Sleep(media.Abandoned + 3*time.Second); listed() {
		t.Error("it is still listed 35 s after its last segment")
	}
}
