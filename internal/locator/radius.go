package locator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/time/rate"
	"layeh.com/radius"
	"layeh.com/radius/rfc2865"
	"layeh.com/radius/rfc2866"
	"layeh.com/radius/rfc6911"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// serveRadius takes packets one at a time, so that a session's stay in order.
func (s *source) serveRadius(ctx context.Context, conn *net.UDPConn) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetReadBuffer(4 << 20) // access points repeat what is dropped
	stampArrivals(conn)
	noteDestinations(conn)
	var secret []byte
	rereads, buffer := rate.Sometimes{Interval: time.Second}, make([]byte, radius.MaxPacketLength)
	for ctx.Err() == nil {
		n, from, arrived, err := receive(conn, buffer)
		if err != nil {
			continue
		}
		rereads.Do(func() { secret, _ = os.ReadFile(filepath.Join(filepath.Dir(s.node.DataDir), node.RadiusSecretFile)) }) // with none, no packet is authentic
		if response, err := s.account(arrived, buffer[:n], bytes.TrimSpace(secret)); err != nil {
			s.fail(fmt.Errorf("from %v: %w", from.address.IP, err))
		} else {
			s.onceKept(func() { _, _, _ = conn.WriteMsgUDP(response, from.asAsked, from.address) }) // the access point repeats what gets no answer
		}
	}
}

func (s *source) account(arrived time.Time, request, secret []byte) ([]byte, error) {
	p, err := radius.Parse(request, secret)
	switch {
	case err != nil:
		return nil, err
	case p.Code != radius.CodeAccountingRequest:
		return nil, fmt.Errorf("%v is not accounting", p.Code)
	case !radius.IsAuthenticRequest(request, secret):
		return nil, errors.New("the secret is not the one in " + node.RadiusSecretFile)
	}
	if e, ok := s.eventOf(arrived, p); ok {
		addresses, _ := rfc6911.FramedIPv6Address_Gets(p)
		s.tellEvent(e, append(addresses, rfc2865.FramedIPAddress_Get(p)))
	}
	response := p.Response(radius.CodeAccountingResponse)
	states, _ := rfc2865.ProxyState_Gets(p)
	for _, state := range states {
		response.Add(rfc2865.ProxyState_Type, state)
	}
	return response.Encode()
}

// tellEvent lets a session that is still going on outlast what has ended, whichever began last. An address may come long after
// its session's start, and a packet that is repeated with no Acct-Delay-Time is dated too late.
func (s *source) tellEvent(e event, addresses []net.IP) {
	s.mu.Lock()
	station := s.sessions.date(e)
	goesOn, began := e.status == interim && !station.Left, station.Since
	if mac, _ := venue.ParseMAC(e.mac); goesOn {
		station.Since = s.table.Revive(mac, began)
	}
	news := []locations.Station{station}
	for _, ip := range addresses {
		if address, ok := netip.AddrFromSlice(ip); ok && !ip.IsUnspecified() {
			lease := locations.Station{Address: ip.String(), MAC: e.mac, Since: began}
			if goesOn {
				lease.Since = s.table.Reclaim(address, began)
			}
			news = append(news, lease)
		}
	}
	s.mu.Unlock()
	for _, station := range news {
		s.tell(station)
	}
}

// event is what one packet says of a session.
type event struct {
	status              rfc2866.AcctStatusType
	session, mac, radio string
	called              string // which stands for the radio while the venue file does not list that
	at                  time.Time
	age                 time.Duration // of the session, at most
}

const (
	start   = rfc2866.AcctStatusType_Value_Start
	interim = rfc2866.AcctStatusType_Value_InterimUpdate
	stop    = rfc2866.AcctStatusType_Value_Stop
)

// eventOf does not use Event-Timestamp, since access points' clocks differ.
func (s *source) eventOf(now time.Time, p *radius.Packet) (e event, ofSession bool) {
	e = event{
		status: rfc2866.AcctStatusType_Get(p), session: rfc2866.AcctSessionID_GetString(p), mac: rfc2865.CallingStationID_GetString(p),
		radio:  s.radioAmong(radioNames(rfc2865.CalledStationID_GetString(p), rfc2865.NASIdentifier_GetString(p))),
		called: rfc2865.CalledStationID_GetString(p),
		at:     now.Add(-time.Duration(rfc2866.AcctDelayTime_Get(p)) * time.Second),
	}
	if e.status != start {
		e.age = (time.Duration(rfc2866.AcctSessionTime_Get(p)) + 1) * time.Second // it is rounded down
	}
	return e, e.status == start || e.status == interim || e.status == stop
}

// radioNames lists what may name the radio, the longest first. Called-Station-Id is a MAC address or a name, with or without
// a colon and the SSID, and either may have colons of its own.
func radioNames(called, nas string) []string {
	names := []string{called}
	for i := strings.LastIndex(called, ":"); i > 0; i = strings.LastIndex(called[:i], ":") {
		names = append(names, called[:i])
	}
	return append(names, nas)
}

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
}

func (all sessions) date(e event) locations.Station {
	key := e.mac + " " + e.session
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
			s = session{Since: e.at, Before: s.Radio, Lags: e.radio != s.Before}
		case e.radio != s.Radio, s.Ended && e.status == start: // some use an ID again
			s = session{Since: e.at, Before: s.Radio}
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
