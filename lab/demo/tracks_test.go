package demo_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

const (
	shortParts media.Cadence = 20
	// ownSeconds is the length of an ownEncoder's loop. It is a whole number of sound frames.
	ownSeconds = 8
)

// ownEncoder is a venue's, which makes parts of 100 ms. It has the lowest and the top rung of thin, two commentaries and captions. The picture
// flashes at each odd second. The first commentary beeps with that, and the second half a second later.
type ownEncoder struct {
	feed    ingest.Feed
	streams []*fmp4.PartTrack // each with all its samples, in the order of the feed's tracks
	scales  []int64
	sound   []byte // the first commentary's header
}

func newOwnEncoder(t testing.TB) *ownEncoder {
	const beep = `-f lavfi -i aevalsrc=0.5*sin(6000*t)*between(mod(t\,2)\,%[1]v\,%[1]v+0.2):s=48000 `
	film := []byte(run(t, `ffmpeg -v error -f lavfi -i color=black:256x144:r=30,drawbox=c=white:t=fill:enable=between(mod(t\,2)\,0.999\,1.19) %s%s-t %d `+
		"-map 0 -map 0 -map 1 -map 2 -s:v:1 640x360 -c:v libx264 -preset ultrafast -g 60 -bf 0 -sc_threshold 0 -c:a aac -b:a 32k "+
		"-f mp4 -movflags empty_moov+default_base_moof+frag_keyframe -", fmt.Sprintf(beep, 1), fmt.Sprintf(beep, 1.5), ownSeconds))
	firstFragment := bytes.Index(film, []byte("moof")) - 4
	header, err := cmaf.ReadInit(film[:firstFragment])
	rig.Must(t, err)
	fragments, err := cmaf.ReadFragments(film[firstFragment:])
	rig.Must(t, err)
	e := &ownEncoder{}
	var inits [][]byte
	for i, track := range header.Tracks {
		stream := &fmp4.PartTrack{ID: 1 + i/2}
		for _, fragment := range fragments {
			for _, run := range fragment.Tracks {
				if run.ID == track.ID {
					stream.Samples = append(stream.Samples, run.Samples...)
				}
			}
		}
		for j, sample := range stream.Samples {
			if sample.Duration, sample.IsNonSyncSample = 1024, false; track.Codec.IsVideo() {
				sample.Duration, sample.IsNonSyncSample = track.TimeScale/30, j%60 > 0
			}
		}
		if !track.Codec.IsVideo() { // the encoder opens with a frame of its own
			stream.Samples = stream.Samples[1:]
		}
		var init seekablebuffer.Buffer
		rig.Must(t, (&fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: stream.ID, TimeScale: track.TimeScale, Codec: track.Codec}}}).Marshal(&init))
		inits, e.streams, e.scales = append(inits, init.Bytes()), append(e.streams, stream), append(e.scales, int64(track.TimeScale))
	}
	e.sound = inits[2]
	e.feed = ingest.Feed{
		Name: "own", Title: "Own", Parts: shortParts.Parts(), Inits: [][]byte{inits[0], nil, inits[1]},
		Sound:    []ingest.Side{{Init: inits[2], Label: "Home", Language: "en"}, {Init: inits[3], Label: "Described", Language: "cy", Role: "description"}},
		Captions: []ingest.Side{{Label: "English", Language: "en", Role: "caption"}},
	}
	return e
}

// soundAlone is another encoder, of only the first commentary's opening silence, so that all its parts are short.
func (e *ownEncoder) soundAlone() *ownEncoder {
	feed := ingest.Feed{Name: "radio", Title: "Radio", Parts: shortParts.Parts(), Inits: [][]byte{e.sound, nil, nil}}
	silence := &fmp4.PartTrack{ID: e.streams[2].ID, Samples: slices.Repeat(e.streams[2].Samples[5:6], len(e.streams[2].Samples))}
	return &ownEncoder{feed: feed, streams: []*fmp4.PartTrack{silence}, scales: e.scales[2:3]}
}

func cueOf(index int) []byte {
	cue := fmt.Sprintf("00:%06.3f --> 00:%06.3f\npart %d", float64(index)/10, float64(index+1)/10, index)
	return []byte(cue + strings.Repeat("\n", media.PartAlign-len(cue)))
}

func (e *ownEncoder) part(n media.PartNumber) (part ingest.Part, _ error) {
	for i, stream := range e.streams {
		step := int64(stream.Samples[0].Duration)
		frame := func(n media.PartNumber) int64 { return (int64(n)*e.scales[i]/10 + step - 1) / step }
		chunk := &fmp4.PartTrack{ID: stream.ID, BaseTime: uint64(frame(n) * step)}
		for at := frame(n); at < frame(n+1); at++ {
			chunk.Samples = append(chunk.Samples, stream.Samples[at%(ownSeconds*e.scales[i]/step)])
		}
		video, err := cmaf.Chunk(n, chunk)
		if part = append(part, video); err != nil {
			return nil, err
		}
	}
	if e.feed.Captions == nil {
		return part, nil
	}
	return append(part, cueOf(shortParts.Index(n))), nil
}

// film sends each part on time, until ctx ends.
func (e *ownEncoder) film(ctx context.Context, t testing.TB, client *ingest.Client) {
	out, began := client.NewLanes(ctx), time.Now()
	defer out.Close()
	e.feed.Dates = media.Dates{{Filmed: media.InstantOf(began)}}
	var parts []ingest.Part
	for n := media.PartNumber(0); sleep.For(ctx, time.Until(began.Add(shortParts.Time(n+1)))); n++ {
		part, err := e.part(n)
		if err != nil {
			t.Error(err)
			return
		}
		e.feed.Began = began.Add(shortParts.Time(shortParts.At(shortParts.Seq(n), 0))) // or it would not go on after a blackout
		parts = append(slices.Clip(parts[:shortParts.Index(n)]), part)
		out.Post(ingest.Parcel{Feed: e.feed, Seq: shortParts.Seq(n), Parts: parts, Sent: len(parts) - 1})
	}
}

// wantBeeps fails unless a file has at least two flashes, and each beep between them comes so long after one, within 45 ms.
func wantBeeps(t *testing.T, file string, after float64) {
	t.Helper()
	said := run(t, "ffmpeg -v error -copyts -i %s -vf blackdetect=d=0.1,metadata=print:key=lavfi.black_end:file=- "+
		"-af silencedetect=d=0.1,ametadata=print:key=lavfi.silence_end:file=- -f null -", file)
	times := map[string][]float64{}
	for _, found := range regexp.MustCompile(`(black|silence)_end=([0-9.]+)`).FindAllStringSubmatch(said, -1) {
		at, _ := strconv.ParseFloat(found[2], 64)
		times[found[1]] = append(times[found[1]], at)
	}
	flashes := times["black"]
	unheard := func(flash float64) bool {
		return !slices.ContainsFunc(times["silence"], func(beep float64) bool { return math.Abs(beep-flash-after) <= 0.045 })
	}
	if len(flashes) < 2 || slices.ContainsFunc(flashes[:len(flashes)-1], unheard) {
		t.Errorf("it flashes at %v, and beeps at %v", flashes, times["silence"])
	}
}

// wantHLS has ffmpeg record a playlist.
func wantHLS(t *testing.T, playlist string) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "played.mkv")
	run(t, "timeout 40 ffmpeg -v error -i %s -t 6 -map 0:v:0 -map 0:a:0 -c copy %s", playlist, file)
	wantBeeps(t, file, 0)
}

// wantRenditions has ffmpeg record a multivariant playlist with its first sound, and at the same time with its second. It counts
// a sound that is inside the variant last.
func wantRenditions(t *testing.T, playlist string, firstSound int) {
	t.Helper()
	first, second := filepath.Join(t.TempDir(), "first.mkv"), filepath.Join(t.TempDir(), "second.mkv")
	run(t, "timeout 40 ffmpeg -v error -i %s -t 6 -map 0:v:0 -map 0:a:%d -c copy %s -t 6 -map 0:v:0 -map 0:a:m:language:cy -c copy %s",
		playlist, firstSound, first, second)
	wantBeeps(t, first, 0)
	wantBeeps(t, second, 0.5)
}

// viewed has a Go viewer play three segments of a feed from a cue, at the rung of the last. It returns them as a file, with their parts.
func (h *hall) viewed(t *testing.T, feed string, cue viewer.Cue, tracks ...string) (file string, parts []viewer.Part) {
	var mu sync.Mutex
	var movie []byte
	whole := 0
	phone := h.rig.OpenFan(viewer.Config{Ticket: h.ticket(t), Paths: h.rig.Paths(0), OnPart: func(p *viewer.Part) {
		mu.Lock()
		defer mu.Unlock()
		if whole == 3 {
			return
		} else if len(parts) > 0 && (parts[0].Ref.Rung != p.Ref.Rung || parts[len(parts)-1].Number()+1 != p.Number()) {
			movie, parts, whole = nil, nil, 0
		}
		kept := *p
		kept.Sides = slices.Clone(p.Sides)
		for i := range kept.Sides {
			kept.Sides[i].Video = slices.Clone(kept.Sides[i].Video)
		}
		if movie, parts = p.AppendTo(movie), append(parts, kept); p.Last() {
			whole++
		}
	}})
	defer phone.Close()
	rig.Must(t, phone.Select(tracks...))
	phone.Seek(feed, cue)
	rig.Eventually(t, func() error {
		status := phone.Status()
		mu.Lock()
		defer mu.Unlock()
		if whole < 3 {
			return fmt.Errorf("the viewer has %d parts: %+v", len(parts), status)
		}
		return nil
	})
	listed, err := phone.Tracks(t.Context(), feed, parts[0].Ref.Take)
	if err != nil || len(listed) != 3 || listed[1].Track != "sound1" || listed[1].Label != "Described" {
		t.Errorf("the viewer lists the tracks %+v: %v", listed, err)
	}
	site := discovery.Client{HTTP: http.DefaultClient, URLs: []string{h.door + "/L0"}}
	told, err := site.Venue(t.Context())
	rig.Must(t, err)
	rendition, err := site.Rendition(t.Context(), parts[0].Ref.ID().String(), parts[0].Ref.Rung, told.ManifestKeys)
	rig.Must(t, err)
	file = filepath.Join(t.TempDir(), "played.mp4")
	rig.Must(t, os.WriteFile(file, slices.Concat(rendition.Init, movie), 0o600))
	return file, parts
}

//suite:test takes=100s
func TestATakeWithShortPartsSideTracksAndAMissingRungPlaysEverywhere(t *testing.T) {
	h, encoder := hallWithOwnEncoder(t)

	t.Run("the Go viewer", func(t *testing.T) {
		file, parts := h.viewed(t, "own", viewer.Cue{Live: true})
		wantBeeps(t, file, 0)
		if p := parts[len(parts)-1]; len(parts) != 60 || p.Index != 19 || p.PlayTime > 100*time.Millisecond || p.Ref.Rung == 1 || len(p.Sides) != 1 {
			t.Errorf("it has %d parts, the last of which is %+v", len(parts), p.Header)
		}
	})
	t.Run("another commentary, with captions", func(t *testing.T) {
		file, parts := h.viewed(t, "own", viewer.Cue{Live: true}, "sound1", "captions0")
		wantBeeps(t, file, 0.5)
		for _, p := range parts {
			if len(p.Sides) != 2 || !bytes.Equal(p.Sides[1].Video, cueOf(p.Index)) {
				t.Fatalf("part %d has the side tracks %+v", p.Index, p.Sides)
			}
			if want := []viewer.Caption{{To: 100 * time.Millisecond, Text: fmt.Sprint("part ", p.Index)}}; !slices.Equal(p.Captions(), want) {
				t.Fatalf("part %d has the captions %+v", p.Index, p.Captions())
			}
		}
	})
	t.Run("the list of tracks", func(t *testing.T) {
		_, list := get(h.door + "/L0/v1/feeds/own/tracks")
		for _, want := range []string{`"parts":20`, `{"track":"2","kind":"picture"`, `{"track":"sound1","kind":"sound","label":"Described","language":"cy","role":"description"`, `"captions0"`} {
			if !strings.Contains(list, want) || strings.Contains(list, `"track":"1"`) {
				t.Errorf("want %s in %s", want, list)
			}
		}
	})
	stock := func(t *testing.T, feed string) string {
		return fmt.Sprintf("%s/L1/hls/%s/%s/", h.door, h.ticket(t), feed)
	}
	t.Run("stock HLS", func(t *testing.T) {
		folder := stock(t, "own")
		_, ladder := get(folder + "ladder.m3u8")
		_, playlist := get(folder + "2/index.m3u8")
		if strings.Count(ladder, ",mp4a.40.2") != 2 || !strings.Contains(playlist, "PART-TARGET=0.2\n") || !strings.Contains(playlist, ".18.m4s") {
			t.Errorf("its playlists are\n%s\n%s", ladder, playlist)
		}
		wantHLS(t, folder+"2/index.m3u8")
	})
	gateway := freeport.Address(t)
	background(t, exec.Command(h.Program("kestrel"), "gateway", "--ticket", h.ticket(t), "--listen", gateway, h.door+"/L2"))
	t.Run("the gateway", func(t *testing.T) {
		rig.Eventually(t, func() error { _, _, err := rig.Get(t.Context(), http.DefaultClient, "http://"+gateway); return err })
		wantRenditions(t, "http://"+gateway+"/own/index.m3u8", 1)
	})
	cut, err := h.Origins.Cut(t.Context(), ingest.Cut{Name: "goal", Title: "Goal", Feed: "own", Seconds: 8})
	rig.Must(t, err)
	t.Run("a cut", func(t *testing.T) {
		wantHLS(t, stock(t, cut.Name)+"0/index.m3u8")
		wantRenditions(t, stock(t, cut.Name)+"index.m3u8?rung=0", 0)
		wantRenditions(t, "http://"+gateway+"/goal/index.m3u8", 1)
		file, _ := h.viewed(t, cut.Name, viewer.Cue{}, "sound1")
		wantBeeps(t, file, 0.5)
	})
	t.Run("the page", func(t *testing.T) {
		b := h.openBrowser(t)
		b.do(t, "goto", h.door)
		b.awaitPlay(t, 3)
		b.awaitHeight(t, topHeight)
		b.await(t, "video.webkitAudioDecodedByteCount > 0 && video.buffered.length === 1")
		b.watch(t, "goal")
		b.awaitPlay(t, 4)
		b.await(t, "Math.abs(video.duration - 8) < 2.1 && video.webkitAudioDecodedByteCount > 0")
		b.watch(t, "own")
		b.picksTracks(t)

		h.filmOwn(t, encoder.soundAlone())
		b.watch(t, "radio")
		b.await(t, "!listening.hidden && !video.muted && video.currentTime > 0 && navigator.mediaSession.metadata.title === 'Radio'")
		b.awaitReport(t, func(r *proto.Report) bool { return r.Report.MaxRung == 0 && r.Report.Speed >= plan.HalfSpeed }) // 75 kbit/s or less
		b.do(t, "eval", `Object.defineProperty(document, "hidden", { value: true }), document.dispatchEvent(new Event("visibilitychange"))`)
		b.await(t, "!video.paused && video.currentTime > %f", eval[float64](t, b, "video.currentTime")+2)

		b.picksRenditions(t, h.door, stock(t, "own")+"ladder.m3u8")
	})
}
