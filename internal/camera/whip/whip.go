// Package whip takes a camera that pushes by WebRTC (RFC 9725). It has one port, by TCP for the offer and by UDP for the video.
//
// The camera must reach that port directly. This end only answers its checks (ICE lite), so it needs no STUN server.
package whip

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/webrtc/v4"
	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/camera/depacket"
	"github.com/kestrel-fabric/kestrel/internal/camera/stall"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
)

const (
	maxCallers    = 64
	maxOfferBytes = 64 << 10
	// turnTime outlasts a camera that has vanished without hanging up.
	turnTime = stall.Time + 2*time.Second
	// socketBytes holds a key frame that comes in one burst.
	socketBytes = 8 << 20
	// resendTime is how often lost packets are asked for.
	resendTime = 20 * time.Millisecond
)

// Port is where one feed's camera calls. It has one camera on air at a time.
type Port struct {
	api      *webrtc.API
	keys     func() []string
	log      *slog.Logger
	waiting  chan offer
	onAir    atomic.Pointer[call]
	refusals rate.Sometimes
}

// offer has signed in.
type offer struct {
	sdp    string
	answer chan *call
}

// call is an offer that has had its turn.
type call struct {
	sdp, name string
	err       error // why it was not taken
	hangUp    context.CancelCauseFunc
}

// Listen opens an address until ctx ends. A camera shows one of the keys as its bearer token, or at the end of its URL.
func Listen(ctx context.Context, address string, keys func() []string, log *slog.Logger) (*Port, error) {
	listener, err := inbound.Port{Strangers: maxCallers}.Listen(address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	p := &Port{keys: keys, log: log, waiting: make(chan offer), refusals: rate.Sometimes{Interval: 10 * time.Second}}
	if p.api, err = newAPI(ctx, listener.Addr().(*net.TCPAddr)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	go func() {
		_ = inbound.Serve(&http.Server{Handler: p, ReadTimeout: stall.Time, IdleTimeout: time.Minute}, listener)
	}() // which ends with the listener
	return p, nil
}

func newAPI(ctx context.Context, at *net.TCPAddr) (*webrtc.API, error) {
	quiet := &logging.DefaultLoggerFactory{Writer: io.Discard}
	// A socket for each of the machine's addresses has each answer leave from the one that was asked.
	mux, err := ice.NewMultiUDPMuxFromPort(at.Port, ice.UDPMuxFromPortWithLoopback(), ice.UDPMuxFromPortWithReadBufferSize(socketBytes),
		ice.UDPMuxFromPortWithLogger(quiet.NewLogger("")),
		ice.UDPMuxFromPortWithIPFilter(func(ip net.IP) bool { return !ip.IsLinkLocalUnicast() && (at.IP.IsUnspecified() || at.IP.Equal(ip)) }))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = mux.Close() })
	settings := webrtc.SettingEngine{LoggerFactory: quiet}
	settings.SetICEUDPMux(mux)
	settings.SetLite(true)
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	codecs, interceptors := new(webrtc.MediaEngine), new(interceptor.Registry)
	err = errors.Join(codecs.RegisterDefaultCodecs(), webrtc.ConfigureNackWithOptions(codecs, interceptors, nackOptions),
		webrtc.ConfigureRTCPReports(interceptors), webrtc.ConfigureSimulcastExtensionHeaders(codecs), webrtc.ConfigureTWCCSender(codecs, interceptors))
	return webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(codecs), webrtc.WithInterceptorRegistry(interceptors)), err
}

// ServeHTTP lets any page call, since it is the key that lets a camera in.
func (p *Port) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for name, value := range map[string]string{"Allow-Origin": "*", "Allow-Methods": "POST, DELETE", "Allow-Headers": "Authorization, Content-Type", "Expose-Headers": "Location"} {
		w.Header().Set("Access-Control-"+name, value)
	}
	switch onAir := p.onAir.Load(); {
	case r.Method == http.MethodOptions:
		w.Header().Set("Accept-Post", "application/sdp")
	case r.Method == http.MethodPost:
		p.post(w, r)
	case r.Method != http.MethodDelete:
		http.Error(w, "a camera posts its offer here, with all of its candidates", http.StatusMethodNotAllowed)
	case onAir != nil && hmac.Equal([]byte(path.Base(r.URL.Path)), []byte(onAir.name)):
		onAir.hangUp(io.EOF)
	default:
		http.NotFound(w, r)
	}
}

func (p *Port) post(w http.ResponseWriter, r *http.Request) {
	refuse := func(status int, why string) {
		p.refusals.Do(func() { p.log.Warn("turned away a camera", "from", r.RemoteAddr, "why", why) })
		http.Error(w, why, status)
	}
	_, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !slices.ContainsFunc(p.keys(), func(key string) bool {
		return key != "" && (hmac.Equal([]byte(strings.TrimSpace(token)), []byte(key)) || hmac.Equal([]byte(path.Base(r.URL.Path)), []byte(key)))
	}) {
		w.Header().Set("WWW-Authenticate", "Bearer")
		refuse(http.StatusUnauthorized, "its bearer token is not the camera's key")
		return
	}
	inbound.SignedIn(inbound.ConnOf(r))
	sdp, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxOfferBytes))
	if err != nil {
		refuse(http.StatusBadRequest, "its offer cannot be read")
		return
	}
	o := offer{string(sdp), make(chan *call, 1)}
	select {
	case p.waiting <- o:
	case <-time.After(turnTime):
		refuse(http.StatusConflict, "another camera is on air")
		return
	}
	c := <-o.answer
	if c.err != nil {
		http.Error(w, c.err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/sdp")
	w.Header().Set("Location", "/calls/"+c.name)
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, c.sdp) // a camera that has gone stalls
}

// Next waits for a camera, and calls read with what receives its video. It hangs up when read returns.
func (p *Port) Next(ctx context.Context, read func(receive func(context.Context, *depacket.Session) error) error) error {
	var o offer
	select {
	case o = <-p.waiting:
	case <-ctx.Done():
		return ctx.Err()
	}
	connected, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	c := &call{name: rand.Text(), hangUp: hangUp}
	peer, err := p.api.NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		o.answer <- &call{err: err}
		return err
	}
	defer peer.Close()
	r := newReceiver(connected, hangUp, peer)
	c.sdp, c.err = answer(peer, o.sdp)
	p.onAir.Store(c)
	defer p.onAir.Store(nil)
	if o.answer <- c; c.err != nil {
		return c.err
	}
	return read(r.receive)
}

func answer(peer *webrtc.PeerConnection, offer string) (string, error) {
	err := peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer})
	var own webrtc.SessionDescription
	if err == nil {
		own, err = peer.CreateAnswer(nil)
	}
	gathered := webrtc.GatheringCompletePromise(peer)
	if err == nil {
		err = peer.SetLocalDescription(own)
	}
	if err != nil {
		return "", fmt.Errorf("the camera's offer cannot be answered: %w", err)
	}
	<-gathered
	return peer.LocalDescription().SDP, nil
}
