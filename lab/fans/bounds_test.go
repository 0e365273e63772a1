package fans

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// A camera drops more often than a take has dates, within one long window, while each origin misses some of the drops.
// Whatever can then be cut or sought must have been filmed when its dates say.
func TestNightManyDrops(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2, ladder: plan.Ladder{200}, window: 180})
	over := n.trouble("main")
	together(func() {
		for range media.MaxDates + 8 {
			n.main.drops <- 0.2 + 0.4*n.rng.Float64()
			n.wait(2.9)
		}
	}, func() {
		n.wait(10)
		n.fail("pause", "o0", 12)
		n.wait(28)
		n.fail("kill", "o1", 8)
	})
	over()
	n.wait(5)
	n.cutOverManyDrops()
	for round, away := range []string{"", "o0", "o1"} {
		if away != "" {
			n.kill(away)
			n.wait(2)
		}
		n.judgeOldestSeek()
		oldest := n.cutAllOver(fmt.Sprint("play-", round))
		if n.note("with %q away, the oldest footage that could be cut was %.1f s old", away, oldest); oldest < 35 {
			n.breach("P124", "with %q away, nothing over %.1f s old could be cut, though the newest dates cover more", away, oldest)
		}
		if away != "" {
			n.start(away)
			n.wait(6)
		}
	}
	n.end()
}

// judgeOldestSeek has a fan seek to before the window, and holds the first picture against the camera's dates.
func (n *night) judgeOldestSeek() {
	p := n.phone("L0", "L1")
	feeds, err := n.feeds(p.web, "L0")
	rig.Must(n.t, err)
	camera := anglesOf(feeds)[0][0]
	p.seek("main", viewer.Cue{Take: camera.take}, 0)
	n.wait(2)
	p.tap("")
	parts := p.history()[0].parts
	if len(parts) == 0 {
		n.breach("P124", "a seek to before the window showed nothing by %.2f s", n.now())
		return
	}
	n.judgeDate("a seek", camera.dates.FilmedAt(media.Position(0).Until(parts[0].Position())), parts[0].source)
}

// cutAllOver asks for a replay of every few seconds of the night, and tells the age of the oldest that it got.
func (n *night) cutAllOver(prefix string) (oldest float64) {
	for at, end := 2, n.now()-6; float64(at) < end; at += 4 {
		var replay ingest.Replay
		from := media.InstantOf(n.zero.Add(time.Duration(at) * time.Second))
		if n.operate(func(c *ingest.Client) (err error) {
			replay, err = c.Cut(n.ctx, ingest.Cut{Name: fmt.Sprint(prefix, "-", at), Feed: "main", From: from, To: from.Add(3 * time.Second)})
			return err
		}) != nil {
			continue
		}
		var source fansSource
		n.within(2, "P124", replay.Name+" plays", func() bool {
			var err error
			source, _, err = fansSourceOf([]byte(n.fetchReplay("L0", replay.Name)))
			return err == nil
		})
		n.judgeDate(replay.Name, replay.From, source)
		oldest = max(oldest, n.now()-n.filmedAt(source))
	}
	return oldest
}

// cutOverManyDrops asks for ever longer replays. Each may be refused, but one that is cut must have the right date for every segment.
func (n *night) cutOverManyDrops() {
	for seconds := 20; seconds < 70; seconds += 24 {
		name := fmt.Sprint("long-", seconds)
		err := n.cutReplay("main", name, seconds)
		if n.note("a cut of %d s: %v", seconds, err); err != nil {
			continue
		}
		n.wait(0.5)
		_, ticket, from := n.newFan()
		feeds, err := n.feeds(n.web(from), "L0")
		rig.Must(n.t, err)
		replay := feeds[slices.IndexFunc(feeds, func(f discovery.Feed) bool { return f.Name == name })]
		for seq, web := 0, n.web(from); seq < replay.Length; seq++ {
			status, video, _ := fansGet(n.ctx, web, fmt.Sprintf("%s/hls/%s/%s/0/%d.m4s", n.url("L0"), ticket, name, seq))
			if status != http.StatusOK {
				n.breach("P140", "segment %d of %s is answered with %d", seq, name, status)
				continue
			}
			source, _, err := fansSourceOf([]byte(video))
			rig.Must(n.t, err)
			n.judgeDate(fmt.Sprint(name, ", segment ", seq), replay.Dates.FilmedAt(time.Duration(seq)*plan.SegmentTime), source)
		}
	}
}

func (n *night) judgeDate(of string, said media.Instant, s fansSource) {
	if off := n.time(time.UnixMilli(int64(said))) - n.filmedAt(s); math.Abs(off) > 0.05 {
		n.breach("P124", "%s begins with a picture of %.2f s, which is misdated by %.3f s", of, n.filmedAt(s), off)
	}
}

func newChallenge(stamp float64) *proto.Challenge {
	return &proto.Challenge{Stamp: time.Duration(stamp * float64(time.Second)), Nonce: []byte(rand.Text())[:media.NonceBytes]}
}

// floodOrigin sends an origin 2,000 challenges a second with a link's keys, and counts the answers.
func (n *night) floodOrigin(link string, origin int, seconds float64) {
	ctx, stop := context.WithTimeout(n.ctx, time.Duration(seconds*float64(time.Second)))
	defer stop()
	var answers, connections atomic.Int64
	peer := relay.Peer{Address: n.venue.Origins[origin].Address, TLS: n.keysOf(link).ClientTLS(trust.Origin), Lost: func() {}}
	peer.Connected = func(up *relay.Conn) func(proto.Message) error {
		connection := connections.Add(1)
		n.work.Go(func() {
			for n.wait(0.01) && ctx.Err() == nil && connections.Load() == connection {
				for range 20 {
					up.Send(newChallenge(n.now()))
				}
			}
		})
		return func(m proto.Message) error {
			if _, is := m.(*proto.Attestation); is {
				answers.Add(1)
			}
			return nil
		}
	}
	peer.Run(ctx)
	got, most := answers.Load(), 20*(connections.Load()+int64(seconds))
	if n.note("o%d signed %d challenges on %d connections in %v s", origin, got, connections.Load(), seconds); got > most || got == 0 {
		n.breach("P125", "o%d signed %d challenges, and may sign %d", origin, got, most)
	}
}

// floodLink sends as many challenges on one path as a link lets a viewer send messages, and counts those that are answered.
func (n *night) floodLink(link string, seconds float64) {
	_, ticket, _ := n.newFan()
	l, _ := n.venue.Link(link)
	ws, answered := n.greet(link, &proto.Hello{Version: proto.PhoneVersion, Ticket: proto.Shown(ticket, plan.EdgeID(l.ID))}), map[string]bool{}
	together(func() {
		defer ws.Close()
		for end := n.now() + seconds; n.wait(0.08) && n.now() < end; {
			_ = ws.WriteMessage(websocket.BinaryMessage, proto.Append(nil, newChallenge(n.now())))
		}
	}, func() {
		for _, frame, err := ws.ReadMessage(); err == nil; _, frame, err = ws.ReadMessage() {
			_ = proto.Each(frame, func(m proto.Message) error {
				if a, is := m.(*proto.Attestation); is {
					answered[string(a.Challenge.Nonce)] = true
				}
				return nil
			})
		}
	})
	if n.note("%s took %d challenges of one path in %v s", link, len(answered), seconds); len(answered) > 4+2*int(seconds) || len(answered) == 0 {
		n.breach("P125", "%s took %d challenges of one path in %v s", link, len(answered), seconds)
	}
}

// L0 is stolen, and floods both origins with challenges, as phones do the other links. Fans who reach L0 need an answer for each tap.
func TestNightChallengeFloods(t *testing.T) {
	n, tappers := tapsNight(t)
	const seconds = 24
	over := n.trouble("L0")
	n.kill("L0")
	all := []func(){func() { n.floodOrigin("L0", 0, seconds) }, func() { n.floodOrigin("L0", 1, seconds) }, func() {
		for _, origin := range []string{"", "kill"} {
			together(func() { n.fail(origin, "o1", 10) }, func() {
				tapped := n.tapAll(tappers, "main", 3)
				n.wait(5)
				n.judgeTaps("P125", fmt.Sprintf("floods, %q o1", origin), tapped, 0, 1)
				idle(tapped, 4)
			})
		}
	}}
	for i := range 8 {
		all = append(all, func() { n.floodLink(n.names('L')[1+i%2], seconds) })
	}
	together(all...)
	n.start("L0")
	over()
	idle(tappers, len(tappers))
	n.end()
}

// overhear stands between a link and a controller or an origin, for the connections that the link makes from now on, and shows what the link says.
func (h *fansHall) overhear(link, other string, hear func(proto.Message)) {
	role := map[byte]trust.Role{'c': trust.Controller, 'o': trust.Origin}[other[0]]
	h.intercept(link, other, role, func(front, back net.Conn) {
		go func() { _, _ = io.Copy(front, back); front.Close() }()
		in := bufio.NewReader(io.TeeReader(front, back))
		if role == trust.Origin {
			_, _ = http.ReadRequest(in)
		}
		for {
			frame, err := proto.ReadFramed(in, nil, proto.MaxControlFrame)
			if err != nil {
				return
			}
			_ = proto.Each(frame, func(m proto.Message) error { hear(m); return nil })
		}
	})
}

// A link that runs only once in 100 ms is cut from the leader, and must tell a standby. Its machine then goes on waking it a little late.
func TestNightStarvedLink(t *testing.T) {
	n := smallNight(t, fansSetup{})
	var told atomic.Int64
	for _, controller := range n.names('c') {
		n.overhear("L0", controller, func(m proto.Message) {
			if b, is := m.(*proto.Batch); is && b.Starved {
				told.Add(1)
			}
		})
	}
	n.fail("kill", "L0", 0.3) // so that it dials again
	n.wait(8)
	over, phase := n.trouble("L0"), n.rng.Float64()
	together(func() { n.fail("starve", "L0", 20) }, func() {
		n.within(3, "P126", "L0 is overloaded", n.overloaded("L0", 1))
		n.wait(5 + phase)
		before := told.Load()
		defer n.cut([]string{"L0"}, []string{n.leader()})()
		n.within(1.6, "P126", "L0 has told a standby of the lost leader", func() bool { return told.Load() > before })
		n.wait(5)
	})
	n.recoverLate("P126", 15)
	over()
	n.end()
}

func (h *fansHall) overloaded(link string, want int) func() bool {
	return func() bool {
		text, _ := h.Ops(link, "/metrics")
		return strings.Contains(text, fmt.Sprintf("\nkestrel_link_overloaded %d\n", want))
	}
}

// recoverLate has L0's machine wake it a little late for so many seconds, in the first five of which its overload must end.
func (n *night) recoverLate(promise string, seconds float64) {
	together(func() {
		for end := n.now() + seconds; n.now() < end && n.wait(0.002); n.signal(syscall.SIGCONT, "L0") {
			n.signal(syscall.SIGSTOP, "L0")
			n.wait(0.024)
		}
	}, func() { n.within(5, promise, "L0 is no longer overloaded", n.overloaded("L0", 0)) })
}

// A link on a late machine is overloaded four times, each within 30 s of the last.
func TestNightRepeatedOverloads(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	over := n.trouble("L0")
	for range 4 {
		together(func() { n.fail("starve", "L0", 4) }, func() { n.within(3, "P143", "L0 is overloaded", n.overloaded("L0", 1)) })
		n.recoverLate("P143", 21+2*n.rng.Float64())
	}
	over()
	n.end()
}

// Each fan of a fast link watches a replay of its own at the top rung, so the link is in the middle of more than the usual cache holds.
func TestNightManyFeeds(t *testing.T) {
	nightly(t)
	const fans, seconds = 36, 14
	h := fansOpen(t, fansSetup{links: 1, linkKbps: 800_000, ladder: plan.Ladder{800, 12_000}})
	var first sync.Map // by segment: when the link first asked for it
	var fetches, again atomic.Int64
	for _, origin := range h.names('o') {
		h.overhear("L0", origin, func(m proto.Message) {
			if f, is := m.(*proto.Fetch); is && f.From == 0 {
				// Within half a second it may only be turning from one origin to the other.
				if at, _ := first.LoadOrStore(f.Ref, h.now()); h.now() > at.(float64)+0.5 {
					again.Add(1)
				}
				fetches.Add(1)
			}
		})
	}
	h.kill("L0") // so that it dials again
	h.start("L0")
	camera := h.film("main")
	h.until(seconds + 4)
	camera.stop()
	for i := range fans {
		rig.Must(t, h.cutReplay("main", fmt.Sprint("play-", i), seconds))
	}
	h.wait(3)
	var crowd []*fansPhone
	for i := range fans {
		crowd = append(crowd, h.phone("L0"))
		crowd[i].tap(fmt.Sprint("play-", i))
	}
	h.wait(seconds + 4)
	top := 0
	for _, p := range crowd {
		top += p.rungsSince(0)[1]
	}
	h.note("%d of %d fetches were repeats, %d segments were of the top rung, and the link took %d MB", again.Load(), fetches.Load(), top, h.PeakMB("L0"))
	if again.Load() > 0 || h.PeakMB("L0") > 512 || top < 2*fans || fetches.Load() < int64(top) {
		h.breach("P127", "the link fetched segments again, took too much memory, or gave too few of the top rung for that to show")
	}
	h.judge()
}
