package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound/greeting"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// anyRoute makes each request over whichever of some routes works now. An open connection shows only that its radio and its
// edge worked once, and a quick radio may be on no link of the venue's. So the route that answered last is asked first, and the
// next as soon as that is slow, fails or is refused.
type anyRoute struct {
	routes []http.RoundTripper
	slow   time.Duration
	last   atomic.Int64
}

// transport has a route for each radio.
func (c Config) transport() *anyRoute {
	all := &anyRoute{slow: 200 * time.Millisecond}
	for _, radio := range c.radios() {
		all.routes = append(all.routes, c.route(c.dialer(radio)))
	}
	return all
}

// transportTo has a route for each radio to each of the edges that share the doors' name. Its requests begin with a handshake,
// which a busy edge should not be asked for in vain.
func (c Config) transportTo(edges []string) *anyRoute {
	all := &anyRoute{slow: time.Second}
	for _, edge := range edges {
		for _, radio := range c.radios() {
			all.routes = append(all.routes, c.route(func(ctx context.Context, network, address string) (net.Conn, error) {
				_, port, _ := net.SplitHostPort(address) // a transport always gives one
				return c.dialer(radio)(ctx, network, net.JoinHostPort(edge, port))
			}))
		}
	}
	return all
}

func (c Config) route(dial dialer) http.RoundTripper {
	return &http.Transport{DialContext: dial, TLSClientConfig: c.TLS.Clone(), MaxResponseHeaderBytes: greeting.MaxBytes}
}

func (c Config) radios() (radios []viewer.Path) {
	for _, text := range c.Links {
		if _, radio := parseLink(text); !slices.Contains(radios, radio) {
			radios = append(radios, radio)
		}
	}
	if radios == nil {
		return []viewer.Path{{}}
	}
	return radios
}

// enter asks at the venue's address for the venue, and for a ticket if there is none.
func (c *Config) enter(ctx context.Context, lookUp func(context.Context, string) ([]string, error)) (discovery.Venue, error) {
	doors, err := url.Parse(c.URL)
	if err != nil || doors.Hostname() == "" {
		return discovery.Venue{}, fmt.Errorf("%q is not an address such as https://watch.hall.example", c.URL)
	}
	edges, err := lookUp(ctx, doors.Hostname())
	if err != nil {
		return discovery.Venue{}, err
	}
	site := discovery.Client{HTTP: &http.Client{Transport: c.transportTo(otherFamilySecond(edges)), Timeout: patience}, URLs: []string{strings.TrimSuffix(c.URL, "/")}}
	defer site.HTTP.CloseIdleConnections()
	venue, err := site.Venue(ctx)
	if err == nil && c.Ticket == "" {
		var entry discovery.Entry
		entry, err = site.Ticket(ctx)
		c.Ticket = entry.Ticket
	}
	return venue, err
}

// otherFamilySecond reorders addresses, since IPv4 and IPv6 can fail apart.
func otherFamilySecond(all []string) []string {
	if i := slices.IndexFunc(all, func(a string) bool { return strings.Contains(a, ":") != strings.Contains(all[0], ":") }); i > 0 {
		all[1], all[i] = all[i], all[1]
	}
	return all
}

// attempt is how a request went over one route. The response has been read whole, since a route can fail halfway too.
type attempt struct {
	route    int
	response *http.Response
	err      error
	unplaced bool
}

// RoundTrip takes only requests with no body.
func (a *anyRoute) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	attempts, first := make(chan attempt, len(a.routes)), int(a.last.Load())
	var failed attempt
	for begun, over := 0, 0; over < len(a.routes); {
		var slow <-chan time.Time
		if route := (first + begun) % len(a.routes); begun < len(a.routes) {
			go func() { attempts <- a.try(route, request.Clone(ctx)) }()
			begun, slow = begun+1, time.After(a.slow)
		}
		select {
		case <-slow:
		case tried := <-attempts:
			if over++; tried.err == nil && !tried.unplaced {
				a.last.Store(int64(tried.route))
				return tried.response, nil
			} else if failed.err == nil { // the route that failed may be the one that the venue serves
				failed = tried
			}
		}
	}
	return failed.response, failed.err
}

func (a *anyRoute) try(route int, request *http.Request) attempt {
	response, err := a.routes[route].RoundTrip(request)
	if err != nil {
		return attempt{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, discovery.MaxDocumentBytes))
	if err != nil {
		return attempt{err: err}
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return attempt{route, response, nil, response.Header.Get(discovery.RefusalHeader) == discovery.Unplaced}
}

// CloseIdleConnections is for http.Client's method of that name.
func (a *anyRoute) CloseIdleConnections() {
	for _, route := range a.routes {
		(&http.Client{Transport: route}).CloseIdleConnections()
	}
}
