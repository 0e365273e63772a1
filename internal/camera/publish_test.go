package camera

import (
	"bytes"
	"errors"
	"image/jpeg"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func publishing(t *testing.T) *rig.Rig {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Ladder, v.Feeds = oneRung, []venue.Feed{{Name: "main"}} })
	r.StartOrigins()
	return r
}

func unheeded(string, time.Duration, time.Duration) {}

func TestAnyClipIsPublishedWholeWithAPoster(t *testing.T) {
	r := publishing(t)
	l, client := r.StartLink(0, nil), r.Client(node.OperatorFolder)
	for suffix, c := range map[string]struct {
		args   string
		ms     int64
		silent int
	}{
		"mp4":  {flashes + beeps + x264 + "-bf 3 -t 6.1", 6200, 0},
		"ts":   {flashes + beeps + "-c:v mpeg2video -c:a ac3 -t 4", 4000, 0},
		"webm": {flashes + beeps + "-c:v libvpx -deadline realtime -vf fps=25 -t 4.4", 4400, 0},
		"mkv":  {flashes + x264 + "-vf trim=end=4,select='eq(n,0)+eq(n,30)+eq(n,36)+eq(n,90)+eq(n,96)+eq(n,119)' -fps_mode passthrough -t 4", 4000, 2},
		"png":  {flashes + "-frames:v 1", 200, 0},
	} {
		var last time.Duration
		var mu sync.Mutex
		clip := Clip{File: fileOf(t, suffix, c.args), Name: suffix, Progress: func(_ string, done, _ time.Duration) {
			mu.Lock()
			defer mu.Unlock()
			last = done
		}}
		replay, err := clip.Publish(t.Context(), client, r.Venue)
		if err != nil || replay.LengthMs != c.ms || last.Milliseconds() != c.ms || len(replay.SavedOn) != 2 {
			t.Fatalf("%s: after progress to %v it gives %+v: %v", suffix, last, replay, err)
		}
		var m movie
		for seq := 0; int64(2000*seq) < c.ms; seq++ {
			rig.Eventually(t, func() error {
				video, err := l.Played(t.Context(), l.Ref(suffix, seq, 0))
				m = append(m, video...)
				return err
			})
		}
		d, _ := l.Describe(suffix)
		if _, err := jpeg.Decode(bytes.NewReader(d.Shot.Picture)); err != nil || d.Duration().Milliseconds() != c.ms {
			t.Errorf("%s: fans are offered %v, and its poster gives %v", suffix, d.Duration(), err)
		}
		lowest, err := cmaf.ForPlayers(d, 0)
		rig.Must(t, err)
		slices.Concat(lowest.Init, m).wantInStep(t, int(c.ms/1000), c.silent)
	}
}

func TestAClipKeepsAllThatComesBeforeAndAfterItsPictures(t *testing.T) {
	r := publishing(t)
	const still, slides = " -f lavfi -i testsrc2=64x36:r=1:d=1 ", " -f lavfi -i testsrc2=64x36:r=1/5 "
	for name, c := range map[string]struct {
		args           string
		seconds, beeps int
	}{
		"slides.mp4": {slides + beeps + "-t 15", 15, 7},
		"silent.mkv": {slides + "-t 10", 10, 0},
		"still.mp4":  {still + beeps + "-t 70", 70, 35},
		"still.ts":   {" -f lavfi -i testsrc2=64x36:d=1 " + beeps + "-t 8", 8, 4},
		"late.mkv":   {"-itsoffset 2" + flashes + beeps + "-t 8 -fps_mode vfr", 8, 4},
		"late.ts":    {"-itsoffset 2" + flashes + beeps + "-t 8 -fps_mode vfr", 8, 4},
		"ten.mkv":    {flashes + strings.Replace(beeps, "':s=", strings.Repeat("|0", 9)+"':s=", 1) + "-t 4 -c:a pcm_s16le", 4, 2},
		"offset.nut": {flashes + "-t 4 -output_ts_offset 9", 4, 0},
		"slides.avi": {slides + "-t 15", 15, 0},
		"slides.flv": {slides + "-t 15", 15, 0},
		"slides.ts":  {slides + "-t 15", 15, 0},
		"still.avi":  {" -f lavfi -i testsrc2=64x36:r=1/10:d=10 ", 10, 0},
		"two.avi":    {" -f lavfi -i testsrc2=64x36:d=4 -f lavfi -i anullsrc=d=4 -f lavfi -i anullsrc=d=7 -map 0 -map 1 -map 2 -c:a pcm_s16le ", 4, 0},
		"offset.mkv": {flashes + beeps + "-t 4 -output_ts_offset 9", 4, 2},
	} {
		file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
		rig.Must(t, err)
		s, clip := &spool{file: file}, Clip{File: fileOf(t, filepath.Ext(name)[1:], c.args+x264), Progress: unheeded}
		rig.Must(t, clip.encode(t.Context(), r.Venue, time.Hour, s))
		video, err := os.ReadFile(file.Name())
		rig.Must(t, errors.Join(err, file.Close()))
		seen, heard := append(movieStart(s.tracks), video...).flashesAndBeeps(t)
		inStep := !strings.HasPrefix(name, "late") || len(seen) == 3 && len(heard) == 4 && math.Abs(seen[0]-heard[1]) < 0.045
		if s.length() != time.Duration(c.seconds)*time.Second || len(heard) != c.beeps || !inStep {
			t.Errorf("%s lasts %v, with flashes at %.2f and beeps at %.2f", name, s.length(), seen, heard)
		}
	}
}

func TestAClipThatCannotBePublishedIsRefusedByItsCause(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 1, func(v *venue.Venue) { v.Ladder, v.Feeds, v.ReplaysMB = oneRung, []venue.Feed{{Name: "main"}}, 1 })
	r.StartOrigins()
	client, good, text := r.Client(node.OperatorFolder), fileOf(t, "mp4", flashes+x264+"-t 1"), filepath.Join(t.TempDir(), "notes.mp4")
	rig.Must(t, os.WriteFile(text, []byte("notes"), 0o600))
	_, err := Clip{File: good, Name: "first", Progress: unheeded}.Publish(t.Context(), client, r.Venue)
	rig.Must(t, err)
	half := func(suffix, args string) string {
		file := fileOf(t, suffix, flashes+beeps+x264+"-t 10 "+args)
		info, err := os.Stat(file)
		rig.Must(t, errors.Join(err, os.Truncate(file, info.Size()/2)))
		return file
	}
	zeroed := func(suffix, args string) string {
		file := fileOf(t, suffix, flashes+beeps+"-t 10 -c:a pcm_s16le "+args)
		info, err := os.Stat(file)
		rig.Must(t, errors.Join(err, os.Truncate(file, info.Size()/2), os.Truncate(file, info.Size())))
		return file
	}
	for _, c := range []struct{ file, name, title, words string }{
		{text, "a", "", "Invalid data"},
		{half("mp4", "-movflags faststart"), "a", "", "is damaged"},
		{half("mxf", "-c:v mpeg2video -r 25"), "a", "", "is damaged"},
		{half("flv", "-c:a aac"), "a", "", "is damaged"},
		{half("wmv", "-c:v wmv2"), "a", "", "is damaged"},
		{half("avi", "-c:v mjpeg -pix_fmt yuvj420p -c:a pcm_s16le"), "a", "", "is damaged"},
		{zeroed("mov", "-c:v prores -movflags faststart"), "a", "", "is damaged"},
		{zeroed("avi", "-c:v mjpeg -pix_fmt yuvj420p"), "a", "", "is damaged"},
		{fileOf(t, "wav", beeps+"-t 1"), "a", "", "no picture"},
		{fileOf(t, "mp4", flashes+x264+"-t 17"), "a", "", "longer than 16s"},
		{fileOf(t, "ts", flashes+x264+"-t 17"), "a", "", "longer than 16s"},
		{good, "first", "", "is taken"},
		{good, "main", "", "a camera"},
		{good, "my clip", "", plan.NameRule},
		{good, "a", strings.Repeat("é", 101), "202 bytes"},
	} {
		_, err := Clip{File: c.file, Name: c.name, Title: c.title, Progress: unheeded}.Publish(t.Context(), client, r.Venue)
		if err == nil || !strings.Contains(err.Error(), c.words) {
			t.Errorf("got %v, want %q", err, c.words)
		}
	}
	if replays, err := client.Replays(t.Context()); len(replays) != 1 {
		t.Errorf("the origins have %v: %v", replays, err)
	}
}

func TestOnlyAFileWithFewerBytesThanItStatesIsCutOff(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"avi", "asf"} {
		args := flashes + beeps + "-t 2 -f " + format
		piped, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-nostdin -f lavfi -i testsrc2=64x36:d=2 -f "+format+" -")...).Output()
		rig.Must(t, err)
		if stated := statedSize(bytes.NewReader(piped)); stated > int64(len(piped)) {
			t.Errorf("%s from a pipe is taken to state %d bytes, and has %d", format, stated, len(piped))
		}
		file := fileOf(t, format, args)
		rig.Must(t, checkSizeOf(file))
		info, err := os.Stat(file)
		rig.Must(t, errors.Join(err, os.Truncate(file, info.Size()*9/10)))
		if checkSizeOf(file) == nil {
			t.Errorf("nine tenths of %s pass for all of it", format)
		}
	}
	chunk := func(kind string) string { return "RIFF\x20\x00\x00\x00" + kind + strings.Repeat("\x00", 28) }
	if stated := statedSize(strings.NewReader(chunk("AVI ") + chunk("AVIX")[:30])); stated != 80 {
		t.Errorf("an AVI of two chunks of 40 bytes is taken to state %d", stated)
	}
}

func TestAnyFileGivesAValidName(t *testing.T) {
	for _, file := range []string{"/a/Half time (2).final.MOV", "ゴール.mp4", ".mp4", strings.Repeat("é1", 100)} {
		if name, title := NameAndTitleOf(file, seqZero); !plan.ValidName(name) || len(title) > venue.MaxTitleBytes || !strings.Contains(file, title) {
			t.Errorf("%s gives %q and %q", file, name, title)
		}
	}
}

func TestAClipThatAnOriginHasNoRoomForLeavesItsNameFree(t *testing.T) {
	t.Parallel()
	r := rig.New(t, 0, func(v *venue.Venue) { v.Ladder, v.ReplaysMB = oneRung, 1 })
	r.StartOrigins()
	r.Stop("o0")
	client, seqs := r.Client(node.OperatorFolder, "o1"), r.Venue.ReplaysMB<<20/r.Venue.Window().SeqBytes()/2+1
	clip := Clip{File: fileOf(t, "mp4", flashes+x264+"-t "+strconv.Itoa(2*seqs)), Name: "film", Progress: unheeded}
	if _, err := clip.Publish(t.Context(), client, r.Venue); err == nil || !strings.Contains(err.Error(), "while an origin is away") {
		t.Errorf("it gives %v", err)
	}
	rig.Must(t, clip.checkName(t.Context(), client, r.Venue))
}
