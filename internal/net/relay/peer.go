package relay

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	core "github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound/greeting"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// dialTime bounds one attempt to connect, and answerTime its first step: TCP would repeat a lost SYN only after 1 s.
	dialTime, answerTime = 2 * time.Second, 250 * time.Millisecond
	// redial is the mean time from the start of one attempt to the start of the next, if it fails sooner.
	redial = 200 * time.Millisecond
	// carriedPause is the mean time between two attempts through other edges, each of which costs one a handshake. Most likely the node is dead.
	carriedPause = 500 * time.Millisecond
	// framingBytes is more than a frame adds to the one part in it.
	framingBytes = 16
)

// Peer is the dialling side of the connection to one node. Set its fields, then call Run.
type Peer struct {
	Name, Address string
	TLS           *tls.Config
	Ladder        plan.Ladder
	// Connected is called for each new connection, and returns who hears its messages. An error ends the connection.
	Connected func(*Conn) (hear func(proto.Message) error)
	// Lost is called when a connection, or an attempt at one, has ended.
	Lost func()
	// Carriers, unless it is nil, lists the edges through which the node may be tried for now.
	Carriers func() []Carrier

	mismatch atomic.Pointer[error]
}

// Mismatch is nil unless the last attempt to connect found that the node has another ladder.
func (p *Peer) Mismatch() error {
	if err := p.mismatch.Load(); err != nil && errors.Is(*err, plan.ErrOtherLadder) {
		return fmt.Errorf("%s refuses it: %w", p.Name, *err)
	}
	return nil
}

// Run keeps the peer connected until ctx ends.
func (p *Peer) Run(ctx context.Context) {
	var carried task
	defer carried.stop()
	for logged := false; ; {
		began := time.Now()
		conn, in, err := p.connect(ctx)
		known := p.Mismatch() != nil
		if p.mismatch.Store(new(err)); !known && p.Mismatch() != nil {
			slog.Error("a peer has another ladder: give both the same venue file, and restart the one that was wrong", "peer", p.Name, "error", err)
		}
		if err == nil {
			carried.stop()
			logged, err = false, p.use(ctx, conn, in)
		}
		if !logged && ctx.Err() == nil {
			slog.Info("no connection to a peer", "peer", p.Name, "error", err)
			logged = true
		}
		if carried.end == nil {
			if p.Lost(); p.Carriers != nil {
				carried.start(ctx, p.runCarried)
			}
		}
		if !sleep.For(ctx, redial/2+rand.N(redial)-time.Since(began)) {
			return
		}
	}
}

// runCarried keeps the peer connected through any other edge, until ctx ends.
func (p *Peer) runCarried(ctx context.Context) {
	for turn := rand.N(1 << 16); sleep.For(ctx, carriedPause/2+rand.N(carriedPause)); turn++ {
		carriers := p.Carriers()
		if len(carriers) == 0 {
			continue
		}
		via := carriers[turn%len(carriers)]
		if conn, in, err := p.connectBy(ctx, URL+"?"+carriedQuery, func(ctx context.Context) (net.Conn, error) { return via.dial(ctx, p.Name) }); err == nil {
			slog.Warn("a peer is out of reach, and another edge carries the connection", "peer", p.Name, "via", via.Address)
			_ = p.use(ctx, conn, in) // the direct attempts are logged
			p.Lost()
		}
	}
}

// task is a goroutine that can be started again once it has been stopped.
type task struct {
	end     context.CancelFunc // nil unless it runs
	running sync.WaitGroup
}

func (t *task) start(ctx context.Context, run func(context.Context)) {
	ctx, t.end = context.WithCancel(ctx)
	t.running.Go(func() { run(ctx) })
}

func (t *task) stop() {
	if t.end != nil {
		t.end()
		t.running.Wait()
		t.end = nil
	}
}

func (p *Peer) use(ctx context.Context, conn *tls.Conn, in io.Reader) (err error) {
	c, ctx := newConn(ctx, conn)
	defer c.end()
	go c.write(ctx, nil, nil)
	for hear := p.Connected(c); err == nil; {
		conn.SetReadDeadline(time.Now().Add(deadAfter))
		err = c.readFrame(in, hear)
	}
	return err
}

// readFrame passes on the messages of the serving side's next frame. They may keep its bytes.
func (c *Conn) readFrame(in io.Reader, hear func(proto.Message) error) error {
	frame, err := proto.ReadFramed(in, nil, media.MaxBytes)
	if err != nil {
		return err
	}
	return proto.Each(frame, func(m proto.Message) error {
		switch m := m.(type) {
		case *proto.AskReceipt:
			c.Send(&proto.Receipt{})
			return nil
		case *proto.Supplied:
			if len(frame) > len(m.Signed)+len(m.Video)+framingBytes { // the part would keep all of the frame in memory
				m.Signed, m.Video = bytes.Clone(m.Signed), bytes.Clone(m.Video)
			}
		}
		return hear(m)
	})
}

func (p *Peer) connect(ctx context.Context) (*tls.Conn, *bufio.Reader, error) {
	return p.connectBy(ctx, URL, func(ctx context.Context) (net.Conn, error) { return dial(ctx, p.Address) })
}

func (p *Peer) connectBy(ctx context.Context, url string, open func(context.Context) (net.Conn, error)) (*tls.Conn, *bufio.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	tcp, err := open(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	socket := newSocket(tcp)
	socket.in = bufio.NewReaderSize(socket.in, core.BatchBytes)
	conn := tls.Client(socket, p.TLS)
	answer := &greeting.Conn{Conn: conn}
	in := bufio.NewReaderSize(answer, 1024)
	if err := upgrade(conn, in, url, p.Ladder); err != nil {
		tcp.Close()
		return nil, nil, err
	}
	answer.Over()
	return conn, in, nil
}

func upgrade(w io.Writer, in *bufio.Reader, url string, ladder plan.Ladder) error {
	const request = "GET %s HTTP/1.1\r\nHost: kestrel\r\nConnection: Upgrade\r\nUpgrade: %s\r\n%s: %s\r\n\r\n"
	if _, err := fmt.Fprintf(w, request, url, protocol, ladderHeader, ladderText(ladder)); err != nil {
		return err
	}
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if theirs := ladderIn(response.Header); response.StatusCode == http.StatusConflict && theirs.Match(ladder) != nil {
		return theirs.Match(ladder)
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return errors.New(response.Status + ": " + string(why))
	}
	return nil
}
