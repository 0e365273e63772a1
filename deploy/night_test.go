package deploy

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// fairRung is the rung that every fan reaches on full links.
const fairRung = 2

// TestANightInAnInstalledVenue does all that an operator does, and what strangers try, while a full house watches.
//
//suite:test alone
func TestANightInAnInstalledVenue(t *testing.T) {
	h := install(t)
	subjects := make([]string, *seats)
	for i := range subjects {
		subjects[i] = strconv.Itoa(i)
	}
	for i, ticket := range h.tickets(subjects...) {
		h.seat(ticket, i%3, (i+1)%3)
	}
	h.wantPlaying(t, fairRung)

	t.Run("no video without a good ticket", h.badTickets)
	t.Run("a link's certificate opens only a link's doors", h.stolenLink)
	t.Run("the console, the API and ingest need a sign-in", h.strangers)
	t.Run("one ticket on many phones is one viewer", h.sharedTicket)
	t.Run("keys are replaced and a link is added", h.rotateAndGrow)
	t.Run("a link is drained and used again", h.drain)
	t.Run("alerts and panels use metrics that exist", h.metrics)
	t.Run("every node restarts in turn, under new roots", h.rollingRestart)
	t.Run("the old roots are dropped", h.dropOldRoots)
	t.Run("no secret is logged or left open", h.secretsKept)
}

func (h *hall) rotateAndGrow(t *testing.T) {
	serial := func() string {
		conn, err := tls.Dial("tcp", h.venue.Links[0].Public, h.phoneTLS())
		rig.Must(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	oldSerial, oldPassword, oldTicket := serial(), h.Authority.Password(), h.tickets("old")[0]
	before := h.Nodes()
	h.listLink()
	h.init("--new-ticket-key", "--new-password")
	for _, n := range before {
		h.reload(t, n.Name)
	}
	added := h.Nodes()[len(before)]
	h.Start(added.Name)
	h.AwaitReady(added.Name)

	if serial() == oldSerial {
		t.Error("phones still see the old certificate")
	}
	for password, want := range map[string]int{oldPassword: http.StatusUnauthorized, h.Authority.Password(): http.StatusOK} {
		url := "https://" + h.venue.Controllers[0].Console + "/api/v1/status"
		if status, _ := ask(h.phoneTLS(), http.MethodGet, url, "", "Authorization", "Bearer "+password); status != want {
			t.Errorf("a password got %d, want %d", status, want)
		}
	}
	h.seat(oldTicket, 3, 0)
	h.seat(h.tickets("new")[0], 3, 1)
	h.wantPlaying(t, fairRung)
}

func (h *hall) reload(t *testing.T, name string) {
	reloads := func() int { return strings.Count(h.log(name), `"reloaded"`) }
	before := reloads()
	h.Signal(syscall.SIGHUP, name)
	rig.Eventually(t, func() error {
		if reloads() == before {
			return fmt.Errorf("%s has not reloaded", name)
		}
		return nil
	})
}

func (h *hall) drain(t *testing.T) {
	await := func(state operator.State, sending bool) {
		rig.Eventually(t, func() error {
			if l := h.status().Links[1]; l.State != state || (l.GrantedKbps > 0) != sending || (l.SentKbps > 0) != sending {
				return fmt.Errorf("the link is %+v", l)
			}
			return nil
		})
	}
	h.kestrel("drain", "L1", "--dir", "hall/operator")
	await(operator.Draining, false)
	if explained := h.kestrel("status", "--dir", "hall/operator", "--viewer", "0"); !strings.Contains(explained, "Viewer 0 has") {
		t.Errorf("viewer 0 is explained as: %s", explained)
	}
	h.kestrel("drain", "L1", "--undo", "--dir", "hall/operator")
	await(operator.Up, true)
	h.wantPlaying(t, 0)
}

func (h *hall) metrics(t *testing.T) {
	// This one exists only while a link is in trouble, and the console's own tests have seen it.
	scraped := "kestrel_hall_link_trouble{\n" + edgeMetrics(t)
	for _, n := range h.Nodes() {
		_, page := ask(nil, http.MethodGet, "http://"+n.Ops+"/metrics", "")
		scraped += "\n" + page
	}
	for _, file := range []string{"prometheus/alerts.yml", "grafana/kestrel.json"} {
		text, err := os.ReadFile(file)
		rig.Must(t, err)
		for _, name := range regexp.MustCompile(`\b(kestrel|process)_\w+`).FindAllString(string(text), -1) {
			if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(scraped) {
				t.Errorf("%s uses %s, which no node exports", file, name)
			}
		}
	}
}

// rollingRestart waits for readiness and for nothing else, as `systemctl restart` does.
func (h *hall) rollingRestart(t *testing.T) {
	epoch := h.status().Slot.Epoch
	h.oldOperator = h.showing(node.OperatorFolder)
	h.init("--new-roots")
	for _, n := range h.Nodes() {
		if err := h.Stop(syscall.SIGTERM, n.Name); err != nil {
			t.Errorf("%s did not stop cleanly: %v", n.Name, err)
		}
		h.Start(n.Name)
		h.AwaitReady(n.Name)
	}
	h.wantPlaying(t, fairRung)
	if status := h.status(); status.Leader == "" || status.Slot.Epoch <= epoch {
		t.Errorf("the epoch went from %d to %d, under %q", epoch, status.Slot.Epoch, status.Leader)
	}
}

func (h *hall) dropOldRoots(t *testing.T) {
	asOldOperator := func() int {
		status, _ := ask(h.oldOperator, http.MethodGet, "https://"+h.venue.Origins[0].Address+"/v1/feeds", "")
		return status
	}
	before := asOldOperator()
	h.init("--drop-old-roots")
	rig.Must(t, h.camera.Reload())
	for _, n := range h.Nodes() {
		h.reload(t, n.Name)
	}
	if after := asOldOperator(); before != http.StatusOK || after != 0 {
		t.Errorf("a certificate of the old roots got %d, and then %d", before, after)
	}
	h.seat(h.tickets("late")[0], 0, 1)
	h.wantPlaying(t, fairRung)
}
