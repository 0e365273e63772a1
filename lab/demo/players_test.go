package demo_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var (
	// whichPlayers tests real stock players; no gain was measured. It is off because they take 6 cores and many packages. Turn it on
	// after a change to HLS (journal/players-stock.md).
	whichPlayers = flag.String("players", "", "run the players whose names match this, as `make players` does")
	playFor      = flag.Duration("play-for", 2*time.Minute, "how long each plays")
	playerLogs   = flag.String("player-logs", os.TempDir(), "the folder for what each says and asks for, and its last picture")
	playlistName = flag.String("playlist", "index.m3u8", "which of the camera's playlists the stock players get")
)

const chromium = "chromium --no-sandbox --no-first-run --proxy-server=127.0.0.1:1 --disable-gpu --enable-logging=stderr --window-size=640,600 --app="

const miniBrowser = "/usr/lib/*/webkit2gtk-4.1/MiniBrowser"

// Every player has its own defaults, but for where the picture and the sound go. In its command, PLAYLIST is a link's top
// playlist, PAGE its fan page, and PAGES the folder testdata/players.
var players = []struct{ name, command string }{
	{"hls.js", chromium + "PAGES/hlsjs.html#PLAYLIST"},
	{"Shaka", chromium + "PAGES/shaka.html#PLAYLIST"},
	{"ffmpeg", "env SDL_AUDIODRIVER=dummy SDL_RENDER_DRIVER=software SDL_FRAMEBUFFER_ACCELERATION=0 ffplay -v warning -x 480 -y 270 PLAYLIST"},
	{"mpv", "mpv --quiet --vo=x11 --profile=sw-fast --ao=null --geometry=480x270 PLAYLIST"},
	{"VLC", "vlc -v --intf=dummy --avcodec-hw=none --vout=xcb_x11 --aout=adummy --no-video-title-show --zoom=0.5 PLAYLIST"},
	{"GStreamer", `gst-launch-1.0 playbin3 uri=PLAYLIST audio-sink="fakesink sync=true" ` +
		`video-sink="videoconvertscale ! video/x-raw,width=480,height=270 ! ximagesink"`},
	{"Firefox", "firefox-esr --no-remote --profile $HOME --width 500 --height 600 PAGE"},
	{"WebKitGTK", "env WEBKIT_DISABLE_COMPOSITING_MODE=1 " + miniBrowser +
		" --enable-write-console-messages-to-stdout=true --geometry=800x600 PAGE"},
}

// TestPlayers has other people's players watch a camera side by side, on full links. For the middle third of the time there
// are twice as many fans, so that grants fall and rise.
func TestPlayers(t *testing.T) {
	if *whichPlayers == "" {
		t.Skip("this takes minutes, and many programs: make players")
	}
	const fans, latecomers = 36, 48
	h := openHallOnLoop(t, numberedFootage(t), loopSeconds, demo.Config{Ladder: venue.Default().Ladder, LinkKbps: 30_000, Fans: fans})
	opened, rows := time.Now(), make([]string, len(players))
	var watching sync.WaitGroup
	for i, p := range players {
		if !regexp.MustCompile("(?i)" + *whichPlayers).MatchString(p.name) {
			continue
		}
		s := openScreen(t)
		received := h.startPlayer(t, p.name, p.command, *playlistName, h.Venue.Links[i%len(h.Venue.Links)], s)
		watching.Go(func() {
			seen := s.watch(t.Context(), 30*time.Second, *playFor)
			if err := s.save(filepath.Join(*playerLogs, p.name+".png")); err != nil {
				t.Error(err)
			}
			verdict := "plays"
			if p.name == "VLC" && onlyAtRungChanges(seen.losses, received.rungChanges()) {
				verdict = "loses a second at changes of rung, as it does with any server"
				t.Logf("VLC broke only there: %s", strings.Join(seen.breaks, "; "))
			} else if seen.start == 0 || len(seen.breaks) > 0 {
				verdict = "FALLS SHORT"
				t.Errorf("%s started after %.1f s (0 is never): %s", p.name, seen.start.Seconds(), strings.Join(seen.breaks, "; "))
			}
			rows[i] = fmt.Sprintf("%s\t%.1f\t%d\t%.2f\t%.1f\t%s\n", p.name, seen.start.Seconds(), len(seen.breaks), seen.longest.Seconds(),
				float64(received.bytes.Load())*8e-6/time.Since(opened).Seconds(), verdict)
		})
	}
	time.Sleep(*playFor / 3)
	leave := h.crowd(t, latecomers, 50*time.Millisecond)
	time.Sleep(*playFor / 3)
	leave()
	watching.Wait()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\nPlayer\tStart, s\tRebufferings and jumps\tLongest still, s\tMbit/s\t\n", strings.Join(rows, ""))
	rig.Must(t, table.Flush())
	load, _ := os.ReadFile("/proc/loadavg") // or the line has none
	fmt.Printf("\nThe links sent %.0f%% of what they could. The machine's load is %.5s.\n\n", 100*h.fullness(t, opened), load)
}

// onlyAtRungChanges tells whether something broke, and only what VLC loses with any server: the second that it has decoded ahead, as it
// comes to a change of rung that it was sent. It holds up to four segments.
func onlyAtRungChanges(losses []loss, rungChanges []time.Time) bool {
	for _, lost := range losses {
		i := slices.IndexFunc(rungChanges, func(sent time.Time) bool { return sent.Before(lost.at) && lost.at.Sub(sent) < 4*plan.SegmentTime })
		if i < 0 || lost.length >= time.Second+rebuffering {
			return false
		}
		rungChanges = rungChanges[i+1:]
	}
	return len(losses) > 0
}

func TestOnlyTheLossAtAChangeOfRungIsExpectedOfVLC(t *testing.T) {
	sent := time.Now()
	usual := loss{sent.Add(3 * time.Second), time.Second}
	for i, losses := range [][]loss{
		{usual}, nil, {usual, usual}, {{usual.at, 5 * time.Second}}, {{sent.Add(-time.Second), time.Second}}, {{sent.Add(time.Minute), time.Second}},
	} {
		if got := onlyAtRungChanges(losses, []time.Time{sent}); got != (i == 0) {
			t.Errorf("%v: got %v", losses, got)
		}
	}
}

// playAlone has one of the players watch a camera on idle links for 22 s, early in which something happens.
func playAlone(t *testing.T, name, playlist string, happens func(*hall)) (_ showing, rungChanges []time.Time) {
	h := openHallOnLoop(t, numberedFootage(t), loopSeconds, demo.Config{Ladder: thin, LinkKbps: 30_000})
	s, seen := openScreen(t), make(chan showing, 1)
	p := players[slices.IndexFunc(players, func(p struct{ name, command string }) bool { return p.name == name })]
	received := h.startPlayer(t, p.name, p.command, playlist, h.Venue.Links[0], s)
	rig.Eventually(t, func() error {
		if _, ok := s.frame(); !ok {
			return errors.New("there is no picture")
		}
		return nil
	})
	go func() { seen <- s.watch(t.Context(), 5*time.Second, 22*time.Second) }()
	time.Sleep(6 * time.Second)
	happens(h)
	all := <-seen
	return all, received.rungChanges()
}

// needPlayers is for a test that needs more than `make test-full` installs. `make players` runs it, and it then fails if a file is missing.
func needPlayers(t *testing.T, patterns ...string) {
	if *whichPlayers == "" && os.Getenv(knownbug.Unmarked) == "" {
		t.Skip("this needs other people's players: make players")
	}
	for _, pattern := range append(patterns, "Xvfb") {
		files, _ := filepath.Glob(pattern) // the patterns are well formed
		if _, err := exec.LookPath(pattern); err != nil && files == nil {
			t.Fatalf("%s is missing, which make players installs", pattern)
		}
	}
}

// With no controller the link leads a player from the top rung to the lowest, whose picture is smaller.
func TestVLCLosesAtMostASecondAtAChangeOfRung(t *testing.T) {
	if exec.Command("sh", "-c", "command -v vlc && command -v Xvfb").Run() != nil { // where they are installed, `make test-full` runs this too
		needPlayers(t, "vlc")
	}
	seen, changes := playAlone(t, "VLC", "index.m3u8", func(h *hall) {
		for _, controller := range h.Venue.Controllers {
			rig.Must(t, h.Kill(controller.Name))
		}
	})
	if seen.start == 0 || len(changes) == 0 || len(seen.breaks) > 0 && !onlyAtRungChanges(seen.losses, changes) {
		t.Errorf("it started after %.1f s (0 is never), and had %d changes of rung: %s", seen.start.Seconds(), len(changes), strings.Join(seen.breaks, "; "))
	}
}

// The page has been catching up with the camera, at another rate, when its links go for longer than its buffer lasts.
func TestWebKitGTKPlaysOnAfterAnUnderrun(t *testing.T) {
	needPlayers(t, miniBrowser)
	underrunWebKitGTK(t, 0)
}

// It once took 12 s over the seek that follows the underrun.
func TestWebKitGTKPlaysOnAfterAnUnderrunOnFullCores(t *testing.T) {
	needPlayers(t, miniBrowser)
	if knownbug.MayFail(t, "N-players-5", "it started after") {
		return
	}
	underrunWebKitGTK(t, runtime.NumCPU())
}

// The page once stopped for good just after its first picture, before anything had happened to its links.
func TestWebKitGTKPlaysOnAfterItsFirstPicture(t *testing.T) {
	needPlayers(t, miniBrowser)
	if knownbug.MayFail(t, "N-players-9", "it started after") {
		return
	}
	if seen, _ := playAlone(t, "WebKitGTK", "", func(*hall) {}); seen.start == 0 || len(seen.breaks) > 0 {
		t.Errorf("it started after %.1f s (0 is never): %s", seen.start.Seconds(), strings.Join(seen.breaks, "; "))
	}
}

// underrunWebKitGTK keeps so many cores busy from when the links go.
func underrunWebKitGTK(t *testing.T, busy int) {
	seen, _ := playAlone(t, "WebKitGTK", "", func(h *hall) {
		for range busy {
			spinner := exec.CommandContext(t.Context(), "timeout", "--foreground", "30", "sh", "-c", "while :; do :; done")
			spinner.Cancel = func() error { return spinner.Process.Signal(syscall.SIGTERM) } // which timeout passes on
			rig.Must(t, spinner.Start())
			t.Cleanup(func() { _ = spinner.Wait() })
		}
		for _, link := range h.Venue.Links {
			rig.Must(t, h.Kill(link.Name))
		}
		time.Sleep(5 * time.Second)
		for _, link := range h.Venue.Links {
			rig.Must(t, h.Start(link.Name))
		}
	})
	if seen.start == 0 || seen.longest > 7*time.Second {
		t.Errorf("it started after %.1f s (0 is never): %s", seen.start.Seconds(), strings.Join(seen.breaks, "; "))
	}
}

// Shaka follows no steering to a link that the top playlist does not list. Its link is drained, and later switched off.
func TestShakaLeavesADrainedLink(t *testing.T) {
	needPlayers(t, "chromium", "testdata/players/node_modules/shaka-player")
	seen, _ := playAlone(t, "Shaka", "ladder.m3u8", func(h *hall) {
		h.drain(t, "L0")
		time.Sleep(8 * time.Second)
		rig.Must(t, h.Kill("L0"))
	})
	if seen.start == 0 || seen.longest > time.Second {
		t.Errorf("it started after %.1f s (0 is never): %s", seen.start.Seconds(), strings.Join(seen.breaks, "; "))
	}
}

// drain does what the console's button does.
func (h *hall) drain(t *testing.T, link string) {
	address := serve(t, h.Console()) + "/api/v1/links/" + link + "/drain"
	var wish operator.Drain
	_, text := get(address)
	rig.Must(t, json.Unmarshal([]byte(text), &wish))
	wish.Drain = true
	body, err := json.Marshal(wish)
	rig.Must(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, address, bytes.NewReader(body))
	rig.Must(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	rig.Must(t, err)
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		t.Fatalf("the drain was answered with %s", response.Status)
	}
}

// delivery counts what a player gets from the links.
type delivery struct {
	bytes atomic.Int64

	mu      sync.Mutex
	bitrate string      // of the last video
	changes []time.Time // when it asked for each video whose bitrate was new
}

func (d *delivery) note(asked time.Time, bitrate string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if bitrate != "" && d.bitrate != "" && bitrate != d.bitrate {
		d.changes = append(d.changes, asked)
	}
	d.bitrate = cmp.Or(bitrate, d.bitrate)
}

func (d *delivery) rungChanges() []time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.changes)
}

// startPlayer gives a player a ticket and a door of its own.
func (h *hall) startPlayer(t *testing.T, name, command, playlist string, link venue.Link, s *screen) *delivery {
	log, err := os.Create(filepath.Join(*playerLogs, t.Name()+"-"+name+".log"))
	rig.Must(t, err)
	t.Cleanup(func() { _ = log.Close() })
	opened, inside, received := time.Now(), h.Door(), new(delivery)
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked := time.Since(opened)
		defer func() { // also of a response that is cut short
			received.note(opened.Add(asked), w.Header().Get("CMSD-Static"))
			fmt.Fprintf(log, "door: %.2f to %.2f s %s %s %s\n", asked.Seconds(), time.Since(opened).Seconds(),
				r.URL.RequestURI()[strings.LastIndex(r.URL.Path, "/camera1")+1:], w.Header().Get("CMSD-Static"), w.Header().Get("CMSD-Dynamic"))
		}()
		inside.ServeHTTP(w, r)
	}))
	door.Listener = countingListener{door.Listener, &received.bytes}
	door.Start()
	t.Cleanup(door.Close)

	ticket := h.ticket(t)
	cmd := exec.Command("sh", "-c", "exec "+strings.NewReplacer(
		"PLAYLIST", fmt.Sprintf("%s/%s/hls/%s/camera1/%s", door.URL, link.Name, ticket, playlist),
		"PAGES", serve(t, http.FileServer(http.Dir("testdata/players"))),
		"PAGE", fmt.Sprintf("%s/%s/#ticket=%s", door.URL, link.Name, ticket),
	).Replace(command))
	cmd.Dir, err = os.MkdirTemp("", "player") // another user could not get into the test's own
	rig.Must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(cmd.Dir) })
	rig.Must(t, os.WriteFile(filepath.Join(cmd.Dir, "user.js"), []byte(firefoxSettings), 0o644))
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + cmd.Dir, "XDG_RUNTIME_DIR=" + cmd.Dir, "TMPDIR=" + cmd.Dir, "DISPLAY=" + s.display}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if os.Getuid() == 0 { // VLC does not run as root
		const nobody = 65534
		rig.Must(t, os.Chown(cmd.Dir, nobody, nobody))
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
	rig.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
	})
	return received
}

// firefoxSettings keep a new profile's notices from covering the page, and send whatever is not for loopback nowhere.
const firefoxSettings = `user_pref("browser.preonboarding.enabled", false);
user_pref("termsofuse.bypassNotification", true);
user_pref("browser.aboutwelcome.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("devtools.console.stdout.content", true);
user_pref("network.proxy.type", 1);
user_pref("network.proxy.http", "127.0.0.1");
user_pref("network.proxy.http_port", 1);
user_pref("network.proxy.ssl", "127.0.0.1");
user_pref("network.proxy.ssl_port", 1);
`

type countingListener struct {
	net.Listener
	written *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, l.written}, err
}

type countingConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

// fullness is the share of their budgets that the links have spent since a time.
func (h *hall) fullness(t *testing.T, since time.Time) float64 {
	var sent, budget int
	for _, slot := range records[record.Slot](t, h, "L") {
		if slot.T > record.Seconds(since) {
			sent, budget = sent+slot.SentBytes, budget+slot.DeclaredKbps.Bytes(plan.Slot)
		}
	}
	return float64(sent) / float64(budget)
}
