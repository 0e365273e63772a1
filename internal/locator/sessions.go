package locator

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
)

// sessions gives all packets of one association the same date. The key is a station's MAC address and its session's ID.
type sessions map[string]session

type session struct {
	Radio        string
	Since, Heard time.Time
	Ended        bool
	// Before is the radio that it has left. Lags says that it did so by a Start, so that one more update may come from there. A Start from that radio
	// itself may only be a repeat, and is not trusted so far.
	Before string
	Lags   bool
	// Addresses are the last that it has given, if it has no MAC address. Its Stop need not repeat them.
	Addresses []string `json:",omitempty"`
}

func (e event) key() string { return e.mac + e.caller + " " + e.session }

// addresses lists those of a session with no MAC address, once its event has been dated.
func (all sessions) addresses(e event, given []net.IP) []string {
	s, kept := all[e.key()]
	if len(given) > 0 {
		s.Addresses = nil
	}
	for _, ip := range given {
		s.Addresses = append(s.Addresses, ip.String())
	}
	if kept {
		all[e.key()] = s
	}
	return s.Addresses
}

func (all sessions) date(e event) locations.Station {
	key := e.key()
	s, known := all[key]
	if s.Radio == e.called {
		s.Radio = e.radio // a new alias is no roam
	}
	ofEarlierRadio := known && e.status == stop && e.radio != s.Radio // no Stop begins an association
	const rounding = 2 * time.Second                                  // of a packet's age and its delay
	if s.Lags && !s.Ended && e.status == interim && e.radio == s.Before && e.at.Add(rounding-e.age).Before(s.Since) {
		ofEarlierRadio, s.Lags = true, false
	}
	if overtaken := e.at.Before(s.Heard) || ofEarlierRadio; !overtaken {
		switch {
		case !known:
			s.Since = e.at.Add(-e.age)
		case e.radio != s.Radio && e.status == start && !s.Ended:
			s = session{Since: e.at, Addresses: s.Addresses, Before: s.Radio, Lags: e.radio != s.Before}
		case e.radio != s.Radio, s.Ended && e.status == start: // some use an ID again
			s = session{Since: e.at, Addresses: s.Addresses, Before: s.Radio}
		}
		s.Radio, s.Heard, s.Ended = e.radio, e.at, s.Ended || e.status == stop
	}
	if known || len(all) < core.Most {
		all[key] = s
	}
	station := locations.Station{MAC: e.mac, Radio: s.Radio, Since: s.Since, Left: s.Ended}
	if e.session != "" { // the station may have roamed while another locator was listening, or none
		station.Sighting = core.Sighting{Session: fmt.Sprintf("%.8x", sha256.Sum256([]byte(e.session))), Seen: s.Heard}
	}
	return station
}

// sweep keeps a session that has ended for as long as its packets may be repeated.
func (all sessions) sweep(now time.Time) {
	maps.DeleteFunc(all, func(_ string, s session) bool {
		return now.Sub(s.Heard) > core.KeptFor || s.Ended && now.Sub(s.Heard) > time.Minute
	})
}
