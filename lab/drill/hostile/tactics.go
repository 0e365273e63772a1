package hostile

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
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
		l.every(ctx, plan.Slot, func() []proto.Message {
			l.signal = endless + rand.N(endless/10)
			return []proto.Message{l.subscribe(l.modest(overdue), l.greedy(overdue), l.modest(overdue), l.greedy(overdue))}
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
			return l.most(l.modest, dues[last%int64(len(dues))])
		})
	})
}

// flood sends 20,000 reports and subscriptions a second, for as long as it is let.
func flood(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		l.every(ctx, 5*time.Millisecond, func() (messages []proto.Message) {
			for range 50 {
				messages = append(messages, l.report(), l.subscribe(l.greedy(overdue)))
			}
			return messages
		})
	})
}

// nag asks for the most answers with the least video: a status for each tap, and every other slice of each part, which takes
// sixteen pieces and as many headers. Each time that it is thrown out it comes back a little slower, so it ends up just under
// whatever the limit is.
func nag(ctx context.Context, t target) {
	crumbs := func(due time.Duration) proto.Wish {
		w := whole(rand.N(2), 0, due)
		for i := range media.Parts {
			w.Slices[i] = media.AllSlices / 3
		}
		return w
	}
	for period := 100 * time.Millisecond; ctx.Err() == nil; {
		t.connect(ctx, t.path.SignalKbps, func(l *line) {
			go l.listen()
			l.every(ctx, period, func() []proto.Message {
				l.tap()
				return slices.Repeat(l.most(crumbs, overdue), 4)
			})
			period += period / 4
		})
		sleep.For(ctx, time.Second)
	}
}

// glean asks for every other slice of the parts after a replay's end. They have no video, and each piece has a signed header.
func glean(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		l.tapOn(scenario.ShortReplay)
		l.every(ctx, 200*time.Millisecond, func() []proto.Message { // with the reports, within the limit on a ticket's messages
			return slices.Repeat(l.most(func(due time.Duration) proto.Wish {
				w := proto.Wish{Plays: due}
				for i := 1; i < media.Parts; i++ {
					w.Slices[i] = media.AllSlices / 3
				}
				return w
			}, overdue), 2)
		})
	})
}

// idle claims to play at a quarter of the speed, at which a higher rung costs the plan less. It then takes that rung as fast
// as it can, from all over the feed's past.
func idle(ctx context.Context, t target) {
	t.connect(ctx, t.path.SignalKbps, func(l *line) {
		go l.listen()
		l.speed = plan.QuarterSpeed
		l.every(ctx, plan.Slot, func() []proto.Message {
			return l.most(func(due time.Duration) proto.Wish {
				w := l.modest(due)
				w.Seq = max(0, w.Seq-rand.N(10))
				return w
			}, time.Second)
		})
	})
}

// neverRead asks for much, and leaves it in the link's queue, its buffers and its kernel.
func neverRead(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		due := []time.Duration{overdue, time.Second}[rand.N(2)]
		l.every(ctx, plan.Slot, func() []proto.Message { return l.most(l.greedy, due) })
	})
}

// dawdle claims next to no signal. It acknowledges all that comes, so it is never thrown out, and its wishes hold
// their places and their segments for minutes.
func dawdle(ctx context.Context, t target) {
	t.connect(ctx, 1, func(l *line) {
		go l.listen()
		asked := 0
		l.every(ctx, plan.Slot, func() []proto.Message {
			if asked++; asked%40 != 1 {
				return nil
			}
			return l.most(l.greedy, overdue)
		})
	})
}

// churn asks as it connects, asks again and hangs up, in the hope that each connection starts with a clean slate.
func churn(ctx context.Context, t target) {
	t.connect(ctx, endless, func(l *line) {
		go l.listen()
		if l.say(append(l.most(l.greedy, overdue), l.report())...) {
			sleep.For(ctx, 30*time.Millisecond)
		}
	}, slices.Repeat([]proto.Wish{whole(0, 0, overdue)}, proto.MaxWishes)...) // the one rung that needs no plan
}

// thrash asks for one slice of every rung of every feed, new, old and not yet filmed, so that the link fetches them whole.
func thrash(ctx context.Context, t target) {
	t.connect(ctx, t.path.SignalKbps, func(l *line) {
		go l.listen()
		l.every(ctx, 100*time.Millisecond, func() []proto.Message {
			if rand.N(10) == 0 {
				l.tap()
				return []proto.Message{l.subscribe(whole(0, 0, overdue))}
			}
			return l.most(func(due time.Duration) proto.Wish {
				w := l.greedy(due)
				w.Slices, w.Rung = proto.PartSlices{1}, w.Rung-min(rand.N(w.Rung+1), rand.N(w.Rung+1))
				if rand.N(2) == 0 {
					w.Seq = max(0, w.Seq+5-rand.N(30))
				}
				return w
			}, time.Second)
		})
	})
}

// squat holds up to a thousand connections to a link, and shows no ticket on any.
func squat(ctx context.Context, t target) {
	t.crowd(ctx, request("/nothing")) // a server keeps an idle connection far longer than a silent one
}

// stuff is squat with requests that cost a link the most memory for their bytes: tiny fields in a header that has no end,
// the same in a query, and as many long ones as a link takes.
func stuff(ctx context.Context, t target) {
	fields := func(count int, end string) (text string) {
		for i := range int64(count) {
			text += strconv.FormatInt(i, 36) + end
		}
		return text
	}
	const begun = "GET / HTTP/1.1\r\nHost: link\r\n"
	t.crowd(ctx, begun+fields(4000, ":\n"), request("/v1/feeds?"+fields(4000, "&")), begun+fields(240, ":"+strings.Repeat("a", 60)+"\n"))
}

// crowd holds up to a thousand connections, and says one of some things on each.
func (t target) crowd(ctx context.Context, says ...string) {
	var held atomic.Int32
	for sleep.For(ctx, 20*time.Millisecond) {
		if held.Load() < 1000 {
			held.Add(1)
			go func() {
				defer held.Add(-1)
				t.sit(ctx, says[rand.N(len(says))])
			}()
		}
	}
}

// sit says one thing, and waits.
func (t target) sit(ctx context.Context, says string) {
	conn, err := t.dialTLS(ctx, "", "")
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := io.WriteString(conn, says); err == nil {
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
	_, err := io.WriteString(conn, request(path))
	return err
}

func request(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: link\r\n\r\n" }
