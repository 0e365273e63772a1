package console

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// logged has each try of an action logged with its caller and its outcome, whether or not it is allowed.
func (c *console) logged(action string, next call) call {
	if action == "" {
		return next
	}
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		var body bytes.Buffer
		_, _ = io.CopyN(&body, r.Body, maxBodyBytes+1) // the call finds a body that is too long, or cut short
		a := ingest.NewAction(time.Now(), fmt.Sprintf("%s %.80s", action, r.PathValue("name")+r.PathValue("subject")), detailOf(body.Bytes()))
		r.Body = io.NopCloser(&body)
		answer, err := next(w, r)
		if a.End(err); err == nil {
			if u, ok := answer.(unconfirmed); ok && u.status == http.StatusAccepted {
				a.Outcome = "not yet confirmed"
			}
		}
		c.log(r, callerOf(r), a)
		return answer, err
	}
}

// detailOf leaves out a password that has been sent to the wrong call.
func detailOf(body []byte) string {
	var fields map[string]json.RawMessage
	if json.Unmarshal(body, &fields) != nil {
		return ""
	}
	var words []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if name != "password" && name != "key" {
			words = append(words, fmt.Sprintf("%s=%s", name, fields[name]))
		}
	}
	return strings.Join(words, " ")
}

// logWithin is how long an answer waits for its action to be on an origin's disk.
const logWithin = 300 * time.Millisecond

// mostUnlogged is how many actions may wait in memory for an origin, since anyone can try to sign in.
const mostUnlogged = 4096

// log writes to the origins, since the log must outlast this server.
func (c *console) log(r *http.Request, who trust.Login, a ingest.Action) {
	a.Who, a.Role = who.Name, string(who.Post)
	a.From, _, _ = net.SplitHostPort(r.RemoteAddr)
	slog.Info("action", "who", a.Who, "role", a.Role, "from", a.From, "what", a.What, "detail", a.Detail, "outcome", a.Outcome)
	logged := make(chan struct{})
	go func() {
		defer close(logged)
		if err := c.deposit(a); err != nil {
			slog.Warn("no origin has logged an action yet, so only this log has it", "who", a.Who, "what", a.What, "error", err)
			c.depositLater(a)
		}
	}()
	select {
	case <-logged:
	case <-time.After(logWithin):
	}
}

func (c *console) deposit(a ingest.Action) error {
	origins := ingest.New(c.node.Venue(), c.node.Keys.ClientTLS(trust.Origin))
	defer func() { time.AfterFunc(time.Second, origins.Close) }() // for the calls to the other origins
	return origins.LogAction(context.Background(), a, 0)
}

// depositLater tries until an origin has the action. Those that wait take turns, so origins that are away get one call a second.
func (c *console) depositLater(a ingest.Action) {
	defer c.unlogged.Add(-1)
	if c.unlogged.Add(1) > mostUnlogged {
		return
	}
	c.depositing.Lock()
	defer c.depositing.Unlock()
	for c.deposit(a) != nil {
		time.Sleep(time.Second)
	}
}

func actions(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Actions(r.Context())
}
