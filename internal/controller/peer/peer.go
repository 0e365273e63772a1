// Package peer is how controllers reach each other: HTTP on the peer port, which admits controllers only.
package peer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	maxAnswerBytes = 1 << 16
	// writeTime ends a connection that has been cut. Until then Raft's sender is stuck in it, and cannot take a new one.
	writeTime = 1500 * time.Millisecond
)

// Peers is one controller's end.
type Peers struct {
	Keys *trust.Keys
	// Mux takes its handlers before Serve.
	Mux *http.ServeMux

	node   *node.Node
	client *http.Client
}

// New does not listen yet.
func New(n *node.Node) *Peers {
	transport := &http.Transport{TLSClientConfig: n.Keys.ClientTLS(trust.Controller), TLSHandshakeTimeout: 3 * time.Second,
		DialContext: (&net.Dialer{Timeout: time.Second}).DialContext}
	return &Peers{Keys: n.Keys, Mux: http.NewServeMux(), node: n, client: &http.Client{Transport: transport}}
}

// Self is this controller's name.
func (p *Peers) Self() string { return p.node.Name }

// Names lists all controllers, in the venue file's order.
func (p *Peers) Names() (names []string) {
	for _, c := range p.node.Venue().Controllers {
		names = append(names, c.Name)
	}
	return names
}

// Address is a controller's peer address, or empty.
func (p *Peers) Address(name string) string {
	c, _ := p.node.Venue().Controller(name)
	return c.Peer
}

// Serve answers the others until ctx ends.
func (p *Peers) Serve(ctx context.Context) error {
	defer p.client.CloseIdleConnections()
	address := p.Address(p.Self())
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", venue.ListenOn(address))
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: p.Mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err = server.Serve(tls.NewListener(impatientListener{listener}, p.Keys.ServerTLS(trust.Controller)))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

type impatientListener struct{ net.Listener }

func (l impatientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return impatientConn{conn}, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTime)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// Handle answers a question at path. from is the name in the asker's certificate.
func Handle[Answer any](p *Peers, path string, answer func(ctx context.Context, from string) (Answer, error)) {
	p.Mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var a Answer
		from, err := trust.PeerOf(*r.TLS)
		if err == nil {
			a, err = answer(r.Context(), from.Name)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(a) // the asker notices a broken answer
	})
}

// Ask puts a question to one controller.
func Ask[Answer any](ctx context.Context, p *Peers, name, path string, limit time.Duration) (a Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	response, err := httpcall.Do(ctx, p.client, http.MethodPost, "https://"+p.Address(name)+path, nil, maxAnswerBytes)
	if err != nil {
		return a, err
	}
	// One replica at two addresses would count twice towards a majority.
	if from, err := trust.PeerOf(*response.TLS); err != nil || from.Name != name {
		return a, fmt.Errorf("%q answered at %s's address", from.Name, name)
	}
	err = response.Decode(&a)
	return a, err
}

// AskAll puts a question to all other controllers at once, and returns the answers that came in time, in any order.
func AskAll[Answer any](ctx context.Context, p *Peers, path string, limit time.Duration) (answers []Answer) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, name := range p.Names() {
		if name == p.Self() {
			continue
		}
		asking.Go(func() {
			if a, err := Ask[Answer](ctx, p, name, path, limit); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, a)
			}
		})
	}
	asking.Wait()
	return answers
}
