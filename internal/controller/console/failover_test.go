package console

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestADeskPassIsGoodForCutsAloneAndEndsWithItsSession(t *testing.T) {
	r := rig.New(t, 1, nil)
	n, err := node.Open(r.Dir("c0"), "")
	rig.Must(t, err)
	handler := (&console{node: n, controller: &stadium{records: map[string]register.Record{}}}).handler()
	// The body is no cut, so one that is let in gets 400.
	want := func(status int, method, path string, headers ...string) *http.Response {
		t.Helper()
		request := httptest.NewRequest(method, "/api/v1/"+path, strings.NewReader(`{"password": "`+r.Authority.Password()+`"}`))
		request.TLS = &tls.ConnectionState{}
		for _, header := range headers {
			name, value, _ := strings.Cut(header, ": ")
			request.Header.Set(name, value)
		}
		answer := httptest.NewRecorder()
		if handler.ServeHTTP(answer, request); answer.Code != status {
			t.Errorf("%s %s with %.30q gets %d, want %d", method, path, headers, answer.Code, status)
		}
		return answer.Result()
	}
	cookie := "Cookie: " + cookieName + "=" + want(http.StatusNoContent, "POST", "session").Cookies()[0].Value
	var session map[string]string
	rig.Must(t, json.NewDecoder(want(http.StatusOK, "GET", "session", cookie).Body).Decode(&session))
	pass, crossSite := "Authorization: Bearer "+session["desk_pass"], "Sec-Fetch-Site: cross-site"

	want(http.StatusBadRequest, "POST", "desk/replays", pass, crossSite)
	want(http.StatusUnauthorized, "POST", "desk/replays", cookie, crossSite)
	want(http.StatusUnauthorized, "DELETE", "replays/goal", pass)
	want(http.StatusUnauthorized, "DELETE", "replays/goal", "Cookie: "+cookieName+"="+session["desk_pass"])
	want(http.StatusNoContent, "DELETE", "session", cookie)
	want(http.StatusUnauthorized, "POST", "desk/replays", pass, crossSite)
}
