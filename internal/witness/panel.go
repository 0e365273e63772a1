package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// askTime allows for a handshake and a slow sync.
	askTime = 2 * time.Second
	// graceTime is all that a caller waits for a witness whose last call got no answer.
	graceTime = 50 * time.Millisecond
	// sparedFor is how long a witness that is short of processor time gets only the reads that the others do not answer within graceTime.
	// Controllers read a dozen times a second, which costs an origin as much as the lowest rungs of six cameras do.
	sparedFor = 3 * time.Second
	// A compromised witness could have a controller check signatures without end. It gets a twentieth of a core, after one full answer.
	checksPerSecond, checksAtOnce = 1000, 50_000
)

// Panel is a controller's connections to the venue's witnesses. It is safe for concurrent use.
type Panel struct {
	node *node.Node

	mu      sync.Mutex // guards remotes, and what each has last said
	remotes map[venue.Witness]*remote
}

type remote struct {
	venue.Witness
	http   *http.Client
	checks *rate.Limiter

	last    answer
	keys    []byte // the digest of those by which its copies were judged
	failure error  // of the last call, or of its last write
	silent  bool   // the last call got no answer
	host    string // the address at which it was last reached
	// sparedUntil is set by an answer with StrainedHeader.
	sparedUntil time.Time

	// The plan that it last named, if that is genuine, and the last that had no trusted signature.
	named, untrusted plan.ID
}

// answer is what a witness has said. Its maps never change.
type answer struct {
	copies  register.Copies
	held    map[string]register.Held // the same, as judged
	tag     string
	machine string // what came in machineHeader
	trouble error  // and in troubleHeader
	// strained says that it had StrainedHeader.
	strained bool
}

// NewPanel dials nobody yet.
func NewPanel(n *node.Node) *Panel { return &Panel{node: n, remotes: map[venue.Witness]*remote{}} }

// Client has the witnesses that the venue file now lists.
func (p *Panel) Client(store register.Store) register.Client {
	remotes := p.current()
	if len(remotes) == 0 {
		return register.Client{Store: store}
	}
	return register.Client{
		Store: store, Machines: func() register.Machines { return p.machines(remotes) },
		Ask: func(ctx context.Context, offers register.Offers) iter.Seq2[int, map[string]register.Held] {
			return p.askAll(ctx, remotes, offers)
		},
		Sign: func(key string, r register.Record) string {
			return base64.StdEncoding.EncodeToString(p.node.Keys.SignProposal(signedText(key, register.Copy{Record: r})))
		},
	}
}

// Failures has every witness by its node's name, with the error of the last call to it, or of its last write, or nil.
func (p *Panel) Failures() map[string]error {
	failures, remotes := map[string]error{}, p.current()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range remotes {
		failures[r.Node] = r.failure
	}
	return failures
}

func (p *Panel) dialer(w venue.Witness) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := (&net.Dialer{Timeout: askTime}).DialContext(ctx, network, address)
		if err == nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.remotes[w].host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
		}
		return conn, err
	}
}

// Poll has every witness write, and waits for all, so that Failures is no older than the call.
func (p *Panel) Poll(ctx context.Context) {
	remotes := p.current()
	replies := p.callAll(ctx, remotes, "&"+tryQuery, nil, nil)
	for range remotes {
		select {
		case <-ctx.Done():
			return
		case <-replies:
		}
	}
}

// Close ends the connections that are idle.
func (p *Panel) Close() {
	for _, r := range p.current() {
		r.http.CloseIdleConnections()
	}
}

func (p *Panel) current() (remotes []*remote) {
	v := p.node.Venue()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range v.Witnesses() {
		if p.remotes[w] == nil {
			transport := backhaul.NewPatient(&http.Transport{
				TLSClientConfig: p.node.Keys.ClientTLS(roleOf(v, w.Node)), DialContext: p.dialer(w),
				MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second,
			})
			p.remotes[w] = &remote{Witness: w, http: &http.Client{Transport: transport, Timeout: askTime}, checks: rate.NewLimiter(checksPerSecond, checksAtOnce)}
		}
		remotes = append(remotes, p.remotes[w])
	}
	return remotes
}

func roleOf(v *venue.Venue, name string) trust.Role {
	if _, ok := v.Controller(name); ok {
		return trust.Controller
	}
	if _, ok := v.Origin(name); ok {
		return trust.Origin
	}
	if name == venue.EncoderName {
		return trust.Encoder
	}
	return trust.Link
}

type reply struct {
	from int
	held map[string]register.Held // nil if the call has failed
}

// callAll lets each call run on after its caller has a quorum, so that the slowest witness is written to as well and keeps its connection.
// Unless over is nil, a witness that is spared is called late, and not at all if that is closed by then.
func (p *Panel) callAll(ctx context.Context, remotes []*remote, query string, offers register.Offers, over <-chan struct{}) <-chan reply {
	body, _ := json.Marshal(offers) // strings and integers
	replies := make(chan reply, len(remotes))
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, r := range remotes {
		spared := over != nil && len(offers) == 0 && time.Now().Before(r.sparedUntil)
		go func() {
			if spared {
				select {
				case <-over:
					return
				case <-time.After(graceTime):
				}
			}
			replies <- reply{i, p.ask(context.WithoutCancel(ctx), r, query, body)}
		}()
	}
	return replies
}

// askAll leaves the caller a third of its time, so that it can go on without a witness that hangs.
func (p *Panel) askAll(ctx context.Context, remotes []*remote, offers register.Offers) iter.Seq2[int, map[string]register.Held] {
	awaited := map[int]bool{}
	p.mu.Lock()
	for i, r := range remotes {
		if !r.silent {
			awaited[i] = true
		}
	}
	p.mu.Unlock()
	over := make(chan struct{})
	replies, limit := p.callAll(ctx, remotes, "", offers, over), askTime
	if deadline, ok := ctx.Deadline(); ok {
		limit = min(limit, time.Until(deadline)*2/3)
	}
	return func(yield func(int, map[string]register.Held) bool) {
		defer close(over)
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		var grace <-chan time.Time
		for range remotes {
			if len(awaited) == 0 && grace == nil {
				grace = time.After(graceTime)
			}
			select {
			case <-ctx.Done():
				return
			case <-grace:
				return
			case a := <-replies:
				if delete(awaited, a.from); a.held != nil && !yield(a.from, a.held) {
					return
				}
			}
		}
	}
}

// ask is nil if the call fails.
func (p *Panel) ask(ctx context.Context, r *remote, query string, body []byte) map[string]register.Held {
	p.mu.Lock()
	known, keys := r.last, p.node.Keys.Digest()
	if !bytes.Equal(keys, r.keys) { // a copy that is no longer trusted must be missed, so that it is signed again
		known = answer{}
	}
	p.mu.Unlock()
	said, err := p.call(ctx, r, query, body, known)
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.failure, r.silent = cmp.Or(err, said.trouble), err != nil; err != nil {
		return nil
	}
	if r.last, r.keys, r.sparedUntil = said, keys, (time.Time{}); said.strained {
		r.sparedUntil = time.Now().Add(sparedFor)
	}
	return said.held
}

func (r *remote) post(ctx context.Context, query string, body []byte) (httpcall.Answer, error) {
	answer, err := httpcall.Do(ctx, r.http, http.MethodPost, "https://"+r.Address+path+"?"+query, body, maxBytes)
	if err != nil {
		return answer, err
	}
	if from, err := trust.PeerOf(*answer.TLS); err != nil || from.Name != r.Node {
		return answer, fmt.Errorf("%q answers at %s", from.Name, r.Address)
	}
	return answer, nil
}

func (p *Panel) call(ctx context.Context, r *remote, query string, body []byte, known answer) (answer, error) {
	response, err := r.post(ctx, "known="+known.tag+query, body)
	if err != nil {
		return answer{}, err
	}
	said := known
	said.strained = response.Header.Get(StrainedHeader) != ""
	if said.machine, said.trouble = response.Header.Get(machineHeader), nil; response.Header.Get(troubleHeader) != "" {
		said.trouble = errors.New(response.Header.Get(troubleHeader))
	}
	if response.StatusCode == http.StatusNoContent {
		return said, nil
	}
	said.copies, said.held, said.tag = nil, map[string]register.Held{}, tagOf(response.Bytes)
	if err := response.Decode(&said.copies); err != nil {
		return answer{}, err
	}
	for key, c := range said.copies {
		if had, ok := known.copies[key]; ok && had == c {
			said.held[key] = known.held[key]
		} else if r.checks.Allow() {
			said.held[key] = p.judge(key, c)
		} else {
			return answer{}, errors.New("its copies change faster than any controller writes")
		}
	}
	return said, nil
}

// judge leaves out a record that no controller has signed.
func (p *Panel) judge(key string, c register.Copy) register.Held {
	signature, err := base64.StdEncoding.DecodeString(c.Signature)
	if err != nil || c.Record != c.Bare() || !p.node.Keys.CheckProposal(signedText(key, c), signature) {
		return register.Held{Digest: c.Digest()}
	}
	return register.Held{Record: c.Record, Digest: c.Digest(), Proposed: c.Round != 0}
}

func signedText(key string, c register.Copy) string {
	return fmt.Sprintf("%d %d %d %s%s", c.Round, c.Version, len(key), key, c.Value)
}
