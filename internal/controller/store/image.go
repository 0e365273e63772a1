package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// image is a copy of all that a replica holds, but for who it is. This file reads one, and install.go writes it to a disk.
type image struct {
	Log raftLog
	// Database is etcd's file of applied entries, which has at least those up to Log.Base. A blank image has none.
	Database []byte
	// Summed says that the database has a checksum, which those of v0.3.0 lack.
	Summed bool
}

// raftLog is the entries after etcd's last snapshot. The database will not do alone: it lacks entries that the replica has
// acknowledged, and that may be the only copy left of a committed plan.
type raftLog struct {
	Base    rejoin.Position
	Entries []entry
	// Term is the highest that the replica has heard of, and Commit the last index that it knows to be committed.
	Term, Commit uint64
}

type entry struct {
	At   rejoin.Position
	Type raftpb.EntryType
	Data []byte
}

// blankImage is the same wherever it is made, so replicas that each begin with one have matching logs.
func blankImage() image {
	return image{Log: raftLog{Base: rejoin.Position{Term: 1, Index: 1}, Commit: 1}}
}

func (l raftLog) end() rejoin.Position {
	if len(l.Entries) == 0 {
		return l.Base
	}
	return l.Entries[len(l.Entries)-1].At
}

// readLog reads a folder's log as etcd would at its start. etcd may be running on it.
func readLog(dir string) (raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(dir))
	if err != nil {
		return raftLog{}, err
	}
	if len(snapshots) == 0 {
		return raftLog{}, errors.New("the log has no beginning")
	}
	base := snapshots[len(snapshots)-1]
	files, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(dir), base)
	if err != nil {
		return raftLog{}, err
	}
	defer files.Close()
	_, state, entries, err := files.ReadAll() // it leaves out a torn last write, which was never acknowledged
	if err != nil {
		return raftLog{}, err
	}
	l := raftLog{Base: rejoin.Position{Term: base.GetTerm(), Index: base.GetIndex()}, Term: state.GetTerm(), Commit: state.GetCommit()}
	for _, e := range entries {
		if changesMembers(e) {
			e = &raftpb.Entry{Term: e.Term, Index: e.Index}
		}
		if e.GetType() != raftpb.EntryNormal { // members never change. The kind of a record is not under its checksum
			return raftLog{}, fmt.Errorf("entry %d of the log is damaged", e.GetIndex())
		}
		if e.GetTerm() >= l.Base.Term { // a snapshot from the leader has overruled any other
			l.Entries = append(l.Entries, entry{rejoin.Position{Term: e.GetTerm(), Index: e.GetIndex()}, e.GetType(), e.GetData()})
		}
	}
	return l, nil
}

// changesMembers tells whether an entry adds, promotes or removes a member, as in the logs of v0.2.0 and earlier. Members now follow
// from the venue file, so such an entry only keeps its position. No other kind of record, misread as an entry, names a member.
func changesMembers(e *raftpb.Entry) bool {
	var change raftpb.ConfChange
	return e.GetType() == raftpb.EntryConfChange && proto.Unmarshal(e.GetData(), &change) == nil && change.GetNodeId() != 0
}

// meet fits the log to a database that has applied the entries up to a position. etcd applies an entry while it is still
// writing it to the log, so the database may be ahead.
func (l *raftLog) meet(applied rejoin.Position) error {
	if applied.Index < l.Base.Index {
		return fmt.Errorf("the database ends at entry %d, and the log begins after entry %d", applied.Index, l.Base.Index)
	}
	if applied.Index > l.end().Index {
		l.Base, l.Entries, l.Commit = applied, nil, applied.Index
	}
	return nil
}

// summary adds up the keys of a database and the entries of its log.
type summary struct{ rejoin.Log }

func (s *summary) addKey(key, value []byte) {
	if name, ok := strings.CutPrefix(string(key), heldPrefix); ok {
		if s.Held == nil {
			s.Held = map[string]rejoin.Position{}
		}
		if held := parseHeld(value); !held.Before(s.Held[name]) { // even a zero shows that the replica has run
			s.Held[name] = held
		}
	} else if string(key) == embeddedPrefix+headName {
		if head, err := parseHead(value); err == nil && s.Plan.Before(head.Plan) {
			s.Plan = head.Plan
		}
	}
}

// addRevision takes one record of the database's bucket of keys.
func (s *summary) addRevision(_, record []byte) error {
	var kv mvccpb.KeyValue
	err := proto.Unmarshal(record, &kv)
	s.addKey(kv.Key, kv.Value)
	if string(kv.Key) == embeddedPrefix+resumedName { // not from the log, which also has the claims that were refused
		if resumed := parseResumption(kv.Value); resumed.Epoch > s.Resumed.Epoch {
			s.Resumed = resumed
		}
	}
	return err
}

// addLog comes after the database. It counts a plan that was only proposed too: a log that holds it holds every plan acknowledged before it.
func (s *summary) addLog(l raftLog) {
	s.End, s.Term, s.Committed, s.HeldCommitted = l.end(), l.Term, s.Plan, maps.Clone(s.Held)
	s.Commit, s.Terms = l.Base, []rejoin.Position{l.Base}
	for _, e := range l.Entries {
		if e.At.Index <= l.Commit {
			s.Commit = e.At
		}
		if e.At.Term != s.Terms[len(s.Terms)-1].Term {
			s.Terms = append(s.Terms, e.At)
		}
		var request pb.InternalRaftRequest
		if e.Type != raftpb.EntryNormal || proto.Unmarshal(e.Data, &request) != nil {
			continue
		}
		s.addKey(request.GetPut().GetKey(), request.GetPut().GetValue())
		for _, op := range request.GetTxn().GetSuccess() {
			s.addKey(op.GetRequestPut().GetKey(), op.GetRequestPut().GetValue())
		}
	}
}

// readStopped reads a folder that etcd is not running on.
func readStopped(dir string) (copied image, sum rejoin.Log, err error) {
	defer survive(&err)()
	if copied.Log, err = readLog(dir); err != nil {
		return image{}, rejoin.Log{}, err
	}
	copied.Summed = !isMissing(lineageFile(dir))
	path := datadir.ToBackendFileName(dir)
	applied, keys, err := readDatabase(path, copied.Summed)
	// A snapshot from the leader is entered in the log before its file takes the database's place.
	if received, missing := snap.New(zap.NewNop(), datadir.ToSnapDir(dir)).DBFilePath(copied.Log.Base.Index); missing == nil && applied.Index < copied.Log.Base.Index {
		path = received
		applied, keys, err = readDatabase(path, copied.Summed)
	}
	if err := errors.Join(err, copied.Log.meet(applied)); err != nil {
		return image{}, rejoin.Log{}, err
	}
	keys.addLog(copied.Log)
	copied.Database, err = os.ReadFile(path)
	return copied, keys.Log, err
}

func readDatabase(path string, summed bool) (applied rejoin.Position, keys summary, err error) {
	db, err := openToRead(path)
	if err != nil {
		return applied, keys, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		applied, err = checkedRevisions(tx, summed, keys.addRevision)
		return err
	})
	return applied, keys, err
}

func openToRead(path string) (*bolt.DB, error) {
	return bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
}

// survive turns the panics of etcd's and bbolt's readers, which are how they report a damaged file, into an error. Defer
// what it returns.
func survive(err *error) func() {
	before := debug.SetPanicOnFault(true)
	return func() {
		debug.SetPanicOnFault(before)
		if cause := recover(); cause != nil {
			*err = fmt.Errorf("a file is damaged: %v", cause)
		}
	}
}

// image copies the running member. The log is read first, so that the database has all that precedes it.
func (m *member) image() (copied image, err error) {
	if copied.Log, err = readLog(m.server.Cfg.DataDir); err != nil {
		return image{}, err
	}
	snapshot := m.server.Backend().Snapshot()
	database := bytes.NewBuffer(make([]byte, 0, snapshot.Size()))
	_, err = snapshot.WriteTo(database)
	copied.Database, copied.Summed = database.Bytes(), true
	return copied, errors.Join(err, snapshot.Close())
}

func (m *member) summary() (rejoin.Log, error) {
	log, err := readLog(m.server.Cfg.DataDir)
	if err != nil {
		return rejoin.Log{}, err
	}
	var keys summary
	tx := m.server.Backend().ConcurrentReadTx()
	tx.RLock()
	defer tx.RUnlock()
	err = tx.UnsafeForEach(schema.Key, keys.addRevision)
	keys.addLog(log)
	return keys.Log, err
}
