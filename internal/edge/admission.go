package edge

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-fabric/kestrel/internal/core/link/pathrate"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
)

const (
	// The lobby is the connections that have shown no ticket. Each viewer's page keeps one to each of two links, to
	// follow the list of feeds, and needs a third now and then: to load, or for a path that is in its handshake.
	lobbyPerViewer, leastLobby = 3, 512
	// maxHLSPerViewer bounds the HTTP connections that have shown one ticket. It allows as many again as may carry
	// segments at once, for playlists.
	maxHLSPerViewer = 2 * stock.MaxPaths
	// A low-latency player loads a playlist of about 2 kB for every part. A viewer has an allowance for that, on top of its address's.
	playlistBytesPerSecond, playlistBurstBytes = 24 << 10, 32 << 10
	// sideBurstBytes is the two segments of usual sound with which a player starts.
	sideBurstBytes = 72 << 10

	// An address may connect so often, and be sent so much that is neither video nor a page. The bursts cover a player's start.
	dialsPerSecond, dialBurst              = 1, 20
	answerBytesPerSecond, answerBurstBytes = 8 << 10, 256 << 10
	// Beyond that, addresses share one more allowance, which lets a link's phones come through one router. It is that
	// of a link with room for usualViewers, and a larger link has more.
	usualViewers                                 = 375
	commonDialsPerSecond, commonDialBurst        = 5, 200
	commonBytesPerSecond, commonAnswerBurstBytes = 160 << 10, 1 << 20
	// IPv6 addresses cost nothing, and a venue's phones all share one prefix, so a stranger who keeps changing address
	// looks like a crowd. Their own allowances together have a ceiling, far above what a link's fans need.
	ipv6DialsPerSecond, ipv6DialBurst        = 200, 2000
	ipv6BytesPerSecond, ipv6AnswerBurstBytes = 2 << 20, 8 << 20

	// visitsPerSecond is how many dials are given back to connections that ask for a page or a list, as a crowd behind one
	// router does. That is a fifth of the handshakes that a link lets begin, so one address cannot keep others waiting for theirs.
	visitsPerSecond = int(time.Second/handshakeTime) / 5

	// handshakeBytes are paid for with the dial.
	handshakeBytes = 6 << 10
	// leastAnswerBytes is what the shortest answer counts for, since it costs as much work as a longer one.
	leastAnswerBytes = 1 << 10
	// longestAnswerWait is when a connection is closed rather than kept waiting.
	longestAnswerWait = 5 * time.Second
	sweepEvery        = 10 * time.Second
)

var errGreedy = errors.New("the address has asked for too much")

// admission bounds what one address can cost a link without a ticket: handshakes, open connections and bytes on the wire.
// Whoever goes over a limit meets only the others who have. It has a lock of its own, and is never behind the link's.
type admission struct {
	unpaced    atomic.Int64 // bytes on the wire that the link's pace has yet to allow for
	places     atomic.Int64 // in the lobby
	visits     *rate.Limiter
	overloaded atomic.Bool
	*refusals

	mu      sync.Mutex // guards the rest, and every caller's ticketed
	common  allowance
	ipv6    allowance
	callers map[netip.Addr]*caller
	lobby   inbound.Places[*caller]
	// HLS connections that have shown a ticket: whose it was, and each viewer's, the least recently used first.
	holders   map[net.Conn]holder
	held      map[plan.ViewerID][]net.Conn
	playlists map[plan.ViewerID]*rate.Limiter
	sides     map[plan.ViewerID]*rate.Limiter
	swept     time.Time
}

type allowance struct{ dials, bytes *rate.Limiter }

// caller is one address.
type caller struct {
	allowance
	ipv6     bool
	tickets  *rate.Limiter // that open doors give it as one device
	ticketed int           // its connections among the holders
	// Each is held while one of its connections waits for the budget that all pages share, or all pictures.
	pageTurn, pictureTurn *turn
	// pagesPaidAt is when what its pages have taken from video is paid off, in Unix nanoseconds.
	pagesPaidAt atomic.Int64
}

type holder struct {
	caller *caller
	viewer plan.ViewerID
}

func newAdmission(refusals *refusals) *admission {
	a := &admission{
		common:  allowance{rate.NewLimiter(commonDialsPerSecond, commonDialBurst), rate.NewLimiter(commonBytesPerSecond, commonAnswerBurstBytes)},
		ipv6:    allowance{rate.NewLimiter(ipv6DialsPerSecond, ipv6DialBurst), rate.NewLimiter(ipv6BytesPerSecond, ipv6AnswerBurstBytes)},
		callers: map[netip.Addr]*caller{}, holders: map[net.Conn]holder{}, held: map[plan.ViewerID][]net.Conn{},
		playlists: map[plan.ViewerID]*rate.Limiter{}, sides: map[plan.ViewerID]*rate.Limiter{},
		visits: rate.NewLimiter(rate.Limit(visitsPerSecond), visitsPerSecond), refusals: refusals,
	}
	a.expect(0)
	return a
}

// expect sizes the lobby and the common allowance for the pages of so many viewers.
func (a *admission) expect(viewers int) {
	links := max(1, viewers/usualViewers)
	size := func(limit *rate.Limiter, perSecond, burst int) {
		limit.SetLimit(rate.Limit(links * perSecond))
		limit.SetBurst(links * burst)
	}
	size(a.common.dials, commonDialsPerSecond, commonDialBurst)
	a.common.bytes.SetLimit(rate.Limit(links * commonBytesPerSecond)) // past its burst, an answer takes from the pages' allowance
	size(a.ipv6.dials, ipv6DialsPerSecond, ipv6DialBurst)
	size(a.ipv6.bytes, ipv6BytesPerSecond, ipv6AnswerBurstBytes)
	a.places.Store(int64(max(leastLobby, lobbyPerViewer*viewers)))
}

// enter puts a new connection in the lobby, or returns nil if its address dials too often. A full lobby makes room
// at the cost of the address that has the most of it.
func (a *admission) enter(from netip.Addr, conn net.Conn) *caller {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sweep()
	c := a.callers[from]
	if c == nil {
		c = &caller{allowance: allowance{rate.NewLimiter(dialsPerSecond, dialBurst), rate.NewLimiter(answerBytesPerSecond, answerBurstBytes)}}
		c.tickets = rate.NewLimiter(rate.Every(deviceTicketEvery), deviceTickets)
		c.ipv6, c.pageTurn, c.pictureTurn = from.Unmap().Is6(), newTurn(), newTurn()
	}
	if own := c.dials.Allow() && (!c.ipv6 || a.ipv6.dials.Allow()); !own && !a.common.dials.Allow() {
		a.refuse(refusedDial)
		return nil
	}
	a.callers[from] = c
	if a.lobby.Len() >= int(a.places.Load()) {
		surplus := a.lobby.Surplus()
		a.refuse(refusedPlace)
		_ = surplus.Close()
		a.lobby.Leave(surplus)
	}
	a.lobby.Take(c, conn)
	return c
}

// sweep forgets the addresses that are as good as new.
func (a *admission) sweep() {
	if time.Since(a.swept) < sweepEvery {
		return
	}
	a.swept = time.Now()
	unused := func(viewer plan.ViewerID, limit *rate.Limiter) bool { return a.held[viewer] == nil && full(limit) }
	maps.DeleteFunc(a.playlists, unused)
	maps.DeleteFunc(a.sides, unused)
	for address, c := range a.callers {
		if len(a.lobby.Of(c))+c.ticketed == 0 && full(c.dials) && full(c.bytes) && full(c.tickets) && c.pagesPaidAt.Load() <= a.swept.UnixNano() {
			delete(a.callers, address)
		}
	}
}

func full(limit *rate.Limiter) bool { return limit.Tokens() >= float64(limit.Burst()) }

// leave forgets a connection: it has closed, or become a path.
func (a *admission) leave(c *caller, conn net.Conn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.remove(c, conn)
}

// remove tells whether it knew the connection. It needs the lock.
func (a *admission) remove(c *caller, conn net.Conn) bool {
	if a.lobby.Leave(conn) {
		return true
	}
	h, ok := a.holders[conn]
	if ok {
		c.ticketed--
		delete(a.holders, conn)
		a.held[h.viewer] = slices.DeleteFunc(a.held[h.viewer], func(other net.Conn) bool { return other == conn })
		if len(a.held[h.viewer]) == 0 {
			delete(a.held, h.viewer)
		}
	}
	return ok
}

// admit counts an HLS connection against the viewer whose ticket it has just shown, and no longer against the lobby.
// From then on only that viewer's other connections can push it out. It returns the viewer's allowance for playlists.
func (a *admission) admit(c *caller, conn net.Conn, viewer plan.ViewerID) *rate.Limiter {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.playlists[viewer] == nil {
		a.playlists[viewer] = rate.NewLimiter(playlistBytesPerSecond, playlistBurstBytes)
	}
	if !a.remove(c, conn) { // it has been closed
		return nil
	}
	if held := a.held[viewer]; len(held) == maxHLSPerViewer {
		_ = held[0].Close()
		a.remove(a.holders[held[0]].caller, held[0])
	}
	c.ticketed++
	a.holders[conn], a.held[viewer] = holder{c, viewer}, append(a.held[viewer], conn)
	return a.playlists[viewer]
}

// spend takes an answer's bytes from a viewer's allowance, if there is one and it has them now.
func (a *admission) spend(playlists *rate.Limiter, bytes int) bool {
	if playlists == nil || !playlists.AllowN(time.Now(), max(bytes, leastAnswerBytes)) {
		return false
	}
	a.unpaced.Add(int64(pathrate.Cost(bytes)))
	return true
}

// awaitSides takes an answer's bytes from a viewer's allowance for side tracks. That covers the playlists of a sound and of captions, and half as much
// again as a track of some rate, so that a player can fill its buffer.
func (a *admission) awaitSides(ctx context.Context, viewer plan.ViewerID, track plan.Kbps, bytes int) error {
	a.mu.Lock()
	if a.sides[viewer] == nil {
		a.sides[viewer] = rate.NewLimiter(playlistBytesPerSecond, sideBurstBytes)
	}
	limit := a.sides[viewer]
	a.mu.Unlock()
	limit.SetLimit(rate.Limit(2*playlistBytesPerSecond + track.Bytes(time.Second)*3/2))
	for left := max(bytes, leastAnswerBytes); left > 0; left -= sideBurstBytes {
		if err := limit.WaitN(ctx, min(left, sideBurstBytes)); err != nil {
			return err
		}
	}
	a.unpaced.Add(int64(pathrate.Cost(bytes)))
	return nil
}

// refund gives back a dial that has brought a new viewer, so that any number of phones can come through one router.
func (a *admission) refund() { a.common.dials.AllowN(time.Now(), -1) }

// redial gives back a dial at the cost of a viewer's allowance, if that can spare it. ffmpeg connects anew for each segment that is redirected.
func (a *admission) redial(playlists *rate.Limiter) {
	if playlists != nil && playlists.AllowN(time.Now(), playlistBytesPerSecond) {
		a.refund()
	}
}

// visit gives back the dial of a connection that has asked for a page or a list, while the link has time for more handshakes.
func (a *admission) visit() {
	if !a.overloaded.Load() && a.visits.Allow() {
		a.refund()
	}
}

// awaitTurn waits until some bytes may be sent on a connection that has had so many before.
func (a *admission) awaitTurn(c *caller, before uint64, bytes int) error {
	if before+uint64(bytes) > handshakeBytes {
		wait, ok := a.reserve(c, bytes, longestAnswerWait)
		if !ok {
			a.refuse(refusedBytes)
			return errGreedy
		}
		time.Sleep(wait)
	}
	a.unpaced.Add(int64(pathrate.Cost(bytes)))
	return nil
}

// allowNow takes some bytes from an address's allowance if they need not wait.
func (a *admission) allowNow(c *caller, bytes int) bool {
	_, ok := a.reserve(c, bytes, 0)
	if ok {
		a.unpaced.Add(int64(pathrate.Cost(bytes)))
	}
	return ok
}

// reserve takes some bytes from an address's allowance or the common one, unless they would have to wait for longer than patience.
func (a *admission) reserve(c *caller, bytes int, patience time.Duration) (wait time.Duration, ok bool) {
	a.mu.Lock() // a reservation is given back in full only if none was made after it
	defer a.mu.Unlock()
	now, counted := time.Now(), max(bytes, leastAnswerBytes)
	sooner, later := c.bytes.ReserveN(now, counted), a.common.bytes.ReserveN(now, counted)
	if later.DelayFrom(now) < sooner.DelayFrom(now) {
		sooner, later = later, sooner
	}
	later.CancelAt(now)
	taken := []*rate.Reservation{sooner}
	if c.ipv6 {
		taken = append(taken, a.ipv6.bytes.ReserveN(now, counted))
	}
	if wait = max(sooner.DelayFrom(now), taken[len(taken)-1].DelayFrom(now)); wait <= patience {
		return wait, true
	}
	for _, reservation := range taken {
		reservation.CancelAt(now)
	}
	return 0, false
}
