package emulate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// nfQueue is a netfilter queue. A rule parks each packet in the kernel, and sends us its number and its IP header. When its time has
// come, we send back a verdict. The libraries for this wake for each packet and make a system call for each verdict.
type nfQueue struct {
	socket int
	number uint16          // among those of its namespace
	chain  *nftables.Chain // whose packets it gets
	newest uint32          // the number of the last packet that came

	// Kept from step to step to spare the collector:
	messages [batch][512]byte
	vectors  [batch]unix.Iovec
	headers  [batch]mmsghdr
	came     []packet
	verdicts []byte
}

// batch is how many messages one system call reads.
const batch = 64

// mmsghdr is the kernel's, for recvmmsg.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// From linux/netfilter/nfnetlink_queue.h.
const (
	msgPacket, msgVerdict, msgConfig, msgVerdictUpTo          = unix.NFNL_SUBSYS_QUEUE << 8, msgPacket + 1, msgPacket + 2, msgPacket + 3
	cfgCommand, cfgParams, cfgMaxLength, cfgMask, cfgFlags    = 1, 2, 3, 4, 5
	attrPacketHeader, attrVerdict, attrTimestamp, attrPayload = 1, 2, 4, 10
	commandBind, copyPacket, flagKeepTrains                   = 1, 2, 4
	verdictDrop, verdictAccept                                = 0, 1
	headersBytes                                              = unix.SizeofNlMsghdr + nl.SizeofNfgenmsg
)

// addQueue makes a queue. lead must add what takes packets from the namespace's first chain to the queue's own.
func (s *Space) addQueue(lead func(c *nftables.Conn, first, own *nftables.Chain) error) (*nfQueue, error) {
	q := &nfQueue{socket: -1, number: s.queues}
	s.queues++
	for i := range q.headers {
		q.vectors[i].Base = &q.messages[i][0]
		q.vectors[i].SetLen(len(q.messages[i]))
		q.headers[i].Iov, q.headers[i].Iovlen = &q.vectors[i], 1
	}
	err := s.Do(q.bind)
	if err == nil {
		err = s.changeRules(func(c *nftables.Conn) error { return q.addRules(c, lead) })
	}
	if err != nil {
		_ = unix.Close(q.socket)
		return nil, fmt.Errorf("add a netfilter queue: %w", err)
	}
	return q, nil
}

// bind opens a socket to the queue, in the calling thread's namespace.
func (q *nfQueue) bind() (err error) {
	if q.socket, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER); err != nil {
		return err
	}
	// Only the machine's own root may go beyond net.core.rmem_max.
	const bufferBytes = 16 << 20
	if unix.SetsockoptInt(q.socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, bufferBytes) != nil {
		_ = unix.SetsockoptInt(q.socket, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
	}
	_ = unix.SetsockoptInt(q.socket, unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 1) // gaps in the numbers tell us more
	_ = unix.SetsockoptInt(q.socket, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)        // has the kernel date the packets
	config := nl.NewNetlinkRequest(msgConfig, unix.NLM_F_ACK)
	config.AddData(&nl.Nfgenmsg{ResId: nl.Swap16(q.number)})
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

func (s *Space) changeRules(change func(*nftables.Conn) error) error {
	return s.Do(func() error {
		c, err := nftables.New()
		if err != nil {
			return err
		}
		if err := change(c); err != nil {
			return err
		}
		return c.Flush()
	})
}

// addRules uses the target that iptables does, since some kernels are built without nftables' own.
func (q *nfQueue) addRules(c *nftables.Conn, lead func(c *nftables.Conn, first, own *nftables.Chain) error) error {
	table := c.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "air"})
	first := c.AddChain(&nftables.Chain{
		Table: table, Name: "first", Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityRaw,
	})
	q.chain = c.AddChain(&nftables.Chain{Table: table, Name: fmt.Sprint("queue", q.number)})
	queue := make(xt.Unknown, 8)
	binary.NativeEndian.PutUint16(queue, q.number)
	c.AddRule(&nftables.Rule{Table: table, Chain: q.chain, Exprs: []expr.Any{&expr.Target{Name: "NFQUEUE", Info: &queue}}})
	return lead(c, first, q.chain)
}

// read returns the packets that have come, which are good until the next call.
func (q *nfQueue) read(stats *DelayStats) ([]packet, error) {
	q.came = q.came[:0]
	for n := batch; n == batch; {
		var err error
		if n, err = q.receive(); err != nil {
			return nil, err
		}
		for i := range n {
			if p, ok := parsePacket(q.messages[i][:q.headers[i].length]); ok {
				stats.Overflowed += int64(p.id - q.newest - 1)
				q.came, q.newest = append(q.came, p), p.id
			}
		}
	}
	return q.came, nil
}

// flush sends the verdicts.
func (q *nfQueue) flush() error {
	for verdicts := range slices.Chunk(q.verdicts, 1024*verdictBytes) { // each fits in the socket's buffer
		if _, err := unix.Write(q.socket, verdicts); err != nil {
			return err
		}
	}
	q.verdicts = q.verdicts[:0]
	return nil
}

func (q *nfQueue) descriptor() int { return q.socket }

// receive reads as many messages as have come, up to a batch.
func (q *nfQueue) receive() (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(q.socket), uintptr(unsafe.Pointer(&q.headers)), batch, unix.MSG_DONTWAIT, 0, 0)
	switch errno {
	case 0:
		return int(n), nil
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	}
	return 0, errno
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
		case attrTimestamp:
			p.came = time.Unix(int64(binary.BigEndian.Uint64(value)), 1000*int64(binary.BigEndian.Uint64(value[8:]))).Add(time.Microsecond)
		case attrPayload:
			p.source, p.destination = binary.BigEndian.Uint32(value[sourceAt:]), binary.BigEndian.Uint32(value[destinationAt:])
			p.bytes = int(binary.BigEndian.Uint16(value[lengthAt:]))
		}
		attrs = attrs[min(len(attrs), (length+3)&^3):]
	}
	return p, true
}

const verdictBytes = headersBytes + unix.SizeofNlAttr + 8

func (q *nfQueue) decide(kind uint16, verdict, id uint32) {
	b, host, network := q.verdicts, binary.NativeEndian, binary.BigEndian
	b = host.AppendUint16(host.AppendUint16(host.AppendUint32(b, verdictBytes), kind), unix.NLM_F_REQUEST)
	b = append(b, make([]byte, 8+2)...) // no sequence number, port, family or version
	b = network.AppendUint16(b, q.number)
	b = host.AppendUint16(host.AppendUint16(b, verdictBytes-headersBytes), attrVerdict)
	q.verdicts = network.AppendUint32(network.AppendUint32(b, verdict), id)
}
