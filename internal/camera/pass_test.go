package camera

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/tracks"
	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

var twoRungs = plan.Ladder{300, 900}

// aired is an outbox that keeps whole segments.
type aired struct {
	mu   sync.Mutex
	seqs []ingest.Parcel
}

func (*aired) Close() {}

func (a *aired) Post(p ingest.Parcel) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(p.Parts) == media.Cadence(p.Feed.Parts).Parts() && p.Sent > 0 && !slices.ContainsFunc(p.Parts[len(p.Parts)-1], func(video []byte) bool { return video == nil }) {
		a.seqs = append(a.seqs, p)
	}
}

// air runs a feed and its camera's command, in whose sources and words PORT1, PORT2 and KEY are filled in. It returns the first two whole
// segments in a row that are wanted.
func air(t *testing.T, feed venue.Feed, camera string, wanted func(ingest.Parcel) bool) []ingest.Parcel {
	return airBy(t, feed, wanted, func(ctx context.Context, fill func(string) string) {
		for camera != "" && sleep.For(ctx, restartPause) {
			said, err := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -v error "+fill(camera))...).CombinedOutput()
			t.Logf("the camera ended: %v: %s", err, said)
		}
	})
}

func airBy(t *testing.T, feed venue.Feed, wanted func(ingest.Parcel) bool, camera func(_ context.Context, fill func(string) string)) (seqs []ingest.Parcel) {
	_, port1, _ := net.SplitHostPort(freeport.Address(t))
	_, port2, _ := net.SplitHostPort(freeport.Address(t))
	fill := strings.NewReplacer("PORT1", port1, "PORT2", port2, "KEY", testKey).Replace
	if feed.Source, feed.Preset = fill(feed.Source), "ultrafast"; feed.MoreSources != nil {
		feed.MoreSources = []string{fill(feed.MoreSources[0])}
	}
	book, out := new(logbook), new(aired)
	st := &station{
		feed: feed, ladder: twoRungs, rate: frameRate, client: ingest.New(&venue.Venue{}, nil), keys: testKeys, loop: new(node.Loop),
		log: slog.New(slog.NewTextHandler(book, nil)), setMark: func() {},
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := st.run(ctx, func() *sender { return &sender{out: out} }); err != nil {
			t.Error(err)
		}
	})
	running.Go(func() { camera(ctx, fill) })
	for len(seqs) < 2 && sleep.For(ctx, 50*time.Millisecond) {
		out.mu.Lock()
		for i := 1; i < len(out.seqs); i++ {
			if a, b := out.seqs[i-1], out.seqs[i]; b.Seq == a.Seq+1 && wanted(a) && wanted(b) {
				seqs = []ingest.Parcel{a, b}
			}
		}
		out.mu.Unlock()
	}
	if seqs == nil {
		stop()
		running.Wait()
		t.Fatalf("no two segments have come: %s", &book.text)
	}
	return seqs
}

// movieAt plays some segments from time 0, with the rung and the sound at two places of their parts. An origin must take each part.
func movieAt(t *testing.T, seqs []ingest.Parcel, rung, sound int) movie {
	feed := seqs[0].Feed
	inits := slices.Concat(slices.DeleteFunc(slices.Clone(feed.Inits), func(init []byte) bool { return init == nil }), slices.Repeat([][]byte{feed.Sound[0].Init}, len(feed.Sound)))
	m := movieStart(ingest.Feed{Inits: inits[rung:], Sound: feed.Sound})
	for _, p := range seqs {
		for i, part := range p.Parts {
			for _, place := range []int{sound, rung} {
				header, err := cmaf.ParseHeader(inits[place])
				rig.Must(t, err)
				header.Cadence = media.Cadence(feed.Parts)
				_, err = header.Check(part[place], header.Cadence.At(p.Seq, i), 1)
				rig.Must(t, err)
				moved, err := header.Move(part[place], -seqs[0].Seq)
				rig.Must(t, err)
				m = append(m, moved...)
			}
		}
	}
	return m
}

// hasSound is false for the segments in which a source's sound may still be starting.
func hasSound(p ingest.Parcel) bool { return p.Seq > 0 }

// ladderFile has a small and a large picture, and two sounds. The second beeps half a second after the first.
func ladderFile(t *testing.T, rate string) string {
	const each = " -c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g 60 -sc_threshold 0 -b:v:0 240k -bf:v:0 0 -b:v:1 820k -bf:v:1 2 -x264-params nal-hrd=cbr -c:a aac "
	return fileOf(t, "ts", flashes+beeps+"-filter_complex [0]setpts=N/("+rate+")/TB,noise=alls=9:allf=t,split[a][b];[a]scale=160:90[s];"+
		"[1]asetrate=1600*"+rate+",aresample=48000,asplit[one][c];[c]adelay=500[two] -map [s] -map [b] -map [one] -map [two] -r "+rate+" -t 12.012"+each)
}

// wantPicturesOf checks that the movie's slices are an unbroken run of those of a file's track.
func (m movie) wantPicturesOf(t *testing.T, file string, track int) {
	t.Helper()
	const onlySlices = " -c copy -bsf:v h264_mp4toannexb,filter_units=pass_types=1|5 -f h264 -"
	if got := ff(t, m, "-i - -map 0:v"+onlySlices); len(got) < 1000 || !bytes.Contains(ff(t, nil, fmt.Sprint("-i ", file, " -map 0:", track, onlySlices)), got) {
		t.Errorf("the %d bytes of rung %d are not the encoder's", len(got), track)
	}
}

//suite:test takes=15s
func TestAnEncodersOwnPicturesGoOutInStepWithTheirSound(t *testing.T) {
	file, ntsc := ladderFile(t, "30"), ladderFile(t, "30000/1001")
	server := httptest.NewServer(http.FileServer(http.Dir(filepath.Dir(fileOf(t, "m3u8", "-i "+file+" -map 0 -c copy -hls_playlist_type vod")))))
	t.Cleanup(server.Close)
	const srt1, toSRT1 = "srt://0.0.0.0:PORT1", " -f mpegts srt://127.0.0.1:PORT1?passphrase=KEY"
	for name, c := range map[string]struct {
		venue.Feed
		file, output string
	}{
		"one MPEG-TS at 29.97": {venue.Feed{Source: srt1, PassthroughKbps: twoRungs}, ntsc, "-map 0 -c copy" + toSRT1},
		"RTMP beside SRT": {
			venue.Feed{Source: "rtmp://0.0.0.0:PORT2", MoreSources: []string{srt1}, PassthroughKbps: twoRungs}, file,
			"-map 0:1 -map 0:2 -c copy -f flv rtmp://127.0.0.1:PORT2/live/KEY -map 0:0 -c copy -output_ts_offset 100" + toSRT1,
		},
		"a single rendition by RTSP": {
			venue.Feed{Source: "rtsp://0.0.0.0:PORT1", PassthroughKbps: twoRungs[1:]}, fileOf(t, "mp4", "-i "+file+" -map 0 -c copy"),
			"-map 0:1 -map 0:2 -c copy -f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT1/KEY",
		},
		"a playlist":                      {venue.Feed{Source: server.URL + "/source.m3u8", PassthroughKbps: twoRungs}, file, ""},
		"PCM, which MPEG-TS cannot carry": {venue.Feed{Source: fileOf(t, "mov", "-i "+file+" -map 0:v -map 0:2 -map 0:2 -c:v copy -c:a pcm_s24le"), PassthroughKbps: twoRungs}, file, ""},
		"a looped file":                   {venue.Feed{Source: fileOf(t, "mkv", "-i "+file+" -map 0 -c copy"), PassthroughKbps: twoRungs}, file, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.output != "" {
				c.output = "-re -i " + c.file + " " + c.output
			}
			began := time.Now()
			seqs := air(t, c.Feed, c.output, hasSound)
			if took := time.Since(began); took < 5*time.Second {
				t.Errorf("three segments took %v", took)
			}
			for rung := range twoRungs {
				m := movieAt(t, seqs, rung, len(twoRungs))
				m.wantInStep(t, 4, 0)
				if slices.Contains(c.PassthroughKbps, twoRungs[rung]) {
					m.wantPicturesOf(t, c.file, rung)
				}
			}
		})
	}
}

//suite:test takes=10s
func TestASourcesOwnSoundGoesOutIfItFitsTheLadder(t *testing.T) {
	soundAt := func(kbps string) string {
		return fileOf(t, "mp4", flashes+beeps+"-f lavfi -i anoisesrc=a=0.002:r=48000 -filter_complex [1][2]amix=normalize=0 -t 12 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 60 -ac 2 -c:a aac -b:a "+kbps)
	}
	fits, rich, passed := soundAt("40k"), soundAt("128k"), twoRungs[:1]
	for name, c := range map[string]struct {
		venue.Feed
		file, output string
	}{
		"by SRT":             {venue.Feed{Source: "srt://0.0.0.0:PORT1", PassthroughKbps: passed}, fits, "-f mpegts srt://127.0.0.1:PORT1?passphrase=KEY"},
		"by RTMP":            {venue.Feed{Source: "rtmp://0.0.0.0:PORT1", PassthroughKbps: passed, LiveDelaySeconds: 0.3}, fits, "-f flv rtmp://127.0.0.1:PORT1/live/KEY"},
		"beside transcoding": {venue.Feed{Source: "rtsp://0.0.0.0:PORT1", LiveDelaySeconds: 0.3}, fits, "-f rtsp -rtsp_transport tcp rtsp://127.0.0.1:PORT1/KEY"},
		"too rich":           {venue.Feed{Source: "rtmp://0.0.0.0:PORT1", PassthroughKbps: passed, LiveDelaySeconds: 0.4}, rich, "-f flv rtmp://127.0.0.1:PORT1/live/KEY"},
		"rich, transcoded":   {venue.Feed{Source: "rtmp://0.0.0.0:PORT1", LiveDelaySeconds: 0.3}, rich, "-f flv rtmp://127.0.0.1:PORT1/live/KEY"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			seqs := air(t, c.Feed, "-re -i "+c.file+" -c copy "+c.output, hasSound)
			m := movieAt(t, seqs, 0, len(seqs[0].Parts[0])-1)
			m.wantInStep(t, 4, 0)
			const frames = " -map 0:a -c copy -f data -"
			if got := ff(t, m, "-i -"+frames); len(got) < 10_000 || bytes.Contains(ff(t, nil, "-i "+c.file+frames), got) != (c.file == fits) {
				t.Errorf("the %d bytes of sound are the source's: %v", len(got), c.file != fits)
			}
		})
	}
}

// captioned gives a file's first picture CEA-608 from its third second on, with a caption that shows for 0.5 s from each flash.
func captioned(t *testing.T, name string) string {
	in, err := os.Open(name)
	rig.Must(t, err)
	defer in.Close()
	var out bytes.Buffer
	track := &mpegts.Track{Codec: &codecs.H264{}}
	w := &mpegts.Writer{W: &out, Tracks: []*mpegts.Track{track}}
	rig.Must(t, w.Initialize())
	script := map[int]string{10: "\x14\x20", 11: "\x14\x60", 12: "Go", 13: "al", 30: "\x14\x2f", 45: "\x14\x2c"}
	var n int
	rig.Must(t, tracks.Splitter{Open: decode.Skip, Coded: func(c tracks.Coded) {
		if c.Track != 0x100 {
			return
		}
		if n >= 60 {
			c.Units = slices.Insert(c.Units, 1, []byte("\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc"+(script[n%60] + "\x80\x80")[:2]+"\xff\x80"))
		}
		n++
		rig.Must(t, w.WriteH264(track, int64(c.PTS*9/100_000), int64(c.DTS*9/100_000), c.Units))
	}}.Split(in))
	rig.Must(t, os.WriteFile(name+".ts", out.Bytes(), 0o600))
	return fileOf(t, "ts", "-copyts -i "+name+".ts -i "+name+" -map 0 -map 1:a -c copy")
}

func TestCaptionsAndEachListedSoundSurvive(t *testing.T) {
	file := captioned(t, ladderFile(t, "30"))
	sounds := []venue.Sound{{Track: 1, Label: "Home"}, {Track: 2, Label: "Away", Language: "es"}}
	for name, feed := range map[string]venue.Feed{"passed through": {PassthroughKbps: twoRungs[:1]}, "transcoded": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed.Source, feed.Sounds = "srt://0.0.0.0:PORT1", sounds
			seqs := air(t, feed, "-re -i "+file+" -map 0 -c copy -f mpegts srt://127.0.0.1:PORT1?passphrase=KEY", func(p ingest.Parcel) bool { return p.Feed.Captions != nil })
			if declared := seqs[0].Feed.Sound; len(declared) != 2 || declared[0].Role != "main" || declared[1].Label != "Away" || declared[1].Language != "es" {
				t.Errorf("its sounds are %+v", declared)
			}
			captions := len(seqs[0].Parts[0]) - 1
			movieAt(t, seqs, 0, captions-2).wantInStep(t, 4, 0)
			if seen, heard := movieAt(t, seqs, 0, captions-1).flashesAndBeeps(t); len(heard) != 2 || math.Abs(heard[1]-seen[1]-0.5) > 0.045 {
				t.Errorf("flashes at %.3f, and the second sound's beeps at %.3f", seen, heard)
			}
			var cues []string
			for _, part := range seqs[1].Parts {
				cues = append(cues, strings.Fields(string(part[captions]))...)
			}
			if len(cues) < 4 || cues[3] != "Goal" || cues[0] < "00:00:01.050" || cues[0] > "00:00:01.150" || cues[len(cues)-2] < "00:00:01.550" || cues[len(cues)-2] > "00:00:01.650" {
				t.Errorf("its cues are %q", cues)
			}
		})
	}
}
