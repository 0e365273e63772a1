package discovery

import (
	"compress/gzip"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
)

var (
	originKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	keys      = []ed25519.PublicKey{originKey.Public().(ed25519.PublicKey)}
)

// oneEvent is part of a catalogue that has had no earlier one.
type oneEvent struct{}

func (oneEvent) Earlier() iter.Seq2[string, media.Description] { return new(catalogue).Feeds() }

func (oneEvent) Deaf() bool { return false }

func (oneEvent) Partial() bool { return false }

func (oneEvent) Withdrawals() []media.Description { return nil }

type catalogue struct {
	oneEvent
	sync.Map
}

func (c *catalogue) add(feed string) {
	signed := media.Vouch(originKey, media.InitRef(media.ParseID(feed), 0), []byte(feed))
	c.Store(feed, media.Description{Feed: feed, Renditions: []media.Rendition{{Init: []byte(feed), Signed: signed}}})
}

func (c *catalogue) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		c.Range(func(name, d any) bool { return yield(name.(string), d.(media.Description)) })
	}
}

func (*catalogue) Unsure(feed string) bool { return feed == "unheard" }

func (c *catalogue) Describe(feed string) (media.Description, bool) {
	found, _ := c.Load(feed)
	d, ok := found.(media.Description)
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

// mounted is a server and its routes.
type mounted struct {
	*Server
	http.Handler
}

func mount(c Catalogue) mounted {
	s, mux := NewServer(func(*http.Request) Venue { return Venue{} }, c), http.NewServeMux()
	s.Mount(mux)
	return mounted{s, mux}
}

func TestAPhoneThatWaitsHearsOfAReplayAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &catalogue{}
		c.add("camera")
		c.Store("opaque", media.Description{Feed: "opaque"})
		link := mount(c)
		client := hosts{"link": link}.client()
		before, err := client.Programme(t.Context())
		if err != nil || len(before.Feeds) != 1 {
			t.Fatalf("got %+v, %v", before, err)
		}
		cut := time.Now().Add(3 * time.Second)
		time.AfterFunc(time.Until(cut), func() { c.add("goal"); link.Changed() })
		var after Change
		err = httpcall.Get(t.Context(), client.HTTP, "https://link/v1/feeds?after="+before.Version, MaxDocumentBytes, &after)
		told := slices.ContainsFunc(after.Parts, func(p Part) bool { return p.Feed != nil && p.Feed.Name == "goal" })
		if late := time.Since(cut); err != nil || len(after.Parts) != 2 || !told || late > 2*glance {
			t.Errorf("got %+v, %v, %v after the cut", after, err, late)
		}
	})
}

func TestABrokenReplayIsNotListed(t *testing.T) {
	var c catalogue
	c.add("goal")
	c.add("save")
	d, _ := c.Describe("save")
	d.Broken = true
	c.Store("save", d)
	if p, _ := ask[Programme](t, mount(&c), ""); len(p.Feeds) != 1 || p.Feeds[0].Name != "goal" {
		t.Errorf("it lists %v", p.Feeds)
	}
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
	if init, err := links.client().Rendition(t.Context(), "camera", 0, keys); err == nil {
		t.Errorf("took %q", init.Init)
	}
	links["honest"] = mount(honest)
	if init, err := links.client().Rendition(t.Context(), "camera", 0, keys); string(init.Init) != "camera" {
		t.Errorf("got %q, %v", init.Init, err)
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
		_, _ = client.Rendition(t.Context(), "camera", 0, venue.ManifestKeys)
	})
}

// archive is a camera and so many replays, each cut by a clock that was further behind.
type archive struct {
	oneEvent
	replays atomic.Int32
	read    atomic.Int32 // feeds that it has yielded
}

func (a *archive) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		name := "main"
		for i := a.replays.Load(); i >= 0; i-- {
			a.read.Add(1)
			if d, _ := a.Describe(name); !yield(name, d) {
				return
			}
			name = media.ID{Feed: "goal", Take: media.Take(i)}.String()
		}
	}
}

func (*archive) Unsure(string) bool { return false }

func (a *archive) Describe(name string) (media.Description, bool) {
	id := media.ParseID(name)
	d := media.Description{Feed: id.Feed, Take: id.Take, Length: min(8, int(id.Take)), Created: time.Unix(1e9-int64(id.Take), 0)}
	d.Renditions = make([]media.Rendition, 1)
	return d, true
}

func ask[T any](t *testing.T, link http.Handler, query string) (document T, bytes int) {
	w := httptest.NewRecorder()
	link.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v1/feeds"+query, nil))
	if err := json.Unmarshal(w.Body.Bytes(), &document); err != nil {
		t.Fatal(err)
	}
	return document, w.Body.Len()
}

func TestAPageIsSentTheChangeHoweverLargeTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &archive{}
		a.replays.Store(10_000)
		link, other := mount(a), mount(a)
		cold, bytes := ask[Programme](t, link, "")
		if len(cold.Feeds) != 1+NewestReplays || bytes > 4000 || cold.Feeds[1].Name != "goal~000000002710" || cold.Feeds[1].Take != 10_000 {
			t.Errorf("a cold page is sent %d bytes, and %d feeds that start with %+v", bytes, len(cold.Feeds), cold.Feeds[:2])
		}
		ask[Programme](t, other, "") // some other page follows it
		a.replays.Add(1)
		link.Changed()
		other.Changed()
		change, bytes := ask[Change](t, other, "?after="+cold.Version)
		var feeds []Feed
		for _, part := range change.Parts {
			if feeds = append(feeds, cold.Feeds[part.From:part.From+part.Count]...); part.Feed != nil {
				feeds = append(feeds, *part.Feed)
			}
		}
		restarted, _ := ask[Programme](t, mount(a), "?after="+cold.Version)
		if bytes > 250 || change.Version != restarted.Version || !slices.EqualFunc(feeds, restarted.Feeds, Feed.equal) {
			t.Errorf("a change of %d bytes makes %+v, and a link that has restarted says %+v", bytes, feeds, restarted)
		}
		if all, err := (hosts{"link": link}).client().Programme(t.Context()); len(all.Feeds) != 10_002 {
			t.Errorf("the client has %d feeds, %v", len(all.Feeds), err)
		}
	})
}

func TestTheCatalogueIsReadOnlyAfterAChangeAndOnlyAsFarAsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &archive{}
		a.replays.Store(10_000)
		link := mount(a)
		cold, _ := ask[Programme](t, link, "?all")
		a.read.Store(0)
		ask[Change](t, link, "?after="+cold.Version)
		if ask[Programme](t, link, "?all"); a.read.Load() != 0 {
			t.Errorf("nothing changed, and it read %d feeds", a.read.Load())
		}
		for range 1000 {
			a.replays.Add(1)
			link.Changed()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(glance)
		latest, _ := ask[Programme](t, link, "")
		if read := a.read.Load(); read > 12*(1+NewestReplays) || latest.Feeds[1].Take != 11_000 {
			t.Errorf("after a second of changes it has read %d feeds, and the newest is %+v", read, latest.Feeds[1])
		}
		if all, _ := ask[Programme](t, link, "?all"); len(all.Feeds) != 11_001 || all.Version != latest.Version {
			t.Errorf("all are %d feeds, of version %s and not %s", len(all.Feeds), all.Version, latest.Version)
		}
	})
}

// plays is a catalogue in the order in which it is shown.
type plays []media.Description

func (*plays) Earlier() iter.Seq2[string, media.Description] { return oneEvent{}.Earlier() }

func (*plays) Deaf() bool { return false }

func (*plays) Partial() bool { return false }

func (*plays) Withdrawals() []media.Description { return nil }

func (p *plays) Feeds() iter.Seq2[string, media.Description] {
	return func(yield func(string, media.Description) bool) {
		for _, d := range *p {
			if !yield(d.Feed, d) {
				return
			}
		}
	}
}

func (*plays) Unsure(string) bool { return false }

func (p *plays) Describe(name string) (media.Description, bool) {
	i := slices.IndexFunc(*p, func(d media.Description) bool { return d.ID().String() == name })
	return (*p)[max(i, 0)], i >= 0
}

// cut adds a replay with five other angles, and a sixth that is damaged.
func (p *plays) cut(random *rand.Rand) {
	lead := media.ID{Feed: fmt.Sprint("replay-", random.Uint32()), Take: media.Take(random.Uint64()) & media.MaxTake}
	filmed := media.Instant(18e11 + random.IntN(1e7))
	for angle := range 7 {
		d := media.Description{
			Feed: lead.Feed, Take: lead.Take, Title: "Goal!", Length: 8, Renditions: make([]media.Rendition, 1), Created: time.UnixMilli(int64(filmed)), Broken: angle == 1,
			Dates: media.Dates{{Filmed: filmed - media.Instant(random.IntN(2000))}}, Shot: media.Shot{Camera: fmt.Sprint("Camera ", angle), End: 75, Picture: []byte(lead.Feed)},
		}
		if angle > 0 {
			d.Feed, d.Take, d.Shot.Lead, d.Shot.Picture = fmt.Sprint(lead.Feed, ".camera", angle), media.Take(random.Uint64())&media.MaxTake, lead, nil
		}
		*p = slices.Insert(*p, 0, d)
	}
}

func TestAReplayIsListedOnceWithItsAnglesAndItsPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, random := &plays{}, rand.New(rand.NewPCG(1, 1))
		for range 2 * NewestReplays {
			p.cut(random)
		}
		link := mount(p)
		askZipped := func(query string, document any) (bytes int) {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/feeds"+query, nil)
			r.Header.Set("Accept-Encoding", "gzip, br")
			link.ServeHTTP(w, r)
			bytes = w.Body.Len()
			if text, err := gzip.NewReader(w.Body); err != nil || json.NewDecoder(text).Decode(document) != nil {
				t.Fatal("the answer is not compressed JSON")
			}
			return bytes
		}
		var cold Programme
		var change Change
		coldBytes := askZipped("", &cold)
		_, plainBytes := ask[Programme](t, link, "")
		p.cut(random)
		link.Changed()
		changeBytes := askZipped("?after="+cold.Version, &change)
		if t.Logf("%d bytes cold, %d uncompressed, and %d for a goal", coldBytes, plainBytes, changeBytes); coldBytes > 7000 || changeBytes > 600 {
			t.Error("that is too many")
		}
		goal := change.Parts[0].Feed
		if len(cold.Feeds) != NewestReplays || len(change.Parts) != 2 || len(goal.Angles) != 5 || goal.EndMs != 15_000 || !goal.Picture || !goal.Has((*p)[0].ID().String()) {
			t.Fatalf("among %d feeds, the goal is %+v", len(cold.Feeds), goal)
		}
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		r.SetPathValue("feed", media.ID{Feed: goal.Name, Take: goal.Take}.String())
		if link.ServePicture(w, r); w.Body.String() != goal.Name || !strings.Contains(w.Header().Get("Cache-Control"), "immutable") {
			t.Errorf("its picture is %q, with %v", w.Body, w.Header())
		}
	})
}

func TestAFeedThatIsNotKnownYetIsNotCalledMissing(t *testing.T) {
	link := mount(&catalogue{})
	for path, want := range map[string]int{"unheard/0": 503, "unheard/picture": 503, "none/0": 404, "none/picture": 404} {
		w, mux := httptest.NewRecorder(), http.NewServeMux()
		link.Mount(mux)
		mux.HandleFunc(PicturePattern, link.ServePicture)
		if mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v1/feeds/"+path, nil)); w.Code != want {
			t.Errorf("%s: got %d, want %d", path, w.Code, want)
		}
	}
}

func TestALinkThatHearsNoOriginDoesNotBringBackAWithdrawnReplay(t *testing.T) {
	links := hosts{"deaf": http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { answer(w, Segments{Stale: true}) })}
	if _, err := links.client().Segments(t.Context(), "goal"); err != nil {
		t.Errorf("with no other link: %v", err)
	}
	links["well"] = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	if _, err := links.client().Segments(t.Context(), "goal"); err == nil {
		t.Error("its word overrules one that knows of the withdrawal")
	}
}

func (oneEvent) Before(string) iter.Seq2[media.Description, *media.Statement] {
	return func(func(media.Description, *media.Statement) bool) {}
}

func (*plays) Before(string) iter.Seq2[media.Description, *media.Statement] {
	return oneEvent{}.Before("")
}
