package locator

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func unstarted(t *testing.T) *node.Node {
	n, err := node.Open(rig.NewWiFi(t, venue.Locator{RadiusPort: 1813}).Dir(node.LocatorFolder), "")
	rig.Must(t, err)
	return n
}

func TestASessionThatGoesOnOutlastsOneThatHasEnded(t *testing.T) {
	const other = "02:00:00:00:03:00"
	address := netip.MustParseAddr("192.0.2.1")
	for name, before := range map[string][]event{
		"another phone had the address": {{status: start, mac: other, radio: "L0"}, {status: stop, mac: other, radio: "L0"}},
		"its last session is told late": {{status: start, mac: phone, radio: "L0"}, {status: stop, mac: phone, radio: "L0"}},
	} {
		s, now := newLocator(unstarted(t)).source("radius"), time.Now().Add(-time.Minute)
		s.tellEvent(event{status: start, mac: phone, radio: "L1", session: "L1", at: now}, nil)
		for i, e := range append(before, event{status: interim, mac: phone, radio: "L1"}, before[1]) {
			e.session, e.at = e.radio, now.Add(time.Duration(1+i)*time.Second)
			s.tellEvent(e, []net.IP{address.AsSlice()})
		}
		if place := s.table.Find(address); !place.Known || place.Radio != 1 {
			t.Errorf("%s: it is at %+v", name, place)
		}
	}
}

func TestALeaseHidesNoPlaceThatWasGivenByAddress(t *testing.T) {
	s := newLocator(unstarted(t)).source("own")
	s.tell(locations.Station{Address: "192.0.2.1", Radio: "L1", Since: time.Now().Add(-time.Second)})
	s.tell(locations.Station{Address: "192.0.2.1", MAC: phone, Since: time.Now()})
	if place := s.table.Find(netip.MustParseAddr("192.0.2.1")); !place.Known || place.Radio != 1 {
		t.Errorf("it is at %+v", place)
	}
}

// One lease is for a week, and one for half an hour. Another table follows the changes of the locator's, as edges follow each other's.
func TestALeaseIsKnownForAsLongAsItStands(t *testing.T) {
	n := unstarted(t)
	synctest.Test(t, func(t *testing.T) {
		now := time.Now().Unix()
		path := write(t, filepath.Join(t.TempDir(), "leases"), fmt.Sprintf("%d %s 192.0.2.1 * *\n%d 02:00:00:00:03:00 192.0.2.2 * *\n", now+7*86_400, phone, now+1800))
		rig.Must(t, os.Chtimes(path, time.Now(), time.Now()))
		l, follower, version := newLocator(n), core.New(), uint64(0)
		go l.source(path).followLeases(t.Context())
		for range 14 {
			time.Sleep(time.Hour)
			l.mu.Lock()
			var news []core.News
			news, version = core.CatchUp(version, l.table.After)
			l.mu.Unlock()
			for _, n := range news {
				rig.Must(t, follower.Tell(time.Now(), n))
			}
			follower.Sweep(time.Now())
		}
		if kept, _ := core.CatchUp(0, follower.After); len(kept) != 1 || kept[0].Address.String() != "192.0.2.1" {
			t.Errorf("after 14 hours it has %+v", kept)
		}
	})
}
