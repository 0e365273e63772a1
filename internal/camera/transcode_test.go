package camera

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The tests in this file put files through real ffmpegs as fast as those go, and measure what a player would get.

const (
	// flashes is white, and beeps sounds, for 0.2 s from each odd second.
	pulse   = "between(mod(t,2)-1,-0.001,0.199)"
	flashes = " -f lavfi -i color=black:320x180:r=30,drawbox=c=white:t=fill:enable='" + pulse + "' "
	beeps   = " -f lavfi -i aevalsrc='0.5*sin(2*PI*1000*t)*" + pulse + "':s=48000 "
	x264    = " -c:v libx264 -preset ultrafast -g 30 "
	x265    = " -c:v libx265 -preset ultrafast -x265-params log-level=none:pools=1:lossless=1"
)

const (
	frameRate  = 30
	partFrames = frameRate / 5
)

var oneRung = plan.Ladder{500} // of 416 by 234

// ff runs ffmpeg, and returns its output.
func ff(t *testing.T, stdin []byte, args string) []byte {
	t.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error "+args)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v: %s", args, err, &stderr)
	}
	return out
}

// fileOf has ffmpeg make a file with each of some arguments, and joins their bytes.
func fileOf(t *testing.T, suffix string, pieces ...string) string {
	t.Helper()
	var joined []byte
	name := filepath.Join(t.TempDir(), "source."+suffix)
	for _, args := range pieces {
		ff(t, nil, args+" -y "+name)
		piece, err := os.ReadFile(name)
		rig.Must(t, err)
		joined = append(joined, piece...)
	}
	rig.Must(t, os.WriteFile(name, joined, 0o600))
	return name
}

// movie is a feed's init segment and its first parts.
type movie []byte

var errEnough = errors.New("enough")

// record gathers so many seconds of an encoded stream.
func (m *movie) record(seconds int) func(io.Reader) error {
	var at media.Position
	return func(stream io.Reader) error {
		return cut(stream, frameRate, func(f *footage) error {
			if at == 0 {
				*m = f.movie()
			}
			part, err := f.take(at)
			if err != nil {
				return err
			}
			if *m, at = append(*m, played(part)...), at+1; media.Position(0).Until(at) == time.Duration(seconds)*time.Second {
				return errEnough
			}
			return nil
		})
	}
}

func transcodeFile(ctx context.Context, name string, seconds int) (m movie, err error) {
	t := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), frames: (seconds + 1) * frameRate}
	err = t.run(ctx, loopInput(name), m.record(seconds))
	return m, err
}

func movieOf(t *testing.T, name string, seconds int) movie {
	t.Helper()
	m, err := transcodeFile(t.Context(), name, seconds)
	if !errors.Is(err, errEnough) {
		t.Fatalf("the source ended early: %v", err)
	}
	return m
}

// onsets gives the seconds at which something comes on after a while.
func onsets(count, rate int, on func(int) bool) (seconds []float64) {
	last := -rate
	for i := range count {
		if on(i) {
			if i-last > rate/4 {
				seconds = append(seconds, float64(i)/float64(rate))
			}
			last = i
		}
	}
	return seconds
}

func (m movie) flashesAndBeeps(t *testing.T) (seen, heard []float64) {
	t.Helper()
	grey, sound := ff(t, m, "-i - -vf scale=1:1 -pix_fmt gray -f rawvideo -"), ff(t, m, "-i - -ac 1 -ar 8000 -f s16le -")
	seen = onsets(len(grey), frameRate, func(i int) bool { return grey[i] > 50 })
	heard = onsets(len(sound)/2, 8000, func(i int) bool { return int16(binary.LittleEndian.Uint16(sound[2*i:])) > 2000 })
	return seen, heard
}

// wantInStep checks that there is a flash at each odd second, and that all but the first few have their beep.
func (m movie) wantInStep(t *testing.T, seconds, silent int) {
	t.Helper()
	seen, heard := m.flashesAndBeeps(t)
	right := len(seen) == seconds/2 && len(heard) == len(seen)-silent
	for i := 0; right && i < len(seen); i++ {
		right = math.Abs(seen[i]-float64(2*i+1)) <= 0.1 && (i < silent || math.Abs(heard[i-silent]-seen[i]) <= 0.045)
	}
	if !right {
		t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
	}
}

func TestAFileKeepsItsPaceAndItsSound(t *testing.T) {
	const (
		both  = flashes + beeps + x264 + "-c:a aac "
		jump  = " -c copy -bsf setts=ts='TS+60000*gte(TS,2000)'" // only in a copy does every ffmpeg count these in milliseconds
		first = both + "-t 2 -output_ts_offset 100"
		then  = both + "-t 6 -output_ts_offset "
	)
	for name, c := range map[string]struct {
		suffix string
		pieces []string
		silent int
	}{
		"a jump ahead":             {suffix: "ts", pieces: []string{first, then + "162"}},
		"a short jump ahead":       {suffix: "ts", pieces: []string{first, then + "105"}},
		"a jump back":              {suffix: "ts", pieces: []string{first, then + "40"}},
		"a short jump back":        {suffix: "ts", pieces: []string{first, then + "101"}},
		"a wrap":                   {suffix: "ts", pieces: []string{then + "95440"}},
		"a jump in FLV":            {suffix: "flv", pieces: []string{"-i " + fileOf(t, "flv", both+"-t 8") + jump}},
		"a jump in Matroska":       {suffix: "mkv", pieces: []string{"-i " + fileOf(t, "mkv", both+"-t 8") + jump}},
		"a loop of MPEG-TS":        {suffix: "ts", pieces: []string{first}},
		"a loop of FLV":            {suffix: "flv", pieces: []string{first}},
		"a loop of MP4":            {suffix: "mp4", pieces: []string{both + "-t 2"}},
		"a loop of less sound":     {suffix: "mp4", pieces: []string{both + "-t 2 -af atrim=end=1.5"}},
		"a short gap":              {suffix: "flv", pieces: []string{both + "-t 8 -bsf:a noise=drop='between(n,80,83)'"}},
		"a long gap":               {suffix: "mkv", pieces: []string{both + "-t 8 -bsf:a noise=drop='between(n,20,200)'"}, silent: 2},
		"more channels":            {suffix: "ts", pieces: []string{first, then + "102.021 -ac 6"}},
		"another sample rate":      {suffix: "ts", pieces: []string{first, then + "102.021 -ar 32000"}},
		"other codecs":             {suffix: "ts", pieces: []string{first, then + "102 -c:a ac3 -c:v mpeg2video"}},
		"other PIDs":               {suffix: "ts", pieces: []string{first, then + "102 -mpegts_start_pid 600 -mpegts_service_id 7"}},
		"Opus":                     {suffix: "ts", pieces: []string{then + "0 -c:a libopus"}},
		"SMPTE 302M":               {suffix: "ts", pieces: []string{then + "0 -ac 2 -c:a s302m -strict -2"}},
		"a late track":             {suffix: "ts", pieces: []string{first + " -an", then + "102"}, silent: 1},
		"one after a wrap":         {suffix: "ts", pieces: []string{both + "-t 2 -an -output_ts_offset 95441", then + "95443"}, silent: 1},
		"a mute piece first":       {suffix: "ts", pieces: []string{first + " -an", then + "100"}, silent: 1},
		"two mute pieces":          {suffix: "ts", pieces: []string{first + " -an", first + " -an", then + "100"}, silent: 2},
		"pieces whose sound leads": {suffix: "ts", pieces: slices.Repeat([]string{both + "-t 4 -audio_preload 1500000"}, 2)},
		"one, and a jump":          {suffix: "ts", pieces: []string{first + " -an", then + "162"}, silent: 1},
		"two programmes": {suffix: "ts", pieces: []string{flashes + beeps + "-f lavfi -i sine" + x264 +
			"-t 8 -map 2 -map 0 -map 1 -program st=0 -program st=1:st=2"}},
		"another's sound": {suffix: "ts", pieces: []string{both + "-t 8 -program st=0 -program st=1"}, silent: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			movieOf(t, fileOf(t, c.suffix, c.pieces...), 6).wantInStep(t, 6, c.silent)
		})
	}
}

// Each piece has 2 s of pictures with one flash, and 4 s of sound with one beep.
func TestALoopedOrJoinedFilePlaysAllItsSoundBeforeItGoesOn(t *testing.T) {
	const piece = "-t 2" + flashes + "-t 2" + beeps + x264 + "-c:a aac -af apad=whole_dur=4"
	for suffix, pieces := range map[string]int{"mp4": 1, "mkv": 1, "ts": 1, "flv": 1, "joined.ts": 3} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, suffix, slices.Repeat([]string{piece}, pieces)...)
			seen, heard := movieOf(t, file, 10).flashesAndBeeps(t)
			near := func(within float64) func(a, b float64) bool {
				return func(a, b float64) bool { return math.Abs(a-b) <= within }
			}
			if !slices.EqualFunc(seen, []float64{1, 5, 9}, near(0.2)) || !slices.EqualFunc(seen, heard, near(0.045)) {
				t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
			}
		})
	}
}

func TestSoundIsKeptIfTheStampsOfFLVBeginHigh(t *testing.T) {
	name := fileOf(t, "flv", flashes+beeps+x264+"-c:a aac -t 8")
	flv, err := os.ReadFile(name)
	rig.Must(t, err)
	for tag := flv[13:]; len(tag) > 0; tag = tag[15+binary.BigEndian.Uint32(tag)&0xffffff:] {
		tag[7] = 0x90
	}
	rig.Must(t, os.WriteFile(name, flv, 0o600))
	movieOf(t, name, 6).wantInStep(t, 6, 0)
}

var barColours = [][3]int{{200, 30, 30}, {40, 160, 50}, {30, 60, 200}, {224, 172, 140}, {235, 235, 235}}

// bars is a second of upright barColours, through some filters.
func bars(width, height int, filters string) (args string) {
	for i, c := range barColours {
		args += fmt.Sprintf("color=0x%02x%02x%02x:%dx%d:r=30,format=gbrp[c%d];", c[0], c[1], c[2], width/len(barColours), height, i)
	}
	return "-f lavfi -i " + args + "[c0][c1][c2][c3][c4]hstack=5,trim=end_frame=1 -vf " + filters + ",loop=29:1,setpts=N/30/TB -r 30 "
}

func TestColoursComeOutAsTheyWereFilmed(t *testing.T) {
	const (
		from     = "zscale=tin=bt709:pin=bt709:min=gbr:rin=pc:npl=203:t=bt709:p=bt709:"
		untagged = ",format=yuv420p,setparams=colorspace=unknown:range=unknown:color_primaries=unknown:color_trc=unknown"
		wide     = ":p=bt2020:m=2020_ncl:r=tv,format=yuv420p10le"
	)
	hd, sd := bars(1280, 720, from+"m=bt709:r=tv"+untagged)+x264, bars(720, 576, from+"m=170m:r=tv"+untagged)+x264
	pq := bars(640, 360, from+"t=smpte2084"+wide) + x265
	for name, c := range map[string]struct {
		suffix string
		pieces []string
		within int
	}{
		"untagged HD":           {"ts", []string{hd}, 5},
		"untagged SD":           {"ts", []string{sd + "-aspect 16:9"}, 5},
		"HD that is BT.601":     {"mp4", []string{bars(1280, 720, from+"m=170m:r=tv,format=yuv420p") + x264}, 5},
		"full range":            {"ts", []string{bars(640, 360, from+"m=bt709:r=pc,format=yuv420p") + x264}, 5},
		"10 bits of it":         {"ts", []string{bars(640, 360, from+"m=bt709:r=pc,format=yuv422p10le") + x265}, 5},
		"JPEG":                  {"avi", []string{bars(1280, 720, "format=yuvj422p") + "-c:v mjpeg"}, 5},
		"RGB":                   {"mov", []string{bars(1280, 720, "format=rgb24") + "-c:v qtrle"}, 5},
		"BT.2020":               {"ts", []string{bars(640, 360, from+"t=2020_10"+wide) + x265}, 8},
		"PQ":                    {"ts", []string{pq}, 14},
		"HLG":                   {"mkv", []string{bars(640, 360, from+"t=arib-std-b67"+wide) + x265}, 14},
		"SD, HD and then PQ":    {"ts", []string{sd + "-aspect 16:9", hd, pq}, 14},
		"BT.601, then untagged": {"ts", []string{bars(1280, 720, from+"m=170m:r=tv,format=yuv420p") + x264, hd}, 5},
		"PQ, then untagged":     {"ts", []string{pq, bars(1280, 720, from+"m=bt709:r=tv"+untagged) + x265}, 14},
		"only the tags change": {"ts", []string{
			bars(640, 360, from+"m=bt709:r=tv,format=yuv420p10le") + x265, pq, bars(640, 360, from+"m=170m:r=pc,format=yuv420p10le") + x265,
		}, 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			movieOf(t, fileOf(t, c.suffix, c.pieces...), len(c.pieces)).wantBars(t, len(c.pieces), c.within)
		})
	}
}

func (m movie) wantBars(t *testing.T, seconds, within int) {
	t.Helper()
	rgb := ff(t, m, "-i - -vf scale=80:16:in_color_matrix=bt709:flags=area+accurate_rnd+full_chroma_int -pix_fmt rgb24 -f rawvideo -")
	for frame := partFrames; frame < seconds*frameRate; frame++ { // the encoder's first are coarse
		for bar, want := range barColours {
			got := rgb[3*((frame*16+8)*80+16*bar+8):][:3]
			if !slices.EqualFunc(got, want[:], func(g byte, w int) bool { return max(int(g)-w, w-int(g)) <= within }) {
				t.Fatalf("in frame %d, %v comes out as %v", frame, want, got)
			}
		}
	}
}

func TestASquareStaysSquare(t *testing.T) {
	const (
		square     = "-f lavfi -i color=black:640x360:r=25:d=1,drawbox=230:90:180:180:white:fill -vf "
		fields     = square + "setfield=tff,separatefields,setsar=1" + x265 + ":interlace=tff"
		interlaced = " -flags +ildct+ilme"
	)
	turned := filepath.Join(t.TempDir(), "turned.mp4")
	ff(t, nil, "-i "+fileOf(t, "mp4", square+"scale=480:360,transpose"+x264)+" -c copy -metadata:s:v rotate=90 "+turned)
	changing := []string{
		fields,
		square + "null" + x265,
		square + "setfield=tff,separatefields,setsar=1/2" + x265 + ":interlace=bff",
		square + "scale=720:576,setfield=tff,separatefields" + x265 + ":interlace=tff",
		square + "scale=480:576,setfield=tff,separatefields" + x265 + ":interlace=tff",
		square + "setfield=tff" + x264 + interlaced,
		square + "scale=720:576" + x264,
		square + "crop=480:360,scale=720:576" + x264,
		square + "scale=720:576,setfield=tff -c:v mpeg2video" + interlaced,
		square + "crop=202:360" + x264,
	}
	for file, seconds := range map[string]int{turned: 1, fileOf(t, "ts", changing...): len(changing)} {
		size := topSize(oneRung)
		grey := ff(t, movieOf(t, file, seconds), "-i - -pix_fmt gray -f rawvideo -")
		for frame := range seconds * frameRate {
			var white image.Rectangle
			for i, level := range grey[frame*size.Width*size.Height:][:size.Width*size.Height] {
				if x, y := i%size.Width, i/size.Width; level > 128 {
					white = white.Union(image.Rect(x, y, x+1, y+1))
				}
			}
			if want := image.Rect(150, 58, 267, 175); !white.In(want.Inset(-2)) || !want.Inset(2).In(white) {
				t.Fatalf("frame %d of %s has it at %v, want %v", frame, filepath.Base(file), white, want)
			}
		}
	}
}

func TestWhatCannotBeShownRightlyIsRefusedByName(t *testing.T) {
	for name, file := range map[string]string{
		"transfer log100": fileOf(t, "ts", flashes+x264+"-t 1 -vf setparams=color_trc=log100"),
		"MPEG1 Audio":     fileOf(t, "ts", beeps+"-t 20"),
	} {
		if _, err := transcodeFile(t.Context(), file, 1); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFileWhoseFirstPictureIsBeyondTheProbePlays(t *testing.T) {
	file := fileOf(t, "m2ts", "-itsoffset 8"+flashes+beeps+x264+"-fps_mode passthrough -t 12")
	if seen, _ := movieOf(t, file, 2).flashesAndBeeps(t); len(seen) != 1 {
		t.Errorf("flashes at %.3f", seen)
	}
}

func TestSoundThatLeadsAfterAMutePieceStaysInStep(t *testing.T) {
	const piece = flashes + beeps + x264 + "-c:a aac "
	movieOf(t, fileOf(t, "ts", piece+"-t 2 -an", piece+"-t 6 -audio_preload 1500000"), 6).wantInStep(t, 6, 1)
}

func TestASourceByURLPlaysOnAfterADamagedPicture(t *testing.T) {
	file := fileOf(t, "mp4", moving+x264+"-movflags faststart")
	clip, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	erase(clip[len(clip)/3:][:len(clip)/50])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(clip) }))
	defer server.Close()
	in, err := inputOf(server.URL+"/clip.mp4", oneRung, frameRate)
	if err != nil {
		t.Fatal(err)
	}
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), frames: 7 * frameRate}
	if err := coder.run(t.Context(), in, new(movie).record(6)); !errors.Is(err, errEnough) {
		t.Errorf("the source ended early: %v", err)
	}
}

// movieStart begins a movie of a feed's lowest rung and its sound.
func movieStart(feed ingest.Feed) movie {
	d := media.Description{Renditions: media.WithTrack([]media.Rendition{{Init: feed.Inits[0]}}, media.FirstSound, media.Rendition{Init: feed.Sound[0].Init})}
	r, _ := cmaf.ForPlayers(d, 0) // a movie with no header fails its test
	return r.Init
}

func (f *footage) movie() movie {
	var feed ingest.Feed
	f.declare(&feed)
	return movieStart(feed)
}

// played is what a part adds to such a movie.
func played(part ingest.Part) []byte { return slices.Concat(part[len(part)-1], part[0]) }
