package console

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/operator"
)

const (
	// surveyTime is how long an origin has to answer. One that is paused slows the console by this much, and no more.
	surveyTime = 2 * plan.Slot
	// surveyLife is how long one survey serves everyone who asks, so that more operators make no more work.
	surveyLife = plan.Slot / 2
)

const silent = "does not answer"

type recentSurvey struct {
	at     time.Time
	status operator.Status // but for the drains
	links  []plan.LinkID   // of status.Links
}

// survey asks the controller and the origins, unless that has just been done.
func (c *console) survey(ctx context.Context) recentSurvey {
	return shared(&c.flights, "survey", func() recentSurvey {
		if time.Since(c.recent.at) < surveyLife {
			return c.recent
		}
		ctx = context.WithoutCancel(ctx)
		origins, lists := c.askOrigins(ctx, c.node.Venue().Origins)
		at, snapshot := time.Now(), c.snapshot(ctx)
		status := snapshot.status()
		status.Via, status.Origins, status.Feeds = c.node.Name, origins, feedsOf(lists)
		if slices.ContainsFunc(origins, operator.Origin.Answers) {
			status.Cameras = camerasOf(snapshot.venue, lists)
		}
		if lapses := errors.Join(c.node.Keys.Valid(time.Now()), c.node.Keys.Refused()); lapses != nil {
			status.Certificates = strings.Split(lapses.Error(), "\n")
		}
		var links []plan.LinkID
		for _, l := range snapshot.Links {
			links = append(links, l.Status.Link)
			if l.Alive && l.Lapsed {
				status.Certificates = append(status.Certificates, l.Name+" has a certificate that is outside its dates, and its /readyz says which")
			}
		}
		c.recent = recentSurvey{at, status, links}
		return c.recent
	})
}

// shared has callers that come while get runs take its result too.
func shared[T any](flights *singleflight.Group, key string, get func() T) T {
	value, _, _ := flights.Do(key, func() (any, error) { return get(), nil })
	return value.(T)
}
