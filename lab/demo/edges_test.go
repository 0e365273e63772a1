package demo_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// TestAnEveningOnEdges has the venue of `make up`. The page comes from e2.
//
//suite:test takes=80s
func TestAnEveningOnEdges(t *testing.T) {
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 6000, Edges: 3, Fans: 2})
	f := fan{h, h.openBrowser(t)}
	f.tell(t, []step{
		{"the page finds its link's sender, and plays the origin's bytes", f.playsOnEdges},
		{"it outlives its edge, which the console kills", f.outlivesKilledEdge},
		{"it outlives an edge that freezes", f.outlivesFrozenEdge},
		{"it follows the handover of an edge that is stopped", f.followsHandover},
		{"it can be reloaded while the edge that served it is frozen, or dead", f.reloads},
		{"a newcomer at the door plays meanwhile", func(t *testing.T) { f.do(t, "goto", f.door); f.sender(t) }},
	})
}

// sender waits until the page plays its granted rung, and returns the edge that it is at.
func (f fan) sender(t *testing.T) string {
	t.Helper()
	f.do(t, "eval", "panel.open = true")
	f.await(t, `grant.innerText.startsWith("Granted 0.7") && links.innerText.includes("Mbit/s") && spy.frames.at(-1)?.height === %d`, topHeight)
	return strings.Fields(eval[string](t, f.browser, "links.innerText"))[1]
}

func (f fan) playsOnEdges(t *testing.T) {
	f.do(t, "goto", "https://"+f.Venue.Edges[2].Public+"/#ticket="+f.ticket(t))
	f.sender(t)
	f.awaitPlay(t, 3)
	wantUnbroken(t, f.decoded(t, f.hall, "camera1"))
}

// outlives does something to the page's edge. The page must then get its granted rung from another.
func (f fan) outlives(t *testing.T, fault func(edge string)) (edge string) {
	edge = f.sender(t)
	f.forget(t)
	fault(edge)
	f.awaitPlay(t, 5)
	if next := f.sender(t); next == edge {
		t.Errorf("it is still at %s", edge)
	}
	stall := f.longestStall(t)
	if t.Logf("the picture stood still for at most %v", stall); stall > time.Second {
		t.Error("that is over 1 s")
	}
	wantUnbroken(t, f.decoded(t, f.hall, "camera1"))
	return edge
}

func (f fan) outlivesKilledEdge(t *testing.T) {
	edge := f.outlives(t, func(edge string) { f.kill(t, "edge/"+edge) })
	rig.Eventually(t, func() error {
		if len(f.processes(edge)) == 0 {
			return fmt.Errorf("%s has not been started again", edge)
		}
		return nil
	})
}

func (f fan) outlivesFrozenEdge(t *testing.T) {
	f.signal(t, f.outlives(t, func(edge string) { f.signal(t, edge, syscall.SIGSTOP) }), syscall.SIGCONT)
}

func (f fan) followsHandover(t *testing.T) {
	rig.Must(t, f.Start(f.outlives(t, func(edge string) { rig.Must(t, f.Stop(edge)) })))
}

func (f fan) reloads(t *testing.T) {
	reload := func() {
		f.do(t, "reload", "")
		f.awaitPlay(t, 1)
		t.Logf("its first picture came %.0f ms after the reload", eval[float64](t, f.browser, "spy.frames[0].at"))
		f.sender(t)
	}
	f.signal(t, "e2", syscall.SIGSTOP)
	reload()
	rig.Must(t, f.Kill("e2"))
	reload()
}
