package edge

import (
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// Join implements uplink.Link.
func (l *link) Join() *proto.Join { return ask(l, l.core.Join) }

// UntilBatch implements uplink.Link.
func (l *link) UntilBatch() time.Duration {
	return ask(l, func(now time.Duration) time.Duration { return l.core.BatchDue() - now })
}

// Batch implements uplink.Link.
func (l *link) Batch() *proto.Batch { return ask(l, l.core.Batch) }

// Roster implements uplink.Link.
func (l *link) Roster() core.Roster {
	return ask(l, func(time.Duration) core.Roster { return l.core.Roster() })
}

// Control implements uplink.Link.
func (l *link) Control(m proto.Message) (err error) {
	var at time.Time
	l.tell(func(now time.Duration) { at, err = time.Now(), l.core.Control(now, m) })
	if part, ok := m.(*proto.Table); ok && err == nil {
		l.node.Records.Write(record.Accepted{
			T: l.node.Records.Seconds(at), Link: l.node.Name, Epoch: part.ID.Epoch, Slot: part.ID.Slot,
			AgeMs: max(0, at.Sub(l.started)-part.Born).Seconds() * 1000,
		})
	}
	return err
}
