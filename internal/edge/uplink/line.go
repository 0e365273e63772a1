package uplink

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/edge"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/backhaul"
	"github.com/kestrel-fabric/kestrel/internal/net/rawsock"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	// dialTime is short because the kernel repeats a lost SYN only after a second.
	dialTime      = 400 * time.Millisecond
	handshakeTime = 3 * time.Second
	redialAfter   = 100 * time.Millisecond
)

// lines is one line for each controller of the venue, by address.
type lines struct {
	uplink  *uplink
	open    map[string]*line
	running sync.WaitGroup
}

// follow opens and closes lines to match the venue file, which may be reloaded.
func (ls *lines) follow(ctx context.Context) {
	controllers := ls.uplink.node.Venue().Controllers
	for _, c := range controllers {
		if ls.open[c.Address] == nil {
			ctx, stop := context.WithCancel(ctx)
			l := &line{uplink: ls.uplink, address: c.Address, batches: make(chan batch, 2), stop: stop}
			ls.open[c.Address] = l
			ls.running.Go(func() { l.run(ctx) })
		}
	}
	for address, l := range ls.open {
		if !slices.ContainsFunc(controllers, func(c venue.Controller) bool { return c.Address == address }) {
			l.stop()
			delete(ls.open, address)
		}
	}
}

// batch is one slot's news. The frame is the same for every controller, and each is sent what it lacks of the roster.
type batch struct {
	frame   []byte
	rosters edge.Rosters
	// The census's frame, unless that is nil, follows at censusAt with the later rosters.
	census   func() []byte
	later    edge.Rosters
	censusAt time.Time
}

// send never waits: a controller that is behind misses the batch.
func (ls *lines) send(b batch) {
	for _, l := range ls.open {
		select {
		case l.batches <- b:
		default:
		}
	}
}

func (ls *lines) close() {
	for _, l := range ls.open {
		l.stop()
	}
	ls.running.Wait()
}

// line keeps a connection to one controller.
type line struct {
	uplink  *uplink
	address string
	batches chan batch
	stop    context.CancelFunc
	spoke   bool // the controller has, since it was last dialled
}

func (l *line) run(ctx context.Context) {
	for told := false; ctx.Err() == nil; {
		conn, err := l.dial(ctx)
		if l.spoke = false; err == nil {
			err, told = l.talk(ctx, conn), false
		}
		if !l.spoke {
			l.uplink.briefing.note(time.Now(), l.address, false)
		}
		if !told && ctx.Err() == nil {
			slog.Info("no connection to a controller", "address", l.address, "error", err)
			told = true
		}
		sleep.For(ctx, redialAfter+rand.N(redialAfter))
	}
}

func (l *line) dial(ctx context.Context) (*tls.Conn, error) {
	socket, err := (&net.Dialer{Timeout: dialTime}).DialContext(ctx, "tcp", l.address)
	if err != nil {
		return nil, err
	}
	backhaul.Tune(socket)
	ctx, cancel := context.WithTimeout(ctx, handshakeTime)
	defer cancel()
	conn := tls.Client(rawsock.Over(socket), l.uplink.node.Keys.ClientTLS(trust.Controller))
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

func (l *line) talk(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	// Closing the socket, not the TLS on it, never waits for a controller that has stopped reading.
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	writer.Go(func() {
		defer cancel()
		l.write(ctx, conn)
	})
	conn.SetReadDeadline(time.Now().Add(proto.ControlSilence))
	last := &proto.Orders{} // whether the fence passed them or not
	return proto.ReadControl(conn, func(m proto.Message) (err error) {
		if change, ok := m.(*proto.Change); ok {
			if last, err = change.Apply(last); err != nil {
				return err
			}
			m = last
		}
		l.uplink.receive(m)
		if _, isList := m.(*proto.Revocations); isList || !l.spoke {
			l.spoke = true
			l.uplink.briefing.note(time.Now(), l.address, isList)
		}
		return conn.SetReadDeadline(time.Now().Add(proto.ControlSilence))
	})
}

func (l *line) write(ctx context.Context, conn *tls.Conn) {
	for len(l.batches) > 0 { // these waited while the line was down
		<-l.batches
	}
	var told edge.Told
	var last batch
	var censusDue <-chan time.Time
	withRosters := func(part, other edge.Rosters, frame []byte) []byte {
		if changes := told.Tell(part, other); changes != nil {
			return append(proto.AppendFramed(nil, changes), frame...)
		}
		return frame
	}
	goodbyesTold := 0
	for frame := proto.AppendFramed(nil, l.uplink.join()); ; {
		if _, err := conn.Write(frame); err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-censusDue:
			frame, censusDue = withRosters(last.later, last.rosters, last.census()), nil
		case b := <-l.batches:
			if frame = nil; censusDue != nil { // the edge is falling into step with a new leader
				frame = slices.Clip(withRosters(last.later, last.rosters, last.census()))
			}
			if news, count := l.uplink.goodbyes.Since(goodbyesTold); news != nil {
				frame, goodbyesTold = proto.AppendFramed(frame, news), count
			}
			if frame, last, censusDue = append(frame, withRosters(b.rosters, b.later, b.frame)...), b, nil; b.census != nil {
				censusDue = time.After(time.Until(b.censusAt))
			}
		}
	}
}
