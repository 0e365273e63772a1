package baseline

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// path is a player's HTTP client for one link.
type path struct {
	viewer.Path
	transport *http.Transport
	life      context.Context
	end       context.CancelFunc
	answered  atomic.Bool
	edges     []string     // the addresses that serve the link
	turn      atomic.Int64 // among the edges; each failure goes on to the next

	estimate estimator
	failed   time.Time
}

// connect opens a connection at once, so that a tap finds it warm. A shared link's is to the edge whose turn it is.
func connect(reach viewer.Path, config viewer.Config, turn int) *path {
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return config.DialContext(crowd.Over(ctx, reach), network, address)
	}
	p := &path{Path: reach, transport: &http.Transport{DialContext: dial, TLSClientConfig: config.TLS, TLSHandshakeTimeout: patience, DisableCompression: true}}
	p.life, p.end = context.WithCancel(context.Background())
	if p.turn.Store(int64(turn)); reach.Address != "" {
		p.edges = []string{reach.Address}
	} else {
		for _, edge := range config.Edges {
			p.edges = append(p.edges, edge.Address)
		}
	}
	go func() {
		if response, err := p.ask(p.life, "", ""); err == nil {
			p.answered.Store(response.Body.Close() == nil)
		}
	}()
	return p
}

func (p *path) close() {
	p.end()
	p.transport.CloseIdleConnections()
}

// speed is what the path has carried, or until then what its signal allows, in kbit/s.
func (p *path) speed() int {
	if p.estimate.seconds == 0 {
		return max(1, int(p.SignalKbps))
	}
	return max(1, int(p.estimate.kbps()))
}

func (p *path) ask(ctx context.Context, file, bytes string) (*http.Response, error) {
	edge := p.edges[int(p.turn.Load())%len(p.edges)]
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+edge+"/"+file, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Range", bytes)
	return p.transport.RoundTrip(request)
}

// get reads a range of the download, and returns how much of it came before the link failed or fell silent.
func (p *path) get(ctx context.Context, d *download, from, to int, silence time.Duration) (got int) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	defer context.AfterFunc(p.life, abort)()
	watchdog := time.AfterFunc(silence, abort)
	defer watchdog.Stop()
	response, err := p.ask(ctx, d.file, fmt.Sprintf("bytes=%d-%d", from, to-1))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for response.StatusCode == http.StatusPartialContent && from+got < to && err == nil {
		var n int
		n, err = response.Body.Read(d.bytes[from+got : to])
		d.came(p.Link, from+got, from+got+n)
		got += n
		watchdog.Reset(silence)
	}
	return got
}
