package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/fnv"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
)

// cluster is who Raft's members are. Their IDs follow from the controllers' names alone, so a member stays the same
// whatever becomes of its disk, and Raft is never asked to add or remove one.
type cluster struct {
	self string
	urls map[string]string // by name
}

func idOf(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()
}

func (c cluster) names() []string { return slices.Sorted(maps.Keys(c.urls)) }

// id differs between replicas whose venue files list other controllers, and which would disagree on what a majority is.
func (c cluster) id() uint64 { return idOf(strings.Join(c.names(), "\n")) }

// write makes a folder from which etcd starts as c.self, with an image's content and in at least the given term. It is
// what `etcdutl snapshot restore` does, but keeps the entries and their positions.
func (c cluster) write(dir string, copied image, term uint64, lineage string) (err error) {
	defer survive(&err)()
	if err := os.MkdirAll(datadir.ToSnapDir(dir), fileutil.PrivateDirMode); err != nil {
		return err
	}
	if err := c.writeDatabase(datadir.ToBackendFileName(dir), &copied); err != nil {
		return err
	}
	if err := c.writeLog(datadir.ToWALDir(dir), copied.Log, term); err != nil {
		return err
	}
	if err := atomicfile.WriteDurably(lineageFile(dir), []byte(lineage)); err != nil {
		return err
	}
	for _, folder := range []string{datadir.ToSnapDir(dir), datadir.ToWALDir(dir), datadir.ToMemberDir(dir), dir} {
		if err := atomicfile.SyncFolder(folder); err != nil {
			return err
		}
	}
	return nil
}

func (c cluster) writeDatabase(path string, copied *image) error {
	db, err := bolt.Open(path, fileutil.PrivateFileMode, &bolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	defer db.Close()
	err = db.Update(func(tx *bolt.Tx) (err error) {
		for _, bucket := range schema.AllBuckets {
			if _, err := tx.CreateBucket(bucket.Name()); err != nil {
				return err
			}
		}
		applied := copied.Log.Base
		if copied.Database != nil {
			if applied, err = fill(tx, *copied); err != nil {
				return err
			}
		}
		meta := tx.Bucket(schema.Meta.Name())
		if err := errors.Join(meta.Put(schema.MetaTermKeyName, binary.BigEndian.AppendUint64(nil, applied.Term)),
			meta.Put(schema.MetaConsistentIndexKeyName, binary.BigEndian.AppendUint64(nil, applied.Index))); err != nil {
			return err
		}
		sum, err := eachRevision(tx, func(_, _ []byte) error { return nil })
		return errors.Join(err, meta.Put(checksumKey, sum), copied.Log.meet(applied), c.putMembers(tx))
	})
	return errors.Join(err, db.Sync())
}

// fill takes from an image's database only what its checksum covers: the revisions, and the position that they add up to.
func fill(tx *bolt.Tx, copied image) (applied rejoin.Position, err error) {
	path := filepath.Join(filepath.Dir(tx.DB().Path()), "received")
	defer os.Remove(path)
	if err := os.WriteFile(path, copied.Database, fileutil.PrivateFileMode); err != nil {
		return applied, err
	}
	received, err := openToRead(path)
	if err != nil {
		return applied, err
	}
	defer received.Close()
	revisions := tx.Bucket(schema.Key.Name())
	err = received.View(func(from *bolt.Tx) error {
		applied, err = checkedRevisions(from, copied.Summed, func(revision, record []byte) error { return revisions.Put(revision, bytes.Clone(record)) })
		return err
	})
	return applied, err
}

// appliedIn is the last entry that a database has applied.
func appliedIn(tx *bolt.Tx) rejoin.Position {
	meta := tx.Bucket(schema.Meta.Name())
	return rejoin.Position{
		Term:  binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName)),
		Index: binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName)),
	}
}

func (c cluster) putMembers(tx *bolt.Tx) error {
	members := tx.Bucket(schema.Members.Name())
	for name, url := range c.urls {
		m := membership.Member{ID: types.ID(idOf(name))}
		m.Name, m.PeerURLs = name, []string{url}
		text, err := json.Marshal(m)
		if err := errors.Join(err, members.Put(schema.BackendMemberKey(m.ID), text)); err != nil {
			return err
		}
	}
	return nil
}

// namesAStranger tells whether an entry is the greeting of a controller that has since left the venue. etcd would panic at it.
func (c cluster) namesAStranger(e entry) bool {
	var request pb.InternalRaftRequest
	if proto.Unmarshal(e.Data, &request) != nil || request.GetClusterMemberAttrSet() == nil {
		return false
	}
	return !slices.ContainsFunc(c.names(), func(name string) bool { return idOf(name) == request.GetClusterMemberAttrSet().GetMember_ID() })
}

func (c cluster) writeLog(dir string, l raftLog, term uint64) error {
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: new(idOf(c.self)), ClusterID: new(c.id())})
	if err != nil {
		return err
	}
	files, err := wal.Create(zap.NewNop(), dir, metadata)
	if err != nil {
		return err
	}
	base := &walpb.Snapshot{Term: &l.Base.Term, Index: &l.Base.Index, ConfState: &raftpb.ConfState{}}
	for _, name := range c.names() {
		base.ConfState.Voters = append(base.ConfState.Voters, idOf(name))
	}
	var entries []*raftpb.Entry
	for _, e := range l.Entries {
		if c.namesAStranger(e) {
			e.Data = nil
		}
		entries = append(entries, &raftpb.Entry{Term: &e.At.Term, Index: &e.At.Index, Type: &e.Type, Data: e.Data})
	}
	// The replica may have voted in this term and forgotten it. A vote for itself keeps it from voting again.
	state := &raftpb.HardState{Term: new(max(term, l.end().Term)), Vote: new(idOf(c.self)), Commit: new(min(l.Commit, l.end().Index))}
	return errors.Join(files.SaveSnapshot(base), files.Save(state, entries), files.Close())
}
