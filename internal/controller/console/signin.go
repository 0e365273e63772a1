package console

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// With this prefix a browser lets no other host of the venue's domain, a link for instance, set the cookie.
	cookieName  = "__Host-kestrel"
	sessionLife = 12 * time.Hour
)

// guard keeps the page out of frames and caches.
func (c *console) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy",
			"default-src 'self'; connect-src 'self'"+consoleSources(c.node.Venue())+"; media-src blob:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(w, r)
	})
}

type callerKey struct{}

// callerOf is who has made a call that has passed signedIn.
func callerOf(r *http.Request) trust.Login { return r.Context().Value(callerKey{}).(trust.Login) }

// signedIn refuses a call unless find knows who has made it.
func signedIn(find func(*http.Request) *trust.Login, next call) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		caller := find(r)
		if caller == nil {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return nil, refuse(http.StatusUnauthorized, "sign in first")
		}
		inbound.SignedIn(inbound.ConnOf(r))
		return next(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, *caller)))
	}
}

func needing(post trust.Post, next call) call {
	return func(w http.ResponseWriter, r *http.Request) (any, error) {
		if err := allow(r, post); err != nil {
			return nil, err
		}
		return next(w, r)
	}
}

func allow(r *http.Request, needed trust.Post) error {
	if caller := callerOf(r); !caller.Post.May(needed) {
		return refuse(http.StatusForbidden, "that takes the role %s, and %s has the role %s", needed, caller.Name, caller.Post)
	}
	return nil
}

func (c *console) caller(r *http.Request) *trust.Login {
	password, hasPassword := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if login := c.node.Keys.CheckLogin(password, time.Now()); login != nil && c.loginStands(r.Context(), *login) {
		return login // before a certificate, so that a proxy which has one can pass a person's login on
	} else if hasPassword {
		return nil
	}
	if _, err := trust.PeerOf(*r.TLS); err == nil {
		return &trust.Certificate // the handshake has checked the role
	}
	return c.loginOf(r, c.session(r), c.sessions.stands)
}

// loginOf is that of a session, unless either has been ended.
func (c *console) loginOf(r *http.Request, session *trust.SignIn, stands func(context.Context, register.Client, trust.SignIn) bool) *trust.Login {
	if session == nil || !stands(r.Context(), c.controller.Register(), *session) || c.sessions.hasEnded(signInsOf(session.Login.Name)) {
		return nil
	}
	return &session.Login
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
	login := c.node.Keys.CheckLogin(form.Password, time.Now())
	if login == nil && strings.Contains(form.Password, ":") {
		return nil, refuse(http.StatusUnauthorized, "That login has run out, or is not whole.")
	} else if login == nil {
		return nil, refuse(http.StatusUnauthorized, "That is not the password.")
	} else if !c.loginStands(r.Context(), *login) {
		return nil, refuse(http.StatusUnauthorized, "That login has been ended, or this controller has yet to hear from a majority that it has not.")
	}
	session, err := c.node.Keys.SessionOf(*login, time.Now().Add(sessionLife))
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
