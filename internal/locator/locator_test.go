package locator

import (
	"encoding/hex"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layeh.com/radius"
	"layeh.com/radius/rfc2865"
	"layeh.com/radius/rfc2866"
	"layeh.com/radius/rfc6911"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/net/datagram"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

const phone = "02:00:00:00:02:00"

func write(t *testing.T, path, text string) string {
	rig.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAccountingPlacesAPhoneThroughRestarts(t *testing.T) {
	t.Parallel()
	address := netip.MustParseAddrPort(freeport.Address(t))
	r := rig.NewWiFi(t, venue.Locator{RadiusPort: int(address.Port())})
	write(t, filepath.Join(r.Dir(node.LocatorFolder), node.RadiusSecretFile), "trial\n")
	_, err := node.Init(r.Venue, r.Dir("")) // which must keep the secret
	rig.Must(t, err)
	edge := r.StartLocations("e0")
	n := r.Start(node.LocatorFolder, Run)
	conn, err := net.Dial("udp", address.String())
	rig.Must(t, err)
	defer conn.Close()
	exchange := func(request []byte, err error) {
		rig.Must(t, err)
		response := make([]byte, 100)
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = conn.Write(request)
		if size, err := conn.Read(response); !radius.IsAuthenticResponse(response[:size], request, []byte("trial")) {
			t.Fatalf("the response is %x, %v", response[:size], err)
		}
	}
	packet := func(secret string, status rfc2866.AcctStatusType, called string) ([]byte, error) {
		p := radius.New(radius.CodeAccountingRequest, []byte(secret))
		_, _, _ = rfc2866.AcctStatusType_Set(p, status), rfc2866.AcctSessionID_SetString(p, called), rfc2865.CalledStationID_SetString(p, called)
		_, _ = rfc2865.CallingStationID_SetString(p, "0200.0000.0200"), rfc6911.FramedIPv6Address_Add(p, net.ParseIP("2001:db8::1"))
		return p.Encode()
	}
	text, err := os.ReadFile("testdata/hostapd-accounting.hex") // Accounting-On, a Start with no address, and two updates, all of L0
	rig.Must(t, err)
	captured := strings.Fields(string(text))
	for _, request := range captured[:3] {
		exchange(hex.DecodeString(request))
	}
	edge.Await("192.0.2.55", "L0")

	forged, _ := packet("guess", start, "L2")
	for _, bad := range [][]byte{forged, forged[:7]} {
		_, _ = conn.Write(bad)
	}
	exchange(packet("trial", start, "02:00:00:00:01:00:hall:east"))
	exchange(hex.DecodeString(captured[3])) // the old access point goes on
	if failures := rig.Metric(t, n, "kestrel_locator_failures_total", ""); failures != 2 {
		t.Errorf("counted %d bad packets of 2", failures)
	}
	edge.Await("2001:db8::1", "L1")

	r.Stop("e0")
	r.StartLocations("e0").Await("192.0.2.55", "L1")
	r.Stop("e0")
	r.Stop(node.LocatorFolder)
	edge = r.StartLocations("e1")
	r.Start(node.LocatorFolder, Run)
	edge.Await("192.0.2.55", "L1")
	exchange(packet("trial", stop, "02:00:00:00:01:00:hall:east"))
	edge.Await("192.0.2.55", "")
	for i, called := range []string{"020000000000", "l1:hall", "0200.0000.0200:hall"} {
		exchange(packet("trial", start, called))
		edge.Await("192.0.2.55", fmt.Sprint("L", i))
	}
}

func TestEachAssociationOfASessionKeepsOneDate(t *testing.T) {
	all := sessions{}
	for _, c := range []struct {
		status    rfc2866.AcctStatusType
		radio     string
		at, age   int64
		wantRadio string
		since     int64
		left      bool
	}{
		{interim, "a", 100, 60, "a", 40, false},
		{interim, "a", 111, 70, "a", 40, false},
		{interim, "b", 120, 80, "b", 120, false},
		{interim, "a", 115, 75, "b", 120, false},
		{stop, "b", 130, 90, "b", 120, true},
		{interim, "b", 131, 89, "b", 120, true},
		{start, "b", 140, 0, "b", 140, false},
	} {
		got := all.date(event{status: c.status, radio: c.radio, at: time.Unix(c.at, 0), age: time.Duration(c.age) * time.Second})
		if got != (locations.Station{Radio: c.wantRadio, Since: time.Unix(c.since, 0), Left: c.left}) {
			t.Errorf("%+v gives %+v", c, got)
		}
	}
}

// Each packet goes to one of two locators, neither of which knows what the other has heard.
func TestARoamCountsWhicheverLocatorHearsOfIt(t *testing.T) {
	both, edge, phone := [2]sessions{{}, {}}, core.New(), netip.MustParseAddr("10.0.0.1")
	for i, c := range []struct{ locator, radio int }{{0, 0}, {1, 1}, {0, 0}, {1, 1}, {1, 2}} {
		e := event{status: interim, session: "s", radio: fmt.Sprint(c.radio), at: time.Unix(int64(100+10*i), 0), age: time.Duration(10*i+c.locator) * time.Second}
		s := both[c.locator].date(e)
		_ = edge.Tell(e.at, core.News{Address: phone, Place: &core.Place{Known: true, Radio: plan.LinkID(c.radio)}, Since: s.Since, Sighting: s.Sighting})
		if found := edge.Find(phone).Radio; int(found) != c.radio {
			t.Errorf("after packet %d the phone is on radio %d, want %d", i, found, c.radio)
		}
	}
}

func TestLeaseFiles(t *testing.T) {
	const kea4 = "address,hwaddr,client_id,valid_lifetime,expire,subnet_id,fqdn_fwd,fqdn_rev,hostname,state,user_context\n"
	const kea6 = "address,duid,valid_lifetime,expire,subnet_id,pref_lifetime,lease_type,iaid,prefix_len,fqdn_fwd,fqdn_rev,hostname,hwaddr,state\n"
	for _, c := range []struct {
		older, text string
		want        map[string]string // the last byte of each address's station; nil for an error
	}{
		{"", "2000 M1 10.0.0.1 a,b *\n900 M2 10.0.0.2 * *\n0 M3 10.0.0.3 * *\nduid 00:01\n2000 7 2001:db8::4 * 00:01:00:01:2c:00:00:00:M4\n" +
			"2000 7 2001:db8::5 * 00:04:aa:bb:M5\n2000 M6 10.0.0.6", map[string]string{"10.0.0.1": "01", "10.0.0.3": "03", "2001:db8::4": "04"}},
		{kea4 + "10.0.0.1,M1,,1500,2000,1,0,0,,0,\n10.0.0.2,M2,,1500,2000,1,0,0,,0,\n10.0.0.3,M3,,1500,2000,1,0,0,,0,\n",
			kea4 + "10.0.0.2,M2,,0,600,1,0,0,,0,\n10.0.0.3,M4,,1500,2200,1,0,0,\"x,0,\n10.0.0.5,M5,,1500,2000,1,0,0,,1,\n",
			map[string]string{"10.0.0.1": "01", "10.0.0.3": "04"}},
		{"", kea6 + "2001:db8::1,00:04:aa,1500,2000,1,9,0,7,128,0,0,,M1,0\n2001:db8::2,00:03:00:01:M2,1500,2000,1,9,0,7,128,0,0,,,0\n",
			map[string]string{"2001:db8::1": "01", "2001:db8::2": "02"}},
		{"", "lease 10.0.0.1 {\n}\n", nil},
	} {
		path, macs := filepath.Join(t.TempDir(), "leases"), strings.NewReplacer("M", "06:00:00:00:00:0")
		write(t, path+".2", macs.Replace(c.older))
		leases, err := readLeases(write(t, path, macs.Replace(c.text)), time.Unix(990, 0), time.Unix(1000, 0))
		got := map[string]string{}
		for address, l := range leases {
			got[address.String()] = strings.TrimPrefix(l.mac, "0600000000")
		}
		if !maps.Equal(got, c.want) || (err != nil) != (c.want == nil) {
			t.Errorf("%q gives %v, %v", c.text, got, err)
		}
	}
}

// mockHostapd has one station at most.
type mockHostapd struct {
	net.PacketConn
	station, listener, cookie atomic.Value
	packets                   atomic.Int64
}

func newHostapd(t *testing.T, network, address, bssid, cookie string) *mockHostapd {
	conn, err := net.ListenPacket(network, address)
	rig.Must(t, err)
	t.Cleanup(func() { conn.Close() })
	h := &mockHostapd{PacketConn: conn}
	h.cookie.Store(cookie)
	h.station.Store(time.Time{})
	go func() {
		for buffer := make([]byte, 200); ; {
			n, from, err := conn.ReadFrom(buffer)
			if err != nil {
				return
			}
			cookie, joined, answer := h.cookie.Load().(string), h.station.Load().(time.Time), ""
			switch command, good := strings.CutPrefix(string(buffer[:n]), cookie); {
			case command == "GET_COOKIE":
				answer = strings.TrimSpace(cookie)
			case !good:
				continue
			case command == "STATUS":
				answer = "state=ENABLED\nbssid[0]=0a:00:00:00:00:00\nbssid[1]=" + bssid + "\n"
			case command == "ATTACH":
				h.listener.Store(from)
				answer = "OK\n"
			case command == "STA-FIRST" && !joined.IsZero():
				answer = fmt.Sprintf("%s\nflags=[AUTH][ASSOC][AUTHORIZED]\ntx_packets=%d\ntx_rate_info=12010 shortGI\nconnected_time=%d\n",
					phone, h.packets.Add(100), time.Since(joined)/time.Second)
			}
			_, _ = conn.WriteTo([]byte(answer), from)
		}
	}()
	return h
}

func TestHostapdPlacesAPhoneByEventsAndByLists(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	local := newHostapd(t, "unixgram", filepath.Join(dir, "0"), "02:00:00:00:00:00", "")
	remote := newHostapd(t, "udp", "127.0.0.1:0", "02:00:00:00:01:00", "COOKIE=01 ")
	local.station.Store(time.Now().Add(-time.Minute))
	r := rig.NewWiFi(t, venue.Locator{
		Leases:  []string{filepath.Join(dir, "leases")},
		Hostapd: []string{local.LocalAddr().String(), remote.LocalAddr().String(), filepath.Join(dir, "absent")},
	})
	edge := r.StartLocations("e0")
	n := r.Start(node.LocatorFolder, Run)
	write(t, filepath.Join(dir, "leases"), "0 "+phone+" 10.0.0.1 * *\n")
	rig.Eventually(t, func() error {
		if at, up := edge.Find(netip.MustParseAddr("10.0.0.1")), rig.Metric(t, n, "kestrel_locator_source_up", ""); at.Kbps != 720_600 || at.Radio != 0 || up != 3 {
			return fmt.Errorf("the phone is at %+v, and %d sources are up", at, up)
		}
		return nil
	})

	remote.station.Store(time.Now().Add(-time.Hour)) // so that only the event tells of the roam
	_, _ = remote.WriteTo([]byte("<3>AP-STA-CONNECTED "+phone+" auth_alg=ft"), remote.listener.Load().(net.Addr))
	edge.Await("10.0.0.1", "L1")
	remote.cookie.Store("COOKIE=02 ") // it restarts, with no event
	remote.station.Store(time.Time{})
	edge.Await("10.0.0.1", "")
	local.station.Store(time.Now())
	edge.Await("10.0.0.1", "L0")
}

func TestAPacketIsDatedByItsArrivalAndNotByItsReading(t *testing.T) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	rig.Must(t, err)
	defer conn.Close()
	datagram.StampArrivals(conn)
	time.Sleep(100 * time.Millisecond) // the kernel turns its stamps on a moment later
	_, err = conn.WriteTo([]byte("x"), conn.LocalAddr())
	rig.Must(t, err)
	time.Sleep(100 * time.Millisecond)
	woke := time.Now()
	if _, _, arrived, err := datagram.Receive(conn, make([]byte, 9)); err != nil || !arrived.Before(woke) {
		t.Errorf("it is dated %v after the reader woke (%v)", arrived.Sub(woke), err)
	}
}

// The table's lock stands for a pause: the second event waits in the socket until that is over.
func TestAnEventOfHostapdIsDatedByItsArrival(t *testing.T) {
	for network, address := range map[string]string{"udp": "127.0.0.1:0", "unixgram": filepath.Join(t.TempDir(), "0")} {
		h, l := newHostapd(t, network, address, "02:00:00:00:00:00", ""), newLocator(unstarted(t))
		if h.station.Store(time.Now().Add(-time.Hour)); network == "udp" {
			h.cookie.Store("COOKIE=01 ")
		}
		awaitSince := func(after time.Time) (since time.Time) {
			rig.Eventually(t, func() error {
				for _, s := range l.all() {
					if since = s.Since; s.MAC == strings.ReplaceAll(phone, ":", "") && since.After(after) {
						return nil
					}
				}
				return fmt.Errorf("it has %v", l.all())
			})
			return since
		}
		go l.source(h.LocalAddr().String()).followHostapd(t.Context())
		first := awaitSince(time.Time{})
		time.Sleep(100 * time.Millisecond) // the kernel turns its stamps on a moment later
		l.mu.Lock()
		for _, mac := range []string{"02:00:00:00:03:00", phone} {
			_, _ = h.WriteTo([]byte("<3>AP-STA-CONNECTED "+mac), h.listener.Load().(net.Addr))
		}
		time.Sleep(100 * time.Millisecond)
		woke := time.Now()
		l.mu.Unlock()
		if since := awaitSince(first); !since.Before(woke) {
			t.Errorf("by %s it is dated %v after the pause", network, since.Sub(woke))
		}
	}
}
