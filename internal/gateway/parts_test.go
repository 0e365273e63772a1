package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

// camera is a gateway's viewing, whose parts are numbered from its tap on.
type camera struct {
	*viewing
	next int
}

// tapCamera has three parts that are only decoded, and then so many more, of which the first plays now.
func tapCamera(shown int) *camera {
	c := &camera{viewing: newViewing(1, "main")}
	c.delay = time.Second
	for range 3 {
		c.film(time.Time{})
	}
	for i := range shown {
		c.film(time.Now().Add(time.Duration(i) * media.PartTime))
	}
	return c
}

func (c *camera) film(plays time.Time) {
	c.add(partAt(0, c.next%media.Parts), fmt.Append(nil, c.next), playout{plays: plays})
	c.describe(false, false)
	c.next++
}

func (c *camera) get(file, agent string) (answer *httptest.ResponseRecorder, took time.Duration) {
	g, asked := &Gateway{current: c.viewing, last: c.viewing}, time.Now()
	mux, r := http.NewServeMux(), httptest.NewRequest(http.MethodGet, "/main/"+file, nil)
	mux.HandleFunc("/{feed}/index.m3u8", g.servePlaylist)
	mux.HandleFunc("/{feed}/{segment}", g.serveSegment)
	r.Header.Set("User-Agent", agent)
	answer = httptest.NewRecorder()
	mux.ServeHTTP(answer, r)
	return answer, time.Since(asked)
}

func wantLines(t *testing.T, playlist fmt.Stringer, lines ...string) {
	t.Helper()
	for _, line := range lines {
		if !strings.Contains(playlist.String(), line+"\n") {
			t.Errorf("want %s in\n%v", line, playlist)
		}
	}
}

func TestAPlayerStartsWithThePictureThatTheViewerWouldShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := tapCamera(9)
		first, _ := c.get("index.m3u8", "")
		wantLines(t, first.Body, "TIME-OFFSET=0.6,PRECISE=YES", "CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.000", "PART-TARGET=0.2", `PRELOAD-HINT:TYPE=PART,URI="1.0.ts"`)
		time.Sleep(1500 * time.Millisecond)
		reopened, _ := c.get("index.m3u8", "")
		wantLines(t, reopened.Body, "TIME-OFFSET=2.1,PRECISE=YES",
			`DURATION=0.2,URI="1.0.ts",INDEPENDENT=YES`, `DURATION=0.2,URI="1.1.ts"`, `PRELOAD-HINT:TYPE=PART,URI="1.2.ts"`)
	})
}

func TestARequestIsHeldUntilItsPartHasCome(t *testing.T) {
	const later = 150 * time.Millisecond
	for _, r := range []struct {
		shown  int
		file   string
		status int
		takes  time.Duration
		has    string
	}{
		{6, "index.m3u8", http.StatusOK, later, "\n0.ts\n"},
		{9, "index.m3u8?_HLS_msn=0&_HLS_part=9", http.StatusOK, 0, `HINT:TYPE=PART,URI="1.0.ts"`},
		{9, "index.m3u8?_HLS_msn=1&_HLS_part=1", http.StatusOK, 8*media.PartTime - listedAhead, `0.2,URI="1.1.ts"`},
		{7, "index.m3u8?_HLS_msn=1&_HLS_part=0", http.StatusOK, later, `0.2,URI="1.0.ts"`},
		{9, "index.m3u8?_HLS_msn=1&_HLS_part=3", http.StatusOK, hls.ReloadWithin, `0.2,URI="1.2.ts"`},
		{9, "index.m3u8?_HLS_msn=9", http.StatusBadRequest, 0, "too far ahead"},
		{9, "index.m3u8?_HLS_part=1", http.StatusBadRequest, 0, "_HLS_msn"},
		{9, "1.1.ts", http.StatusOK, 0, "11"},
		{9, "1.2.ts", http.StatusOK, later, "12"},
		{7, "1.0.ts", http.StatusOK, later, "10"},
		{9, "0.10.ts", http.StatusNotFound, 0, ""},
		{9, "3.0.ts", http.StatusNotFound, 0, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := tapCamera(r.shown)
			defer time.AfterFunc(later, func() { c.film(time.Now()) }).Stop()
			if answer, took := c.get(r.file, ""); answer.Code != r.status || took != r.takes || !strings.Contains(answer.Body.String(), r.has) {
				t.Errorf("%+v: after %v the answer is %d %s", r, took, answer.Code, answer.Body)
			}
		})
	}
}

func TestAPlayerThatIgnoresPartsIsOfferedASegmentAsItBegins(t *testing.T) {
	for _, agent := range []string{"Lavf/59.27.100", "libmpv", "VLC/3.0.21 LibVLC/3.0.21", "GStreamer souphttpsrc 1.22.0 libsoup/3.2.2"} {
		answer, _ := tapCamera(1).get("index.m3u8", agent)
		if wantLines(t, answer.Body, "#EXTINF:2.000,\n0.ts"); strings.Contains(answer.Body.String(), "PART") {
			t.Errorf("%s is offered parts", agent)
		}
	}
}

// The camera drops after two parts, and returns with parts of half the length.
func TestListedPartsHaveTheirOwnLengthsAndKeyFrames(t *testing.T) {
	v := newViewing(1, "main")
	for _, h := range []media.Header{{}, {Index: 1}, {Cadence: 20}, {Cadence: 20, Index: 1}} {
		v.add(&h, nil, playout{plays: time.Now()})
	}
	playlist, _ := v.listParts(time.Now())
	wantLines(t, playlist, "PART-TARGET=0.2", `0.2,URI="0.1.ts"`, `0.1,URI="0.2.ts",INDEPENDENT=YES`, `0.1,URI="0.3.ts"`)
}

func TestShortPartsAreListedSeveralToOneIfThereIsAChoiceOfTracks(t *testing.T) {
	c := &camera{viewing: newViewing(1, "main")}
	c.reach(media.Header{Cadence: 40, Sides: media.TracksOf(media.FirstSound, media.FirstCaptions)})
	for index := range 11 {
		c.add(&media.Header{Cadence: 40, Index: index}, fmt.Append(nil, index), playout{plays: time.Now()})
	}
	playlist, _ := c.listParts(time.Now())
	wantLines(t, playlist, "PART-TARGET=0.2", `0.2,URI="0.1.ts"`, `PRELOAD-HINT:TYPE=PART,URI="0.2.ts"`)
	if answer, _ := c.get("0.1.ts", ""); answer.Body.String() != "4567" {
		t.Errorf("the second has the parts %s", answer.Body)
	}
}

// The camera drops twice, so some segments are short.
func TestEveryPlaylistGivesASegmentTheSameDateIfThereIsAChoiceOfTracks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, began := newViewing(1, "main"), time.Now()
		v.startAt(1<<40, 1<<40*ticksPerSegment)
		v.reach(media.Header{Sides: media.TracksOf(media.FirstSound, media.FirstCaptions)})
		starts := []time.Time{began}
		for _, parts := range []int{10, 3, 10, 10, 6, 10, 10, 10, 10, 10, 10, 10, 10, 10} {
			for index := range parts {
				v.remuxer.ticks += ticksOf(0, 1)
				v.add(partAt(0, index), nil, playout{plays: began})
				if time.Sleep(media.PartTime); v.at(v.begun - 1).whole {
					starts = append(starts, time.Now())
				}
			}
			playlist, _ := v.listParts(time.Now())
			start := starts[int64(playlist.First)+playlist.Shift-1<<40].Add(-media.PartTime)
			wantLines(t, playlist, "#EXT-X-PROGRAM-DATE-TIME:"+start.UTC().Format("2006-01-02T15:04:05.000Z"))
			if strings.Count(playlist.String(), "DATE-TIME") != 1 {
				t.Fatalf("its dates do not follow from its durations:\n%v", playlist)
			}
		}
	})
}
