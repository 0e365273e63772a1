package crowd

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/drill/receiver"
)

// Stay is where a phone on the Wi-Fi is, until its next. Its app is told none of this.
type Stay struct {
	FromS    float64
	Radio    plan.LinkID
	SoloKbps plan.Kbps // what it would get with all of the radio's time
	Address  netip.Addr
}

// InReach is false between radios.
func (s Stay) InReach() bool { return s.SoloKbps > 0 }

// staysBy is those that had begun by t.
func (f *fan) staysBy(t time.Time) []Stay {
	n := 1
	for clock := f.crowd.clock.Load(); clock != nil && n < len(f.Stays) && !clock.At(f.Stays[n].FromS).After(t); {
		n++
	}
	return f.Stays[:n]
}

// address is the one that a new connection has.
func (f *fan) address() netip.Addr {
	stays := f.staysBy(time.Now())
	return stays[len(stays)-1].Address
}

// radioOf is the radio that brought the end of a part, whichever the edge took the phone to be on.
func (f *fan) radioOf(done time.Time) plan.LinkID {
	for _, stay := range slices.Backward(f.staysBy(done.Add(-receiver.Tick))) {
		if stay.InReach() {
			return stay.Radio
		}
	}
	return f.Stays[slices.IndexFunc(f.Stays, Stay.InReach)].Radio
}
