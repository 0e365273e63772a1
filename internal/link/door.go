package link

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/link/meter"
)

const (
	// maxInLobby bounds the connections that are not paths: those yet to show a ticket, and plain HTTP.
	maxInLobby = 512

	// An address may connect so often, and be sent so much that is not video. The bursts cover a stock player's start
	// and the fan page.
	dialsPerSecond, dialBurst       = 1, 20
	answerBytesPerSecond, pageBytes = 8 << 10, 256 << 10
	// Beyond that, addresses share one more allowance, which lets a link's phones come through one router.
	commonDialsPerSecond, commonDialBurst        = 5, 200
	commonBytesPerSecond, commonAnswerBurstBytes = 160 << 10, 1 << 20
	// IPv6 addresses cost nothing, and a venue's phones all share one prefix, so a stranger who keeps changing address
	// looks like a crowd. Their own allowances together have a ceiling, far above what a link's fans need.
	ipv6DialsPerSecond, ipv6DialBurst        = 200, 2000
	ipv6BytesPerSecond, ipv6AnswerBurstBytes = 2 << 20, 8 << 20

	// handshakeBytes are paid for with the dial.
	handshakeBytes = 6 << 10
	// leastAnswerBytes is what the shortest answer counts for, since it costs as much work as a longer one.
	leastAnswerBytes = 1 << 10
	// longestAnswerWait is when a connection is closed rather than kept waiting.
	longestAnswerWait = 5 * time.Second
	sweepEvery        = 10 * time.Second
)

var errGreedy = errors.New("the address has asked for too much")

// door bounds what one address can cost a link without a ticket: handshakes, open connections and bytes on the wire.
// Whoever goes over a limit meets only the others who have. It has a lock of its own, and is never behind the link's.
type door struct {
	unpaced atomic.Int64 // bytes on the wire that the link's pace has yet to allow for

	mu      sync.Mutex // guards the rest, and every caller's lobby
	common  allowance
	ipv6    allowance
	callers map[netip.Addr]*caller
	inLobby int
	swept   time.Time
}

type allowance struct{ dials, bytes *rate.Limiter }

// caller is one address.
type caller struct {
	allowance
	ipv6  bool
	lobby []net.Conn // the oldest first
}

func newDoor() *door {
	return &door{
		common:  allowance{rate.NewLimiter(commonDialsPerSecond, commonDialBurst), rate.NewLimiter(commonBytesPerSecond, commonAnswerBurstBytes)},
		ipv6:    allowance{rate.NewLimiter(ipv6DialsPerSecond, ipv6DialBurst), rate.NewLimiter(ipv6BytesPerSecond, ipv6AnswerBurstBytes)},
		callers: map[netip.Addr]*caller{},
	}
}

// enter puts a new connection in the lobby, or returns nil if its address dials too often. A full lobby makes room
// at the cost of the address that has the most of it.
func (d *door) enter(from netip.Addr, conn net.Conn) *caller {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sweep()
	c := d.callers[from]
	if c == nil {
		c = &caller{allowance: allowance{rate.NewLimiter(dialsPerSecond, dialBurst), rate.NewLimiter(answerBytesPerSecond, pageBytes)}}
		c.ipv6 = from.Unmap().Is6()
	}
	if own := c.dials.Allow() && (!c.ipv6 || d.ipv6.dials.Allow()); !own && !d.common.dials.Allow() {
		return nil
	}
	d.callers[from] = c
	if d.inLobby == maxInLobby {
		d.evict()
	}
	c.lobby = append(c.lobby, conn)
	d.inLobby++
	return c
}

func (d *door) evict() {
	var most *caller
	for _, c := range d.callers {
		if most == nil || len(c.lobby) > len(most.lobby) {
			most = c
		}
	}
	_ = most.lobby[0].Close()
	most.lobby = slices.Delete(most.lobby, 0, 1)
	d.inLobby--
}

// sweep forgets the addresses that are as good as new.
func (d *door) sweep() {
	if time.Since(d.swept) < sweepEvery {
		return
	}
	d.swept = time.Now()
	for address, c := range d.callers {
		if len(c.lobby) == 0 && full(c.dials) && full(c.bytes) {
			delete(d.callers, address)
		}
	}
}

func full(limit *rate.Limiter) bool { return limit.Tokens() >= float64(limit.Burst()) }

// leave takes a connection out of the lobby, if it is there: it has closed, or become a path.
func (d *door) leave(c *caller, conn net.Conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if i := slices.Index(c.lobby, conn); i >= 0 {
		c.lobby = slices.Delete(c.lobby, i, i+1)
		d.inLobby--
	}
}

// refund gives back a dial that has brought a new viewer, so that any number of phones can come through one router.
func (d *door) refund() { d.common.dials.AllowN(time.Now(), -1) }

// awaitTurn waits until some bytes may be sent on a connection that has had so many before.
func (d *door) awaitTurn(c *caller, before uint64, bytes int) error {
	if before+uint64(bytes) > handshakeBytes {
		now, counted := time.Now(), max(bytes, leastAnswerBytes)
		sooner, later := c.bytes.ReserveN(now, counted), d.common.bytes.ReserveN(now, counted)
		if later.DelayFrom(now) < sooner.DelayFrom(now) {
			sooner, later = later, sooner
		}
		later.CancelAt(now)
		turns := []*rate.Reservation{sooner}
		if c.ipv6 {
			turns = append(turns, d.ipv6.bytes.ReserveN(now, counted))
		}
		wait := max(sooner.DelayFrom(now), turns[len(turns)-1].DelayFrom(now))
		if wait > longestAnswerWait {
			for _, turn := range turns {
				turn.CancelAt(now)
			}
			return errGreedy
		}
		time.Sleep(wait)
	}
	d.unpaced.Add(int64(meter.Cost(bytes)))
	return nil
}
