package camera

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/push"
	"github.com/kestrel-fabric/kestrel/internal/camera/rtsp"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/camera/whip"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/timeline"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// Pattern is the source that needs no camera: moving bars with a clock, and a beep every second.
const Pattern = "pattern"

// queueArgs has ffmpeg read on while what follows is behind. SRT drops whatever is unread when a camera hangs up.
var queueArgs = []string{"-thread_queue_size", "512"}

// input is a source from when it comes until it drops.
type input struct {
	live    bool // it sends at its own pace
	decode  func(context.Context, *decode.Decoder) error
	indexed bool         // see timeline.Timeline
	looped  bool         // likewise
	pushed  bool         // its camera has called, so it has nothing in store
	stalls  *stall.Watch // of its connections, if it has any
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

// open prepares a source for any number of takes, until ctx ends. A camera that pushes must show one of the keys.
func open(ctx context.Context, source string, ladder plan.Ladder, rate fps, keys push.Keys, log *slog.Logger) (take, error) {
	in, err := inputOf(source, ladder, rate)
	if err != nil {
		return nil, err
	}
	entry, err := venue.EntryOf(source)
	if err != nil {
		return nil, fmt.Errorf("the source %w", err)
	}
	switch u, _ := url.Parse(source); { // inputOf has parsed any URL
	case entry == venue.Keyed && u.Scheme == "srt":
		port, err := push.ListenSRT(ctx, u, keys, log)
		stalls := new(stall.Watch)
		return func(ctx context.Context, read func(input) error) error {
			return port.Next(ctx, func(stream io.ReadCloser) error { return read(srtInput(stream, stalls)) })
		}, err
	case entry == venue.Keyed && u.Scheme == "whip":
		port, err := whip.Listen(ctx, push.AddressOf(u, ""), keys, log)
		return func(ctx context.Context, read func(input) error) error {
			return port.Next(ctx, func(receive func(context.Context, *depacket.Session) error) error {
				return read(rtpInput(true, nil, receive))
			})
		}, err
	case entry == venue.Keyed:
		port, err := push.Listen(ctx, u, keys, log)
		return func(ctx context.Context, read func(input) error) error {
			return port.Next(ctx, func(camera push.Camera) error { return read(pushedInput(u.Scheme, &port.Stalls, camera)) })
		}, err
	case entry == venue.OwnPassphrase:
		in = streamInput(true, in.stalls, "-mode", "listener", "-latency", "20000", "-i", source) // the URL's own options outrank these
		in.pushed = true
	case entry == venue.Keyless:
		log.Warn("the source's protocol has no sign-in, so whoever can reach its port can go on the air: keep it to the production network")
	}
	return func(_ context.Context, read func(input) error) error { return read(in) }, nil
}

func srtInput(stream io.ReadCloser, stalls *stall.Watch) input {
	hangUp := func() { _ = stream.Close() } // a pipe's never fails
	return input{live: true, pushed: true, stalls: stalls, decode: func(ctx context.Context, d *decode.Decoder) error {
		defer context.AfterFunc(ctx, hangUp)()
		return d.Stream(ctx, stalls.Guard(stream, hangUp))
	}}
}

// inputOf says how to fetch a source.
func inputOf(source string, ladder plan.Ladder, rate fps) (input, error) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return input{}, fmt.Errorf("cameras need ffmpeg: %w", err)
	}
	if source == Pattern {
		top := topSize(ladder)
		graph := fmt.Sprintf("testsrc2=size=%dx%d:rate=%d[out0];sine=220:beep_factor=4:sample_rate=%d[out1]", top.Width, top.Height, rate, soundRate)
		return ffmpegInput((*decode.Decoder).Input, "-colorspace", "bt709", "-f", "lavfi", "-i", graph), nil
	}
	if !strings.Contains(source, "://") {
		_, err := os.Stat(source)
		return loopInput(source), err
	}
	u, err := url.Parse(source)
	switch stalls := new(stall.Watch); {
	case err != nil:
		return input{}, errors.New("the source is not a well-formed URL")
	case slices.Contains([]string{"rtsp", "rtsps"}, u.Scheme):
		return rtpInput(false, stalls, func(ctx context.Context, s *depacket.Session) error { return rtsp.Pull(ctx, u, stalls, s) }), nil
	case slices.Contains([]string{"srt", "rtmp", "rtmps", "udp", "rist"}, u.Scheme):
		return streamInput(true, stalls, "-i", source), nil
	case slices.Contains([]string{"http", "https"}, u.Scheme):
		return input{stalls: stalls, decode: newWebSource(u, stalls).decode}, nil
	case u.Scheme == "tcp", slices.Contains([]string{".ts", ".flv"}, path.Ext(u.Path)):
		return streamInput(false, stalls, "-i", source), nil
	}
	return ffmpegInput((*decode.Decoder).Fetch, "-i", source), nil
}

// ffmpegInput is for a source whose tracks are fixed at its start, and which ffmpeg opens with some options.
func ffmpegInput(by func(*decode.Decoder, context.Context, []string) error, args ...string) input {
	return input{decode: func(ctx context.Context, d *decode.Decoder) error { return by(d, ctx, args) }}
}

// fetchArgs has ffmpeg open a URL itself, and give up on a server that hangs.
func fetchArgs(source string) []string {
	return []string{"-rw_timeout", strconv.FormatInt((2 * stall.Time).Microseconds(), 10), "-i", source}
}

// streamInput is for a protocol that carries a stream of bytes. Unless that protocol is only for live ones, the stream shows whether it is.
func streamInput(live bool, stalls *stall.Watch, args ...string) input {
	return input{live: live, stalls: stalls, decode: func(ctx context.Context, d *decode.Decoder) error {
		return receive(ctx, args, func(receiver *ffmpeg.Process) error {
			stream := stalls.Guard(receiver.Out, receiver.Close)
			if live {
				return d.Stream(ctx, stream)
			}
			return d.FetchStream(ctx, stream)
		})
	}}
}

// pushedInput is for a camera that has signed in at a port.
func pushedInput(scheme string, stalls *stall.Watch, camera push.Camera) input {
	in := input{live: true, pushed: true, stalls: stalls}
	in.decode = func(ctx context.Context, d *decode.Decoder) error {
		defer context.AfterFunc(ctx, camera.HangUp)()
		if scheme == "rtsp" {
			return d.RTP(ctx, func(_ context.Context, s *depacket.Session) error { return rtsp.Serve(camera, s) })
		}
		return d.Stream(ctx, camera)
	}
	return in
}

func rtpInput(pushed bool, stalls *stall.Watch, receive func(context.Context, *depacket.Session) error) input {
	return input{live: true, pushed: pushed, stalls: stalls, decode: func(ctx context.Context, d *decode.Decoder) error { return d.RTP(ctx, receive) }}
}

// receive has an ffmpeg speak a protocol, and write the bytes as they come.
func receive(ctx context.Context, args []string, read func(*ffmpeg.Process) error) error {
	const packetBytes = "65536" // holds any datagram
	receiver, err := ffmpeg.Start(ctx, slices.Concat(queueArgs, strings.Fields("-f data -nofind_stream_info -raw_packet_size "+packetBytes), args,
		strings.Fields("-map 0 -c copy -flush_packets 1 -f data "+ffmpeg.Out)), nil)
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
