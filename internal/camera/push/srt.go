package push

import (
	"context"
	"io"
	"log/slog"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
)

const (
	// leastLatency leaves the choice to the camera, since SRT takes the longer of the two ends' latencies.
	leastLatency = 20 * time.Millisecond
	// heldPackets is how many may wait for a decoder that is behind: about 4 s at 20 Mbit/s. SRT drops what is not read.
	heldPackets = 8192
	// busy is a refusal that the front keeps from the caller. That then repeats its handshake, until the port is free or it gives up.
	busy = packet.REJX_CONFLICT
	// ownPassphrase is the way out for a camera that only ffmpeg's listener can take.
	ownPassphrase = "add passphrase= with its key to the feed's source"
)

// SRTPort is where one feed's camera calls by SRT, with a key for its passphrase. It has one camera on air at a time.
type SRTPort struct {
	open     context.Context
	front    *srtFront
	close    func()
	keys     Keys
	log      *slog.Logger
	waiting  chan srtCaller
	refusals rate.Sometimes
	onAir    atomic.Bool
}

// srtCaller has signed in.
type srtCaller struct {
	srt.ConnRequest
	from datagram.Sender
}

// ListenSRT opens the port of an srt URL until ctx ends. Of its options, only the latency counts.
func ListenSRT(ctx context.Context, source *url.URL, keys Keys, log *slog.Logger) (*SRTPort, error) {
	p := &SRTPort{open: ctx, keys: keys, log: log, waiting: make(chan srtCaller), refusals: rate.Sometimes{Interval: warnEvery}}
	config := srt.DefaultConfig()
	config.ReceiverLatency, config.PeerLatency, config.Logger = leastLatency, leastLatency, srt.NewLogger([]string{"handshake:recv:error"})
	for _, option := range []string{"latency", "tsbpddelay", "rcvlatency"} {
		if micros, err := strconv.ParseUint(source.Query().Get(option), 10, 32); err == nil {
			config.ReceiverLatency = time.Duration(micros) * time.Microsecond
		}
	}
	config.ListenerControl = func(_, _ string, raw syscall.RawConn) error { // or else two listeners could be given one port
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0) })
	}
	listener, err := srt.Listen("srt", "127.0.0.1:0", config)
	if err != nil {
		return nil, err
	}
	if p.front, err = listenInFront(AddressOf(source, ""), listener.Addr()); err != nil {
		listener.Close()
		return nil, err
	}
	p.close = sync.OnceFunc(func() {
		listener.Close()
		p.front.close()
	})
	context.AfterFunc(ctx, p.close)
	go func() {
		for request, err := listener.Accept2(); err == nil; request, err = listener.Accept2() {
			p.admit(request)
		}
	}()
	go p.reportHandshakes(ctx, config.Logger)
	return p, nil
}

// reportHandshakes logs the callers that the library itself turns away.
func (p *SRTPort) reportHandshakes(ctx context.Context, failures srt.Logger) {
	for {
		select {
		case failure := <-failures.Listen():
			if strings.Contains(failure.Message, "only live") {
				failure.Message = "it has transtype=file: make that live, or " + ownPassphrase
			}
			p.refusals.Do(func() { p.log.Warn("turned away a camera", "why", failure.Message) })
		case <-ctx.Done():
			return
		}
	}
}

// admit never waits. A caller could give up meanwhile, and would then hold the port in silence against its own next call.
func (p *SRTPort) admit(request srt.ConnRequest) {
	why, code := "another camera is on air", busy
	from := p.front.caller(request.PeerSocketId())
	switch {
	case request.Version() < 5:
		why, code = "its SRT is older than 1.3, and shows no key in its handshake: "+ownPassphrase, packet.REJ_VERSION
	case !request.IsEncrypted():
		why, code = "it has no SRT passphrase, which must be the camera's key", packet.REJ_UNSECURE
	case !slices.ContainsFunc(p.keys(), func(key string) bool { return key != "" && request.SetPassphrase(key) == nil }):
		why, code = "its SRT passphrase is not the camera's key", packet.REJ_BADSECRET
	default:
		select {
		case p.waiting <- srtCaller{request, from}:
			return
		default:
		}
	}
	if code != busy || p.onAir.Load() {
		p.refusals.Do(func() { p.log.Warn("turned away a camera", "from", from.Address.String(), "why", why) })
	}
	request.Reject(code)
}

// Next waits for a camera, and calls read with what it sends. It hangs up when read returns.
func (p *SRTPort) Next(ctx context.Context, read func(io.ReadCloser) error) error {
	defer func() {
		if p.open.Err() != nil { // so that a feed which is restarted finds its port free
			p.close()
		}
	}()
	var request srtCaller
	select {
	case request = <-p.waiting:
	case <-ctx.Done():
		return ctx.Err()
	}
	p.front.putOnAir(request.from)
	conn, err := request.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	p.onAir.Store(true)
	defer p.onAir.Store(false)
	stream, out := io.Pipe()
	defer stream.Close()
	packets := make(chan packet.Packet, heldPackets)
	go func() {
		defer close(packets)
		for p, err := conn.ReadPacket(); err == nil; p, err = conn.ReadPacket() {
			packets <- p
		}
	}()
	go func() {
		defer out.Close()
		for p := range packets {
			_, _ = out.Write(p.Data()) // once the reader has gone, the rest is dropped
			p.Decommission()
		}
	}()
	return read(stream)
}
