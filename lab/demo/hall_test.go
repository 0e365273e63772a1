package demo_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// thin is a ladder that two cores can encode and decode beside the hall. Each rung has a picture size of its own.
var thin = plan.Ladder{150, 400, 700}

const lowestHeight, topHeight = 144, 360

// hall is the hall of `kestrel-lab up`, with two ways in: its door, and the air.
type hall struct {
	*demo.Demo
	rig  *rig.Hall // the same folders
	door string
	air  *air
}

// openHall has two cameras that loop a source.
func openHall(t testing.TB, source string, config demo.Config) *hall {
	return openHallOnLoop(t, source, 4, config)
}

func openHallOnLoop(t testing.TB, source string, seconds int, config demo.Config) *hall {
	config.Loopback = !emulate.Allowed()
	clip := t.TempDir()
	rig.Must(t, camera.Encode(t.Context(), source, seconds, config.Ladder, clip))
	config.Cameras = []demo.Camera{{Name: "camera1", Title: "One", Clip: clip}, {Name: "camera2", Title: "Two", Clip: clip}}
	h := startHall(t, config, (*demo.Demo).Door)
	h.awaitFeed(t, "camera1")
	h.awaitFeed(t, "camera2")
	return h
}

// startHall waits for no camera. Browsers come in by the given door.
func startHall(t testing.TB, config demo.Config, door func(*demo.Demo) http.Handler) *hall {
	config.Dir, config.Programs = t.TempDir(), t.TempDir()
	run(t, "go build -buildvcs=false -o %s ../../cmd/...", config.Programs)
	d, err := demo.Open(t.Context(), config)
	rig.Must(t, err)
	t.Cleanup(d.Close)
	h := &hall{Demo: d, rig: rig.NewHall(t, d.Venue, d.Folder("")), door: serve(t, door(d)), air: &air{hall: d, conns: map[net.Conn]string{}}}
	h.rig.Authority, h.air.url = d.Authority, serve(t, h.air)
	return h
}

func serve(t testing.TB, handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// run fails the test if the command fails or complains, and returns its output.
func run(t testing.TB, format string, args ...any) string {
	t.Helper()
	words := strings.Fields(fmt.Sprintf(format, args...))
	var stderr bytes.Buffer
	cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil || stderr.Len() > 0 && words[0] != "go" {
		t.Fatalf("%s: %v: %s", words[0], err, &stderr)
	}
	return string(out)
}

// background runs a command until the test ends.
func background(t testing.TB, cmd *exec.Cmd) {
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	rig.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
	})
}

func (h *hall) ticket(t testing.TB) string {
	ticket, err := h.Ticket()
	rig.Must(t, err)
	return ticket
}

func (h *hall) public(link int) string { return h.Venue.Links[link].Public }

// records reads every line of one kind, of the nodes whose names begin with a prefix.
func records[L record.Line](t testing.TB, h *hall, prefix string) []L {
	var line L
	return rig.Records[L](t, filepath.Join(h.Dir, drill.RecordsFolder), prefix, line.Ev())
}

// published is what the origins have written down, by digest.
func (h *hall) published(t testing.TB) map[string]media.Ref {
	refs := map[string]media.Ref{}
	for _, origin := range h.Venue.Origins {
		all := records[record.Published](t, h, origin.Name)
		for _, part := range records[record.Part](t, h, origin.Name) {
			all = append(all, part.Published)
		}
		for _, p := range all {
			refs[p.Feed+" "+p.SHA256] = media.Ref{Feed: p.Feed, Seq: p.Seq, Rung: p.Rung}
		}
	}
	return refs
}

// awaitFeed waits until a feed has been on for long enough that a viewer starts with its usual buffer.
func (h *hall) awaitFeed(t testing.TB, name string) {
	t.Helper()
	rig.Eventually(t, func() error {
		feeds, err := h.Origins.Feeds(t.Context())
		for _, f := range feeds {
			if f.Name == name && len(f.Seqs) >= 3 {
				return nil
			}
		}
		return fmt.Errorf("%s is not on: %w", name, cmp.Or(err, errors.New("too few segments")))
	})
}

// air carries a player's own TLS to the links, as an HTTP proxy does, and decides which of them are in reach.
type air struct {
	hall *demo.Demo
	url  string
	tap  tap

	mu    sync.Mutex
	conns map[net.Conn]string // to the link at each address
	dead  map[net.Conn]bool   // carry nothing more, and are never closed
	far   []string            // addresses that are out of reach
	// trap, if set, is sprung once, by the first link that sends video: the player gets half of what has just come. All the
	// rest is lost.
	trap func(address string)
}

// longestChatter is more than a link sends at once when it sends no video.
const longestChatter = 1200

func (a *air) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	link, err := a.dial(r.Context(), "tcp", r.Host)
	if err != nil || !a.connect(link, r.Host) {
		http.Error(w, "out of reach", http.StatusBadGateway)
		return
	}
	defer link.Close()
	phone, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer phone.Close()
	fmt.Fprint(phone, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(link, phone)
		_ = link.Close()
	}()
	for buffer := make([]byte, 16<<10); ; {
		n, err := link.Read(buffer)
		if a.isDead(link) {
			_, _ = io.Copy(io.Discard, phone)
			return
		}
		if trap := a.takeTrap(n > longestChatter); trap != nil {
			_, _ = phone.Write(buffer[:n/2])
			trap(r.Host)
			return
		}
		if _, failed := phone.Write(buffer[:n]); err != nil || failed != nil {
			return
		}
	}
}

func (a *air) connect(conn net.Conn, address string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if slices.Contains(a.far, address) {
		_ = conn.Close()
		return false
	}
	a.conns[conn] = address
	return true
}

// walk puts the given links out of reach, and all others within it.
func (a *air) walk(far ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.far = far
	for conn, address := range a.conns {
		if slices.Contains(far, address) {
			_ = conn.Close()
		}
	}
}

// vanish is a walk out of reach of which the browser hears nothing, as when a phone loses the Wi-Fi. Its open connections never work again.
func (a *air) vanish(far ...string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.far, a.dead = far, map[net.Conn]bool{}
	for conn := range a.conns {
		a.dead[conn] = true
	}
}

func (a *air) isDead(conn net.Conn) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.dead[conn]
}

func (a *air) setTrap(trap func(address string)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.trap = trap
}

func (a *air) takeTrap(video bool) (trap func(address string)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if video {
		trap, a.trap = a.trap, nil
	}
	return trap
}
