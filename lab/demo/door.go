package demo

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// Door lets browsers and players outside the emulated network in. It serves each edge under /NAME/, in plain HTTP,
// and carries that to the edge over TLS and a shaped path. So there is one port to reach and no certificate to trust.
//
// Whoever asks for / gets a ticket of their own. At /?vip it opens the restricted cameras too, and /?walk leads to the walk test.
func (d *Demo) Door() http.Handler {
	transport := &http.Transport{
		DialContext: d.DialLink, TLSClientConfig: &tls.Config{RootCAs: d.Authority.PhoneRoots()},
		TLSHandshakeTimeout: 5 * time.Second, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
		MaxIdleConnsPerHost: 64, // all guests have its address, whose dials an edge limits
	}
	mux := http.NewServeMux()
	for _, edge := range d.Venue.AllEdges() {
		mux.Handle("/"+edge.Name+"/", http.StripPrefix("/"+edge.Name, &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) {
				r.Out.URL.Scheme, r.Out.URL.Host = "https", edge.Public
			},
			ModifyResponse: d.readdress, Transport: transport, FlushInterval: -1, ErrorLog: quiet,
		}))
	}
	mux.HandleFunc("GET /{$}", d.welcome)
	return mux
}

// welcome sends a guest to the fan page on an edge that is alive.
func (d *Demo) welcome(w http.ResponseWriter, r *http.Request) {
	var feeds rights.Set
	if r.URL.Query().Has("vip") {
		feeds = d.everything()
	}
	page := "/"
	ticket, err := d.Ticket(feeds...)
	if r.URL.Query().Has("walk") {
		page = "/walk/"
		ticket, err = d.Authority.WalkTicket(fmt.Sprint("walker-", d.guests.Add(1)), evening)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	for _, edge := range d.Venue.AllEdges() {
		if conn, err := d.DialLink(r.Context(), "tcp", edge.Public); err == nil {
			_ = conn.Close()
			http.Redirect(w, r, "/"+edge.Name+page+"#ticket="+ticket, http.StatusSeeOther)
			return
		}
	}
	http.Error(w, "Every edge is down. Try again in a few seconds.", http.StatusServiceUnavailable)
}

// readdress changes the edges' own addresses, in discovery, steering and redirects, to those behind the door.
func (d *Demo) readdress(response *http.Response) error {
	if location := response.Header.Get("Location"); location != "" {
		response.Header.Set("Location", d.behindDoor(response.Request.Host, location))
	}
	if response.Header.Get("Content-Type") != "application/json" || response.Request.Method != http.MethodGet {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	setBody(response, []byte(d.behindDoor(response.Request.Host, string(body))))
	return nil
}

func (d *Demo) behindDoor(door, text string) string {
	var pairs []string
	for _, edge := range d.Venue.AllEdges() {
		for _, end := range []string{`"`, "/"} {
			pairs = append(pairs, "https://"+edge.Public+end, "http://"+door+"/"+edge.Name+end)
		}
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

func setBody(response *http.Response, body []byte) {
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	response.Header.Set("Content-Length", strconv.Itoa(len(body)))
}

// Console is the console of whichever controller is alive, signed in with the operator's certificate, and with buttons
// that kill nodes. Serve it on loopback only.
func (d *Demo) Console() http.Handler {
	config := d.operator.ClientTLS(trust.Controller)
	config.ServerName = operator.ServerName
	proxy := d.killing(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "https", config.ServerName
			r.Out.Header.Del("Accept-Encoding") // so that the page can be edited
		},
		Transport:      &http.Transport{DialContext: d.dialConsole, TLSClientConfig: config, IdleConnTimeout: 30 * time.Second},
		ModifyResponse: d.addKillButtons, ErrorLog: quiet,
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any site can point its own name at loopback.
		if host, _, _ := net.SplitHostPort(r.Host); !slices.Contains([]string{"localhost", "127.0.0.1"}, host) {
			http.Error(w, "The console answers only as localhost.", http.StatusForbidden)
			return
		}
		d.asPost(proxy).ServeHTTP(w, r)
	})
}

// dialConsole connects to the first controller that is alive.
func (d *Demo) dialConsole(ctx context.Context, network, _ string) (conn net.Conn, err error) {
	for _, c := range d.Venue.Controllers {
		if conn, err = d.dialBackhaul(ctx, network, c.Console); err == nil {
			break
		}
	}
	return conn, err
}
