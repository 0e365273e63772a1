package locator

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/time/rate"
	"layeh.com/radius"
	"layeh.com/radius/rfc2865"
	"layeh.com/radius/rfc2866"
	"layeh.com/radius/rfc2869"
	"layeh.com/radius/rfc3162"
	"layeh.com/radius/rfc6911"

	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// serveRadius takes packets one at a time, so that a session's stay in order.
func (s *source) serveRadius(ctx context.Context, conn *net.UDPConn) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_ = conn.SetReadBuffer(4 << 20) // access points repeat what is dropped
	datagram.StampArrivals(conn)
	datagram.NoteDestinations(conn)
	var secret []byte
	rereads, buffer := rate.Sometimes{Interval: time.Second}, make([]byte, radius.MaxPacketLength)
	for ctx.Err() == nil {
		n, from, arrived, err := datagram.Receive(conn, buffer)
		if err != nil {
			continue
		}
		rereads.Do(func() { secret, _ = os.ReadFile(filepath.Join(filepath.Dir(s.node.DataDir), node.RadiusSecretFile)) }) // with none, no packet is authentic
		if response, err := s.account(arrived, buffer[:n], bytes.TrimSpace(secret)); err != nil {
			s.fail(fmt.Errorf("from %v: %w", from.Address.IP, err))
		} else {
			s.onceKept(func() { _, _, _ = conn.WriteMsgUDP(response, from.AsAsked, from.Address) }) // the access point repeats what gets no answer
		}
	}
}

// account takes in one datagram, and returns its answer.
func (s *source) account(arrived time.Time, received, secret []byte) ([]byte, error) {
	p, err := radius.Parse(received, secret)
	if err != nil {
		return nil, err
	}
	request := received[:binary.BigEndian.Uint16(received[2:])] // what follows is padding (RFC 2866, section 3)
	switch {
	case p.Code != radius.CodeAccountingRequest && p.Code != radius.CodeStatusServer:
		return nil, fmt.Errorf("%v is not accounting", p.Code)
	case p.Code == radius.CodeStatusServer && rfc2869.MessageAuthenticator_Get(p) == nil:
		return nil, errors.New("a Status-Server needs a Message-Authenticator")
	case p.Code == radius.CodeStatusServer && !hasAuthenticMessage(p), !radius.IsAuthenticRequest(request, secret):
		return nil, errors.New("the secret is not the one in " + node.RadiusSecretFile)
	}
	if e, ok := s.eventOf(arrived, p); ok && p.Code == radius.CodeAccountingRequest {
		s.tellEvent(e, addressesOf(p))
	}
	response := p.Response(radius.CodeAccountingResponse)
	states, _ := rfc2865.ProxyState_Gets(p)
	for _, state := range states {
		response.Add(rfc2865.ProxyState_Type, state)
	}
	return response.Encode()
}

// hasAuthenticMessage checks the Message-Authenticator (RFC 3579), which is all that signs a proxy's Status-Server (RFC 5997).
func hasAuthenticMessage(p *radius.Packet) bool {
	blank := *p
	blank.Attributes = slices.Clone(p.Attributes)
	blank.Set(rfc2869.MessageAuthenticator_Type, make([]byte, md5.Size))
	signed, err := blank.MarshalBinary()
	mac := hmac.New(md5.New, p.Secret)
	mac.Write(signed)
	return err == nil && hmac.Equal(mac.Sum(nil), rfc2869.MessageAuthenticator_Get(p))
}

// addressesOf lists the phone's. Some controllers are set to give one as the Calling-Station-Id.
func addressesOf(p *radius.Packet) []net.IP {
	addresses, _ := rfc6911.FramedIPv6Address_Gets(p)
	prefixes, _ := rfc3162.FramedIPv6Prefix_Gets(p)
	for _, prefix := range prefixes {
		if ones, bits := prefix.Mask.Size(); ones == bits {
			addresses = append(addresses, prefix.IP)
		} else if id := rfc3162.FramedInterfaceID_Get(p); ones == 64 && len(id) == 8 {
			addresses = append(addresses, slices.Concat(prefix.IP[:8], net.IP(id)))
		}
	}
	addresses = append(addresses, rfc2865.FramedIPAddress_Get(p), net.ParseIP(text(p, rfc2865.CallingStationID_Type)))
	toBeAssigned := net.IPv4(255, 255, 255, 254)
	return slices.DeleteFunc(addresses, func(ip net.IP) bool {
		return ip == nil || ip.IsUnspecified() || ip.Equal(net.IPv4bcast) || ip.Equal(toBeAssigned)
	})
}

// text is an attribute without the NUL with which some devices end it.
func text(p *radius.Packet, attribute radius.Type) string {
	return strings.TrimRight(radius.String(p.Get(attribute)), "\x00")
}

// tellEvent lets a session that is still going on outlast what has ended, whichever began last. An address may come long after
// its session's start, and a packet that is repeated with no Acct-Delay-Time is dated too late.
func (s *source) tellEvent(e event, addresses []net.IP) {
	s.mu.Lock()
	news := s.newsOf(e, addresses)
	s.mu.Unlock()
	for _, station := range news {
		s.tell(station)
	}
}

func (s *source) newsOf(e event, addresses []net.IP) (news []locations.Station) {
	station := s.sessions.date(e)
	goesOn, began := e.status == interim && !station.Left, station.Since
	revived := func(name string) time.Time {
		if goesOn {
			return s.table.Revive(name, began)
		}
		return began
	}
	if e.mac == "" { // RFC 2866 makes it optional, and an address is enough for a place
		for _, address := range s.sessions.addresses(e, addresses) {
			station.Address, station.Since = address, revived(address)
			news = append(news, station)
		}
		return news
	}
	mac, _ := venue.ParseMAC(e.mac)
	station.Since = revived(mac)
	news = append(news, station)
	for _, ip := range addresses {
		lease := locations.Station{Address: ip.String(), MAC: e.mac, Since: began}
		if address, _ := netip.AddrFromSlice(ip); goesOn {
			lease.Since = s.table.Reclaim(address, began)
		}
		news = append(news, lease)
	}
	return news
}

// event is what one packet says of a session.
type event struct {
	status              rfc2866.AcctStatusType
	session, mac, radio string
	// caller stands for a mac that the packet lacks: it is the access point, within which a session's ID is unique.
	caller string
	called string // which stands for the radio while the venue file does not list that
	at     time.Time
	age    time.Duration // of the session, at most
}

const (
	start   = rfc2866.AcctStatusType_Value_Start
	interim = rfc2866.AcctStatusType_Value_InterimUpdate
	stop    = rfc2866.AcctStatusType_Value_Stop
)

// eventOf does not use Event-Timestamp, since access points' clocks differ.
func (s *source) eventOf(now time.Time, p *radius.Packet) (e event, ofSession bool) {
	called, nas := text(p, rfc2865.CalledStationID_Type), text(p, rfc2865.NASIdentifier_Type)
	e = event{
		status: rfc2866.AcctStatusType_Get(p), session: rfc2866.AcctSessionID_GetString(p), mac: text(p, rfc2865.CallingStationID_Type),
		radio: s.radioAmong(radioNames(called, nas)), called: called,
		at: now.Add(-time.Duration(rfc2866.AcctDelayTime_Get(p)) * time.Second),
	}
	if _, isMAC := venue.ParseMAC(e.mac); !isMAC {
		e.mac, e.caller = "", fmt.Sprint(e.mac, nas, rfc2865.NASIPAddress_Get(p), rfc3162.NASIPv6Address_Get(p))
		if e.session == "" {
			e.caller += fmt.Sprint(addressesOf(p))
		}
	}
	if e.status != start {
		e.age = (time.Duration(rfc2866.AcctSessionTime_Get(p)) + 1) * time.Second // it is rounded down
	}
	return e, e.status == start || e.status == interim || e.status == stop
}

// radioNames lists what may name the radio, the longest first. Called-Station-Id is a MAC address or a name, with or without the SSID.
// Vendors put any mark between a MAC address and the SSID. After a name, which may have marks of its own, only a colon or a semicolon counts.
func radioNames(called, nas string) []string {
	names := []string{called}
	for i := len(called) - 1; i > 0; i-- {
		_, afterMAC := venue.ParseMAC(called[:i])
		if mark := rune(called[i]); mark == ':' || mark == ';' || afterMAC && !unicode.IsLetter(mark) && !unicode.IsDigit(mark) {
			names = append(names, called[:i])
		}
	}
	return append(names, nas)
}
