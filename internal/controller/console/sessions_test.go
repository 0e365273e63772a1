package console

import (
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestACookieIsWorthNothingAfterSignOut(t *testing.T) {
	store := newConsoles(t)
	start := store.start
	ask := func(at *console, method, path string, cookies ...*http.Cookie) *http.Response {
		if len(cookies) == 0 {
			return store.ask(at, method, path)
		}
		return store.ask(at, method, path, "Cookie: "+cookieName+"="+cookies[0].Value)
	}
	want := func(what string, admitted bool, console *console, cookie *http.Cookie) {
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

func TestASignedOutCookieDoesNotReturnAtAFailover(t *testing.T) {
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

// It cannot learn of a sign-out beyond the cut, and the desk must go on cutting when the other controllers die.
func TestAControllerThatHearsNobodyGoesByTheLastSignOutsUntilItHearsAgain(t *testing.T) {
	store, until := &stadium{records: map[string]register.Record{}}, time.Now().Add(time.Hour)
	before, since := trust.SignIn{ID: "before", Until: until}, trust.SignIn{ID: "since", Until: until}
	var leader, cutOff sessions
	rig.Must(t, leader.end(t.Context(), store.Register(), before))
	cutOff.refresh(t.Context(), store.Register())
	rig.Must(t, leader.end(t.Context(), store.Register(), since))
	if store.noMajority = true; cutOff.passStands(t.Context(), store.Register(), before) || !cutOff.passStands(t.Context(), store.Register(), since) {
		t.Error("it does not go by the sign-outs that it has heard of")
	}
	store.noMajority = false
	if cutOff.refresh(t.Context(), store.Register()); cutOff.passStands(t.Context(), store.Register(), since) {
		t.Error("it still takes the pass once it hears the others")
	}
}

func TestAControllerThatIsCutOffTakesNoSessionThatHasEndedSince(t *testing.T) {
	if knownbug.Fails(t, "N-desk-14", "still takes") {
		return
	}
	store, session := &stadium{records: map[string]register.Record{}}, trust.SignIn{ID: "mine", Until: time.Now().Add(time.Hour)}
	var leader, cutOff sessions
	if !cutOff.stands(t.Context(), store.Register(), session) {
		t.Fatal("it never stood")
	}
	rig.Must(t, leader.end(t.Context(), store.Register(), session))
	if store.noMajority = true; cutOff.stands(t.Context(), store.Register(), session) {
		t.Error("it still takes the session")
	}
}

func TestASignOutOfAnEarlierReleaseStands(t *testing.T) {
	store := &stadium{records: map[string]register.Record{"signed-out": {Version: 1, Value: `{"mine":"2999-01-01T00:00:00Z"}`}}}
	if new(sessions).stands(t.Context(), store.Register(), trust.SignIn{ID: "mine", Until: time.Now().Add(time.Hour)}) {
		t.Error("the session stands again")
	}
}
