package console

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestActionsAreLoggedOnceTheOriginsAreBack(t *testing.T) {
	r := rig.New(t, 1, nil)
	n, err := node.Open(r.Dir("c0"), "")
	rig.Must(t, err)
	at := &console{node: n}
	whats := []string{"drain", "revoke", "sign in"}
	for _, what := range whats {
		at.log(&http.Request{}, trust.Login{Name: "anna"}, ingest.Action{What: what})
	}
	rig.Eventually(t, func() error {
		if waiting := int(at.unlogged.Load()); waiting != len(whats) {
			return fmt.Errorf("%d actions wait for an origin", waiting)
		}
		return nil
	})
	r.StartOrigins()
	origins := r.Client(node.OperatorFolder)
	rig.Eventually(t, func() error {
		if all, err := origins.Actions(t.Context()); len(all) != len(whats) {
			return errors.Join(err, fmt.Errorf("the log is %+v", all))
		}
		return nil
	})
}
