package console

import (
	"net/http"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/web"
)

// route is one call of the API. Who may make it, and whether it is logged, is decided here and nowhere else.
type route struct {
	method, path string
	needs        trust.Post
	// action names it in the log. A call that changes nothing has none.
	action string
	answer call
	// passed says that a desk may also make it at another controller (failover.go).
	passed bool
}

func (c *console) routes() []route {
	const anyone, replay, operator = trust.DraftPost, trust.ReplayPost, trust.OperatorPost
	return []route{
		{"GET", "session", anyone, "", c.describeSession, false},
		{"GET", "status", anyone, "", c.status, false},
		{"GET", "report", anyone, "", c.report, false},
		{"GET", "viewers/{subject}", anyone, "", c.viewer, false},
		{"GET", "links/{name}/drain", anyone, "", c.about(namedLink, c.readDrain), false},
		{"PUT", "links/{name}/drain", operator, "set the drain of", c.about(namedLink, c.drain), false},
		{"GET", "edges/{name}/drain", anyone, "", c.about(namedEdge, c.readDrain), false},
		{"PUT", "edges/{name}/drain", operator, "set the drain of", c.about(namedEdge, c.drain), false},
		{"GET", "nodes/{name}/handover", operator, "", c.handover, false},
		{"GET", "revocations", operator, "", c.revocations, false},
		{"PUT", "revocations/{subject}", operator, "revoke", c.revoke, false},
		{"DELETE", "revocations/{subject}", operator, "undo the revocation of", c.revoke, false},
		{"POST", "logins", operator, "make a login", c.makeLogin, false},
		{"DELETE", "logins/{name}", operator, "end the logins of", c.endLogin, false},
		{"GET", "actions", operator, "", c.atOrigins(actions), false},
		{"GET", "walk", anyone, "", c.atOrigins(walkSheet), false},
		{"POST", "replays", anyone, "cut", c.atOrigins(cut), true},
		{"GET", "replays", anyone, "", c.atOrigins(replays), false},
		{"PATCH", "replays/{name}", replay, "edit", c.atOrigins(editReplay), false},
		{"POST", "replays/{name}/approve", replay, "approve", c.atOrigins(approveReplay), false},
		{"GET", "replays/{name}/mp4", anyone, "download", c.atOrigins(downloadReplay), false},
		{"DELETE", "replays/{name}", operator, "withdraw", c.atOrigins(withdrawReplay), false},
		{"GET", "event", anyone, "", c.atOrigins(event), false},
		{"POST", "event", operator, "start an event", c.atOrigins(startEvent), false},
		{"GET", "blackouts", anyone, "", c.atOrigins(blackouts), false},
		{"POST", "blackouts", anyone, "black out", c.atOrigins(blackOut), true},
		{"POST", "blackouts/lift", operator, "lift", c.atOrigins(lift), true},
		{"GET", "cameras", anyone, "", c.cameras, false},
		{"GET", "cameras/{feed}/{seq}", anyone, "", c.preview, false},
	}
}

func (c *console) handler() http.Handler {
	mux, protection := http.NewServeMux(), http.NewCrossOriginProtection()
	mux.Handle("GET /", web.Bundle("console"))
	mux.Handle("POST /api/v1/session", call(c.signIn))
	mux.Handle("DELETE /api/v1/session", call(c.signOut))
	for _, route := range c.routes() {
		answer := c.logged(route.action, needing(route.needs, route.answer))
		mux.Handle(route.method+" /api/v1/"+route.path, signedIn(c.caller, answer))
		if path := passedCalls + route.path; route.passed {
			protection.AddInsecureBypassPattern(path)
			mux.Handle("OPTIONS "+path, fromAnyPage(nil))
			mux.Handle("POST "+path, fromAnyPage(signedIn(c.passHolder, answer)))
		}
	}
	return c.guard(protection.Handler(mux))
}
