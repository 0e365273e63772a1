package console

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestBugACookieIsWorthNothingAfterSignOut(t *testing.T) {
	r := rig.New(t, 1, nil)
	n, err := node.Open(r.Dir("c0"), "")
	rig.Must(t, err)
	store := &stadium{records: map[string]register.Record{}}
	start := func() http.Handler { return (&console{node: n, controller: store}).handler() }
	ask := func(console http.Handler, method, path string, cookies ...*http.Cookie) *http.Response {
		request := httptest.NewRequest(method, "/api/v1/"+path, strings.NewReader(`{"password": "`+r.Authority.Password()+`"}`))
		request.TLS = &tls.ConnectionState{}
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		answer := httptest.NewRecorder()
		console.ServeHTTP(answer, request)
		return answer.Result()
	}
	want := func(what string, admitted bool, console http.Handler, cookie *http.Cookie) {
		t.Helper()
		if status := ask(console, http.MethodGet, "links/none/drain", cookie).StatusCode; (status != http.StatusUnauthorized) != admitted {
			t.Errorf("%s is answered with %d", what, status)
		}
	}
	here, there := start(), start()
	mine, colleagues := ask(here, http.MethodPost, "session").Cookies()[0], ask(here, http.MethodPost, "session").Cookies()[0]
	want("a cookie from another controller", true, there, mine)

	ask(here, http.MethodDelete, "session", mine)
	for _, store.noMajority = range []bool{false, true} {
		want("a cookie that was signed out", false, here, mine)
		want("a cookie that was signed out elsewhere", false, there, mine)
		want("a cookie that was signed out before a restart", false, start(), mine)
		want("a colleague's cookie", true, here, colleagues)
	}

	alone := start()
	mine = ask(alone, http.MethodPost, "session").Cookies()[0]
	want("a sign-in with no majority", true, alone, mine)
	if status := ask(alone, http.MethodDelete, "session", mine).StatusCode; status != http.StatusServiceUnavailable {
		t.Errorf("a sign-out that no majority has stored is answered with %d", status)
	}
	want("a cookie that was signed out with no majority", false, alone, mine)
}

func TestBugASignedOutCookieDoesNotReturnAtAFailover(t *testing.T) {
	store, session := &stadium{records: map[string]register.Record{}}, trust.SignIn{ID: "mine", Until: time.Now().Add(time.Hour)}
	var leader, standby sessions
	if !standby.stands(t.Context(), store.Register(), session) {
		t.Fatal("it never stood")
	}
	rig.Must(t, leader.end(t.Context(), store.Register(), session))
	standby.refresh(t.Context(), store.Register())
	if store.noMajority = true; standby.stands(t.Context(), store.Register(), session) {
		t.Error("it stands again")
	}
}
