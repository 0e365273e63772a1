package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// This is the link as its uplink sees it: reports and its status go up, and plans come down.

// passOn puts a report in the next batch. It replaces the viewer's last one there, but their waits add up.
func (l *link) passOn(r plan.Report) {
	r.WaitedMs += l.reports[r.Viewer].WaitedMs
	l.reports[r.Viewer] = r
}

// Batch implements uplink.Link.
func (l *link) Batch() (plan.Status, []plan.Report) {
	now := l.lock()
	defer l.mu.Unlock()
	reports := make([]plan.Report, 0, len(l.reports))
	for _, r := range l.reports {
		reports = append(reports, r)
	}
	clear(l.reports)
	return l.status(now), reports
}

// ticket is the last that a viewer has shown.
type ticket struct {
	token   string
	shownAt time.Duration
}

// Tickets implements uplink.Link. A stock player has no session between its requests, so a ticket is also kept for as
// long after it was shown as the link reports for such a player.
func (l *link) Tickets() map[plan.ViewerID]string {
	now := l.lock()
	defer l.mu.Unlock()
	tokens := make(map[plan.ViewerID]string, len(l.tickets))
	for id, t := range l.tickets {
		if v := l.viewers[id]; v != nil && len(v.sessions) > 0 || now-t.shownAt <= hlsserver.ReportFor {
			tokens[id] = t.token
		} else {
			delete(l.tickets, id)
		}
	}
	return tokens
}

func (l *link) status(now time.Duration) plan.Status {
	s := plan.Status{
		Link: l.id, DeclaredKbps: l.ledger.Declared(), GrantedKbps: l.ledger.Granted(now),
		SentKbps: plan.RateOf(l.lastSlot.SentBytes, plan.Slot), Phones: len(l.sessions), Draining: l.leaving(),
	}
	if s.Accepted, _ = l.ledger.Accepted(); !s.Draining {
		s.BookableKbps = l.booking.bookable(l.wire.Offered(), l.node.Venue().BookPercent)
	}
	return s
}

// Fence implements uplink.Link.
func (l *link) Fence(epoch plan.Epoch) {
	l.lock()
	defer l.mu.Unlock()
	l.ledger.Fence(epoch)
}

// Accept implements uplink.Link.
func (l *link) Accept(id plan.ID, born time.Time, grants []plan.Grant) error {
	now := l.lock()
	defer l.mu.Unlock()
	if err := l.ledger.Accept(now, born.Sub(l.started), plan.Plan{ID: id, Grants: grants}); err != nil {
		return err
	}
	for _, v := range l.viewers {
		l.entitle(now, v)
		for _, s := range v.sessions {
			s.hurryGrant(now)
		}
	}
	l.node.Records.Write(record.Accepted{
		T: record.Seconds(time.Now()), Link: l.node.Name, Epoch: id.Epoch, Slot: id.Slot, AgeMs: time.Since(born).Seconds() * 1000,
	})
	return nil
}

// Drain implements uplink.Link.
func (l *link) Drain(on bool) {
	now := l.lock()
	defer l.mu.Unlock()
	if on != l.draining {
		l.draining = on
		l.tickAll(now)
	}
}
