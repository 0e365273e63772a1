package hlsserver

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

// hls.js changes edge only by Content Steering.
func TestBugAPlayerOnASingleRungIsToldOfOtherEdges(t *testing.T) {
	m, mux, w := &model{shared: true}, http.NewServeMux(), httptest.NewRecorder()
	get := m.open()
	m.publish(1, 100, 101, 102)
	m.server.Mount(mux)
	browser := httptest.NewRequest(http.MethodGet, "/hls/"+keyedTicket+"/camera/2/index.m3u8", nil)
	browser.Header.Set("Sec-Fetch-Site", "cross-site")
	mux.ServeHTTP(w, browser)
	top := regexp.MustCompile(`SERVER-URI="\.\./(.*?)".*\n#EXT-X-STREAM-INF.*\n\.\./(2_.*)\n$`).FindStringSubmatch(w.Body.String())
	if top == nil {
		t.Fatalf("it is given only\n%s", w.Body)
	}
	for file, want := range map[string]string{top[1]: `"2":"https://e2/`, top[2]: "/102.m4s", "2/index.m3u8": "/102.m4s"} {
		if got := get(keyedTicket + "/camera/" + file).Body.String(); !strings.Contains(got, want) {
			t.Errorf("no %s in\n%s", want, got)
		}
	}
}
