package fans

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// steal puts a thief before a link, for the phones that open from now on. He sees, and may alter, each greeting and all that the link sends.
func (h *fansHall) steal(link string, alter func(proto.Message)) {
	greet := func(offered []string) []string {
		_ = proto.Each(proto.Greeting(offered), func(m proto.Message) error { alter(m); return nil })
		return offered
	}
	h.detours[link] = h.interceptPhones(link, greet, func(front, back *websocket.Conn) {
		go func() {
			defer back.Close()
			for _, frame, err := front.ReadMessage(); err == nil; _, frame, err = front.ReadMessage() {
				_ = back.WriteMessage(websocket.BinaryMessage, frame)
			}
		}()
		for _, frame, err := back.ReadMessage(); err == nil; _, frame, err = back.ReadMessage() {
			var altered []byte
			_ = proto.Each(frame, func(m proto.Message) error { alter(m); altered = proto.Append(altered, m); return nil })
			_ = front.WriteMessage(websocket.BinaryMessage, altered)
		}
	})
}

// letsIn tells whether a link takes a token, on a path or from a stock player.
func (h *fansHall) letsIn(link, token string) bool {
	ws := h.greet(link, &proto.Hello{Version: proto.PhoneVersion, Ticket: token}, &proto.Subscription{Feed: "main"})
	defer ws.Close()
	_ = ws.SetReadDeadline(time.Now().Add(2 * time.Second))
	_, _, err := ws.ReadMessage()
	web := h.web(nil)
	defer web.CloseIdleConnections()
	status, _, _ := fansGet(h.ctx, web, h.url(link)+"/hls/"+token+"/main/0/index.m3u8")
	closed := new(websocket.CloseError)
	return !errors.As(err, &closed) || closed.Code != websocket.ClosePolicyViolation || status == http.StatusOK
}

// The thief of L0 keeps what phones show him, and then serves them nothing. He tries it at their other link in every form, while that restarts too.
func TestNightStolenTickets(t *testing.T) {
	n := smallNight(t, fansSetup{})
	var shown sync.Map
	n.steal("L0", func(m proto.Message) {
		if hello, is := m.(*proto.Hello); is {
			shown.Store(hello.Ticket, true)
		}
	})
	for range 4 {
		n.phone("L0", "L1").tap("main")
	}
	n.wait(4)
	_, own, _ := n.newFan()
	_, ownToken := proto.SplitTicket(own)
	_, ownKey := proto.SplitToken(ownToken)
	var tries []string
	for ticket := range shown.Range {
		if !n.letsIn("L0", ticket.(string)) {
			t.Fatal("what the thief has kept is not good even at his own link")
		}
		_, token := proto.SplitTicket(ticket.(string))
		jwt, _ := proto.SplitToken(token)
		tries = append(tries, ticket.(string), token, jwt, "~"+jwt, jwt+".", jwt+"."+ownKey, proto.Shown("~"+token, 1), proto.Shown("~"+jwt+"."+ownKey, 1))
	}
	over, count := n.trouble("L0"), 0
	n.kill("L0")
	for range 2 {
		for end := n.now() + 14; n.now() < end; n.wait(0.1) {
			if count++; n.letsIn("L1", tries[count%len(tries)]) {
				n.breach("P136", "at %.2f s L1 did not refuse form %d of what L0 was shown", n.now(), count%8)
			}
		}
		n.fail("kill", "L1", 0.3)
		n.AwaitReady("L1")
	}
	n.note("L1 was tried %d times, with %d tokens", count, len(tries))
	n.start("L0")
	over()
	n.end()
}

// Replays expire under their fans: in a calm hall, beside a link that hears nothing and goes on serving them, and just before the origins go.
// Then a thief shows expiries, from a time that the origins have lost, of a replay that they hold.
func TestNightExpiries(t *testing.T) {
	n := smallNight(t, fansSetup{ladder: plan.Ladder{200}, window: 60, maxReplays: 2})
	n.until(46)
	for round, how := range []string{"calm", "deaf", "kill", "pause"} {
		name, mend := fmt.Sprint("old-", round), func() {}
		rig.Must(t, n.cutReplay("main", name, 44))
		n.wait(0.5)
		if how != "calm" {
			n.keepCached(name, "L0")
		}
		fans := []*fansPhone{n.phone("L0", "L1"), n.phone("L2", "L0"), n.phone("L2", "L3")}
		for _, p := range fans {
			p.tap(name)
		}
		n.wait(2 + n.rng.Float64())
		over := n.trouble("L0")
		if how != "calm" {
			mend = n.cut([]string{"L0"}, slices.Concat(n.names('o'), n.names('L')))
		}
		away := how == "kill" || how == "pause"
		for _, p := range fans[:map[bool]int{true: len(fans)}[away]] { // so that they hear of it only when no origin can attest it
			p.mu.Lock()
			p.freeze = 3
			p.mu.Unlock()
		}
		n.wait(map[bool]float64{true: 2}[away])
		n.trouble("withdrawal of " + name)
		for i := range 2 {
			rig.Must(t, n.cutReplay("main", fmt.Sprint("new-", round, "-", i), 2))
		}
		if away {
			n.wait(0.2)
			n.failAll(how, 'o', 5)
			n.AwaitReady(n.names('o')...)
		}
		n.within(4, "P134", fmt.Sprintf("the viewings of %s have ended (%s)", name, how), func() bool {
			return !slices.ContainsFunc(fans, func(p *fansPhone) bool { return !p.Status().Ended })
		})
		mend()
		over()
		idle(fans, 0)
		if n.wait(5); how == "kill" {
			n.wait(42) // for the window to fill again
		}
	}
	n.showOldExpiries()
	n.end()
}

func (n *night) showOldExpiries() {
	rig.Must(n.t, n.cutReplay("main", "held", 30))
	n.wait(0.5)
	feeds, err := n.feeds(n.web(nil), "L1")
	rig.Must(n.t, err)
	groups := anglesOf(feeds)
	id := media.ID{Feed: "held", Take: groups[slices.IndexFunc(groups, func(g []angle) bool { return g[0].name == "held" })][0].take}
	var lies atomic.Int64
	key, from := n.keysOf("o0").ManifestKey(), n.now()
	n.steal("L0", func(m proto.Message) {
		if status, is := m.(*proto.Status); is && n.now() > from+3 {
			expiry := media.Statement{ID: id, Kind: media.Replay, Removal: media.Expired, AsOf: media.InstantOf(time.Now()).Add(time.Duration(lies.Add(1)) * time.Minute)}
			status.Statements = [][]byte{expiry.Sign(key)}
		}
	})
	fans := []*fansPhone{n.phone("L0", "L1"), n.phone("L2", "L0"), n.phone("L0", "L3")}
	for _, p := range fans {
		p.tap("held")
		n.wait(2)
	}
	together(func() { n.fail("kill", "L1", 5) }, func() { n.wait(4); n.fail("kill", "o0", 5) })
	n.within(35, "P134", "all have played the whole of a replay that is held", func() bool {
		return !slices.ContainsFunc(fans, func(p *fansPhone) bool { return len(p.history()[0].parts) < 15*media.Parts })
	})
	n.note("the thief showed %d expiries", lies.Load())
}
