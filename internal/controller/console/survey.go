package console

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kestrel-fabric/kestrel/internal/controller/store"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

const (
	// surveyTime is how long an origin has to answer. One that is paused slows the console by this much, and no more.
	surveyTime = 2 * plan.Slot
	// surveyLife is how long one survey serves everyone who asks, so that more operators make no more work.
	surveyLife = plan.Slot / 2
)

const silent = "does not answer"

type survey struct {
	at     time.Time
	status operator.Status // but for the drains
	// targets has those of the status's edges and links, by name.
	targets map[string]store.Target
}

// survey asks the controller and the origins, unless that has just been done.
func (c *console) survey(ctx context.Context) survey {
	return shared(&c.flights, "survey", func() survey {
		if time.Since(c.recent.at) >= surveyLife {
			ctx = context.WithoutCancel(ctx)
			origins, lists := c.askOrigins(ctx, c.node.Venue().Origins)
			c.recent = c.surveyOf(time.Now(), c.snapshot(ctx), origins, lists)
		}
		return c.recent
	})
}

func (c *console) surveyOf(at time.Time, s snapshot, origins []operator.Origin, lists [][]ingest.Status) survey {
	status, targets := s.status(), map[string]store.Target{}
	status.Via, status.Origins, status.Feeds = c.node.Name, origins, feedsOf(lists)
	status.Cameras = s.cameras(origins, lists)
	if lapses := errors.Join(c.node.Keys.Valid(time.Now()), c.node.Keys.Refused()); lapses != nil {
		status.Certificates = strings.Split(lapses.Error(), "\n")
	}
	for _, e := range s.Edges {
		if targets[e.Name] = store.OfEdge(e.ID); e.Lapsed {
			status.Certificates = append(status.Certificates, e.Name+" has a certificate that is outside its dates, and its /readyz says which")
		}
	}
	for _, l := range s.Links { // last, since an edge of one link is drained as that link
		if l.Shard.Index == 0 {
			targets[l.Name] = store.OfLink(l.Status.Link)
		}
	}
	return survey{at, status, targets}
}

// withDrains completes a copy of the status.
func (s survey) withDrains(drains map[store.Target]bool, err error) operator.Status {
	stored := errors.Is(err, register.ErrUnconfirmed)
	known := err == nil || stored && !errors.Is(err, register.ErrUnheard)
	complete := func(service *operator.Service) {
		drained := drains[s.targets[service.Name]]
		if known {
			service.SetDrain(drained)
		}
		service.SafeToStop = service.SafeToStop && drained && known // otherwise viewers may be on their way to it
	}
	status := s.status
	status.Edges, status.Links = slices.Clone(status.Edges), slices.Clone(status.Links)
	for i := range status.Edges {
		complete(&status.Edges[i].Service)
	}
	for i := range status.Links {
		complete(&status.Links[i].Service)
	}
	if !known {
		status.DrainsUnknown = err.Error()
	}
	if stored {
		status.Unconfirmed = err.Error()
	}
	status.Verdict = status.Judge()
	return status
}

// shared has callers that come while get runs take its result too.
func shared[T any](flights *singleflight.Group, key string, get func() T) T {
	value, _, _ := flights.Do(key, func() (any, error) { return get(), nil })
	return value.(T)
}
