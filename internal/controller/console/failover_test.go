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

// consoles are those of one venue, and share its records.
type consoles struct {
	*stadium
	node     *node.Node
	password string
}

func newConsoles(t *testing.T) consoles {
	r := rig.New(t, 1, nil)
	n, err := node.Open(r.Dir("c0"), "")
	rig.Must(t, err)
	return consoles{&stadium{records: map[string]register.Record{}}, n, r.Authority.Password()}
}

func (c consoles) start() *console { return &console{node: c.node, controller: c.stadium} }

// ask sends the password as its body. That is no cut, so a cut that is let in gets 400.
func (c consoles) ask(at *console, method, path string, headers ...string) *http.Response {
	request := httptest.NewRequest(method, "/api/v1/"+path, strings.NewReader(`{"password": "`+c.password+`"}`))
	request.TLS = &tls.ConnectionState{}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	answer := httptest.NewRecorder()
	at.handler().ServeHTTP(answer, request)
	return answer.Result()
}

func TestADeskPassIsGoodForCutsAloneAndEndsWithItsSession(t *testing.T) {
	all := newConsoles(t)
	own, survivor := all.start(), all.start()
	survivor.sessions.refresh(t.Context(), all.Register())
	at := own
	want := func(status int, method, path string, headers ...string) *http.Response {
		t.Helper()
		answer := all.ask(at, method, path, headers...)
		if answer.StatusCode != status {
			t.Errorf("%s %s with %.30q gets %d, want %d", method, path, headers, answer.StatusCode, status)
		}
		return answer
	}
	cookie := "Cookie: " + cookieName + "=" + want(http.StatusNoContent, "POST", "session").Cookies()[0].Value
	var session map[string]string
	rig.Must(t, json.NewDecoder(want(http.StatusOK, "GET", "session", cookie).Body).Decode(&session))
	pass, crossSite := "Authorization: Bearer "+session["desk_pass"], "Sec-Fetch-Site: cross-site"

	want(http.StatusBadRequest, "POST", "desk/replays", pass, crossSite)
	want(http.StatusUnauthorized, "POST", "desk/replays", cookie, crossSite)
	want(http.StatusUnauthorized, "DELETE", "replays/goal", pass)
	want(http.StatusUnauthorized, "DELETE", "replays/goal", "Cookie: "+cookieName+"="+session["desk_pass"])
	at, all.noMajority = survivor, true
	want(http.StatusBadRequest, "POST", "desk/replays", pass, crossSite)

	at, all.noMajority = own, false
	want(http.StatusNoContent, "DELETE", "session", cookie)
	want(http.StatusUnauthorized, "POST", "desk/replays", pass, crossSite)
	survivor.sessions.refresh(t.Context(), all.Register())
	all.noMajority = true
	for _, at = range []*console{survivor, all.start()} {
		want(http.StatusUnauthorized, "POST", "desk/replays", pass, crossSite)
	}
}
