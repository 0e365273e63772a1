package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	// ffmpeg is replaced when it has written nothing for this long: at first, and once it has begun. That finds a
	// camera that vanished without closing its connection, whatever the protocol.
	startTime = time.Minute
	stallTime = 5 * time.Second
)

type size struct{ width, height int }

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
// the better one, and 3 with the other.
func presetFor(cameras int) string {
	if runtime.GOMAXPROCS(0) < 12*cameras {
		return "ultrafast"
	}
	return "veryfast"
}

// outputArgs fixes all that the headers depend on, so that they are the same for every source.
func outputArgs(ladder plan.Ladder, preset string) []string {
	top := sizeAt(ladder[ladder.Top()])
	graph := fmt.Sprintf("[0:v:0]yadif=deint=interlaced,fps=%[3]d,"+
		"scale='2*round(min(%[1]d,%[2]d*dar)/2)':'2*round(min(%[2]d,%[1]d/dar)/2)':out_color_matrix=bt709:out_range=tv,format=yuv420p,"+
		"pad=%[1]d:%[2]d:-1:-1,setparams=field_mode=prog:range=tv:color_primaries=bt709:color_trc=bt709:colorspace=bt709,split=%[4]d",
		top.width, top.height, frameRate, len(ladder))
	soundKbps := min(max(ladder[0]/8, 16), 128)
	var scales, maps string
	for rung, kbps := range ladder {
		graph += fmt.Sprintf("[in%d]", rung)
		scales += fmt.Sprintf(";[in%[1]d]scale=%d:%d:flags=bilinear,setsar=1[out%[1]d]", rung, sizeAt(kbps).width, sizeAt(kbps).height)
		// A rate buffer of a quarter of a second bounds the key frame, which all of a camera's viewers get at the same moment.
		video := max(kbps*98/100-soundKbps-8, 8)
		maps += fmt.Sprintf(" -map [out%[1]d] -b:v:%[1]d %[2]dk -maxrate:v:%[1]d %[2]dk -bufsize:v:%[1]d %[3]dk", rung, video, video/4)
	}
	// Each rung gets threads of its own: with the sliced ones of zerolatency, ffmpeg encodes the rungs one at a time.
	// The muxer passes each frame on at once, since cut waits for the sound itself.
	return strings.Fields(fmt.Sprintf("-filter_complex %s%s%s"+
		" -c:v libx264 -preset %s -tune zerolatency -threads:v 3 -x264-params sliced-threads=0 -bf 0 -g %[5]d -keyint_min %[5]d -sc_threshold 0 -chroma_sample_location left"+
		" -map 0:a:0? -af aresample=%[6]d:async=1:first_pts=0 -ac 2 -c:a aac -b:a %[7]dk"+
		" -map_metadata -1 -map_chapters -1 -max_interleave_delta 1 -max_muxing_queue_size 4096 -flush_packets 1"+
		" -f mp4 -movflags empty_moov+default_base_moof+frag_every_frame pipe:1",
		graph, scales, maps, preset, segmentFrames, soundRate, soundKbps))
}

// ffmpeg runs it once, and gives its output to read.
func ffmpeg(ctx context.Context, args []string, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	cmd := exec.CommandContext(ctx, "ffmpeg", append([]string{"-nostdin", "-loglevel", "error"}, args...)...)
	var stderr tail
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	// An orphan would keep the camera's port. The signal comes when the starting thread ends, so that thread is kept.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return err
	}
	watchdog := time.AfterFunc(startTime, func() { cancel(errors.New("nothing arrives")) })
	defer watchdog.Stop()
	readErr := read(watched{stdout, watchdog})
	if readErr != nil && !errors.Is(readErr, io.EOF) {
		cancel(readErr)
	}
	if err = cmp.Or(cmd.Wait(), readErr); err != nil {
		return fmt.Errorf("ffmpeg: %w: %s", cmp.Or(context.Cause(ctx), err), strings.TrimSpace(string(stderr)))
	}
	return nil
}

type watched struct {
	io.Reader
	watchdog *time.Timer
}

func (w watched) Read(b []byte) (int, error) {
	n, err := w.Reader.Read(b)
	w.watchdog.Reset(stallTime)
	return n, err
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(b []byte) (int, error) {
	*t = append(*t, b...)
	*t = (*t)[max(0, len(*t)-1024):]
	return len(b), nil
}
