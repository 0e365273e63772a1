package locator

import (
	"encoding/hex"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"layeh.com/radius"
	"layeh.com/radius/rfc2865"
	"layeh.com/radius/rfc2866"
	"layeh.com/radius/rfc3162"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

const testSecret = "xyzzy5461"

type attributes map[radius.Type][]byte

const (
	called  = rfc2865.CalledStationID_Type
	calling = rfc2865.CallingStationID_Type
	framed  = rfc2865.FramedIPAddress_Type
)

// accounting is a packet of the phone 192.0.2.1 on L1, with some attributes changed, or left out if they are nil.
func accounting(t *testing.T, status rfc2866.AcctStatusType, changes attributes) []byte {
	p := radius.New(radius.CodeAccountingRequest, []byte(testSecret))
	rig.Must(t, rfc2866.AcctStatusType_Set(p, status))
	for attribute, value := range (attributes{called: []byte("L1"), calling: []byte(phone), framed: {192, 0, 2, 1}, rfc2866.AcctSessionID_Type: []byte("one")}) {
		p.Set(attribute, value)
	}
	for attribute, value := range changes {
		if p.Set(attribute, value); value == nil {
			p.Del(attribute)
		}
	}
	request, err := p.Encode()
	rig.Must(t, err)
	return request
}

func (s *source) wantAnswered(t *testing.T, request []byte) {
	t.Helper()
	answer, err := s.account(time.Now(), request, []byte(testSecret))
	if err != nil || !radius.IsAuthenticResponse(answer, request, []byte(testSecret)) || radius.Code(answer[0]) != radius.CodeAccountingResponse {
		t.Fatalf("the answer is %x: %v", answer, err)
	}
}

// radioOf is -1 for an address that has no place.
func (s *source) radioOf(address string) int {
	if place := s.table.Find(netip.MustParseAddr(address)); place.Known {
		return int(place.Radio)
	}
	return -1
}

func TestAccountingPlacesAPhoneInEveryFormThatTheStandardAllows(t *testing.T) {
	v6 := net.ParseIP("2001:db8::1:2:3:4")
	for name, c := range map[string]struct {
		changes attributes
		padding int
		address string
	}{
		"padded":                   {nil, 3, "192.0.2.1"},
		"with no MAC address":      {attributes{calling: nil}, 0, "192.0.2.1"},
		"with a name for a MAC":    {attributes{calling: []byte("guest-17")}, 0, "192.0.2.1"},
		"with an IP for a MAC":     {attributes{calling: []byte("192.0.2.1"), framed: {255, 255, 255, 254}}, 0, "192.0.2.1"},
		"with strings that end":    {attributes{calling: []byte(phone + "\x00"), called: []byte("L1\x00")}, 0, "192.0.2.1"},
		"with a semicolon":         {attributes{called: []byte("L1;Fans")}, 0, "192.0.2.1"},
		"with a whole IPv6 prefix": {attributes{rfc3162.FramedIPv6Prefix_Type: append([]byte{0, 128}, v6...)}, 0, v6.String()},
		"with an interface's ID":   {attributes{rfc3162.FramedIPv6Prefix_Type: append([]byte{0, 64}, v6[:8]...), rfc3162.FramedInterfaceID_Type: v6[8:]}, 0, v6.String()},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLocator(unstarted(t)).source("radius")
			s.wantAnswered(t, append(accounting(t, start, c.changes), make([]byte, c.padding)...))
			if s.radioOf(c.address) != 1 || s.radioOf("255.255.255.254") != -1 {
				t.Errorf("it is on the radio %d", s.radioOf(c.address))
			}
		})
	}
}

func TestPhonesWithNoMACAddressRoamAndLeave(t *testing.T) {
	s := newLocator(unstarted(t)).source("radius")
	tell := func(status rfc2866.AcctStatusType, nas, radio string, address []byte, first, second int) {
		t.Helper()
		s.wantAnswered(t, accounting(t, status, attributes{calling: nil, rfc2865.NASIdentifier_Type: []byte(nas), called: []byte(radio), framed: address}))
		if a, b := s.radioOf("192.0.2.1"), s.radioOf("192.0.2.2"); a != first || b != second {
			t.Errorf("they are on the radios %d and %d, want %d and %d", a, b, first, second)
		}
	}
	tell(start, "east", "L1", nil, -1, -1)
	tell(interim, "east", "L1", []byte{192, 0, 2, 1}, 1, -1)
	tell(start, "west", "L0", []byte{192, 0, 2, 2}, 1, 0) // under the same ID
	tell(interim, "east", "L2", nil, 2, 0)
	tell(stop, "east", "L2", nil, -1, 0)
}

func TestAnyMarkMayPartAMACAddressFromItsSSID(t *testing.T) {
	s := newLocator(unstarted(t)).source("radius")
	for _, bssid := range []string{"02-00-00-00-0D-01", "02:00:00:00:0d:01", "0200.0000.0d01", "020000000D01"} {
		for _, mark := range ":;-_/|,. @" {
			if name := s.radioAmong(radioNames(fmt.Sprintf("%s%cFans: 5 GHz", bssid, mark), "ap")); name != bssid {
				t.Errorf("after %q the radio %s goes by %q", mark, bssid, name)
			}
		}
	}
	if name := s.radioAmong(radioNames("L1-annex", "")); name == "L1" {
		t.Error("a radio is taken for one whose name begins its own")
	}
}

// The packet is the example of RFC 5997, section 6.2.
func TestStatusServerIsAnsweredOnlyWithItsSecret(t *testing.T) {
	s := newLocator(unstarted(t)).source("radius")
	request, _ := hex.DecodeString("0cb30026925f6b66dd5fed571fcb1db7ad3882605012e8d6eabda910875cd91fdade26367858")
	s.wantAnswered(t, request)
	for _, secret := range []string{"another", ""} {
		if _, err := s.account(time.Now(), request, []byte(secret)); !strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("with the secret %q: %v", secret, err)
		}
	}
	request[3] = 20
	if _, err := s.account(time.Now(), request[:20], []byte(testSecret)); !strings.Contains(fmt.Sprint(err), "Message-Authenticator") {
		t.Errorf("with no signature: %v", err)
	}
}

func TestDnsmasqsNotesOnLeasesAreNoFault(t *testing.T) {
	text := fmt.Sprintf("%d %s 192.0.2.1 * *\n", time.Now().Add(time.Hour).Unix(), phone) +
		"agent-info 192.0.2.1 01:04:00:1e:01:05\nvendorclass 192.0.2.1 61:6e:64\nagent-info 2001:db8::1 00:12\nvendorclass 192.0.2.1 \n"
	leases := map[netip.Addr]lease{}
	if err := parseLeases(leases, text, time.Now(), time.Now()); err != nil || len(leases) != 1 {
		t.Errorf("it has the leases %v: %v", leases, err)
	}
}
