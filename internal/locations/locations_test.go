package locations_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/locations"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func call(t *testing.T, r *rig.Rig, folder, method, body string) string {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: r.Keys(folder).ClientTLS(trust.Link), DisableKeepAlives: true}}
	answer, err := httpcall.Do(t.Context(), client, method, "https://"+r.Venue.Edges[0].Address+locations.URL, []byte(body), 1<<16)
	if err != nil {
		return "no answer"
	}
	return fmt.Sprintf("%d %s", answer.StatusCode, answer.Bytes)
}

func TestABadStationIsNamedAndTheOthersAreTaken(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	r.StartLocations("e0")
	const one = `"taken":1,"refused":1,"reasons":["stations[0]: `
	for station, want := range map[string]string{
		`"address": "10.0.0", "radio": "L0"`:                                    one + "address",
		`"mac": "phone", "radio": "L0"`:                                         one + "mac",
		`"radio": "L0"`:                                                         one + "needs two",
		`"address": "10.0.0.1", "radio": "roof"`:                                one + "radio",
		`"address": "10.0.0.1", "radio": "L0", "kbps": -1`:                      one + "kbps",
		`"address": "10.0.0.1", "mac": "060000000001", "left": true`:            one + "left",
		`"address": "10.0.0.1", "radio": "L0", "since": "2999-01-01T00:00:00Z"`: one + "since",
		`"ip": "10.0.0.1"`:                                                      `unknown field "ip"`,
		strings.Repeat(" ", locations.MaxRequestBytes):                          "too large",
	} {
		got := call(t, r, node.LocatorFolder, "POST", `{"stations": [{`+station+`}, {"address": "10.0.0.2", "radio": "l1"}]}`)
		if !strings.Contains(got, want) {
			t.Errorf("%.80s gives %s", station, got)
		}
	}
}

func TestOnlyTheLocatorTellsAndOnlyEdgesRead(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	r.StartLocations("e0")
	for _, folder := range []string{node.LocatorFolder, "e1", "o0", "c0", node.OperatorFolder, node.EncoderFolder} {
		for method, allowed := range map[string]string{"POST": node.LocatorFolder, "GET": "e1"} {
			if got := call(t, r, folder, method, "{}"); strings.HasPrefix(got, "200") != (folder == allowed) {
				t.Errorf("a %s by %s gives %s", method, folder, got)
			}
		}
	}
}

func stadium(t testing.TB, r *rig.Rig) (*locations.Client, []locations.Station) {
	folder, err := node.Open(r.Dir(node.LocatorFolder), "")
	rig.Must(t, err)
	stations := make([]locations.Station, 100_000)
	for i := range stations {
		stations[i] = locations.Station{
			Address: fmt.Sprintf("2001:db8:aaaa:bbbb:cccc:dddd:%x:%x", i>>16, i&0xffff), MAC: fmt.Sprintf("06%010x", i),
			Radio: fmt.Sprint("L", i%3), Kbps: 100_000, Since: time.Now(),
		}
	}
	return locations.NewClient(folder), stations
}

func TestAPausedEdgeHoldsUpNobodyAndThenLearnsAStadium(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	paused, err := net.Listen("tcp", r.Venue.Edges[0].Address)
	rig.Must(t, err)
	r.StartLocations("e1")
	client, stations := stadium(t, r)
	rig.Must(t, client.Tell(t.Context(), stations))
	rig.Must(t, paused.Close())
	edge := r.StartLocations("e0")
	for _, s := range stations {
		edge.Await(s.Address, s.Radio)
	}
}

func TestANewRateGoesOnlyToTheEdgesThatAskForItsRadioAndARoamToAll(t *testing.T) {
	r := rig.NewWiFi(t, venue.Locator{})
	sender, other := r.StartLocations("e0", 0, 1), r.StartLocations("e1", 1)
	client, stations := stadium(t, r)
	phone, witness := stations[0], stations[1] // on L0 and L1
	tell := func(kbps plan.Kbps) (atSender, atOther plan.Kbps) {
		phone.Kbps, witness.Kbps = kbps, kbps
		rig.Eventually(t, func() error { // it returns at the first answer, and edges pass each other a place with its rate
			rig.Must(t, client.Tell(t.Context(), []locations.Station{phone, witness}))
			return errors.Join(wantRate(sender, witness), wantRate(other, witness))
		})
		address := netip.MustParseAddr(phone.Address)
		return sender.Find(address).Kbps, other.Find(address).Kbps
	}
	kbps := plan.Kbps(50_000)
	rig.Eventually(t, func() error { // an edge is taken to need all rates until it has answered
		if kbps++; kbps > 50_100 {
			t.Fatal("the other edge is told every rate")
		} else if atSender, atOther := tell(kbps); atSender != kbps || atOther == kbps {
			return fmt.Errorf("the sender has %d and the other edge %d, of %d", atSender, atOther, kbps)
		}
		return nil
	})
	phone.Radio, phone.Since, phone.Kbps = "L2", time.Now(), 20_000 // neither asks for that radio
	rig.Must(t, client.Tell(t.Context(), []locations.Station{phone}))
	rig.Eventually(t, func() error { return errors.Join(wantRate(sender, phone), wantRate(other, phone)) })
}

func wantRate(edge rig.Locations, s locations.Station) error {
	if at := edge.Find(netip.MustParseAddr(s.Address)); at.Kbps != s.Kbps {
		return fmt.Errorf("%s has the rate %d, want %d", s.Address, at.Kbps, s.Kbps)
	}
	return nil
}

func BenchmarkTellAStadium(b *testing.B) {
	r := rig.NewWiFi(b, venue.Locator{})
	r.StartLocations("e0")
	client, stations := stadium(b, r)
	for b.Loop() {
		rig.Must(b, client.Tell(b.Context(), stations))
	}
}
