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

// log writes to the origins, since the log must outlast this server.
func (c *console) log(r *http.Request, who trust.Login, a ingest.Action) {
	a.Who, a.Role = who.Name, string(who.Post)
	a.From, _, _ = net.SplitHostPort(r.RemoteAddr)
	slog.Info("action", "who", a.Who, "role", a.Role, "from", a.From, "what", a.What, "detail", a.Detail, "outcome", a.Outcome)
	logged := make(chan struct{})
	go func() {
		origins := ingest.New(c.node.Venue(), c.node.Keys.ClientTLS(trust.Origin))
		defer origins.Close()
		if err := origins.LogAction(context.Background(), a, 0); err != nil {
			slog.Warn("no origin has logged an action, so only this log has it", "who", a.Who, "what", a.What, "error", err)
		}
		close(logged)
		time.Sleep(time.Second) // for the calls to the other origins
	}()
	select {
	case <-logged:
	case <-time.After(logWithin):
	}
}

func actions(_ http.ResponseWriter, r *http.Request, origins *ingest.Client) (any, error) {
	return origins.Actions(r.Context())
}
