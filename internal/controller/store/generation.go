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
	disruptionsAt          = 16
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
	// first is what readGeneration gave at the start, or zero.
	first uint64
	ended error
}

func openGeneration() generation {
	var first uint64
	device, err := os.Open(vmclockPath)
	if err == nil {
		if first, err = readGeneration(device); first != 0 {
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

// readGeneration is one more than the counter, so that zero means only that there is none. A page that does not count restores
// alone, such as QEMU's, counts them together with live migrations, as disruptions.
func readGeneration(device *os.File) (uint64, error) {
	var page [generationAt + 8]byte
	_, err := device.ReadAt(page[:], 0) // the kernel repeats a read that meets an update
	if err != nil || string(page[:len(vmclockMagic)]) != vmclockMagic {
		return 0, err
	}
	counterAt := disruptionsAt
	if binary.LittleEndian.Uint64(page[flagsAt:])&hasGeneration != 0 {
		counterAt = generationAt
	}
	return binary.LittleEndian.Uint64(page[counterAt:]) + 1, nil
}

// check fails from the first time that the counter has changed, or cannot be read.
func (g *generation) check() error {
	if g.device != nil && g.ended == nil {
		if now, err := readGeneration(g.device); err != nil {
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

func (p *proof) checkMachine() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.machine.check()
}

// guardedTransport sends nothing after a restore. Raft's leader sends entries before it writes them, and so could otherwise give out
// a second entry for a place in its log that it filled after the snapshot.
type guardedTransport struct {
	rafthttp.Transporter
	proof *proof
}

func (t guardedTransport) Send(messages []*raftpb.Message) {
	if t.proof.checkMachine() == nil {
		t.Transporter.Send(messages)
	}
}
