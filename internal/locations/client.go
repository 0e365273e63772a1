package locations

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// perRequest stations fit MaxRequestBytes.
	perRequest = 10_000
	callWithin = 3 * time.Second
	// mostAnswerBytes has room for the id of every radio.
	mostAnswerBytes = 1 << 20
)

// ErrRefused means that an edge took all stations but some, which are wrong. To tell them again is of no use.
var ErrRefused = errors.New("refused")

// Client tells a venue's edges. It is safe for concurrent use.
type Client struct {
	node *node.Node
	http *http.Client

	answers   sync.Map // has each edge's last Answer, by its address
	restarted atomic.Bool
	told      told
}

// NewClient takes the locator's folder.
func NewClient(n *node.Node) *Client { return &Client{node: n, http: clientOf(n)} }

func clientOf(n *node.Node) *http.Client {
	return &http.Client{Timeout: callWithin, Transport: &http.Transport{TLSClientConfig: n.Keys.ClientTLS(trust.Link), MaxConnsPerHost: 4, MaxIdleConnsPerHost: 4}}
}

// Tell sends some stations to the edges, and returns once one has their places. An edge that misses those learns them from the others.
func (c *Client) Tell(ctx context.Context, stations []Station) (refusals error) {
	if len(stations) == 0 {
		return c.tell(ctx, nil)
	}
	for some := range slices.Chunk(stations, perRequest) {
		if err := c.tell(ctx, some); errors.Is(err, ErrRefused) {
			refusals = errors.Join(refusals, err)
		} else if err != nil {
			return err
		}
	}
	return refusals
}

// Restarted tells whether, since the last call, an edge has answered that may lack what it was told before.
func (c *Client) Restarted() bool { return c.restarted.Swap(false) }

func (c *Client) tell(ctx context.Context, stations []Station) (failures error) {
	entries, err := c.told.encode(time.Now(), stations, c.node.Addresses().Radios)
	if err != nil {
		return err
	}
	edges := c.node.Venue().Edges
	results := make(chan error, len(edges))
	for _, e := range edges {
		go func() { results <- c.post(context.WithoutCancel(ctx), e.Address, entries) }()
	}
	for range edges {
		if err = <-results; err == nil || errors.Is(err, ErrRefused) {
			c.told.note(time.Now(), entries)
			return err
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (c *Client) post(ctx context.Context, address string, entries []entry) error {
	var last, answer Answer
	if stored, has := c.answers.Load(address); has {
		last = stored.(Answer)
	}
	response, err := httpcall.Do(ctx, c.http, http.MethodPost, "https://"+address+URL, requestFor(last.Rated, entries), mostAnswerBytes)
	if err == nil {
		err = response.Decode(&answer)
	}
	if err != nil {
		return err
	}
	if c.answers.Store(address, answer); last.Life != answer.Life {
		c.restarted.Store(true)
	}
	if answer.Refused > 0 {
		err = fmt.Errorf("%d stations were %w: %s", answer.Refused, ErrRefused, strings.Join(answer.Reasons, "; "))
	}
	return err
}
