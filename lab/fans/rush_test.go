package fans

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
	"github.com/kestrel-fabric/kestrel/viewer"
)

var (
	rushFans    = flag.Int("rush-fans", 9000, "how many fans scan the code")
	rushSeconds = flag.Float64("rush-seconds", 30, "within how many seconds they do")
	// rushAlone tries the limits of one address with half of the cores; no gain was measured. It is off because the real rush has both halves.
	// Turn it on where the whole does not fit (journal/doors.md).
	rushAlone = flag.Bool("rush-router-alone", false, "leave out the half who are not behind the router")
	rushStay  = flag.Float64("rush-stay", 60, "for how many seconds each then watches")
)

// BenchmarkRushAtTheDoors has the house scan one code, whose name leads to any of three edges. Half of the fans are on 30 links of 300 Mbit/s, and
// half are behind one router with as much again. It fails unless every fan gets a picture, and 99% of them within 1 s.
func BenchmarkRushAtTheDoors(b *testing.B) {
	const links = 30
	h := fansOpen(b, fansSetup{edges: 3, links: links + 1, linkKbps: 300_000, ladder: plan.Ladder{800}, edit: func(v *venue.Venue) {
		v.Doors.Open, v.Links[links].Kbps = true, links*300_000
	}})
	h.film("main")
	h.until(8)
	waits := make([]float64, *rushFans)
	var fans sync.WaitGroup
	for i := range waits {
		from, url := cluster.PhoneAddress(links, 0), h.url(h.names('e')[rand.N(h.edges)])
		if i%2 == 0 && !*rushAlone {
			from = cluster.PhoneAddress(plan.LinkID(i/2%links), i/2/links)
		}
		fans.Go(func() {
			scanned := 9 + rand.Float64()**rushSeconds
			h.until(scanned)
			if err := h.scan(url, from); err != nil {
				h.breach("the doors", "a fan at %v, at %.1f s: %v", from, scanned, err)
			}
			waits[i] = h.now() - scanned
		})
	}
	fans.Wait()
	slices.Sort(waits)
	busy := h.edgeSeconds()
	p99 := waits[len(waits)*99/100]
	b.ReportMetric(p99, "p99-s")
	b.Logf("median %.3f s, p99 %.3f s, longest %.3f s; the edges took %.1f core-seconds", waits[len(waits)/2], p99, waits[len(waits)-1], busy)
	if h.verdict(); p99 > 1 {
		b.Error("that is too slow")
	}
}

// scan makes the requests of a browser with an empty cache, in its order and on as many connections. It returns once it has
// an init segment and a checked key frame. Any refusal is an error.
func (h *fansHall) scan(url string, from netip.Addr) error {
	ctx, cancel := context.WithTimeout(h.ctx, 20*time.Second)
	defer cancel()
	trusting := h.phoneTLS()
	trusting.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	transport := &http.Transport{TLSClientConfig: trusting, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}).DialContext}
	defer transport.CloseIdleConnections()
	site := discovery.Client{HTTP: &http.Client{Transport: transport}, URLs: []string{url}}
	if err := fetchCompressed(ctx, site.HTTP, url+"/"); err != nil {
		return err
	}
	var told discovery.Venue
	var programme discovery.Programme
	var preloads errgroup.Group
	preloads.Go(func() error { return fetchCompressed(ctx, site.HTTP, url+"/main.js") })
	preloads.Go(func() (err error) { told, err = site.Venue(ctx); return err })
	preloads.Go(func() error { return httpcall.Get(ctx, site.HTTP, url+"/v1/feeds?after=", 1<<20, &programme) })
	if err := preloads.Wait(); err != nil {
		return err
	}
	entry, err := site.Ticket(ctx)
	if err != nil {
		return err
	}
	pictured := make(chan struct{})
	picture := sync.OnceFunc(func() { close(pictured) })
	config := viewer.Config{
		Ticket: entry.Ticket, TLS: trusting, ManifestKeys: told.ManifestKeys, Paths: []viewer.Path{{LocalAddress: from}},
		OnPart: func(*viewer.Part) { picture() },
	}
	for _, e := range told.Edges {
		config.Edges = append(config.Edges, viewer.Edge{ID: e.ID, Address: e.URL})
	}
	v, err := viewer.Open(config)
	if err != nil {
		return err
	}
	defer h.work.Go(func() { h.wait(*rushStay); v.Close() })
	v.Watch("main")
	site.URLs = []string{told.Edges[0].URL}
	_, err = site.Rendition(ctx, media.ID{Feed: "main", Take: programme.Feeds[0].Take}.String(), 0, told.ManifestKeys)
	select {
	case <-pictured:
		return err
	case <-ctx.Done():
		return errors.Join(errors.New("no picture came"), v.Status().Err)
	}
}

func fetchCompressed(ctx context.Context, client *http.Client, url string) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	request.Header.Set("Accept-Encoding", "gzip, deflate, br")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode == http.StatusOK && response.Header.Get("Content-Encoding") != "" {
		return err
	}
	return fmt.Errorf("%s is not given compressed: %s", url, strings.TrimSpace(response.Status))
}
