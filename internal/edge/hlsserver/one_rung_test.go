package hlsserver

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf"
	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
)

// hls.js changes edge only by Content Steering.
func TestAPlayerOnASingleRungIsToldOfOtherEdges(t *testing.T) {
	if knownbug.Fails(t, "T34-2", "it is given only") {
		return
	}
	m := &model{shared: true}
	get := m.open()
	m.publish(1, 100, 101, 102)
	if playlist := get(keyedTicket + "/camera/0/index.m3u8").Body.String(); !strings.Contains(playlist, "CONTENT-STEERING") {
		t.Errorf("it is given only\n%s", playlist)
	}
}

func TestATopPlaylistOfOneRungIsSteered(t *testing.T) {
	m := &model{shared: true}
	get := m.open()
	m.publish(1, 100, 101, 102)
	playlist := get(keyedTicket + "/camera/index.m3u8?rung=2").Body.String()
	top := regexp.MustCompile(`SERVER-URI="(.*?)".*\n#EXT-X-STREAM-INF.*\n(2_.*)\n$`).FindStringSubmatch(playlist)
	if top == nil {
		t.Fatalf("it is given\n%s", playlist)
	}
	for file, want := range map[string]string{top[1]: `"2":"https://e2/`, top[2]: "/102.m4s"} {
		if got := get(keyedTicket + "/camera/" + file).Body.String(); !strings.Contains(got, want) {
			t.Errorf("no %s in\n%s", want, got)
		}
	}
}

func TestOnlyFfmpegOnASwitchableTakeMayGetALowerRungThanItNames(t *testing.T) {
	plain := cmaftest.Header()
	for _, c := range []struct {
		agent string
		init  []byte
		want  bool
	}{{"Lavf/59", cmaf.MarkSwitchable(plain), true}, {"Lavf/59", plain, false}, {"Mozilla/5.0", cmaf.MarkSwitchable(plain), false}} {
		m, mux := &model{init: c.init}, http.NewServeMux()
		m.open()
		m.server.Mount(mux)
		m.publish(1, 100, 101, 102)
		r := httptest.NewRequest(http.MethodGet, "/hls/good/camera/2/101.m4s", nil)
		r.Header.Set("User-Agent", c.agent)
		if mux.ServeHTTP(httptest.NewRecorder(), r); m.last.Ref.Rung != 2 || m.last.TakesLower != c.want {
			t.Errorf("%s, with a switchable take: %v, asks for %+v", c.agent, cmaf.Switchable(c.init), m.last)
		}
	}
}
