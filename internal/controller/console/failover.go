package console

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// A marked play leaves the origins' window within seconds, which is too soon to sign in at another console. So a desk whose
// controller fails sends its cut straight to the others. A browser shows no cookie to another host, and no script may read it.
// The page is given a pass instead, which is good for cuts and blackouts alone, and ends with its session.

// passedCalls begins the paths of those. They take no cookie and no certificate, so a page of another site gains nothing by being allowed
// to make them.
const passedCalls = "/api/v1/desk/"

// describeSession gives no pass to a caller that has signed in without a cookie.
func (c *console) describeSession(_ http.ResponseWriter, r *http.Request) (_ any, err error) {
	answer := struct {
		trust.Login
		Pass string `json:"desk_pass"`
		// Now dates the page's blackouts, since cuts end at that time and a browser's clock may be anything.
		Now time.Time `json:"now"`
	}{Login: callerOf(r), Now: time.Now()}
	if session := c.session(r); session != nil && session.Login.Name == answer.Name && session.Login.Post == answer.Post {
		answer.Pass, err = c.node.Keys.DeskPass(*session)
	}
	return answer, err
}

func (c *console) passHolder(r *http.Request) *trust.Login {
	return c.loginOf(r, c.node.Keys.CheckDeskPass(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "), time.Now()), c.sessions.passStands)
}

// fromAnyPage lets a page of any host POST to next, and read the answer.
func fromAnyPage(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "Authorization")
		if r.Method == http.MethodPost {
			next.ServeHTTP(w, r)
		}
	})
}

// consoleSources lists the consoles as a Content-Security-Policy does. That has no way to write an IPv6 address.
func consoleSources(v *venue.Venue) (sources string) {
	for _, controller := range v.Controllers {
		if host, port, err := net.SplitHostPort(controller.Console); strings.Contains(host, ":") {
			sources += " https://*:" + port
		} else if err == nil {
			sources += " https://" + controller.Console
		}
	}
	return sources
}
