package fans

import (
	"context"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/net/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// fansStalled adds up the time that each phone was without a picture between two times. It returns the most, and for how many
// that was over a second.
func fansStalled(phones []*fansPhone, from, to float64) (most float64, over1s int) {
	for _, p := range phones {
		var sum float64
		for _, v := range p.history() {
			for _, w := range v.waits() {
				sum += max(0, min(w.to, to)-max(w.from, from))
			}
		}
		if most = max(most, sum); sum > 1 {
			over1s++
		}
	}
	return most, over1s
}

// Promise 5. Every fan has a link that is well, and the three such links carry twice the lowest rung for everyone.
//
//suite:test cores=1.3
func TestFansPlayOnBesideALinkThatHasLostTheOrigins(t *testing.T) {
	h := fansOpen(t, fansSetup{})
	h.film("main")
	h.until(4)
	fans := h.seat(80, "main")
	h.until(12)
	h.cut([]string{"L0"}, h.names('o'))
	h.until(52)
	most, over1s := fansStalled(fans, 27, 52)
	longest, who := fansLongestStall(fans, 27, 52)
	if h.note("the longest stall was %.2f s", longest); most > 2 || longest > 1 {
		t.Errorf("from 15 to 40 s after L0 lost both origins, %d of %d fans were without a picture for over 1 s, and one for %.1f s. The longest stall: %s",
			over1s, len(fans), most, who)
	}
}

// Promise 5. The origins' wires carry three times what the venue needs, and each fan's links are well and half idle.
func TestFansRecoverAfterTheOriginsStoodStillForTwoSeconds(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 8, linkKbps: 24_000, ladder: plan.Ladder{800, 1400, 2400, 4000}})
	cameras := []string{"a", "b", "c"}
	for _, name := range cameras {
		h.film(name)
		h.wait(0.66)
	}
	h.until(4)
	fans := h.seat(24, cameras...)
	h.until(12)
	usual := h.originKbps(4)
	for _, origin := range h.names('o') {
		h.narrow(h.names('L'), []string{origin}, usual*3/2)
	}
	h.until(22)
	if most, _ := fansStalled(fans, 12, 22); most > 1 {
		t.Fatalf("a fan stalled for %.1f s before the fault", most)
	}
	h.signal(syscall.SIGSTOP, "o0", "o1")
	h.wait(2)
	h.signal(syscall.SIGCONT, "o0", "o1")
	h.until(39)
	since := h.originKbps(12)
	if most, over1s := fansStalled(fans, 39, 51); most > 1 {
		t.Errorf("from 15 to 27 s after the origins ran again, %d of %d fans were without a picture for over 1 s, and one for %.1f s. "+
			"The origins sent %d kbit/s before, and now send %d", over1s, len(fans), most, usual, since)
	}
}

// fansSlowDown stands between a link and its parent. It passes on every message at once, but the parts of a segment no faster than
// one in so long.
func fansSlowDown(h *fansHall, child, parent string, each time.Duration) {
	address, behind := freeport.Address(h.t), h.hops[[2]string{child, parent}].Behind()
	listener, err := relay.Port(h.keysOf(parent).ServerTLS(trust.Link)).Listen(address)
	rig.Must(h.t, err)
	asChild := h.keysOf(child).ClientTLS(trust.Link)
	mux := http.NewServeMux()
	mux.Handle("GET "+relay.URL, &relay.Server{Accept: func(down *relay.Conn) (func(proto.Message), func()) {
		ctx, stop := context.WithCancel(h.ctx)
		asked, due := make(chan proto.Message, 1024), map[media.Ref]time.Time{}
		peer := relay.Peer{Name: parent, Address: behind, TLS: asChild, Lost: func() {}, Connected: func(up *relay.Conn) func(proto.Message) error {
			go func() {
				for m := range asked {
					up.Send(m)
				}
			}()
			return func(m proto.Message) error {
				switch m := m.(type) {
				case *proto.Supplied:
					header, err := media.OpenHeader(m.Signed, h.keys)
					if err != nil {
						return err
					}
					at := slices.MaxFunc([]time.Time{time.Now(), due[header.Ref]}, time.Time.Compare)
					due[header.Ref] = at.Add(each)
					time.AfterFunc(time.Until(at), func() { down.Supply(&media.Part{Header: *header, Signed: m.Signed, Video: m.Video}) })
				case *proto.Working, *proto.Missing:
					down.Send(m)
				}
				return nil
			}
		}}
		go peer.Run(ctx)
		return func(m proto.Message) { asked <- m }, func() { stop(); close(asked) }
	}})
	h.work.Go(func() { _ = relay.Serve(h.ctx, listener, mux) })
	h.hops[[2]string{child, parent}].Divert(address)
}

// Promise 5. No fan reaches the slow link, and their own links and both origins are well and idle. They are at the lowest rung:
// above it a live viewing gives up the rest of each slow segment instead.
//
//suite:test cores=1.3
func TestALinkThatRelaysSlowlyStallsNoFanOfTheOthers(t *testing.T) {
	h := fansOpen(t, fansSetup{ladder: plan.Ladder{800}})
	for _, child := range []string{"L1", "L2", "L3"} {
		fansSlowDown(h, child, "L0", 700*time.Millisecond)
	}
	h.kill("L0") // so that the others dial it again
	h.start("L0")
	h.film("main")
	h.until(5)
	fans := []*fansPhone{h.phone("L1", "L2"), h.phone("L2", "L3"), h.phone("L1", "L2", "L3")}
	for _, p := range fans {
		p.tap("main")
	}
	h.until(45)
	if most, over1s := fansStalled(fans, 15, 45); most > 2 {
		t.Errorf("in 30 steady seconds, %d of %d fans were without a picture for over 1 s, and one for %.1f s", over1s, len(fans), most)
	}
}

// Promise 5. L0's backhaul carries a third of what it would fetch, from origins and links together.
func TestFansPlayOnBesideALinkWhoseBackhaulIsSlow(t *testing.T) {
	h := fansOpen(t, fansSetup{})
	for _, name := range []string{"a", "b", "c"} {
		h.film(name)
	}
	h.until(4)
	fans := h.seat(60, "a", "b", "c")
	h.until(12)
	h.narrow([]string{"L0"}, slices.Concat(h.names('o'), h.names('L')), 1200)
	h.until(52)
	most, over1s := fansStalled(fans, 27, 52)
	longest, who := fansLongestStall(fans, 27, 52)
	if h.note("the longest stall was %.2f s, and one fan's added up to %.2f s", longest, most); most > 2 || longest > 1 {
		t.Errorf("from 15 to 40 s after L0's backhaul slowed, %d of %d fans were without a picture for over 1 s, and one for %.1f s. The longest stall: %s",
			over1s, len(fans), most, who)
	}
}

// A stock player has one link, and must play again as soon as that link's backhaul is well, however often it has failed.
//
//suite:test cores=1.3 takes=60s
func TestAStockPlayerPlaysOnceItsLinkHearsTheOriginsAgain(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 3})
	h.film("main")
	h.until(5)
	player := h.stock("L0", "main", "granted", true)
	h.until(8)
	for range 3 {
		mend := h.cut([]string{"L0"}, slices.Concat(h.names('o'), h.names('L')))
		h.wait(8)
		mend()
		h.wait(7)
	}
	if !slices.ContainsFunc(player.history(), func(a fansAnswer) bool { return !a.playlist && a.status == http.StatusOK && a.came > h.now()-2 }) {
		t.Error("its link has been well for 7 s, and the player has had no video in the last two")
	}
}

// journal/promise-list.md: after the loss of all origins, "replays that are in the caches play on". Both links have all of this one, at the lowest rung.
//
//suite:test cores=1.3
func TestAReplayThatIsInTheCachesPlaysWithNoOrigin(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(13)
	rig.Must(t, h.cutReplay("main", "goal", 10))
	h.wait(0.5)
	cached := h.fetchReplay("L0", "goal")
	h.keepCached("goal", "L0", "L1")
	h.signal(syscall.SIGSTOP, h.names('o')...)
	h.wait(3)
	p := h.phone("L0", "L1")
	p.tap("goal")
	h.wait(9)
	if cached == "" || h.fetchReplay("L0", "goal") != cached || h.fetchReplay("L1", "goal") != cached {
		t.Fatal("the replay is not in the caches")
	}
	if longest, who := fansLongestStall([]*fansPhone{p}, 0, h.now()); longest > 1 {
		t.Errorf("it got %d parts of 50, and stalled: %s. It says %+v", len(p.history()[0].parts), who, p.Status())
	}
}
