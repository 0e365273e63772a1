package camera

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestBugAClipWithZerosForPicturesIsRefused(t *testing.T) {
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

func TestBugAClipThatBeginsWithZerosIsRefused(t *testing.T) {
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

func TestBugAFragmentedClipWithZerosInItsMiddleIsRefused(t *testing.T) {
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25 -movflags frag_keyframe+empty_moov")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	clear(bytes[len(bytes)/4:][:len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "zeros", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}

func TestBugAnAVIFromAPipeIsWhole(t *testing.T) {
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

func TestBugAClipWhoseStartIsErasedIsRefused(t *testing.T) {
	if knownbug.Fails(t, "N-publish-2") {
		return
	}
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	erase(bytes[strings.Index(string(bytes), "mdat")+len("mdat") : len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "erased", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}

func TestBugAFragmentedClipWhoseMiddleIsErasedIsRefused(t *testing.T) {
	if knownbug.Fails(t, "N-publish-2") {
		return
	}
	r, file := publishing(t), fileOf(t, "mp4", flashes+beeps+"-t 12 "+x264+"-g 25 -movflags frag_keyframe+empty_moov")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	erase(bytes[len(bytes)/4:][:len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	if _, err = (Clip{File: file, Name: "erased", Progress: unheeded}).Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue); err == nil {
		t.Error("it is published")
	}
}
