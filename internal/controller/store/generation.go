package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3/raftpb"
)

// vmclockPath shows a page that a hypervisor writes to: struct vmclock_abi, of Linux's vmclock-abi.h.
var vmclockPath = "/dev/vmclock0"

const (
	vmclockMagic           = "VCLK"
	flagsAt, hasGeneration = 24, 1 << 8
	generationAt           = 104
)

var errRestored = errors.New("this machine may have been put back from a snapshot, so the controller must start again")

// generation tells whether a snapshot has put the machine back since the process started.
//
// Such a snapshot has the memory too, so neither a note nor a running member knows what it has acknowledged since. But a hypervisor
// may keep a counter, which it changes at each restore before the machine runs again, and not at a pause. A change is then treated
// as a restart of the machine: the process ends, and the next one takes up no note.
type generation struct {
	device *os.File // nil if the machine has no counter
	// first is the counter at the start, or zero.
	first uint64
	ended error
}

func openGeneration() generation {
	var first uint64
	var counted bool
	device, err := os.Open(vmclockPath)
	if err == nil {
		if first, counted, err = readGeneration(device); counted {
			slog.Info("the hypervisor will say if a snapshot puts this machine back", "generation", first)
			return generation{device: device, first: first}
		}
		device.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot ask the hypervisor whether a snapshot has put this machine back", "error", err)
	}
	return generation{}
}

func readGeneration(device *os.File) (counter uint64, counted bool, err error) {
	var page [generationAt + 8]byte
	if _, err := device.ReadAt(page[:], 0); err != nil { // the kernel repeats a read that meets an update
		return 0, false, err
	}
	counted = string(page[:len(vmclockMagic)]) == vmclockMagic && binary.LittleEndian.Uint64(page[flagsAt:])&hasGeneration != 0
	return binary.LittleEndian.Uint64(page[generationAt:]), counted, nil
}

// check fails from the first time that the counter has changed, or cannot be read.
func (g *generation) check() error {
	if g.device != nil && g.ended == nil {
		if now, _, err := readGeneration(g.device); err != nil {
			g.ended = fmt.Errorf("%w: %w", errRestored, err)
		} else if now != g.first {
			g.ended = fmt.Errorf("%w: its generation was %d, and is %d", errRestored, g.first, now)
		}
	}
	return g.ended
}

func (g *generation) close() {
	if g.device != nil {
		g.device.Close()
		g.device = nil
	}
}

// guardedTransport sends nothing after a restore. Raft's leader sends entries before it writes them, and so could otherwise give out
// a second entry for a place in its log that it filled after the snapshot.
type guardedTransport struct {
	rafthttp.Transporter
	proof *proof
}

func (t guardedTransport) Send(messages []*raftpb.Message) {
	t.proof.mu.Lock()
	err := t.proof.machine.check()
	t.proof.mu.Unlock()
	if err == nil {
		t.Transporter.Send(messages)
	}
}
