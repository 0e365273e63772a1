package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// The next process sees the proof as it is at any moment, since this one may be killed.
func TestTheNoteProvesOnlyADiskWithAllThatWasAcknowledged(t *testing.T) {
	s, etcd, disk := openStore(t)
	reign, epoch := claim(t, s)
	running := etcd.backend.(*replica)
	for slot := uint64(1); slot <= 20; slot++ {
		old := must(etcd.member().summary())
		must(commit(t, reign, makePlan(epoch, slot, 5)))
		running.proof.mu.Lock()
		next := proof{note: readNote(running.proof.path)}
		running.proof.mu.Unlock()
		kept := must(etcd.member().summary())
		if next.proves(disk.lineage(), old) || !next.proves(disk.lineage(), kept) || next.proves("another", kept) {
			t.Fatalf("the proof has %+v, the disk %+v, and a copy from before the plan %+v", next.note, kept, old)
		}
	}
}

// Otherwise a copy of the disk from before the change would pass for the newest after a change back.
func TestAProofDoesNotOutlastAChangeOfTheControllers(t *testing.T) {
	d, log := disk(filepath.Join(t.TempDir(), "data")), rejoin.Log{End: rejoin.Position{Term: 1, Index: 1}}
	live := func(identity string) (proven bool) {
		p := openProof(d, "c0", string(d)+identity)
		defer p.close()
		t.Cleanup(func() { _ = os.Remove(p.path) })
		proven = p.proves("lineage", log)
		if err := p.write(func(s *note) { s.Lineage, s.End = "lineage", log.End }); err != nil {
			t.Fatal(err)
		}
		return proven
	}
	for i, c := range []struct {
		identity string
		proven   bool
	}{{"of three", false}, {"of three", true}, {"of five", false}, {"of three", false}} {
		if got := live(c.identity); got != c.proven {
			t.Errorf("life %d: proven is %v", i, got)
		}
	}
}

// Each container sees only its own folder, and all may know it by the same name.
func TestControllersInContainersOnOneMachineKeepEachOthersProofs(t *testing.T) {
	d, log := disk(filepath.Join(t.TempDir(), "data")), rejoin.Log{End: rejoin.Position{Term: 1, Index: 1}}
	cluster := []string{string(d) + " c0", string(d) + " c1"}
	start := func(i int) *proof {
		p := openProof(d, "c0", cluster[i], cluster...)
		t.Cleanup(func() { p.close(); _ = os.Remove(p.path) })
		return p
	}
	if err := start(0).write(func(s *note) { s.Lineage, s.End = "lineage", log.End }); err != nil {
		t.Fatal(err)
	}
	if start(1); !start(0).proves("lineage", log) {
		t.Error("one's start has removed the other's proof")
	}
}
