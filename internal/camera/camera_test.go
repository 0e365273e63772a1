package camera_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/origin"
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
	r.Launch("L1", edge.Run)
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

func (h hall) film(source string) { h.filmAs(venue.Feed{Name: feed.Name, Source: source}) }

func (h hall) filmAs(f venue.Feed) {
	encoder := h.ClientOf(h.Venue, node.EncoderFolder)
	key := h.Keys(node.EncoderFolder).CameraKey
	h.background(func(ctx context.Context) error {
		return camera.Run(ctx, encoder, h.Venue, f, key, new(node.Loop))
	})
}

// waitFor waits until a feed has so many seqs that have ended, in full or short.
func (h hall) waitFor(feed string, seqs int) (listed []media.Entry) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		if listed = slices.DeleteFunc(h.link.Listing(feed).Entries, func(e media.Entry) bool { return e.Open }); len(listed) < seqs {
			return fmt.Errorf("%s has %d seqs, want %d", feed, len(listed), seqs)
		}
		return nil
	})
	return listed[:seqs]
}

// wantPlays decodes a feed's first seqs at every rung, and checks that no frame is missing or out of its time. Only so
// many of the seqs may have ended short.
func (h hall) wantPlays(feed string, seqs, short int) {
	h.t.Helper()
	listed := h.waitFor(feed, seqs)
	cadence := h.link.Listing(feed).Cadence
	var want []string
	for i, e := range listed {
		for frame := range cadence.FramesBefore(e.Parts, 60) {
			want = append(want, fmt.Sprint((listed[0].Seq+i)*180_000+frame*3000))
		}
		if e.Parts < cadence.Parts() {
			short--
		}
	}
	if short < 0 {
		h.t.Fatalf("too many seqs ended short: %+v", listed)
	}
	d, _ := h.link.Describe(feed)
	for rung := range plan.Rung(len(h.Venue.Ladder)) {
		movie := slices.Clone(h.forPlayers(d, rung).Init)
		for _, e := range listed {
			video, err := h.link.Played(h.t.Context(), h.link.Ref(feed, e.Seq, rung))
			rig.Must(h.t, err)
			movie = append(movie, video...)
		}
		times := strings.Fields(run(h.t, movie, "ffprobe -select_streams v -show_entries frame=pts -of default=nk=1:nw=1 -"))
		if !slices.Equal(times, want) {
			h.t.Fatalf("rung %d decodes to frames at %v, want %v", rung, times, want)
		}
		run(h.t, movie, "ffmpeg -xerror -i - -map 0:v -map 0:a -f null -")
	}
	if d.Tracks(nil)&media.AllRungs != media.TracksOf(0, 1) || d.Renditions[1].Height != 234 || !strings.HasSuffix(h.forPlayers(d, 1).Codecs, ",mp4a.40.2") {
		h.t.Errorf("described as %+v", d)
	}
}

// segment is as much of one as a phone has played.
type segment struct {
	media.Ref
	Bytes []byte
}

// watch opens a phone on the feed, and returns a look at what it has played.
func (h hall) watch() (played func() []segment) {
	var mu sync.Mutex
	var segments []segment
	phone := h.OpenFan(viewer.Config{
		Ticket: h.Ticket(1), Paths: h.Paths(1),
		OnPart: func(p *viewer.Part) {
			mu.Lock()
			defer mu.Unlock()
			if p.Index == 0 {
				segments = append(segments, segment{Ref: p.Ref})
			}
			last := &segments[len(segments)-1]
			last.Bytes = p.AppendTo(last.Bytes)
		},
	})
	phone.Watch(feed.Name)
	return func() []segment {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(segments)
	}
}

// wantSeen waits until the phone has played on past the camera's return, and decodes what it got.
func (h hall) wantSeen(played func() []segment) {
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
		run(h.t, slices.Concat(h.forPlayers(d, s.Rung).Init, s.Bytes), "ffmpeg -xerror -i - -map 0:v -map 0:a -f null -")
	}
}

func command(ctx context.Context, line string) *exec.Cmd {
	words := strings.Fields(line)
	return exec.CommandContext(ctx, words[0], append([]string{"-v", "error"}, words[1:]...)...)
}

// run fails the test on any complaint.
func run(t testing.TB, stdin []byte, line string) string {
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
			h.wantPlays("main", 4, 1)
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
	h.wantPlays("main", 3, 0)
	replay, err := h.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
	if err != nil || replay.Seconds != 4 {
		t.Fatalf("cut %+v: %v", replay, err)
	}
	h.wantPlays("goal", 2, 0)

	marked, err := h.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "save", Feed: "main", From: replay.From + 500, To: replay.From + 900})
	if err != nil || marked.To != replay.From+1000 {
		t.Fatalf("cut %+v from %+v: %v", marked, replay, err)
	}
	h.wantPlays("save", 1, 1)
	if d, _ := h.link.Describe("save"); !bytes.HasPrefix(d.Shot.Picture, []byte("\xff\xd8")) {
		t.Errorf("its picture is %q", d.Shot.Picture)
	}
}

func TestAFeedWithAShortDelayHasShortPartsForPhonesAndCuts(t *testing.T) {
	t.Parallel()
	for name, passed := range map[string][]plan.Kbps{"transcoded": nil, "passed through": {150, 300}} {
		t.Run(name, func(t *testing.T) {
			h, file := newHall(t), filepath.Join(t.TempDir(), "ladder.ts")
			run(t, nil, "ffmpeg -f lavfi -i testsrc2=416x234:30 -f lavfi -i sine -filter_complex [0]split[a][b];[a]scale=256:144[s] -map [s] -map [b] -map 1 -t 20"+
				" -c:v libx264 -preset ultrafast -g 60 -b:v:0 40k -b:v:1 180k -c:a aac "+file)
			h.filmAs(venue.Feed{Name: feed.Name, Source: file, LiveDelaySeconds: 0.3, PassthroughKbps: passed})
			played := h.watch()
			h.wantPlays("main", 3, 0)
			h.wantSeen(played)
			if parts := h.link.Listing("main").Cadence.Parts(); parts != 40 {
				t.Errorf("a segment has %d parts", parts)
			}
			replay, err := h.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "goal", Feed: "main", Seconds: 4})
			rig.Must(t, err)
			h.wantPlays("goal", 2, 0)
			if parts := h.link.Listing("goal").Cadence.Parts(); parts != media.Parts {
				t.Errorf("a segment of its replay has %d parts", parts)
			}
			_, err = h.Client(node.OperatorFolder).Cut(t.Context(), ingest.Cut{Name: "save", Feed: "main", From: replay.From + 500, To: replay.From + 900})
			rig.Must(t, err)
			h.wantPlays("save", 1, 1)
		})
	}
}

func TestAnEncodedClipLoopsWithoutASeam(t *testing.T) {
	h, dir := newHall(t), t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, h.Venue.Ladder, dir))
	encoder := h.ClientOf(h.Venue, node.EncoderFolder)
	h.background(func(ctx context.Context) error { return camera.Loop(ctx, encoder, feed, dir, time.Now()) })
	h.wantPlays("main", 4, 0)
	h.wantSwitchable("main", 4)
}

// wantSwitchable decodes a feed's first seqs at each rung in turn, after one init segment.
func (h hall) wantSwitchable(feed string, seqs int) {
	h.t.Helper()
	d, _ := h.link.Describe(feed)
	movie := cmaf.ForAnyRung(d.Renditions[h.Venue.Ladder.Top()].Init)
	var want []string
	for i, e := range h.waitFor(feed, seqs) {
		rung := i % len(h.Venue.Ladder)
		if !cmaf.Switchable(d.Renditions[rung].Init) {
			h.t.Errorf("rung %d does not say that it is switchable", rung)
		}
		video, err := h.link.Video(h.t.Context(), h.link.Ref(feed, e.Seq, plan.Rung(rung)))
		rig.Must(h.t, err)
		movie, want = append(movie, video...), append(want, slices.Repeat([]string{fmt.Sprint(d.Renditions[rung].Height)}, 60)...)
	}
	if got := strings.Fields(run(h.t, movie, "ffprobe -select_streams v -show_entries frame=height -of default=nk=1:nw=1 -")); !slices.Equal(got, want) {
		h.t.Errorf("the pictures' heights are %v", got)
	}
}

// The files are an origin's data folder as v0.2.1 wrote it, with one fragment for each segment.
func TestAReplayThatWasSavedBeforePartsIsCopiedAndPlaysInParts(t *testing.T) {
	h := newHall(t)
	h.Stop("o0")
	h.Wipe("o0")
	rig.Must(t, os.CopyFS(filepath.Join(h.Dir("o0"), node.DataFolder), os.DirFS("testdata/v0.2.1")))
	h.Start("o0", origin.Run)
	h.wantPlays("goal", 2, 0)
	first, err := h.link.Await(t.Context(), h.link.Ref("goal", 1, 1), media.Parts)
	rig.Must(t, err)
	d, _ := h.link.Describe("goal")
	if frames := run(t, slices.Concat(d.Renditions[1].Init, first[0].Video), "ffprobe -select_streams v -show_entries frame=pts -of default=nk=1:nw=1 -"); len(strings.Fields(frames)) != 6 {
		t.Errorf("a first part alone decodes to %q", frames)
	}

	h.Stop("o1")
	h.Wipe("o1")
	h.Start("o1", origin.Run)
	for _, name := range []string{"o0", "o1", "L0"} {
		h.Stop(name)
	}
	h.Start("o1", origin.Run)
	h.link = h.StartLink(0, nil)
	h.wantPlays("goal", 2, 0)
	if copied, err := h.link.Await(t.Context(), h.link.Ref("goal", 1, 1), media.Parts); err != nil || !reflect.DeepEqual(copied, first) {
		t.Errorf("the copy has other parts: %v", err)
	}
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

// journal/angles.md: an encoder gives another date "only when the camera has dropped, or has drifted by half a frame". This
// camera's pictures come on time throughout, and its microphone fails after 4 s.
func TestACameraWhoseSoundStopsIsStillDatedRightly(t *testing.T) {
	h, file := newHall(t), filepath.Join(t.TempDir(), "match.mkv")
	args := "-loglevel error -f lavfi -i testsrc2=size=128x72:rate=30:duration=60 -f lavfi -i sine=duration=4 -c:v libx264 -preset ultrafast -g 30 -c:a aac"
	if said, err := exec.Command("ffmpeg", append(strings.Fields(args), file)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	h.film(file)
	first := h.waitFor(feed.Name, 1)[0].Seq
	time.Sleep(20 * time.Second)

	d, _ := h.link.Describe(feed.Name)
	from, to := media.Position(0).Until(media.PositionOf(first, 0)), media.Position(0).Until(media.PositionOf(first+10, 0))
	if late := d.Dates.FilmedAt(to).Sub(d.Dates.FilmedAt(from)) - (to - from); late > 250*time.Millisecond {
		t.Errorf("its pictures are now dated %v too late, so every angle that is cut from it is that far off: %v", late, d.Dates)
	}
}

func (h hall) forPlayers(d media.Description, rung plan.Rung) media.Rendition {
	r, err := cmaf.ForPlayers(d, media.Track(rung))
	rig.Must(h.t, err)
	return r
}
