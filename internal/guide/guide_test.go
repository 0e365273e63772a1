package guide

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/segment"
)

var (
	originKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys      = []ed25519.PublicKey{originKey.Public().(ed25519.PublicKey)}
)

type catalogue struct{ sync.Map }

func (c *catalogue) add(feed string) {
	manifest := segment.Describe(segment.InitRef(segment.ParseID(feed), 0), []byte(feed))
	c.Store(feed, segment.Description{Feed: feed, Renditions: []segment.Rendition{{Init: []byte(feed), Signed: manifest.Sign(originKey)}}})
}

func (c *catalogue) Feeds() (all []segment.Listing) {
	for feed := range c.Range {
		all = append(all, segment.Listing{Feed: feed.(string)})
	}
	return all
}

func (c *catalogue) Describe(feed string) (segment.Description, bool) {
	found, _ := c.Load(feed)
	d, ok := found.(segment.Description)
	return d, ok
}

// hosts is a network of handlers, by host name.
type hosts map[string]http.Handler

func (h hosts) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	h[r.URL.Host].ServeHTTP(w, r)
	return w.Result(), nil
}

func (h hosts) client() Client {
	c := Client{HTTP: &http.Client{Transport: h}}
	for host := range h {
		c.URLs = append(c.URLs, "https://"+host)
	}
	return c
}

func mount(c *catalogue) http.Handler {
	mux := http.NewServeMux()
	Mount(mux, func() Venue { return Venue{} }, c)
	return mux
}

func TestAPhoneThatWaitsHearsOfAReplayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &catalogue{}
		c.add("camera")
		c.Store("opaque", segment.Description{Feed: "opaque"})
		client := hosts{"link": mount(c)}.client()
		before, err := client.Programme(t.Context())
		if err != nil || len(before.Feeds) != 1 {
			t.Fatalf("got %+v, %v", before, err)
		}
		cut := time.Now().Add(3 * time.Second)
		time.AfterFunc(time.Until(cut), func() { c.add("goal") })
		var after Programme
		err = httpcall.Get(t.Context(), client.HTTP, "https://link/v1/feeds?after="+before.Version, maxDocumentBytes, &after)
		if late := time.Since(cut); err != nil || len(after.Feeds) != 2 || late > 2*glance {
			t.Errorf("got %+v, %v, %v after the cut", after, err, late)
		}
	})
}

func TestOnlyTheOriginsInitSegmentIsTaken(t *testing.T) {
	honest, altered, swapped := &catalogue{}, &catalogue{}, &catalogue{}
	honest.add("camera")
	altered.add("camera")
	d, _ := altered.Describe("camera")
	d.Renditions[0].Init[0]++
	swapped.add("other")
	d, _ = swapped.Describe("other")
	swapped.Store("camera", d)

	links := hosts{"altered": mount(altered), "swapped": mount(swapped), "empty": mount(&catalogue{})}
	if init, err := links.client().Init(t.Context(), "camera", 0, keys); err == nil {
		t.Errorf("took %q", init)
	}
	links["honest"] = mount(honest)
	if init, err := links.client().Init(t.Context(), "camera", 0, keys); string(init) != "camera" {
		t.Errorf("got %q, %v", init, err)
	}
}

func FuzzClient(f *testing.F) {
	f.Add(`{"link":1,"links":[{"id":1}],"manifestKeys":["AA=="],"init":"AA==","signed":"AQ=="}`)
	f.Fuzz(func(t *testing.T, document string) {
		client := hosts{"link": http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader(document))
		})}.client()
		venue, _ := client.Venue(t.Context())
		if len(venue.Nearby()) > len(venue.Links) {
			t.Errorf("%v are near among %v", venue.Nearby(), venue.Links)
		}
		_, _ = client.Init(t.Context(), "camera", 0, venue.ManifestKeys)
	})
}
