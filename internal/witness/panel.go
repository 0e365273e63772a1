package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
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
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// askTime allows for a handshake and a slow sync.
	askTime = 2 * time.Second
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

	last    state  // with only its genuine votes
	keys    []byte // the digest of those by which they were judged
	failure error  // of the last call
	host    string // the address at which it was last reached

	// The plan that it last named, if that is genuine, and the last that had no trusted signature.
	named, untrusted plan.ID
}

// NewPanel dials nobody yet.
func NewPanel(n *node.Node) *Panel { return &Panel{node: n, remotes: map[venue.Witness]*remote{}} }

// Client has the witnesses that the venue file now lists.
func (p *Panel) Client(store register.Store) register.Client {
	remotes := p.current()
	return register.Client{
		Store: store, Witnesses: len(remotes), FirstRound: time.Now().UnixMilli(),
		Ask: func(ctx context.Context, message register.Votes) iter.Seq[register.Votes] {
			return p.askAll(ctx, remotes, "", message)
		},
		Sign: func(key string, proposal register.Proposal) string {
			return base64.StdEncoding.EncodeToString(p.node.Keys.SignProposal(signedText(key, proposal)))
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

// Twins finds the witnesses whose host names lead to the same address as an earlier one's, and names that one.
func (p *Panel) Twins() map[string]string {
	twins, first, remotes := map[string]string{}, map[string]*remote{}, p.current()
	name := func(r *remote) string { host, _, _ := net.SplitHostPort(r.Address); return host }
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range remotes {
		if other := first[r.host]; other != nil && name(other) != name(r) {
			twins[r.Node] = other.Node
		} else if other == nil && r.host != "" {
			first[r.host] = r
		}
	}
	return twins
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
	for range p.askAll(ctx, p.current(), "&"+tryQuery, nil) {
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
			transport := &http.Transport{
				TLSClientConfig: p.node.Keys.ClientTLS(roleOf(v, w.Node)), DialContext: p.dialer(w),
				TLSHandshakeTimeout: askTime, MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second,
			}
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

// askAll lets each call run on after its caller has a quorum, so that the slowest witness is written to as well and keeps its connection.
func (p *Panel) askAll(ctx context.Context, remotes []*remote, query string, message register.Votes) iter.Seq[register.Votes] {
	body, answers := stateOf(message).text, make(chan reply, len(remotes))
	for _, r := range remotes {
		go func() { answers <- reply{r, p.ask(context.WithoutCancel(ctx), r, query, body)} }()
	}
	return func(yield func(register.Votes) bool) {
		var count machineCount
		for range remotes {
			select {
			case <-ctx.Done():
				return
			case a := <-answers:
				p.mu.Lock()
				counted := count.take(a, remotes, len(message) > 0)
				p.mu.Unlock()
				for _, votes := range counted {
					if !yield(votes) {
						return
					}
				}
			}
		}
	}
}

type reply struct {
	from  *remote
	votes register.Votes // nil if the call has failed
}

// machineCount holds back the second answer of a machine with two names, until a quorum of the machines has answered. A quorum is then one of
// the names too, so it meets those of a controller that sees other addresses. Under four machines there is no quorum that is safe and can spare one.
type machineCount struct {
	heard map[string]bool
	held  []register.Votes
}

// take returns the answers that now count. The caller holds the Panel's mu.
func (c *machineCount) take(a reply, all []*remote, writing bool) (counted []register.Votes) {
	if a.votes == nil {
		return nil
	} else if c.heard == nil {
		c.heard = map[string]bool{}
	}
	if c.heard[a.from.host] {
		c.held = append(c.held, a.votes)
	} else {
		c.heard[a.from.host], counted = true, []register.Votes{a.votes}
	}
	machines := map[string]bool{}
	for _, r := range all {
		machines[r.host] = true
	}
	delete(machines, "") // never reached
	quorum, write := register.Quorums(len(machines))
	if writing {
		quorum = write
	}
	if len(machines) < register.LeastWitnesses || len(c.heard) >= quorum {
		counted, c.held = append(counted, c.held...), nil
	}
	return counted
}

// ask is nil if the call fails.
func (p *Panel) ask(ctx context.Context, r *remote, query string, body []byte) register.Votes {
	p.mu.Lock()
	known, keys := r.last, p.node.Keys.Digest()
	if !bytes.Equal(keys, r.keys) { // a vote that is no longer trusted must be missed, so that it is signed again
		known = state{}
	}
	p.mu.Unlock()
	said, err := p.call(ctx, r, query, body, known)
	p.mu.Lock()
	defer p.mu.Unlock()
	if r.failure = cmp.Or(err, said.trouble); err != nil {
		return nil
	}
	r.last, r.keys = said, keys
	return said.votes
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

func (p *Panel) call(ctx context.Context, r *remote, query string, body []byte, known state) (state, error) {
	answer, err := r.post(ctx, "known="+known.tag+query, body)
	if err != nil {
		return state{}, err
	}
	if known.trouble = nil; answer.Header.Get(troubleHeader) != "" {
		known.trouble = errors.New(answer.Header.Get(troubleHeader))
	}
	if answer.StatusCode == http.StatusNoContent {
		return known, nil
	}
	var votes register.Votes
	if err := answer.Decode(&votes); err != nil {
		return state{}, err
	}
	for key, vote := range votes {
		if vote == known.votes[key] {
			continue
		}
		if !r.checks.AllowN(time.Now(), 2) {
			return state{}, errors.New("its votes change faster than any controller writes")
		}
		votes[key] = register.Vote{Promised: p.genuine(key, vote.Promised), Accepted: p.genuine(key, vote.Accepted)}
	}
	return state{votes: votes, tag: tagOf(answer.Bytes), trouble: known.trouble}, nil
}

// genuine is the zero Proposal in place of one that no controller has signed.
func (p *Panel) genuine(key string, proposal register.Proposal) register.Proposal {
	signature, err := base64.StdEncoding.DecodeString(proposal.Signature)
	if err != nil || proposal.Record != proposal.Bare() || !p.node.Keys.CheckProposal(signedText(key, proposal), signature) {
		return register.Proposal{}
	}
	return proposal
}

func signedText(key string, p register.Proposal) string {
	return fmt.Sprintf("%d %d %d %s%s", p.Round, p.Version, len(key), key, p.Value)
}
