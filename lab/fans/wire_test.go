package fans

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// asNewerVersion puts a message of an unknown kind before each of a frame's, and a field after the last of each but a piece,
// whose video runs to its end.
func asNewerVersion(frame []byte) (newer []byte) {
	for len(frame) > 0 {
		length, n := binary.Uvarint(frame[1:])
		kind, body, more := frame[0], frame[1+n:][:length], []byte{0x81, 0x01, 0xff}
		if kind == proto.Append(nil, &proto.Piece{})[0] {
			more = nil
		}
		newer = append(newer, 31, 2, 0xff, 0xff, kind)
		newer = append(append(binary.AppendUvarint(newer, length+uint64(len(more))), body...), more...)
		frame = frame[1+n:][length:]
	}
	return newer
}

// tap stands between phones and a link. It has each side seem to be of a newer version, and times the link's frames.
type tap struct {
	address             string
	connections, frames atomic.Int64
	longestQuiet        atomic.Int64 // a time.Duration
}

func (h *fansHall) tapLink(link string) *tap {
	p := new(tap)
	greet := func(offered []string) []string {
		return []string{proto.Subprotocol, base64.RawURLEncoding.EncodeToString(asNewerVersion(proto.Greeting(offered)))}
	}
	p.address = h.interceptPhones(link, greet, func(front, back *websocket.Conn) {
		p.connections.Add(1)
		go func() {
			defer back.Close()
			for _, frame, err := front.ReadMessage(); err == nil; _, frame, err = front.ReadMessage() {
				_ = back.WriteMessage(websocket.BinaryMessage, asNewerVersion(frame))
			}
		}()
		for last, playing := time.Now(), false; ; last = time.Now() {
			_, frame, err := back.ReadMessage()
			if err != nil {
				return
			}
			if quiet := int64(time.Since(last)); playing && quiet > p.longestQuiet.Load() {
				p.longestQuiet.Store(quiet)
			}
			_ = proto.Each(frame, func(m proto.Message) error {
				status, is := m.(*proto.Status)
				playing = playing || is && status.Feed.Take != 0
				return nil
			})
			p.frames.Add(1)
			_ = front.WriteMessage(websocket.BinaryMessage, asNewerVersion(frame))
		}
	})
	return p
}

// Phones and two of their links each seem to be of a newer version, while the camera, the origins and the controllers fall silent.
func TestNightNewerPeers(t *testing.T) {
	n := begin(t, fansSetup{})
	var taps []*tap
	for i, link := range []string{"L0", "L1"} {
		taps = append(taps, n.tapLink(link))
		n.detours[link] = taps[i].address
	}
	for _, links := range [][]string{{"L0"}, {"L0", "L1"}, {"L1", "L2"}} {
		n.phone(links...).tap("side")
	}
	n.wait(8)
	over := n.trouble("side")
	n.side.drops <- 5
	n.wait(5.4)
	over()
	n.wait(4)
	n.failAll("pause", 'c', 5)
	n.wait(4)
	n.failAll("kill", 'o', 3)
	n.wait(10)
	for _, p := range taps {
		quiet := time.Duration(p.longestQuiet.Load())
		if n.note("%d frames on %d connections, and the link was quiet for %v at most", p.frames.Load(), p.connections.Load(), quiet); p.connections.Load() != 2 {
			n.breach("P37", "two phones made %d connections to a link of a newer version", p.connections.Load())
		}
		if quiet > 600*time.Millisecond { // a tenth of a second is for the two processes to be woken
			n.breach("P35", "a link was quiet for %v on a watching path", quiet)
		}
	}
	n.end()
}

// greet opens a path whose socket holds next to nothing.
func (h *fansHall) greet(link string, greeting ...proto.Message) *websocket.Conn {
	small := net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 2<<10) })
	}}
	dialer := websocket.Dialer{TLSClientConfig: h.phoneTLS(), Subprotocols: proto.Subprotocols(greeting...), NetDialContext: small.DialContext}
	ws, _, err := dialer.Dial(strings.Replace(h.url(link), "https", "wss", 1)+proto.PathURL, nil)
	rig.Must(h.t, err)
	h.t.Cleanup(func() { ws.Close() })
	return ws
}

// Some callers stop reading, never finish a request, or greet wrongly.
func TestNightRudeCallers(t *testing.T) {
	n := begin(t, fansSetup{})
	deaf := func() {
		_, ticket, _ := n.newFan()
		wants := &proto.Subscription{Viewing: 1, Feed: "first", PartTime: media.PartTime, Wishes: []proto.Wish{{}, {Seq: 1}}}
		for i := range 2 * media.Parts {
			wants.Wishes[i/media.Parts].Slices[i%media.Parts] = media.AllSlices
		}
		ws, from := n.greet("L0", &proto.Hello{Version: proto.PhoneVersion, Ticket: proto.Shown(ticket, plan.EdgeID(n.venue.Links[0].ID))}, wants), n.now()
		for n.wait(0.25) && n.now() < from+14 && ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, wants)) == nil {
		}
		if n.note("a phone that reads nothing could write for %.2f s", n.now()-from); n.now() > from+11 { // it learns of the end by its second write
			n.breach("P35", "a phone that reads nothing is still connected after %.2f s", n.now()-from)
		}
	}
	slow := func() {
		conn, err := tls.Dial("tcp", n.venue.Links[1].Public, n.phoneTLS())
		rig.Must(t, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET /v1/feeds HTTP/1.1\r\nHost: ")
		_ = conn.SetReadDeadline(time.Now().Add(11 * time.Second))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			n.breach("P86", "half a request is still awaited after 11 s")
		}
	}
	wrong := func() {
		_, ticket, _ := n.newFan()
		expired, err := n.Authority.Ticket("expired", time.Second)
		rig.Must(t, err)
		n.wait(3)
		for promise, hellos := range map[string][]proto.Hello{
			"P86": {{Version: proto.PhoneVersion - 1, Ticket: ticket}, {Version: proto.PhoneVersion + 1, Ticket: ticket}},
			"P76": {{Version: proto.Version}, {Version: proto.Version, Ticket: ticket[:len(ticket)-8] + "AAAAAAAA"}, {Version: proto.Version, Ticket: expired}},
		} {
			for i, hello := range hellos {
				_, _, err := n.greet("L2", &hello, &proto.Subscription{Feed: "main"}).ReadMessage()
				if closed := new(websocket.CloseError); !errors.As(err, &closed) || closed.Code != websocket.ClosePolicyViolation || closed.Text == "" {
					n.breach(promise, "bad greeting %d is answered with %v", i, err)
				}
				if status, _, _ := fansGet(n.ctx, n.web(nil), n.url("L2")+"/hls/"+hello.Ticket+"/first/0/0.m4s"); promise == "P76" && status == http.StatusOK {
					n.breach(promise, "bad ticket %d is sent video by HLS", i)
				}
			}
		}
	}
	together(deaf, slow, wrong, func() { n.wait(2 * rand.New(rand.NewPCG(*seed, 35)).Float64()); n.fail("kill", n.leader(), 3) })
	n.end()
}
