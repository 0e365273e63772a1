package edge

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A phone's goodbye is a report that it wants nothing. An app that is killed, or that the edge puts out, sends none. But a phone gives up
// only a path that has failed, so the end of one that works is a goodbye too.

// leavesWithin is more than a phone leaves between two reports, and less than it waits before it gives up a path that it has reported up.
const leavesWithin = 3 * plan.Slot

// parting is what one connection's reports have shown.
type parting struct {
	idle       bool
	offset     time.Duration // from the last one's stamp to its arrival
	steadyFrom time.Duration // when the first came, or the last that was held up
	until      time.Duration // before which the end of the connection is a goodbye
}

// take tells whether a report is a goodbye.
func (p *parting) take(now time.Duration, m *proto.Report) (goodbye bool) {
	if p.steadyFrom == 0 || now-m.Stamp > p.offset+plan.Slot {
		p.steadyFrom = now
	}
	goodbye = m.Report.Phase == plan.Idle && !p.idle
	p.idle, p.offset, p.until = m.Report.Phase == plan.Idle, now-m.Stamp, 0
	if !p.idle && now > p.steadyFrom+plan.Slot/2 && slices.ContainsFunc(m.Report.Paths, func(p plan.Path) bool { return p.State != plan.Down }) {
		p.until = now + leavesWithin
	}
	return goodbye
}

func (w *webSocket) noteReports(messages []proto.Message) {
	for _, m := range messages {
		if m, is := m.(*proto.Report); is && w.parting.take(w.link.now(), m) {
			w.link.worker.Load().goodbyes.Note(w.pass.Viewer)
		}
	}
}
