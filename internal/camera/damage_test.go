package camera

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestAClipWithZerosForPicturesIsRefused(t *testing.T) {
	r := publishing(t)
	for _, c := range []struct {
		suffix, args string
		quarter      int // where the zeros begin
	}{
		{"mov", "-c:v mpeg2video -c:a pcm_s16le -movflags faststart", 2}, {"mov", "-c:v prores -c:a pcm_s16le", 1},
		{"mov", x264 + "-c:a pcm_s16le", 1}, {"mkv", x264, 1},
	} {
		file := fileOf(t, c.suffix, flashes+beeps+"-t 10 "+c.args)
		bytes, err := os.ReadFile(file)
		rig.Must(t, err)
		clear(bytes[len(bytes)*c.quarter/4:][:len(bytes)/2])
		rig.Must(t, os.WriteFile(file, bytes, 0o600))
		_, err = Clip{File: file, Name: c.suffix, Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
		if err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestAClipThatBeginsWithZerosIsRefused(t *testing.T) {
	r := publishing(t)
	for _, codec := range []string{"-c:v prores ", x264} {
		file := fileOf(t, "mov", flashes+beeps+"-t 10 "+codec+"-g 25 -c:a pcm_s16le")
		bytes, err := os.ReadFile(file)
		rig.Must(t, err)
		clear(bytes[strings.Index(string(bytes), "mdat")+len("mdat") : len(bytes)/2])
		rig.Must(t, os.WriteFile(file, bytes, 0o600))
		_, err = Clip{File: file, Name: "zeros", Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
		if err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Errorf("%s: got %v", codec, err)
		}
	}
}

func TestAClipThatWasCutBetweenKeyFramesIsTaken(t *testing.T) {
	r, whole := publishing(t), fileOf(t, "ts", flashes+beeps+"-t 8 "+x264+"-g 100 -sc_threshold 0")
	for _, suffix := range []string{"ts", "mp4"} {
		file := fileOf(t, suffix, "-i "+whole+" -ss 1 -c copy -copyinkf")
		_, err := Clip{File: file, Name: suffix, Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
		rig.Must(t, err)
	}
}

func TestAFragmentedClipWithZerosInItsMiddleIsRefused(t *testing.T) {
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25 -movflags frag_keyframe+empty_moov")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	clear(bytes[len(bytes)/4:][:len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "zeros", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}

func TestAnAVIFromAPipeIsWhole(t *testing.T) {
	r, file := publishing(t), filepath.Join(t.TempDir(), "piped.avi")
	bytes, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(flashes+beeps+"-t 4 -f avi -")...).Output()
	rig.Must(t, err)
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	_, err = Clip{File: file, Name: "piped", Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
	rig.Must(t, err)
}

// erase fills bytes as erased flash memory reads.
func erase(bytes []byte) {
	for i := range bytes {
		bytes[i] = 0xff
	}
}

func TestAClipWhoseStartIsErasedIsRefused(t *testing.T) {
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	erase(bytes[strings.Index(string(bytes), "mdat")+len("mdat") : len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "erased", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}

func TestAFragmentedClipWhoseMiddleIsErasedIsRefused(t *testing.T) {
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25 -movflags frag_keyframe+empty_moov")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	erase(bytes[len(bytes)/4:][:len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "erased", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}

// verdict is what checkWhole says of some bytes, under a file's name.
func verdict(t *testing.T, file string, clip []byte) error {
	t.Helper()
	rig.Must(t, os.WriteFile(file, clip, 0o600))
	whole := piece{"file:" + file, io.NewSectionReader(bytes.NewReader(clip), 0, int64(len(clip)))}
	said, err := probe(t.Context(), whole)
	rig.Must(t, err)
	return checkWhole(t.Context(), whole, said, func(time.Duration) {})
}

const (
	moving    = " -f lavfi -i testsrc2=192x108:r=25:d=8 "
	tone      = " -f lavfi -i sine=d=8:r=48000 "
	fragments = " -movflags frag_keyframe+empty_moov"
)

func TestALossIsFoundWhateverIsInItsPlaceAndATrailerIsNone(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		suffix, args string
		// firstPacket comes just before the pictures. Where it is empty, only a loss in the middle is sure to show.
		firstPacket string
	}{
		{"mp4", x264 + "-movflags faststart", "mdat"}, {"mov", "-c:v mpeg2video -c:a pcm_s16le -movflags faststart", "mdat"},
		{"mp4", x264 + fragments, "mdat"}, {"mp4", x264 + fragments + "+skip_trailer", "mdat"},
		{"mkv", x264 + "-c:a aac", "\x1f\x43\xb6\x75"}, {"ts", x264, ""}, {"mxf", "", ""},
	} {
		file := fileOf(t, c.suffix, moving+tone+c.args)
		whole, err := os.ReadFile(file)
		rig.Must(t, err)
		size := len(whole)
		losses := [][2]int{{size / 4, size * 3 / 4}}
		if c.firstPacket != "" {
			losses = append(losses, [2]int{bytes.Index(whole, []byte(c.firstPacket)) + len(c.firstPacket), size / 2})
		}
		if c.firstPacket == "mdat" {
			losses = append(losses, [2]int{size / 2, size})
		}
		for name, fill := range map[string]func([]byte){
			"zeros": func(b []byte) { clear(b) }, "ones": erase, "noise": func(b []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(b) },
		} {
			for _, loss := range losses {
				clip := slices.Clone(whole)
				if fill(clip[loss[0]:loss[1]]); verdict(t, file, clip) == nil {
					t.Errorf("%s %s is taken with %s for the bytes %v of %d", c.suffix, c.args, name, loss, size)
				}
			}
			clip := slices.Concat(whole, whole)
			fill(clip[size:])
			if err := verdict(t, file, clip); err != nil {
				t.Errorf("%s %s with a trailer of %s: %v", c.suffix, c.args, name, err)
			}
		}
		erase(whole[size/3:][:100])
		if err := verdict(t, file, whole); err != nil {
			t.Errorf("%s %s with one bad picture: %v", c.suffix, c.args, err)
		}
	}
}

func TestALossOfWholeFragmentsIsFound(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "mp4", moving+x264+fragments)
	clip, err := os.ReadFile(file)
	rig.Must(t, err)
	boxAfter := func(at int) int { return at + bytes.Index(clip[at:], []byte("moof")) - 4 }
	if verdict(t, file, clip[:boxAfter(len(clip)/2)-1]) == nil {
		t.Error("it is taken when it is cut off")
	}
	if erase(clip[boxAfter(len(clip)/4):boxAfter(len(clip)/2)]); verdict(t, file, clip) == nil {
		t.Error("it is taken")
	}
}

func TestAClipThatWasMadeWithATimeOfNoPicturesIsWhole(t *testing.T) {
	t.Parallel()
	const frozen, still = " -f lavfi -i testsrc2=192x108:r=1/4:d=8,fps=25 ", " -vf select='not(between(t,2,6))' -fps_mode passthrough "
	sparse, refreshed := fileOf(t, "mp4", moving+tone+x264+"-g 100 -sc_threshold 0"), fileOf(t, "ts", moving+x264+"-g 75 -intra-refresh 1")
	for name, args := range map[string]string{
		"no change.mov": frozen + "-c:v qtrle -g 999",
		"still.mkv":     moving + tone + x264 + still,
		"still.mp4":     moving + x264 + still + fragments,
		"padded.ts":     moving + x264 + still + "-muxrate 3M",
		"edit list.mp4": "-ss 3 -i " + sparse + " -c copy",
		"no key.mkv":    "-i " + sparse + " -ss 1 -c copy -copyinkf -output_ts_offset 30",
		"no key.mp4":    "-i " + sparse + " -ss 1 -c copy -copyinkf" + fragments,
		"refresh.mp4":   "-i " + refreshed + " -ss 1 -c copy",
	} {
		file := fileOf(t, filepath.Ext(name)[1:], args)
		clip, err := os.ReadFile(file)
		rig.Must(t, err)
		if err := verdict(t, file, clip); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACaptureThatBeginsMidwayIsWholeThoughItIsPaddedOrItsStampsJump(t *testing.T) {
	read := func(args string) []byte {
		clip, err := os.ReadFile(fileOf(t, "ts", args))
		rig.Must(t, err)
		return clip
	}
	const busy = "-f lavfi -i testsrc2=1280x720:d=2 -c:v libx264 -preset ultrafast -b:v 8M -g 25"
	for name, clip := range map[string][]byte{
		"padded":  read("-f lavfi -i smptehdbars=1280x720:d=5 -c:v libx264 -preset veryfast -g 25 -muxrate 15M")[188*4050:],
		"jumping": append(read(busy), read(busy+" -output_ts_offset 36000")...)[188*10:],
	} {
		if err := verdict(t, filepath.Join(t.TempDir(), "capture.ts"), clip); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
