package demo_test

import (
	"crypto/tls"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/lab/demo"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// slow adds a real expiry; no gain was measured. It is off because go test should stay quick. Turn it on before a change lands
// (journal/test-time.md).
var slow = flag.Bool("slow", false, "run the test that waits two minutes for certificates to run out, as make test-full does")

// TestCertificatesRunOut is one story, of one page that is opened from L0 and never loaded again, beside an app.
//
//suite:test takes=170s
func TestCertificatesRunOut(t *testing.T) {
	if !*slow {
		t.Skip("needs -slow, as make test-full gives")
	}
	h := openHall(t, camera.Pattern, demo.Config{Ladder: thin, LinkKbps: 3000})
	f := &lapsing{fan: fan{h, h.openBrowser(t)}}
	t.Cleanup(func() {
		if f.app != nil {
			f.app.Close()
		}
	})
	f.tell(t, []step{
		{"a link's has run out: it serves no page, and is shown no ticket", f.shunsExpiredLink},
		{"that of the page's own link runs out in mid-viewing", f.outlivesOwnCertificate},
		{"one origin's has run out", f.outlivesOriginCertificate},
		{"both origins' have run out, and are renewed", f.waitsForOrigins},
		{"every link's has run out, and is renewed", f.waitsForLinks},
	})
}

type lapsing struct {
	fan
	app      *viewer.Viewer
	appPlays atomic.Int64 // segments
}

const aYear = 365 * 24 * time.Hour

// redate restarts nodes with a certificate that has so long left. A reload would not take one that has run out.
func (f *lapsing) redate(t *testing.T, left time.Duration, file, root string, names ...string) {
	for _, name := range names {
		rig.Must(t, f.Kill(name))
		rig.Expire(t, f.Folder(name), file, root, time.Now().Add(left))
		rig.Must(t, f.Start(name))
	}
}

// awaitHandshake waits until a link listens, and its handshake ends in these words.
func (f *lapsing) awaitHandshake(t *testing.T, link int, want string) {
	rig.Eventually(t, func() error {
		conn, err := f.DialLink(t.Context(), "tcp", f.public(link))
		if err != nil {
			return err
		}
		defer conn.Close()
		host, _, _ := strings.Cut(f.public(link), ":")
		if got := fmt.Sprint(tls.Client(conn, &tls.Config{RootCAs: f.Authority.PhoneRoots(), ServerName: host}).Handshake()); !strings.Contains(got, want) {
			return fmt.Errorf("the handshake ends in %s", got)
		}
		return nil
	})
}

// wantBothPlay fails unless the page and the app play on, and the page has had no word with these links since forgetWords.
func (f *lapsing) wantBothPlay(t *testing.T, without ...int) {
	t.Helper()
	before := f.appPlays.Load()
	f.wantNoLongStall(t)
	rig.Eventually(t, func() error {
		if f.appPlays.Load() < before+2 {
			return fmt.Errorf("the app has %+v", f.app.Status())
		}
		return nil
	})
	f.wantNoWordWith(t, without...)
}

func (f *lapsing) forgetWords(t *testing.T) {
	f.do(t, "eval", "spy.hosts.clear()")
	f.air.tap.told.Clear()
}

func (f *lapsing) wantNoWordWith(t *testing.T, links ...int) {
	t.Helper()
	hosts := eval[[]string](t, f.browser, "[...spy.hosts]")
	for _, link := range links {
		if f.air.tap.hasTold(f.public(link), time.Time{}) {
			t.Errorf("the page or the app has sent L%d more than a handshake", link)
		}
		if slices.Contains(hosts, f.public(link)) {
			t.Errorf("the page has a path to L%d", link)
		}
		if slices.ContainsFunc(f.app.Status().Paths, func(p plan.Path) bool { return p.Link == f.Venue.Links[link].ID && p.State == plan.Up }) {
			t.Errorf("the app has a path to L%d", link)
		}
	}
}

func (f *lapsing) shunsExpiredLink(t *testing.T) {
	f.redate(t, -time.Minute, "public.pem", "public", "L1")
	f.awaitHandshake(t, 1, "expired")
	if _, failure := f.try(t, "goto", "https://"+f.public(1)+"/#ticket="+f.ticket(t)); !strings.Contains(failure, "ERR_CERT_DATE_INVALID") {
		t.Fatalf("opening its page ends in %q", failure)
	}
	rig.Eventually(t, func() error { // Chromium's own page about it would break off the next navigation
		if at, _ := f.try(t, "eval", "location.protocol"); string(at) != `"chrome-error:"` {
			return fmt.Errorf("the browser is at %s", at)
		}
		return nil
	})
	var paths []viewer.Path
	for _, link := range f.Venue.Links {
		paths = append(paths, viewer.Path{Link: link.ID, Address: link.Public})
	}
	f.app = f.rig.OpenFan(viewer.Config{
		Ticket: f.ticket(t), Paths: paths,
		DialContext: f.air.dial, OnPart: func(p *viewer.Part) {
			if p.Index == 0 {
				f.appPlays.Add(1)
			}
		},
	})
	f.app.Watch("camera2")

	f.do(t, "goto", "https://"+f.public(0)+"/#ticket="+f.ticket(t))
	f.do(t, "tap", "summary")
	f.watch(t, "camera2")
	f.awaitPlay(t, 1)
	f.forget(t)
	f.await(t, `links.innerText.includes("L2")`) // which takes its place
	f.wantBothPlay(t, 1)
}

func (f *lapsing) outlivesOwnCertificate(t *testing.T) {
	f.forget(t)
	killed := time.Now()
	runsOut := killed.Add(15 * time.Second)
	f.redate(t, 15*time.Second, "public.pem", "public", "L0")
	for !f.air.tap.hasTold(f.public(0), killed) {
		if time.Now().After(runsOut) {
			t.Fatal("the tap has missed a greeting")
		}
		time.Sleep(10 * time.Millisecond)
	}
	f.forgetWords(t) // only now can the spy see no last frame of the old connection
	f.await(t, "spy.hosts.has(%q)", f.public(0))
	f.awaitHandshake(t, 0, "expired")

	// Open connections go on, and Chromium remembers for a while that it has accepted this certificate. So it is shown another.
	f.redate(t, -time.Minute, "public.pem", "public", "L0")
	f.awaitHandshake(t, 0, "expired")
	f.awaitPlay(t, 1)
	f.forgetWords(t)
	f.wantBothPlay(t, 0, 1)

	// The page needs nothing more from its own link: not the list of feeds, nor what a decoder needs for a new one.
	_, err := f.Origins.Cut(t.Context(), ingest.Cut{Name: "goal", Title: "Goal!", Feed: "camera1", Seconds: 4})
	rig.Must(t, err)
	f.forget(t)
	f.watch(t, "goal")
	f.await(t, `now.innerText === "Two"`)
	f.awaitPlay(t, 1)
	if decoded := f.decoded(t, f.hall, "goal", "camera2"); !slices.ContainsFunc(decoded, func(part *media.Header) bool { return part.Ref.Feed == "goal" }) {
		t.Errorf("the decoder got %v", decoded)
	}
}

// An origin's certificate is between it and the other nodes. Parts are signed by a bare key, which has no dates.
func (f *lapsing) outlivesOriginCertificate(t *testing.T) {
	f.forget(t)
	f.redate(t, -time.Minute, "node.pem", "node", f.Venue.Origins[0].Name)
	f.wantBothPlay(t, 1)
}

func (f *lapsing) waitsForOrigins(t *testing.T) {
	f.forget(t)
	f.redate(t, -time.Minute, "node.pem", "node", f.Venue.Origins[1].Name)
	f.awaitNotice(t, "This camera is off the air")
	stoppedAt := f.appPlays.Load()
	if time.Sleep(2 * plan.SegmentTime); f.appPlays.Load() != stoppedAt {
		t.Error("the app plays on")
	}
	f.redate(t, aYear, "node.pem", "node", f.Venue.Origins[0].Name, f.Venue.Origins[1].Name)
	f.wantBothResume(t)
}

func (f *lapsing) wantBothResume(t *testing.T) {
	f.awaitPlay(t, 4)
	f.await(t, "notice.hidden")
	f.decoded(t, f.hall, "camera2")
	f.forget(t)
	f.wantBothPlay(t)
}

// A venue's own certificate is on every link, and so runs out on all of them at once.
func (f *lapsing) waitsForLinks(t *testing.T) {
	f.forget(t)
	f.redate(t, -time.Minute, "public.pem", "public", "L0", "L1", "L2", "L3")
	f.awaitNotice(t, "You are offline")
	f.forgetWords(t)
	for link := range f.Venue.Links {
		f.awaitHandshake(t, link, "expired")
	}
	time.Sleep(2 * time.Second) // in which both dial every link many times
	f.wantNoWordWith(t, 0, 1, 2, 3)
	f.redate(t, aYear, "public.pem", "public", "L0", "L1", "L2", "L3")
	f.wantBothResume(t)
}
