// App is a fan's program as the last release's manual describes one. It must build and play with either release.
//
//	app URL ROOTS TICKET FEED PARTS > FILE.mp4
package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/kestrel-fabric/kestrel/viewer"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	url, ticket, feed, parts := os.Args[1], os.Args[3], os.Args[4], must(strconv.Atoi(os.Args[5]))
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(must(os.ReadFile(os.Args[2])))
	client := http.Client{Transport: &http.Transport{TLSClientConfig: secure}}
	get := func(path string, into any) {
		must(0, json.NewDecoder(must(client.Get(url+path)).Body).Decode(into))
	}

	var venue struct {
		ManifestKeys []ed25519.PublicKey
		Edges        []struct {
			ID  viewer.EdgeID
			URL string
		}
	}
	get("/v1/venue", &venue)
	type part struct {
		viewer.Header
		bytes []byte
	}
	decoder := make(chan part, 1000)
	config := viewer.Config{Ticket: ticket, TLS: secure, ManifestKeys: venue.ManifestKeys, Rungs: 1, Paths: []viewer.Path{{}}, OnPart: func(p *viewer.Part) {
		decoder <- part{p.Header, p.AppendTo(nil)}
	}}
	for _, e := range venue.Edges {
		config.Edges = append(config.Edges, viewer.Edge{ID: e.ID, Address: e.URL})
	}
	v := must(viewer.Open(config))
	defer v.Close()
	v.Watch(feed)
	for played, began := 0, time.Now(); played < parts; {
		select {
		case p := <-decoder:
			if played++; played == 1 {
				var rung struct{ Init []byte }
				get(fmt.Sprintf("/v1/feeds/%s~%v/%d", p.Ref.Feed, p.Ref.Take, p.Ref.Rung), &rung)
				must(os.Stdout.Write(rung.Init))
			}
			must(os.Stdout.Write(p.bytes))
		case <-time.After(time.Second):
			if s := v.Status(); s.Refused || s.Missing || time.Since(began) > time.Minute {
				log.Fatalf("refused: %v, missing: %v, after %d parts: %v", s.Refused, s.Missing, played, s.Err)
			}
		}
	}
}
