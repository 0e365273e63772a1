package console

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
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
	return found.withDrains(drains, err), nil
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
	cameras := c.survey(r.Context()).status.Cameras
	viewer, ok := s.explain(trust.ViewerOf(r.PathValue("subject")), cameras)
	if id, err := strconv.ParseUint(r.PathValue("subject"), 10, 64); !ok && err == nil { // the status lists IDs, of which some are hashes
		viewer, ok = s.explain(plan.ViewerID(id), cameras)
	}
	if silent := s.Silent.CutOff + s.Silent.Unheard; !ok && silent > 0 {
		return nil, refuse(http.StatusNotFound, "viewer %q is not watching, or is among the %d cut off or gone", r.PathValue("subject"), silent)
	} else if !ok {
		return nil, refuse(http.StatusNotFound, "viewer %q is not watching", r.PathValue("subject"))
	}
	return viewer, nil
}
