package operator

import (
	"context"
	"net/http"
	"net/url"

	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// LoginRequest is the body of POST /api/v1/logins.
type LoginRequest struct {
	Name string     `json:"name"`
	Post trust.Post `json:"role"`
	// Hours is how long it lasts, and 0 for a day.
	Hours int `json:"hours,omitempty"`
}

// Login is the answer.
type Login struct {
	trust.Login
	Password string `json:"password"`
}

// MakeLogin gives one person a password for the console.
func (c *Client) MakeLogin(ctx context.Context, asked LoginRequest) (made Login, err error) {
	err = c.any(func(console string) error {
		return c.call(ctx, console, http.MethodPost, "/api/v1/logins", asked, &made)
	})
	return made, err
}

// EndLogins ends all of a name, and their sessions. With an *Unconfirmed that is stored all the same.
func (c *Client) EndLogins(ctx context.Context, name string) error {
	return c.any(func(console string) error {
		return c.call(ctx, console, http.MethodDelete, "/api/v1/logins/"+url.PathEscape(name), nil, nil)
	})
}
