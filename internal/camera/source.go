package camera

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/camera/push"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Pattern is the source that needs no camera: moving bars with a clock, and a beep every second.
const Pattern = "pattern"

// liveArgs' queue has ffmpeg read on while its encoders are behind. SRT drops whatever is unread when a camera hangs up.
// The decoder's threads share a frame, since otherwise each would hold one back.
var liveArgs = []string{"-thread_type", "slice", "-analyzeduration", "2500000", "-thread_queue_size", "512"}

const passphraseFlag = "-passphrase"

// A take reads a source once, from when it comes until it drops, by giving read the options for ffmpeg's input.
type take func(ctx context.Context, read func(input []string) error) error

// open prepares a source for any number of takes, until ctx ends. A camera that pushes must show the key.
func open(ctx context.Context, source string, ladder plan.Ladder, key func() string) (take, error) {
	input, err := inputArgs(source, ladder, "-re")
	if err != nil {
		return nil, err
	}
	u, err := url.Parse(source)
	switch {
	case err != nil || u.Hostname() != "0.0.0.0":
		return func(_ context.Context, read func([]string) error) error { return read(input) }, nil
	case u.Scheme == "srt":
		return func(_ context.Context, read func([]string) error) error {
			// SRT takes the longer of the two ends' latencies, so a short one here leaves the choice to the camera.
			return read(slices.Concat([]string{"-mode", "listener", "-latency", "20000", passphraseFlag, key()}, input))
		}, nil
	}
	port, err := push.Listen(ctx, u, key)
	return func(ctx context.Context, read func([]string) error) error {
		return port.Next(ctx, func(input []string) error { return read(slices.Concat(liveArgs, input)) })
	}, err
}

// inputArgs says how ffmpeg reads a source. Pacing is for one that is not live by nature.
func inputArgs(source string, ladder plan.Ladder, pacing ...string) ([]string, error) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return nil, fmt.Errorf("cameras need ffmpeg: %w", err)
	}
	if source == Pattern {
		top := sizeAt(ladder[ladder.Top()])
		graph := fmt.Sprintf("testsrc2=size=%dx%d:rate=%d[out0];sine=220:beep_factor=4:sample_rate=%d[out1]", top.width, top.height, frameRate, soundRate)
		return append(pacing, "-f", "lavfi", "-i", graph), nil
	}
	if !strings.Contains(source, "://") {
		_, err := os.Stat(source)
		return append(pacing, "-stream_loop", "-1", "-i", "file:"+source), err
	}
	u, err := url.Parse(source)
	if err != nil {
		return nil, errors.New("the source is not a well-formed URL")
	}
	switch u.Scheme {
	case "rtsp", "rtsps":
		return slices.Concat(liveArgs, []string{"-rtsp_transport", "tcp", "-i", source}), nil
	case "srt", "rtmp", "rtmps", "udp":
		return slices.Concat(liveArgs, []string{"-i", source}), nil
	}
	return append(pacing, "-i", source), nil
}

// redact words why a source ended, without its URL, which may hold a password.
func redact(err error, source string) string {
	switch {
	case err == nil:
		return "the source ended"
	case strings.Contains(source, "://"):
		return strings.ReplaceAll(err.Error(), source, "the source")
	}
	return err.Error()
}
