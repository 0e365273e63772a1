// Package locations is the locator's interface: how the Wi-Fi tells the edges which phone is on which radio. It has the
// client (client.go, rates.go), and an edge's end (server.go), which also learns from the other edges (peers.go).
package locations

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// URL is on each edge's address.
	URL = "/v1/locations"
	// MaxRequestBytes holds some 30,000 stations.
	MaxRequestBytes = 4 << 20
	// mostAhead is how wrong a source's clock may be. Nothing could replace a fact from the future.
	mostAhead = time.Minute
	// mostNameBytes bounds the name of a session, or of a radio that is not listed. RADIUS has no longer attribute.
	mostNameBytes = 253
)

// Request is the body of a POST.
type Request struct {
	Stations []Station `json:"stations"`
}

// Station is what is known of one phone. It needs two of Address, MAC and Radio.
type Station struct {
	Address string `json:"address,omitempty"`
	MAC     string `json:"mac,omitempty"`
	// Radio is a link's name, or one of its aliases.
	Radio string `json:"radio,omitempty"`
	// Left says that the association with Radio that began at Since has ended.
	Left bool `json:"left,omitempty"`
	// Kbps is what the phone would get with all of the radio's time, headers included.
	Kbps plan.Kbps `json:"kbps,omitempty"`
	// Since is when the association began or, with no Radio, the lease. Zero means now.
	Since time.Time `json:"since,omitzero"`
	// Sighting is for a source whose sessions last through roams.
	locator.Sighting
}

// Answer says what an edge made of a Request. A station that it refuses does not keep it from taking the others.
type Answer struct {
	Taken   int `json:"taken"`
	Refused int `json:"refused"`
	// Reasons has the first few.
	Reasons []string `json:"reasons,omitempty"`
	// Life changes when the edge restarts. A source that sees a new one should repeat all that it knows.
	Life string `json:"life"`
	// Rated has the ids of the radios whose rates the edge needs, in order. It is nil if it needs all.
	Rated []plan.LinkID `json:"rated,omitzero"`
}

// ErrUnlisted is of news that is taken nonetheless: the phone is no longer where it was.
var ErrUnlisted = errors.New("is neither the name nor an alias of a radio in the venue file")

// TellTo checks a station, and passes on what is news. A radio that is not listed is both news and an error.
func (s Station) TellTo(tell func(time.Time, locator.News) error, now time.Time, radios venue.Radios) error {
	news, err := s.news(now, radios)
	if err == nil || errors.Is(err, ErrUnlisted) {
		err = errors.Join(err, tell(now, news))
	}
	return err
}

func (s Station) news(now time.Time, radios venue.Radios) (n locator.News, err error) {
	if s.Address != "" {
		if n.Address, err = netip.ParseAddr(s.Address); err != nil {
			return n, fmt.Errorf("address: %.60q is not an IP address", s.Address)
		}
	}
	var isMAC bool
	if n.Station, isMAC = venue.ParseMAC(s.MAC); !isMAC && s.MAC != "" {
		return n, fmt.Errorf("mac: %.60q is not a MAC address", s.MAC)
	}
	switch n.Since, n.Sighting = s.Since, s.Sighting; {
	case s.Address == "" && s.MAC == "", s.Radio == "" && (s.Address == "" || s.MAC == ""):
		return n, errors.New("needs two of address, mac and radio")
	case s.Radio == "" && (s.Left || s.Kbps != 0):
		return n, errors.New("left and kbps need a radio")
	case s.Kbps < 0:
		return n, fmt.Errorf("kbps: %d is negative", s.Kbps)
	case s.Since.After(now.Add(mostAhead)):
		return n, fmt.Errorf("since: is %v ahead of the edge's clock", s.Since.Sub(now).Round(time.Second))
	case s.Seen.After(now.Add(mostAhead)):
		return n, fmt.Errorf("seen: is %v ahead of the edge's clock", s.Seen.Sub(now).Round(time.Second))
	case (s.Session == "") != s.Seen.IsZero():
		return n, errors.New("session and seen need each other")
	case max(len(s.Session), len(s.Radio)) > mostNameBytes:
		return n, fmt.Errorf("session or radio: is over %d bytes long", mostNameBytes)
	case s.Since.IsZero():
		n.Since = now
	}
	if s.Radio == "" {
		return n, nil
	}
	id, listed := radios.Find(s.Radio)
	if n.Place = (&locator.Place{Known: listed && !s.Left, Radio: id, Kbps: min(s.Kbps, 100*plan.Unlimited)}); !s.Left {
		n.Place.Name = venue.RadioKey(s.Radio)
	}
	if !listed {
		return n, fmt.Errorf("radio: %.60q %w", s.Radio, ErrUnlisted)
	}
	return n, nil
}
