package fans

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// Cameras film a clock, which is then read off every picture that Chromium shows. So a delay owes nothing to what the page, the phone or
// the origins believe. It includes a camera's encoder, and leaves out its sensor and a real display.

// studio says what cameras a hall has. Each sends H.264 and AAC by RTMP, at the lowest rung's bitrate.
type studio struct {
	cameras     []string
	ladder      plan.Ladder
	height      int
	delay       float64 // each feed's live_delay_s, or 0 for the venue's
	passThrough bool
	sounds      map[string]int // by camera, all of the one that it sends
}

// open returns once every camera has been on the air for a few segments.
func (s studio) open(t testing.TB) *fansHall {
	h := fansOpen(t, fansSetup{edges: 2, links: 1, linkKbps: 300_000, ladder: s.ladder, realVideo: true, edit: func(v *venue.Venue) {
		onL0(v)
		v.Feeds = nil
		for _, name := range s.cameras {
			feed := venue.Feed{Name: name, Title: strings.ToUpper(name[:1]) + name[1:], LiveDelaySeconds: s.delay, Sounds: make([]venue.Sound, s.sounds[name])}
			if feed.Source = strings.Replace(freeport.Address(t), "127.0.0.1", "rtmp://0.0.0.0", 1); s.passThrough {
				feed.PassthroughKbps = s.ladder[:1]
			}
			v.Feeds = append(v.Feeds, feed)
		}
	}})
	h.launch("camera", h.bin, "camera", "--dir", h.path(node.EncoderFolder))
	for _, feed := range h.venue.Feeds {
		h.work.Go(func() {
			for h.wait(0.3) { // until the encoder listens
				s.film(h, strings.Replace(feed.Source, "0.0.0.0", "127.0.0.1", 1)+"/live/"+h.keysOf(node.EncoderFolder).CameraKey())
			}
		})
		h.wait(0.7) // so that no two have their key frames together
	}
	rig.Eventually(t, func() error {
		feeds, _ := h.feeds(h.web(nil), h.servers()...)
		for _, name := range s.cameras {
			if !slices.ContainsFunc(feeds, func(f discovery.Feed) bool { return f.Name == name && len(f.Dates) > 0 }) {
				return fmt.Errorf("%s has no dates yet. The encoder said:\n%s", name, h.Log("camera"))
			}
		}
		return nil
	})
	return h
}

// film lays the time's lowest 16 bits across a test card, a stripe for each. It leaves out no frame if it is held up.
func (s studio) film(h *fansHall, url string) {
	push := exec.CommandContext(h.ctx, "ffmpeg", strings.Fields(fmt.Sprintf("-v fatal -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r 30 -i - "+
		"-filter_complex [0]scale=%[1]d:32:flags=neighbor[clock];testsrc2=%[1]dx%[2]d:30[card];[card][clock]overlay=0:(H-h)/2;sine=r=48000,asetpts=PTS+1024 "+
		"-c:v libx264 -preset superfast -tune zerolatency -threads 1 -g 60 -sc_threshold 0 -b:v %[3]dk -maxrate %[3]dk -bufsize %[4]dk -c:a aac "+
		"-max_interleave_delta 1 -flush_packets 1 -f flv %[5]s", s.height*16/9, s.height, s.ladder[0]-140, s.ladder[0]/3, url))...)
	lens, _ := push.StdinPipe() // it fails only if the command has begun
	if push.Start() != nil {
		return
	}
	defer func() { _ = push.Wait() }()
	for due := time.Now(); h.wait(time.Until(due).Seconds()); due = due.Add(time.Second / 30) {
		var stripes [16]byte
		for bit := range stripes {
			stripes[bit] = byte(due.UnixMilli()>>bit&1) * 255
		}
		if _, err := lens.Write(stripes[:]); err != nil {
			return
		}
	}
}

// screen is one phone-sized page of a Chromium. See testdata/screens.mjs.
type screen struct {
	t        testing.TB
	number   int
	commands *json.Encoder
	answers  *json.Decoder
}

func openScreens(t testing.TB, count int) (all []screen) {
	cmd := exec.Command("node", "testdata/screens.mjs")
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	rig.Must(t, err)
	out, err := cmd.StdoutPipe()
	rig.Must(t, err)
	rig.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = in.Close()
		_ = cmd.Wait()
	})
	commands, answers := json.NewEncoder(in), json.NewDecoder(out)
	for number := range count {
		all = append(all, screen{t, number, commands, answers})
	}
	return all
}

func (s screen) do(command, argument string) json.RawMessage {
	s.t.Helper()
	var answer struct {
		Value json.RawMessage
		Error string
	}
	rig.Must(s.t, s.commands.Encode([]any{s.number, command, argument}))
	if rig.Must(s.t, s.answers.Decode(&answer)); answer.Error != "" {
		s.t.Fatalf("%s %s: %s", command, argument, answer.Error)
	}
	return answer.Value
}

func evaluate[T any](s screen, format string, args ...any) (value T) {
	s.t.Helper()
	rig.Must(s.t, json.Unmarshal(s.do("eval", fmt.Sprintf(format, args...)), &value))
	return value
}

// await waits for an expression to be true in the page.
func (s screen) await(format string, args ...any) {
	s.t.Helper()
	rig.Eventually(s.t, func() error {
		if time.Sleep(100 * time.Millisecond); evaluate[bool](s, "Boolean("+format+")", args...) {
			return nil
		}
		return fmt.Errorf("never true: %s\nThe page says:\n%s", fmt.Sprintf(format, args...), evaluate[string](s, "document.body.innerText"))
	})
}

// openPage has a new fan watch the first camera.
func (s screen) openPage(h *fansHall) {
	_, ticket, _ := h.newFan()
	s.do("goto", h.url("e0")+"/#ticket="+ticket)
	s.await("shown.length > 0")
}

// picture is one that was shown. Its times are in ms, and At is a Unix time.
type picture struct {
	At, Behind   float64
	Tile, Height int
}

// pictures waits for those of some seconds from a time on.
func (s screen) pictures(from time.Time, seconds float64) []picture {
	s.t.Helper()
	to := float64(from.UnixMilli()) + 1000*seconds
	time.Sleep(time.Until(time.UnixMilli(int64(to))))
	s.await("shown.at(-1)?.at > %f", to)
	return evaluate[[]picture](s, "shown.filter(({ at }) => at >= %d && at <= %f)", from.UnixMilli(), to)
}

// afterTap waits for the first picture that the last tap has brought, and tells when that tap was.
func (s screen) afterTap() (tapped time.Time, first picture) {
	s.t.Helper()
	const find = "shown.find(({ opened }) => opened > tapped)"
	s.await(find)
	return time.UnixMilli(int64(evaluate[float64](s, "tapped"))), evaluate[picture](s, find)
}

// behind is the median delay of some pictures, and stand the longest time between two.
func behind(pictures []picture) float64 {
	var ms []float64
	for _, p := range pictures {
		ms = append(ms, p.Behind)
	}
	return median(ms)
}

func stand(pictures []picture) (ms float64) {
	for i := 1; i < len(pictures); i++ {
		ms = max(ms, pictures[i].At-pictures[i-1].At)
	}
	return ms
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return math.Inf(1)
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
