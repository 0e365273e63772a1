package ingest

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// callTime bounds a call to one origin with all its retries. An origin that is away longer copies from the other.
	callTime = 8 * time.Second
	retry    = 200 * time.Millisecond
	// grace is how long a call that wants every origin's answer waits for the rest after the first.
	grace = time.Second
	// glance is the same for a call that fans are waiting for.
	glance = 100 * time.Millisecond
)

// MaxAnswerBytes bounds an origin's answer.
const MaxAnswerBytes = 16 << 20

// Client makes each call to all origins at once, so that one that is stuck holds up nothing. It is safe for
// concurrent use.
type Client struct {
	origins []venue.Origin
	http    *http.Client
	life    context.Context // bounds the calls that go on after their caller has its answer
	end     context.CancelFunc
	calls   sync.WaitGroup
}

// New makes a client for the venue's origins.
func New(v *venue.Venue, config *tls.Config) *Client {
	c := &Client{origins: v.Origins, http: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config,
		TLSHandshakeTimeout: callTime,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
	}}}
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

// DialWith makes the client reach the origins through dial. It must come before any call.
func (c *Client) DialWith(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.http.Transport.(*http.Transport).DialContext = dial
}

// Close ends the calls that are still under way.
func (c *Client) Close() {
	c.end()
	c.calls.Wait()
	c.http.CloseIdleConnections()
}

// Declare makes a feed known, and returns once one origin has it.
func (c *Client) Declare(ctx context.Context, f Feed) error {
	_, err := ask(ctx, c, 0, func(ctx context.Context, o venue.Origin) (any, error) { return nil, c.declare(ctx, o, f) })
	return err
}

func (c *Client) declare(ctx context.Context, o venue.Origin, f Feed) error {
	return c.callJSON(ctx, o, http.MethodPut, feedURL(f.Name), f, nil)
}

// Put declares the feed, in case an origin has lost it, and sends one seq at every rung. It returns once one origin has
// published the seq and, if the feed is a replay, has it on disk. The bytes must not be changed afterwards.
func (c *Client) Put(ctx context.Context, f Feed, seq int, rungs [][]byte) error {
	_, err := ask(ctx, c, 0, func(ctx context.Context, o venue.Origin) (any, error) {
		if err := c.declare(ctx, o, f); err != nil {
			return nil, err
		}
		return nil, c.put(ctx, o, f.Name, seq, rungs)
	})
	return err
}

// put sends the rungs side by side, so that the origin digests them side by side.
func (c *Client) put(ctx context.Context, o venue.Origin, feed string, seq int, rungs [][]byte) error {
	var puts sync.WaitGroup
	statuses, errs := make([]int, len(rungs)), make([]error, len(rungs))
	for rung, b := range rungs {
		path := fmt.Sprintf("%s/%d/%d", feedURL(feed), seq, rung)
		puts.Go(func() { statuses[rung], errs[rung] = c.call(ctx, o, http.MethodPut, path, b, nil) })
	}
	puts.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for _, status := range statuses {
		if status != http.StatusAccepted {
			return nil
		}
	}
	return fmt.Errorf("%s/%d is not whole after %d rungs", feed, seq, len(rungs))
}

// Feeds lists what the first origin to answer holds.
func (c *Client) Feeds(ctx context.Context) ([]Status, error) {
	lists, err := ask(ctx, c, 0, func(ctx context.Context, o venue.Origin) (all []Status, err error) {
		err = c.callJSON(ctx, o, http.MethodGet, "/v1/feeds", nil, &all)
		return all, err
	})
	if err != nil {
		return nil, err
	}
	return lists[0], nil
}

// Cut makes a replay, and returns once it is safely on an origin's disk. It settles on the seqs first, so that all
// origins cut the same ones, however late one of them hears of it.
func (c *Client) Cut(ctx context.Context, cut Cut) (Replay, error) {
	if cut.FirstSeq == nil && cut.Seconds > 0 {
		found, err := ask(ctx, c, glance, func(ctx context.Context, o venue.Origin) (s Status, err error) {
			if err = c.callJSON(ctx, o, http.MethodGet, feedURL(cut.Feed), nil, &s); err == nil && len(s.Seqs) == 0 {
				err = Refuse(http.StatusConflict, "%s has no segments yet", cut.Feed)
			}
			return s, err
		})
		if err != nil {
			return Replay{}, err
		}
		first, length := found[0].Last(cut.Seconds)
		for _, s := range found[1:] { // one of them may still be catching up
			if f, l := s.Last(cut.Seconds); l > length || l == length && f > first {
				first, length = f, l
			}
		}
		cut.FirstSeq, cut.Seconds = &first, 2*length
	}
	replays, err := ask(ctx, c, grace, func(ctx context.Context, o venue.Origin) (r Replay, err error) {
		err = c.callJSON(ctx, o, http.MethodPost, "/v1/replays", cut, &r)
		return r, err
	})
	if err != nil {
		return Replay{}, err
	}
	for _, r := range replays[1:] {
		replays[0].SavedOn = append(replays[0].SavedOn, r.SavedOn...)
	}
	return replays[0], nil
}

// Withdraw takes a feed off the origins, and so off the links.
func (c *Client) Withdraw(ctx context.Context, feed string) error {
	_, err := ask(ctx, c, grace, func(ctx context.Context, o venue.Origin) (any, error) {
		return nil, c.callJSON(ctx, o, http.MethodDelete, feedURL(feed), nil, nil)
	})
	return err
}

func feedURL(name string) string { return "/v1/feeds/" + url.PathEscape(name) }

type answer[T any] struct {
	value T
	err   error
}

// ask makes a call to every origin. It returns the good answers that came within linger of the first, or else what
// went wrong. After a refusal it waits only a moment for an origin that may be down.
func ask[T any](ctx context.Context, c *Client, linger time.Duration, call func(context.Context, venue.Origin) (T, error)) ([]T, error) {
	answers := make(chan answer[T], len(c.origins))
	for _, o := range c.origins {
		c.calls.Go(func() { answers <- persist(c.life, o, call) })
	}
	var values []T
	var errs []error
	var enough <-chan time.Time
	for open := len(c.origins); open > 0; open-- {
		select {
		case <-ctx.Done():
			errs, open = append(errs, ctx.Err()), 0
		case <-enough:
			open = 0
		case a := <-answers:
			if a.err == nil {
				values, enough = append(values, a.value), time.After(linger)
			} else if errs = append(errs, a.err); enough == nil {
				enough = time.After(grace)
			}
		}
	}
	if len(values) == 0 {
		return nil, cmp.Or(errors.Join(errs...), errors.New("the venue has no origin"))
	}
	return values, nil
}

// persist repeats a call until it is answered, refused for good, or out of time.
func persist[T any](ctx context.Context, o venue.Origin, call func(context.Context, venue.Origin) (T, error)) answer[T] {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	for {
		value, err := call(ctx, o)
		if err == nil {
			return answer[T]{value: value}
		}
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !refusal.final() {
			select {
			case <-time.After(retry):
				continue
			case <-ctx.Done():
			}
		}
		return answer[T]{err: fmt.Errorf("%s: %w", o.Name, err)}
	}
}

func (c *Client) callJSON(ctx context.Context, o venue.Origin, method, path string, in, out any) (err error) {
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	_, err = c.call(ctx, o, method, path, body, out)
	return err
}

func (c *Client) call(ctx context.Context, o venue.Origin, method, path string, body []byte, out any) (status int, err error) {
	answer, err := httpcall.Do(ctx, c.http, method, "https://"+o.Address+path, body, MaxAnswerBytes)
	switch {
	case err != nil:
		return 0, err
	case answer.Err() != nil:
		err = &Refusal{answer.StatusCode, answer.Err().Error()}
	case out != nil:
		err = answer.Decode(out)
	}
	return answer.StatusCode, err
}
