package camera

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// joined has the first file's name.
func joined(t *testing.T, files ...string) string {
	var all []byte
	for _, file := range files {
		bytes, err := os.ReadFile(file)
		rig.Must(t, err)
		all = append(all, bytes...)
	}
	name := filepath.Join(t.TempDir(), "a, b:"+filepath.Base(files[0]))
	rig.Must(t, os.WriteFile(name, all, 0o600))
	return name
}

// published is what Publish would send of a file.
func published(t *testing.T, name string) (m movie, length time.Duration, err error) {
	file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	rig.Must(t, err)
	defer file.Close()
	s := &spool{file: file}
	if err := (Clip{File: name, Progress: unheeded}).encode(t.Context(), &venue.Venue{FrameRate: frameRate, Ladder: oneRung}, time.Hour, s); err != nil {
		return nil, 0, err
	}
	parts, err := os.ReadFile(file.Name())
	return append(movieStart(s.tracks), parts...), s.length(), err
}

func TestFilesThatWereJoinedArePlayedWhole(t *testing.T) {
	const first, second = flashes + beeps + "-t 4 ", flashes + beeps + "-t 2 -s 160x90 -ar 44100 -map 1 -map 0 "
	for _, c := range []struct{ first, second, args string }{
		{"ogv", "ogv", ""}, {"mp4", "mp4", x264}, {"mov", "mov", x264 + fragments}, {"mkv", "mkv", x264}, {"webm", "webm", "-c:v libvpx -deadline realtime -c:a libvorbis -live 1"},
		{"flv", "flv", x264 + "-c:a aac"}, {"wmv", "wmv", "-c:a pcm_s16le"}, {"avi", "avi", "-c:a pcm_s16le"}, {"nut", "nut", x264},
		{"mp4", "mkv", x264}, {"mkv", "ts", x264}, {"ts", "mp4", x264}, {"mp4", "ts", x264},
	} {
		t.Run(c.first+" and "+c.second, func(t *testing.T) {
			t.Parallel()
			file := joined(t, fileOf(t, c.first, first+c.args+" -af volume=0"), fileOf(t, c.second, second+c.args))
			m, length, err := published(t, file)
			if err != nil || math.Abs(length.Seconds()-6) > 0.21 {
				t.Fatalf("%v are published: %v", length, err)
			}
			m.wantInStep(t, 6, 2)
			movieOf(t, file, 6).wantInStep(t, 6, 2)
		})
	}
}

func TestAFileWithinAnotherIsNoPiece(t *testing.T) {
	t.Parallel()
	for _, live := range []string{"0", "1"} {
		file := fileOf(t, "mkv", moving+x264+"-attach "+fileOf(t, "mp4", moving+x264)+" -metadata:s:t mimetype=video/mp4 -live "+live)
		if _, length, err := published(t, file); err != nil || length != 8*time.Second {
			t.Errorf("%v are published: %v", length, err)
		}
	}
}

func TestAStreamThatIsJoinedToAnotherFormatIsNotLeftOut(t *testing.T) {
	for _, c := range []struct{ first, second, name string }{
		{"flv", "ts", "MPEG-TS"}, {"mp4", "m2ts", "MPEG-TS"}, {"nut", "ts", "MPEG-TS"}, {"ogv", "mpg", "MPEG-PS"}, {"flv", "vob", "MPEG-PS"},
		{"mpg", "ts", "MPEG-"}, {"ts", "mpg", "MPEG-"}, // ffmpeg may take these for either
	} {
		t.Run(c.first+" and "+c.second, func(t *testing.T) {
			t.Parallel()
			first, second := fileOf(t, c.first, moving+"-t 2"), fileOf(t, c.second, moving+"-t 2")
			if _, length, err := published(t, joined(t, first, second)); err == nil || !strings.Contains(err.Error(), "different formats, and the "+c.name) {
				t.Errorf("%v are published: %v", length, err)
			}
			if _, length, err := published(t, second); err != nil || length != 2*time.Second {
				t.Errorf("of the second alone, %v are published: %v", length, err)
			}
		})
	}
}

func TestWhatOnlyLooksLikeAJoinedStreamIsPublished(t *testing.T) {
	t.Parallel()
	for suffix, args := range map[string]string{
		"mkv": moving + x264 + "-attach " + fileOf(t, "ts", moving+"-t 2") + " -metadata:s:t mimetype=video/mp2t -live 1",
		"nut": "-f lavfi -i color=0x474000:64x36:r=30,format=rgb24 -c:v rawvideo", // each pixel is a tableStart
	} {
		if _, length, err := published(t, fileOf(t, suffix, args+" -t 2")); err != nil || length != 2*time.Second {
			t.Errorf("%s: %v are published: %v", suffix, length, err)
		}
	}
}

func TestAJoinedFileThatIsCutOffIsRefusedByItsNumber(t *testing.T) {
	t.Parallel()
	for suffix, args := range map[string]string{"mp4": "-movflags faststart", "mkv": ""} {
		one := fileOf(t, suffix, moving+x264+args)
		file := joined(t, one, one)
		info, err := os.Stat(file)
		rig.Must(t, err)
		rig.Must(t, os.Truncate(file, info.Size()*3/4))
		if _, _, err := published(t, file); err == nil || !strings.Contains(err.Error(), "number 2: it is damaged") {
			t.Errorf("%s: got %v", suffix, err)
		}
	}
}

func onceInput(name string) input {
	return input{decode: func(ctx context.Context, d *decode.Decoder) error {
		return readPieces(name, math.MaxInt64, func(pieces []piece) error { return playPieces(ctx, d, pieces) })
	}}
}

func checkSizeOf(name string) error {
	return readPieces(name, math.MaxInt64, func(pieces []piece) error {
		return eachPiece(pieces, func(i int) error { return checkSize(pieces[i].bytes) })
	})
}

func TestAPictureOfJPEG2000IsNoPiece(t *testing.T) {
	t.Parallel()
	if _, length, err := published(t, fileOf(t, "mxf", moving+"-t 2 -c:v jpeg2000")); err != nil || length != 2*time.Second {
		t.Errorf("%v are published: %v", length, err)
	}
}

func TestAClipOutlastsAStallBetweenItsPieces(t *testing.T) {
	t.Parallel()
	piece := onceInput(fileOf(t, "mp4", flashes+beeps+x264+"-t 2"))
	in := input{decode: func(ctx context.Context, d *decode.Decoder) error {
		err := piece.decode(ctx, d)
		d.EndFile(ctx)
		time.Sleep(2 * stallTime)
		return errors.Join(err, piece.decode(ctx, d))
	}}
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default(), frames: 5 * frameRate}
	if err := coder.run(t.Context(), in, new(movie).record(4)); !errors.Is(err, errEnough) {
		t.Errorf("it ended early: %v", err)
	}
}

// Each byte of that grey is MPEG-TS's mark. And a picture that seldom changes is reordered by over a second, which FLV's length includes.
func TestWholeClipsThatLookLikeOthersArePublished(t *testing.T) {
	for suffix, args := range map[string]string{
		"y4m": strings.Replace(flashes, "black", "0x404040", 1) + "-t 6 -vf drawbox=w=iw/4:h=ih/4:c=red:t=fill -pix_fmt yuv420p",
		"flv": flashes + beeps + "-t 8 -vf mpdecimate,trim=end=6 -fps_mode vfr -c:v libx264 -preset veryfast -threads 1 -af atrim=end=6.6 -c:a aac",
	} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			if _, length, err := published(t, fileOf(t, suffix, args)); err != nil || length < 6*time.Second || length > 6800*time.Millisecond {
				t.Errorf("%v are published: %v", length, err)
			}
		})
	}
}
