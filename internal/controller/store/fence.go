package store

import (
	"context"
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

var errFenced = errors.New("the other controllers have resumed without this replica, so it must copy their log")

// fence stands before a member's Raft, and lets nothing more in once the member has missed a resumption (see rejoin.Fenced). What
// the member has still to send is of an earlier term, and so is ignored.
type fence struct {
	raft.Node
	proof  *proof
	fenced atomic.Bool
	// inTouch is when the member started, or made the last entry of its own that was committed.
	inTouch atomic.Pointer[clocks]
}

func (f *fence) Step(ctx context.Context, m *raftpb.Message) error {
	if own := f.proof.read().Term; m.GetTerm() > own && rejoin.Fenced(own, m.GetTerm(), readClocks().since(*f.inTouch.Load())) {
		f.fenced.Store(true)
	}
	if f.fenced.Load() {
		return nil
	}
	return f.Node.Step(ctx, m)
}
