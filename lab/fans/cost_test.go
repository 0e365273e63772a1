package fans

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/rig"
	"github.com/kestrel-fabric/kestrel/lab/rig/cluster"
)

// edgeSeconds is all the processor time that the edges have taken.
func (h *fansHall) edgeSeconds() (busy float64) {
	for _, name := range h.servers() {
		process, _ := procfs.NewProc(h.Pid(name))
		stat, _ := process.Stat()
		busy += stat.CPUTime()
	}
	return busy
}

// BenchmarkAnEdgesDoors counts handshakes, and loads of the page with an empty cache, for each second of an edge's processor time.
// Each comes from a new address, on loopback.
func BenchmarkAnEdgesDoors(b *testing.B) {
	const links, count = 30, 3000
	h := fansOpen(b, fansSetup{edges: 1, links: links, linkKbps: 300_000, ladder: plan.Ladder{800}})
	url, callers := h.url("e0"), 0
	measure := func(unit string, call func(*tls.Dialer) error) {
		var all errgroup.Group
		all.SetLimit(links)
		before := h.edgeSeconds()
		for range count {
			from := cluster.PhoneAddress(plan.LinkID(callers%links), callers/links)
			callers++
			all.Go(func() error {
				return call(&tls.Dialer{NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}, Config: h.phoneTLS()})
			})
		}
		rig.Must(b, all.Wait())
		b.ReportMetric(count/(h.edgeSeconds()-before), unit+"/core-s")
	}
	measure("handshakes", func(d *tls.Dialer) error {
		conn, err := d.Dial("tcp", url[len("https://"):])
		if err != nil {
			return err
		}
		return conn.Close()
	})
	measure("pages", func(d *tls.Dialer) error {
		client := &http.Client{Transport: &http.Transport{DialTLSContext: d.DialContext}}
		defer client.CloseIdleConnections()
		return errors.Join(fetchCompressed(h.ctx, client, url+"/"), fetchCompressed(h.ctx, client, url+"/main.js"))
	})
}

// BenchmarkAnEdgesStockPlayers counts the players of 1.8 Mbit/s that one core would serve, by whole segments and by parts.
func BenchmarkAnEdgesStockPlayers(b *testing.B) {
	const players, seconds = 150, 10
	for _, by := range []string{"segments", "parts"} {
		b.Run(by, func(b *testing.B) {
			h := fansOpen(b, fansSetup{links: 1, linkKbps: 600_000, ladder: plan.Ladder{1800}})
			h.film("main")
			h.until(8)
			h.phone("L0").tap("main") // the judge needs one
			for range players {
				h.stock("L0", "main", "0", by == "parts")
				h.wait(0.02)
			}
			h.wait(4)
			before := h.edgeSeconds()
			h.wait(seconds)
			b.ReportMetric(players*seconds/(h.edgeSeconds()-before), "players/core")
			h.judge()
		})
	}
}
