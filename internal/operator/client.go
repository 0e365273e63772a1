package operator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// callTime is how long one controller has to answer.
	callTime = 3 * time.Second
	// headStart is how long it has before the next is asked too, if the question changes nothing.
	headStart = 400 * time.Millisecond
	// patientTime is for a call that asks other nodes, one of which takes all of its time not to answer.
	patientTime    = 8 * time.Second
	maxAnswerBytes = 16 << 20
)

// Client calls consoles with the certificate of an operator.
type Client struct {
	node *node.Node
	http *http.Client
}

// NewClient calls the controllers of n's venue, as n.
func NewClient(n *node.Node) *Client {
	config := n.Keys.ClientTLS(trust.Controller)
	config.ServerName = ServerName
	return &Client{n, &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, TLSHandshakeTimeout: callTime, IdleConnTimeout: 30 * time.Second, MaxConnsPerHost: 8,
	}}}
}

// Close drops the connections that are kept for later calls.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Status asks every controller in turn until one knows of a leader, the hall and the drains. Failing that, it gives the best answer.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var best *Status
	status, err := ask(ctx, c, "/api/v1/status", func(status Status) error {
		if status.Leader != "" && status.HallUnknown == "" && status.knowsDrains() {
			return nil
		}
		if best == nil || status.knowledge() > best.knowledge() {
			best = &status
		}
		return errors.New("no leader")
	})
	if err != nil && best != nil {
		return *best, nil
	}
	return status, err
}

// knowledge ranks answers that each lack something.
func (s Status) knowledge() (rank int) {
	for _, knows := range []bool{s.Leader != "", !s.LeaderUnknown, s.HallUnknown == ""} {
		if knows {
			rank++
		}
	}
	return rank
}

// Viewer explains the rung of the viewer whose ticket has this subject.
func (c *Client) Viewer(ctx context.Context, subject string) (Viewer, error) {
	return ask(ctx, c, "/api/v1/viewers/"+url.PathEscape(subject), func(Viewer) error { return nil })
}

// Report is that of the current event, or of one so many back. It asks each controller in turn until one has no doubts, and failing
// that gives the fullest answer.
func (c *Client) Report(ctx context.Context, back int) (best audience.Report, err error) {
	err = c.any(func(console string) error {
		var r audience.Report
		if err := c.callWithin(ctx, patientTime, console, http.MethodGet, fmt.Sprint("/api/v1/report?back=", back), nil, &r); err != nil {
			return err
		}
		if r.Doubts == nil || knowsMore(r, best) {
			best = r
		}
		if r.Doubts != nil {
			return errors.New(r.Doubts[0])
		}
		return nil
	})
	if best.Doubts != nil {
		return best, nil
	}
	return best, err
}

// knowsMore compares two answers to one question. A controller that has missed an event counts back to an older one than was meant.
func knowsMore(a, b audience.Report) bool {
	return cmp.Or(a.Event.Started.Compare(b.Event.Started), cmp.Compare(a.All.Minutes, b.All.Minutes)) >= 0
}

// Drain moves the viewers off a link or an edge, or lets them back. Every try names the version that it follows, so one that was given up
// cannot overwrite a later change. With an *Unconfirmed it is stored all the same.
func (c *Client) Drain(ctx context.Context, name string, on bool) error {
	kind := "links"
	if slices.ContainsFunc(c.node.Venue().Edges, func(e venue.Edge) bool { return e.Name == name }) {
		kind = "edges"
	}
	path := "/api/v1/" + kind + "/" + url.PathEscape(name) + "/drain"
	return c.any(func(console string) error {
		for {
			var last Drain
			if err := c.call(ctx, console, http.MethodGet, path, nil, &last); err != nil {
				return err
			}
			err := c.call(ctx, console, http.MethodPut, path, Drain{Drain: on, Version: last.Version}, nil)
			if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != http.StatusConflict {
				return err
			}
		}
	})
}

// any tries each console until one succeeds, or finds fault with the request itself.
func (c *Client) any(try func(console string) error) error {
	var failures []error
	for _, controller := range c.consoles() {
		err := try(controller.Console)
		if isFinal(err) {
			return err
		}
		failures = append(failures, fmt.Errorf("%s: %w", controller.Name, err))
	}
	return c.noAnswer(failures)
}

// ask is any for a question that changes nothing, so that a silent controller holds it up only for headStart. check may reject an answer.
func ask[Answer any](ctx context.Context, c *Client, path string, check func(Answer) error) (none Answer, _ error) {
	type reply struct {
		from   string
		answer Answer
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var failures []error
	all := c.consoles()
	replies := make(chan reply, len(all))
	for next := 0; len(failures) < len(all); next++ {
		if next < len(all) {
			go func() {
				r := reply{from: all[next].Name}
				r.err = c.call(ctx, all[next].Console, http.MethodGet, path, nil, &r.answer)
				replies <- r
			}()
		}
		select {
		case <-time.After(headStart):
		case r := <-replies:
			if r.err == nil {
				r.err = check(r.answer)
			}
			if isFinal(r.err) {
				return r.answer, r.err
			}
			failures = append(failures, fmt.Errorf("%s: %w", r.from, r.err))
		}
	}
	return none, c.noAnswer(failures)
}

func (c *Client) consoles() []venue.Controller {
	return slices.DeleteFunc(slices.Clone(c.node.Venue().Controllers), func(c venue.Controller) bool { return c.Console == "" })
}

// isFinal tells whether a call has succeeded, or has found fault with the request itself.
func isFinal(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	_, stored := errors.AsType[*Unconfirmed](err)
	return err == nil || stored || ok && problem.Status < http.StatusInternalServerError
}

func (c *Client) noAnswer(failures []error) error {
	return errors.Join(errors.New("no controller's console could answer"), c.node.Keys.Valid(time.Now()), errors.Join(failures...))
}

// call asks one console. A refusal is a *Problem.
func (c *Client) call(ctx context.Context, console, method, path string, question, answer any) error {
	return c.callWithin(ctx, callTime, console, method, path, question, answer)
}

func (c *Client) callWithin(ctx context.Context, limit time.Duration, console, method, path string, question, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var body []byte
	if question != nil {
		body, _ = json.Marshal(question) // one of this package's messages
	}
	response, err := httpcall.Do(ctx, c.http, method, "https://"+console+path, body, maxAnswerBytes)
	switch {
	case err != nil:
		return err
	case response.Err() != nil:
		problem := &Problem{Status: response.StatusCode, Message: response.Status}
		_ = json.Unmarshal(response.Bytes, problem) // the status line will do
		return problem
	case answer == nil && response.StatusCode == http.StatusAccepted:
		stored := &Unconfirmed{}
		return cmp.Or[error](response.Decode(stored), stored)
	case answer == nil:
		return nil
	}
	return response.Decode(answer)
}
