package console

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

var errNoLeader = errors.New("no controller is leading, so every viewer is on the lowest rung")

func (c *console) status(_ http.ResponseWriter, r *http.Request) (any, error) {
	// The drains are read for each caller, so they are never older than its call.
	drains, err := c.controller.Drains(r.Context())
	found := c.survey(r.Context())
	if time.Since(found.at) > plan.Slot { // the process has stood still since that survey was made
		found = c.survey(r.Context())
	}
	status := found.status
	status.Links = slices.Clone(status.Links)
	for i, id := range found.links {
		link := &status.Links[i]
		if err == nil {
			link.SetDrain(drains[id])
		}
		link.SafeToStop = link.SafeToStop && drains[id] // otherwise viewers may be on their way to it
	}
	status.Verdict = status.Judge()
	return status, nil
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

func (c *console) namedLink(r *http.Request) (venue.Link, error) {
	link, ok := c.node.Venue().Link(r.PathValue("name"))
	if !ok {
		return link, refuse(http.StatusNotFound, "the venue has no link %q", r.PathValue("name"))
	}
	return link, nil
}

func (c *console) wish(_ http.ResponseWriter, r *http.Request) (any, error) {
	link, err := c.namedLink(r)
	if err != nil {
		return nil, err
	}
	wish, err := c.controller.Wish(r.Context(), link.ID)
	return operator.Drain{Drain: wish.Drain, Version: &wish.Version}, err
}

func (c *console) drain(w http.ResponseWriter, r *http.Request) (any, error) {
	link, err := c.namedLink(r)
	if err != nil {
		return nil, err
	}
	var asked operator.Drain
	if err := decode(w, r, &asked); err != nil {
		return nil, err
	}
	if asked.Version == nil {
		version, err := strconv.ParseInt(r.URL.Query().Get("version"), 10, 64)
		if err != nil {
			return nil, c.redirectToVersion(w, r, link)
		}
		asked.Version = &version
	}
	slog.Info("an operator drains a link", "link", link.Name, "drain", asked.Drain, "from", r.RemoteAddr)
	err = c.controller.StoreWish(r.Context(), link.ID, store.Wish{Drain: asked.Drain, Version: *asked.Version})
	if errors.Is(err, store.ErrOvertaken) {
		return nil, refuse(http.StatusConflict, "%v", err)
	}
	return nil, err
}

// redirectToVersion answers a wish that has none. Nothing in such a call says how long it was on its way, but only a caller that
// still waits for it will follow.
func (c *console) redirectToVersion(w http.ResponseWriter, r *http.Request, link venue.Link) error {
	wish, err := c.controller.Wish(r.Context(), link.ID)
	if err != nil {
		return err
	}
	w.Header().Set("Location", fmt.Sprintf("%s?version=%d", r.URL.EscapedPath(), wish.Version))
	return refuse(http.StatusTemporaryRedirect, `nothing is stored yet: follow this redirect, as curl -L does, or repeat the call with "version": %d`, wish.Version)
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
