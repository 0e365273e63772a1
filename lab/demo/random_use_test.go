package demo_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

var (
	// randomFor tries the controls in random orders; no gain was measured. It is off because go test should stay quick. Turn it on after
	// a change to the fan page (journal/bugs/n-players-8-stale-pause-button.md).
	randomFor    = flag.Duration("random-for", 0, "for how long TestRandomUseOfThePage works the page")
	randomSeed   = flag.Uint64("random-seed", 1, "draws its moves and faults")
	randomFaults = flag.Bool("random-faults", true, "without faults, it also checks that the controls keep the instant")
)

// openFarHall has no cameras, and 20 ms each way between the browser and the links.
func openFarHall(t *testing.T) *hall {
	config := demo.Config{Ladder: thin, LinkKbps: 30_000, Loopback: true}
	h := startHall(t, config, (*demo.Demo).Door)
	to := strings.TrimPrefix(h.air.url, "http://")
	l, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	t.Cleanup(func() { l.Close() })
	pass := func(dst, src net.Conn) {
		type chunk struct {
			b  []byte
			at time.Time
		}
		q := make(chan chunk, 256)
		go func() {
			for c := range q {
				time.Sleep(time.Until(c.at))
				_, _ = dst.Write(c.b)
			}
			dst.Close()
		}()
		for {
			b := make([]byte, 16<<10)
			n, err := src.Read(b)
			q <- chunk{b[:n], time.Now().Add(20 * time.Millisecond)}
			if err != nil {
				close(q)
				return
			}
		}
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pass(c, far)
				go pass(far, c)
			}
		}
	}()
	h.air.url = "http://" + l.Addr().String()
	return h
}

// unsteadyCamera films a clock. It and its encoder may each stop and start.
type unsteadyCamera struct {
	h         *hall
	t         *testing.T
	name, url string
	stopRun   func()
	stopPush  func()
}

func (c *unsteadyCamera) run() {
	if c.stopRun != nil {
		return
	}
	client := ingest.New(c.h.Venue, c.h.rig.Keys(node.EncoderFolder).ClientTLS(trust.Origin))
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		_ = camera.Run(ctx, client, c.h.Venue, venue.Feed{Name: c.name, Title: c.name, Preset: "ultrafast", Source: strings.Replace(c.url, "127.0.0.1", "0.0.0.0", 1)}, c.h.CameraKey, new(node.Loop))
	})
	c.stopRun = func() { cancel(); client.Close(); wg.Wait(); c.stopRun = nil }
}

func (c *unsteadyCamera) push() {
	if c.stopPush != nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ctx.Err() == nil {
			push := exec.CommandContext(ctx, "ffmpeg", strings.Fields("-v quiet -probesize 32 -f rawvideo -pix_fmt gray -s 16x1 -r 30 -i - "+
				"-vf scale=320:180:flags=neighbor,setsar=1,format=yuv420p -c:v libx264 -preset ultrafast -tune zerolatency -g 30 "+
				"-muxdelay 0 -pes_payload_size 0 -flush_packets 1 -f mpegts "+c.url+"?latency=20000&passphrase="+c.h.CameraKey())...)
			push.Cancel = func() error { return push.Process.Signal(syscall.SIGINT) }
			push.WaitDelay = time.Second
			lens, _ := push.StdinPipe()
			if push.Start() == nil {
				go film(lens)
				_ = push.Wait()
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
	c.stopPush = func() { cancel(); wg.Wait(); c.stopPush = nil }
}

func (c *unsteadyCamera) stop() {
	if c.stopPush != nil {
		c.stopPush()
	}
	if c.stopRun != nil {
		c.stopRun()
	}
}

// descendants lists this process's descendants whose command line has some text.
func descendants(text string) (pids []int) {
	parent := map[int]int{}
	entries, _ := os.ReadDir("/proc")
	for _, e := range entries {
		if pid, err := strconv.Atoi(e.Name()); err == nil {
			if stat, err := os.ReadFile("/proc/" + e.Name() + "/stat"); err == nil {
				fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
				parent[pid], _ = strconv.Atoi(fields[1])
			}
		}
	}
	for pid := range parent {
		for p := parent[pid]; p > 1; p = parent[p] {
			if p == os.Getpid() {
				if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); strings.Contains(string(line), text) {
					pids = append(pids, pid)
				}
				break
			}
		}
	}
	return pids
}

// thumbScript works the page from within.
const thumbScript = `spy.wire = null, spy.clock = true, window.thumb = {
	hidden: false,
	hide(h) { thumb.hidden = h; document.dispatchEvent(new Event("visibilitychange")) },
	pick(sel, r) { const all = [...document.querySelectorAll(sel)].filter(b => !b.parentElement.hidden); const b = all[Math.floor(r*all.length)]; b?.click(); return b ? (b.dataset.feed ?? b.dataset.angle) : "" },
	scrub(r) { scrubber.valueAsNumber = r; for (const e of ["input", "change"]) scrubber.dispatchEvent(new Event(e, {bubbles: true})) },
	state() { const b = video.buffered; return JSON.stringify({now: now.innerText, time: time.innerText, speed: speed.innerText, button: pause.ariaLabel, live: live.ariaPressed, notice: notice.hidden ? "" : notice.innerText,
		t: video.currentTime, dur: video.duration, paused: video.paused, ended: video.ended, seeking: video.seeking, rs: video.readyState, rate: video.playbackRate, err: video.error?.message, still: !still.hidden,
		buffered: Array.from({length: b.length}, (_, i) => [b.start(i), b.end(i)]), grant: grant.textContent, errors: spy.errors}) },
}, Object.defineProperty(document, "hidden", {get: () => thumb.hidden}), video.addEventListener("error", () => spy.errors.push("video: " + video.error?.message)), panel.open = true, 0`

// A fan works the page at random, amid faults. Each time that all is well again, the picture must move within 10 s.
func TestRandomUseOfThePage(t *testing.T) {
	if *randomFor == 0 {
		t.Skip("needs -random-for, as make random gives")
	}
	h := openFarHall(t)
	var cams []*unsteadyCamera
	for _, name := range []string{"east", "west"} {
		c := &unsteadyCamera{h: h, t: t, name: name, url: "srt://" + freeport.Address(t)}
		c.run()
		time.Sleep(1300 * time.Millisecond)
		c.push()
		t.Cleanup(c.stop)
		cams = append(cams, c)
	}
	h.awaitFeed(t, "east")
	h.awaitFeed(t, "west")
	f := fan{h, h.openBrowser(t)}
	open := func() {
		f.do(t, "goto", "about:blank")
		f.do(t, "goto", "https://"+h.public(0)+"/#ticket="+h.ticket(t))
		f.do(t, "eval", thumbScript)
	}
	open()
	f.awaitPlay(t, 10)
	r := rand.New(rand.NewPCG(*randomSeed, 3))
	began := time.Now()
	var log []string
	note := func(format string, args ...any) {
		log = append(log, fmt.Sprintf("%6.2f ", time.Since(began).Seconds())+fmt.Sprintf(format, args...))
	}
	report := func(format string, args ...any) {
		t.Errorf("%s\n%s\n%s", fmt.Sprintf(format, args...), strings.Join(log[max(0, len(log)-22):], "\n"), eval[string](t, f.browser, "thumb.state()"))
	}
	var replays []string
	cut := func() {
		name := fmt.Sprint("r", len(replays))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		c := ingest.Cut{Name: name, Title: name, Feed: "east", Angles: []string{"west"}}
		now := media.InstantOf(time.Now())
		c.From, c.To = now.Add(-time.Duration(6000+r.IntN(6000))*time.Millisecond), now.Add(-time.Duration(1000+r.IntN(1000))*time.Millisecond)
		_, err := f.Origins.Cut(ctx, c)
		note("cut %s %v", name, err)
		replays = append(replays, name)
	}
	cut()
	var nodes []string
	for _, l := range h.Venue.Links {
		nodes = append(nodes, l.Name)
	}
	for _, l := range h.Venue.Origins {
		nodes = append(nodes, l.Name)
	}
	for _, l := range h.Venue.Controllers {
		nodes = append(nodes, l.Name)
	}
	signal := func(text string, s syscall.Signal) {
		for _, pid := range descendants(text) {
			_ = syscall.Kill(pid, s)
		}
	}
	do := func(js string) { note("%s -> %s", js, f.do(t, "eval", js)) }
	// keeps is for what must keep the instant
	keeps := func(js string) {
		f.do(t, "eval", "spy.frames = spy.frames.slice(-1), thumb.src = video.src")
		before := eval[string](t, f.browser, "thumb.state()")
		do(js)
		if *randomFaults || !strings.Contains(before, `"still":false`) || !strings.Contains(before, `"seeking":false`) || strings.Contains(before, `"rs":0`) || strings.Contains(before, `"rs":1`) || eval[bool](t, f.browser, "spy.frames[0].source !== thumb.src") {
			return
		}
		time.Sleep(500 * time.Millisecond)
		frames := f.frames(t)
		for i := 1; i < len(frames); i++ {
			if d := frames[i].since(frames[i-1]); d < -100 || d > 250 {
				report("JUMP of %.0f ms (new source %v), from %s", d, frames[i].Source != frames[i-1].Source, before)
				break
			}
		}
	}
	rounds, ops := 0, 0
	for time.Since(began) < *randomFor {
		rounds++
		for range 1 + r.IntN(12) {
			ops++
			k := r.IntN(13)
			if *randomFaults && r.IntN(3) == 0 {
				k = 100 + r.IntN(11)
			}
			name := nodes[r.IntN(len(nodes))]
			switch k {
			case 0:
				if eval[bool](t, f.browser, `!!document.querySelector("#cameras [aria-pressed=true]")`) {
					keeps(`thumb.pick("#cameras button:not([aria-pressed=true])", 0)`)
				} else {
					do(fmt.Sprintf(`thumb.pick("#cameras button", %.2f)`, r.Float64()*0.99))
				}
			case 1, 2:
				do(fmt.Sprintf(`thumb.pick("#replays button", %.2f)`, r.Float64()*r.Float64()*0.99))
			case 3:
				keeps(`thumb.pick("#angles button:not([aria-pressed=true])", 0)`)
			case 4, 5:
				keeps("pause.click()")
			case 6:
				keeps("speed.click()")
			case 7, 8:
				do(fmt.Sprintf("thumb.scrub(%.3f)", math.Max(0, math.Min(1, r.Float64()*1.3-0.15))))
			case 9:
				button, n := []string{"back", "forward"}[r.IntN(2)], 1+r.IntN(3)*r.IntN(15)
				note("%s x %d", button, n)
				for range n {
					f.do(t, "eval", "document.getElementById('"+button+"').click()")
					time.Sleep(time.Duration(r.IntN(60)) * time.Millisecond)
				}
			case 10:
				do("live.click()")
			case 11:
				do("thumb.hide(true)")
				time.Sleep(time.Duration(r.IntN(3000)) * time.Millisecond)
				do("thumb.hide(false)")
			case 12:
				if r.IntN(3) == 0 {
					cut()
				}
			case 100, 101:
				if name == "o1" {
					break
				}
				note("kill %s", name)
				_ = h.Kill(name)
			case 102, 103:
				note("stop %s", name)
				signal(h.Folder(name)+"\x00", syscall.SIGSTOP)
			case 104:
				group := [][]string{nodes[:4], nodes[:4], nodes[6:]}[r.IntN(3)]
				note("kill %v", group)
				for _, n := range group {
					_ = h.Kill(n)
				}
			case 105:
				c := cams[r.IntN(2)]
				note("encoder %s stops", c.name)
				c.stop()
			case 106:
				if c := cams[r.IntN(2)]; c.stopPush != nil {
					note("camera %s drops", c.name)
					c.stopPush()
				}
			case 107:
				span := time.Duration(r.IntN(12000)) * time.Millisecond
				note("page frozen for %v", span)
				signal("--type=renderer", syscall.SIGSTOP)
				time.Sleep(span)
				signal("--type=renderer", syscall.SIGCONT)
			case 108:
				name := replays[max(0, len(replays)-1-r.IntN(2))] + []string{"", "", ".west"}[r.IntN(3)]
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_, err := f.Origins.Withdraw(ctx, name)
				cancel()
				note("withdraw %s %v", name, err)
				cut()
			case 109, 110:
				note("start %s", name)
				signal(h.Folder(name)+"\x00", syscall.SIGCONT)
				_ = h.Start(name)
			}
			time.Sleep(time.Duration(r.IntN([]int{30, 300, 1200, 3500}[r.IntN(4)])) * time.Millisecond)
		}
		note("heal")
		signal("--records", syscall.SIGCONT)
		for _, n := range nodes {
			_ = h.Start(n)
		}
		for _, c := range cams {
			c.run()
			c.push()
		}
		if eval[string](t, f.browser, "pause.ariaLabel") == "Play" {
			do("pause.click()")
		}
		healed := time.Now()
		f.do(t, "eval", "spy.frames = spy.frames.slice(-1)")
		moving := func() bool {
			return eval[bool](t, f.browser, "spy.frames.length > 12 && performance.now() - spy.frames.at(-12).at < 2500 && still.hidden && notice.hidden")
		}
		limit := 10 * time.Second
		var at10 string
		for !moving() && time.Since(healed) < 45*time.Second {
			if time.Sleep(100 * time.Millisecond); at10 == "" && time.Since(healed) > limit {
				at10 = eval[string](t, f.browser, "thumb.state()")
			}
		}
		if took := time.Since(healed); !moving() {
			report("HUNG for 45 s")
			open()
		} else if took > limit {
			report("SLOW: back after %v; at 10 s %s", took, at10)
		}
		if errs := eval[[]string](t, f.browser, "spy.errors.splice(0)"); len(errs) > 0 {
			report("ERRORS %q", errs)
		}
	}
	t.Logf("%d rounds, %d operations", rounds, ops)
}
