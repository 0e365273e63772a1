package deploy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/relay"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// securitySupply opens the connection by which a link fetches from an origin or from another link.
func securitySupply(address string, config *tls.Config) (net.Conn, *bufio.Reader, error) {
	conn, err := tls.DialWithDialer(securityDialer(0), "tcp", address, config)
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
	_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: kestrel\r\nConnection: Upgrade\r\nUpgrade: kestrel-supply/%d\r\n\r\n", relay.URL, proto.Version)
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		err = fmt.Errorf("%s answers %s", address, response.Status)
	}
	if err != nil {
		conn.Close()
		return nil, nil, err
	}
	return conn, in, conn.SetDeadline(time.Time{})
}

// securityAskOverAndOver asks for the same part as fast as it is heard. It leaves the answers to its first 500,000 fetches
// unread for a moment, which is within what a node will queue for it.
func securityAskOverAndOver(ctx context.Context, address string, config *tls.Config, fetch *proto.Fetch, asked *atomic.Int64) {
	const batch = 1000
	fetches := bytes.Repeat(proto.AppendFramed(nil, fetch), batch)
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		conn, in, err := securitySupply(address, config)
		if err != nil {
			continue
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		_, err = conn.Write(proto.AppendFramed(nil, fetch))
		time.Sleep(500 * time.Millisecond) // so that a link has the part
		for sent := 0; err == nil; sent += batch {
			if sent == 500_000 {
				go func() { _, _ = io.Copy(io.Discard, in) }()
			}
			_, err = conn.Write(fetches)
			asked.Add(batch)
		}
		stop()
		conn.Close()
	}
}

// A stolen link may worsen service only for the phones that reach it. Here it asks the others, over its one connection to
// each, for the last part of a replay. That part has no bytes, as in any replay whose end is marked inside a segment.
func TestBugAStolenLinkCannotStallFansWhoDoNotReachIt(t *testing.T) {
	if knownbug.MayFail(t, "S4") {
		return
	}
	for _, victims := range []string{"origins", "links"} {
		t.Run("by asking the "+victims, func(t *testing.T) {
			h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{800, 1400} })
			securityServe(h, "c0", "o0", "o1", "L0", "L1")
			h.film()
			operator := ingest.New(h.venue, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
			defer operator.Close()
			feeds, err := operator.Feeds(t.Context())
			rig.Must(t, err)
			_, err = operator.Cut(t.Context(), ingest.Cut{Name: "goal", Feed: feeds[0].FullName, FirstSeq: new(0), Parts: 15})
			rig.Must(t, err)
			feeds, err = operator.Feeds(t.Context())
			rig.Must(t, err)
			replay := feeds[slices.IndexFunc(feeds, func(f ingest.Status) bool { return f.Length > 0 })]
			fetch := &proto.Fetch{Ref: media.ParseID(replay.FullName).Ref(1, 0), From: media.Parts - 1}

			fan := h.seat(h.tickets("1")[0], 0, 1)
			h.wantPlaying(t, 0)
			time.Sleep(4 * time.Second)
			h.mu.Lock()
			fan.stalls = nil
			h.mu.Unlock()

			addresses := []string{h.venue.Origins[0].Address, h.venue.Origins[1].Address}
			if victims == "links" {
				addresses = []string{h.venue.Links[0].Address, h.venue.Links[1].Address}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			var thief sync.WaitGroup
			var asked atomic.Int64
			for _, address := range addresses {
				thief.Go(func() { securityAskOverAndOver(ctx, address, h.showing("L2"), fetch, &asked) })
			}
			thief.Wait()

			h.mu.Lock()
			defer h.mu.Unlock()
			stalls := append(fan.stalls, time.Since(fan.last.Plays)-fan.last.PlayTime)
			if t.Logf("the thief sent %d fetches, and the stalls were %v", asked.Load(), stalls); slices.Max(stalls) > time.Second {
				t.Errorf("a fan on two honest links stalled for %v", slices.Max(stalls))
			}
		})
	}
}

// The venue file says of `revoked` that no other node connects with them, and operating.md that it takes a reload.
func TestBugARevokedLinkIsSentNoMoreVideo(t *testing.T) {
	if knownbug.MayFail(t, "S5") {
		return
	}
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{50, 100} })
	securityServe(h, "o0", "o1")
	h.film()
	conn, in, err := securitySupply(h.venue.Origins[0].Address, h.showing("L2"))
	rig.Must(t, err)
	defer conn.Close()

	h.venue.Links, h.venue.Revoked = h.venue.Links[:2], []string{"L2"}
	h.init()
	h.reload(t, "o0")
	h.reload(t, "o1")
	time.Sleep(5 * time.Second)

	operator := ingest.New(h.venue, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
	defer operator.Close()
	feeds, err := operator.Feeds(t.Context())
	rig.Must(t, err)
	newest := media.ParseID(feeds[0].FullName).Ref(slices.Max(feeds[0].Seqs), 1)
	_ = conn.SetDeadline(time.Now().Add(3 * time.Second))
	_, _ = conn.Write(proto.AppendFramed(nil, &proto.Fetch{Ref: newest})) // the origin should have hung up
	video := 0
	_ = proto.ReadControl(in, func(m proto.Message) error {
		if m, ok := m.(*proto.Supplied); ok {
			video += len(m.Video)
		}
		return nil
	})
	if video > 0 {
		t.Errorf("5 s after it was revoked, the link was sent %d bytes of video that was filmed since", video)
	}
}

// The threat model says that a stolen controller is trusted until the roots are replaced.
func TestBugAStolenControllerCannotOperateOnceTheRootsAreReplaced(t *testing.T) {
	if knownbug.MayFail(t, "S5") {
		return
	}
	h := securityHall(t, nil)
	stolen := h.keys("c0")
	h.init("--new-roots")
	h.init("--drop-old-roots", "--new-seal-key")
	securityServe(h, "c0", "o0", "o1", "L0")

	cookie, err := stolen.Session(time.Now().Add(time.Hour))
	rig.Must(t, err)
	url := "https://" + h.venue.Controllers[0].Console + "/api/v1/links/L0/drain"
	if status, answer := ask(h.phoneTLS(), http.MethodPut, url, `{"drain":true}`, "Cookie", "__Host-kestrel="+cookie); status != http.StatusUnauthorized {
		t.Errorf("with a cookie made from the stolen controller's folder, draining a link got %d %s", status, answer)
	}
}

// The threat model says that a link's thief cannot learn the password, since a link holds only public keys, and its own.
// This follows step 2 of operating.md, and then poses as the console with what is in a link's folder.
func TestBugALinksKeysCannotPoseAsTheConsole(t *testing.T) {
	if knownbug.MayFail(t, "S5") {
		return
	}
	h := securityHall(t, func(v *venue.Venue) {
		v.Controllers[0].Console = strings.Replace(v.Controllers[0].Console, "127.0.0.1", "c0.hall.example", 1)
		for i, l := range v.Links {
			v.Links[i].Public = strings.Replace(l.Public, "127.0.0.1", fmt.Sprintf("north-%d.hall.example", i), 1)
		}
	})
	roots := securityOwnCertificate(h, time.Now().Add(90*24*time.Hour), "*.hall.example")
	again := exec.Command(h.path("kestrel"), "init", h.path("venue.yaml"), "--out", h.path("hall"))
	if again.Run() != nil {
		return // it is as good to refuse a certificate for links that names a console
	}

	listener, err := tls.Listen("tcp", "127.0.0.1:0", h.keys("L0").PhoneTLS())
	rig.Must(t, err)
	heard := make(chan string, 1)
	thief := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { heard <- r.Header.Get("Authorization") })}
	go func() { _ = thief.Serve(listener) }()
	defer thief.Close()
	browser := &tls.Config{RootCAs: roots, ServerName: "c0.hall.example"}
	ask(browser, http.MethodGet, "https://"+listener.Addr().String()+"/api/v1/status", "", "Authorization", "Bearer "+h.authority.Password())
	if len(heard) > 0 && strings.Contains(<-heard, h.authority.Password()) {
		t.Error("a client that checks certificates took a link's keys for the console's, and sent them the password")
	}
}

// securityEncoder starts an encoder that waits for the camera "main" by SRT. push is a camera that sends 5 s.
func securityEncoder(h *hall, change func()) (push func(key string) error) {
	_, port, _ := net.SplitHostPort(h.venue.Links[2].Public) // that link does not run
	h.venue.Feeds = []venue.Feed{{Name: "main", Source: "srt://0.0.0.0:" + port}}
	h.init()
	change()
	h.Launch(node.EncoderFolder, h.Program(), "camera", "--dir", h.path("hall", node.EncoderFolder))
	rig.Eventually(h.t, func() error {
		if h.log(node.EncoderFolder) == "" {
			return errors.New("the encoder has neither started nor refused to")
		}
		return nil
	})
	time.Sleep(3 * time.Second)
	return func(key string) error {
		ctx, cancel := context.WithTimeout(h.t.Context(), 20*time.Second)
		defer cancel()
		return exec.CommandContext(ctx, "ffmpeg", strings.Fields("-nostdin -v error -re -f lavfi -i testsrc2=160x120:25 -t 5 -c:v libx264 -preset ultrafast "+
			"-pix_fmt yuv420p -g 25 -f mpegts srt://127.0.0.1:"+port+"?linger=5&passphrase="+key)...).Run()
	}
}

// operating.md says that after `init --new-camera-key` a camera needs the new key when it next calls.
func TestBugTheOldCameraKeyOpensNothingAfterAReload(t *testing.T) {
	if knownbug.MayFail(t, "S2") {
		return
	}
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{150} })
	securityServe(h, "o0", "o1")
	old := h.keys(node.EncoderFolder).CameraKey()
	push := securityEncoder(h, func() {})

	h.init("--new-camera-key")
	h.reload(t, node.EncoderFolder)
	time.Sleep(3 * time.Second)
	if push(old) == nil {
		operator := ingest.New(h.venue, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
		defer operator.Close()
		feeds, _ := operator.Feeds(t.Context())
		t.Errorf("3 s after the reload the old key went on air, and the origins have %+v", feeds)
	}
	rig.Eventually(t, func() error { return push(h.keys(node.EncoderFolder).CameraKey()) })
}

// `init` syncs nothing that it writes, so a power cut can leave a key's file empty. So can a full disk under a copy.
func TestBugAnEmptyKeyFileLetsNobodyIn(t *testing.T) {
	if knownbug.MayFail(t, "S2") {
		return
	}
	t.Run("the password", func(t *testing.T) {
		h := securityHall(t, nil)
		rig.Must(t, os.Truncate(h.path("hall", node.AuthorityFolder, "password"), 0))
		_ = exec.Command(h.path("kestrel"), "init", h.path("venue.yaml"), "--out", h.path("hall")).Run() // it should refuse
		securityServe(h, "c0", "o0", "o1", "L0")
		if status, _ := ask(h.phoneTLS(), http.MethodPost, "https://"+h.venue.Controllers[0].Console+"/api/v1/session", `{}`); status/100 == 2 {
			t.Errorf("signing in with no password got %d", status)
		}
	})
	t.Run("the cameras' key", func(t *testing.T) {
		h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{150} })
		securityServe(h, "o0", "o1")
		push := securityEncoder(h, func() { rig.Must(t, os.Truncate(h.path("hall", node.EncoderFolder, node.KeysFolder, "camera-key"), 0)) })
		if push("") == nil {
			t.Error("a camera with no passphrase went on air")
		}
	})
}
