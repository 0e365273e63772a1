package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/edge/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// An edge gives no verdict on a ticket by facts that it is about to refresh, or that it lacks. It holds the ticket for up to
// longestVerdictWait, and then has the fan try again. Nor does any video outlast its ticket.
const longestVerdictWait, verdictPoll = 2 * plan.SegmentTime, plan.Slot / 25

// missingFacts is nil unless the edge has yet to learn something that may end any ticket.
func (e *edge) missingFacts() error {
	switch {
	case !e.briefing.Done(time.Now(), e.node.Venue().Controllers):
		return errors.New("it has yet to ask the controllers which tickets are revoked")
	case !e.revocations.Known():
		return errors.New("neither its disk nor a controller has said which tickets are revoked")
	}
	return nil
}

// keysOverdue is missingFacts for the tickets of the venue's own ticketing.
func (e *edge) keysOverdue() error {
	if e.keySet.Overdue() {
		return errors.New("doors.jwks has yet to answer")
	}
	return nil
}

func (e *edge) missingKeys() error { return cmp.Or(e.keysOverdue(), e.keySet.Lacking()) }

// verify fails with hlsserver.ErrNoVerdict if the edge cannot tell whether a ticket is good.
func (l *link) verify(ctx context.Context, token string) (trust.Pass, error) {
	if err := awaitFacts(ctx, l.cannotJudge); err != nil {
		return trust.Pass{}, err
	}
	overdue, lacking := l.keysOverdue() != nil, l.missingKeys() != nil // before the check, since the keys may come during it
	pass, err := l.checked.check(l.node.Keys, token, time.Now())
	var awaited func() error
	if errors.Is(err, trust.ErrUnknownSigner) {
		if l.keySet.Doubt(); lacking {
			awaited = l.missingKeys
		}
	} else if err == nil && overdue && l.node.Keys.ByPublishedKey(pass) {
		awaited = l.keysOverdue
	}
	if awaited != nil {
		if err := awaitFacts(ctx, awaited); err != nil {
			return trust.Pass{}, err
		}
		pass, err = l.node.Keys.CheckTicket(token, time.Now())
	}
	if err == nil && pass.Sponsor != nil && !l.hasNeighbour(*pass.Sponsor) {
		err = fmt.Errorf("bad ticket: link %d, which vouches for it, is no neighbour", *pass.Sponsor)
	}
	if err != nil {
		l.metrics.refusedTickets.Inc()
	} else if pass.Sponsor != nil && l.node.Topology().Link(l.id).Shared {
		pass = pass.OnSharedLink()
	}
	return pass, err
}

func awaitFacts(ctx context.Context, missing func() error) error {
	for began := time.Now(); ; {
		err := missing()
		if err == nil {
			return nil
		}
		if time.Since(began) > longestVerdictWait || !sleep.For(ctx, verdictPoll) {
			return fmt.Errorf("%w: %w", hlsserver.ErrNoVerdict, err)
		}
	}
}

// hasNeighbour stays true once the plan has said so, since a guest shows its voucher for as long as it watches.
func (l *link) hasNeighbour(id plan.EdgeID) bool {
	if _, named := l.sponsors.Load(id); named {
		return true
	}
	if l.node.Topology().Link(l.id).Shared {
		return l.node.Topology().MayServe(id, l.id)
	}
	told := l.Venue()
	told.Near = nil // the first guess
	return slices.ContainsFunc(told.Nearby(), func(near discovery.Link) bool { return plan.EdgeID(near.ID) == id })
}

// endWithTicket closes a request's connection if its ticket ends before its answer does. Phones' paths are left to worker.endPaths.
func (e *edge) endWithTicket(r *http.Request, pass trust.Pass) {
	time.AfterFunc(plan.Slot/2, func() {
		switch {
		case r.Context().Err() != nil:
		case e.node.Keys.Honours(pass, time.Now()):
			e.endWithTicket(r, pass)
		default:
			socketOf(r).abort()
		}
	})
}
