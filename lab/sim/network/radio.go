package network

import (
	"math/rand/v2"

	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/radio"
)

// EndInRadio makes a new wire's paths share the time of a radio, of which other traffic takes the share busy. That traffic is drawn
// apart from all else, so two versions of the product meet the same.
func (w *Wire) EndInRadio(air, busy float64) {
	w.radio, w.timer.Do = radio.New[packet](w.clock.Now, air, busy, rand.New(rand.NewPCG(w.random.Uint64(), 0))), w.transmit
}

// SetAir changes the share of all time in which the radio can send.
func (w *Wire) SetAir(air float64) {
	w.transmit()
	w.radio.Air = air
	w.transmit()
}

// Roam moves a path to a radio, with its connections. At a ceiling of 0 it is between radios.
func (p *Path) Roam(to *Wire, ceiling plan.Kbps) {
	if from := p.wire; to != from || ceiling == 0 {
		from.transmit()
		from.radio.Leave(&p.station)
	}
	p.wire, p.Kbps, p.station.Kbps = to, ceiling, ceiling
}

// Readdress ends the path's connections, with no word to either end.
func (p *Path) Readdress() { p.address++ }

// train is how many packets TCP sends as one. A radio keeps a train whole, so one must be well within a turn.
func (p *Path) train() int {
	if p.wire.radio == nil {
		return p.wire.train
	}
	return min(p.wire.train, max(2, p.Kbps.Bytes(time.Millisecond)/packetBytes))
}

func (p *Path) sendByRadio(k packet) {
	w, bytes := p.wire, k.bytes+packets(k.bytes)*headerBytes
	w.SentBytes += int64(bytes)
	w.transmit()
	w.radio.Send(w.clock.Now, &p.station, k, bytes)
	w.transmit()
}

func (w *Wire) transmit() {
	if w.draining {
		return
	}
	w.draining = true
	next := w.radio.Advance(w.clock.Now, func(k packet) {
		if k.due = w.clock.Now; !k.to.path.dark(k) && !w.loses() {
			k.to.arrive(k)
		}
	})
	if w.draining = false; next != radio.Never {
		w.timer.Set(next)
	}
}
