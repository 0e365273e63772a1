package deploy

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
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
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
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
func TestBugALinkServesTheFanPageOnceItsKbpsIsReloaded(t *testing.T) {
	if knownbug.MayFail(t, "H16") {
		return
	}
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

// The threat model says that every path needs a ticket that has not expired.
func TestBugAPathEndsSoonAfterItsTicket(t *testing.T) {
	if knownbug.MayFail(t, "S10") {
		return
	}
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{50, 100} })
	securityServe(h, "c0", "o0", "o1", "L0")
	h.film()
	fan := h.seat(h.tickets("--life=5s", "1")[0], 0)
	expires := time.Now().Add(5 * time.Second)
	h.wantPlaying(t, 0)
	time.Sleep(time.Until(expires.Add(25 * time.Second)))

	h.mu.Lock()
	defer h.mu.Unlock()
	if late := fan.last.Plays.Sub(expires); late > 20*time.Second {
		t.Errorf("the fan still plays, %v after the ticket expired", late.Round(time.Second))
	}
}

// Someone with no password keeps a few hundred idle connections from one address.
func TestBugAStrangerCannotLockOperatorsOut(t *testing.T) {
	if knownbug.MayFail(t, "S9") {
		return
	}
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	c := h.venue.Controllers[0]
	occupy := func(t *testing.T, address, path string, config *tls.Config) (held int) {
		for ; held < 300; held++ {
			from := securityDialer(0)
			from.Timeout = 2 * time.Second
			if conn, err := securityDial(t, from, address, config); err != nil || securityGet(conn, path) != nil {
				break
			}
		}
		return held
	}
	t.Run("of the console", func(t *testing.T) {
		held := occupy(t, c.Console, "/", &tls.Config{InsecureSkipVerify: true})
		if out, err := exec.Command(h.path("kestrel"), "drain", "L0", "--dir", h.path("hall", node.OperatorFolder)).CombinedOutput(); err != nil {
			t.Errorf("while a stranger holds %d idle connections, a link cannot be drained: %s", held, out)
		}
	})
	t.Run("of the metrics", func(t *testing.T) {
		held := occupy(t, c.Ops, "/healthz", nil)
		response, err := (&http.Client{Timeout: 10 * time.Second}).Get("http://" + c.Ops + "/metrics")
		if err != nil {
			t.Fatalf("while a stranger holds %d idle connections, there are no metrics: %v", held, err)
		}
		response.Body.Close()
	})
}

// operating.md says that a reload logs and ignores a bad file. Here one origin's copy was cut short.
func TestBugAVenueFileThatIsCutShortDestroysNoReplay(t *testing.T) {
	if knownbug.MayFail(t, "D3") {
		return
	}
	h := securityHall(t, func(v *venue.Venue) { v.Ladder = plan.Ladder{800, 1400} })
	securityServe(h, "o0", "o1")
	h.film()
	operator := ingest.New(h.venue, h.keys(node.OperatorFolder).ClientTLS(trust.Origin))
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
func TestBugAnInitThatFailsReplacesNoRoots(t *testing.T) {
	if knownbug.MayFail(t, "D19") {
		return
	}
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
func TestBugInitRefusesAVenueThatCannotRun(t *testing.T) {
	if knownbug.MayFail(t, "H16") {
		return
	}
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
