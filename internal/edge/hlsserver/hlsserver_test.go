package hlsserver

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/discovery"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// Real players on a real link are tested in lab/demo.

const keyedTicket = "secret~a.b.c.key"

// model is link 1 of four, which knows two tickets and one feed.
type model struct {
	listing            media.Listing
	origin             media.Sequence
	refusal            error
	server             *Server
	served             []media.Ref
	last               stock.Download
	standing           link.Standing
	downloading        bool
	init               []byte // of every rung
	dates              media.Dates
	gone, unsure, deaf bool
	withdrawals        []media.Description
	blackedOut         bool
	tracks             map[media.Track]media.Rendition // besides the rungs
	sides              map[media.Ref][]*media.Part
	sideBytes          int // that have been paid for

	shared    bool // it is edge 1 of three, of which edge 2 sends on the link
	sends     bool // it does so itself, and edge 2 is its backup
	handovers []stock.Handover
	change    SenderChange
}

func (m *model) Venue() discovery.Venue {
	v := discovery.Venue{Link: 1, Edge: 1}
	if m.shared {
		v.Links, v.Edges = []discovery.Link{{ID: 1, Shared: true}}, []discovery.Edge{{ID: 2, URL: "https://e2"}, {ID: 1, URL: "https://e1"}, {ID: 0, URL: "https://e0"}}
		if m.sends {
			slices.Reverse(v.Edges[:2])
		}
		return v
	}
	for id := range plan.LinkID(4) {
		v.Links = append(v.Links, discovery.Link{ID: id, URL: fmt.Sprint("https://l", id)})
	}
	return v
}

func (m *model) Admit(_ *http.Request, ticket string) (plan.ViewerID, error) {
	if ticket != "good" && !strings.Contains(ticket, "a.b.c.") {
		return 0, errors.New("bad ticket")
	}
	return 7, nil
}

func (*model) Vouch(jwt string, at plan.EdgeID) (string, error) {
	return fmt.Sprint(jwt, ".guest.", at), nil
}

func (m *model) Standing(plan.ViewerID) stock.Standing {
	return stock.Standing{Standing: m.standing, Downloading: m.downloading}
}

// HandOver gives every neighbour's name the number b.
func (m *model) HandOver(_ plan.ViewerID, h stock.Handover) stock.Player {
	m.handovers = append(m.handovers, h)
	return h.To>>32<<32 | 0xb
}

func (m *model) SenderChange() SenderChange {
	if time.Now().Before(m.change.Made) {
		return SenderChange{Announced: m.change.Announced}
	}
	return m.change
}

func (*model) LiveDelay(string, media.Cadence) time.Duration { return time.Second }

func (m *model) Serve(_ http.ResponseWriter, _ *http.Request, _ plan.ViewerID, d stock.Download) error {
	m.last, m.served = d, append(m.served, d.Ref)
	if errors.Is(m.refusal, stock.ErrElsewhere) && !d.Movable || errors.Is(m.refusal, stock.ErrNotBegun) && d.First == 0 {
		return nil
	}
	return m.refusal
}

func (m *model) SideParts(ref media.Ref) ([]*media.Part, bool) { return m.sides[ref], false }

func (m *model) AwaitSides(_ *http.Request, _ plan.ViewerID, _ plan.Kbps, bytes int) error {
	m.sideBytes += bytes
	return nil
}

func (m *model) Listing(string) media.Listing { return m.listing }

func (m *model) Unsure(string) bool { return m.unsure }

func (m *model) Deaf() bool { return m.deaf }

func (m *model) BlackedOut(string) bool { return m.blackedOut }

func (m *model) Withdrawals() []media.Description { return m.withdrawals }

func (m *model) Describe(feed string) (media.Description, bool) {
	id := media.ParseID(feed)
	if id.Feed != "camera" || m.gone || slices.ContainsFunc(m.withdrawals, func(d media.Description) bool { return d.ID() == id }) {
		return media.Description{}, false
	}
	renditions := slices.Repeat([]media.Rendition{{Init: m.init, Codecs: "avc1.42c00c"}}, 4)
	for track, r := range m.tracks {
		renditions = media.WithTrack(renditions, track, r)
	}
	return media.Description{Feed: id.Feed, Take: cmp.Or(id.Take, m.listing.Take), Renditions: renditions, Dates: m.dates}, true
}

func (m *model) open() (get func(path string) *httptest.ResponseRecorder) {
	mux := http.NewServeMux()
	m.server = New(m, m, plan.Ladder{800, 1400, 2400, 4000})
	m.server.Mount(mux)
	return func(path string) *httptest.ResponseRecorder {
		w, address := httptest.NewRecorder(), &url.URL{}
		address.Path, address.RawQuery, _ = strings.Cut("/hls/"+path, "?")
		mux.ServeHTTP(w, &http.Request{Method: http.MethodGet, URL: address})
		return w
	}
}

func TestWhatAPlayerSaysAndIsAdvised(t *testing.T) {
	m := &model{standing: link.Standing{Grant: plan.Grant{Rung: 2}, Planned: true}}
	if advice := m.open()("good/camera/2/5.m4s?CMCD=bl%3D1500,tb%3D2400").Header().Get(hls.CMSDHeader); advice != `"link-1";mb=2400` {
		t.Errorf("advised %s", advice)
	}
	if m.last.Said != (stock.Hints{Buffer: 1500 * time.Millisecond, HasBuffer: true, TopKbps: 2400}) {
		t.Errorf("the link heard %+v", m.last.Said)
	}
}

func TestTheTopPlaylistLeavesTheRungToTheLinkIfTheTakeAllows(t *testing.T) {
	variants := regexp.MustCompile(`(?m)^\w+/index.m3u8$`)
	const ladder = "[0/index.m3u8 1/index.m3u8 2/index.m3u8 3/index.m3u8]"
	m := &model{init: cmaftest.Header()}
	get := m.open()
	m.publish(1, 5)
	offered := func(name string) string {
		return playerName.ReplaceAllString(fmt.Sprint(variants.FindAllString(get("good/camera/"+name).Body.String(), -1)), "")
	}
	if got := offered("index.m3u8"); got != ladder || get("good/camera/granted/5.m4s").Code != http.StatusNotFound {
		t.Errorf("a take that is not switchable has %s, or can be led", got)
	}
	m.init = cmaf.MarkSwitchable(m.init)
	if got := offered("index.m3u8") + offered("ladder.m3u8"); got != "[granted/index.m3u8]"+ladder {
		t.Errorf("a switchable take has %s", got)
	}
	for file, want := range map[string]string{
		"index.m3u8": `BANDWIDTH=4000000,CODECS="avc3.42c00c"`, "steering.json?folder=granted_10000000a": "https://l2/hls/good/camera/granted_10000000a/index.m3u8",
		"granted/index.m3u8": "camera~000000000001/granted/5.m4s", "granted/init.mp4": "avc3", "granted/5.m4s": "",
	} {
		if w := get("good/camera/" + file); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), want) || w.Header().Get(hls.CMSDHeader) != "" {
			t.Errorf("%s: got %d, %v and %q", file, w.Code, w.Header(), w.Body)
		}
	}
	if !m.last.Led {
		t.Errorf("served %+v", m.last)
	}
}

var playerName = regexp.MustCompile("_1[0-9a-f]{8}") // of link 1

func TestEachLedPlayerHasItsNameInEveryAddress(t *testing.T) {
	m := &model{init: cmaf.MarkSwitchable(cmaftest.Header())}
	get := m.open()
	m.publish(1, 5)
	players := map[stock.Player]bool{0: true}
	for range 2 {
		top := get("good/camera/index.m3u8").Body.String()
		folder := granted + playerName.FindString(top)
		steering := regexp.MustCompile(`SERVER-URI="(.*?)"`).FindStringSubmatch(top)[1]
		for file, want := range map[string]string{
			steering:               `"granted":"https://l2/hls/good/camera/` + folder + "/index.m3u8",
			folder + "/index.m3u8": "/" + folder + "/5.1.m4s",
		} {
			if got := get("good/camera/" + file).Body.String(); !strings.Contains(got, want) {
				t.Errorf("no %s in\n%s", want, got)
			}
		}
		if get("good/camera/" + folder + "/5.1.m4s"); !m.last.Led || players[m.last.Player] {
			t.Errorf("under %s the link served %+v", folder, m.last)
		}
		players[m.last.Player] = true
	}
}

// Another link could take it for another player of its ticket, who has begun the same segment there at another rung.
func TestAPlayerWithNoNameIsNotSteeredToBeLedElsewhere(t *testing.T) {
	m := &model{init: cmaf.MarkSwitchable(cmaftest.Header())}
	get := m.open()
	for _, query := range []string{"", "?folder=granted"} {
		if got := get("good/camera/steering.json" + query).Body.String(); strings.Contains(got, granted) || strings.Contains(got, "m3u8") {
			t.Errorf("steered by %s", got)
		}
	}
}

func TestEachPlayerThatPicksItsOwnRungHasItsNameInEveryAddress(t *testing.T) {
	m := &model{init: cmaftest.Header()}
	get := m.open()
	m.publish(1, 5)
	players := map[stock.Player]bool{0: true}
	for _, playlist := range []string{"ladder.m3u8", "ladder.m3u8", "index.m3u8"} {
		top := get("good/camera/" + playlist).Body.String()
		folder := "2" + playerName.FindString(top)
		steering := regexp.MustCompile(`SERVER-URI="(.*?)"`).FindStringSubmatch(top)[1]
		for got, want := range map[string]string{
			top: "\n" + folder + "/index.m3u8",
			get("good/camera/" + steering).Body.String():               `"2":"https://l2/hls/good/camera/` + folder + "/index.m3u8",
			get("good/camera/" + folder + "/index.m3u8").Body.String(): `HINT:TYPE=PART,URI="../../camera~000000000001/` + folder + "/6.0.m4s",
		} {
			if !strings.Contains(got, want) {
				t.Errorf("no %s in\n%s", want, got)
			}
		}
		if get("good/camera/" + folder + "/5.1.m4s"); m.last.Led || m.last.Ref.Rung != 2 || players[m.last.Player] {
			t.Errorf("under %s the link served %+v", folder, m.last)
		}
		players[m.last.Player] = true
	}
}

var bothNeighbours = []plan.LinkID{2, 0}

func TestADrainingLinkRedirectsAPlayerThatIgnoresSteering(t *testing.T) {
	const folder, there = "good/camera/2_10000000a/", "https://l2/hls/good/camera/2_10000000a/"
	for _, c := range []struct {
		path        string
		downloading bool
		want        string
	}{
		{folder + "5.0.m4s?CMCD=bl%3D900", true, there + "5.0.m4s?CMCD=bl%3D900&as=20000000b&sent-on=1"},
		{folder + "index.m3u8?_HLS_msn=5", false, there + "index.m3u8?as=20000000b&sent-on=1"},
		{folder + "index.m3u8?_HLS_msn=5", true, ""}, // its next parts would be asked of a link that cannot send them
		{folder + "index.m3u8?sent-on=1&_HLS_msn=5", false, ""},
		{"good/camera/2/index.m3u8?_HLS_msn=5", false, ""},
	} {
		m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}, downloading: c.downloading, refusal: stock.ErrElsewhere}
		get := m.open()
		m.publish(1, 5)
		if got := get(c.path).Header().Get("Location"); got != c.want {
			t.Errorf("%+v: sent to %q", c, got)
		}
	}
	m := &model{standing: link.Standing{Spares: bothNeighbours}}
	get := m.open()
	for path, want := range map[string]bool{folder + "5.m4s": true, folder + "5.m4s?sent-on=1": false, "good/camera/2/5.m4s": false} {
		if get(path); m.last.Movable != want {
			t.Errorf("%s was served as %+v", path, m.last)
		}
	}
}

// In a rolling restart the neighbour is drained next. Shaka goes on reloading the address at which it last got its playlist.
func TestAPlayerThatWasSentOnIsSentOnAgainWhenItsNewLinkDrains(t *testing.T) {
	m := &model{}
	get := m.open()
	m.publish(1, 5)
	const playlist = "good/camera/2_10000000a/index.m3u8?"
	if next := get(playlist + "sent-on=1").Header().Get("Location"); next != "index.m3u8" || get(playlist).Code != http.StatusOK {
		t.Errorf("the link that takes it in sends it to %q, and not to a playlist at its plain address", next)
	}
	m.standing = link.Standing{Draining: true, Spares: bothNeighbours}
	if next := get(playlist + "_HLS_msn=5").Header().Get("Location"); !strings.HasPrefix(next, "https://l2/") {
		t.Errorf("it is sent to %q", next)
	}
}

// The neighbour may be down, and ffmpeg takes one failed reload for the end of the stream. One that has started since the encoder's
// seqs went back has the same numbers.
func TestADrainingLinkKeepsAPlaylistThatItsNeighbourCouldBreak(t *testing.T) {
	m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}}
	get := m.open()
	m.publish(1, 5)
	if w := get("good/camera/2_10000000a/index.m3u8"); w.Code != http.StatusOK {
		t.Errorf("a player that reloads as ffmpeg does is answered with %d", w.Code)
	}
	m.publish(2, 0)
	neighbour := &model{origin: m.origin}
	getThere := neighbour.open()
	neighbour.publish(2, 0)
	const reload = "good/camera/2_10000000a/index.m3u8?_HLS_msn=5"
	if w, there := get(reload), getThere(reload); w.Code != http.StatusTemporaryRedirect || !strings.Contains(there.Body.String(), "MEDIA-SEQUENCE:6\n") {
		t.Errorf("after the seqs have gone back a player is answered with %d, and by the neighbour with\n%s", w.Code, there.Body)
	}
}

// The link has not been told that link 2 is up. A player whose redirect fails asks again.
func TestADrainingLinkDoesNotSendAPlayerOnlyToANeighbourThatIsDown(t *testing.T) {
	m := &model{standing: link.Standing{Draining: true}, refusal: stock.ErrElsewhere}
	get := m.open()
	m.publish(1, 5)
	for range 10 {
		if !strings.HasPrefix(get("good/camera/2_10000000a/5.m4s").Header().Get("Location"), "https://l2/") {
			return
		}
	}
	t.Error("it is sent to link 2 however often it comes back")
}

func TestADrainingLinkSendsAPlayerToTheNeighbourThatIsUpOrServesIt(t *testing.T) {
	for want, spares := range map[string][]plan.LinkID{"307 l2": {2}, "307 l0": {0}, "200 ": nil} {
		m := &model{standing: link.Standing{Draining: true, Spares: spares}, refusal: stock.ErrElsewhere}
		get := m.open()
		m.publish(1, 5)
		for _, file := range []string{"5.m4s", "5.0.m4s", "index.m3u8?_HLS_msn=5"} {
			w := get("good/camera/2_10000000a/" + file)
			if to, err := url.Parse(w.Header().Get("Location")); err != nil || fmt.Sprint(w.Code, " ", to.Host) != want {
				t.Errorf("with spares %v, %s is answered with %d %v", spares, file, w.Code, to)
			}
		}
	}
}

func TestRefusals(t *testing.T) {
	for _, c := range []struct {
		path string
		link *model
		want int
	}{
		{"bad/camera/0/5.m4s", &model{}, http.StatusUnauthorized},
		{"good/other/0/5.m4s", &model{}, http.StatusNotFound},
		{"good/other/0/5.m4s", &model{unsure: true}, http.StatusServiceUnavailable},
		{"good/camera/4/5.m4s", &model{}, http.StatusNotFound},
		{"good/camera/0/-1.m4s", &model{}, http.StatusNotFound},
		{"good/camera/0/index.m3u8", &model{}, http.StatusServiceUnavailable},
		{"good/camera/0/5.m4s", &model{refusal: stock.ErrWaiting}, http.StatusServiceUnavailable},
		{"good/camera/1/5.m4s", &model{refusal: stock.ErrNoPlan}, http.StatusForbidden},
		{"good/camera/0/5.10.m4s", &model{}, http.StatusNotFound},
		{"good/camera/0/5.m4s", &model{refusal: stock.ErrNoSegment}, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			if got := c.link.open()(c.path).Code; got != c.want {
				t.Errorf("%s: got status %d, want %d", c.path, got, c.want)
			}
		})
	}
}

func TestADrainingLinkSteersPlayersToItsNeighbours(t *testing.T) {
	for draining, want := range map[bool][]string{false: {"link-1", "link-2", "link-0"}, true: {"link-2", "link-0", "link-1"}} {
		var got hls.Steering
		m := &model{standing: link.Standing{Draining: draining}}
		if err := json.NewDecoder(m.open()("good/camera/steering.json?folder=0_10000000a").Body).Decode(&got); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(got.Priority, want) || got.Clones[0].Replacement.URIs["3"] != "https://l2/hls/good/camera/3_10000000a/index.m3u8" {
			t.Errorf("draining is %v: got %+v", draining, got)
		}
	}
}

func TestAPlaylistHasNoHole(t *testing.T) {
	for _, c := range []struct {
		kind media.Kind
		seqs []int
		want string
	}{
		{media.Live, []int{3, 4, 8, 9}, "8 2 false"},
		{media.Replay, []int{0, 2}, "0 1 false"},
		{media.Replay, []int{1, 2}, "0 0 false"},
		{media.Replay, []int{0, 1, 2}, "0 3 true"},
	} {
		l := media.Listing{Kind: c.kind, Length: 3}
		for _, seq := range c.seqs {
			l.Entries = append(l.Entries, media.Entry{Seq: seq})
		}
		if m := playable(l); fmt.Sprint(m.First, m.Count, m.Ended) != c.want {
			t.Errorf("%v: got %+v, want %s", c.seqs, m, c.want)
		}
	}
}

func FuzzAddress(f *testing.F) {
	f.Add("camera/1/5.m4s?CMCD=bl%3D1500,tb%3D1")
	f.Add("camera/3/init.mp4")
	f.Fuzz(func(t *testing.T, path string) {
		synctest.Test(t, func(*testing.T) { (&model{}).open()("good/" + path) })
	})
}

func (m *model) publish(take media.Take, seqs ...int) {
	var entries []media.Entry
	for _, seq := range seqs {
		entries = append(entries, media.Entry{Seq: seq, Parts: media.Parts})
	}
	m.list(take, entries...)
}

func (m *model) list(take media.Take, entries ...media.Entry) {
	if len(entries) > 0 {
		newest := entries[len(entries)-1]
		m.origin.Follow(take, media.Numbering{}, newest.Seq, !newest.Open)
	}
	m.listing = media.Listing{Kind: media.Live, Take: take, Numbering: m.origin.Numbering, Entries: entries}
	m.server.Published("camera")
}

var lowLatencyTags = regexp.MustCompile("#EXT-X-(PART|PRELOAD|SERVER|RENDITION).*")

func TestALivePlaylistListsItsNewestParts(t *testing.T) {
	m := &model{}
	get := m.open()
	m.list(1, media.Entry{Seq: 2, Parts: 3, Open: true}, media.Entry{Seq: 3, Parts: 10}, media.Entry{Seq: 4, Parts: 10},
		media.Entry{Seq: 5, Parts: 8}, media.Entry{Seq: 6, Parts: 2, Open: true})
	playlist := get("good/camera~000000000001/0/index.m3u8").Body.String()
	for _, want := range []string{
		"MEDIA-SEQUENCE:3\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.000\n#EXT-X-PART-INF:PART-TARGET=0.2\n",
		"init.mp4\"\n#EXTINF:2.000,\n3.m4s\n#EXT-X-PART:DURATION=0.2,URI=\"4.0.m4s\",INDEPENDENT=YES\n",
		"5.7.m4s\"\n#EXTINF:1.600,\n5.m4s\n",
		"6.1.m4s\"\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"6.2.m4s\"\n",
	} {
		if !strings.Contains(playlist, want) {
			t.Errorf("no %q in\n%s", want, playlist)
		}
	}
	if get("good/camera/1/6.2.m4s"); m.last.Ref.Seq != 6 || m.last.First != 2 || m.last.Count != 1 {
		t.Errorf("a part was served as %+v", m.last)
	}
}

func TestALivePlaylistHasADateAndReportsTheOtherRungs(t *testing.T) {
	m := &model{init: cmaf.MarkSwitchable(cmaftest.Header()), dates: media.Dates{{Seq: 5, Filmed: 1500}}}
	get := m.open()
	reports := regexp.MustCompile(`RENDITION-REPORT:URI="../(\d)_10000000a/index.m3u8",LAST-MSN=(\d+),LAST-PART=(\d+)`)
	for want, entries := range map[string][]media.Entry{
		"[0 5 3][2 5 3][3 5 3]": {{Seq: 5, Parts: 4}},
		"[0 6 1][2 6 1][3 6 1]": {{Seq: 5, Parts: 4}, {Seq: 6, Parts: 2, Open: true}},
	} {
		m.list(1, entries...)
		got, playlist := "", get("good/camera~000000000001/1_10000000a/index.m3u8").Body.String()
		for _, report := range reports.FindAllStringSubmatch(playlist, -1) {
			got += fmt.Sprint(report[1:])
		}
		if got != want || !strings.Contains(playlist, "DATE-TIME:1970-01-01T00:00:01.500Z\n") {
			t.Errorf("want a date, and the reports %s in\n%s", want, playlist)
		}
	}
	if led := get("good/camera/granted/index.m3u8").Body.String(); strings.Contains(led, "REPORT") || !strings.Contains(led, "DATE-TIME") {
		t.Errorf("the only variant has\n%s", led)
	}
}

func TestARequestThatNamesAPartOfNoSegmentIsRefused(t *testing.T) {
	m := &model{}
	get := m.open()
	m.publish(1, 5)
	for _, query := range []string{"_HLS_part=1", "_HLS_msn=x", "_HLS_msn=5&_HLS_part=-1"} {
		if code := get("good/camera/0/index.m3u8?" + query).Code; code != http.StatusBadRequest {
			t.Errorf("%s has the status %d", query, code)
		}
	}
}

func TestARequestForALaterPlaylistWaitsForIt(t *testing.T) {
	for query, want := range map[string]string{
		"5&_HLS_part=9": "200 0s", "6&_HLS_part=0": "200 200ms", "6&_HLS_part=1": "200 400ms", "6": "503 6s", "9": "400 0s",
	} {
		synctest.Test(t, func(t *testing.T) {
			m, began, answered := &model{}, time.Now(), make(chan string, 1)
			get := m.open()
			m.publish(1, 5)
			go func() {
				answered <- fmt.Sprint(get("good/camera/0/index.m3u8?_HLS_msn="+query).Code, time.Since(began))
			}()
			for parts := 1; parts <= 3; parts++ {
				time.Sleep(media.PartTime)
				synctest.Wait()
				m.list(1, m.listing.Entries[0], media.Entry{Seq: 6, Parts: parts, Open: true})
			}
			if got := <-answered; got != want {
				t.Errorf("%s: got %s, want %s", query, got, want)
			}
		})
	}
}

func TestAPlaylistCarriesOnAcrossTakes(t *testing.T) {
	watched, unwatched := &model{}, &model{}
	get, getLater := watched.open(), unwatched.open()
	var playlist string
	for _, step := range []struct {
		take media.Take
		seqs []int
		want string
	}{
		{1, []int{100}, "MEDIA-SEQUENCE:100 1/init.mp4 1/100.m4s"},
		{2, []int{105}, "MEDIA-SEQUENCE:105 2/init.mp4 2/105.m4s"},
		{3, []int{1}, "MEDIA-SEQUENCE:106 DISCONTINUITY-SEQUENCE:0 DISCONTINUITY 3/init.mp4 3/1.m4s"},
		{3, []int{0, 1, 2}, "MEDIA-SEQUENCE:106 DISCONTINUITY-SEQUENCE:0 DISCONTINUITY 3/init.mp4 3/1.m4s 3/2.m4s"}, // 0 came late
		{3, []int{2, 3}, "MEDIA-SEQUENCE:107 DISCONTINUITY-SEQUENCE:1 3/init.mp4 3/2.m4s 3/3.m4s"},
		{4, []int{3}, "MEDIA-SEQUENCE:109 DISCONTINUITY-SEQUENCE:1 DISCONTINUITY 4/init.mp4 4/3.m4s"},
	} {
		watched.publish(step.take, step.seqs...)
		unwatched.publish(step.take, step.seqs...)
		playlist = get("good/camera/2/index.m3u8").Body.String()
		brief := strings.NewReplacer("#EXT-X-MAP:URI=", "", "#EXT-X-", "", "#EXTINF:2.000,", "", "../../camera~00000000000", "", "/2/", "/", `"`, "")
		if got := strings.Join(strings.Fields(brief.Replace(lowLatencyTags.ReplaceAllString(playlist, "")))[3:], " "); got != step.want {
			t.Errorf("take %d with %v:\n got %s\nwant %s", step.take, step.seqs, got, step.want)
		}
	}
	if other := getLater("good/camera/2/index.m3u8").Body.String(); other != playlist {
		t.Errorf("a player that is steered to another link goes from\n%s\nto\n%s", playlist, other)
	}
	if full := get("good/camera~000000000004/2/index.m3u8").Body.String(); !strings.Contains(full, "MEDIA-SEQUENCE:3\n") || strings.Contains(full, "DISC") {
		t.Errorf("by full name:\n%s", full)
	}
}

func TestAPlaylistNeverFailsOrGoesBackUnderAPlayer(t *testing.T) {
	whole := func(seq int) media.Entry { return media.Entry{Seq: seq, Parts: media.Parts} }
	open := func(seq int) media.Entry { return media.Entry{Seq: seq, Parts: 2, Open: true} }
	numbers := regexp.MustCompile(`SEQUENCE:(\d+)(?s:.*)HINT.*0(\d)/0/([\d.]+)\.m4s`)
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		get := m.open()
		for _, step := range []struct {
			why     string
			take    media.Take
			entries []media.Entry
			want    string // the first number, the take, and the part that is to come
		}{
			{"it is on the air", 1, []media.Entry{whole(4), whole(5), open(6)}, "[4 1 6.2]"},
			{"the link hears of a later seq first", 1, []media.Entry{whole(4), whole(5), open(6), open(7)}, "[4 1 6.2]"},
			{"that one ends first", 1, []media.Entry{whole(4), whole(5), open(6), whole(7)}, "[7 1 8.0]"},
			{"the hole is filled", 1, []media.Entry{whole(4), whole(5), whole(6), whole(7)}, "[7 1 8.0]"},
			{"the encoder restarts", 2, []media.Entry{open(9)}, "[7 1 8.0]"},
			{"it has a whole segment", 2, []media.Entry{whole(9)}, "[9 2 10.0]"},
			{"it is withdrawn", 0, nil, "[9 2 10.0]"},
			{"it returns", 3, []media.Entry{whole(12)}, "[12 3 13.0]"},
			{"it is withdrawn again", 0, nil, "[12 3 13.0]"},
		} {
			time.Sleep(plan.SegmentTime)
			m.gone = step.take == 0
			m.list(step.take, step.entries...)
			w := get("good/camera/0/index.m3u8")
			if got := numbers.FindStringSubmatch(w.Body.String()); got == nil || fmt.Sprint(got[1:]) != step.want {
				t.Errorf("%s: want %s, got %d\n%s", step.why, step.want, w.Code, w.Body)
			}
		}
		time.Sleep(shownFor)
		if code := get("good/camera/0/index.m3u8").Code; code != http.StatusNotFound {
			t.Errorf("a camera that has stayed away has the status %d", code)
		}
	})
}

func TestANewPlayerWaitsForATakesFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, answered := &model{}, make(chan int)
		get := m.open()
		m.list(1, media.Entry{Seq: 5, Parts: 2, Open: true})
		go func() { answered <- get("good/camera/0/index.m3u8").Code }()
		synctest.Wait()
		if m.publish(1, 5); <-answered != http.StatusOK {
			t.Error("it was refused")
		}
	})
}

func TestAnAddressKeepsTheTakeThatItNames(t *testing.T) {
	m := &model{}
	get := m.open()
	m.publish(2, 5)
	get("good/camera/0/5.m4s")
	get("good/camera~000000000001/0/5.m4s")
	if got := fmt.Sprint(m.served); got != "[camera~000000000002/5/0 camera~000000000001/5/0]" {
		t.Errorf("served %s", got)
	}
	if steering := get("good/camera~000000000001/steering.json?folder=0_10000000a").Body.String(); !strings.Contains(steering, "l2/hls/good/camera~000000000001/") {
		t.Errorf("steered by %s", steering)
	}
}
