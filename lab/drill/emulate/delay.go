package emulate

import (
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink/nl"
)

// delayQueue delays the packets that come in by one device, on a kernel with no netem.
type delayQueue struct {
	*nfQueue
	air  Air
	held *timetable
}

func (d *Device) delayByQueue(air Air) (*delayQueue, error) {
	isFirst := d.space.queues == 0
	// An edge has a device for every link, so a map leads from a packet's device to its queue.
	q, err := d.space.addQueue(func(c *nftables.Conn, first, own *nftables.Chain) error {
		// With no ID, the library takes one from a counter that has no lock.
		devices := &nftables.Set{Table: own.Table, ID: 1, Name: "devices", IsMap: true, KeyType: nftables.TypeIFIndex, DataType: nftables.TypeVerdict}
		devices.ID = 1 // or the library would draw one from a counter that has no lock
		err := c.AddSet(devices, []nftables.SetElement{{Key: nl.Uint32Attr(uint32(d.index)), VerdictData: goTo(own)}})
		if isFirst {
			c.AddRule(&nftables.Rule{Table: own.Table, Chain: first, Exprs: []expr.Any{
				&expr.Meta{Key: expr.MetaKeyIIF, Register: 1},
				&expr.Lookup{SourceRegister: 1, IsDestRegSet: true, SetName: devices.Name, SetID: devices.ID},
			}})
		}
		return err
	})
	return &delayQueue{q, air, newTimetable(tick)}, err
}

func goTo(chain *nftables.Chain) *expr.Verdict {
	return &expr.Verdict{Kind: expr.VerdictGoto, Chain: chain.Name}
}

func (q *delayQueue) idle() bool { return q.held.count == 0 }

func (q *delayQueue) step(began time.Time, stats *DelayStats) error {
	came, err := q.read(stats)
	if err != nil || len(came)+q.held.count == 0 {
		return err
	}
	// With no jitter all packets go on in the order in which they came, and one verdict does for all.
	wall, inOrder := time.Now(), q.air.Jitter == 0
	now := wall.Sub(began)
	for _, p := range came {
		if inOrder {
			p.source = 0
		}
		q.held.add(p.cameAt(now, wall), p, q.air)
	}
	q.held.release(now, func(id uint32, late time.Duration) {
		if stats.count(late > LateAfter); inOrder {
			q.verdicts = q.verdicts[:0]
			q.decide(msgVerdictUpTo, verdictAccept, id)
		} else {
			q.decide(msgVerdict, verdictAccept, id)
		}
	})
	return q.flush()
}
