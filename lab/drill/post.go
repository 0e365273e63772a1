package drill

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/drill/courier"
)

const (
	recordsPort = firstPort - 1
	// peersFolder is where a controller's machine keeps the other controllers' records, which tell it who leads.
	peersFolder = "peers"
	// The judging machine waits this long for the last records.
	lastPost = time.Minute
)

// post is one machine's part in carrying the records of a drill on many machines.
type post struct {
	collector *courier.Collector // nil unless this machine judges or has a controller
	server    *http.Server
	toJudge   *courier.Courier // nil on the judging machine
	stop      func()           // ends the couriers' rounds
}

func (h *Hall) openPost(ctx context.Context) error {
	if h.Machines == nil {
		return nil
	}
	keys, err := trust.Load(filepath.Join(h.Folder(node.OperatorFolder), node.KeysFolder))
	if err != nil {
		return err
	}
	if err := h.carryCounts(ctx, keys); err != nil {
		return err
	}
	var rounds sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	h.post = &post{stop: func() {
		cancel()
		rounds.Wait()
	}}
	// What a machine has not sent when it is lost is lost with it, and a plan's record matters most.
	here, period, controllers := h.site.hosts[h.Machines.Place], 500*time.Millisecond, h.controllerHosts()
	if slices.Contains(controllers, here) {
		period = 50 * time.Millisecond
	}
	send := func(files string, to netip.Addr) *courier.Courier {
		c := courier.New(h.path(RecordsFolder, files), netip.AddrPortFrom(to, recordsPort).String(), keys.ClientTLS(trust.Operator))
		rounds.Go(func() { c.Run(ctx, period) })
		return c
	}
	if h.Machines.Place != 0 {
		h.post.toJudge = send("*.jsonl", h.site.hosts[0])
	}
	if slices.Contains(controllers, here) {
		for _, peer := range controllers {
			if peer != here && peer != h.site.hosts[0] {
				send(controllersFiles, peer)
			}
		}
	}
	switch {
	case h.Machines.Place == 0:
		return h.collect(h.path(RecordsFolder), keys)
	case slices.Contains(controllers, here):
		return h.collect(h.path(peersFolder), keys)
	}
	return nil
}

func (h *Hall) controllerHosts() (hosts []netip.Addr) {
	for _, c := range h.Venue.Controllers {
		if host := h.site.machineOf(c.Name); !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (h *Hall) collect(dir string, keys *trust.Keys) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", fmt.Sprint(":", recordsPort), keys.ServerTLS(trust.Operator))
	if err != nil {
		return err
	}
	p := h.post
	p.collector = courier.NewCollector(dir, courier.Briefing{Clock: h.clock, Zero: h.Machines.Start, Wires: h.wireCounts})
	p.server = &http.Server{Handler: p.collector, ReadHeaderTimeout: time.Minute}
	go func() { _ = p.server.Serve(listener) }()
	return nil
}

// finishPost sends this machine's last records or, on the judging machine, waits for everybody's.
func (h *Hall) finishPost(ctx context.Context) error {
	if h.post == nil {
		return nil
	}
	h.post.stop()
	ctx, cancel := context.WithTimeout(ctx, lastPost)
	defer cancel()
	if c := h.post.toJudge; c != nil {
		h.noteDrift(ctx, c)
		return c.Finish(ctx, h.Machines.Place)
	}
	for place := 1; place < len(h.Machines.Hosts); place++ {
		for !h.post.collector.Done(place) {
			if !sleep.For(ctx, 100*time.Millisecond) {
				h.note(fmt.Sprintf("the last records of %s never came", h.Machines.Hosts[place]))
				break
			}
		}
	}
	return nil
}

func (p *post) close() {
	if p != nil {
		p.stop()
		if p.server != nil {
			_ = p.server.Close()
		}
	}
}
