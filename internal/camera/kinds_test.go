package camera

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// eachClip publishes what ffmpeg makes with each of some arguments, under a name that ends in the format's suffix.
func eachClip(t *testing.T, seconds int, clips map[string]string, check func(*testing.T, movie)) {
	for name, args := range clips {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, length, err := published(t, fileOf(t, filepath.Ext(name)[1:], args))
			if over := length - time.Duration(seconds)*time.Second; err != nil || over < 0 || over > time.Second/5 {
				t.Fatalf("%v are published: %v", length, err)
			}
			check(t, m)
		})
	}
}

func channels(count int) string {
	return strings.Replace(beeps, "':s=", strings.Repeat("|0", count-1)+"':s=", 1)
}

func TestAClipsLengthIsThatOfItsPictureAndSound(t *testing.T) {
	text := func(name, content string) string {
		name = filepath.Join(t.TempDir(), name)
		rig.Must(t, os.WriteFile(name, []byte(content), 0o600))
		return " -i " + name + " "
	}
	const clip, chapter = "-t 4" + flashes + "-t 4" + beeps, ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1000\nSTART=0\nEND=%d\ntitle=%s\n"
	const posing = "Duration: 00:00:30 [error] partial file\\\nn:0 pts:0 pts_time:0 fmt:s16 channels:2 rate nb_samples:24000 ."
	eachClip(t, 4, map[string]string{
		"title.mp4":     clip + text("a", fmt.Sprintf(chapter, 2000, posing)) + "-map_chapters 2" + x264,
		"tag.mkv":       clip + text("b", ";FFMETADATA1\ncomment="+posing+"\n") + "-map_metadata:s:v 2:g" + x264,
		"chapter.mp4":   clip + text("c", fmt.Sprintf(chapter, 30000, "Long")) + "-map_chapters 2" + x264,
		"subtitles.mkv": clip + text("d.srt", "1\n00:00:01,000 --> 00:00:20,000\nGoal\n") + x264,
		"subtitles.mp4": clip + text("e.srt", "1\n00:00:01,000 --> 00:00:20,000\nGoal\n") + x264 + "-c:s mov_text",
		"language.mov":  clip + "-t 9" + beeps + "-map 0 -map 1 -map 2" + x264,
	}, func(t *testing.T, m movie) { m.wantInStep(t, 4, 0) })
}

func TestAMuteRecordingKeepsItsStill(t *testing.T) {
	const still = flashes + "-t 12 -vf select='lt(t,1.3)+gt(t,8.99)' -fps_mode vfr" + x264
	check := func(t *testing.T, m movie) {
		if seen, _ := m.flashesAndBeeps(t); !slices.Equal(seen, []float64{1, 9, 11}) {
			t.Errorf("flashes at %.3f", seen)
		}
	}
	eachClip(t, 12, map[string]string{"a.flv": still, "a.ts": still}, check)
	check(t, movieOf(t, fileOf(t, "mkv", still), 12))
}

func TestReorderedPicturesStayInStepWithNoTimesToShowThemAt(t *testing.T) {
	const clip = flashes + beeps + "-t 4 -vf fps=25 -c:a pcm_s16le "
	eachClip(t, 4, map[string]string{
		"h264.avi": clip + "-c:v libx264 -preset veryfast -bf 3", "mpeg4.avi": clip + "-vf fps=15 -c:v mpeg4 -bf 2", "h264.wmv": clip + "-c:v libx264 -preset veryfast -bf 3",
	}, func(t *testing.T, m movie) { m.wantInStep(t, 4, 0) })
}

func TestOddSoundCostsNoPicture(t *testing.T) {
	for name, args := range map[string]string{"mkv": channels(12) + "-c:a pcm_s16le", "ts": channels(10) + "-c:a libopus -mapping_family 255 -f matroska"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			movieOf(t, fileOf(t, name, flashes+args+x264+"-t 2"), 4).wantInStep(t, 4, 0)
		})
	}
	t.Run("live", func(t *testing.T) {
		t.Parallel()
		m, _, _ := served(t, "/live", flashes+channels(10)+"-vf realtime"+x264+"-c:a pcm_s16le -f nut", 2)
		m.wantInStep(t, 2, 0)
	})
	t.Run("an unknown codec", func(t *testing.T) {
		t.Parallel()
		file := edited(t, fileOf(t, "mkv", flashes+beeps+x264+"-t 2 -c:a flac"), func(b []byte) []byte { return []byte(strings.Replace(string(b), "A_FLAC", "A_NONE", 1)) })
		movieOf(t, file, 4).wantInStep(t, 4, 2)
		if _, _, err := published(t, file); err == nil {
			t.Error("it is published without its sound")
		}
	})
}

func edited(t *testing.T, file string, edit func([]byte) []byte) string {
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	name := filepath.Join(t.TempDir(), filepath.Base(file))
	rig.Must(t, os.WriteFile(name, edit(bytes), 0o600))
	return name
}

// woven is an interlaced bar that moves by a twentieth of the width from each field to the next.
func woven(size string) string {
	return fmt.Sprintf("-f lavfi -i color=black:%s:r=60,split[a][b];[b]crop=iw/8,negate[c];[a][c]overlay=x='mod(n,16)*W/20',tinterlace=interleave_top,setfield=tff -t 1 ", size)
}

func (m movie) wantUncombed(t *testing.T) {
	t.Helper()
	rows := ff(t, m, "-i - -vf crop=iw:ih/4,scale=416:1:flags=area -pix_fmt gray -f rawvideo -")
	frames := len(rows) / 416
	if halfLit := len(slices.DeleteFunc(rows, func(level byte) bool { return level < 70 || level > 185 })) / frames; halfLit > 8 {
		t.Errorf("%d columns show both fields", halfLit)
	}
}

func TestInterlacedPicturesOfAnySizeAndCodecAreDeinterlaced(t *testing.T) {
	const marked = x264 + "-flags +ildct"
	eachClip(t, 1, map[string]string{
		"wide.mp4": woven("960x480") + marked, "wide.ts": woven("1280x544") + "-c:v mpeg2video -flags +ildct -q:v 2", "small.flv": woven("352x288") + marked,
		"top.mkv": woven("720x480") + "-c:v ffvhuff -field_order tt", "top.mov": woven("720x480") + "-c:v qtrle -field_order tb",
		"bottom.mkv": woven("720x480") + "-vf fieldorder=bff -c:v ffvhuff -field_order bb", "unmarked.mkv": woven("720x480") + x264 + "-field_order tt",
	}, func(t *testing.T, m movie) { m.wantUncombed(t) })
}

func TestWhatIsTransparentComesOutBlack(t *testing.T) {
	const logo = "-f lavfi -i color=white:160x90:r=30:d=1,format=gbrap,geq=r=255:g=255:b=255:a='255*gte(X,54)-127*gte(X,106)' -c:v "
	eachClip(t, 1, map[string]string{
		"prores.mov": logo + "prores_ks -profile:v 4444 -pix_fmt yuva444p10le", "animation.mov": logo + "qtrle", "png.mov": logo + "png",
		"ffv1.mkv": logo + "ffv1 -pix_fmt yuva420p", "vp9.webm": logo + "libvpx-vp9 -pix_fmt yuva420p", "grey.mov": logo + "png -pix_fmt ya8",
	}, func(t *testing.T, m movie) {
		got := ff(t, m, "-i - -vf trim=start_frame=10,scale=9:1:flags=area -frames:v 1 -fps_mode passthrough -pix_fmt gray -f rawvideo -")
		if got[1] > 8 || got[4] < 245 || got[7] < 118 || got[7] > 138 {
			t.Errorf("clear, opaque and half-clear white come out as %v", got)
		}
	})
}

func TestAClipThatHasLostAnEndOrUnderASecondIsRefused(t *testing.T) {
	half := func(b []byte) int { return len(b) / 2 }
	ends := map[string]func([]byte) []byte{
		"cut off":        func(b []byte) []byte { return b[:half(b)/(188*192)*188*192+99] },
		"its end erased": func(b []byte) []byte { clear(b[half(b)/(188*192)*188*192+99:]); return b },
		"no start":       func(b []byte) []byte { clear(b[:half(b)/16]); return b },
	}
	tail := map[string]func([]byte) []byte{"half a second short": func(b []byte) []byte { return b[:len(b)*15/16] }}
	for _, c := range []struct {
		suffix, args string
		losses       map[string]func([]byte) []byte
	}{
		{"ts", x264, ends}, {"m2ts", x264, ends}, {"mp4", x264 + "-movflags faststart", tail}, {"mkv", x264, tail},
		{"mov", "-c:v prores", map[string]func([]byte) []byte{"half a second erased": func(b []byte) []byte { clear(b[half(b):][:len(b)/16]); return b }}},
	} {
		t.Run(c.suffix, func(t *testing.T) {
			t.Parallel()
			file := fileOf(t, c.suffix, moving+c.args+" -threads 1")
			for name, lose := range c.losses {
				if _, length, err := published(t, edited(t, file, lose)); err == nil || !strings.Contains(err.Error(), "is damaged") {
					t.Errorf("%s: %v are published: %v", name, length, err)
				}
			}
		})
	}
}

func TestALoopSkipsNoFileThatIsJoinedToIt(t *testing.T) {
	t.Parallel()
	const piece = flashes + beeps + "-t 2 "
	if _, err := transcodeFile(t.Context(), joined(t, fileOf(t, "nut", piece), fileOf(t, "ts", piece)), 4); err == nil || !strings.Contains(err.Error(), "different formats") {
		t.Errorf("with MPEG-TS after NUT: %v", err)
	}
	large := (&loopedFile{name: joined(t, fileOf(t, "nut", piece+"-c:v rawvideo -af volume=0"), fileOf(t, "nut", piece+x264)), within: 1}).input()
	var m movie
	coder := transcoder{fps: frameRate, ladder: oneRung, preset: "ultrafast", log: slog.Default()}
	for _, want := range []error{errMorePieces, errEnough} {
		if err := coder.run(t.Context(), large, m.record(4)); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	m.wantInStep(t, 4, 1)
}

// redSquare is on black, beside flashes.
func redSquare(size, rate string) string {
	return fmt.Sprintf(" -f lavfi -i color=black:%s:r=%s,drawbox=(iw-ih/3)/2:ih/3:ih/3:ih/3:0xc81e1e:fill,drawbox=c=white:t=fill:enable='%s' ", size, rate, pulse)
}

func TestAnySourceKeepsItsLengthSyncShapeAndColour(t *testing.T) {
	const reordered = "libx264 -preset veryfast -bf 2"
	formats := []struct {
		name             string
		pictures, sounds []string
	}{
		{"mp4", []string{reordered, "mpeg4 -q:v 2"}, []string{"aac", "ac3"}},
		{"mov", []string{reordered, "prores", "qtrle", "mjpeg -pix_fmt yuvj422p"}, []string{"aac", "pcm_s24le"}},
		{"matroska", []string{reordered, "ffvhuff", "ffv1", "libvpx -deadline realtime"}, []string{"flac", "pcm_s16le"}},
		{"avi", []string{reordered, "mpeg4 -q:v 2 -bf 2", "ffvhuff"}, []string{"pcm_s16le"}},
		{"mpegts", []string{reordered, "mpeg2video -q:v 2 -bf 2"}, []string{"aac", "ac3"}},
		{"flv", []string{reordered}, []string{"aac"}},
		{"nut", []string{reordered, "ffv1"}, []string{"pcm_s16le"}},
	}
	for seed := range 3 * len(formats) {
		r, format := rand.New(rand.NewPCG(uint64(seed), 0)), formats[seed%len(formats)]
		pick := func(from ...string) string { return from[r.IntN(len(from))] }
		picture, sound, counts := pick(format.pictures...), pick(format.sounds...), []int{1, 2, 6}
		if strings.HasPrefix(sound, "pcm") {
			counts = append(counts, 10, 12)
		}
		if picture == reordered {
			picture += pick("", " -flags +ildct -vf setfield=tff", " -flags +ildct -vf setfield=bff")
		}
		args := fmt.Sprintf("%s %s -t 4 -c:v %s -c:a %s -f %s",
			redSquare(pick("320x180", "384x288", "480x204", "216x384"), pick("25", "30", "50", "60")), channels(counts[r.IntN(len(counts))]), picture, sound, format.name)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			t.Log(args)
			var m movie
			switch file := fileOf(t, "video", args); seed / len(formats) {
			case 0:
				m = movieOf(t, file, 4)
			case 1:
				m = fetched(t, file, 4)
			default:
				var length time.Duration
				var err error
				if m, length, err = published(t, file); err != nil || length < 4*time.Second || length > 4200*time.Millisecond {
					t.Fatalf("%v are published: %v", length, err)
				}
			}
			m.wantInStep(t, 4, 0)
			m.wantRedSquare(t)
		})
	}
}

func (m movie) wantRedSquare(t *testing.T) {
	t.Helper()
	size := topSize(oneRung)
	rgb := ff(t, m, "-i - -vf trim=start_frame=20,scale=in_color_matrix=bt709 -frames:v 1 -fps_mode passthrough -pix_fmt rgb24 -f rawvideo -")
	at := func(x, y int) []byte { return rgb[3*(y*size.Width+x):][:3] }
	var width, height int
	for x := range size.Width {
		width += min(1, int(at(x, size.Height/2)[0])/100)
	}
	for y := range size.Height {
		height += min(1, int(at(size.Width/2, y)[0])/100)
	}
	middle := at(size.Width/2, size.Height/2)
	if width < 50 || max(width-height, height-width) > 3 || !slices.EqualFunc(middle, barColours[0][:], func(g byte, w int) bool { return max(int(g)-w, w-int(g)) <= 10 }) {
		t.Errorf("the square is %d by %d, and its colour %v", width, height, middle)
	}
}
