package relay

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// dialTime bounds one attempt to connect, and answerTime its first step: TCP would repeat a lost SYN only after 1 s.
	dialTime, answerTime = 2 * time.Second, 250 * time.Millisecond
	// redial is the mean time from the start of one attempt to the start of the next, if it fails sooner.
	redial = 200 * time.Millisecond
)

// Peer is the fetching side of the connection to one node. Set its public fields, then call Run.
type Peer struct {
	Name, Address string
	TLS           *tls.Config
	ManifestKeys  func() []ed25519.PublicKey
	// Subscribe, unless nil, is called for each new connection. It returns who hears that origin's news, and the
	// withdrawals that the origin is to be told of first.
	Subscribe func() (news media.Subscriber, withdrawn []media.Description)
	// Lost, unless nil, is called when a connection, or an attempt at one, has ended.
	Lost func()

	session atomic.Pointer[session] // nil while there is no connection
	shunned atomic.Pointer[time.Time]
}

// Run keeps the peer connected until ctx ends.
func (p *Peer) Run(ctx context.Context) {
	for logged := false; ; {
		began := time.Now()
		s, err := p.connect(ctx)
		if err == nil {
			logged, err = false, p.use(ctx, s)
		}
		if !logged && ctx.Err() == nil {
			slog.Info("no segments from a peer", "peer", p.Name, "error", err)
			logged = true
		}
		if p.Lost != nil {
			p.Lost()
		}
		if !sleep.For(ctx, redial/2+rand.N(redial)-time.Since(began)) {
			return
		}
	}
}

func (p *Peer) use(ctx context.Context, s *session) error {
	defer context.AfterFunc(ctx, func() { s.conn.Close() })()
	p.session.Store(s) // first, so that no Recall falls between the list and the session
	defer p.session.Store(nil)
	if p.Subscribe != nil {
		s.subscribe(p.Subscribe())
	}
	return s.run()
}

// Recall tells an origin of a withdrawal, if it is connected. It does not wait.
func (p *Peer) Recall(withdrawn media.Description) {
	if s := p.session.Load(); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queue(&proto.Recall{Withdrawn: withdrawn})
	}
}

func (p *Peer) connect(ctx context.Context) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	start := time.Now()
	tcp, err := (&net.Dialer{Timeout: answerTime}).DialContext(ctx, "tcp", p.Address)
	if err != nil {
		return nil, err
	}
	roundTrip := min(time.Since(start), 100*time.Millisecond)
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	conn := tls.Client(&socket{Conn: tcp, in: bufio.NewReaderSize(tcp, stretchBytes)}, p.TLS)
	in := bufio.NewReaderSize(conn, 1024)
	if err := upgrade(conn, in); err != nil {
		tcp.Close()
		return nil, err
	}
	return newSession(conn, in, p.ManifestKeys, roundTrip), nil
}

func upgrade(w io.Writer, in *bufio.Reader) error {
	const request = "GET %s HTTP/1.1\r\nHost: kestrel\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
	if _, err := fmt.Fprintf(w, request, URL, protocol); err != nil {
		return err
	}
	response, err := http.ReadResponse(in, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		why, _ := io.ReadAll(io.LimitReader(response.Body, 256))
		return errors.New(response.Status + ": " + string(why))
	}
	return nil
}

// Healthy tells whether the peer is connected, and has lately been neither silent, slow nor wrong.
func (p *Peer) Healthy() bool {
	until := p.shunned.Load()
	return !p.silent(mostPatience) && (until == nil || time.Now().After(*until))
}

// standing orders peers: a fetch asks the lowest first.
type standing int

const (
	sound standing = iota
	tired
	failing
)

func (p *Peer) standing() standing {
	switch s := p.session.Load(); {
	case s == nil || !p.Healthy():
		return failing
	case s.tired.Load():
		return tired
	}
	return sound
}

func (p *Peer) silent(most time.Duration) bool {
	s := p.session.Load()
	return s == nil || s.silent(most)
}

// patience is how long the peer may be silent while it owes an answer, by its own record.
func (p *Peer) patience() time.Duration {
	s := p.session.Load()
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.patience.at(time.Now())
}

// shun puts the peer last for a while.
func (p *Peer) shun() {
	until := time.Now().Add(5 * time.Second)
	p.shunned.Store(&until)
}
