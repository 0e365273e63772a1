package console

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

var errNoLeader = errors.New("no controller is leading, so every viewer is on the lowest rung")

func (c *console) status(_ http.ResponseWriter, r *http.Request) (any, error) {
	// The drains are read for each caller, so they are never older than its call.
	drains, err := c.controller.Drains(r.Context())
	found := c.survey(r.Context())
	if time.Since(found.at) > plan.Slot { // the process has stood still since that survey was made
		found = c.survey(r.Context())
	}
	return found.withDrains(drains, err == nil), nil
}

func (c *console) viewer(_ http.ResponseWriter, r *http.Request) (any, error) {
	s := c.snapshot(r.Context())
	if why := s.hallUnknown(); why != "" {
		return nil, fmt.Errorf("viewers are %s: %s", operator.NotKnown, why)
	} else if s.leaderUnknown() {
		return nil, errors.New("the leader is " + operator.NotKnown)
	} else if s.leader() == "" {
		return nil, errNoLeader
	}
	viewer, ok := s.explain(trust.ViewerOf(r.PathValue("subject")))
	if id, err := strconv.ParseUint(r.PathValue("subject"), 10, 64); !ok && err == nil { // the status lists IDs, of which some are hashes
		viewer, ok = s.explain(plan.ViewerID(id))
	}
	if !ok && s.CutOff > 0 {
		return nil, refuse(http.StatusNotFound, "viewer %q is not watching, or is among the %d cut off", r.PathValue("subject"), s.CutOff)
	} else if !ok {
		return nil, refuse(http.StatusNotFound, "viewer %q is not watching", r.PathValue("subject"))
	}
	return viewer, nil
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
