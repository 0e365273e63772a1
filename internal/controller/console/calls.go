package console

import (
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

var errNoLeader = errors.New("no controller is leading, so every viewer is on the lowest rung")

func (c *console) status(_ http.ResponseWriter, r *http.Request) (any, error) {
	return c.survey(r.Context()), nil
}

func (c *console) viewer(_ http.ResponseWriter, r *http.Request) (any, error) {
	s := c.snapshot(r.Context())
	if s.leader() == "" {
		return nil, errNoLeader
	}
	viewer, ok := s.explain(trust.ViewerOf(r.PathValue("subject")))
	if !ok {
		return nil, refuse(http.StatusNotFound, "viewer %q is not watching", r.PathValue("subject"))
	}
	return viewer, nil
}

func (c *console) drain(w http.ResponseWriter, r *http.Request) (any, error) {
	link, ok := c.node.Venue().Link(r.PathValue("name"))
	if !ok {
		return nil, refuse(http.StatusNotFound, "the venue has no link %q", r.PathValue("name"))
	}
	var wish operator.Drain
	if err := decode(w, r, &wish); err != nil {
		return nil, err
	}
	slog.Info("an operator drains a link", "link", link.Name, "drain", wish.Drain, "from", r.RemoteAddr)
	return nil, c.controller.Drain(r.Context(), link.ID, wish.Drain)
}

func (c *console) cut(w http.ResponseWriter, r *http.Request) (any, error) {
	var cut ingest.Cut
	if err := decode(w, r, &cut); err != nil {
		return nil, err
	}
	slog.Info("an operator cuts a replay", "replay", cut.Name, "feed", cut.Feed, "from", r.RemoteAddr)
	origins := ingest.New(c.node.Venue(), c.node.Keys.ClientTLS(trust.Origin))
	defer origins.Close()
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute)) // it may wait for a late camera, and then for a slow disk
	replay, err := origins.Cut(r.Context(), cut)
	if refusal, ok := errors.AsType[*ingest.Refusal](err); ok {
		return nil, refuse(refusal.Status, "%s", refusal.Reason)
	}
	return replay, err
}
