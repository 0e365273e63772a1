package camera

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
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
	r, file := publishing(t), fileOf(t, "mov", flashes+beeps+"-t 10 -c:v prores -c:a pcm_s16le")
	bytes, err := os.ReadFile(file)
	rig.Must(t, err)
	clear(bytes[strings.Index(string(bytes), "mdat")+len("mdat") : len(bytes)/2])
	rig.Must(t, os.WriteFile(file, bytes, 0o600))
	_, err = Clip{File: file, Name: "zeros", Progress: unheeded}.Publish(t.Context(), r.Client(node.OperatorFolder), r.Venue)
	if err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("got %v", err)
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
