package edge

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
)

// helloOnly keeps a client's first write, and ends its handshake.
type helloOnly struct {
	net.Conn
	hello []byte
}

func (c *helloOnly) Write(b []byte) (int, error) {
	c.hello = slices.Clone(b)
	return 0, net.ErrClosed
}

// The test stands for a plan or a part that has come. On a core that is short, each key exchange ahead of it takes milliseconds.
func TestOtherWorkDoesNotWaitBehindAStormOfHandshakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l, client := newOwnLink(benchNode(t), time.Now(), &oneSegment{}), &helloOnly{}
	_ = tls.Client(client, &tls.Config{InsecureSkipVerify: true}).Handshake()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var callers []*rawsock.Conn
	for range 40 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err == nil {
			defer conn.Close()
			_, err = conn.Write(client.hello)
		}
		if err != nil {
			t.Fatal(err)
		}
		callers = append(callers, rawsock.Over(conn).(*rawsock.Conn))
	}
	time.Sleep(100 * time.Millisecond) // a busy kernel may put off even a loopback's packets
	go func() { _ = l.serveOn(t.Context(), listener, always(http.NewServeMux())) }()
	most := 0
	for began := time.Now(); len(callers) > 0 && time.Since(began) < helloWithin; runtime.Gosched() {
		before := len(callers)
		callers = slices.DeleteFunc(callers, (*rawsock.Conn).Unread)
		most = max(most, before-len(callers))
	}
	if len(callers) > 0 || most > acceptsInARow {
		t.Errorf("it waited behind %d key exchanges, and %d callers have no answer", most, len(callers))
	}
}

func hasTurn(turn <-chan struct{}) bool {
	select {
	case <-turn:
		return true
	default:
		return false
	}
}

func TestKeyExchangesBeginOnlyOnCoresThatAreFree(t *testing.T) {
	h, now := &handshakes{free: 2}, time.Now()
	h.seize()
	first, second := h.join(now), h.join(now)
	if !hasTurn(first) || hasTurn(second) {
		t.Fatalf("beside one tick on two cores, the first has its turn: %v, and the second: %v", hasTurn(first), hasTurn(second))
	}
	h.seize()
	if h.release(now); hasTurn(second) {
		t.Fatal("one began beside two ticks")
	}
	if !h.release(now) || !hasTurn(second) {
		t.Fatal("a tick has ended, and did not make way")
	}
	h.release(now)
	if h.release(now) || h.free != 2 {
		t.Errorf("nobody waits, and %d cores are free", h.free)
	}
}

func TestTheOldestCallerGoesFirstUnlessItIsAboutToGiveUp(t *testing.T) {
	for waited, want := range map[time.Duration]int{staleAfter - time.Millisecond: 0, staleAfter: 2, helloWithin: 0} {
		h, began := &handshakes{}, time.Now()
		turns := []<-chan struct{}{h.join(began), h.join(began.Add(time.Second)), h.join(began.Add(2 * time.Second))}
		if h.release(began.Add(waited)); slices.IndexFunc(turns, hasTurn) != want || len(h.waiting) != 2 {
			t.Errorf("after %v caller %d has its turn, want %d", waited, slices.IndexFunc(turns, hasTurn), want)
		}
	}
}

// impatient hangs up after its first write, and then lets the server begin.
type impatient struct {
	*net.TCPConn
	serve func()
}

func (c impatient) Write(b []byte) (int, error) {
	n, err := c.TCPConn.Write(b)
	if err == nil && c.CloseWrite() == nil {
		go c.serve()
	}
	return n, err
}

func TestACallerThatHasHungUpCostsNoKeyExchange(t *testing.T) {
	l := newOwnLink(benchNode(t), time.Now(), &oneSegment{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	serve := func() {
		time.Sleep(100 * time.Millisecond) // a busy kernel may put off even a loopback's packets
		_ = l.serveOn(t.Context(), listener, always(http.NewServeMux()))
	}
	client := tls.Client(impatient{conn.(*net.TCPConn), serve}, &tls.Config{InsecureSkipVerify: true})
	if _ = client.Handshake(); client.ConnectionState().CipherSuite != 0 {
		t.Error("the edge has answered its hello")
	}
}
