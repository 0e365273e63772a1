package cmaf

import (
	"bytes"
	"os/exec"
	"reflect"
	"strings"
	"testing"
)

func TestSoundIsFoundHoweverTheMuxerCountsItsOffsets(t *testing.T) {
	var want [][]byte
	for _, flag := range []string{"+default_base_moof", "+omit_tfhd_offset", ""} {
		file, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=s=256x144:r=30:d=2 -f lavfi -i sine=d=2 -c:v libx264"+
			" -preset ultrafast -threads 1 -c:a aac -frag_duration 500000 -f mp4 -movflags empty_moov+skip_trailer"+flag+" -")...).Output()
		if err != nil {
			t.Fatal(err)
		}
		first := bytes.Index(file, []byte("moof")) - 4
		h, err := ParseHeader(file[:first])
		if err != nil {
			t.Fatal(err)
		}
		parts, err := h.Split(file[first:], 0)
		if fit := CheckOffsets(file[first:]) == nil; fit != (want == nil) {
			t.Errorf("with %q it may go to players as it is: %v", flag, fit)
		}
		if want == nil {
			want = parts
		}
		if err != nil || !reflect.DeepEqual(parts, want) {
			t.Errorf("with %q its parts have other frames: %v", flag, err)
		}
	}
}
