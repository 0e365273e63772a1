package uplink

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// signedPlan is a plan's ID with a controller's signature of it.
type signedPlan struct {
	id        plan.ID
	signature string
}

const idBytes = 16

func (p signedPlan) bytes() []byte {
	return append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(p.id.Epoch)), p.id.Slot), p.signature...)
}

// savedPlan keeps the name of the newest plan on the link's disk. If the controllers lose their store while the link restarts, it can
// then still show them what they have lost, and refuse an epoch that has been passed.
type savedPlan struct {
	file   *saved.File
	synced plan.Epoch // only save uses it

	mu sync.Mutex // guards the rest
	// earlier is what an earlier life of the link saved.
	earlier, newest signedPlan
}

// newSavedPlan ignores a file that is damaged, or that the controllers would not believe.
func newSavedPlan(n *node.Node) *savedPlan {
	s := &savedPlan{}
	s.file = saved.New(filepath.Join(n.DataDir, "newest-plan"), func(b []byte) {
		if len(b) <= idBytes {
			return
		}
		id := plan.ID{Epoch: plan.Epoch(binary.BigEndian.Uint64(b)), Slot: binary.BigEndian.Uint64(b[8:])}
		if signature := string(b[idBytes:]); n.Keys.CheckPlan(id, signature) {
			s.restore(signedPlan{id, signature})
		}
	}, s.save)
	return s
}

func (s *savedPlan) restore(earlier signedPlan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.earlier = earlier; s.newest.id.Before(earlier.id) {
		s.newest = earlier
	}
}

// show has a batch name the earlier life's plan, until the link has heard of a newer plan or epoch.
func (s *savedPlan) show(b *proto.Batch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if (plan.ID{Epoch: b.Epoch, Slot: b.Slot}).Before(s.earlier.id) {
		b.Epoch, b.Slot, b.Signature = s.earlier.id.Epoch, s.earlier.id.Slot, s.earlier.signature
	}
}

// admit is false for a plan that is older than the earlier life's, and has a newer one saved. It never waits for the disk.
func (s *savedPlan) admit(t *proto.Orders) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest.id.Before(t.ID) {
		s.newest = signedPlan{t.ID, t.Signature}
		s.file.Changed()
	}
	return !t.ID.Before(s.earlier.id)
}

// save syncs only an epoch's first plan, which spares a small machine's flash two syncs a second.
func (s *savedPlan) save(path string) error {
	s.mu.Lock()
	newest := s.newest
	s.mu.Unlock()
	write := overwrite
	if newest.id.Epoch != s.synced {
		write = atomicfile.WriteDurably
	}
	err := write(path, newest.bytes())
	if s.synced = newest.id.Epoch; err != nil {
		s.synced = 0
	}
	return err
}

// overwrite is for data that fits one sector, which a power cut leaves old or new.
func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
