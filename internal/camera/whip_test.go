package camera

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// lossy drops one in twenty of the pictures' packets when they are first sent.
type lossy struct{ interceptor.NoOp }

func (l *lossy) NewInterceptor(string) (interceptor.Interceptor, error) { return l, nil }

func (*lossy) BindLocalStream(info *interceptor.StreamInfo, next interceptor.RTPWriter) interceptor.RTPWriter {
	var mu sync.Mutex
	sent, dice := map[uint16]bool{}, rand.New(rand.NewPCG(1, 1))
	return interceptor.RTPWriterFunc(func(h *rtp.Header, payload []byte, a interceptor.Attributes) (int, error) {
		mu.Lock()
		lost := info.ClockRate == 90_000 && h.SSRC == info.SSRC && len(sent) > 50 && !sent[h.SequenceNumber] && dice.IntN(20) == 0
		sent[h.SequenceNumber] = true
		if mu.Unlock(); lost {
			return len(payload), nil
		}
		return next.Write(h, payload, a)
	})
}

// pushByWHIP offers H.264 and Opus over loopback. If it is taken, it sends a file through ffmpeg until ctx ends.
func pushByWHIP(ctx context.Context, t *testing.T, address, token, file string) (status int) {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	codecs, interceptors := new(webrtc.MediaEngine), new(interceptor.Registry)
	interceptors.Add(new(lossy))
	rig.Must(t, codecs.RegisterDefaultCodecs())
	rig.Must(t, webrtc.ConfigureNack(codecs, interceptors))
	peer, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(codecs), webrtc.WithInterceptorRegistry(interceptors)).NewPeerConnection(webrtc.Configuration{})
	rig.Must(t, err)
	defer peer.Close()
	command := "-nostdin -v error -re -i " + file
	for output, mime := range map[string]string{"0:0 -c copy": webrtc.MimeTypeH264, "0:2 -c:a libopus -ac 2": webrtc.MimeTypeOpus} {
		track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: mime}, mime, "camera")
		rig.Must(t, err)
		sender, err := peer.AddTrack(track)
		rig.Must(t, err)
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		rig.Must(t, err)
		defer socket.Close()
		go io.Copy(io.Discard, readerOf(func(b []byte) (int, error) { n, _, err := sender.Read(b); return n, err })) //nolint:errcheck // it only has losses heard
		go io.Copy(track, socket.(*net.UDPConn))                                                                     //nolint:errcheck // it ends with the socket
		command += " -map " + output + " -f rtp -rtpflags skip_rtcp rtp://" + socket.LocalAddr().String() + "?pkt_size=1200"
	}
	connected := make(chan struct{})
	once := sync.OnceFunc(func() { close(connected) })
	peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateConnected {
			once()
		}
	})
	offer, err := peer.CreateOffer(nil)
	rig.Must(t, err)
	gathered := webrtc.GatheringCompletePromise(peer)
	rig.Must(t, peer.SetLocalDescription(offer))
	<-gathered
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/whip", strings.NewReader(peer.LocalDescription().SDP))
	rig.Must(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	if sdp, _ := io.ReadAll(answer.Body); answer.StatusCode == http.StatusCreated {
		rig.Must(t, peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(sdp)}))
		select {
		case <-connected:
			_ = exec.CommandContext(ctx, "ffmpeg", strings.Fields(command)...).Run()
		case <-ctx.Done():
		}
	}
	return answer.StatusCode
}

type readerOf func([]byte) (int, error)

func (r readerOf) Read(b []byte) (int, error) { return r(b) }

func TestACameraWithItsKeyPlaysByWHIPThoughPacketsAreLost(t *testing.T) {
	file := ladderFile(t, "30")
	for name, feed := range map[string]venue.Feed{"passed through": {PassthroughKbps: twoRungs[:1]}, "transcoded": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			feed.Source = "whip://127.0.0.1:PORT1"
			seqs := airBy(t, feed, hasSound, func(ctx context.Context, fill func(string) string) {
				for address := fill("127.0.0.1:PORT1"); sleep.For(ctx, restartPause); {
					if status := pushByWHIP(ctx, t, address, "another-key", file); status != http.StatusUnauthorized && status != 0 {
						t.Errorf("a stranger gets %d", status)
					}
					pushByWHIP(ctx, t, address, testKey, file)
				}
			})
			m := movieAt(t, seqs, 0, len(seqs[0].Parts[0])-1)
			if seen, heard := m.flashesAndBeeps(t); len(seen) != 2 || len(heard) != 2 {
				t.Errorf("flashes at %.3f, and beeps at %.3f", seen, heard)
			}
			if feed.PassthroughKbps != nil {
				m.wantPicturesOf(t, file, 0)
			}
		})
	}
}

//suite:test takes=15s
func TestACameraThatOffersAPictureByWHIPIsNeverSoundAlone(t *testing.T) {
	t.Parallel()
	file := fileOf(t, "mkv", "-itsoffset 8"+flashes+beeps+"-map 0 -map 1 -map 1 -t 30 -fps_mode passthrough"+x264+"-bf 0 -bsf:v dump_extra -c:a aac")
	airBy(t, venue.Feed{Source: "whip://127.0.0.1:PORT1"}, func(p ingest.Parcel) bool {
		if isAlone(p) {
			t.Error("its sound is on the air by itself")
		}
		return true
	}, func(ctx context.Context, fill func(string) string) {
		for sleep.For(ctx, restartPause) {
			pushByWHIP(ctx, t, fill("127.0.0.1:PORT1"), testKey, file)
		}
	})
}
