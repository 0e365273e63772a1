package console

import (
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// With this prefix a browser lets no other host of the venue's domain, a link for instance, set the cookie.
	cookieName  = "__Host-kestrel"
	sessionLife = 12 * time.Hour
)

// guard refuses any change that another site asks a browser to make, and keeps the page out of frames and caches.
func (c *console) guard(next http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	for path := range c.passedCalls() {
		protection.AddInsecureBypassPattern(path)
	}
	next = protection.Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy",
			"default-src 'self'; connect-src 'self'"+consoleSources(c.node.Venue())+"; media-src blob:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

func onlyIf(admits func(*http.Request) bool, next call) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		if !admits(r) {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return nil, refuse(http.StatusUnauthorized, "sign in first")
		}
		inbound.SignedIn(inbound.ConnOf(r))
		return next(w, r)
	}
}

func (c *console) admits(r *http.Request) bool {
	if _, err := trust.PeerOf(*r.TLS); err == nil {
		return true // the handshake has checked the role
	}
	if password, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer "); ok {
		return c.node.Keys.CheckPassword(password)
	}
	session := c.session(r)
	return session != nil && c.sessions.stands(r.Context(), c.controller.Register(), *session)
}

// session is nil unless the request has a genuine cookie.
func (c *console) session(r *http.Request) *trust.SignIn {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return nil
	}
	return c.node.Keys.CheckSession(cookie.Value, time.Now())
}

func (c *console) signIn(w http.ResponseWriter, r *http.Request) (any, error) {
	var form struct {
		Password string `json:"password"`
	}
	if err := decode(w, r, &form); err != nil {
		return nil, err
	}
	if !c.node.Keys.CheckPassword(form.Password) {
		return nil, refuse(http.StatusUnauthorized, "That is not the password.")
	}
	session, err := c.node.Keys.Session(time.Now().Add(sessionLife))
	if made := c.node.Keys.CheckSession(session, time.Now()); made != nil {
		c.sessions.note(*made, false)
		setCookie(w, session, int(sessionLife.Seconds()))
	}
	return nil, err
}

func (c *console) signOut(w http.ResponseWriter, r *http.Request) (any, error) {
	setCookie(w, "", -1)
	if session := c.session(r); session != nil {
		return nil, c.sessions.end(r.Context(), c.controller.Register(), *session)
	}
	return nil, nil
}

func setCookie(w http.ResponseWriter, value string, maxAge int) {
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: value, MaxAge: maxAge, Path: "/", Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode,
	})
}
