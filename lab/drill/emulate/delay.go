package emulate

import (
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink/nl"
)

// delayQueue delays the packets that come in by some devices of one namespace, on a kernel with no netem.
//
// Devices share a queue where they can. Each queue costs two system calls a tick, and the kernel resizes its table of packets, with an
// interrupt, whenever their number halves or doubles, which that of one link does all the time.
type delayQueue struct {
	*nfQueue
	space *Space
	air   Air
	held  *timetable
}

// delay has the ticker hold what comes in by a device.
func (t *ticker) delay(d *Device, air Air) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, q := range t.queues {
		if q, ok := q.(*delayQueue); ok && q.space == d.space && q.air == air {
			return d.space.changeRules(func(c *nftables.Conn) error { return d.leadTo(c, q.chain) })
		}
	}
	isFirst := d.space.queues == 0
	q, err := d.space.addQueue(func(c *nftables.Conn, first, own *nftables.Chain) error {
		err := d.leadTo(c, own)
		if isFirst {
			c.AddRule(&nftables.Rule{Table: own.Table, Chain: first, Exprs: []expr.Any{
				&expr.Meta{Key: expr.MetaKeyIIF, Register: 1},
				&expr.Lookup{SourceRegister: 1, IsDestRegSet: true, SetName: devicesMap, SetID: devicesMapID},
			}})
		}
		return err
	})
	if err == nil {
		t.queues = append(t.queues, &delayQueue{q, d.space, air, newTimetable(tick)})
	}
	return err
}

// An edge has a device for every link, so a map leads from a packet's device to its queue. With no ID, the library would take one from a
// counter that has no lock.
const devicesMap, devicesMapID = "devices", 1

func (d *Device) leadTo(c *nftables.Conn, queue *nftables.Chain) error {
	devices := &nftables.Set{Table: queue.Table, ID: devicesMapID, Name: devicesMap, IsMap: true, KeyType: nftables.TypeIFIndex, DataType: nftables.TypeVerdict}
	return c.AddSet(devices, []nftables.SetElement{{Key: nl.Uint32Attr(uint32(d.index)), VerdictData: goTo(queue)}})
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
