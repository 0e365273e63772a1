package attack_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// originsOnly is an arena in which only the origins run.
func originsOnly(t *testing.T, edits ...func(*venue.Venue)) *arena {
	a := newArena(t, edits...)
	for _, o := range a.Venue.Origins {
		a.Start(o.Name)
	}
	for _, o := range a.Venue.Origins {
		a.AwaitReady(o.Name)
	}
	return a
}

// journal/promise-list.md: a malformed segment is refused with 422, "and the feed goes on". Every parser is bounded.
func TestAFewMalformedBytesAreRefusedAndDoNotExhaustAnOrigin(t *testing.T) {
	words := func(words ...uint32) (b []byte) {
		for _, word := range words {
			b = binary.BigEndian.AppendUint32(b, word)
		}
		return b
	}
	box := func(name string, contents ...[]byte) []byte {
		body := slices.Concat(contents...)
		return slices.Concat(words(uint32(8+len(body))), []byte(name), body)
	}
	// A size of 1 says that the true one follows the name, in 64 bits.
	circle := slices.Concat(box("free"), words(1), []byte("free"), words(0xffff_ffff, 0xffff_fff8))
	endless := box("moof", box("mfhd", words(0, 1)), box("traf", box("tfhd", words(0, 1)), box("tfdt", words(0, 0)),
		words(1), []byte("trun"), words(0, 28, 1, 0xffff_fffe, 0)))

	for name, c := range map[string]struct{ init, part []byte }{
		"a box whose size leads back to the start":   {cmaftest.Header(), circle},
		"the same in a header":                       {circle, circle},
		"a run of four billion frames with no bytes": {cmaftest.Header(), endless},
	} {
		t.Run(name, func(t *testing.T) {
			a := originsOnly(t, func(v *venue.Venue) { v.Origins, v.Ladder = v.Origins[:1], v.Ladder[:1] })
			encoder, before := a.ClientOf(a.Venue, node.EncoderFolder), a.PeakMB("o0")
			answer := make(chan error, 1)
			go func() {
				answer <- encoder.PutParts(t.Context(), ingest.Feed{Name: "main", Inits: [][]byte{c.init}}, 0, []ingest.Part{{c.part}}, 0)
			}()
			err := <-answer
			if refusal, ok := errors.AsType[*ingest.Refusal](err); !ok || refusal.Status != http.StatusUnprocessableEntity {
				time.Sleep(3 * time.Second)
				t.Errorf("a part of %d bytes got no refusal (%v), and 3 s after the encoder gave up the origin had grown from %d to %d MB", len(c.part), err, before, a.PeakMB("o0"))
			}
		})
	}
}

// docs/replays.md: the command names the origins that have it there, and warns of any other, and a full disk stops nothing.
func TestACutThatOneOriginSavesIsConfirmedThoughTheOthersDiskIsFull(t *testing.T) {
	a := originsOnly(t, func(v *venue.Venue) { v.Ladder = v.Ladder[:1] })
	a.film("main")
	rig.Must(t, unix.Prlimit(a.Pid("o0"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 0, Max: unix.RLIM_INFINITY}, nil)) // no write to a file succeeds

	said, err := a.Command(t.Context(), node.OperatorFolder, "replay", "main", "goal", "--seconds", "4").CombinedOutput()
	a.Venue.Origins = a.Venue.Origins[1:]
	o1 := a.ClientOf(a.Venue, node.OperatorFolder)
	rig.Eventually(t, func() error {
		if all, err := o1.Feeds(t.Context()); !slices.ContainsFunc(all, func(s ingest.Status) bool { return s.Name == "goal" && s.Saved }) {
			return fmt.Errorf("o1 holds %v: %w", all, err)
		}
		return nil
	})
	if err != nil || !strings.Contains(string(said), "saved on o1") {
		t.Errorf("o1 has saved the replay and shows it to fans, but the command ended with %v: %s", err, said)
	}
}

// docs/install.md: an origin takes "window_mb and 1 GB". Its disk hangs, and three plays are cut from ten cameras. Those
// film as fast as the origin takes it, so that the test need not wait for the window to move on.
func TestAnOriginWhoseDiskHangsKeepsWithinItsMemory(t *testing.T) {
	const cameras = 10
	a := originsOnly(t, func(v *venue.Venue) { v.Origins = v.Origins[:1] })
	// A pipe that nobody reads takes the place of the first file of video.
	live := func(camera int) media.Description {
		return media.Description{Feed: fmt.Sprint("camera", camera), Take: 1}
	}
	var lead media.ID
	for camera := range cameras {
		footage := catalog.Footage{From: live(camera), End: media.PositionOf(8, 0)}
		id := media.ID{Feed: strings.TrimSuffix(fmt.Sprint("goal0.camera", camera), ".camera0"), Take: footage.Take(lead)}
		if camera == 0 {
			lead = id
		}
		rig.Must(t, syscall.Mkfifo(a.Path("nodes", "o0", node.DataFolder, id.String()+"@0.kestrel.partial"), 0o600))
	}
	c, rungs, seq := a.ClientOf(a.Venue, node.EncoderFolder), a.Rungs(0, 0), 0
	film := func(seqs int) {
		for end := seq + seqs; seq < end; seq++ {
			for camera := range cameras {
				rig.Must(t, c.Put(t.Context(), ingest.Feed{Name: live(camera).ID().String(), Dates: media.Dates{{Seq: 0, Filmed: 1e12}}}, seq, rungs))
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
			operator := a.ClientOf(a.Venue, node.OperatorFolder)
			defer operator.Close()
			defer leave()
			_, _ = operator.Cut(pressed, ingest.Cut{Name: fmt.Sprint("goal", play), Feed: "camera0", Seconds: 16}) // none is confirmed
		})
		sleep.For(ctx, time.Second)
	}
	film(15)
	if saved, _ := filepath.Glob(a.Path("nodes", "o0", node.DataFolder, "*@*.kestrel")); len(saved) > 0 {
		t.Errorf("the disk did not hang: it took %d files of video", len(saved))
	}
	if peak, most := a.PeakMB("o0"), a.Venue.WindowMB+1024; peak > most {
		t.Errorf("the origin took %d MB, and may take %d", peak, most)
	}
}

// docs/api.md: an upload leaves the fans' list if it is unfinished and gains no segment for 30 s. No camera is on air.
func TestAnAbandonedUploadLeavesTheFansListThoughNothingElseChanges(t *testing.T) {
	a := newArena(t, func(v *venue.Venue) { v.Ladder = v.Ladder[:1] })
	a.Open()
	feed := ingest.Feed{Name: "goal", Length: 2, Inits: [][]byte{cmaftest.Header()}}
	rig.Must(t, a.ClientOf(a.Venue, node.EncoderFolder).Put(t.Context(), feed, 0, [][]byte{cmaftest.Segment{}.Bytes()}))
	link := discovery.Client{HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: a.PhoneTLS()}}, URLs: []string{"https://" + a.Venue.Links[0].Public}}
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
