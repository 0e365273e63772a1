package nut

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

func run(t *testing.T, stdin []byte, program, args string) []byte {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, strings.Fields("-v error "+args)...)
	cmd.Stdin = bytes.NewReader(stdin)
	out, err := cmd.Output()
	if err != nil {
		t.Fatal(program, args, err)
	}
	return out
}

func TestItReadsWhatFfprobeDoesInPiecesOfAnySize(t *testing.T) {
	const jumping = "-f lavfi -i testsrc2=320x180:d=4,setpts=PTS+100/TB*gte(T\\,2) -fps_mode passthrough -g 20 -flags global_header "
	for _, codec := range []string{"libx264 -bf 3", "libx264 -bf 0 -crf 51", "mpeg4 -bf 2", "mpeg2video -q:v 1"} {
		stream := run(t, nil, "ffmpeg", jumping+"-c:v "+codec+" -strict experimental -syncpoints none -write_index 0 -f nut -")
		want := strings.Fields(string(run(t, stream, "ffprobe", "-fflags noparse+nofillin -of csv=p=0 -show_data_hash crc32 -show_entries packet=pts_time,flags,data_hash -")))
		for _, piece := range []int{1, 1000, len(stream)} {
			var got []string
			d := Demuxer{Parameters: func([]byte) {}, Packet: func(p Packet) {
				got = append(got, fmt.Sprintf("%.6f,%s,CRC32:%08x", p.Stamp.Seconds(), map[bool]string{true: "K"}[p.Key], crc32.ChecksumIEEE(p.Bytes)))
			}}
			for some := range slices.Chunk(stream, piece) {
				_, _ = d.Write(some)
			}
			if len(got) != 100 || !slices.EqualFunc(got, want, func(g, w string) bool { return g == strings.ReplaceAll(w, "_", "") }) {
				t.Errorf("%s in pieces of %d: got %v, want %v", codec, piece, got, want)
			}
		}
	}
}
