package locator

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"layeh.com/radius"
	"layeh.com/radius/rfc2865"
	"layeh.com/radius/rfc2866"

	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func TestTheOldRadioDoesNotMoveAPhoneThatHasRoamedUnderOneID(t *testing.T) {
	at := func(second int64, status rfc2866.AcctStatusType, radio string, age time.Duration) event {
		return event{status: status, session: "one", radio: radio, at: time.Unix(second, 0), age: age * time.Second}
	}
	for name, events := range map[string][]event{
		"a late update":                          {at(10, start, "a", 0), at(20, start, "b", 0), at(25, interim, "a", 16)},
		"updates that go on after a Start":       {at(10, start, "b", 0), at(20, start, "a", 0), at(25, interim, "b", 16), at(35, interim, "b", 26)},
		"a late Stop":                            {at(10, start, "a", 0), at(20, start, "b", 0), at(21, stop, "a", 12)},
		"a Start that is repeated late":          {at(10, start, "a", 0), at(20, interim, "b", 11), at(21, start, "a", 0), at(30, interim, "b", 21)},
		"a Stop elsewhere, and a new Start":      {at(10, start, "b", 0), at(15, stop, "a", 6), at(20, start, "c", 0), at(30, interim, "b", 11)},
		"a Start that is repeated after another": {at(10, start, "a", 0), at(20, start, "b", 0), at(23, start, "a", 0), at(30, interim, "b", 11)},
		"a Stop after a roam by an update":       {at(10, start, "a", 0), at(20, interim, "b", 11), at(21, stop, "a", 12)},
		"a return whose Start is lost":           {at(10, start, "b", 0), at(20, start, "a", 0), at(40, interim, "b", 11)},
		"a controller that uses an ID anew":      {at(10, start, "c", 0), at(15, stop, "c", 6), at(20, start, "a", 0), at(40, interim, "b", 21)},
	} {
		var got locations.Station
		all := sessions{}
		for _, e := range events {
			got = all.date(e)
		}
		if got.Radio != "b" || got.Left {
			t.Errorf("after %s the phone is at %+v, want b", name, got)
		}
	}
}

func TestThePlaceThatBeganLastStandsWhetherByAddressOrByMAC(t *testing.T) {
	ago := func(seconds time.Duration) time.Time { return time.Now().Add(-seconds * time.Second) }
	const address = "192.0.2.1"
	for name, news := range map[string][]locations.Station{
		"by MAC":     {{Address: address, MAC: phone, Since: ago(30)}, {Address: address, Radio: "L1", Since: ago(20)}, {MAC: phone, Radio: "L2", Since: ago(10)}},
		"by address": {{MAC: phone, Radio: "L1", Since: ago(30)}, {Address: address, MAC: phone, Since: ago(10)}, {Address: address, Radio: "L2", Since: ago(20)}},
	} {
		for first := range news {
			s := newLocator(unstarted(t)).source("own")
			for i := range news {
				s.tell(news[(first+i)%len(news)])
			}
			if place := s.table.Find(netip.MustParseAddr(address)); !place.Known || place.Radio != 2 {
				t.Errorf("%s, from news %d on: it is at %+v", name, first, place)
			}
		}
	}
}

// The access point's socket is connected to another address than the machine's first, and so hears only that.
func TestAccountingIsAnsweredFromItsAddressOnceAnEdgeHasTheNews(t *testing.T) {
	port, address := netip.MustParseAddrPort(freeport.Address(t)).Port(), netip.MustParseAddr("10.0.0.1")
	r := rig.NewWiFi(t, venue.Locator{RadiusPort: int(port)})
	secret, err := os.ReadFile(filepath.Join(r.Dir(node.LocatorFolder), node.RadiusSecretFile))
	rig.Must(t, err)
	edge := r.StartLocations("e0")
	r.Start(node.LocatorFolder, Run)
	for radio, host := range []string{"127.0.0.1", "127.0.0.9"} {
		p := radius.New(radius.CodeAccountingRequest, bytes.TrimSpace(secret))
		_, _ = rfc2866.AcctStatusType_Set(p, start), rfc2865.CalledStationID_SetString(p, fmt.Sprint("L", radio))
		_, _ = rfc2865.CallingStationID_SetString(p, phone), rfc2865.FramedIPAddress_Set(p, address.AsSlice())
		request, err := p.Encode()
		rig.Must(t, err)
		conn, err := net.Dial("udp", net.JoinHostPort(host, fmt.Sprint(port)))
		rig.Must(t, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(20 * time.Second))
		conn.Write(request)
		_, err = conn.Read(request)
		rig.Must(t, err)
		if place := edge.Find(address); !place.Known || int(place.Radio) != radio {
			t.Errorf("the roam to L%d is answered, but the edge has %+v", radio, place)
		}
	}
}

func TestAFileThatCannotBeReadIsTriedAgainAndNotOverwritten(t *testing.T) {
	n := unstarted(t)
	synctest.Test(t, func(t *testing.T) {
		l := newLocator(n)
		l.source("own").tell(locations.Station{Address: "192.0.2.1", MAC: phone, Radio: "L1", Since: time.Now()})
		rig.Must(t, os.MkdirAll(n.DataDir, 0o700))
		l.save()
		path := l.savedPath()
		rig.Must(t, os.Rename(path, path+".aside"))
		rig.Must(t, os.Symlink(path, path)) // which gives ELOOP
		go l.keepOnDisk(t.Context())
		time.Sleep(3*saveEvery + time.Millisecond)
		if _, err := os.Readlink(path); err != nil {
			t.Errorf("it was overwritten: %v", err)
		}
		rig.Must(t, os.Rename(path+".aside", path))
		if time.Sleep(saveEvery); len(l.all()) != 2 {
			t.Errorf("it knows %+v, want a lease and a place", l.all())
		}
	})
}

func TestANewAliasIsNoRoam(t *testing.T) {
	if name := newLocator(unstarted(t)).source("radius").radioAmong(radioNames("02-00-00-00-0D-01:fans", "ap")); name != "02-00-00-00-0D-01" {
		t.Errorf("an unlisted radio goes by %q, which its alias will not match", name)
	}
	all := sessions{}
	unlisted := all.date(event{status: start, called: "ap:fans", radio: "ap:fans", at: time.Unix(10, 0)})
	listed := all.date(event{status: interim, called: "ap:fans", radio: "ap", at: time.Unix(60, 0), age: 51 * time.Second})
	if listed.Radio != "ap" || listed.Since != unlisted.Since {
		t.Errorf("%+v has become %+v", unlisted, listed)
	}
}
