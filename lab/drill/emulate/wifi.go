package emulate

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// WiFi is a venue's radios. No qdisc shares time, so they are a model (lab/radio) that real packets wait for.
//
//	edges ══ router ══ phones
//
// The router parks every packet in a netfilter queue. One to a phone goes on when the model has sent it, and one from a phone after
// the round trip. A packet that has reached the router no longer counts against its socket, so nothing pushes back on an edge.
//
// The radios are dealt to zones, each with a queue, a thread and a range of addresses. A phone stays in the zone of its first radio, so a
// roam changes nothing in the kernel, and threads meet only at the radios of phones that have roamed far.
//
// Over a Span, what goes to a phone waits on its radio's machine, and what it sends waits on its own, since that takes no airtime.
type WiFi struct {
	network *Network
	began   time.Time // the radios' time 0
	lossy   bool
	zones   []*zone
}

const (
	// A packet waits up to wifiTick to be seen, and as long again to be let go.
	wifiTick = time.Millisecond
	// A zone takes on radios until they carry maxZoneLoad, which keeps its thread under half busy. Single packets cost singlesCost times as much as trains.
	maxZoneLoad, singlesCost = 1_000_000, 4
	// The first two bytes of an address name its zone.
	zoneBits = 16
)

// AddWiFi lets the edges reach WiFiRange. It must be told if any radio will lose packets, since a train can only be lost whole.
func (n *Network) AddWiFi(edges []*Host, lossy bool) (w *WiFi, err error) {
	if n.wifi, err = NewSpace(); err != nil {
		return nil, err
	}
	attrs := netlink.LinkAttrs{Name: "wifi", MTU: n.packetBytes, GSOMaxSize: shortTrainBytes}
	if lossy {
		attrs.GSOMaxSegs = 1
	}
	if err := n.leadToWiFi(edges, attrs); err != nil {
		return nil, err
	}
	far, near, err := join(n.Phones, n.wifi, attrs, "phones")
	if err != nil {
		return nil, err
	}
	return &WiFi{network: n, began: time.Now(), lossy: lossy}, errors.Join(
		far.claim(WiFiRange), near.route(WiFiRange, netip.Addr{}), n.wifi.Do(func() error {
			// The router has no sockets, so it need not look for each packet's.
			return errors.Join(sysctl("ipv4/ip_forward", "1"), sysctl("ipv4/ip_early_demux", "0"))
		}),
	)
}

func (n *Network) leadToWiFi(edges []*Host, attrs netlink.LinkAttrs) error {
	if n.tunnels != nil {
		front, back, err := join(n.Backhaul, n.wifi, attrs, "edges")
		if err != nil {
			return err
		}
		return errors.Join(n.leadToLinks(edges), front.route(WiFiRange, netip.Addr{}), back.route(publicRange, netip.Addr{}))
	}
	for _, h := range edges {
		front, back, err := join(h.Space, n.wifi, attrs, fmt.Sprint("node", h.number))
		if err != nil {
			return err
		}
		h.fronts = append(h.fronts, front)
		if err := errors.Join(front.route(WiFiRange, h.Public()), back.route(single(h.Public()), netip.Addr{})); err != nil {
			return err
		}
	}
	return nil
}

// zone is a queue. Its ticker's lock guards it, but for decided.
type zone struct {
	*nfQueue  // nil until it is opened
	wifi      *WiFi
	ticker    *ticker
	addresses netip.Prefix
	load      plan.Kbps

	stations map[uint32]*Station // by each address that they have had or will have
	active   map[*Radio]bool     // those that may hold packets of this queue
	sent     *timetable          // by phones
	decided  mailbox
}

// zoneFor is the newest zone, or a new one if that has enough.
func (w *WiFi) zoneFor(load plan.Kbps) *zone {
	if w.lossy {
		load *= singlesCost
	}
	count := len(w.zones)
	if count > 0 && (w.zones[count-1].load+load <= maxZoneLoad || count == 1<<(zoneBits-WiFiRange.Bits())) {
		w.zones[count-1].load += load
		return w.zones[count-1]
	}
	z := &zone{
		wifi: w, ticker: &ticker{}, addresses: netip.PrefixFrom(nth(WiFiRange, count<<(32-zoneBits)).Prev(), zoneBits), load: load,
		stations: map[uint32]*Station{}, active: map[*Radio]bool{}, sent: newTimetable(wifiTick),
	}
	w.zones = append(w.zones, z)
	return z
}

// open gives the zone its queue and its thread, unless it has them. A machine of a Span needs those of only a few zones.
func (z *zone) open() (err error) {
	if z.nfQueue != nil {
		return nil
	}
	z.nfQueue, err = z.wifi.network.wifi.addQueue(func(c *nftables.Conn, first, own *nftables.Chain) error {
		for _, at := range []uint32{destinationAt, sourceAt} {
			c.AddRule(&nftables.Rule{Table: own.Table, Chain: first, Exprs: []expr.Any{
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: at, Len: zoneBits / 8},
				&expr.Cmp{Register: 1, Data: z.addresses.Addr().AsSlice()[:zoneBits/8]},
				goTo(own),
			}})
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("radios need NFQUEUE: %w", err)
	}
	z.ticker.queues = []queue{z}
	z.wifi.network.start(z.ticker, wifiTick)
	return nil
}

func (z *zone) idle() bool { return z.sent.count+len(z.active) == 0 }

func (z *zone) step(began time.Time, stats *DelayStats) error {
	came, err := z.read(stats)
	if err != nil {
		return err
	}
	wall := time.Now()
	now, onAir := wall.Sub(began), wall.Sub(z.wifi.began)
	for _, p := range came {
		switch from, to := z.inReach(p.source), z.inReach(p.destination); {
		case to != nil && to.radio.here:
			to.radio.send(p.cameAt(onAir, wall), onAir, to, p)
		case from != nil && !from.radio.loses():
			z.sent.add(p.cameAt(now, wall), p, from.radio.air)
		default:
			z.decide(msgVerdict, verdictDrop, p.id)
		}
	}
	for r := range z.active {
		if !r.step(onAir) {
			delete(z.active, r)
		}
	}
	z.decided.empty(func(d decision) {
		stats.count(d.late)
		z.decide(msgVerdict, d.verdict, d.id)
	})
	z.sent.release(now, func(id uint32, late time.Duration) {
		stats.count(late > LateAfter)
		z.decide(msgVerdict, verdictAccept, id)
	})
	return z.flush()
}

// inReach is nil unless a phone has the address now, and is on a radio.
func (z *zone) inReach(address uint32) *Station {
	if s := z.stations[address]; s != nil && s.radio != nil && s.address == address {
		return s
	}
	return nil
}

func (r *Radio) loses() bool { return r.air.LossPercent > 0 && 100*rand.Float64() < r.air.LossPercent }
