// Package peer is how controllers reach each other: HTTP on the peer port, which admits controllers only.
package peer

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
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
	return &Peers{Keys: n.Keys, Mux: http.NewServeMux(), node: n, client: &http.Client{Transport: versioned{transport}}}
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
func (p *Peers) Address(name string) string { return addressOf(name)(p.node.Venue()) }

// URL is where a controller's peer port is called.
func (p *Peers) URL(name string) string { return URLOf(p.Address(name)) }

// URLOf is the same for a peer address.
func URLOf(address string) string { return "https://" + address }

func addressOf(name string) node.Address {
	return func(v *venue.Venue) string { c, _ := v.Controller(name); return c.Peer }
}

// Follow is node.Node.Follow for a controller's peer address.
func (p *Peers) Follow(ctx context.Context, name string, use func(context.Context, string)) {
	p.node.Follow(ctx, addressOf(name), use)
}

// Serve answers the others until ctx ends.
func (p *Peers) Serve(ctx context.Context) error {
	defer p.client.CloseIdleConnections()
	port := inbound.Port{Strangers: strangers, TLS: p.Keys.ServerTLS(trust.Controller), Wrap: func(c net.Conn) net.Conn { return impatientConn{c} }}
	listener, err := p.node.Listen(port, addressOf(p.Self()))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(p.serveListed), ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := inbound.Serve(server, listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// serveListed refuses a process that runs on where a controller has moved away, or that controller could vote twice.
func (p *Peers) serveListed(w http.ResponseWriter, r *http.Request) {
	caller, _ := trust.PeerOf(*r.TLS) // the handshake has checked it
	if host, _, err := net.SplitHostPort(p.Address(caller.Name)); err == nil && r.TLS.PeerCertificates[0].VerifyHostname(host) != nil {
		w.Header().Set("Connection", "close") // one that has reloaded shows its new certificate on the next
		http.Error(w, fmt.Sprintf("%s's venue file has %s on another machine, %s", p.Self(), caller.Name, host), http.StatusServiceUnavailable)
		return
	}
	if w.Header().Set(versionHeader, version); strings.HasPrefix(r.URL.Path, questionPaths) && r.Header.Get(versionHeader) != version {
		http.Error(w, errOtherVersion.Error(), http.StatusServiceUnavailable)
		return
	}
	p.Mux.ServeHTTP(w, r)
}

// A controller of another release could misread the records and overwrite them. It gets no answer to its questions, and so starts no replica.
const versionHeader, questionPaths = "Kestrel-Version", "/kestrel/"

var (
	version         = strconv.Itoa(proto.Version)
	errOtherVersion = errors.New("the controllers run different releases: stop all nodes, and start them on one")
)

// versioned is a transport that gives this controller's.
type versioned struct{ *http.Transport }

func (t versioned) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(versionHeader, version)
	return t.Transport.RoundTrip(r)
}

// strangers is how many handshakes may be under way.
const strangers = 256

type impatientConn struct{ net.Conn }

func (c impatientConn) Write(b []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(writeTime)); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// Handle answers a question at path.
func Handle[Answer any](p *Peers, path string, answer func(context.Context) (Answer, error)) {
	HandleQuery(p, path, func(ctx context.Context, _ url.Values) (Answer, error) { return answer(ctx) })
}

// HandleQuery is Handle for a question whose path ends in a query.
func HandleQuery[Answer any](p *Peers, path string, answer func(context.Context, url.Values) (Answer, error)) {
	handle(p, path, answer, func(w io.Writer, a any) error { return json.NewEncoder(w).Encode(a) })
}

// HandleLarge is Handle for an answer of megabytes.
func HandleLarge[Answer any](p *Peers, path string, answer func(context.Context) (Answer, error)) {
	HandleLargeQuery(p, path, func(ctx context.Context, _ url.Values) (Answer, error) { return answer(ctx) })
}

// HandleLargeQuery is HandleLarge for a question whose path ends in a query.
func HandleLargeQuery[Answer any](p *Peers, path string, answer func(context.Context, url.Values) (Answer, error)) {
	handle(p, path, answer, func(w io.Writer, a any) error { return gob.NewEncoder(w).Encode(a) })
}

func handle[Answer any](p *Peers, path string, answer func(context.Context, url.Values) (Answer, error), encode func(io.Writer, any) error) {
	p.Mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		a, err := answer(r.Context(), r.URL.Query())
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = encode(w, a) // the asker notices a broken answer
	})
}

// refusal is an error that the other controller gave, which shows that it is running.
type refusal struct{ error }

// Ask puts a question to one controller.
func Ask[Answer any](ctx context.Context, p *Peers, name, path string, limit time.Duration) (a Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	response, err := httpcall.Do(ctx, p.client, http.MethodPost, p.URL(name)+path, nil, maxAnswerBytes)
	if err != nil {
		return a, err
	}
	if err := checkAnswerer(response.Response, name); err != nil {
		return a, err
	}
	if err := response.Err(); err != nil {
		return a, refusal{err}
	}
	err = response.Decode(&a)
	return a, err
}

// checkAnswerer keeps one replica at two addresses from counting twice towards a majority.
func checkAnswerer(response *http.Response, name string) error {
	if from, err := trust.PeerOf(*response.TLS); err != nil || from.Name != name {
		return fmt.Errorf("%q answered at %s's address", from.Name, name)
	} else if response.StatusCode == http.StatusOK && response.Header.Get(versionHeader) != version {
		return refusal{errOtherVersion}
	}
	return nil
}

// AskLarge puts a question that HandleLarge answers. The answer may take any time, as long as it never stops for silence.
func AskLarge[Answer any](ctx context.Context, p *Peers, name, path string, silence time.Duration) (a Answer, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	giveUp := time.AfterFunc(silence, cancel)
	defer giveUp.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.URL(name)+path, nil)
	if err != nil {
		return a, err
	}
	response, err := p.client.Do(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	if err := checkAnswerer(response, name); err != nil {
		return a, err
	}
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
		return a, httpcall.Answer{Response: response, Bytes: why}.Err()
	}
	err = gob.NewDecoder(watchedReader{response.Body, func() { giveUp.Reset(silence) }}).Decode(&a)
	return a, err
}

type watchedReader struct {
	io.Reader
	progress func()
}

func (r watchedReader) Read(b []byte) (int, error) {
	defer r.progress()
	return r.Reader.Read(b)
}

// AskAll puts a question to all other controllers at once, and returns the answers that came in time, in any order.
// refusals has the reason of each that is running but would not answer.
func AskAll[Answer any](ctx context.Context, p *Peers, path string, limit time.Duration) (answers []Answer, refusals map[string]string) {
	refusals = map[string]string{}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, name := range p.Names() {
		if name == p.Self() {
			continue
		}
		asking.Go(func() {
			a, err := Ask[Answer](ctx, p, name, path, limit)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers = append(answers, a)
			} else if refused, ok := errors.AsType[refusal](err); ok {
				refusals[name] = refused.Error()
			}
		})
	}
	asking.Wait()
	return answers, refusals
}
