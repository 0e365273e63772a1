package store

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// sharedMemory outlasts a process, ends with the machine's boot, and is in no copy of a disk.
const sharedMemory = "/dev/shm"

// proof knows how much a replica's disk must hold, and so can show that the disk is not an old copy.
//
// Nothing on the disk can show that, since a copy has it too. So the proof is a note in memory. It hears of each write to the
// log after the disk has taken it, and before Raft acknowledges it to anyone. A disk that holds as much as the note says
// therefore holds every entry and every vote that the replica has ever acknowledged, however the process ended.
//
// The note may be lost, as when the machine restarts, and the disk is then unproven. It may also be left behind, by a process that
// cannot see it. Package rejoin says how the other controllers find that out, for which their notes hold what they were told. In
// case such a process has told nobody, a note also proves only the very folder that it has watched, and no copy of its files.
type proof struct {
	path, self string

	mu      sync.Mutex // guards the rest
	note    note
	file    *os.File // nil if the note is in this process alone
	machine generation
}

// note is what a proof hands from one process to the next.
type note struct {
	// Folder is the controller's own.
	Folder string
	// Lineage is also on the disk. It is drawn anew whenever the replica starts on a disk that was not proven, since the positions
	// of logs from before and after a loss cannot be compared. It is empty until this incarnation first starts a member.
	Lineage string
	End     rejoin.Position
	Term    uint64
	// Stamp is the disk's, or zero while the replica itself replaces the folder.
	Stamp int64
	// Generation is the machine's when the note was begun, or zero if that was not known.
	Generation uint64

	// Incarnations is as in rejoin.Replica. The map is replaced, and never changed.
	Incarnations rejoin.Incarnations
	// Committed is when the replica made the last entry of its own that was committed.
	Committed clocks
	breaks
	// clocks has when a process was last there to answer the others.
	clocks
}

// proofPath is how the paths of an identity's notes begin.
func proofPath(identity string) string {
	return filepath.Join(sharedMemory, fmt.Sprint("kestrel-", os.Geteuid()), fmt.Sprintf("%.16x", sha256.Sum256([]byte(identity))))
}

func notePath(identity, folder string) string {
	return fmt.Sprintf("%s-%.8x", proofPath(identity), sha256.Sum256([]byte(folder)))
}

// rename moves the note to where the next process will look for it. If that fails, the next start counts as a reboot.
func (p *proof) rename(identity string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if path := notePath(identity, p.note.Folder); p.file != nil && os.Rename(p.path, path) == nil {
		p.path = path
	}
}

// openProof takes up what an earlier process has seen. With its folder, identity tells this replica from all others that a machine may run, and
// fellows has the identities of its cluster.
func openProof(d disk, self, identity string, fellows ...string) *proof {
	folder, err := filepath.Abs(filepath.Dir(string(d)))
	p := &proof{path: notePath(identity, folder), self: self, machine: openGeneration()}
	if err = errors.Join(err, makeShelf(filepath.Dir(p.path))); err == nil {
		sweep(folder, append(fellows, identity))
		p.file, err = os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		p.note = readNote(p.path)
	} else {
		slog.Warn("a restart of this controller will count as a restart of its machine, since it cannot use shared memory", "error", err)
	}
	if p.note.Generation != p.machine.first {
		p.note = note{Generation: p.machine.first}
	}
	p.note.Folder = folder
	if p.note.Incarnations[self] == 0 {
		p.note.beginAgain(self, 0)
	}
	return p
}

// makeShelf makes sure of a folder that is in memory, and that no other user can write to.
func makeShelf(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	var folder unix.Stat_t
	var system unix.Statfs_t
	if err := errors.Join(unix.Lstat(path, &folder), unix.Statfs(path, &system)); err != nil {
		return err
	}
	if folder.Mode != syscall.S_IFDIR|0o700 || int(folder.Uid) != os.Geteuid() || system.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not a folder in memory that only this user can open", path)
	}
	return nil
}

// readNote is zero, which proves nothing, if there is none.
func readNote(path string) (n note) {
	file, err := os.Open(path)
	if err != nil {
		return note{}
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&n) != nil { // it ignores what is left of a longer one
		return note{}
	}
	return n
}

// sweep removes the proofs that would fall behind: those that this folder had under another identity, and those of folders that are gone.
// It spares a cluster's own. In containers on one machine, their folders may have this one's name, or be out of sight.
func sweep(folder string, cluster []string) {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(proofPath("")), "*")) // the pattern is sound
	for _, path := range paths {
		spared := slices.ContainsFunc(cluster, func(identity string) bool { return strings.HasPrefix(path, proofPath(identity)) })
		if of := readNote(path).Folder; !spared && of != "" && (of == folder || isMissing(of)) {
			_ = os.Remove(path) // another controller may have done it
		}
	}
}

func (p *proof) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.machine.close()
	if p.file != nil {
		p.file.Close()
		p.file = nil
	}
}

// beginAgain makes this the note of a new incarnation, above the newest that is known. The date usually puts it above those that
// are not, and chance keeps it from equalling one.
func (n *note) beginAgain(self string, known uint64) {
	next := max(known, uint64(max(time.Now().UnixNano(), 0))) + 1 + uint64(mathrand.Uint32())
	n.Lineage, n.Incarnations = "", n.Incarnations.Merged(rejoin.Incarnations{self: next})
	n.breaks, n.clocks = breaks{}, readClocks() // what it has missed until now, it hears before it takes part
}

// learn takes in another controller's word on which incarnations there have been.
func (p *proof) learn(told rejoin.Incarnations) error {
	told = maps.Clone(told)
	delete(told, p.self)
	return p.write(func(n *note) { n.Incarnations = n.Incarnations.Merged(told) })
}

// giveWay gives the note up if this controller has had a later incarnation, and tells whether it did. No member may be running.
func (p *proof) giveWay(told rejoin.Incarnations) (did bool, err error) {
	err = p.write(func(n *note) {
		if did = told[p.self] > n.Incarnations[p.self]; did {
			n.beginAgain(p.self, told[p.self])
		}
	})
	return did, err
}

func (p *proof) read() note {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.note
}

// proves tells whether a disk has all that the replica has acknowledged.
func (p *proof) proves(lineage string, log rejoin.Log) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return lineage != "" && lineage == p.note.Lineage && !log.End.Before(p.note.End) && log.Term >= p.note.Term
}

// watched tells whether a disk's stamp is that of the folder that the proof last saw.
func (p *proof) watched(stamp int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.note.Stamp == 0 || p.note.Stamp == stamp
}

// nextLineage is the one for the folder that is about to replace the disk's.
func (p *proof) nextLineage(proven bool) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if proven {
		return p.note.Lineage
	}
	return rand.Text()
}

// replacing lets the stamp move, so that a proven disk stays so if the process is killed meanwhile. One that was not proven must not
// become so by that.
func (p *proof) replacing(nextLineage string) error {
	return p.write(func(n *note) { n.Stamp, n.Lineage = 0, nextLineage })
}

// write fails only if the machine has been put back, or an outdated note is left for the next process to find. The replica must then
// acknowledge nothing more. Every vote, entry, answer to a survey and start of a member comes through here first.
func (p *proof) write(change func(*note)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.machine.check(); err != nil {
		return err
	}
	before := p.note
	if change(&p.note); p.file == nil || reflect.DeepEqual(p.note, before) {
		return nil
	}
	text, _ := json.Marshal(p.note) // it has only strings and numbers
	if _, err := p.file.WriteAt(text, 0); err == nil {
		return nil
	}
	if err := remove(p.path); err != nil {
		return err
	}
	p.file.Close()
	p.file = nil
	return nil
}

// notedLog is etcd's log, with each write noted in the proof.
type notedLog struct {
	storage.Storage
	proof *proof
	// snapshot is the newest. One from the leader is acknowledged like entries, but counts only with the Save that follows it.
	mu       sync.Mutex // guards snapshot
	snapshot rejoin.Position
}

func (l *notedLog) SaveSnap(s *raftpb.Snapshot) error {
	if err := l.Storage.SaveSnap(s); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshot = rejoin.Position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
	return nil
}

// Save writes nothing after a restore. A leader would put a second entry in a place that it filled after the snapshot, and its log
// could then be taken for the best, though it lacks the first.
func (l *notedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := l.proof.checkMachine(); err != nil {
		return err
	}
	if err := l.Storage.Save(state, entries); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.proof.write(func(n *note) {
		if n.Term = max(n.Term, state.GetTerm()); n.End.Before(l.snapshot) {
			n.End = l.snapshot
		}
		if len(entries) > 0 {
			last := entries[len(entries)-1]
			n.End = rejoin.Position{Term: last.GetTerm(), Index: last.GetIndex()}
		}
	})
}
