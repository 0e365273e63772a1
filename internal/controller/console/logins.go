package console

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// Logins are not stored (trust.Login). One that is ended early goes among the sign-outs, by its name, for as long as any login can last.

func signInsOf(name string) trust.SignIn {
	return trust.SignIn{ID: "login/" + name, Until: time.Now().Add(trust.MaxLoginLife)}
}

// loginStands tells whether a genuine login has not been ended. With no majority it goes by what this controller has heard.
func (c *console) loginStands(ctx context.Context, l trust.Login) bool {
	return l == trust.SharedPassword || c.sessions.passStands(ctx, c.controller.Register(), signInsOf(l.Name))
}

func (c *console) makeLogin(w http.ResponseWriter, r *http.Request) (any, error) {
	var asked operator.LoginRequest
	if err := decode(w, r, &asked); err != nil {
		return nil, err
	}
	name, err := trust.LoginName(asked.Name)
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	now, life := time.Now(), time.Duration(min(cmp.Or(asked.Hours, 24), 1<<20))*time.Hour
	made := operator.Login{Login: trust.Login{Name: name, Post: asked.Post, Until: now.Add(life).Truncate(time.Second)}}
	if made.Password, err = c.node.Keys.PasswordFor(made.Login, now); err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	if c.loginStands(r.Context(), made.Login); c.sessions.hasEnded(signInsOf(name)) {
		return nil, refuse(http.StatusConflict, "the logins of %s have been ended, so give the new one another name", name)
	}
	return made, nil
}

func (c *console) endLogin(_ http.ResponseWriter, r *http.Request) (any, error) {
	name, err := trust.LoginName(r.PathValue("name"))
	if err != nil {
		return nil, refuse(http.StatusBadRequest, "%v", err)
	}
	return answerWrite(c.sessions.record(r.Context(), c.controller.Register(), signInsOf(name)))
}
