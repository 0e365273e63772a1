package edge

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/sys/unix"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// hall is a running link that has one segment.
type hall struct {
	*link
	authority *trust.Authority
	url       string // of its paths
	stop      func()
}

func newHall(t *testing.T) hall { return newHallOf(t, 1) }

func newHallOf(t *testing.T, workers int) hall {
	dir := t.TempDir()
	l := newOwnLinkOf(benchNodeIn(t, dir), time.Now(), &oneSegment{heard: time.Now()}, workers)
	authority, err := trust.OpenAuthority(filepath.Join(dir, node.AuthorityFolder))
	if err != nil {
		t.Fatal(err)
	}
	address, stop := start(t, l, http.NewServeMux())
	return hall{l, authority, "wss://" + address + proto.PathURL, stop}
}

func (h hall) hello(viewer int) *proto.Hello {
	ticket, _ := h.authority.Ticket(strconv.Itoa(viewer), time.Hour)
	return &proto.Hello{Version: proto.PhoneVersion, Ticket: proto.Shown(ticket, h.edge.id)}
}

func dialer(subprotocols []string) *websocket.Dialer {
	return &websocket.Dialer{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, Subprotocols: subprotocols, WriteBufferSize: 16}
}

// tap subscribes to all of a replay's first segments.
func tap(segments int) *proto.Subscription {
	m := &proto.Subscription{Viewing: 1, Feed: "main", SignalKbps: 100_000, PartTime: media.PartTime, Wishes: make([]proto.Wish, segments)}
	for seq := range m.Wishes {
		m.Wishes[seq].Seq = seq
		for i := range media.Parts {
			m.Wishes[seq].Slices[i] = media.AllSlices
		}
	}
	return m
}

// readVideo reads at least so many bytes of pieces.
func readVideo(ws *websocket.Conn, bytes int) (video []byte, err error) {
	_ = ws.SetReadDeadline(time.Now().Add(forEver))
	for len(video) < bytes && err == nil {
		var frame []byte
		if _, frame, err = ws.ReadMessage(); err == nil {
			err = proto.Each(frame, func(m proto.Message) error {
				if piece, ok := m.(*proto.Piece); ok {
					video = append(video, piece.Video...)
				}
				return nil
			})
		}
	}
	return video, err
}

// The phones' buffers are so small that they send each message in fragments.
func TestManyPhonesAtOnceEachGetTheirBytesInOrder(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	var phones sync.WaitGroup
	for viewer := range 20 {
		ws, _, err := dialer(proto.Subprotocols(h.hello(viewer))).Dial(h.url, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer ws.Close()
		phones.Go(func() {
			var pong string
			ws.SetPongHandler(func(data string) error { pong = data; return nil })
			_ = ws.WriteControl(websocket.PingMessage, []byte("ping"), time.Time{})
			_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, tap(1)))
			if video, err := readVideo(ws, segmentBytes); !bytes.Equal(video, benchBytes[:segmentBytes]) || pong != "ping" {
				t.Errorf("phone %d has %d bytes and the pong %q: %v", viewer, len(video), pong, err)
			}
		})
	}
	phones.Wait()
	if h.stop(); h.state().Paths != 0 || len(h.workers[0].phones) != 0 {
		t.Errorf("after it has stopped, it has %d paths and %d sockets", h.state().Paths, len(h.workers[0].phones))
	}
}

// notedConn notes what a link does with it.
type notedConn struct{ sent, closed bool }

func (c *notedConn) send(core.Send)                { c.sent = true }
func (*notedConn) poll() (pathrate.Reading, error) { return pathrate.Reading{}, nil }
func (c *notedConn) close()                        { c.closed = true }

func TestAPhoneThatComesWhileALinkStopsIsSentNothing(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l, late := newOwnLink(n, time.Now(), &oneSegment{heard: time.Now()}), &notedConn{}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		time.AfterFunc(3*core.TickEvery/2, func() { // the link has hung up once, and its last slot goes on
			l.tell(func(now time.Duration) {
				l.workers[0].phones[1<<30] = &webSocket{core: l.core, path: l.core.Open(now, 7, &proto.Hello{}, late, tap(1))}
			})
		})
		if l.run(ctx); late.sent || !late.closed || l.state().Paths != 0 {
			t.Errorf("the link has %d paths, and the phone has %+v", l.state().Paths, *late)
		}
	})
}

func TestTheGreetingAloneBringsVideoOrAReason(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	greet := func(hello *proto.Hello) []string { return proto.Subprotocols(hello, tap(1)) }
	for name, offered := range map[string][]string{
		"good": greet(h.hello(1)), "bad ticket": greet(&proto.Hello{Version: proto.PhoneVersion, Ticket: "x"}), "none": nil, "not base64": {proto.Subprotocol, "!"},
	} {
		ws, _, err := dialer(offered).Dial(h.url, nil)
		if err != nil {
			t.Fatal(name, err)
		}
		if offered != nil && ws.Subprotocol() != proto.Subprotocol { // or a browser would not open it
			t.Errorf("%s: the link chose %q", name, ws.Subprotocol())
		}
		_, err = readVideo(ws, 1)
		if name == "good" && err != nil || name != "good" && !websocket.IsCloseError(err, websocket.ClosePolicyViolation) {
			t.Errorf("%s: it ended with %v", name, err)
		}
		_ = ws.Close()
	}
}

func TestALinkRefusesWhatAPhoneHasShownAnother(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	ticket, _ := h.authority.Ticket("1", time.Hour)
	seen := proto.Shown(ticket, h.edge.id+1)
	ws, _, err := dialer(proto.Subprotocols(&proto.Hello{Version: proto.PhoneVersion, Ticket: seen}, tap(1))).Dial(h.url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.Close()
	if _, err := readVideo(ws, 1); !websocket.IsCloseError(err, websocket.ClosePolicyViolation) {
		t.Errorf("the path ended with %v", err)
	}
	if _, err := h.Admit(new(http.Request), seen); err == nil {
		t.Error("it is good for HLS")
	}
}

func TestAPhoneOfAnotherVersionIsToldBothVersions(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	for _, version := range []int{proto.PhoneVersion - 1, proto.PhoneVersion + 1} {
		hello := h.hello(1)
		hello.Version = version
		ws, _, err := dialer(proto.Subprotocols(hello, tap(1))).Dial(h.url, nil)
		if err != nil {
			t.Fatal(err)
		}
		_, err = readVideo(ws, 1)
		want := fmt.Sprintf("this link speaks version %d, and this client version %d: upgrade the older", proto.PhoneVersion, version)
		if !websocket.IsCloseError(err, websocket.ClosePolicyViolation) || !strings.Contains(err.Error(), want) {
			t.Errorf("version %d ended with %v", version, err)
		}
		_ = ws.Close()
	}
}

// Only a real connection shows whether the core's count of a frame's bytes can pass for an acknowledgement.
func TestAPhoneThatAcknowledgesNothingIsClosed(t *testing.T) {
	t.Parallel()
	h := newHall(t)
	d := dialer(proto.Subprotocols(h.hello(1)))
	d.NetDial = func(n, a string) (net.Conn, error) {
		c, err := net.Dial(n, a)
		if err == nil {
			_ = c.(*net.TCPConn).SetReadBuffer(4096)
		}
		return c, err
	}
	ws, _, err := d.Dial(h.url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.Close()
	_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, tap(2)))
	for _, want := range []int{1, 0} {
		for began := time.Now(); h.state().Paths != want; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > forEver {
				t.Fatalf("it never had %d paths", want)
			}
		}
	}
}

// stoppedRead is a connection whose first read is held up, as by a stop of the process, and then finds a newer report.
type stoppedRead struct {
	net.Conn
	link *link
	done bool
}

func (c *stoppedRead) Read(b []byte) (int, error) {
	if c.done {
		return 0, unix.EAGAIN
	}
	time.Sleep(time.Second)
	report := proto.Append(nil, &proto.Report{Stamp: c.link.now()}) // the phone's clock is the link's
	c.done = true
	return copy(b, slices.Concat([]byte{0x82, maskedBit | byte(len(report))}, []byte(noMask), report)), nil
}

func TestAStopWhileALinkReadsMakesNoGrantYounger(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLink(n, time.Now(), &oneSegment{})
		l.Obey(&proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Tables: []proto.Table{{Grants: []plan.Grant{{Viewer: 7}}}}})
		w := &webSocket{link: l, core: l.core, secureSocket: secureSocket{tls: &stoppedRead{link: l}}}
		w.path = l.core.Open(0, 7, &proto.Hello{}, w)
		if err := w.read(); err != nil {
			t.Fatal(err)
		}
		granted := l.core.Advance(l.now(), pathrate.Ticks{}).Sends[0].Messages[1].(*proto.Status).Granted
		if granted.Plan.Epoch != 1 || granted.Born > 0 {
			t.Errorf("a plan of time 0 was passed on as %+v", granted)
		}
	})
}
