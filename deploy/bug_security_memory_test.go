package deploy

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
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
func TestBugStrangersCannotFillALinksMemory(t *testing.T) {
	if knownbug.MayFail(t, "S1") {
		return
	}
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
func TestBugAStolenLinkCannotFillAnotherNodesMemory(t *testing.T) {
	if knownbug.MayFail(t, "S4") {
		return
	}
	h := securityHall(t, nil)
	securityServe(h, "c0", "o0", "o1", "L0")
	t.Run("an origin's", func(t *testing.T) { securityHoldHeaders(t, h, "o0", h.venue.Origins[0].Address, h.showing("L2")) })
	t.Run("a link's", func(t *testing.T) { securityHoldHeaders(t, h, "L0", h.venue.Links[0].Address, h.showing("L2")) })
}

// An ops port takes no key at all. A link is sized at 512 MB, and a controller at 1 GB.
func TestBugAStrangerCannotFillANodesMemoryByItsOpsPort(t *testing.T) {
	if knownbug.MayFail(t, "S9") {
		return
	}
	h := securityHall(t, nil)
	securityStart(h, "L0")
	securityHoldHeaders(t, h, "L0", h.venue.Links[0].Ops, nil)
}
