package fans

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// onL0 puts the programs that bind no address on that link.
func onL0(v *venue.Venue) { v.Links[0].Subnets = append(v.Links[0].Subnets, "127.0.0.1") }

// told is what the first edge to answer tells a phone on a link.
func (h *fansHall) told(link plan.LinkID, edges ...string) discovery.Venue {
	c := discovery.Client{HTTP: h.web(cluster.PhoneAddress(link, 4000).AsSlice())}
	for _, name := range edges {
		c.URLs = append(c.URLs, h.url(name))
	}
	told, err := c.Venue(h.ctx)
	rig.Must(h.t, err)
	return told
}

func (h *fansHall) senderOfL0() string { return h.told(0, h.names('e')...).Edges[0].Name }

// phoneOfLinks knows nothing of edges: it dials the links that one server lists.
func (h *fansHall) phoneOfLinks(link plan.LinkID, server string) *fansPhone {
	number, ticket, _ := h.newFan()
	p, told := &fansPhone{h: h, name: fmt.Sprint("phone ", number), links: []string{fmt.Sprint("L", link)}}, h.told(link, server)
	config := viewer.Config{Ticket: ticket, TLS: h.phoneTLS(), ManifestKeys: told.ManifestKeys, OnPart: p.onPart}
	for _, l := range told.Links {
		config.Paths = append(config.Paths, viewer.Path{Link: l.ID, Address: l.URL, LocalAddress: cluster.PhoneAddress(link, number)})
	}
	var err error
	p.Viewer, err = viewer.Open(config)
	rig.Must(h.t, err)
	h.t.Cleanup(p.Close)
	h.phones = append(h.phones, p)
	return p
}

//suite:test cores=1.3
func TestAppsAndGatewaysThatWereGivenOneAddressFollowTheEdges(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 4, linkKbps: 8000, edit: onL0})
	h.film("main")
	h.until(3)
	fans := []*fansPhone{h.gateway("main"), h.gateway("main", "L1", "L2")}
	for i := range 8 {
		fans = append(fans, h.phoneOfLinks(plan.LinkID(i/2), h.names('e')[i%2]))
		fans[len(fans)-1].tap("main")
	}
	after := func(what string, mostStall float64, fault func()) {
		t.Helper()
		from := h.now()
		fault()
		h.wait(10)
		if longest, who := fansLongestStall(fans, from, h.now()); longest > mostStall {
			t.Errorf("after %s there was a stall of %.2f s: %s", what, longest, who)
		}
		for _, p := range fans {
			if parts := p.history()[0].parts; len(parts) == 0 || parts[len(parts)-1].Ref.Rung == 0 {
				t.Errorf("10 s after %s, %s on %v has no more than the lowest rung", what, p.name, p.links)
			}
		}
	}
	after("the start", 2, func() {})
	cluster.AddEdge(t, h.venue)
	h.edges++
	_, err := node.Refresh(h.venue, h.path())
	rig.Must(t, err)
	h.signal(syscall.SIGHUP, slices.Concat(h.names('c'), h.names('o'), h.names('e'))...)
	h.start("e2")
	h.AwaitReady("e2")
	after("a planned stop", 0, func() { h.end(syscall.SIGTERM, "e0") })
	after("a kill that leaves only the added edge", 1, func() { h.kill("e1") })
	h.verdict()
}

// anyEdge stands for a name that has the addresses of all edges. Its connections go to the first of them that is up.
func (h *fansHall) anyEdge(edges ...string) string {
	var addresses []string
	for _, name := range edges {
		addresses = append(addresses, strings.TrimPrefix(h.url(name), "https://"))
	}
	return "https://" + rig.AnyOf(h.ctx, h.t, addresses...)
}

// frames lists the numbers of those that a player has logged.
func (h *fansHall) frames(player string) (numbers []int) {
	for line := range strings.Lines(h.Log(player)) {
		var number int
		if _, err := fmt.Sscanf(line, "0, %d", &number); err == nil && strings.HasSuffix(line, "\n") {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// screen follows a player until done is called, which tells its longest still and how much it has left out, in seconds.
func (h *fansHall) screen(player string) (done func() (still, skipped float64)) {
	var over atomic.Bool
	result, first := make(chan float64, 1), len(h.frames(player))
	go func() {
		longest, movedAt := 0.0, h.now()
		for count := first; !over.Load() && h.wait(0.05); {
			if longest = max(longest, h.now()-movedAt); len(h.frames(player)) > count {
				count, movedAt = len(h.frames(player)), h.now()
			}
		}
		result <- longest
	}()
	return func() (_, skipped float64) {
		over.Store(true)
		numbers := h.frames(player)
		for i := max(first, 1); i < len(numbers); i++ {
			if step := numbers[i] - numbers[i-1]; step > 10 { // a busy browser shows fewer frames than it decodes
				skipped += float64(step-1) / 30
			}
		}
		return <-result, skipped
	}
}

func (h *fansHall) said(player string) (text string) {
	for line := range strings.Lines(h.Log(player)) {
		if !strings.HasPrefix(line, "0,") && line[0] != '#' {
			text += strings.TrimSpace(line[:min(len(line), 140)]) + "\n"
		}
	}
	return text
}

func (h *fansHall) filmPattern() {
	h.launch("camera", h.bin, "camera", "--dir", h.path(node.EncoderFolder), "main", "--source", "pattern")
}

// The players come in by one name for all edges, which first leads to one that is not their sender.
//
//suite:test takes=60s
func TestStockPlayersPlayThroughAStoppedAndAKilledEdge(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 4, links: 4, ladder: plan.Ladder{100, 180}, realVideo: true, edit: onL0})
	h.filmPattern()
	h.until(10)
	var order []string
	for _, e := range slices.Backward(h.told(0, "e0").Edges) {
		order = append(order, e.Name)
	}
	entry := h.anyEdge(order...)
	address := func(playlist string) string {
		_, ticket, _ := h.newFan()
		return entry + "/hls/" + ticket + "/main/" + playlist
	}
	t.Setenv("no_proxy", "*")
	h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "warning", "-re", "-i", address("index.m3u8"), "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
	h.launch("hls.js", "node", "testdata/watch.mjs", address("index.m3u8"))
	players := []string{"ffmpeg", "hls.js"}
	for _, player := range players {
		h.awaitFrames(player, 90)
	}
	after := func(what string, mostStill, mostSkipped float64, fault func()) {
		t.Helper()
		screens := []func() (float64, float64){h.screen(players[0]), h.screen(players[1])}
		fault()
		h.wait(8)
		for i, done := range screens {
			still, skipped := done()
			if h.note("after %s, %s stood for %.2f s and left out %.2f s", what, players[i], still, skipped); still > mostStill || skipped > mostSkipped {
				t.Errorf("that is too much. It said:\n%s", h.said(players[i]))
			}
		}
		if senders := h.senders(h.now()-2.5, h.now())["L0"]; !slices.Equal(senders, []string{h.senderOfL0()}) {
			t.Errorf("8 s after %s, granted video comes from %v", what, senders)
		}
	}
	after("a stop of the sender", 1, 0, func() { h.end(syscall.SIGTERM, h.senderOfL0()) })
	after("a stop of the edge with the playlist", 1, 0, func() { h.end(syscall.SIGTERM, order[0]) })
	after("a kill of the sender", 5, 6, func() { h.kill(h.senderOfL0()) }) // ffmpeg asks for no segment twice
}

// A hung edge can tell a stock player nothing, so the gateway is the way. The limit is that of a killed edge.
//
//suite:test cores=1.3
func TestAGatewaysPlayerLeavesAnEdgeThatHangs(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 1, ladder: plan.Ladder{100, 180}, realVideo: true, edit: onL0})
	h.filmPattern()
	h.until(10)
	sender := h.senderOfL0()
	_, gateway := h.startGateway("L0")
	t.Setenv("no_proxy", "*")
	address := gateway + "/main/index.m3u8"
	h.launch("ffmpeg", "ffmpeg", "-nostdin", "-v", "warning", "-i", address, "-map", "0:v", "-flush_packets", "1", "-f", "framecrc", "-")
	h.awaitFrames("ffmpeg", 90)
	done := h.screen("ffmpeg")
	h.signal(syscall.SIGSTOP, sender)
	defer h.signal(syscall.SIGCONT, sender)
	h.wait(12)
	if still, _ := done(); still > 5 {
		t.Errorf("it stood for %.1f s", still)
	}
}

func (h *fansHall) awaitFrames(player string, count int) {
	h.t.Helper()
	rig.Eventually(h.t, func() error {
		if h.wait(0.05); len(h.frames(player)) < count {
			return fmt.Errorf("%s has not shown %d frames. It said:\n%s", player, count, h.said(player))
		}
		return nil
	})
}

func TestAPlayerOfOneRungGetsItAtAnyEdge(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 1})
	h.film("main")
	h.until(5)
	players := []*fansStock{h.stock("e0", "main", "2", false), h.stock("e1", "main", "2", false)}
	h.until(9)
	for _, s := range players {
		answers := s.history()
		if !slices.ContainsFunc(answers, func(a fansAnswer) bool { return a.rung == 2 }) ||
			slices.ContainsFunc(answers, func(a fansAnswer) bool { return a.status != http.StatusOK }) {
			t.Errorf("at %s it got %+v", s.link, answers)
		}
	}
	h.verdict()
}

func TestFfmpegGetsAReplayAtItsGrantedRung(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 1, ladder: plan.Ladder{100, 180, 320}, realVideo: true})
	h.filmPattern()
	h.until(13)
	rig.Must(t, h.cutReplay("main", "goal", 8))
	_, ticket, _ := h.newFan()
	t.Setenv("no_proxy", "*")
	from := h.now()
	out, err := exec.Command("ffmpeg", "-nostdin", "-v", "error", "-i", h.url("L0")+"/hls/"+ticket+"/goal/index.m3u8",
		"-map", "0:v", "-autoscale", "0", "-f", "framecrc", "-").Output()
	rig.Must(t, err)
	var sizes []string
	for line := range strings.Lines(string(out)) {
		if fields := strings.Split(line, ","); fields[0] == "0" {
			sizes = append(sizes, fields[4])
		}
	}
	lowest := slices.IndexFunc(sizes, func(size string) bool { return size != sizes[0] })
	if h.note("it took %.2f s, and the sizes were %v", h.now()-from, slices.Compact(slices.Clone(sizes))); len(sizes) < 240 || lowest < 0 || lowest > 120 {
		t.Errorf("of %d pictures, the first above the lowest rung is number %d", len(sizes), lowest)
	}
}

// The apps were given the address that the first edge had before its machine was replaced. Later ones reach it, so it keeps its links.
//
//suite:test cores=1.3
func TestAppsLearnAnEdgesNewAddress(t *testing.T) {
	h := fansOpen(t, fansSetup{edges: 2, links: 2, linkKbps: 20_000})
	h.film("main")
	h.until(3)
	h.seat(12, "main")
	h.detours = map[string]string{"e0": freeport.Address(t)}
	stale := []*fansPhone{h.phone("L0"), h.phone("L1")}
	for _, p := range stale {
		p.tap("main")
	}
	h.wait(18)
	h.wantSenders("e0", "e1")
	for _, p := range stale {
		if parts := p.history()[0].parts; len(parts) == 0 || parts[len(parts)-1].Ref.Rung == 0 {
			t.Errorf("%s on %v has no more than the lowest rung", p.name, p.links)
		}
	}
	h.verdict()
}
