package fans

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

func (h *fansHall) console() *operator.Client { return h.Operator() }

// command runs one of kestrel's commands in a folder, and gives all that it prints.
func (h *fansHall) command(folder string, arguments ...string) (string, error) {
	said, err := h.Command(h.ctx, folder, arguments...).CombinedOutput()
	return string(said), err
}

// within waits for something to hold, which is a breach of a promise if it takes over so many seconds.
func (h *fansHall) within(seconds float64, promise, what string, holds func() bool) {
	h.t.Helper()
	from := h.now()
	for !holds() && h.wait(0.02) {
		if h.now() > from+seconds {
			h.breach(promise, "from %.2f s to %.2f s it never held that %s", from, h.now(), what)
			return
		}
	}
	h.note("after %.2f s, %s", h.now()-from, what)
}

func (h *fansHall) ready(names ...string) func() bool {
	return func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			_, err := h.Ops(name, "/readyz")
			return err != nil
		})
	}
}

// askOrigin lists one origin's feeds or cameras, and is empty if it gives none.
func (h *fansHall) askOrigin(origin int, path string) (all []ingest.Camera) {
	transport := &http.Transport{TLSClientConfig: h.keysOf(node.OperatorFolder).ClientTLS(trust.Origin), DisableKeepAlives: true}
	_, text, _ := fansGet(h.ctx, &http.Client{Transport: transport}, "https://"+h.venue.Origins[origin].Address+path)
	_ = json.Unmarshal([]byte(text), &all)
	return all
}

func (h *fansHall) savedReplays(origin int) (names []string) {
	for _, feed := range h.askOrigin(origin, "/v1/feeds") {
		if feed.Saved {
			names = append(names, feed.FullName)
		}
	}
	slices.Sort(names)
	return names
}

func (h *fansHall) reboot(name string) { h.Reboot(name) }

// One controller is dead, and another loses its disk or its machine restarts. The operator asks why there are no plans, and resumes.
func TestNightResume(t *testing.T) {
	n := begin(t, fansSetup{})
	for _, lose := range []func(string){n.Wipe, n.reboot} {
		names := n.names('c')
		n.rng.Shuffle(3, func(i, j int) { names[i], names[j] = names[j], names[i] })
		absent, lost, over := names[0], names[1], n.trouble("controllers")
		n.kill(absent)
		n.wait(3)
		n.kill(lost)
		lose(lost)
		n.start(lost)
		from := n.now()
		n.within(15, "P13", "both that wait name "+absent+" and the remedy, as does kestrel status", func() bool {
			_, first := n.Ops(lost, "/readyz")
			_, second := n.Ops(names[2], "/readyz")
			status, _ := n.command(node.OperatorFolder, "status")
			return !slices.ContainsFunc([]string{fmt.Sprint(first), fmt.Sprint(second), status}, func(said string) bool {
				return !strings.Contains(said, "bring "+absent+" back") || !strings.Contains(said, "kestrel resume")
			})
		})
		if _, err := n.Ops("L0", "/readyz"); err == nil {
			n.breach("P75", "a link is ready at %.2f s, with no plan since %.2f s", n.now(), from)
		}
		if plans := n.records("c", "plan"); plans[len(plans)-1].T > from {
			n.breach("P3", "plans went on from one good disk of three")
		}
		_, err := n.command(names[1+n.rng.IntN(2)], "resume")
		rig.Must(t, err)
		n.within(10, "P13", "plans have resumed", n.ready(lost, names[2], "L0"))
		over()
		n.wait(3)
		n.start(absent)
		n.within(15, "P13", "the absent controller has joined", n.ready(absent))
		n.wait(4)
	}
	n.end()
}

// startOriginAlone starts an origin whose peer sends nothing, and times its first live video.
func (h *fansHall) startOriginAlone(name string) {
	from := h.now()
	h.start(name)
	h.within(4, "P64", name+" alone has sent a link live video", func() bool {
		text, _ := h.Ops(name, "/metrics")
		return strings.Contains(text, "\nkestrel_origin_sent_bytes_total ") && !strings.Contains(text, "\nkestrel_origin_sent_bytes_total 0\n")
	})
	if h.now() > from+1.2 { // the encoder has a part to send only every 0.2 s
		h.breach("P64", "%s started at %.2f s, and sent no live video for %.2f s", name, from, h.now()-from)
	}
}

// journal/origin-what-is-saved.md: "An origin that starts carries live video within a second, whatever its disk and its peers do."
//
//suite:test cores=4
func TestAnOriginCarriesLiveVideoWithinASecondThoughItsPeerHangs(t *testing.T) {
	h := fansOpen(t, fansSetup{links: 2})
	h.film("main")
	h.until(5)
	h.seat(2, "main")
	h.kill("o0")
	h.wait(1)
	h.signal(syscall.SIGSTOP, "o1")
	h.startOriginAlone("o0")
	h.verdict("P64")
}

// Origins return after missing replays, on kept disks and on empty ones, and then while the other hangs.
func TestNightReturningOrigins(t *testing.T) {
	n := begin(t, fansSetup{})
	for i, empty := range []bool{false, true, true, false, true} {
		name, other, alone := n.names('o')[i%2], n.names('o')[1-i%2], i >= 3
		if n.kill(name); empty {
			n.Wipe(name)
		}
		for j := range 3 {
			said, err := n.command(node.OperatorFolder, "replay", "main", fmt.Sprintf("missed-%d-%d", i, j), "--seconds", "8")
			if err != nil || !strings.Contains(said, "saved on "+other+"\n") || !strings.Contains(said, "warning: "+name) {
				n.breach("P69", "with %s down, kestrel replay says %q and %v", name, said, err)
			}
		}
		n.trouble(fmt.Sprintf("withdrawal of missed-%d-0", i))
		said, err := n.command(node.OperatorFolder, "withdraw", fmt.Sprintf("missed-%d-0", i))
		if err != nil || !strings.Contains(said, "withdrawn on "+other+"\n") || !strings.Contains(said, "warning: "+name) {
			n.breach("P69", "with %s down, kestrel withdraw says %q and %v", name, said, err)
		}
		want, over := n.savedReplays(1-i%2), func() {}
		if n.wait(2 * n.rng.Float64()); alone {
			over = n.trouble("origins")
			n.signal(syscall.SIGSTOP, other)
		}
		if from := n.now(); !alone {
			n.start(name)
		} else {
			n.startOriginAlone(name)
			if n.until(from + 4); empty && n.ready(name)() {
				n.breach("P64", "%s is ready with an empty disk, and has not heard from %s", name, other)
			}
			n.signal(syscall.SIGCONT, other)
			over()
			n.wait(4)
		}
		n.within(20, "P64", name+" is ready", n.ready(name))
		if got := n.savedReplays(i % 2); len(want) == 0 || !slices.Equal(got, want) {
			n.breach("P64", "%s is ready with %v, and the other had %v", name, got, want)
		}
		n.wait(4)
	}
	n.end()
}

// A venue is founded in a random order. It then loses power three times, with a controller's disk, an origin's and some links'.
func TestNightAnyOrder(t *testing.T) {
	nightly(t)
	h, rng := fansOpen(t, fansSetup{dark: true}), rand.New(rand.NewPCG(*seed, 70))
	all := slices.Concat(h.names('c'), h.names('o'), h.names('L'))
	fans, console := h.seat(16, "main"), h.console()
	var replays []string
	for round := range 4 {
		var camera *fansCamera
		order := append([]string{"camera"}, all...)
		rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		h.note("starting %v", order)
		for _, name := range order {
			if h.wait(2.5 * rng.Float64() * rng.Float64()); name == "camera" {
				camera = h.film("main")
			} else {
				h.start(name)
			}
		}
		h.within(15, "P70", "all are ready", h.ready(all...))
		if status, err := console.Status(h.ctx); err != nil || status.Links[3].Drain == nil || *status.Links[3].Drain != (round%2 == 1) {
			h.breach("P17", "in round %d the status has %+v, %v", round, status.Links, err)
		}
		for origin := range 2 {
			if got := h.savedReplays(origin); !slices.Equal(got, replays) {
				h.breach("P60", "o%d has %v in place of %v", origin, got, replays)
			}
		}
		h.wait(12)
		if longest, who := fansLongestStall(fans, h.now()-6, h.now()); longest > 1 {
			h.breach("P70", "%s", who)
		}
		rig.Must(t, h.cutReplay("main", fmt.Sprint("round-", round), 6))
		rig.Must(t, console.Drain(h.ctx, "L3", round%2 == 0))
		h.wait(3)
		if status, err := console.Status(h.ctx); err != nil || (status.Links[3].GrantedKbps == 0) != (round%2 == 0) {
			h.breach("P17", "3 s after the wish, in round %d, the status has %+v, %v", round, status.Links, err)
		}
		replays = h.savedReplays(0)
		camera.stop()
		h.kill(all...)
		for _, name := range h.names('c') {
			h.reboot(name)
		}
		for _, kind := range []byte("coLL") {
			h.Wipe(h.names(kind)[rng.IntN(len(h.names(kind)))])
		}
	}
	h.troubles = append(h.troubles, &fansTrouble{"controllers", 0, h.now()})
	h.judgeControl(h.records("c", "plan"))
	h.verdict()
}

// A real camera pushes to a real encoder. It hangs up, dies and hangs, and returns at another size each time.
func TestNightReturningCamera(t *testing.T) {
	nightly(t)
	h := fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{100, 180}, realVideo: true})
	for _, scheme := range []string{"srt", "rtmp"} {
		address, key := strings.TrimPrefix(freeport.Address(t), "127.0.0.1"), h.keysOf(node.EncoderFolder).CameraKey()
		h.launch("encoder", h.bin, "camera", "--dir", h.path(node.EncoderFolder), scheme, "--source", scheme+"://0.0.0.0"+address)
		to := map[string]string{"srt": "-f mpegts srt://127.0.0.1" + address + "?passphrase=", "rtmp": "-f flv rtmp://127.0.0.1" + address + "/live/"}[scheme]
		fans := h.seat(2, scheme)
		h.stock("L0", scheme, "granted", true)
		for i, end := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGKILL} {
			name, size := fmt.Sprint(scheme, i), []string{"320x180:r=30", "256x256:r=25", "480x270:r=50", "160x90:r=15"}[i]
			h.launch(name, "sh", "-c", "while :; do ffmpeg -nostdin -v error -re -f lavfi -i testsrc=s="+size+" -f lavfi -i sine -pix_fmt yuv420p "+
				"-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -c:a aac "+to+key+"; sleep 0.5; done")
			from := h.now()
			h.within(15, "P67", name+" is on the screens", func() bool {
				came, _ := fansLastPart(fans[0])
				longest, _ := fansLongestStall(fans, h.now()-1, h.now())
				return came > from+1 && longest == 0
			})
			from = h.now()
			h.wait(6)
			if longest, who := fansLongestStall(fans, from, h.now()); longest > 1 {
				h.breach("P67", "%s: %s", name, who)
			}
			_ = syscall.Kill(-h.Pid(name), end)
			h.wait(2)
		}
		h.kill("encoder")
		for _, p := range fans {
			p.tap("")
		}
	}
	h.verdict()
}

// The later of two encoders keeps a feed, whichever origins restart.
func TestNightRivalEncoders(t *testing.T) {
	n := begin(t, fansSetup{})
	over := n.trouble("main")
	n.film("main")
	later := n.runs
	n.wait(1)
	over()
	for _, fault := range []func(){
		func() {}, func() { n.fail("empty", "o0", 2) }, func() { n.failAll("kill", 'o', 1+n.rng.Float64()) }, func() { n.fail("empty", "L1", 1) },
	} {
		fault()
		n.wait(7)
		from := n.now()
		n.wait(5)
		for _, p := range n.live {
			if v := p.history()[0]; v.feed == "main" && slices.ContainsFunc(v.parts, func(part fansPlayed) bool { return part.came > from && part.source.run != later }) {
				n.breach("P67", "%s is given the earlier encoder's pictures after %.2f s", p.name, from)
			}
		}
	}
	n.end()
}
