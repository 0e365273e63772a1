package deploy

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The venue file says of `revoked` that no other node connects with them, and operating.md that it takes a reload.
func TestARevokedLinkIsSentNoMoreVideo(t *testing.T) {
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

	operator := h.ClientOf(h.venue, node.OperatorFolder)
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
func TestAStolenControllerCannotOperateOnceTheRootsAreReplaced(t *testing.T) {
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
func TestALinksKeysCannotPoseAsTheConsole(t *testing.T) {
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
	ask(browser, http.MethodGet, "https://"+listener.Addr().String()+"/api/v1/status", "", "Authorization", "Bearer "+h.Authority.Password())
	if len(heard) > 0 && strings.Contains(<-heard, h.Authority.Password()) {
		t.Error("a client that checks certificates took a link's keys for the console's, and sent them the password")
	}
}

// loot is what a thief can do with the authority and every folder as they now are, by what each does.
func (h *hall) loot() map[string]func() bool {
	t, v, stolen := h.t, h.venue, h.path("stolen")
	rig.Must(t, exec.Command("cp", "-a", h.path("hall", node.AuthorityFolder), stolen).Run())
	answers := func(config *tls.Config, url string, headers ...string) func() bool {
		return func() bool {
			status, _ := ask(config, http.MethodGet, "https://"+url, "", headers...)
			return status != 0 && status != http.StatusUnauthorized && status != http.StatusForbidden
		}
	}
	holds := func(conn net.Conn) func() bool {
		t.Cleanup(func() { conn.Close() })
		var closed atomic.Bool
		go func() { _, _ = io.Copy(io.Discard, conn); closed.Store(true) }()
		return func() bool { return !closed.Load() }
	}
	anyServer, status := &tls.Config{InsecureSkipVerify: true}, v.Controllers[0].Console+"/api/v1/status"
	ticket, cameraKey, sealKey := h.tickets("thief")[0], h.camera.Keys.CameraKey(), h.keys("c0").SealKey()
	cookie, err := h.keys("c0").Session(time.Now().Add(time.Hour))
	rig.Must(t, err)
	supply, _, err := securitySupply(v.Origins[0].Address, h.showing("L2"))
	rig.Must(t, err)
	loot := map[string]func() bool{
		"a link's open connection": holds(supply),
		"the password":             answers(anyServer, status, "Authorization", "Bearer "+h.Authority.Password()),
		"a cookie":                 answers(anyServer, status, "Cookie", "__Host-kestrel="+cookie),
		"a ticket":                 answers(anyServer, v.Links[0].Public+"/hls/"+ticket+"/main/index.m3u8"),
		"the cameras' key":         func() bool { return h.keys(node.EncoderFolder).CameraKey() == cameraKey },
		"the seal key":             func() bool { return h.keys("c0").SealKey() == sealKey },
	}
	for _, roots := range []string{"roots that signed", "spare roots"} {
		authority, err := trust.OpenAuthority(stolen)
		rig.Must(t, err)
		as := func(role trust.Role) *trust.Keys {
			dir := t.TempDir()
			rig.Must(t, authority.Issue(dir, trust.Identity{Role: role, Name: "thief", Edge: 99}, "127.0.0.1"))
			keys, err := trust.Load(dir)
			rig.Must(t, err)
			return keys
		}
		for role, url := range map[trust.Role]string{
			trust.Operator: status, trust.Controller: v.Controllers[1].Peer + "/members", trust.Link: v.Links[0].Address + "/",
			trust.Encoder: v.Origins[0].Address + "/v1/feeds", trust.Origin: v.Origins[1].Address + "/",
		} {
			loot[fmt.Sprint("a certificate of the role ", role, " by the ", roots)] = answers(trustingAnyone(as(role)), url)
		}
		manifestKey, plan1, link := as(trust.Origin).ManifestKey().Public(), as(trust.Controller).SignPlan(plan.ID{Epoch: 1}), as(trust.Link)
		loot["signing parts by the "+roots] = func() bool {
			return slices.ContainsFunc(h.keys("L0").ManifestKeys(), func(key ed25519.PublicKey) bool { return key.Equal(manifestKey) })
		}
		loot["signing plans by the "+roots] = func() bool { return h.keys("c0").CheckPlan(plan.ID{Epoch: 1}, plan1) }
		loot["posing as a link to phones by the "+roots] = func() bool {
			shown, err := link.PhoneTLS().GetCertificate(nil)
			rig.Must(t, err)
			_, err = shown.Leaf.Verify(x509.VerifyOptions{Roots: h.Authority.PhoneRoots()})
			return err == nil
		}
		rig.Must(t, trust.RotateRoots(stolen))
	}
	return loot
}

// This follows "After a break-in" in docs/keys.md, for the worst case: the authority, and all that was ever made from it.
//
//suite:test takes=40s
func TestTheGuidesStepsLeaveAThiefNothing(t *testing.T) {
	h := install(t)
	playOn := func() { // stalls during restarts are for TestANightInAnInstalledVenue
		began := time.Now()
		rig.Eventually(t, func() error {
			h.mu.Lock()
			defer h.mu.Unlock()
			if slices.ContainsFunc(h.fans, func(f *fan) bool { return !f.last.Requested.After(began) }) {
				return errors.New("a fan gets no video")
			}
			return nil
		})
	}
	handOutTickets := func() {
		for _, f := range h.fans {
			f.Close()
		}
		h.fans = nil
		for _, ticket := range h.tickets("1", "2", "3") {
			h.seat(ticket, 0, 1)
		}
		playOn()
	}
	apply := func(flags ...string) {
		h.init(flags...)
		rig.Must(t, h.camera.Reload())
		for _, n := range h.Nodes() {
			rig.Must(t, h.Stop(syscall.SIGTERM, n.Name))
			h.Start(n.Name)
			h.AwaitReady(n.Name)
		}
		playOn()
	}
	handOutTickets()
	h.Kill("L2") // whose place the thief's connection takes
	loot := h.loot()
	for what, works := range loot {
		if !works() {
			t.Errorf("%s does not work in the first place", what)
		}
	}

	h.venue.Links, h.venue.Revoked = h.venue.Links[:2], []string{"L2"}
	apply("--new-roots", "--new-ticket-key", "--new-seal-key", "--new-password", "--new-camera-key")
	handOutTickets()
	apply("--new-roots")
	ticketKeys, err := filepath.Glob(h.path("hall", node.AuthorityFolder, "ticket-keys", "kestrel-*"))
	rig.Must(t, errors.Join(err, os.Remove(ticketKeys[0])))
	apply("--drop-old-roots", "--new-password")

	for what, works := range loot {
		if works() {
			t.Errorf("the thief still has %s", what)
		}
	}
	if status := h.status(); status.Leader == "" {
		t.Errorf("the operator is told %+v", status)
	}
}
