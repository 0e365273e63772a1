package link

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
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
		d, fan := newDoor(), &closable{}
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
		if open != maxInLobby-1 || len(let) > 1000 {
			t.Errorf("in two minutes the squatter got in %d times, and holds %d connections", len(let), open)
		}
		if fan.closed || d.enter(fanAddress, &closable{}) == nil {
			t.Error("the fan lost its place")
		}
	})
}

func TestChangingAddressEarnsNoMoreThanTheCeiling(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, address := newDoor(), netip.MustParseAddr("2001:db8::")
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
	onBench(t, benchNode(t), func(t *testing.T, l *link) {
		for id := range plan.ViewerID(1000) {
			conn := &closable{}
			caller := l.door.enter(fanAddress, conn)
			if caller == nil {
				t.Fatalf("viewer %d was turned away", id)
			}
			l.door.leave(caller, conn)
			join(t, l, id, "")
		}
	})
}

func TestAScraperWaitsAndAFanDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const record = 16 << 10
		d, began := newDoor(), time.Now()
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

func TestTheDoorForgetsAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, conn := newDoor(), &closable{}
		d.leave(d.enter(strangerAddress, conn), conn)
		time.Sleep(sweepEvery)
		if d.enter(fanAddress, conn); len(d.callers) != 1 || d.inLobby != 1 {
			t.Errorf("it knows %d addresses and %d connections", len(d.callers), d.inLobby)
		}
	})
}
