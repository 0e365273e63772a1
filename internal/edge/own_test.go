package edge

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	core "github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// newOwnLink is the link of an edge that has only that one.
func newOwnLink(n *node.Node, started time.Time, store store) *link {
	return newOwnLinkOf(n, started, store, 1)
}

func newOwnLinkOf(n *node.Node, started time.Time, store store, workers int) *link {
	n.Metrics = prometheus.NewRegistry() // a test may make several on one node
	l, _ := newEdge(n, started, store, workers).ownLink()
	l.cannotJudge = func() error { return nil } // it runs with no disk and no controllers
	return l
}

func (l *link) state() core.State {
	return ask(l, func(now time.Duration) core.State { return l.core.State(now) })
}

func (l *link) roster() core.Roster {
	return ask(l, func(time.Duration) core.Roster { return l.core.Roster() })
}

func always(mux *http.ServeMux) func(*link) *http.ServeMux {
	return func(*link) *http.ServeMux { return mux }
}
