package rtsp

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
)

var trackInfo = regexp.MustCompile(`url=([^;,]+)[^,]*;rtptime=(\d+)`)

// Pull plays the camera of an rtsp or rtsps URL until it ends or stalls, or ctx ends.
func Pull(ctx context.Context, source *url.URL, stalls *stall.Watch, session *depacket.Session) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	var media []medium
	var early held
	digests := signer{user: source.User}
	type dialer func(ctx context.Context, network, address string) (net.Conn, error)
	guard := func(dial dialer) dialer {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return guarded{conn, withCRLF(stalls.Guard(conn, func() { hangUp(stall.Err) }))}, err
		}
	}
	plain := &net.Dialer{Timeout: stall.Time}
	secure := &tls.Dialer{NetDialer: plain, Config: &tls.Config{InsecureSkipVerify: true}} // cameras sign their own certificates
	client := &gortsplib.Client{
		Scheme: source.Scheme, Host: source.Host, Protocol: new(gortsplib.ProtocolTCP), ReadTimeout: time.Minute, UserAgent: "Kestrel",
		DialContext: guard(plain.DialContext), DialTLSContext: guard(secure.DialContext),
		OnDecodeError: func(error) {}, OnPacketsLost: func(uint64) {}, OnRequest: digests.sign,
		OnResponse: func(r *base.Response) {
			if digests.hear(r); media == nil && r.StatusCode == base.StatusOK && len(r.Body) > 0 {
				all, sdp := describe(session, string(r.Body))
				media = slices.DeleteFunc(all, func(m medium) bool { return m.Track == nil })
				r.Body, r.Header["Content-Type"] = []byte(sdp), base.HeaderValue{"application/sdp"}
			}
		},
	}
	if err := client.Start(); err != nil {
		return err
	}
	defer client.Close()
	defer context.AfterFunc(ctx, client.Close)()
	described, _, err := client.Describe((*base.URL)(source))
	for i := 0; i < len(media) && err == nil; i++ {
		m, medium := media[i], described.Medias[i]
		if _, err = signed(func() (*base.Response, error) { return client.Setup(described.BaseURL, medium, 0, 0) }); err == nil {
			client.OnPacketRTCP(medium, func(p rtcp.Packet) { early.do(func() { m.RTCP(p) }) })
			client.OnPacketRTP(medium, medium.Formats[0], func(p *rtp.Packet) {
				early.do(func() {
					if err := m.RTP(p); err != nil {
						hangUp(err)
					}
				})
			})
		}
	}
	var playing *base.Response
	if err == nil {
		playing, err = signed(func() (*base.Response, error) { return client.Play(nil) })
	}
	if err == nil {
		begin(media, strings.Join(playing.Header["RTP-Info"], ","))
		early.release()
		err = client.Wait()
	}
	return cmp.Or(context.Cause(ctx), err)
}

// begin relates the tracks by RTP-Info, if that has them all.
func begin(media []medium, info string) {
	starts := map[*depacket.Track]uint32{}
	for _, m := range media {
		for _, said := range trackInfo.FindAllStringSubmatch(info, -1) {
			if start, err := strconv.ParseUint(said[2], 10, 32); err == nil && m.isAt(said[1]) {
				starts[m.Track] = uint32(start)
			}
		}
		if _, ok := starts[m.Track]; !ok {
			return
		}
	}
	for track, start := range starts {
		track.Begins(start)
	}
}

// held keeps the packets that overtake the answer to PLAY, since that says how they relate.
type held struct {
	mu       sync.Mutex
	waiting  []func()
	released bool
}

func (h *held) do(take func()) {
	const mostPackets = 8192
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.released {
		take()
	} else if len(h.waiting) < mostPackets {
		h.waiting = append(h.waiting, take)
	}
}

func (h *held) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, take := range h.waiting {
		take()
	}
	h.waiting, h.released = nil, true
}

type guarded struct {
	net.Conn
	reader io.Reader
}

func (g guarded) Read(b []byte) (int, error) { return g.reader.Read(b) }
