package store

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// sharedMemory outlasts a process, ends with the machine's boot, and is in no copy of a disk.
const sharedMemory = "/dev/shm"

// witness knows how much a replica's disk must hold, and so can prove that the disk is not an old copy.
//
// Nothing on the disk can prove that, since a copy has it too. So the witness is kept in memory. It hears of each write to the
// log after the disk has taken it, and before Raft acknowledges it to anyone. A disk that holds as much as the witness has heard of
// therefore holds every entry and every vote that the replica has ever acknowledged, however the process ended.
//
// The witness may be lost, as when the machine restarts, and the disk is then unproven. It may also be left behind, by a process
// that cannot see it: an earlier version, another user's, or one with other shared memory. So it proves only the very folder that it
// has watched, and no copy of its files.
type witness struct {
	path string

	mu   sync.Mutex // guards the rest
	seen sighting
	file *os.File // nil if seen is in this process alone
}

// sighting is a disk as the witness last saw it.
type sighting struct {
	// Folder is the controller's own.
	Folder string
	// Lineage is also on the disk. It is drawn anew whenever the replica starts on a disk that was not proven, since the positions
	// of logs from before and after a loss cannot be compared.
	Lineage string
	End     rejoin.Position
	Term    uint64
	// Stamp is the disk's, or zero while the replica itself replaces the folder.
	Stamp int64
}

func witnessPath(identity string) string {
	return filepath.Join(sharedMemory, fmt.Sprint("kestrel-", os.Geteuid()), fmt.Sprintf("%.16x", sha256.Sum256([]byte(identity))))
}

// openWitness takes up what an earlier process has seen. identity tells this replica from all others that a machine may run, and
// fellows has the identities of its cluster.
func openWitness(d disk, identity string, fellows ...string) *witness {
	w := &witness{path: witnessPath(identity)}
	folder, err := filepath.Abs(filepath.Dir(string(d)))
	if err = errors.Join(err, makeShelf(filepath.Dir(w.path))); err == nil {
		sweep(folder, append(fellows, identity))
		w.file, err = os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err == nil {
		w.seen = readSighting(w.path)
	} else {
		slog.Warn("a restart of this controller will count as a restart of its machine, since it cannot use shared memory", "error", err)
	}
	w.seen.Folder = folder
	return w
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

// readSighting is zero, which proves nothing, if there is none.
func readSighting(path string) (s sighting) {
	file, err := os.Open(path)
	if err != nil {
		return sighting{}
	}
	defer file.Close()
	if json.NewDecoder(file).Decode(&s) != nil { // it ignores what is left of a longer one
		return sighting{}
	}
	return s
}

// sweep removes the witnesses that would fall behind: those that this folder had under another identity, and those of folders that are gone.
// It spares a cluster's own. In containers on one machine, their folders may have this one's name, or be out of sight.
func sweep(folder string, cluster []string) {
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(witnessPath("")), "*")) // the pattern is sound
	for _, path := range paths {
		spared := slices.ContainsFunc(cluster, func(identity string) bool { return witnessPath(identity) == path })
		if of := readSighting(path).Folder; !spared && of != "" && (of == folder || !exists(of)) {
			_ = os.Remove(path) // another controller may have done it
		}
	}
}

func (w *witness) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		w.file.Close()
		w.file = nil
	}
}

// proves tells whether a disk has all that the replica has acknowledged.
func (w *witness) proves(lineage string, log rejoin.Log) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return lineage != "" && lineage == w.seen.Lineage && !log.End.Before(w.seen.End) && log.Term >= w.seen.Term
}

// watched tells whether a disk's stamp is that of the folder that the witness last saw.
func (w *witness) watched(stamp int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.seen.Stamp == 0 || w.seen.Stamp == stamp
}

// nextLineage is the one for the folder that is about to replace the disk's.
func (w *witness) nextLineage(proven bool) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if proven {
		return w.seen.Lineage
	}
	return rand.Text()
}

// replacing lets the stamp move, so that a proven disk stays so if the process is killed meanwhile. One that was not proven must not
// become so by that.
func (w *witness) replacing(nextLineage string) error {
	return w.note(func(s *sighting) { s.Stamp, s.Lineage = 0, nextLineage })
}

// note fails only if an outdated sighting is left for the next process to find. The replica must then acknowledge nothing more.
func (w *witness) note(change func(*sighting)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	before := w.seen
	if change(&w.seen); w.file == nil || w.seen == before {
		return nil
	}
	text, _ := json.Marshal(w.seen) // it has only strings and numbers
	if _, err := w.file.WriteAt(text, 0); err == nil {
		return nil
	}
	if err := remove(w.path); err != nil {
		return err
	}
	w.file.Close()
	w.file = nil
	return nil
}

// witnessedLog is etcd's log, with a witness of its writes.
type witnessedLog struct {
	storage.Storage
	witness *witness
	// snapshot is the newest. One from the leader is acknowledged like entries, but counts only with the Save that follows it.
	mu       sync.Mutex // guards snapshot
	snapshot rejoin.Position
}

func (l *witnessedLog) SaveSnap(s *raftpb.Snapshot) error {
	if err := l.Storage.SaveSnap(s); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshot = rejoin.Position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
	return nil
}

func (l *witnessedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := l.Storage.Save(state, entries); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.witness.note(func(s *sighting) {
		if s.Term = max(s.Term, state.GetTerm()); s.End.Before(l.snapshot) {
			s.End = l.snapshot
		}
		if len(entries) > 0 {
			last := entries[len(entries)-1]
			s.End = rejoin.Position{Term: last.GetTerm(), Index: last.GetIndex()}
		}
	})
}
