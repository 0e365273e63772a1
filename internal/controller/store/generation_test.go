package store

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/rig/freeport"
)

// vmclock is struct vmclock_abi, field by field, so that it checks the offsets too.
type vmclock struct {
	Magic, Size             uint32
	Version                 uint16
	CounterID, TimeType     uint8
	Sequence                uint32
	DisruptionMarker, Flags uint64
	Status                  [8]uint8
	CounterAndTime          [8]uint64
	Generation              uint64
}

// standInHypervisor puts a file in the device's place, and returns a function that changes it.
func standInHypervisor(t *testing.T, page vmclock) (change func(func(*vmclock))) {
	device := vmclockPath
	vmclockPath, page.Magic = filepath.Join(t.TempDir(), "vmclock0"), 0x4b4c4356
	file := must(os.Create(vmclockPath))
	t.Cleanup(func() { vmclockPath = device; file.Close() })
	change = func(edit func(*vmclock)) {
		edit(&page)
		must(file.WriteAt(must(binary.Append(nil, binary.LittleEndian, page)), 0))
	}
	change(func(*vmclock) {})
	return change
}

func restored(page *vmclock) { page.DisruptionMarker++; page.Generation++ }

// willingLog takes every write.
type willingLog struct {
	storage.Storage
	saves int
}

func (l *willingLog) Save(*raftpb.HardState, []*raftpb.Entry) error { l.saves++; return nil }

type countingTransport struct {
	rafthttp.Transporter
	sends int
}

func (c *countingTransport) Send([]*raftpb.Message) { c.sends++ }

func TestARestoreEndsAProofAndWhatItsMemberAcknowledges(t *testing.T) {
	for name, c := range map[string]struct {
		flags uint64
		event func(*vmclock)
		ends  bool
	}{
		"a restore":                  {1 << 8, restored, true},
		"a live migration":           {1 << 8, func(page *vmclock) { page.DisruptionMarker++ }, false},
		"a restore, with no counter": {1 << 7, func(page *vmclock) { page.DisruptionMarker++ }, true},
		"a page that has no counter": {1 << 7, func(page *vmclock) { page.Generation++ }, false},
		"news of the time":           {1 << 7, func(page *vmclock) { page.Sequence += 2; page.CounterAndTime[0]++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			change := standInHypervisor(t, vmclock{Flags: c.flags, Generation: 7})
			d, log := disk(filepath.Join(t.TempDir(), "data")), rejoin.Log{End: rejoin.Position{Term: 1, Index: 1}}
			start := func() *proof {
				p := openProof(d, "c0", string(d))
				t.Cleanup(func() { p.close(); _ = os.Remove(p.path) })
				return p
			}
			prove := func(p *proof) error { return p.write(func(n *note) { n.Lineage, n.End = "lineage", log.End }) }
			running := start()
			if err := prove(running); err != nil {
				t.Fatal(err)
			}

			change(c.event)
			out := &countingTransport{}
			guardedTransport{Transporter: out, proof: running}.Send(nil)
			if (out.sends == 0) != c.ends {
				t.Errorf("the member sends %d times", out.sends)
			}
			written := &willingLog{}
			if err := (&notedLog{Storage: written, proof: running}).Save(nil, nil); errors.Is(err, errRestored) != c.ends {
				t.Errorf("the member's next write ends with %v", err)
			}
			if (written.saves == 0) != c.ends {
				t.Errorf("the disk takes %d writes", written.saves)
			}
			next := start()
			if next.proves("lineage", log) == c.ends {
				t.Errorf("the next process has the note %+v", next.note)
			}
			if err := prove(next); err != nil || !start().proves("lineage", log) {
				t.Errorf("a note from after that proves nothing (%v)", err)
			}
		})
	}
}

// A hypervisor counts from zero.
func TestAProcessThatCannotReadTheCounterTakesUpNoNoteThatHasIt(t *testing.T) {
	change := standInHypervisor(t, vmclock{Flags: 1 << 8})
	d, log := disk(filepath.Join(t.TempDir(), "data")), rejoin.Log{End: rejoin.Position{Term: 1, Index: 1}}
	first := openProof(d, "c0", string(d))
	defer os.Remove(first.path)
	if err := first.write(func(n *note) { n.Lineage, n.End = "lineage", log.End }); err != nil {
		t.Fatal(err)
	}
	first.close()

	change(restored)
	vmclockPath += ".gone"
	next := openProof(d, "c0", string(d))
	defer next.close()
	if next.proves("lineage", log) {
		t.Errorf("the next process has the note %+v", next.note)
	}
}

func TestAReplicaThatWaitsEndsAtARestore(t *testing.T) {
	change, dir, v := standInHypervisor(t, vmclock{Flags: 1 << 8}), t.TempDir(), venue.Default()
	for _, name := range []string{"c0", "c1", "c2"} {
		v.Controllers = append(v.Controllers, venue.Controller{Name: name, Address: name + ":1", Peer: freeport.Address(t)})
	}
	v.Origins, v.Links = []venue.Origin{{Name: "o0", Address: "unused:3"}}, []venue.Link{{Name: "L0", Public: "unused:4"}}
	must(node.Init(v, dir))
	n := must(node.Open(filepath.Join(dir, "c0"), ""))
	r, ended := Embedded(n.DataDir, peer.New(n), linkless{}).etcd.(*replica), make(chan error, 1)
	go func() { ended <- r.run(t.Context()) }()
	<-r.opened
	r.proof.mu.Lock() // the replica may be renaming it
	defer os.Remove(r.proof.path)
	r.proof.mu.Unlock()

	change(restored)
	if _, err := r.answerSurvey(t.Context(), nil); !errors.Is(err, errRestored) {
		t.Errorf("it answers the others, with the error %v", err)
	}
	select {
	case err := <-ended:
		if !errors.Is(err, errRestored) {
			t.Errorf("it ends with %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("it runs on")
	}
}
