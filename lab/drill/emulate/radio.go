package emulate

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/radio"
)

// Locks are taken in this order: a zone's ticker, a radio, a mailbox.

// RadioSetup describes one access point.
type RadioSetup struct {
	Air Air
	// Share is of all time, in which it can send. Other traffic takes the share Busy, in bursts drawn from Seed.
	Share, Busy float64
	Seed        uint64
	// Load is about the most that it will carry.
	Load plan.Kbps
	// Machine is the one of a Span that has it, which must have none of the edges.
	Machine int
}

// Radio is one access point of a WiFi.
type Radio struct {
	air  Air
	home *zone
	here bool // or else it sends nothing, and only delays and loses what this machine's phones send

	mu       sync.Mutex // guards the rest, and the model and queue of each of its stations
	model    *radio.Radio[*Station]
	stations map[*Station]bool
	held     int // packets
	bytes    int64
}

// Station is a phone on a WiFi. Its zone's lock guards address and radio.
type Station struct {
	zone    *zone
	address uint32
	radio   *Radio // nil between radios

	model radio.Station[*Station]
	queue []packet // what the model holds for it, in order
}

// AddRadio must not be called concurrently.
func (w *WiFi) AddRadio(s RadioSetup) (*Radio, error) {
	model := radio.New[*Station](time.Since(w.began), s.Share, s.Busy, rand.New(rand.NewPCG(s.Seed, 0)))
	r := &Radio{air: s.Air, home: w.zoneFor(s.Load), here: s.Machine == w.network.here(), model: model, stations: map[*Station]bool{}}
	if !r.here {
		return r, nil
	}
	return r, r.home.open()
}

// NewStation makes a phone that will mostly be near the radio. It has no address yet, and is on no radio.
func (r *Radio) NewStation() *Station { return &Station{zone: r.home} }

// Expect says that the phone, or a radio that it will be on, is on this machine. It must not be called concurrently.
func (s *Station) Expect() error { return s.zone.open() }

// Lease sets aside an address for the phone, which Roam can give it.
func (s *Station) Lease() (netip.Addr, error) {
	z := s.zone
	z.ticker.mu.Lock()
	defer z.ticker.mu.Unlock()
	address := nth(z.addresses, len(z.stations))
	if !z.addresses.Contains(address.Next()) {
		return address, errors.New("too many phones for one radio")
	}
	z.stations[number(address)] = s
	return address, nil
}

// Roam puts the phone on a radio, or with nil on none. The old one drops what it held for it. solo is what it gets with all of the
// radio's time, and packets of any address but this one are lost.
func (s *Station) Roam(to *Radio, solo plan.Kbps, address netip.Addr) {
	s.zone.ticker.mu.Lock()
	defer s.zone.ticker.mu.Unlock()
	if from := s.radio; from != nil {
		from.change(func() {
			from.drop(s)
			delete(from.stations, s)
		})
	}
	if s.radio, s.model.Kbps, s.address = to, solo, number(address); to != nil {
		to.change(func() { to.stations[s] = true })
	}
}

// SetShare changes the share of all time in which the radio can send. At 0 it loses every packet to its phones.
func (r *Radio) SetShare(share float64) {
	r.change(func() {
		if r.model.Air = share; share == 0 {
			for s := range r.stations {
				r.drop(s)
			}
		}
	})
}

// Bytes is the running count of what the radio has sent, headers included.
func (r *Radio) Bytes() (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes, nil
}

// change brings the model up to date first, so that the past is not changed too.
func (r *Radio) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Since(r.home.wifi.began)
	r.advance(now, now)
	do()
}

func (r *Radio) drop(s *Station) {
	r.model.Leave(&s.model)
	for _, p := range s.queue {
		s.zone.decided.add(decision{id: p.id, verdict: verdictDrop})
	}
	r.held, s.queue = r.held-len(s.queue), nil
}

// onWire counts the headers of each packet in a train, Ethernet's too, as a wire's shaper does.
func (p packet) onWire() int {
	const ethernetBytes = 14
	payload := p.bytes + ethernetBytes - headerBytes
	return payload + headerBytes*max(1, (payload+payloadBytes-1)/payloadBytes)
}

func (r *Radio) send(came, now time.Duration, to *Station, p packet) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.advance(came, now); r.model.Send(came, &to.model, to, p.onWire()) {
		r.held, to.queue, to.zone.active[r] = r.held+1, append(to.queue, p), true
	} else {
		to.zone.decided.add(decision{id: p.id, verdict: verdictDrop})
	}
}

// step tells whether the radio still holds packets.
func (r *Radio) step(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advance(now, now)
	return r.held > 0
}

// advance decides on the packets that had been sent by until.
func (r *Radio) advance(until, now time.Duration) {
	late := true
	sent := func(s *Station) {
		p, verdict := s.queue[0], uint32(verdictAccept)
		if r.loses() {
			verdict = verdictDrop
		}
		r.held, r.bytes, s.queue = r.held-1, r.bytes+int64(p.onWire()), s.queue[1:]
		s.zone.decided.add(decision{p.id, verdict, late})
	}
	r.model.Advance(min(until, now-LateAfter), sent)
	late = false
	r.model.Advance(until, sent)
}

type decision struct {
	id, verdict uint32
	late        bool
}

// mailbox takes decisions from any thread to the one that owns the packets' queue, which keeps each phone's in order.
type mailbox struct {
	mu   sync.Mutex
	list []decision
}

func (m *mailbox) add(d decision) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.list = append(m.list, d)
}

func (m *mailbox) empty(each func(decision)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range m.list {
		each(d)
	}
	m.list = m.list[:0]
}
