package emulate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// delayQueue delays the packets that come in by one device, on a kernel with no netem. A netfilter rule parks each in
// the kernel (NFQUEUE) and sends us its number and its IP header. When its time has come, we send back a verdict that
// lets it go on.
//
// All that follows from a packet is done within our system call: TCP takes the acknowledgement and sends more, and
// the phone's socket receives that. So each link has a queue and a thread of its own. The thread wakes once a tick,
// and not for each packet, which is why it does not use a library's reader.
type delayQueue struct {
	socket  int
	closing atomic.Bool
	ended   chan struct{}

	mu    sync.Mutex
	stats DelayStats
}

// DelayStats says how faithfully packets were delayed by NFQueue.
type DelayStats struct {
	// Packets were delayed. Late of them were let go over LateAfter past their time. Overflowed more were lost because
	// their thread fell too far behind.
	Packets, Late, Overflowed int64
	// Err is why a thread stopped, after which its link hears nothing.
	Err error
}

const (
	// A packet is noticed up to a tick after it came, and let go up to a tick after it is due, so never early.
	tick = time.Millisecond
	// LateAfter is well beyond what the ticks explain.
	LateAfter = 5 * tick
	// maxHeldPackets is several seconds of a busy link's acknowledgements.
	maxHeldPackets = 1 << 17
)

// From linux/netfilter/nfnetlink_queue.h.
const (
	msgPacket, msgVerdict, msgConfig                       = unix.NFNL_SUBSYS_QUEUE << 8, msgPacket + 1, msgPacket + 2
	cfgCommand, cfgParams, cfgMaxLength, cfgMask, cfgFlags = 1, 2, 3, 4, 5
	attrPacketHeader, attrVerdict, attrPayload             = 1, 2, 10
	commandBind, copyPacket, flagKeepTrains, verdictAccept = 1, 2, 4, 1
	headersBytes                                           = unix.SizeofNlMsghdr + nl.SizeofNfgenmsg
)

func (d *Device) delayByQueue(air Air) (*delayQueue, error) {
	q := &delayQueue{socket: -1, ended: make(chan struct{})}
	err := d.space.Do(func() error {
		if err := q.bind(); err != nil {
			return err
		}
		return d.sendToQueue()
	})
	if err != nil {
		_ = unix.Close(q.socket)
		return nil, fmt.Errorf("add a netfilter queue: %w", err)
	}
	go func() {
		defer close(q.ended)
		defer unix.Close(q.socket)
		// The thread stands in for hardware, so it goes ahead of every process. Without root it cannot.
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
		if err := q.run(air); err != nil {
			q.count(DelayStats{Err: fmt.Errorf("delay a link's packets: %w", err)})
		}
	}()
	return q, nil
}

// bind opens a socket to queue 0 of the calling thread's namespace.
func (q *delayQueue) bind() (err error) {
	if q.socket, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER); err != nil {
		return err
	}
	// Only the machine's own root may go beyond net.core.rmem_max.
	const bufferBytes = 16 << 20
	if unix.SetsockoptInt(q.socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes) != nil {
		_ = unix.SetsockoptInt(q.socket, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
	}
	_ = unix.SetsockoptInt(q.socket, unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 1) // gaps in the numbers tell us more
	config := nl.NewNetlinkRequest(msgConfig, unix.NLM_F_ACK)
	config.AddData(&nl.Nfgenmsg{})
	config.AddData(nl.NewRtAttr(cfgCommand, []byte{commandBind, 0, 0, 0}))
	config.AddData(nl.NewRtAttr(cfgParams, append(nl.BEUint32Attr(portsAt), copyPacket)))
	config.AddData(nl.NewRtAttr(cfgMaxLength, nl.BEUint32Attr(maxHeldPackets)))
	config.AddData(nl.NewRtAttr(cfgMask, nl.BEUint32Attr(flagKeepTrains)))
	config.AddData(nl.NewRtAttr(cfgFlags, nl.BEUint32Attr(flagKeepTrains)))
	if _, err := unix.Write(q.socket, config.Serialize()); err != nil {
		return err
	}
	reply := make([]byte, 256)
	if _, err := unix.Read(q.socket, reply); err != nil {
		return err
	}
	if code := int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:])); code != 0 {
		return unix.Errno(-code)
	}
	return nil
}

// sendToQueue adds the rule, in the calling thread's namespace. Its target is the one that iptables uses, since some
// kernels are built without nftables' own.
func (d *Device) sendToQueue() error {
	c, err := nftables.New()
	if err != nil {
		return err
	}
	table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "air"})
	chain := c.AddChain(&nftables.Chain{
		Table: table, Name: "delay", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
	})
	queueZero := make(xt.Unknown, 8)
	c.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIF, Register: 1},
		&expr.Cmp{Register: 1, Data: nl.Uint32Attr(uint32(d.index))},
		&expr.Target{Name: "NFQUEUE", Info: &queueZero},
	}})
	return c.Flush()
}

func (q *delayQueue) run(air Air) error {
	held, began := newTimetable(air, rand.Int64N), time.Now()
	message, verdicts := make([]byte, 1024), []byte(nil)
	var came []packet
	var newest uint32
	for !q.closing.Load() {
		var stats DelayStats
		for came = came[:0]; ; {
			n, err := unix.Read(q.socket, message)
			if errors.Is(err, unix.EAGAIN) {
				break
			} else if err != nil {
				return err
			}
			if p, ok := parsePacket(message[:n]); ok {
				stats.Overflowed += int64(p.id - newest - 1)
				came, newest = append(came, p), p.id
			}
		}
		now := time.Since(began)
		for _, p := range came {
			held.add(now, p)
		}
		verdicts = verdicts[:0]
		held.release(now, func(id uint32, late time.Duration) {
			verdicts = appendVerdict(verdicts, id)
			if stats.Packets++; late > LateAfter {
				stats.Late++
			}
		})
		q.count(stats)
		for rest := verdicts; len(rest) > 0; {
			n, err := unix.Write(q.socket, rest[:min(len(rest), 1024*verdictBytes)]) // within any send buffer
			if err != nil {
				return err
			}
			rest = rest[n:]
		}
		// A signal that cuts either wait short does no harm.
		if held.count == 0 {
			const closeWithinMs = 50
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(q.socket), Events: unix.POLLIN}}, closeWithinMs)
		} else if rest := now.Truncate(tick) + tick - time.Since(began); rest > 0 {
			nap := unix.NsecToTimespec(int64(rest))
			_ = unix.Nanosleep(&nap, nil)
		}
	}
	return nil
}

// parsePacket reads a message from the kernel. One that is not a packet says that a verdict came for a packet that had
// gone with its device.
func parsePacket(message []byte) (p packet, ok bool) {
	if binary.NativeEndian.Uint16(message[4:]) != msgPacket {
		return p, false
	}
	for attrs := message[headersBytes:]; len(attrs) >= unix.SizeofNlAttr; {
		length, value := int(binary.NativeEndian.Uint16(attrs)), attrs[unix.SizeofNlAttr:]
		switch binary.NativeEndian.Uint16(attrs[2:]) {
		case attrPacketHeader:
			p.id = binary.BigEndian.Uint32(value)
		case attrPayload:
			p.source = binary.BigEndian.Uint32(value[sourceAt:])
		}
		attrs = attrs[min(len(attrs), (length+3)&^3):]
	}
	return p, true
}

const verdictBytes = headersBytes + unix.SizeofNlAttr + 8

func appendVerdict(b []byte, id uint32) []byte {
	host, network := binary.NativeEndian, binary.BigEndian
	b = host.AppendUint16(host.AppendUint16(host.AppendUint32(b, verdictBytes), msgVerdict), unix.NLM_F_REQUEST)
	b = append(b, make([]byte, 8+nl.SizeofNfgenmsg)...) // no sequence number, no port, and queue 0
	b = host.AppendUint16(host.AppendUint16(b, verdictBytes-headersBytes), attrVerdict)
	return network.AppendUint32(network.AppendUint32(b, verdictAccept), id)
}

func (q *delayQueue) count(more DelayStats) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.stats = q.stats.plus(more)
}

func (s DelayStats) plus(t DelayStats) DelayStats {
	return DelayStats{s.Packets + t.Packets, s.Late + t.Late, s.Overflowed + t.Overflowed, errors.Join(s.Err, t.Err)}
}

// DelayStats adds up every link's. It is zero with Netem.
func (n *Network) DelayStats() (sum DelayStats) {
	for _, q := range n.queues {
		q.mu.Lock()
		sum = sum.plus(q.stats)
		q.mu.Unlock()
	}
	return sum
}
