package edge

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// dismissal is what the edge keeps of orders that dismiss it (core/link/admission/dismissal.go), for a restart with no controllers. It is saved as the passes are.
// It stands until the next orders, unless the edge starts with other edges in its venue file.
type dismissal struct {
	Dismissed bool
	Senders   plan.Senders
	Edges     []venue.Edge
}

func (e *edge) newSavedDismissal() *saved.File {
	return saved.New(filepath.Join(e.node.DataDir, "dismissal"), e.restoreDismissal, e.saveDismissal)
}

func (e *edge) saveDismissal(path string) error {
	last := e.orders.Load()
	line, _ := json.Marshal(dismissal{last.Dismissed, last.Senders, e.node.Venue().Edges})
	return atomicfile.WriteDurably(path, withDigest(line))
}

// restoreDismissal passes over a damaged file. The edge then shares the links by its claims.
func (e *edge) restoreDismissal(text []byte) {
	var d dismissal
	if line, _, _ := bytes.Cut(text, []byte("\n")); !bytes.Equal(text, withDigest(line)) || json.Unmarshal(line, &d) != nil || !d.Dismissed {
		return
	}
	e.obeying.Lock()
	defer e.obeying.Unlock()
	if e.orders.Load() != nil {
		e.dismissal.Changed()
	} else if slices.Equal(d.Edges, e.node.Venue().Edges) {
		e.obey(&proto.Orders{Born: -plan.GrantLife, Dismissed: true, Senders: d.Senders})
	}
}
