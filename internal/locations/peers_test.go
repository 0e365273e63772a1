package locations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge/locator"
)

func TestAnEdgeCatchesUpInAnswersOfBoundedSize(t *testing.T) {
	const stations = mostChanges + 3*locator.PageSize
	s, now := NewServer(nil, nil), time.Now()
	for i := range stations {
		if err := s.tell(now, locator.News{Station: fmt.Sprint(i), Place: &locator.Place{Known: true}, Since: now}); err != nil {
			t.Fatal(err)
		}
	}
	var at cursor
	heard := map[string]bool{}
	for range 2 {
		w, answer := httptest.NewRecorder(), changes{}
		s.serveChanges(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("/?life=%s&after=%d", at.Life, at.Version), nil))
		if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || len(answer.News) > mostChanges+locator.PageSize {
			t.Fatalf("an answer has %d changes: %v", len(answer.News), err)
		}
		for _, news := range answer.News {
			heard[news.Station] = true
		}
		at = answer.cursor
	}
	if len(heard) != stations {
		t.Errorf("two answers tell of %d stations of %d", len(heard), stations)
	}
}

func caughtUpWith(t *testing.T, s *Server) *Server {
	peer := httptest.NewTLSServer(http.HandlerFunc(s.serveChanges))
	defer peer.Close()
	other := NewServer(nil, nil)
	other.catchUp(t.Context(), peer.Client(), peer.Listener.Addr().String())
	return other
}

func TestAnEdgeDoesNotPauseBetweenTheAnswersOfOneCatchUp(t *testing.T) {
	s, now, address := NewServer(nil, nil), time.Now(), netip.MustParseAddr("10.0.0.0")
	for range mostChanges + 3*locator.PageSize {
		address = address.Next()
		_ = s.tell(now, locator.News{Address: address, Place: &locator.Place{Known: true}, Since: now})
	}
	if !caughtUpWith(t, s).Find(address).Known {
		t.Error("it lacks the newest place")
	}
}

func TestANewPlaceDoesNotWaitBehindAStadiumsOlderOnes(t *testing.T) {
	s, other, address := NewServer(nil, nil), NewServer(nil, nil), netip.MustParseAddr("10.0.0.0")
	place := func(count int) {
		for range count {
			address = address.Next()
			_ = s.tell(time.Now(), locator.News{Address: address, Place: &locator.Place{Known: true}, Since: time.Now()})
		}
	}
	peer := httptest.NewTLSServer(http.HandlerFunc(s.serveChanges))
	defer peer.Close()
	place(50_000)
	for more := true; more; {
		place(1)
		fresh := address
		place(250)
		if more = other.ask(t.Context(), peer.Client(), peer.Listener.Addr().String()); !other.Find(fresh).Known {
			t.Fatalf("the answer that goes up to %v lacks a new place", other.cursors)
		}
	}
	for ; address != netip.MustParseAddr("10.0.0.0"); address = address.Prev() {
		if !other.Find(address).Known {
			t.Fatalf("%v was passed over", address)
		}
	}
}

func TestAnEdgeThatRestartsTakesAStadiumFromOneOtherAndOnlyTheRestFromEach(t *testing.T) {
	const edges, stations = 3, 3 * mostChanges
	var client *http.Client
	var answers atomic.Int64
	others, now := map[string]*Server{}, time.Now()
	place := func(s *Server, i int) netip.Addr {
		address := netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})
		_ = s.tell(now, locator.News{Address: address, Place: &locator.Place{Known: true}, Since: now})
		return address
	}
	for range edges {
		s := NewServer(nil, nil)
		for i := range stations {
			place(s, i)
		}
		peer := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { answers.Add(1); s.serveChanges(w, r) }))
		defer peer.Close()
		client, others[peer.Listener.Addr().String()] = peer.Client(), s
	}
	own := []netip.Addr{place(NewServer(nil, nil), stations-1)}
	for address, s := range others {
		for _, other := range others {
			other.cursors[address] = cursor{s.life, s.table.Version()}
		}
		own = append(own, place(s, stations+len(own))) // no other has heard of it
	}
	restarted := NewServer(nil, nil)
	for address := range others {
		restarted.ask(t.Context(), client, address)
	}
	for address := range others {
		restarted.catchUp(t.Context(), client, address)
	}
	for _, address := range own {
		if !restarted.Find(address).Known {
			t.Errorf("it lacks %v", address)
		}
	}
	if whole := int64(1 + stations/oldestChanges); answers.Load() != whole+2*(edges-1) {
		t.Errorf("it took %d answers, and one table has %d", answers.Load(), whole)
	}
}

func TestNoDateKeepsAnEdgeFromPassingPlacesOn(t *testing.T) {
	for _, since := range []string{"2020-01-01T00:00:00+24:00", "0000-01-01T00:00:00+01:00"} {
		var odd Station
		if err := json.Unmarshal([]byte(`{"address": "10.0.0.1", "mac": "020000000001", "since": "`+since+`"}`), &odd); err != nil {
			t.Fatal(err)
		}
		s, now, address := NewServer(nil, nil), time.Now(), netip.MustParseAddr("10.0.0.2")
		_ = odd.TellTo(s.tell, now, nil)
		_ = s.tell(now, locator.News{Address: address, Place: &locator.Place{Known: true}, Since: now})
		if !caughtUpWith(t, s).Find(address).Known {
			t.Errorf("after a lease since %s, a place is not passed on", since)
		}
	}
}
