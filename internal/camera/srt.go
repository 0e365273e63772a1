package camera

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"strings"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
	"github.com/kestrel-fabric/kestrel/internal/camera/ffmpeg"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// srtRefusals gives, by the words in libsrt's log, why it turned a caller away.
var srtRefusals = map[string]string{
	"BADSECRET":                              "its SRT passphrase is not the cameras' key",
	"declares encryption, but Peer does not": "it has no SRT passphrase, which must be the cameras' key",
}

// srtPort waits for a camera that pushes by SRT. The port is ffmpeg's, and takes one caller.
type srtPort struct {
	source   url.URL
	key      func() string
	log      *slog.Logger
	refusals rate.Sometimes
	stalls   stall.Watch
}

func newSRTPort(source *url.URL, key func() string, log *slog.Logger) *srtPort {
	return &srtPort{source: *source, key: key, log: log, refusals: rate.Sometimes{Interval: warnEvery}}
}

// take listens on IPv6 and IPv4 at once, or on IPv4 alone where the machine or its libsrt cannot do that.
func (p *srtPort) take(ctx context.Context, read func(input) error) error {
	both := p.source
	both.Host = net.JoinHostPort("::", p.source.Port())
	called, err := p.listen(ctx, both.String(), read)
	if !called && ffmpeg.Failed(err) {
		_, err = p.listen(ctx, p.source.String(), read)
	}
	if ffmpeg.Failed(err) {
		return errors.New(redact(err, both.String()))
	}
	return err
}

func (p *srtPort) listen(ctx context.Context, address string, read func(input) error) (called bool, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	waiting, onAir := context.WithCancel(ctx)
	defer onAir()
	key := p.key()
	go func() { // an ffmpeg that is still waiting would take the old key
		for sleep.For(waiting, restartPause) {
			if p.key() != key {
				stop(errors.New("the cameras' key has been replaced"))
			}
		}
	}()
	log := func(line string) {
		if strings.Contains(line, "Input #0") {
			onAir()
		}
		for words, why := range srtRefusals {
			if strings.Contains(line, words) {
				p.refusals.Do(func() { p.log.Warn("turned away a camera", "why", why) })
			}
		}
	}
	// SRT takes the longer of the two ends' latencies, so a short one here leaves the choice to the camera.
	args := []string{"-mode", "listener", "-latency", "20000", "-passphrase", key, "-i", address}
	err = receive(ctx, args, log, func(receiver *ffmpeg.Process) error {
		select {
		case <-receiver.Done():
		case <-waiting.Done():
		}
		if waiting.Err() == nil || ctx.Err() != nil { // nobody has called
			return context.Cause(ctx)
		}
		called = true
		return read(input{live: true, pushed: true, stalls: &p.stalls, decode: func(ctx context.Context, d *decode.Decoder) error {
			defer context.AfterFunc(ctx, receiver.Close)()
			return d.Stream(ctx, p.stalls.Guard(receiver.Out, receiver.Close))
		}})
	})
	return called, err
}
