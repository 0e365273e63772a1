package camera_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/link"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin/camera"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var feed = ingest.Feed{Name: "main"}

// hall is two origins, a bare cache to look into, and a whole link for phones.
type hall struct {
	*rig.Rig
	t    *testing.T
	link rig.Link
}

func newHall(t *testing.T) hall {
	t.Parallel()
	r := rig.New(t, 2, func(v *venue.Venue) { v.Ladder = plan.Ladder{150, 300} })
	r.StartOrigins()
	r.Launch("L1", link.Run)
	return hall{r, t, r.StartLink(0, nil)}
}

func (h hall) background(run func(context.Context) error) {
	var running sync.WaitGroup
	h.t.Cleanup(running.Wait)
	running.Go(func() {
		if err := run(h.t.Context()); err != nil {
			h.t.Error(err)
		}
	})
}

func (h hall) film(source string) {
	encoder := h.Client(node.EncoderFolder)
	key := h.Keys(node.EncoderFolder).CameraKey
	h.background(func(ctx context.Context) error {
		return camera.Run(ctx, encoder, h.Venue.Ladder, venue.Feed{Name: feed.Name, Source: source}, key, new(node.Loop))
	})
}

func (h hall) waitFor(feed string, seqs int) (listed []media.Entry) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		if listed = h.link.Listing(feed).Entries; len(listed) < seqs {
			return fmt.Errorf("%s has %d seqs, want %d", feed, len(listed), seqs)
		}
		return nil
	})
	return listed[:seqs]
}

// wantPlays decodes a feed's first seqs at every rung, and checks that no frame is missing or out of its time.
func (h hall) wantPlays(feed string, seqs int) {
	h.t.Helper()
	listed := h.waitFor(feed, seqs)
	d, _ := h.link.Describe(feed)
	for rung, rendition := range d.Renditions {
		movie := slices.Clone(rendition.Init)
		for _, e := range listed {
			whole, err := h.link.Get(h.t.Context(), h.link.Ref(feed, e.Seq, plan.Rung(rung)), false)
			rig.Must(h.t, err)
			movie = append(movie, whole.Bytes...)
		}
		times := strings.Fields(run(h.t, movie, "ffprobe -select_streams v -show_entries frame=pts -of default=nk=1:nw=1 -"))
		if len(times) != 60*seqs {
			h.t.Fatalf("rung %d decodes to %d frames, want %d", rung, len(times), 60*seqs)
		}
		for i, got := range times {
			if want := fmt.Sprint(listed[0].Seq*180_000 + i*3000); got != want {
				h.t.Fatalf("rung %d: frame %d is at %s, want %s", rung, i, got, want)
			}
		}
		run(h.t, movie, "ffmpeg -xerror -i - -map 0:v -map 0:a -f null -")
	}
	if len(d.Renditions) != 2 || d.Renditions[1].Height != 234 || !strings.HasSuffix(d.Renditions[1].Codecs, ",mp4a.40.2") {
		h.t.Errorf("described as %+v", d)
	}
}

// watch opens a phone on the feed, and returns a look at what it has played.
func (h hall) watch() (played func() []*viewer.Segment) {
	ticket, err := h.Authority.Ticket("1", time.Hour)
	rig.Must(h.t, err)
	var mu sync.Mutex
	var segments []*viewer.Segment
	phone, err := viewer.Open(viewer.Config{
		Ticket: ticket, TLS: &tls.Config{RootCAs: h.Authority.PhoneRoots()}, ManifestKeys: h.Authority.ManifestKeys(),
		Paths: []viewer.Path{{Link: 1, Address: h.Venue.Links[1].Public}},
		OnSegment: func(s *viewer.Segment) {
			mu.Lock()
			defer mu.Unlock()
			segments = append(segments, s)
		},
	})
	rig.Must(h.t, err)
	h.t.Cleanup(phone.Close)
	phone.Watch(feed.Name)
	return func() []*viewer.Segment {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(segments)
	}
}

// wantSeen waits until the phone has played on past the camera's return, and decodes what it got.
func (h hall) wantSeen(played func() []*viewer.Segment) {
	h.t.Helper()
	last := h.waitFor(feed.Name, 4)[3].Seq
	rig.Eventually(h.t, func() error {
		if all := played(); len(all) < 2 || all[len(all)-1].Seq < last {
			return fmt.Errorf("the phone has played %d segments, and not up to seq %d", len(all), last)
		}
		return nil
	})
	d, _ := h.link.Describe(feed.Name)
	for _, s := range played() {
		run(h.t, slices.Concat(d.Renditions[s.Rung].Init, s.Bytes), "ffmpeg -xerror -i - -map 0:v -map 0:a -f null -")
	}
}

func command(ctx context.Context, line string) *exec.Cmd {
	words := strings.Fields(line)
	return exec.CommandContext(ctx, words[0], append([]string{"-v", "error"}, words[1:]...)...)
}

// run fails the test on any complaint.
func run(t *testing.T, stdin []byte, line string) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd := command(t.Context(), line)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil || stderr.Len() > 0 {
		t.Fatalf("%s: %v: %s", line, err, &stderr)
	}
	return string(out)
}

// push is a camera that sends 5 s and hangs up. Like a real one, it calls until it gets through.
func (h hall) push(inputs, output string) {
	rig.Eventually(h.t, func() error {
		line := fmt.Sprintf("ffmpeg %s -t 5 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 25 -c:a aac %s", inputs, output)
		if out, err := command(h.t.Context(), line).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	})
}

func TestAPushedFeedReachesAViewerAlsoAfterItsCameraDropsAndReturns(t *testing.T) {
	t.Parallel()
	for scheme, output := range map[string]string{
		"srt":  "-f mpegts srt://%s?linger=5&passphrase=%s",
		"rtmp": "-f flv rtmp://%s/live/%s",
		"rtsp": "-f rtsp -rtsp_transport tcp rtsp://%s/live/%s",
	} {
		t.Run(scheme, func(t *testing.T) {
			h, address := newHall(t), freeport.Address(t)
			h.film(scheme + "://" + strings.Replace(address, "127.0.0.1", "0.0.0.0", 1))
			key := h.Keys(node.EncoderFolder).CameraKey()
			played := h.watch()
			h.push("-re -f lavfi -i testsrc2=320x180:25 -f lavfi -i sine", fmt.Sprintf(output, address, key))
			h.waitFor("main", 2)
			h.push("-re -f lavfi -i testsrc2=160x120:60", fmt.Sprintf(output, address, key)) // other shape and rate, no sound
			h.wantPlays("main", 4)
			h.wantSeen(played)
			stranger := "ffmpeg -re -f lavfi -i testsrc2=160x120:25 -t 3 -c:v libx264 " + fmt.Sprintf(output, address, "not-the-cameras-key")
			if command(t.Context(), stranger).Run() == nil {
				t.Error("a stranger could push too")
			}
		})
	}
}

func TestAFileLoopsAndAReplayOfItStartsAtZero(t *testing.T) {
	h := newHall(t)
	file := filepath.Join(t.TempDir(), "short.mp4")
	run(t, nil, "ffmpeg -f lavfi -i testsrc2=180x320:24 -f lavfi -i sine -t 1.5 "+file)
	h.film(file)
	h.wantPlays("main", 3)
	replay, err := h.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
	if err != nil || replay.Seconds != 4 {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	h.wantPlays("goal", 2)
}

func TestAnEncodedClipLoopsWithoutASeam(t *testing.T) {
	h, dir := newHall(t), t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, h.Venue.Ladder, dir))
	encoder := h.Client(node.EncoderFolder)
	h.background(func(ctx context.Context) error { return camera.Loop(ctx, encoder, feed, dir) })
	h.wantPlays("main", 4)
}

func TestASourceThatIsNoVideoLeavesNoClip(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "notes.mp4")
	rig.Must(t, os.WriteFile(file, []byte("not a film"), 0o600))
	err := camera.Encode(t.Context(), file, 4, plan.Ladder{150}, dir)
	if err == nil || !strings.Contains(err.Error(), "Invalid data") || camera.Encoded(dir) {
		t.Errorf("got %v", err)
	}
}
