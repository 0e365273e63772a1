package deploy

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// securityOwnCertificate puts in the venue's own certificate, and returns the roots by which browsers would trust it.
func securityOwnCertificate(h *hall, until time.Time, names ...string) *x509.CertPool {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rig.Must(h.t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "the venue"}, DNSNames: names, NotBefore: until.AddDate(-1, 0, 0), NotAfter: until,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	rig.Must(h.t, err)
	private, err := x509.MarshalPKCS8PrivateKey(key)
	rig.Must(h.t, err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	both := slices.Concat(certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}))
	rig.Must(h.t, os.WriteFile(h.path("hall", node.AuthorityFolder, "own-certificate.pem"), both, 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	return roots
}

// operating.md says that a link's `kbps` takes a reload, and the playbook gives it no more. `init` warns of a link whose
// `kbps` was forgotten, and the operator then fills it in.
func TestALinkServesTheFanPageOnceItsKbpsIsReloaded(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Links[0].Kbps = 0 })
	securityStart(h, "L0")
	h.venue.Links[0].Kbps = 300_000
	h.init()
	h.reload(t, "L0")
	time.Sleep(time.Second)

	for fan := range 40 {
		client := http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
			TLSClientConfig: h.phoneTLS(), DialContext: securityDialer(fan).DialContext, DisableKeepAlives: true,
		}}
		response, err := client.Get("https://" + h.venue.Links[0].Public + "/main.js")
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
		if err != nil {
			t.Fatalf("on an idle link of 300 Mbit/s, fan %d cannot load the page: %v", fan+1, err)
		}
	}
}

// The pages' share of 100 kbit/s would take minutes for these, and that of 300 Mbit/s takes about a second.
func TestThePagesShareFollowsAReload(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Ladder, v.Links[0].Kbps = plan.Ladder{80}, 100 })
	securityStart(h, "L0")
	h.venue.Links[0].Kbps = 300_000
	h.init()
	h.reload(t, "L0")
	for began, fan := time.Now(), 0; fan < 40; fan++ {
		client := http.Client{Timeout: time.Until(began.Add(30 * time.Second)), Transport: &http.Transport{
			TLSClientConfig: h.phoneTLS(), DialContext: securityDialer(fan).DialContext, DisableKeepAlives: true,
		}}
		response, err := client.Get("https://" + h.venue.Links[0].Public + "/main.js")
		rig.Must(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		rig.Must(t, errors.Join(err, response.Body.Close()))
	}
}

// operating.md says that a reload logs and ignores a bad file. Here one origin's copy was cut short.
func TestAVenueFileThatIsCutShortDestroysNoReplay(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{800, 1400} })
	securityServe(h, "o0", "o1")
	h.film()
	operator := h.ClientOf(h.venue, node.OperatorFolder)
	defer operator.Close()
	const cut = 5
	for i := range cut {
		_, err := operator.Cut(t.Context(), ingest.Cut{Name: fmt.Sprint("goal-", i), Feed: "main", Seconds: 2})
		rig.Must(t, err)
	}

	file := h.path("hall", "o0", node.VenueFile)
	whole, err := os.ReadFile(file)
	rig.Must(t, err)
	const end = "max_replays: 2" // of 200
	rig.Must(t, os.WriteFile(file, whole[:bytes.Index(whole, []byte(end))+len(end)], 0o600))
	h.Signal(syscall.SIGHUP, "o0")
	time.Sleep(3 * time.Second)
	rig.Must(t, os.WriteFile(file, whole, 0o600))
	h.reload(t, "o0")
	time.Sleep(2 * time.Second)

	for _, origin := range h.venue.Origins {
		client := ingest.New(&venue.Venue{Origins: []venue.Origin{origin}}, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
		defer client.Close()
		feeds, err := client.Feeds(t.Context())
		rig.Must(t, err)
		if replays := slices.DeleteFunc(feeds, func(f ingest.Status) bool { return f.Length == 0 }); len(replays) != cut {
			t.Errorf("%s has %d of the %d replays that were confirmed", origin.Name, len(replays), cut)
		}
	}
}

// An `init --new-roots` that fails is mended and run again. Running nodes know only one spare set of roots, so if the
// failed run has used that up, they refuse every new certificate, the operator's too.
func TestAnInitThatFailsReplacesNoRoots(t *testing.T) {
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	stray := h.path("hall", node.AuthorityFolder, "ticket-keys", "notes.txt")
	rig.Must(t, os.WriteFile(stray, []byte("the box office's key comes on Monday\n"), 0o600))
	if exec.Command(h.path("kestrel"), "init", h.path("venue.yaml"), "--out", h.path("hall"), "--new-roots").Run() != nil {
		rig.Must(t, os.Remove(stray))
		h.init("--new-roots")
	}
	if out, err := exec.Command(h.path("kestrel"), "status", "--dir", h.path("hall", node.OperatorFolder)).CombinedOutput(); err != nil {
		t.Errorf("after one replacement that succeeded, the running venue refuses the operator: %s", out)
	}
}

// operating.md says that `init` lists every mistake. Each of these keeps a node from starting, or a camera off the air.
func TestInitRefusesAVenueThatCannotRun(t *testing.T) {
	h := securityHall(t, nil)
	good, err := h.venue.Text()
	rig.Must(t, err)
	for name, spoil := range map[string]func(*venue.Venue){
		"a controller has no peer": func(v *venue.Venue) { v.Controllers[0].Peer = "" },
		"a link has one port under two hosts": func(v *venue.Venue) {
			_, port, _ := net.SplitHostPort(v.Links[0].Public)
			v.Links[0].Address = "backhaul.hall.example:" + port
		},
		"a title is too long for the origins": func(v *venue.Venue) {
			v.Feeds = []venue.Feed{{Name: "main", Source: "pattern", Title: strings.Repeat("カメラ", 23)}}
		},
		"a source waits by a protocol that cannot": func(v *venue.Venue) { v.Feeds = []venue.Feed{{Name: "main", Source: "udp://0.0.0.0:9000"}} },
	} {
		v, err := venue.Parse(good)
		rig.Must(t, err)
		spoil(v)
		rig.Must(t, v.Save(h.path("spoilt.yaml")))
		if exec.Command(h.path("kestrel"), "init", h.path("spoilt.yaml"), "--out", t.TempDir()).Run() == nil {
			t.Errorf("init finds no mistake though %s", name)
		}
	}
}

func TestTheVersionIsAlsoAFlag(t *testing.T) {
	out, err := exec.Command(securityHall(t, nil).path("kestrel"), "--version").CombinedOutput()
	if err != nil || strings.TrimSpace(string(out)) != node.Version {
		t.Errorf("it says %s, %v", out, err)
	}
}

// wantInitRefused runs init on the hall's venue as it now is.
func (h *hall) wantInitRefused(why string, flags ...string) {
	h.t.Helper()
	rig.Must(h.t, h.venue.Save(h.path("venue.yaml")))
	out, err := exec.Command(h.path("kestrel"), append([]string{"init", h.path("venue.yaml"), "--out", h.path("hall")}, flags...)...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), why) {
		h.t.Errorf("init %v should fail with %q, and said: %s", flags, why, out)
	}
}

// A bound that has fallen may be a slip, so it must be meant.
func TestInitLowersNoBoundOnReplaysUnasked(t *testing.T) {
	h := securityHall(t, nil)
	for _, bound := range []*int{&h.venue.MaxReplays, &h.venue.ReplaysMB} {
		*bound /= 100
		h.wantInitRefused("--expire-replays")
		h.init("--expire-replays")
		h.init()
	}
}

func TestInitLowersNoBoundOnReplaysWithoutTheOperatorsFolder(t *testing.T) {
	h := securityHall(t, nil)
	rig.Must(t, os.RemoveAll(h.path("hall", node.OperatorFolder)))
	h.venue.MaxReplays /= 100
	h.wantInitRefused("--expire-replays")
}

// `revoked` is near the end of the file, so it is the first to go when an edited file is cut short.
func TestInitLetsNoRevokedNodeBackUnasked(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) { v.Revoked = []string{"L7", "L8"} })
	h.venue.Links, h.venue.Revoked = h.venue.Links[:2], []string{"L7", "L2"}
	h.wantInitRefused("L8")
	h.wantInitRefused("--unrevoke", "--expire-replays")
	h.init("--unrevoke")
	h.init()
}

func TestInitRefusesTheFirstPartOfItsLastFile(t *testing.T) {
	const file = "controllers: [{name: c0, address: c0:1, peer: c0:2}]\norigins: [{name: o0, address: o0:1}]\nlinks:\n" +
		"  - {name: L0, id: 0, kbps: 1000, public: L0:1}\n  - {name: L1, id: 1, kbps: 1000, public: L1:1}\ncache_mb: 800\n"
	h := securityHall(t, nil)
	run := func(text string) error {
		rig.Must(t, os.WriteFile(h.path("own.yaml"), []byte(text), 0o600))
		return exec.Command(h.path("kestrel"), "init", h.path("own.yaml"), "--out", h.path("own")).Run()
	}
	rig.Must(t, run(file+venue.EndMark+"\n"))
	oneLink, _, _ := strings.Cut(file, "  - {name: L1")
	for _, cut := range []string{strings.TrimSuffix(file, "0\n"), oneLink} {
		if run(cut) == nil {
			t.Errorf("init takes the first %d of %d bytes", len(cut), len(file))
		}
	}
	if run(oneLink+"# L1 is gone\n") == nil {
		t.Error("init takes a file that may have been cut after a comment")
	}
	rig.Must(t, run(oneLink+venue.EndMark+"\n"))
	if run(oneLink) == nil {
		t.Error("init takes a file that has lost the mark of its end")
	}
}

// The editor is stopped while it saves a change, so the file is no first part of the last one.
func TestInitRefusesAFileThatWasEditedAndCutShort(t *testing.T) {
	const start = "controllers: [{name: c0, address: c0:1, peer: c0:2}]\norigins: [{name: o0, address: o0:1}]\nlinks:\n" +
		"  - {name: L0, id: 0, kbps: 1000, public: L0:1}\n"
	h := securityHall(t, nil)
	run := func(text string) error {
		rig.Must(t, os.WriteFile(h.path("own.yaml"), []byte(text), 0o600))
		return exec.Command(h.path("kestrel"), "init", h.path("own.yaml"), "--out", h.path("own")).Run()
	}
	rig.Must(t, run(start+"  - {name: L1, id: 1, kbps: 1000, public: L1:1}\n"+venue.EndMark+"\n"))
	if run(strings.Replace(start, "1000", "2000", 1)) == nil {
		t.Error("init takes an edited file that has lost its last link")
	}
}

// The venue was made from a file with no mark of its end, as all of v0.3.0 were. An edit adds lines there, and a cut takes them off again.
func TestNoPartOfAnUnmarkedFileLosesWhatAnEditAdded(t *testing.T) {
	const before = "controllers: [{name: c0, address: c0:1, peer: c0:2}]\norigins: [{name: o0, address: o0:1}]\nlinks: [{name: L0, kbps: 1000, public: L0:1}]\n"
	h := securityHall(t, nil)
	v, err := venue.Parse([]byte(before))
	rig.Must(t, err)
	v.Links = append(v.Links, venue.Link{Name: "L7", ID: 7, Public: "L7:1"}, venue.Link{Name: "L8", ID: 8, Public: "L8:1"})
	_, err = node.Init(v, h.path("older"))
	rig.Must(t, err)
	edited := before + "revoked:\n  - L7\n  - L8\n" + venue.EndMark
	for _, out := range []string{"older", "new"} {
		for end := len(before) - 1; end <= len(edited); end++ {
			rig.Must(t, os.WriteFile(h.path("own.yaml"), []byte(edited[:end]), 0o600))
			said, err := exec.Command(h.path("kestrel"), "init", h.path("own.yaml"), "--out", h.path(out)).CombinedOutput()
			if (err == nil) != (end == len(edited)) {
				t.Fatalf("into the %s folder, init of the first %d of %d bytes ends with %v: %s", out, end, len(edited), err, said)
			}
		}
	}
}

func TestInitRefusesACertificateThatBrowsersWould(t *testing.T) {
	h := securityHall(t, func(v *venue.Venue) {
		for i, l := range v.Links {
			v.Links[i].Public = strings.Replace(l.Public, "127.0.0.1", "north.hall.example", 1)
		}
	})
	securityOwnCertificate(h, time.Now().Add(-time.Hour), "north.hall.example")
	h.wantInitRefused("own-certificate.pem expired")
	h.tickets("1") // which needs no certificate
	securityOwnCertificate(h, time.Now().Add(time.Hour), "south.hall.example")
	h.wantInitRefused("does not name north.hall.example")
	securityOwnCertificate(h, time.Now().Add(time.Hour), "north.hall.example")
	h.init()
}

// Here init fails after it has replaced the roots, while it fills the folders.
func TestAnInitThatFailsHalfwayReplacesTheRootsOnce(t *testing.T) {
	h := securityHall(t, nil)
	running, blocked := h.keys("o0"), h.path("hall", "L2", node.KeysFolder)
	rig.Must(t, errors.Join(os.RemoveAll(blocked), os.WriteFile(blocked, nil, 0o600)))
	h.wantInitRefused("not a directory", "--new-roots")
	rig.Must(t, os.Remove(blocked))
	h.wantInitRefused("did not finish", "--drop-old-roots")
	h.wantInitRefused("did not finish") // or the next --new-roots would replace them again
	h.init("--new-roots")
	signer := h.keys("o0").ManifestKey().Public()
	if !running.ManifestKeys()[1].Equal(signer) {
		t.Error("the roots that sign are not the spare that running nodes know")
	}
	if h.init("--new-roots"); h.keys("o0").ManifestKeys()[0].Equal(signer) {
		t.Error("the next replacement replaced nothing")
	}
}

// A file outlasts a power cut if it is synced before it gets its name, and its folder afterwards.
func TestInitSyncsAllThatItWrites(t *testing.T) {
	h := securityHall(t, nil)
	out, err := filepath.EvalSymlinks(t.TempDir())
	rig.Must(t, err)
	call := regexp.MustCompile(`(?m)^\d+ +(?:fsync\(\d+<([^>]*)>|mkdirat\([^,]*, "([^"]*)"|renameat2?\([^,]*, "([^"]*)", [^,]*, "([^"]*)")`)
	for _, flags := range []string{"", "--new-roots --new-password --new-ticket-key", "--drop-old-roots"} {
		log := h.path("calls")
		args := []string{"-f", "-y", "-s", "4096", "-o", log, "-e", "trace=fsync,mkdirat,/renameat", h.path("kestrel"), "init", h.path("venue.yaml"), "--out", out + "/hall"}
		if said, err := exec.Command("strace", append(args, strings.Fields(flags)...)...).CombinedOutput(); err != nil {
			t.Fatalf("strace: %v: %s", err, said)
		}
		calls, err := os.ReadFile(log)
		rig.Must(t, err)
		synced, unsynced, renamed := map[string]bool{}, map[string]bool{}, 0
		for _, c := range call.FindAllStringSubmatch(string(calls), -1) {
			switch path, made, from, to := c[1], c[2], c[3], c[4]; {
			case path != "":
				synced[path] = true
				delete(unsynced, path)
			case made != "":
				unsynced[filepath.Dir(made)] = true
			case !synced[from] && filepath.Base(to) != "dropped":
				t.Errorf("init %s: %s got its name before it was synced", flags, to)
			default:
				unsynced[filepath.Dir(to)], renamed = true, renamed+1
			}
		}
		if len(unsynced) > 0 || renamed < 50 {
			t.Errorf("init %s put %d files in place, and did not sync the folders %v", flags, renamed, unsynced)
		}
	}
}

// The guide has init write to hall/, which in a checkout would put the venue's keys into a commit or an image.
func TestTheKeysFolderIsIgnored(t *testing.T) {
	for file, line := range map[string]string{"../.gitignore": "hall/", "../.dockerignore": "**/hall"} {
		text, err := os.ReadFile(file)
		rig.Must(t, err)
		if !slices.Contains(strings.Fields(string(text)), line) {
			t.Errorf("%s lacks %s", file, line)
		}
	}
}
