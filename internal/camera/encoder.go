package camera

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/side"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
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
// Shorter parts have that many times over, and the pictures' own headers too, which a link's spare share covers only at the usual length.
const boxesKbps, headersKbps = 18, 8

// pictureKbps is what a rung leaves for its picture.
func pictureKbps(ladder plan.Ladder, rung int, c media.Cadence) plan.Kbps {
	per := plan.Kbps(c.PerPosition())
	return max(ladder[rung]*98/100-side.SoundKbps(ladder)-per*boxesKbps-(per-1)*headersKbps, 8)
}

// encoders has what each of venue.Encoders needs in order to hold back no picture, and to add no key frame of its own.
var encoders = map[string]struct{ device, filter, options string }{
	// Each rung gets threads of its own: with the sliced ones of zerolatency, ffmpeg encodes the rungs one at a time.
	"libx264":    {options: "-preset PRESET -tune zerolatency -threads:v THREADS -x264-params sliced-threads=0 -sc_threshold 0"},
	"h264_nvenc": {options: "-preset p4 -tune ll -rc cbr -zerolatency 1 -delay 0 -no-scenecut 1 -forced-idr 1"},
	"h264_qsv":   {filter: ",format=nv12", options: "-async_depth 1 -look_ahead 0 -idr_interval 0 -forced_idr 1"},
	"h264_vaapi": {device: "-vaapi_device /dev/dri/renderD128", filter: ",format=nv12,hwupload", options: "-async_depth 1 -idr_interval 0"},
}

// threads is how many frames of a rung x264 works on at once. It holds all but one back, which a short delay allows for only 40 ms.
func (t transcoder) threads() int {
	if t.cadence != media.Usual && t.fps < 50 {
		return 2
	}
	return 3
}

// encoderArgs has ffmpeg encode what a raw writes. They fix all that the headers depend on.
func (t transcoder) encoderArgs() []string {
	name := cmp.Or(t.encoder, venue.Encoders[0])
	encoder := encoders[name]
	graph := fmt.Sprintf("[0:v]settb=1/%d,setpts=N,%s,split=%d", t.fps, decode.Tags, len(t.ladder))
	var scales, maps string
	for rung, kbps := range t.ladder {
		graph += fmt.Sprintf("[in%d]", rung)
		scales += fmt.Sprintf(";[in%[1]d]scale=%d:%d:flags=bilinear,setsar=1%s[out%[1]d]", rung, sizeAt(kbps).width, sizeAt(kbps).height, encoder.filter)
		// A rate buffer of a quarter of a second bounds the key frame, which all of a camera's viewers get at the same moment.
		video := pictureKbps(t.ladder, rung, t.cadence)
		maps += fmt.Sprintf(" -map [out%[1]d] -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk", rung, video, video/4)
	}
	// The muxer waits for no track, since cut waits for the sound itself. But it holds the packets with the latest stamp, until a later one comes.
	// For a short delay those are the sound's, which the source's own mostly stands in for.
	var soundAhead int
	if t.cadence != media.Usual {
		soundAhead = soundRate / 4
	}
	options := strings.NewReplacer("PRESET", t.preset, "THREADS", fmt.Sprint(t.threads())).Replace(encoder.options)
	return strings.Fields(fmt.Sprintf("%s -probesize 32 -f matroska -i "+ffmpeg.In+" -filter_complex %s%s%s"+
		" -c:v %s %s -bf 0 -g %[7]d -keyint_min %[7]d -force_key_frames:v expr:eq(mod(n,%[7]d),0) -chroma_sample_location left"+
		" -map 0:a -af asettb=1/%[8]d,asetpts=N+%[10]d -c:a aac -b:a %[9]dk"+
		" -map_metadata -1 -map_chapters -1 -max_interleave_delta 1 -max_muxing_queue_size 4096 -flush_packets 1"+
		" -f mp4 -movflags empty_moov+default_base_moof+frag_every_frame "+ffmpeg.Out,
		encoder.device, graph, scales, maps, name, options, t.framesIn(plan.SegmentTime), soundRate, side.SoundKbps(t.ladder), soundAhead))
}
