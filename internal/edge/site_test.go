package edge

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

const rushWire plan.Kbps = 300_000

// visitPaths are what a fan loads before any video.
var visitPaths = []string{"/", "/main.js", "/v1/venue", "/v1/feeds"}

// mountLists stands in for discovery, with lists as long as a full hall's.
func mountLists(mux *http.ServeMux) {
	mux.HandleFunc("/v1/", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(benchBytes[:4<<10]) })
}

// rush is a link's site in virtual time, beside video that takes a given part of the wire.
type rush struct {
	*link
	t                       *testing.T
	mux                     *http.ServeMux
	videoPercent, sentBytes atomic.Int64
}

func newRush(t *testing.T, n *node.Node, videoPercent int64) *rush {
	r := &rush{link: newOwnLink(n, time.Now(), &oneSegment{}), t: t}
	r.pages, r.admission = newPageAllowance(rushWire), newAdmission(r.refusals)
	r.mux = r.site(mountLists, http.NotFound)
	r.videoPercent.Store(videoPercent)
	ticks := time.Tick(core.TickEvery)
	go func() {
		for use, began := (core.Use{WireKbps: rushWire}), time.Now(); ; {
			select {
			case <-ticks:
				use.WrittenBytes += int64(rushWire.Bytes(core.TickEvery)) * r.videoPercent.Load() / 100
				r.pages.observe(time.Since(began), use)
			case <-t.Context().Done():
				return
			}
		}
	}()
	time.Sleep(time.Second)
	return r
}

// visit returns the first answer that is not a 200, or else the last.
func (r *rush) visit(from netip.Addr) (w *httptest.ResponseRecorder) {
	conn := &closable{}
	s := &socket{link: r.link, caller: r.admission.enter(from, conn)}
	if s.caller == nil {
		return &httptest.ResponseRecorder{}
	}
	defer r.admission.leave(s.caller, conn)
	for _, path := range visitPaths {
		request := httptest.NewRequestWithContext(context.WithValue(r.t.Context(), socketKey{}, s), http.MethodGet, path, nil)
		request.Header.Set("Accept-Encoding", "gzip")
		w = httptest.NewRecorder()
		if r.mux.ServeHTTP(counted{w, &r.sentBytes}, request); w.Code != http.StatusOK {
			break
		}
	}
	return w
}

type counted struct {
	http.ResponseWriter
	bytes *atomic.Int64
}

func (w counted) Write(b []byte) (int, error) {
	w.bytes.Add(int64(len(b)))
	return len(b), nil
}

// arrive brings fans at 150 a second, and returns the waits of those who got the page, in order. The others must be refused cleanly.
func (r *rush) arrive(fans int, next func(netip.Addr) netip.Addr) (waits []time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	for address := fanAddress; fans > 0; fans, address = fans-1, next(address) {
		all.Go(func() {
			began := time.Now()
			w := r.visit(address)
			mu.Lock()
			defer mu.Unlock()
			if w.Code == http.StatusOK {
				waits = append(waits, time.Since(began))
			} else if w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" || w.Header().Get("Content-Encoding") != "" {
				r.t.Errorf("a fan is answered with %d, %v", w.Code, w.Header())
			}
		})
		time.Sleep(time.Second / 150)
	}
	all.Wait()
	slices.Sort(waits)
	return waits
}

func eachCrowd(t *testing.T, videoPercent int64, test func(*testing.T, *rush, func(netip.Addr) netip.Addr)) {
	n := benchNode(t)
	for name, next := range map[string]func(netip.Addr) netip.Addr{"each with an address": netip.Addr.Next, "behind one router": netip.Addr.Unmap} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newRush(t, n, videoPercent), next) })
		})
	}
}

func TestARushForThePageTakesWhatIsIdle(t *testing.T) {
	eachCrowd(t, 50, func(t *testing.T, r *rush, next func(netip.Addr) netip.Addr) {
		if waits := r.arrive(1500, next); len(waits) != 1500 || slices.Max(waits) > 100*time.Millisecond {
			t.Errorf("%d fans got the page, the last after %v", len(waits), slices.Max(waits))
		}
	})
}

func TestARushOnAFullWireGetsTheFloorAndTheRestIsRefusedCleanly(t *testing.T) {
	eachCrowd(t, 100, func(t *testing.T, r *rush, next func(netip.Addr) netip.Addr) {
		began := time.Now()
		served := len(r.arrive(1500, next))
		refused := int(r.admission.refusals[refusedAnswer].count.Load())
		floor, sent := int64(rushWire.Bytes(time.Since(began))*pagesPercent/100), r.sentBytes.Load()
		if closed := r.admission.refusals[refusedPlace].count.Load(); closed > 0 {
			t.Errorf("the lobby closed %d connections", closed)
		}
		t.Logf("%d fans were served in %v", served, time.Since(began))
		if refused == 0 || served+refused != 1500 || int64(served)*70_000 < sent {
			t.Errorf("%d fans were served with %d bytes, and %d are counted as refused", served, sent, refused)
		}
		if paced := r.admission.unpaced.Load(); sent < floor*8/10 || sent > floor*12/10 || paced < sent {
			t.Errorf("%d bytes were sent, the link's pace knows of %d, and the floor is %d", sent, paced, floor)
		}
	})
}

func TestAScraperSoonCostsAFullWireLittleAndAFanGetsThePage(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		r := newRush(t, n, 100)
		var scrapers sync.WaitGroup
		for until, i := time.Now().Add(time.Minute), 0; i < 50; i++ {
			scrapers.Go(func() {
				for ; time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
					r.visit(strangerAddress)
				}
			})
		}
		time.Sleep(30 * time.Second)
		before := r.sentBytes.Load()
		time.Sleep(20 * time.Second)
		if sent := plan.RateOf(int(r.sentBytes.Load()-before), 20*time.Second); sent > rushWire/100 {
			t.Errorf("one address still takes %d kbit/s of a full wire", sent)
		}
		if began := time.Now(); r.visit(fanAddress).Code != http.StatusOK || time.Since(began) > 100*time.Millisecond {
			t.Errorf("a fan's page was refused, or took %v", time.Since(began))
		}
		scrapers.Wait()
	})
}

func TestPagesGiveWayAsSoonAsVideoNeedsTheWire(t *testing.T) {
	eachCrowd(t, 75, func(t *testing.T, r *rush, next func(netip.Addr) netip.Addr) {
		time.AfterFunc(4*time.Second, func() { // by when a long line has formed
			r.videoPercent.Store(100)
			time.Sleep(2 * useWindow)
			before := r.sentBytes.Load()
			time.Sleep(time.Second)
			if sent := plan.RateOf(int(r.sentBytes.Load()-before), time.Second); sent > rushWire*7/100 {
				t.Errorf("pages and lists took %d kbit/s of a full wire", sent)
			}
		})
		r.arrive(900, next)
	})
}

// This is over real sockets, where an address's own allowance would hold pages up and then reset them.
func TestFansBehindOneAddressAllGetThePage(t *testing.T) {
	t.Parallel()
	n := benchNode(t)
	n.Venue().Links[0].Kbps = rushWire
	l := newOwnLink(n, time.Now(), &oneSegment{heard: time.Now()})
	address, stop := start(t, l, l.site(mountLists, http.NotFound))
	defer stop()
	var fans sync.WaitGroup
	for range 150 {
		fans.Go(func() {
			client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
			defer client.CloseIdleConnections()
			for _, path := range visitPaths {
				response, err := client.Get("https://" + address + path)
				if err == nil {
					_, err = io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
				if err != nil || response.StatusCode != http.StatusOK {
					t.Errorf("%s: %v, %v", path, response, err)
					return
				}
			}
		})
	}
	fans.Wait()
}

func TestVisitsEarnOnlySoManyDials(t *testing.T) {
	for overloaded, want := range map[bool]int{false: commonDialBurst + visitsPerSecond, true: commonDialBurst} {
		synctest.Test(t, func(t *testing.T) {
			a, let := newAdmission(newRefusals()), 0
			for a.overloaded.Store(overloaded); let < 10_000 && a.enter(strangerAddress, &closable{}) != nil; let++ {
				a.visit()
			}
			if let < want || let > want+dialBurst {
				t.Errorf("overloaded: %v, and one address got in %d times at once", overloaded, let)
			}
		})
	}
}
