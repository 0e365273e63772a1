package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// CanStop is nil if the venue can spare the named node now. Every other node must be in service, but for those that
// are known to be away. However many are, there must remain a majority of the controllers, an origin that is ready and has every replay,
// and a link. That majority is also what lets a controller return by itself when its machine has restarted.
func (c *Client) CanStop(ctx context.Context, name string, away []string) error {
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	return status.canStop(c.node.Venue(), name, away)
}

func (l Link) isDrained() bool { return l.Drain != nil && *l.Drain }

func (l Link) stillNeeded() string {
	return fmt.Sprintf("%s is not safe to stop: no other link serves %d of its viewers", l.Name, l.Dependents)
}

func (s Status) canStop(v *venue.Venue, name string, away []string) error {
	var reasons []error
	refuse := func(format string, args ...any) { reasons = append(reasons, fmt.Errorf(format, args...)) }
	// remains is 1 for a node that would go on serving.
	remains := func(other string, serves bool, state string) int {
		switch {
		case other == name || slices.Contains(away, other):
			return 0
		case !serves:
			refuse("%s is out of service: %s", other, state)
			return 0
		}
		return 1
	}
	_, isOrigin := v.Origin(name)
	var controllers, origins, links int
	for _, c := range s.Controllers {
		controllers += remains(c.Name, c.Healthy, c.State)
	}
	for _, o := range s.Origins {
		o.Healthy = o.Answers() // its readiness matters only if it must take over
		if isOrigin && o.Unready != "" {
			o.Healthy, o.State = false, "it is not ready to take over: "+o.Unready
		}
		origins += remains(o.Name, o.Healthy, o.State)
		if o.Name == name && o.SoleCopies > 0 {
			refuse("%s has the only copy of %d of the replays", name, o.SoleCopies)
		}
	}
	for _, l := range s.Links {
		if _, listed := v.Link(l.Name); listed { // controllers remember a link that has left the venue
			links += remains(l.Name, l.State == Up || l.State == Degraded, string(l.State))
		}
		if l.Name == name && l.isDrained() && l.Dependents > 0 {
			refuse("%s", l.stillNeeded())
		}
	}

	_, isController := v.Controller(name)
	_, isLink := v.Link(name)
	switch {
	case !isController && !isOrigin && !isLink:
		return fmt.Errorf("the venue has no controller, origin or link %q", name)
	case isController && controllers <= len(s.Controllers)/2:
		refuse("without %s, %d of %d controllers would be left, which is no majority; and if %[1]s's machine restarted, "+
			"plans would not resume until every controller is back or an operator runs `kestrel resume`", name, controllers, len(s.Controllers))
	case isOrigin && origins == 0:
		refuse("%s is the last origin", name)
	case isLink && links == 0:
		refuse("%s is the last link", name)
	}
	return errors.Join(reasons...)
}
