package console

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func send(at *console, password, method, path, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, "/api/v1/"+path, strings.NewReader(body))
	request.TLS = &tls.ConnectionState{}
	request.Header.Set("Authorization", "Bearer "+password)
	answer := httptest.NewRecorder()
	at.handler().ServeHTTP(answer, request)
	return answer
}

func (c consoles) login(t *testing.T, at *console, name string, post trust.Post) string {
	t.Helper()
	var made operator.Login
	answer := send(at, c.password, "POST", "logins", fmt.Sprintf(`{"name": %q, "role": %q}`, name, post))
	if rig.Must(t, json.NewDecoder(answer.Body).Decode(&made)); made.Password == "" {
		t.Fatalf("no login is made, with status %d", answer.Code)
	}
	return made.Password
}

//suite:test quick
func TestAReplayOperatorChangesNothingButReplaysAndBlackouts(t *testing.T) {
	all := newConsoles(t)
	at := all.start()
	anna := all.login(t, at, " Anna.Berg\n", trust.ReplayPost)
	allowed := regexp.MustCompile(`^(GET |POST (replays|blackouts$)|PATCH replays)`)
	for _, route := range at.routes() {
		call := route.method + " " + route.path
		if route.method != "GET" && route.action == "" {
			t.Errorf("%s is not logged", call)
		}
		if !allowed.MatchString(call) {
			if answer := send(at, anna, route.method, strings.NewReplacer("{", "", "}", "").Replace(route.path), "{}"); answer.Code != http.StatusForbidden {
				t.Errorf("%s gets %d", call, answer.Code)
			}
		}
	}
	for password, want := range map[string]int{
		anna: http.StatusForbidden, strings.Replace(anna, ":replay:", ":operator:", 1): http.StatusUnauthorized, anna[:len(anna)-1]: http.StatusUnauthorized,
	} {
		if got := send(at, password, "POST", "replays", `{"override_blackout": true}`).Code; got != want {
			t.Errorf("with %s, a cut that overrides a blackout gets %d, want %d", password, got, want)
		}
	}
	if got := send(at, all.login(t, at, "ben", trust.DraftPost), "POST", "replays/goal/approve", "").Code; got != http.StatusForbidden {
		t.Errorf("one who cuts only drafts approves with %d", got)
	}
	for _, bad := range []string{`{"name": "a b", "role": "replay"}`, `{"name": "a", "role": "root"}`, `{"name": "a"}`, `{"name": "a", "role": "replay", "hours": -1}`} {
		if got := send(at, all.password, "POST", "logins", bad).Code; got != http.StatusBadRequest {
			t.Errorf("%s gets %d", bad, got)
		}
	}
}

//suite:test quick
func TestALoginThatIsEndedLosesItsSessionsEverywhere(t *testing.T) {
	all := newConsoles(t)
	own, other := all.start(), all.start()
	anna := all.login(t, own, "anna", trust.ReplayPost)
	cookie := "Cookie: " + cookieName + "=" + send(other, "", "POST", "session", fmt.Sprintf(`{"password": %q}`, anna)).Result().Cookies()[0].Value
	var session map[string]string
	if rig.Must(t, json.NewDecoder(all.ask(other, "GET", "session", cookie).Body).Decode(&session)); session["name"] != "anna" || session["role"] != "replay" {
		t.Fatalf("the session is %v", session)
	}
	pass := "Authorization: Bearer " + session["desk_pass"]
	if got := all.ask(own, "POST", "desk/blackouts/lift", pass).StatusCode; got != http.StatusForbidden {
		t.Errorf("her desk's pass lifts with %d", got)
	}
	if got := send(own, all.password, "DELETE", "logins/Anna", "").Code; got != http.StatusNoContent {
		t.Fatalf("its end gets %d", got)
	}
	other.sessions.refresh(t.Context(), all.Register())
	for _, all.noMajority = range []bool{false, true} {
		for what, got := range map[string]int{
			"password": send(other, anna, "GET", "session", "").Code, "sign-in": send(other, "", "POST", "session", fmt.Sprintf(`{"password": %q}`, anna)).Code,
			"cookie": all.ask(other, "GET", "session", cookie).StatusCode, "pass": all.ask(other, "POST", "desk/replays", pass).StatusCode,
		} {
			if got != http.StatusUnauthorized {
				t.Errorf("her %s gets %d", what, got)
			}
		}
	}
	if got := send(other, all.password, "POST", "logins", `{"name": "anna", "role": "replay"}`).Code; got != http.StatusConflict {
		t.Errorf("a new login of that name gets %d", got)
	}
}
