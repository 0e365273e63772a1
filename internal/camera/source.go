package camera

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/push"
	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
)

// Pattern is the source that needs no camera: moving bars with a clock, and a beep every second.
const Pattern = "pattern"

// queueArgs has ffmpeg read on while what follows is behind. SRT drops whatever is unread when a camera hangs up.
var queueArgs = []string{"-thread_queue_size", "512"}

// input is a source from when it comes until it drops.
type input struct {
	live    bool // it sends at its own pace
	decode  func(context.Context, *decode.Decoder) error
	indexed bool // see timeline.Timeline
	looped  bool // likewise
	// spans has one for each piece of a clip, of which nothing may be left out at either end. It is empty for any other source.
	spans []*span
}

// span is the stamp at which a file says that it starts, and its length, or zero.
type span struct {
	start, length time.Duration
	// timesPictures says that its format gives each picture a duration. In any other, the last lasts as long as is usual.
	timesPictures bool
	// slide is the time for one picture that it states, if that is so long that it would pass for a jump of the stamps.
	slide time.Duration
	// Once it has been played: for how long, in whole parts; how much of the length the pictures did not reach; and the decoder's Damage.
	played, missing time.Duration
	damage          string
}

// lead is for how long the file has run at its first picture. A stream's start may be another programme's.
func (s span) lead(first time.Duration, indexed bool) time.Duration {
	if lead := first - s.start; lead > media.PartTime/2 && (indexed || lead <= timeline.MaxSkew) {
		return lead
	}
	return 0
}

// end is the stamp at which the file ends. Some formats count the length from stamp 0, and others from the start.
func (s span) end(lastPicture time.Duration) time.Duration {
	if s.length > lastPicture {
		return min(s.length, s.start+s.length)
	}
	return s.start + s.length
}

// A take waits for a source to come, and gives it to read.
type take func(ctx context.Context, read func(input) error) error

// open prepares a source for any number of takes, until ctx ends. A camera that pushes must show the key.
func open(ctx context.Context, source string, ladder plan.Ladder, rate fps, key func() string, log *slog.Logger) (take, error) {
	in, err := inputOf(source, ladder, rate)
	if err != nil {
		return nil, err
	}
	u, err := url.Parse(source)
	switch {
	case err != nil || u.Hostname() != "0.0.0.0":
	case u.Scheme == "srt":
		return newSRTPort(u, key, log).take, nil
	default:
		port, err := push.Listen(ctx, u, key)
		return func(ctx context.Context, read func(input) error) error {
			return port.Next(ctx, func(args []string) error {
				if u.Scheme == "rtsp" {
					return read(ffmpegInput(true, (*decode.Decoder).Input, args...))
				}
				return read(streamInput(true, args...))
			})
		}, err
	}
	return func(_ context.Context, read func(input) error) error { return read(in) }, nil
}

// inputOf says how to fetch a source.
func inputOf(source string, ladder plan.Ladder, rate fps) (input, error) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return input{}, fmt.Errorf("cameras need ffmpeg: %w", err)
	}
	if source == Pattern {
		top := topSize(ladder)
		graph := fmt.Sprintf("testsrc2=size=%dx%d:rate=%d[out0];sine=220:beep_factor=4:sample_rate=%d[out1]", top.Width, top.Height, rate, soundRate)
		return ffmpegInput(false, (*decode.Decoder).Input, "-colorspace", "bt709", "-f", "lavfi", "-i", graph), nil
	}
	if !strings.Contains(source, "://") {
		_, err := os.Stat(source)
		return loopInput(source), err
	}
	u, err := url.Parse(source)
	switch {
	case err != nil:
		return input{}, errors.New("the source is not a well-formed URL")
	case slices.Contains([]string{"rtsp", "rtsps"}, u.Scheme):
		return input{live: true, decode: func(ctx context.Context, d *decode.Decoder) error {
			return rtsp.Pull(ctx, u, func(local string) error {
				if err := ffmpegInput(true, (*decode.Decoder).Input, "-rtsp_transport", "tcp", "-i", local).decode(ctx, d); err != nil {
					return errors.New(redact(err, local))
				}
				return nil
			})
		}}, nil
	case slices.Contains([]string{"srt", "rtmp", "rtmps", "udp", "rist"}, u.Scheme):
		return streamInput(true, "-i", source), nil
	case slices.Contains([]string{".ts", ".flv"}, path.Ext(u.Path)):
		return httpInput(source), nil
	case u.Scheme == "tcp":
		return streamInput(false, "-i", source), nil
	}
	return ffmpegInput(false, (*decode.Decoder).Fetch, "-i", source), nil
}

// ffmpegInput is for a source whose tracks are fixed at its start, and which ffmpeg opens with some options.
func ffmpegInput(live bool, by func(*decode.Decoder, context.Context, []string) error, args ...string) input {
	if live {
		args = slices.Concat(queueArgs, args)
	}
	return input{live: live, decode: func(ctx context.Context, d *decode.Decoder) error { return by(d, ctx, args) }}
}

// streamInput is for a protocol that carries a stream of bytes. Unless that protocol is only for live ones, the stream shows whether it is.
func streamInput(live bool, args ...string) input {
	return input{live: live, decode: func(ctx context.Context, d *decode.Decoder) error {
		return receive(ctx, args, nil, func(receiver *ffmpeg.Process) error {
			if live {
				return d.Stream(ctx, receiver.Out)
			}
			return d.FetchStream(ctx, receiver.Out)
		})
	}}
}

// httpInput fetches a stream of bytes itself, since ffmpeg does not tell whether the server states a length, as it does of a recording.
// If that fails, ffmpeg tries, which knows more protocols and ways to sign in.
func httpInput(source string) input {
	return input{decode: func(ctx context.Context, d *decode.Decoder) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, source, nil)
		if err != nil {
			return err
		}
		request.Close, request.Header = true, http.Header{"Accept-Encoding": {"identity"}}
		answer, err := http.DefaultClient.Do(request)
		if err == nil && answer.StatusCode == http.StatusOK {
			defer answer.Body.Close()
			if answer.ContentLength > 0 {
				return d.Stream(ctx, answer.Body)
			}
			return d.FetchStream(ctx, answer.Body)
		} else if err == nil {
			_ = answer.Body.Close() // it is not wanted
		}
		return streamInput(false, "-i", source).decode(ctx, d)
	}}
}

// receive has an ffmpeg speak a protocol, and write the bytes as they come.
func receive(ctx context.Context, args []string, log func(string), read func(*ffmpeg.Process) error) error {
	const packetBytes = "65536" // holds any datagram
	receiver, err := ffmpeg.Start(ctx, slices.Concat(queueArgs, strings.Fields("-f data -nofind_stream_info -raw_packet_size "+packetBytes), args,
		strings.Fields("-map 0 -c copy -flush_packets 1 -f data "+ffmpeg.Out)), log)
	if err != nil {
		return err
	}
	defer receiver.Close()
	ffmpeg.Fit(receiver.Out, ffmpeg.MaxPipeBytes)
	if err := read(receiver); err != nil {
		return err
	}
	return receiver.Wait()
}

// loopInput plays a file on a loop.
func loopInput(name string) input {
	const searchBytes = 256 << 20 // which keeps a large file from starting late
	return input{looped: true, decode: func(ctx context.Context, d *decode.Decoder) error {
		return readPieces(name, searchBytes, func(pieces []piece) (err error) {
			if first := pieces[0]; len(pieces) == 1 && first.splits() {
				return d.Loop(ctx, first.bytes)
			} else if len(pieces) == 1 {
				return d.LoopInput(ctx, []string{"-i", first.url})
			}
			for err == nil && ctx.Err() == nil {
				err = playPieces(ctx, d, pieces)
				d.EndFile(ctx)
			}
			return err
		})
	}}
}

func playPieces(ctx context.Context, d *decode.Decoder, pieces []piece) error {
	return eachPiece(pieces, func(i int) error {
		if i > 0 {
			d.EndFile(ctx)
		}
		if file := pieces[i].bytes; pieces[i].splits() {
			return d.Stream(ctx, io.NewSectionReader(file, 0, file.Size()))
		}
		return d.Input(ctx, []string{"-i", pieces[i].url})
	})
}
