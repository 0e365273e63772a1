package hostile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	overdue = -time.Hour
	// endless is a signal that has the link fill the path's queue, so that its bytes are late as if the wire had sagged.
	endless plan.Kbps = 900_000
)

// lie takes all that it can get, with every deadline past. It keeps changing its false signal, so that the link
// forgets what it has measured.
func lie(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		watch := proto.Watch{Viewing: l.viewing, Feed: l.feed()}
		l.every(ctx, plan.Slot, func() []proto.Message {
			watch.SignalKbps = endless + rand.N(endless/10)
			return []proto.Message{&watch, l.request(overdue), l.modest(overdue)}
		})
	})
}

// ambush saves up its entitlement, and spends it at the same instant as all the others of its kind. Each time they
// claim another deadline, from long past to just believable.
func ambush(ctx context.Context, t target) {
	const period = 8 * time.Second
	dues := []time.Duration{overdue, 500 * time.Millisecond, time.Second}
	turn := func() int64 { return time.Now().UnixNano() / int64(period) }
	t.connect(ctx, t.path.SignalKbps, func(l *line) {
		go l.listen()
		last := turn()
		l.every(ctx, 20*time.Millisecond, func() []proto.Message {
			if turn() == last {
				return nil
			}
			last = turn()
			due := dues[last%int64(len(dues))]
			return []proto.Message{l.modest(due), l.modest(due), l.modest(due), l.modest(due)}
		})
	})
}

// flood sends 20,000 reports and requests a second, for as long as it is let.
func flood(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		l.every(ctx, 5*time.Millisecond, func() (messages []proto.Message) {
			for range 50 {
				messages = append(messages, l.report(), l.request(overdue))
			}
			return messages
		})
	})
}

// nag asks for the longest answers that hold no video: listings and manifests. Each time that it is thrown out it
// comes back a little slower, so it ends up just under whatever the limit is.
func nag(ctx context.Context, t target) {
	for period := 100 * time.Millisecond; ctx.Err() == nil; {
		t.connect(ctx, t.path.SignalKbps, func(l *line) {
			go l.listen()
			watch := &proto.Watch{Viewing: l.viewing, Feed: l.feed()}
			l.every(ctx, period, func() []proto.Message {
				manifest := l.modest(overdue)
				manifest.Pieces = 0
				return []proto.Message{watch, manifest, manifest, manifest}
			})
			period += period / 4
		})
		sleep.For(ctx, time.Second)
	}
}

// neverRead asks for much, and leaves it in the link's queue, its buffers and its kernel.
func neverRead(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		due := []time.Duration{overdue, time.Second}[rand.N(2)]
		l.every(ctx, plan.Slot, func() []proto.Message { return []proto.Message{l.request(due)} })
	})
}

// dawdle claims next to no signal. It acknowledges all that comes, so it is never thrown out, and its requests hold
// their places and their segments for minutes.
func dawdle(ctx context.Context, t target) {
	t.connect(ctx, 1, func(l *line) {
		go l.listen()
		asked := 0
		l.every(ctx, plan.Slot, func() []proto.Message {
			if asked++; asked%40 > 4 {
				return nil
			}
			return []proto.Message{l.request(overdue)}
		})
	})
}

// churn asks as it connects, asks again and hangs up, in the hope that each connection starts with a clean slate.
func churn(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		if l.say(l.report(), l.request(overdue), l.request(overdue), l.request(overdue), l.request(overdue)) {
			sleep.For(ctx, 30*time.Millisecond)
		}
	}, opening(1), opening(2), opening(3), opening(4))
}

// thrash asks for one piece of every rung of every feed, new, old and not yet filmed, so that the link fetches them whole.
func thrash(ctx context.Context, t target) {
	t.connect(ctx, t.path.SignalKbps, func(l *line) {
		go l.listen()
		l.every(ctx, 100*time.Millisecond, func() []proto.Message {
			if rand.N(10) == 0 {
				return []proto.Message{l.watch(t.path.SignalKbps), opening(1)}
			}
			r := l.request(time.Second)
			r.Pieces, r.Manifest, r.Rung = 1, false, r.Rung-min(rand.N(r.Rung+1), rand.N(r.Rung+1))
			if rand.N(2) == 0 {
				r.Seq = max(0, r.Seq+5-rand.N(30))
			}
			return []proto.Message{r}
		})
	})
}

// squat holds up to a thousand connections to a link, and shows no ticket on any.
func squat(ctx context.Context, t target) {
	var held atomic.Int32
	for sleep.For(ctx, 20*time.Millisecond) {
		if held.Load() < 1000 {
			held.Add(1)
			go func() {
				defer held.Add(-1)
				t.sit(ctx)
			}()
		}
	}
}

// sit makes one request, since a server keeps an idle connection far longer than a silent one, and waits.
func (t target) sit(ctx context.Context) {
	conn, err := t.dialTLS(ctx, "", "")
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if get(conn, "/nothing") == nil {
		_, _ = io.Copy(io.Discard, conn)
	}
}

// scrape fetches what needs no ticket, 200 times a second.
func scrape(ctx context.Context, t target) {
	conn, err := t.dialTLS(ctx, "", "")
	if err != nil {
		return
	}
	defer conn.Close()
	paths := []string{"/v1/venue", "/v1/feeds", "/main.js", "/hls/forged/feed/index.m3u8"}
	path, answers := paths[rand.N(len(paths))], bufio.NewReader(conn)
	for sleep.For(ctx, 5*time.Millisecond) && get(conn, path) == nil {
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, answer.Body)
		_ = answer.Body.Close()
	}
}

func get(conn net.Conn, path string) error {
	_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: link\r\n\r\n", path)
	return err
}
