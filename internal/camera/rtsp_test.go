package camera

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// answerRTSP agrees to each request until the stream starts. It describes that by one SDP, and hands on any that it is told.
func answerRTSP(conn net.Conn, name, sdp, atPlay string, told func(sdp string)) *bufio.Reader {
	in := textproto.NewReader(bufio.NewReader(conn))
	for request := ""; !strings.HasPrefix(request, "RECORD") && !strings.HasPrefix(request, "PLAY"); {
		request, _ = in.ReadLine()
		headers, err := in.ReadMIMEHeader()
		if err != nil || !strings.Contains(request, " "+name+"/") {
			return nil
		}
		if length, _ := strconv.Atoi(headers.Get("Content-Length")); length > 0 {
			body := make([]byte, length)
			_, _ = io.ReadFull(in.R, body)
			told(string(body))
		}
		body := ""
		if strings.HasPrefix(request, "DESCRIBE") {
			body = sdp
		}
		fmt.Fprintf(conn, "RTSP/1.0 200 OK\r\nCSeq: %s\r\nSession: 1\r\n", headers.Get("CSeq"))
		if transport := headers.Get("Transport"); transport != "" {
			fmt.Fprintf(conn, "Transport: %s\r\n", transport)
		}
		if strings.HasPrefix(request, "PLAY") {
			fmt.Fprint(conn, strings.ReplaceAll(atPlay, "URL", name+"/main"))
		}
		fmt.Fprintf(conn, "Content-Length: %d\r\n\r\n%s", len(body), body)
	}
	return in.R
}

// setClock passes on ffmpeg's packets with reports of its own, each track's every 2 s. The clock is set 4.2 s in. One track tells of that
// before the flash at 5 s, and the other after.
func setClock(to io.Writer, from io.Reader, by time.Duration, first byte) {
	var origin [2]uint32
	next, rates := [2]float64{}, [2]float64{90_000, 48_000}
	for head := make([]byte, 4); ; {
		_, err := io.ReadFull(from, head)
		packet, track := make([]byte, binary.BigEndian.Uint16(head[2:])), head[1]/2%2
		if _, _ = io.ReadFull(from, packet); err != nil || head[0] != '$' {
			return
		}
		if head[1]%2 == 1 {
			if next[track] == 0 {
				origin[track] = binary.BigEndian.Uint32(packet[16:])
			}
			continue
		}
		stamp := binary.BigEndian.Uint32(packet[4:])
		if at := float64(int32(stamp-origin[track])) / rates[track]; at >= next[track] || next[track] == 0 {
			if next[track] += 2; track == first && next[track] == 2 {
				next[track] += 0.4
			}
			if at > 4.2 {
				at += by.Seconds()
			}
			report := binary.BigEndian.AppendUint64([]byte{'$', head[1] + 1, 0, 28, 0x80, 200, 0, 6, 0, 0, 0, 1}, uint64((1000+at)*(1<<32)))
			_, _ = to.Write(append(binary.BigEndian.AppendUint32(report, stamp), make([]byte, 8)...))
		}
		if _, err := to.Write(append(head[:4:4], packet...)); err != nil {
			return
		}
	}
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// serveMPEGTSByRTSP is serveRTSP for a camera whose one track is MPEG-TS, which ffmpeg pushes by plain TCP.
func serveMPEGTSByRTSP(t *testing.T) (pullURL, pushURL string) {
	const sdp = "v=0\r\nm=video 0 RTP/AVP 33\r\na=control:0\r\n"
	in, out := listenOnLoopback(t), listenOnLoopback(t)
	pull := "rtsp://" + out.Addr().String()
	go func() {
		for puller, err := out.Accept(); err == nil; puller, err = out.Accept() {
			if pusher, err := in.Accept(); err == nil && answerRTSP(puller, pull, sdp, "", nil) != nil {
				frame := append([]byte{'$', 0, 0, 12 + 188, 0x80, 33}, make([]byte, 10+188)...)
				for number := uint16(0); err == nil; number++ {
					if _, err = io.ReadFull(pusher, frame[16:]); err == nil {
						binary.BigEndian.PutUint16(frame[6:], number)
						_, err = puller.Write(frame)
					}
				}
				_ = pusher.Close()
			}
			_ = puller.Close()
		}
	}()
	return pull + "/main", "tcp://" + in.Addr().String()
}

// serveRTSP stands in for a camera that is pulled from one URL. ffmpeg pushes its video to the other.
func serveRTSP(t *testing.T, scheme, atPlay string, relay func(to io.Writer, from io.Reader)) (pullURL, pushURL string) {
	in, out := listenOnLoopback(t), listenOnLoopback(t)
	if scheme == "rtsps" {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		out = tls.NewListener(out, &tls.Config{Certificates: certified.TLS.Certificates})
	}
	pull, push := scheme+"://"+out.Addr().String(), "rtsp://"+in.Addr().String()
	session := func(pusher, puller net.Conn) {
		defer pusher.Close()
		defer puller.Close()
		var playing sync.WaitGroup
		video := answerRTSP(pusher, push, "", "", func(sdp string) { playing.Go(func() { answerRTSP(puller, pull, sdp, atPlay, nil) }) })
		if playing.Wait(); video != nil {
			relay(puller, video)
		}
	}
	go func() {
		for puller, err := out.Accept(); err == nil; puller, err = out.Accept() {
			if secure, ok := puller.(*tls.Conn); ok {
				_ = secure.Handshake() // if it fails, so does the session
			}
			if pusher, err := in.Accept(); err == nil {
				session(pusher, puller)
			}
		}
	}()
	return pull + "/main", push + "/main"
}

func TestSoundStaysInStepWhenAnRTSPCamerasClockIsSet(t *testing.T) {
	const pictures, sound = 0, 1
	for name, c := range map[string]struct {
		scheme string
		by     time.Duration
		first  byte
	}{
		"ahead, the sound first":            {"rtsp", 600 * time.Millisecond, sound},
		"a little back, the pictures first": {"rtsps", -150 * time.Millisecond, pictures},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pull, push := serveRTSP(t, c.scheme, "", func(to io.Writer, from io.Reader) { setClock(to, from, c.by, c.first) })
			filmed, book := film(t, pull, "-re"+flashes+"-re"+beeps+"-t 80"+x264+"-tune zerolatency -c:a aac -f rtsp -rtsp_transport tcp "+push, 10)
			select {
			case m := <-filmed:
				m.wantInStep(t, 10, 0)
			case <-time.After(time.Minute):
				book.wantSaid(t, errEnough.Error())
			}
		})
	}
}
