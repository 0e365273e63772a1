package edge

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error {
	c.closed = true
	return nil
}

var fanAddress, strangerAddress = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

func TestASquatterCrowdsOutOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, fan := newAdmission(newRefusals()), &closable{}
		d.enter(fanAddress, fan)
		var let []*closable
		for range 120_000 {
			if conn := (&closable{}); d.enter(strangerAddress, conn) != nil {
				let = append(let, conn)
			}
			time.Sleep(time.Millisecond)
		}
		open := 0
		for _, conn := range let {
			if !conn.closed {
				open++
			}
		}
		if open != leastLobby-1 || len(let) > 1000 {
			t.Errorf("in two minutes the squatter got in %d times, and holds %d connections", len(let), open)
		}
		if fan.closed || d.enter(fanAddress, &closable{}) == nil {
			t.Error("the fan lost its place")
		}
	})
}

func TestChangingAddressEarnsNoMoreThanTheCeiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, address := newAdmission(newRefusals()), netip.MustParseAddr("2001:db8::")
		var let, known int
		var scrapers sync.WaitGroup
		for range 60_000 {
			conn := &closable{}
			if address = address.Next(); d.enter(address, conn) != nil {
				c := d.callers[address]
				let, known = let+1, max(known, len(d.callers))
				scrapers.Go(func() { _ = d.awaitTurn(c, handshakeBytes, 64<<10) })
			}
			time.Sleep(time.Millisecond)
		}
		if d.enter(netip.AddrFrom16(fanAddress.As16()), &closable{}) == nil {
			t.Error("a fan on IPv4 was turned away")
		}
		scrapers.Wait()
		if sent := d.unpaced.Load(); let > 15_000 || known > 5000 || sent > 160<<20 {
			t.Errorf("in a minute it got in %d times, left %d addresses and was sent %d bytes", let, known, sent)
		}
	})
}

func TestAnyNumberOfViewersCanShareAnAddress(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLink(n, time.Now(), &oneSegment{})
		for id := range plan.ViewerID(1000) {
			conn := &closable{}
			caller := l.admission.enter(fanAddress, conn)
			if caller == nil {
				t.Fatalf("viewer %d was turned away", id)
			}
			l.admission.leave(caller, conn)
			l.tell(l.arrival(&socket{link: l}, id, func(now time.Duration) { l.core.Open(now, id, &proto.Hello{}, nil) }))
		}
	})
}

func TestAScraperWaitsAndAFanDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const record = 16 << 10
		d, began := newAdmission(newRefusals()), time.Now()
		var scrapers sync.WaitGroup
		scraper := d.enter(strangerAddress, &closable{})
		for range 100 {
			scrapers.Go(func() {
				for time.Since(began) < time.Minute && !errors.Is(d.awaitTurn(scraper, handshakeBytes, record), errGreedy) {
				}
			})
		}
		time.Sleep(30 * time.Second)
		fan := d.enter(fanAddress, &closable{})
		for range 10 {
			if err := d.awaitTurn(fan, handshakeBytes, record); err != nil || time.Since(began) != 30*time.Second {
				t.Errorf("the fan's page was held up until %v: %v", time.Since(began), err)
			}
		}
		scrapers.Wait()
		if sent := d.unpaced.Load(); sent < 10<<20 || sent > 14<<20 {
			t.Errorf("%d bytes were sent in a minute", sent)
		}
	})
}

func TestAdmissionForgetsAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, conn := newAdmission(newRefusals()), &closable{}
		d.leave(d.enter(strangerAddress, conn), conn)
		time.Sleep(sweepEvery)
		if d.enter(fanAddress, conn); len(d.callers) != 1 || d.lobby.Len() != 1 {
			t.Errorf("it knows %d addresses and %d connections", len(d.callers), d.lobby.Len())
		}
	})
}

// crowd lets in so many connections, each from an address of its own, and counts those that were then pushed out.
func crowd(d *admission, pages int) (closed int) {
	conns, address := make([]closable, pages), netip.MustParseAddr("10.0.0.0")
	for i := range conns {
		address = address.Next()
		d.enter(address, &conns[i])
	}
	for _, conn := range conns {
		if conn.closed {
			closed++
		}
	}
	return closed
}

func TestTheLobbyHoldsThePagesOfAllWhomALinkCanServe(t *testing.T) {
	n := benchNode(t)
	n.Venue().Links[0].Kbps = 1000 * n.Venue().Ladder[0]
	l := newOwnLink(n, time.Now(), &oneSegment{})
	if closed := crowd(l.admission, 2*1000); closed > 0 {
		t.Errorf("%d pages lost their place", closed)
	}
}

func TestOnlyItsOwnViewerCanPushOutAConnectionThatHasShownATicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, conns := newAdmission(newRefusals()), make([]closable, maxHLSPerViewer+1)
		var c *caller
		for i := range maxHLSPerViewer {
			c = d.enter(fanAddress, &conns[i])
			d.admit(c, &conns[i], 1)
		}
		crowd(d, 2*leastLobby)
		d.admit(c, &conns[0], 1) // it is used again
		last := &conns[maxHLSPerViewer]
		d.admit(d.enter(fanAddress, last), last, 1)
		for i := range conns {
			if conns[i].closed != (i == 1) {
				t.Errorf("connection %d closed: %v", i, conns[i].closed)
			}
			d.leave(c, &conns[i])
		}
		if d.admit(c, last, 1); len(d.holders)+len(d.held)+c.ticketed != 0 {
			t.Errorf("after all have closed it has %v and %v", d.holders, d.held)
		}
	})
}

func TestAnHLSRequestWithATicketLeavesTheLobby(t *testing.T) {
	dir := t.TempDir()
	l := newOwnLink(benchNodeIn(t, dir), time.Now(), &oneSegment{})
	authority, err := node.Init(l.node.Venue(), dir) // which keeps the keys that are there
	if err != nil {
		t.Fatal(err)
	}
	ticket, _ := authority.Ticket("1", time.Hour)
	s := &socket{tcp: &net.TCPConn{}, link: l}
	s.caller = l.admission.enter(fanAddress, s.tcp)
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), socketKey{}, s), http.MethodGet, "/", nil)
	if _, err := l.Admit(r, "forged"); err == nil || l.admission.lobby.Len() != 1 || len(l.roster()) != 0 {
		t.Errorf("a forged ticket: %v, and %d in the lobby", err, l.admission.lobby.Len())
	}
	if _, err := l.Admit(r, ticket); err != nil || l.admission.lobby.Len() != 0 {
		t.Errorf("a good ticket: %v, and %d in the lobby", err, l.admission.lobby.Len())
	}
	if err := l.Serve(nil, r, 1, stock.Download{Ref: media.Ref{Rung: 1}}); !maps.Equal(l.roster(), core.Roster{1: {}}) {
		t.Errorf("after a request for video (%v), the controllers are not told of the viewer", err)
	}
}

func TestAddressesTakeTurnsAtThePagesBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chunk, chunks = 32 << 10, 5
		d, allowance := newAdmission(newRefusals()), newPageAllowance(0)
		allowance.bytes = rate.NewLimiter(rate.Limit(10*pathrate.Cost(chunk+answerHeadBytes)), pathrate.Cost(chunk+answerHeadBytes))
		writer := func(from netip.Addr) *pageWriter {
			s := &socket{link: &link{admission: d}, caller: d.enter(from, &closable{})}
			return &pageWriter{ResponseWriter: &httptest.ResponseRecorder{}, request: t.Context(), allowance: allowance, socket: s, patience: longestFileWait}
		}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the first in line
		for range 200 {
			go func(w *pageWriter) {
				for t.Context().Err() == nil {
					_, _ = w.Write(benchBytes[:chunk])
				}
			}(writer(strangerAddress))
		}
		time.Sleep(time.Second)
		fan, began := writer(fanAddress), time.Now()
		for range chunks {
			_, _ = fan.Write(benchBytes[:chunk])
		}
		if took := time.Since(began); took > 1100*time.Millisecond {
			t.Errorf("a page of half a second took %v", took)
		}
	})
}

// A link of the full hall has 150 pages, and all 9,000 may be led to one. They all want one picture at once.
func TestPicturesStayInsideTheirPartOfTheWire(t *testing.T) {
	n := benchNode(t)
	for name, next := range map[string]func(netip.Addr) netip.Addr{"each with an address": netip.Addr.Next, "behind one router": netip.Addr.Unmap} {
		synctest.Test(t, func(t *testing.T) {
			l := newOwnLink(n, time.Now(), &oneSegment{})
			l.admission.expect(9000)
			pictures := l.pictures(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(benchBytes[:media.MaxPictureBytes]) })
			var served atomic.Int64
			var last *caller
			for address, page := fanAddress, 0; page < 9000; address, page = next(address), page+1 {
				s := &socket{link: l, caller: l.admission.enter(address, &closable{})}
				l.admission.refund()
				last = s.caller
				go func() {
					w := httptest.NewRecorder()
					pictures(w, httptest.NewRequestWithContext(context.WithValue(t.Context(), socketKey{}, s), http.MethodGet, "/", nil))
					served.Add(int64(w.Body.Len()))
				}()
			}
			for began := time.Now(); served.Load() < 9000*media.MaxPictureBytes; time.Sleep(time.Second) {
				synctest.Wait()
				paced, most := l.admission.unpaced.Load(), l.told().Bytes(time.Since(began))/50+picturesBurstBytes
				if served.Load() > paced || paced > int64(most) || int(paced) < most-picturesBurstBytes {
					t.Fatalf("%s, after %v: %d bytes are sent, the link's pace knows of %d, and 2%% is %d", name, time.Since(began), served.Load(), paced, most)
				}
				if !full(last.bytes) || !full(l.admission.common.bytes) {
					t.Fatalf("%s: pictures took the allowance that brings the list of feeds", name)
				}
			}
		})
	}
}

func TestAPlayerThatWaitsEarnsNoDials(t *testing.T) {
	n := benchNode(t)
	synctest.Test(t, func(t *testing.T) {
		l := newOwnLink(n, time.Now(), &oneSegment{heard: time.Now()})
		l.Obey(&proto.Orders{ID: plan.ID{Epoch: 1, Slot: 1}, Tables: []proto.Table{{Grants: []plan.Grant{{Viewer: 7, Waiting: true}}}}})
		for l.admission.common.dials.Allow() {
		}
		for range 3 {
			r := httptest.NewRequestWithContext(context.WithValue(t.Context(), socketKey{}, &socket{}), http.MethodGet, "/", nil)
			err := l.Serve(httptest.NewRecorder(), r, 7, wholeSegment)
			if !errors.Is(err, stock.ErrWaiting) || l.admission.common.dials.Allow() {
				t.Errorf("it earned a dial, or was not told to wait: %v", err)
			}
		}
	})
}

func TestAViewerHasOneAllowanceForPlaylists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newAdmission(newRefusals())
		for range 600 {
			conn := &closable{}
			c := d.enter(fanAddress, conn)
			for limit := d.admit(c, conn, 1); d.spend(limit, 2000); {
			}
			d.leave(c, conn)
			time.Sleep(time.Second)
		}
		if perSecond := d.unpaced.Load() / 600; perSecond < 5*3000 || perSecond > 27<<10 {
			t.Errorf("it was sent %d bytes a second", perSecond)
		}
	})
}
