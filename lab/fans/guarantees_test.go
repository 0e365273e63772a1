package fans

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// smallNight has one camera, and eight fans who stay on it.
func smallNight(t *testing.T, s fansSetup) *night {
	nightly(t)
	n := &night{fansHall: fansOpen(t, s), rng: rand.New(rand.NewPCG(*seed, 8))}
	n.main = n.film("main")
	n.until(5)
	n.live = n.seat(8, "main")
	n.until(16)
	return n
}

// A crowd taps a replay at once, and wishes for seconds more than its one link can send. A fan who taps after them has the
// earliest deadline, and must not wait for all that.
func TestNightDeadlines(t *testing.T) {
	nightly(t)
	h := fansOpen(t, fansSetup{links: 1, linkKbps: 6000, ladder: plan.Ladder{200}})
	h.film("main")
	h.until(14)
	rig.Must(t, h.cutReplay("main", "goal", 12))
	var crowd []*fansPhone
	for range 22 {
		crowd = append(crowd, h.phone("L0"))
	}
	late := h.phone("L0")
	for round := range 8 {
		h.wait(3)
		for _, p := range crowd {
			p.tap("goal")
		}
		h.wait(1 + 0.2*float64(round))
		late.tap("goal")
		h.wait(4)
		first, behind := late.history()[2*round], 0
		start := first.waits()[0]
		for _, p := range crowd {
			for _, part := range p.history()[2*round].parts {
				if part.requested < start.from && part.came > start.to {
					behind++
				}
			}
		}
		longest, who := fansLongestStall(crowd, start.from, h.now())
		h.note("the late fan waited %.2f s, and overtook %d parts. The crowd's longest stall was %.2f s", start.to-start.from, behind, longest)
		if behind < len(crowd) || start.to-start.from > 0.3 || longest > 1 {
			h.breach("P85", "a tap at %.2f s played at %.2f s, and overtook %d parts; the crowd's longest stall: %s", start.from, start.to, behind, who)
		}
		for _, p := range append(crowd, late) {
			p.tap("")
		}
	}
	h.verdict()
}

// callConsole makes one request of a controller's API, and follows no redirect.
func (h *fansHall) callConsole(controller, method, path, body string) (status int, text string) {
	config := h.keysOf(node.OperatorFolder).ClientTLS(trust.Controller)
	config.ServerName = operator.ServerName
	c, _ := h.venue.Controller(controller)
	request, _ := http.NewRequestWithContext(h.ctx, method, "https://"+c.Console+"/api/v1"+path, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

// With one controller dead, the others' processes are killed, singly and together, between wishes to drain. Each wish is sent
// again after the next, as a call that was delayed would be.
func TestNightProvenDisks(t *testing.T) {
	n, path := smallNight(t, fansSetup{}), "/links/L3/drain"
	n.trouble("controllers")
	absent := n.leader()
	rest := slices.DeleteFunc(n.names('c'), func(name string) bool { return name == absent })
	n.kill(absent)
	var stale []string
	for round, victims := range [][]string{rest[:1], rest, rest[1:], rest, rest} {
		var wish operator.Drain
		n.within(15, "P97", "the drain can be read", func() bool {
			status, text := n.callConsole(rest[round%2], http.MethodGet, path, "")
			return status == http.StatusOK && json.Unmarshal([]byte(text), &wish) == nil
		})
		if wish.Drain != (round%2 == 1) {
			n.breach("P17", "in round %d the wish is %+v", round, wish)
		}
		if status, text := n.callConsole(rest[0], http.MethodPut, path, `{"drain": true}`); status != http.StatusTemporaryRedirect {
			n.breach("P98", "a wish with no version is answered %d: %s", status, text)
		}
		wish.Drain = !wish.Drain
		body, _ := json.Marshal(wish)
		if status, text := n.callConsole(rest[1], http.MethodPut, path, string(body)); status != http.StatusNoContent {
			n.breach("P98", "%s is answered %d: %s", body, status, text)
		}
		for _, old := range stale {
			if status, text := n.callConsole(rest[0], http.MethodPut, path, old); status != http.StatusConflict {
				n.breach("P98", "%s, sent again, is answered %d: %s", old, status, text)
			}
		}
		stale = append(stale, string(body))
		n.kill(victims...)
		if len(victims) == 1 {
			if _, text := n.callConsole(rest[1-slices.Index(rest, victims[0])], http.MethodGet, "/status", ""); strings.Contains(text, `"drain"`) {
				n.breach("P98", "one controller of three tells of drains: %s", text)
			}
		}
		n.wait(float64(round))
		n.start(victims...)
		n.within(15, "P97", fmt.Sprint("plans have resumed after the kill of ", victims), n.ready(append([]string{"L0"}, rest...)...))
	}
	n.judgeControl(n.records("c", "plan"))
	n.verdict()
}

// keepCached has stock players fetch a replay's lowest rung again and again, since a link drops what nobody has used for some seconds.
func (h *fansHall) keepCached(replay string, links ...string) {
	for _, link := range links {
		h.fetchReplay(link, replay)
		h.work.Go(func() {
			for h.wait(1) {
				h.fetchReplay(link, replay)
			}
		})
	}
}

// One link loses the origins and is set aside, and then all do and none is.
func TestNightSetAside(t *testing.T) {
	n := smallNight(t, fansSetup{ladder: plan.Ladder{400}})
	console := n.console()
	aside := func(want ...string) func() bool {
		return func() bool {
			status, err := console.Status(n.ctx)
			return err == nil && !slices.ContainsFunc(status.Links, func(l operator.Link) bool { return (l.GrantedKbps == 0) != slices.Contains(want, l.Name) })
		}
	}
	rig.Must(t, n.cutReplay("main", "goal", 14))
	over, mend := n.trouble("L1"), n.cut([]string{"L1"}, n.names('o'))
	n.within(5, "P99", "L1 alone is set aside", aside("L1"))
	n.fail("kill", n.leader(), 2)
	n.within(5, "P99", "the new leader has set it aside too", aside("L1"))
	mend()
	n.within(10, "P99", "L1 has fans again", aside())
	over()
	n.wait(8)
	if longest, who := fansLongestStall(n.live, 16, n.now()); longest > 1 {
		n.breach("P45", "%s", who)
	}
	n.keepCached("goal", "L0", "L1")
	p := n.phone("L0", "L1")
	n.signal(syscall.SIGSTOP, n.names('o')...)
	n.wait(3)
	p.tap("goal")
	for end := n.now() + 12; n.now() < end; n.wait(0.5) {
		if status, _ := console.Status(n.ctx); status.Viewers.NoCapacity+status.Viewers.Ungranted > 0 {
			n.breach("P99", "at %.2f s, with no origin, fans are told to wait: %+v", n.now(), status.Links)
		}
	}
	if longest, who := fansLongestStall([]*fansPhone{p}, 0, n.now()); longest > 1 {
		n.breach("P99", "a replay that is in the caches stalls with no origin: %s", who)
	}
	n.verdict()
}

// A camera's pictures are held up as a play is cut: at first for less than a cut waits, and then for good.
func TestNightLateCamera(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	side := n.film("side")
	n.wait(8)
	cut := func(name string) (replay ingest.Replay) {
		to, from := media.InstantOf(n.zero)+media.Instant(1000*n.now()), n.now()
		rig.Must(t, n.operate(func(c *ingest.Client) (err error) {
			replay, err = c.Cut(n.ctx, ingest.Cut{Name: name, Feed: "main", From: to - 5000, To: to})
			return err
		}))
		if n.note("after %.2f s: %+v", n.now()-from, replay); n.now() > from+6.5 || replay.To < to {
			n.breach("P100", "a cut at %.2f s, up to %d, gave %+v at %.2f s", from, to, replay, n.now())
		}
		return replay
	}
	mend := n.cut([]string{node.EncoderFolder}, n.names('o'))
	n.wait(0.3)
	together(func() { n.wait(0.6); mend() }, func() {
		if replay := cut("late"); len(replay.Angles) != 1 || len(replay.Short) > 0 {
			n.breach("P100", "the cut did not wait for the cameras: %+v", replay)
		}
	})
	n.wait(6)
	side.stop()
	n.wait(1)
	if replay := cut("short"); !slices.Equal(replay.Short, []string{"side"}) {
		n.breach("P100", "the cut does not say that side is short: %+v", replay)
	}
	n.verdict()
}

// Both origins and the links lose their disks under a replay. Its viewing waits and says so, and the cameras' fans play on.
func TestNightLostReplay(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	n.until(26)
	rig.Must(t, n.cutReplay("main", "goal", 24))
	p := n.phone("L0", "L1")
	p.tap("goal")
	_, gateway := n.startGateway("L0", "L1")
	n.wait(1)
	together(func() { n.failAll("empty", 'o', 1) }, func() { n.failAll("empty", 'L', 1) })
	n.within(20, "P101", "the phone says that the replay is missing", func() bool { return p.Status().Missing })
	if status, _, _ := fansGet(n.ctx, http.DefaultClient, gateway+"/goal/index.m3u8"); p.Status().Ended || status != http.StatusNotFound {
		n.breach("P101", "the gateway answers %d, and the phone says %+v", status, p.Status())
	}
	n.wait(4)
	if longest, who := fansLongestStall(n.live, n.now()-4, n.now()); longest > 1 {
		n.breach("P101", "a live viewing did not outlast the origins: %s", who)
	}
	n.verdict()
}

// The whole venue loses power twice, and every controller its disk. The links keep theirs.
func TestNightLostStore(t *testing.T) {
	n := smallNight(t, fansSetup{links: 2})
	all := slices.Concat(n.names('c'), n.names('L'))
	for _, linksLate := range []float64{0, 6} {
		n.fail("kill", n.leader(), 1) // so that the epoch is not one that a new store would begin with
		n.wait(4)
		plans := n.records("c", "plan")
		n.kill(all...)
		for _, name := range n.names('c') {
			n.Wipe(name)
		}
		from := n.now()
		n.start(n.names('c')...)
		n.wait(linksLate)
		n.start(n.names('L')...)
		n.within(20, "P14", "all are ready", n.ready(all...))
		for _, s := range n.records("L", "slot") {
			if s.T > from && s.Granted > 0 && s.Epoch <= plans[len(plans)-1].Epoch {
				n.breach("P106", "%+v follows %+v", s, plans[len(plans)-1])
			}
		}
		n.within(5, "P106", "the loss is reported", func() bool {
			text, _ := n.Ops(n.leader(), "/metrics")
			_, value, _ := strings.Cut(text, "\nkestrel_controller_loss_timestamp_seconds ")
			var at float64
			_, _ = fmt.Sscan(value, &at)
			return at > float64(n.zero.Unix())+from-2
		})
	}
	led := map[plan.Epoch]string{}
	for _, p := range n.records("c", "takeover") {
		if led[p.Epoch] != "" {
			n.breach("P106", "epoch %d was led by %s, and by %s at %.2f s", p.Epoch, led[p.Epoch], p.Node, p.T)
		}
		led[p.Epoch] = p.Node
	}
	n.verdict()
}

// An origin with a new disk has heard of the replays, but not yet copied them, when the other loses its disk too. What is then listed must play.
func TestNightHalfCopied(t *testing.T) {
	nightly(t)
	n := &night{fansHall: fansOpen(t, fansSetup{links: 2})}
	n.film("main")
	n.until(11)
	for i := range 4 {
		rig.Must(t, n.cutReplay("main", fmt.Sprint("play-", i), 8))
	}
	mend := n.narrow([]string{"o1"}, []string{"o0"}, 16_000)
	n.fail("empty", "o1", 0.5)
	n.wait(4)
	n.fail("empty", "o0", 2)
	mend()
	n.wait(10)
	feeds, err := n.feeds(n.web(nil), "L0")
	rig.Must(t, err)
	n.note("%d feeds are listed, and o1 has saved %v. It is ready: %v", len(feeds), n.savedReplays(1), n.ready("o1")())
	var all []func()
	for _, feed := range feeds {
		all = append(all, func() {
			if feed.Length > 0 && n.fetchReplay("L0", feed.Name) == "" {
				n.breach("P65", "%s is listed, and does not play", feed.Name)
			}
		})
	}
	together(all...)
	n.verdict()
}
