package demo_test

import (
	"cmp"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// TestAnEvening is one story, since a hall is slow to open: each step starts where the last one ended.
//
//suite:test takes=4m
func TestAnEvening(t *testing.T) {
	t.Setenv("no_proxy", "") // ffmpeg must use the air: outside the hall, a link's address is someone else's
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 3000, Fans: 2})
	t.Run("stock players", func(t *testing.T) { stockPlayers(t, h) })
	f := fan{h, h.openBrowser(t)}
	f.tell(t, []step{
		{"stock hls.js plays from a link, and is steered off it when it dies", f.playsStockHLS},
		{"a bad ticket gets words and no video", f.isTurnedAway},
		{"the page plays the origin's bytes from several links", f.plays},
		{"it asked for its first parts in the handshake, and for nothing twice", f.openedAtOnce},
		{"a tap switches camera", f.switchesCamera},
		{"a replay appears, plays, and gives way to the camera", f.playsReplay},
		{"it follows a grant down and up, with each segment at one rung", f.followsGrant},
		{"killing a link in mid-piece causes no long stall", f.outlivesLink},
		{"killing the leader causes no long stall", f.outlivesLeader},
		{"it says when it is offline, and finds a link that it did not have", f.walks},
		{"feeds pushed by SRT and RTMP reach the screen", f.seesPushedFeeds},
		{"the page and a gateway follow an encoder that starts again", f.followsRestart},
		{"a page's own hls.js plays from the library", f.playsOwnHLS},
		{"a newcomer at the door waits for capacity, and then plays", f.waitsForCapacity},
		{"with no controller it plays on at the lowest rung", f.outlivesControllers},
		{"and stock hls.js finds that rung too", f.findsLowestRung},
	})
}

type step struct {
	name string
	run  func(*testing.T)
}

// tell runs the steps of a story, up to the first that fails.
func (f fan) tell(t *testing.T, steps []step) {
	for _, step := range steps {
		if !t.Run(step.name, step.run) {
			return
		}
		if errors := eval[[]string](t, f.browser, "window.spy?.errors ?? []"); len(errors) > 0 {
			t.Fatalf("the page threw %q", errors)
		}
	}
}

type fan struct {
	*hall
	*browser
}

func (f fan) isTurnedAway(t *testing.T) {
	f.do(t, "goto", "https://"+f.public(1)+"/#ticket="+f.ticket(t)+"x")
	f.awaitNotice(t, "This ticket was not accepted")
	if got := f.received(t, f.hall); len(got) > 0 {
		t.Errorf("got video: %v", got)
	}
}

func (f fan) plays(t *testing.T) {
	f.do(t, "goto", "https://"+f.public(0)+"/#ticket="+f.ticket(t))
	f.do(t, "tap", "summary")
	f.awaitHeight(t, topHeight)
	f.awaitPlay(t, 2)
	decoded, links := f.decoded(t, f.hall, "camera1"), map[media.Ref]string{}
	wantUnbroken(t, decoded)
	var shared bool
	for _, p := range f.received(t, f.hall) {
		links[p.ref] = cmp.Or(links[p.ref], p.host)
		shared = shared || links[p.ref] != p.host && slices.ContainsFunc(decoded, p.isOf)
	}
	if !shared {
		t.Error("no segment came over two links")
	}
	f.await(t, `grant.innerText.startsWith("Granted 0.7 Mbit/s") && segments.children.length > 0`)
}

func (f fan) openedAtOnce(t *testing.T) {
	var opens bool
	rig.Must(t, proto.Each(eval[[]byte](t, f.browser, "spy.greetings[0]"), func(m proto.Message) error {
		subscription, ok := m.(*proto.Subscription)
		opens = opens || ok && len(subscription.Wishes) > 0
		return nil
	}))
	if !opens {
		t.Error("the first greeting wishes for nothing")
	}
	// The page's own link is asked for the venue and the feeds by the preloads alone.
	got := eval[[]string](t, f.browser, `performance.getEntriesByType("resource").map((e) => e.initiatorType + " " + e.name.replace(origin, ""))
		.filter((name) => /^\w+ \/(v1\/venue|v1\/feeds\?after=|[\w.]+)$/.test(name)).sort()`)
	if want := []string{"link /v1/feeds?after=", "link /v1/venue", "script /main.js"}; !slices.Equal(got, want) {
		t.Errorf("the page loaded %q, want %q", got, want)
	}
}

func (f fan) switchesCamera(t *testing.T) {
	f.watch(t, "camera2")
	f.forget(t)
	f.awaitPlay(t, 3)
	wantUnbroken(t, f.decoded(t, f.hall, "camera2"))
	if !slices.ContainsFunc(f.received(t, f.hall), func(p passage) bool { return p.ref.Feed == "camera2" }) {
		t.Error("nothing of camera2 came")
	}
}

func (f fan) playsReplay(t *testing.T) {
	_, err := f.Origins.Cut(t.Context(), ingest.Cut{Name: "goal", Title: "Goal!", Feed: "camera1", Seconds: 4})
	rig.Must(t, err)
	f.forget(t)
	f.watch(t, "goal")
	f.await(t, `now.innerText === "Two"`)
	f.await(t, "spy.frames.some((f) => f.mediaTime > 3.5 && f.mediaTime < 4.1 && f.at > spy.tapped + 3000)")
	replayed := slices.DeleteFunc(f.decoded(t, f.hall, "goal", "camera2"), func(part *media.Header) bool { return part.Ref.Feed != "goal" })
	if wantUnbroken(t, replayed); len(replayed) != 2*media.Parts {
		t.Errorf("the decoder got %d parts of a replay of two segments", len(replayed))
	}
	f.awaitHeight(t, topHeight)
}

// crowd brings in viewers who reach every link, and returns how to send them away.
func (h *hall) crowd(t *testing.T, viewers int, pause time.Duration) (leave func()) {
	var paths []viewer.Path
	for _, link := range h.Venue.Links {
		paths = append(paths, viewer.Path{Link: link.ID, Address: h.door + "/" + link.Name})
	}
	var all []*viewer.Viewer
	leave = func() {
		for _, v := range all {
			v.Leave()
			v.Close()
		}
		all = nil
	}
	t.Cleanup(leave)
	for range viewers {
		v, err := viewer.Open(viewer.Config{
			Ticket: h.ticket(t), ManifestKeys: h.Authority.ManifestKeys(), Paths: paths, OnPart: func(*viewer.Part) {},
		})
		rig.Must(t, err)
		v.Watch("camera1")
		all = append(all, v)
		time.Sleep(pause)
	}
	return leave
}

func (f fan) followsGrant(t *testing.T) {
	f.forget(t)
	leave := f.crowd(t, 26, 150*time.Millisecond)
	f.await(t, `/^Granted 0.[14]/.test(grant.innerText) && spy.frames.at(-1).height < %d`, topHeight)
	leave()
	f.awaitHeight(t, topHeight)
	decoded := f.decoded(t, f.hall, "camera2")
	wantUnbroken(t, decoded)
	// A segment may begin again at a lower rung before any of it has played, if the phone is pressed for time or has none of it yet.
	// No other bytes of a second rung may come.
	traffic, begunAgain := f.traffic(t, f.hall), map[int]bool{}
	for _, played := range decoded {
		var rungs []plan.Rung // that were wished for, in order
		came := map[plan.Rung]bool{}
		isOfSegment := func(p passage) bool { return p.ref.Feed == played.Ref.Feed && p.ref.Seq == played.Ref.Seq }
		for _, p := range traffic {
			switch {
			case !isOfSegment(p):
			case p.header == nil:
				if last := len(rungs) - 1; last >= 0 && p.ref.Rung != rungs[last] && came[rungs[last]] && !p.pressed() {
					t.Fatalf("%v was wished for with time in hand, after bytes of rung %d had come", p.ref, rungs[last])
				}
				rungs = append(rungs, p.ref.Rung)
			case p.ref.Rung != played.Ref.Rung:
				begunAgain[p.ref.Seq], came[p.ref.Rung] = true, true
				if p.ref.Rung < played.Ref.Rung || len(rungs) > 0 && !slices.Contains(rungs, p.ref.Rung) {
					t.Fatalf("%v played, but bytes of %v came too, from %s, after wishes for %v", played.Ref, p.ref, p.host, slices.Compact(rungs))
				}
			}
		}
		if slices.Reverse(rungs); begunAgain[played.Ref.Seq] && !slices.IsSorted(rungs) {
			t.Fatalf("%v began again, and its rung did not only fall: the last wishes first, %v", played.Ref, slices.Compact(rungs))
		}
	}
	if len(begunAgain) > 2 { // one fall of the grant can catch the two that are under way
		t.Errorf("these segments all began again: %v", begunAgain)
	}
}

// wantNoLongStall plays on for longer than the buffer lasts.
func (f fan) wantNoLongStall(t *testing.T) []*media.Header {
	t.Helper()
	f.awaitPlay(t, 6)
	stall := f.longestStall(t)
	if t.Logf("the picture stood still for at most %v", stall); stall > time.Second {
		t.Error("that is over 1 s")
	}
	decoded := f.decoded(t, f.hall, "camera2")
	wantUnbroken(t, decoded)
	return decoded
}

// kill presses one of the console's buttons.
func (h *hall) kill(t *testing.T, what string) {
	console := serve(t, h.Console())
	page, err := httpcall.Do(t.Context(), http.DefaultClient, http.MethodGet, console+"/", nil, 1<<20)
	rig.Must(t, err)
	if !strings.Contains(string(page.Bytes), `<button value="`+what+`">`) {
		t.Fatalf("the console has no button to kill %s", what)
	}
	answer, err := httpcall.Do(t.Context(), http.DefaultClient, http.MethodPost, console+"/kill/"+what, nil, 1<<20)
	rig.Must(t, err)
	rig.Must(t, answer.Err())
}

func (h *hall) killLinkInMidPiece(t testing.TB) (link venue.Link) {
	killed := make(chan venue.Link, 1)
	h.air.setTrap(func(address string) {
		link := h.Venue.Links[slices.IndexFunc(h.Venue.Links, func(l venue.Link) bool { return l.Public == address })]
		if err := h.Kill(link.Name); err != nil {
			t.Error(err)
		}
		killed <- link
	})
	select {
	case link = <-killed:
	case <-time.After(30 * time.Second):
		t.Fatal("no link sent video")
	}
	return link
}

// outlivesLink wants a link to die in a segment that it has begun, and the others to finish that. The trap cannot see through
// TLS, so it may cut a link's first piece of a segment. That kill is held to the same limits, and another follows.
func (f fan) outlivesLink(t *testing.T) {
	for range 3 {
		f.forget(t)
		f.awaitKeyFrame(t, "camera2")
		link := f.killLinkInMidPiece(t)
		decoded, traffic := f.wantNoLongStall(t), f.traffic(t, f.hall)
		rig.Must(t, f.Start(link.Name))
		var last passage // the dead link's last piece
		for _, p := range traffic {
			if p.host == link.Public && p.header != nil {
				last = p
			}
		}
		for _, part := range decoded {
			if part.Ref == last.ref && part.Index >= last.index && owed(traffic, link.Public, part) != 0 {
				t.Logf("%s sent part %d of %v, and died owing part %d, which the others brought", link.Name, last.index, part.Ref, part.Index)
				return
			}
		}
		t.Logf("%s died between two segments", link.Name)
	}
	t.Error("no link died in a segment that it had begun, so the test showed less than it should")
}

// awaitKeyFrame returns just after a feed's next key frame has gone out.
func (h *hall) awaitKeyFrame(t testing.TB, feed string) {
	newest := func() int {
		feeds, err := h.Origins.Feeds(t.Context())
		rig.Must(t, err)
		return slices.Max(feeds[slices.IndexFunc(feeds, func(f ingest.Status) bool { return f.Name == feed })].Seqs)
	}
	for seq := newest(); newest() == seq; {
		time.Sleep(media.PartTime / 4)
	}
	time.Sleep(2 * media.PartTime)
}

func (f fan) outlivesLeader(t *testing.T) {
	f.forget(t)
	f.kill(t, "leader")
	f.wantNoLongStall(t)
	f.await(t, `/by plan (?!1\.)/.test(grant.innerText)`)
}

func (f fan) walks(t *testing.T) {
	defer f.air.walk()
	var held, all []string
	for _, link := range f.Venue.Links {
		if all = append(all, link.Public); strings.Contains(eval[string](t, f.browser, "links.innerText"), link.Name) {
			held = append(held, link.Public)
		}
	}
	f.air.walk(all...)
	f.awaitNotice(t, "You are offline")
	f.air.walk(held...)
	f.awaitPlay(t, 2)
	f.await(t, "notice.hidden")
}

func (f fan) seesPushedFeeds(t *testing.T) {
	pushes := []struct{ name, path, format, colour, is string }{
		{"srt", "?passphrase=", "mpegts", "red", "r > 200 && b < 50"},
		{"rtmp", "/live/", "flv", "blue", "b > 200 && r < 50"},
	}
	for _, p := range pushes {
		url := p.name + "://" + freeport.Address(t)
		f.Film(demo.Camera{Name: p.name, Source: strings.Replace(url, "127.0.0.1", "0.0.0.0", 1)})
		push := fmt.Sprintf("ffmpeg -nostdin -v quiet -re -f lavfi -i color=%s:320x180 -t 20 -c:v libx264 -preset ultrafast -g 25 -f %s %s", p.colour, p.format, url+p.path+f.CameraKey())
		// Like a real camera, it calls until it gets through.
		background(t, exec.Command("sh", "-c", "for try in $(seq 100); do "+push+" && break; sleep 0.2; done"))
	}
	for _, p := range pushes {
		f.watch(t, p.name)
		f.await(t, "(([r, , b]) => %s)(spy.pixels(1))", p.is)
		f.awaitPlay(t, 1)
	}
}

// playsOwnHLS borrows the video element of a page that has no ticket.
func (f fan) playsOwnHLS(t *testing.T) {
	f.do(t, "goto", "https://"+f.public(2))
	f.awaitNotice(t, "You need a ticket")
	f.do(t, "load", "hls.js/dist/hls.min.js")
	f.do(t, "eval", fmt.Sprintf(`import("/player/main.js").then(async ({ Kestrel }) => {
		const kestrel = await Kestrel.connect({ url: origin, ticket: %q }), hls = new Hls(kestrel.hlsConfig);
		hls.attachMedia(video), hls.loadSource(kestrel.source("camera2"));
	})`, f.ticket(t)))
	f.awaitHeight(t, topHeight)
	wantUnbroken(t, f.decoded(t, f.hall, "camera2"))
	f.forget(t)
	f.wantNoLongStall(t)
}

func (f fan) waitsForCapacity(t *testing.T) {
	f.do(t, "goto", "about:blank")
	leave := f.crowd(t, 90, 20*time.Millisecond)
	f.do(t, "goto", f.door)
	f.awaitNotice(t, "Waiting for capacity")
	leave()
	f.awaitPlay(t, 2)
	f.await(t, "notice.hidden")
}

func (f fan) outlivesControllers(t *testing.T) {
	f.do(t, "goto", "https://"+f.public(1)+"/#ticket="+f.ticket(t))
	f.watch(t, "camera2")
	f.awaitHeight(t, topHeight)
	f.forget(t)
	for _, c := range f.Venue.Controllers {
		rig.Must(t, f.Kill(c.Name))
	}
	f.awaitHeight(t, lowestHeight)
	if decoded := f.wantNoLongStall(t); decoded[len(decoded)-1].Ref.Rung != 0 {
		t.Errorf("played %v", decoded[len(decoded)-1].Ref)
	}
}
