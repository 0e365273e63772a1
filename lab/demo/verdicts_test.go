package demo_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// screens is a fan's page and an operator's console on one hall, whose venue file lists the camera main and then bench.
type screens struct {
	fan
	console  *browser
	operator *operator.Client
	// film starts an encoder for a camera, and stops has what ends each.
	film  func(name string)
	stops map[string]func()
}

func openScreens(t *testing.T) *screens {
	config := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true}
	config.Cameras = []demo.Camera{{Name: "main"}, {Name: "bench"}}
	clip := t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), camera.Pattern, 4, thin, clip))
	h := startHall(t, config, (*demo.Demo).Console)
	s := &screens{fan: fan{h, h.openBrowser(t)}, console: h.openBrowser(t), operator: h.rig.Operator()}
	s.stops = map[string]func(){}
	s.film = func(name string) {
		encoder := h.rig.ClientOf(h.Venue, node.EncoderFolder)
		ctx, cancel := context.WithCancel(t.Context())
		var filming sync.WaitGroup
		filming.Go(func() { _ = camera.Loop(ctx, encoder, ingest.Feed{Name: name, Title: name}, clip, time.Now()) })
		s.stops[name] = sync.OnceFunc(func() { cancel(); filming.Wait(); encoder.Close() })
		t.Cleanup(s.stops[name])
	}
	s.console.do(t, "resize", "1280x1100")
	s.console.do(t, "goto", h.door)
	s.console.do(t, "eval", "spy.wire = null")
	return s
}

func TestBothPagesTellTheTruthInAFault(t *testing.T) {
	s := openScreens(t)
	s.tell(t, []step{
		{"fans open on the venue file's first camera", s.opensInOrder},
		{"a camera goes off the air, and returns", s.losesOneCamera},
		{"every camera goes off the air", s.losesAllCameras},
		{"fans whose links are dead are counted", s.losesLinks},
		{"a drain says when it has finished", s.drains},
		{"a controller that returns does not deny the leader", s.regainsItsController},
		{"origins that can save nothing, or are gone, are told of", s.losesOrigins},
	})
	if errors := eval[[]string](t, s.console, "spy.errors"); len(errors) > 0 {
		t.Errorf("the console threw %q", errors)
	}
}

func (s *screens) arrive(t *testing.T) {
	s.do(t, "goto", "about:blank")
	s.do(t, "goto", "https://"+s.public(0)+"/#ticket="+s.ticket(t))
	s.do(t, "eval", "spy.wire = null")
}

// awaitVerdict waits until the console and the command both say something, and keeps a picture of each page.
func (s *screens) awaitVerdict(t *testing.T, words string) {
	t.Helper()
	s.console.await(t, "verdict.innerText.includes(%q)", words)
	rig.Eventually(t, func() error {
		var printed strings.Builder
		status, err := s.operator.Status(t.Context())
		if _ = status.Print(&printed, true); err == nil && !strings.Contains(strings.ToLower(printed.String()), strings.ToLower(words)) {
			return &operator.Problem{Message: printed.String()}
		}
		return err
	})
	s.console.picture(t, "console, "+words)
	s.picture(t, "fan, "+words)
}

func (s *screens) opensInOrder(t *testing.T) {
	s.awaitVerdict(t, "no camera is on the air")
	s.film("bench")
	s.film("main")
	s.awaitFeed(t, "main")
	s.arrive(t)
	s.awaitPlay(t, 1)
	if got := eval[string](t, s.browser, `now.innerText + ": " + [...cameras.children].map((button) => button.innerText)`); got != "main: main,bench" {
		t.Errorf("the page shows %s", got)
	}
	s.awaitVerdict(t, "all is well")
}

func (s *screens) awaitOffAir(t *testing.T) {
	t.Helper()
	s.awaitNotice(t, "This camera is off the air")
	s.await(t, `live.ariaPressed === "false" && time.innerText !== "Live" && cameras.innerText.includes("Off air: main")`)
}

func (s *screens) awaitLive(t *testing.T, title string) {
	t.Helper()
	s.await(t, `now.innerText === %q && notice.hidden && time.innerText === "Live"`, title)
	s.awaitPlay(t, 1)
}

func (s *screens) losesOneCamera(t *testing.T) {
	s.stops["main"]()
	s.awaitOffAir(t)
	s.awaitVerdict(t, "off the air: main")
	s.film("main")
	s.awaitLive(t, "main")

	s.stops["main"]()
	s.awaitOffAir(t)
	s.watch(t, "bench")
	s.awaitLive(t, "bench")
	s.arrive(t)
	s.awaitLive(t, "bench")
	s.watch(t, "main")
	s.awaitOffAir(t)
	s.film("main")
	s.awaitLive(t, "main")
}

const deskIsDark = `[...monitors.querySelectorAll("video")].filter((video) => video.style.visibility === "hidden").length === 2`

func (s *screens) losesAllCameras(t *testing.T) {
	s.stops["main"]()
	s.stops["bench"]()
	s.console.await(t, deskIsDark+` && monitors.innerText.includes("bench · off the air") && live.ariaPressed === "false"`)
	s.arrive(t)
	s.awaitOffAir(t)
	s.awaitVerdict(t, "no camera is on the air")
	s.film("bench")
	s.awaitLive(t, "bench")
	s.film("main")
	s.awaitVerdict(t, "all is well")
}

func (s *screens) losesLinks(t *testing.T) {
	s.air.walk(s.public(2))
	defer s.air.walk()
	for _, link := range []string{"L0", "L1", "L3"} {
		rig.Must(t, s.Kill(link))
	}
	s.awaitVerdict(t, "1 cut off")
	rig.Must(t, s.Kill("c0"))
	rig.Must(t, s.Start("c0"))
	rig.Eventually(t, func() error {
		if status, _ := s.operator.Status(t.Context()); status.Via != "c0" || status.Viewers.CutOff != 1 {
			return fmt.Errorf("after c0's restart, %s counts %+v", status.Via, status.Viewers)
		}
		return nil
	})
	rig.Must(t, s.Kill("L2"))
	s.awaitVerdict(t, "down: 4 links")
	s.console.await(t, `figures.innerText.includes("1 cut off")`)
	for _, link := range s.Venue.Links {
		rig.Must(t, s.Start(link.Name))
	}
	s.awaitLive(t, "bench")
	s.awaitVerdict(t, "all is well")
}

func (s *screens) drains(t *testing.T) {
	drainAll := func(on bool) {
		for _, link := range s.Venue.Links {
			rig.Must(t, s.operator.Drain(t.Context(), link.Name, on))
		}
	}
	rig.Must(t, s.operator.Drain(t.Context(), "L0", true))
	s.awaitVerdict(t, "drained, safe to stop: L0")
	rig.Must(t, s.operator.CanStop(t.Context(), "L0", nil))
	s.air.walk(s.public(1), s.public(2), s.public(3))
	defer s.air.walk()
	drainAll(true)
	rig.Eventually(t, func() error {
		status, err := s.operator.Status(t.Context())
		if err == nil && (status.Links[0].GrantedKbps != thin[0] || status.Viewers.Ungranted > 0) {
			return fmt.Errorf("the fan has no place on L0: %+v, %+v", status.Links[0], status.Viewers)
		}
		return err
	})
	s.awaitVerdict(t, "draining: L0")
	s.console.await(t, `map.innerText.includes("L0 draining, still needed by 1") && figures.innerText.includes("0 wait for capacity")`)
	s.awaitPlay(t, 3)
	if err := s.operator.CanStop(t.Context(), "L0", nil); err == nil || !strings.Contains(err.Error(), "not safe to stop") {
		t.Errorf("can-stop says %v", err)
	}
	drainAll(false)
	s.awaitVerdict(t, "all is well")
}

// regainsItsController restarts and then pauses c0, which the console asks whenever it runs, while another leads.
func (s *screens) regainsItsController(t *testing.T) {
	rig.Must(t, s.Kill("c0"))
	s.console.await(t, `/^c[12] leads/.test(lead.innerText) && /c0 unwell/.test(verdict.innerText)`)
	s.console.do(t, "eval", `spy.said = {}, new MutationObserver(() => spy.said[verdict.innerText] ??= new Date().toISOString() + nodes.innerText)
		.observe(verdict, { childList: true })`)
	rig.Must(t, s.Start("c0"))
	s.awaitVerdict(t, "all is well")
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		rig.Must(t, syscall.Kill(descendants(s.Folder("c0") + "\x00")[0], signal))
		time.Sleep(5 * time.Second)
	}
	s.awaitVerdict(t, "all is well")
	for said, nodes := range eval[map[string]string](t, s.console, "spy.said") {
		t.Log(said)
		for _, untrue := range []string{"No leader", "cut off", "down:", "no plan", "c1 unwell", "c2 unwell"} {
			if strings.Contains(said, untrue) {
				t.Errorf("that is untrue: %s, at %s", untrue, nodes)
			}
		}
	}
	for _, c := range s.Venue.Controllers {
		if log, _ := os.ReadFile(filepath.Join(s.Dir, drill.LogsFolder, c.Name+".log")); t.Failed() {
			t.Logf("%s logged:\n%s", c.Name, log)
		}
	}
}

func (s *screens) losesOrigins(t *testing.T) {
	for _, origin := range s.Venue.Origins {
		data := filepath.Join(s.Folder(origin.Name), node.DataFolder)
		rig.Must(t, os.Rename(data, data+".gone"))
		rig.Must(t, os.WriteFile(data, nil, 0o600))
	}
	s.console.await(t, `nodes.innerText.match(/not ready: cannot write/g)?.length === 2 && verdict.className === "bad"`)
	s.awaitVerdict(t, "o1 not ready")
	for _, origin := range s.Venue.Origins {
		rig.Must(t, s.Kill(origin.Name))
	}
	s.console.await(t, deskIsDark+` && monitors.innerText.includes("out of this page's reach") && nodes.innerText.includes("not known yet")`)
	s.awaitVerdict(t, "o1 unwell")
}
