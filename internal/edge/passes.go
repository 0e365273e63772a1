package edge

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// holders are the viewers whom each link has let go beyond a partition (core/link/admission/passes.go).
type holders map[plan.LinkID][]plan.ViewerID

// savedPasses keeps them across a restart, as a line of JSON and one with its digest.
type savedPasses struct {
	edge *edge
	file *saved.File
}

func (e *edge) newSavedPasses() savedPasses {
	return savedPasses{e, saved.New(filepath.Join(e.node.DataDir, "passes"), e.restorePasses, e.savePasses)}
}

// run writes at the start, and then only when they change, which takes a partition.
func (s savedPasses) run(ctx context.Context) {
	go func() {
		var last holders
		for sleep.For(ctx, plan.Slot/2) {
			if is := s.edge.passes(); last == nil || !maps.EqualFunc(is, last, slices.Equal) {
				last = is
				s.file.Changed()
			}
		}
	}()
	s.file.Run(ctx)
}

func (e *edge) passes() holders {
	all := holders{}
	for _, own := range askWorkers(e, func(_ time.Duration, w *worker) holders {
		own := holders{}
		for _, l := range w.core.Links() {
			if ids := l.Passes(); len(ids) > 0 {
				own[l.ID] = ids
			}
		}
		return own
	}) {
		maps.Copy(all, own)
	}
	return all
}

func withDigest(line []byte) []byte { return fmt.Appendf(nil, "%s\n%x\n", line, sha256.Sum256(line)) }

func (e *edge) savePasses(path string) error {
	line, _ := json.Marshal(e.passes())
	return atomicfile.WriteDurably(path, withDigest(line))
}

func (e *edge) restorePasses(text []byte) {
	var all holders
	if line, _, _ := bytes.Cut(text, []byte("\n")); text != nil && (!bytes.Equal(text, withDigest(line)) || json.Unmarshal(line, &all) != nil) {
		slog.Warn("the file of passes is damaged, so no places are set aside for fans who left during a partition")
		return
	}
	for id, ids := range all {
		if e.node.Topology().Link(id).Shared {
			l := e.link(id)
			l.tell(func(now time.Duration) { l.core.RestorePasses(now, ids) })
		}
	}
}
