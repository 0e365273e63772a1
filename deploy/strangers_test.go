package deploy

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/gateway"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// securityFields is so many bytes of a request's header, in fields that are short, empty and all different.
func securityFields(bytes int) (fields []byte) {
	for i := int64(0); len(fields) < bytes; i++ {
		fields = append(strconv.AppendInt(fields, i, 36), ":\n"...)
	}
	return fields
}

// A link is sized at 512 MB, of which its cache may take 80. Strangers with no ticket take the places that it has for
// them, each with one request that is within the limit on a header. One address can do the same in under three minutes,
// at the rate at which it may dial.
func TestStrangersCannotFillALinksMemory(t *testing.T) {
	h := securityHall(t, nil)
	securityStart(h, "L0", "L1")
	var programme discovery.Programme
	rig.Eventually(t, func() error {
		_, answer := ask(h.phoneTLS(), http.MethodGet, "https://"+h.venue.Links[1].Public+"/v1/feeds", "")
		return json.Unmarshal([]byte(answer), &programme)
	})
	crowd := func(t *testing.T, link venue.Link, request string) {
		before := securityPeakMB(h, link.Name)
		var strangers sync.WaitGroup
		var connections atomic.Int64
		for address := range 60 {
			strangers.Go(func() {
				for range 19 {
					if conn, err := securityDial(t, securityDialer(address), link.Public, &tls.Config{InsecureSkipVerify: true}); err == nil {
						_, _ = io.WriteString(conn, request) // a link may well hang up
						connections.Add(1)
					}
				}
			})
		}
		strangers.Wait()
		time.Sleep(3 * time.Second)
		peak := securityPeakMB(h, link.Name)
		if t.Logf("%d connections took the link from %d MB to %d", connections.Load(), before, peak); peak-before > 250 {
			t.Errorf("strangers with no ticket took an idle link from %d MB to %d MB, and its machine has 512", before, peak)
		}
	}
	t.Run("with a header that has no end", func(t *testing.T) {
		crowd(t, h.venue.Links[0], "GET / HTTP/1.1\r\nHost: hall\r\n"+string(securityFields(20_000)))
	})
	t.Run("with a long query, while they wait for the list of feeds", func(t *testing.T) {
		query := strings.ReplaceAll(string(securityFields(26_000)), ":\n", "&")[:20_000]
		crowd(t, h.venue.Links[1], "GET /v1/feeds?after="+programme.Version+"&"+query+" HTTP/1.1\r\nHost: hall\r\n\r\n")
	})
}

// securityHoldHeaders opens 64 connections from one address, and sends on each a megabyte of a header that has no end.
func securityHoldHeaders(t *testing.T, h *hall, victim, address string, config *tls.Config) {
	before := securityPeakMB(h, victim)
	request := append([]byte("GET / HTTP/1.1\r\nHost: hall\r\n"), securityFields(1<<20)...)
	var callers sync.WaitGroup
	for range 64 {
		callers.Go(func() {
			if conn, err := securityDial(t, securityDialer(0), address, config); err == nil {
				_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
				_, _ = conn.Write(request) // the node may well hang up
			}
		})
	}
	callers.Wait()
	time.Sleep(4 * time.Second)
	peak := securityPeakMB(h, victim)
	if t.Logf("%s went from %d MB to %d", victim, before, peak); peak-before > 160 {
		t.Errorf("64 connections from one address took %s from %d MB to %d MB", victim, before, peak)
	}
}

// The threat model says that a link's thief has one connection to each origin, with at most 160 MB queued on it.
func TestAStolenLinkCannotFillAnotherNodesMemory(t *testing.T) {
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	t.Run("an origin's", func(t *testing.T) { securityHoldHeaders(t, h, "o0", h.venue.Origins[0].Address, h.showing("L2")) })
	t.Run("a link's", func(t *testing.T) { securityHoldHeaders(t, h, "L0", h.venue.Links[0].Address, h.showing("L2")) })
}

// An ops port takes no key at all. A link is sized at 512 MB, and a controller at 1 GB.
func TestAStrangerCannotFillANodesMemoryByItsOpsPort(t *testing.T) {
	h := securityHall(t, nil)
	securityStart(h, "L0")
	securityHoldHeaders(t, h, "L0", h.venue.Links[0].Ops, nil)
}

// Someone with no password keeps a few hundred idle connections from one address.
func TestAStrangerCannotLockOperatorsOut(t *testing.T) {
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

// The gateway holds a ticket, and asks for none. A web page whose host name has been turned to 127.0.0.1 can read its
// answers, and all that gives such a request away is that name.
func TestTheGatewayDoesNotAnswerAnotherSitesPage(t *testing.T) {
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	config := gateway.Config{URL: "https://" + h.venue.Links[0].Public, Ticket: h.tickets("1")[0], TLS: h.phoneTLS(), Links: []string{"L0"}}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	g, err := gateway.Open(ctx, config)
	rig.Must(t, err)
	serving.Go(func() { _ = g.Serve(ctx, listener) })

	get := func(host string) error {
		request, _ := http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/", nil)
		request.Host = host
		response, err := (&http.Client{Timeout: 5 * time.Second}).Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", response.Status, body)
		}
		return nil
	}
	rig.Eventually(t, func() error { return get(listener.Addr().String()) })
	if _, port, _ := net.SplitHostPort(listener.Addr().String()); get("elsewhere.example:"+port) == nil {
		t.Error("a gateway on loopback answers a request that was meant for elsewhere.example")
	}
}

// The threat model says that every path needs a ticket that has not expired.
//
//suite:test takes=30s
func TestAPathEndsSoonAfterItsTicket(t *testing.T) {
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

// The most that the bounds still let a stranger leave on each connection.
func TestStrangersWithinEveryBoundLeaveALinkItsMemory(t *testing.T) {
	h := securityHall(t, nil)
	securityStart(h, "L0", "L1")
	record := append([]byte{22, 3, 1, 0x3f, 0xff, 1, 0, 0xff, 0xff}, make([]byte, 0x3fff-4)...) // opens a ClientHello of 64 kB
	header := "GET / HTTP/1.1\r\nHost: hall\r\n" + strings.ReplaceAll(string(securityFields(950)), ":", ":"+strings.Repeat("a", 70))
	for i, c := range []struct {
		config *tls.Config
		sent   []byte
	}{{nil, slices.Repeat(record, 4)}, {&tls.Config{InsecureSkipVerify: true}, []byte(header)}} {
		link := h.venue.Links[i]
		before := securityPeakMB(h, link.Name)
		for n := range 1125 {
			if conn, err := securityDial(t, securityDialer(n/19), link.Public, c.config); err == nil {
				_, _ = conn.Write(c.sent) // a link may well hang up
			}
		}
		time.Sleep(2 * time.Second)
		peak := securityPeakMB(h, link.Name)
		if t.Logf("%s went from %d MB to %d", link.Name, before, peak); peak-before > 250 {
			t.Errorf("strangers took %s from %d MB to %d MB, and its machine has 512", link.Name, before, peak)
		}
	}
}
