package camera

import (
	"fmt"
	"runtime"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

type size struct{ width, height int }

// topSize is that of the pictures that the encoder takes.
func topSize(ladder plan.Ladder) decode.Size {
	top := sizeAt(ladder[ladder.Top()])
	return decode.Size{Width: top.width, Height: top.height}
}

// sizeAt is the picture that a bitrate carries well.
func sizeAt(kbps plan.Kbps) size {
	switch {
	case kbps < 200:
		return size{256, 144}
	case kbps < 600:
		return size{416, 234}
	case kbps < 1200:
		return size{640, 360}
	case kbps < 2000:
		return size{768, 432}
	case kbps < 3500:
		return size{960, 540}
	case kbps < 6000:
		return size{1280, 720}
	}
	return size{1920, 1080}
}

// presetFor picks x264's preset by the cores that each of so many cameras has. The standard ladder takes about 6 with
// the better one, and 3 with the other, at 30 frames a second.
func presetFor(cameras int, rate fps) string {
	if 30*runtime.GOMAXPROCS(0) < 12*cameras*int(rate) {
		return "ultrafast"
	}
	return "veryfast"
}

// boxesKbps is what a rung carries besides frames: the boxes of its parts and of the sound's, and the signed headers of the sound's.
const boxesKbps = 18

// encoderArgs has ffmpeg encode what a matroska writes. They fix all that the headers depend on.
func encoderArgs(ladder plan.Ladder, rate fps, preset string) []string {
	graph := fmt.Sprintf("[0:v]settb=1/%d,setpts=N,%s,split=%d", rate, decode.Tags, len(ladder))
	soundKbps := min(max(ladder[0]/8, 16), 128)
	var scales, maps string
	for rung, kbps := range ladder {
		graph += fmt.Sprintf("[in%d]", rung)
		scales += fmt.Sprintf(";[in%[1]d]scale=%d:%d:flags=bilinear,setsar=1[out%[1]d]", rung, sizeAt(kbps).width, sizeAt(kbps).height)
		// A rate buffer of a quarter of a second bounds the key frame, which all of a camera's viewers get at the same moment.
		video := max(kbps*98/100-soundKbps-boxesKbps, 8)
		maps += fmt.Sprintf(" -map [out%[1]d] -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk", rung, video, video/4)
	}
	// Each rung gets threads of its own: with the sliced ones of zerolatency, ffmpeg encodes the rungs one at a time.
	// The muxer passes each frame on at once, since cut waits for the sound itself.
	return strings.Fields(fmt.Sprintf("-probesize 32 -f matroska -i "+ffmpeg.In+" -filter_complex %s%s%s"+
		" -c:v libx264 -preset %s -tune zerolatency -threads:v 3 -x264-params sliced-threads=0 -bf 0 -g %[5]d -keyint_min %[5]d -sc_threshold 0 -chroma_sample_location left"+
		" -map 0:a -af asettb=1/%[6]d,asetpts=N -c:a aac -b:a %[7]dk"+
		" -map_metadata -1 -map_chapters -1 -max_interleave_delta 1 -max_muxing_queue_size 4096 -flush_packets 1"+
		" -f mp4 -movflags empty_moov+default_base_moof+frag_every_frame "+ffmpeg.Out,
		graph, scales, maps, preset, rate.framesIn(plan.SegmentTime), soundRate, soundKbps))
}
