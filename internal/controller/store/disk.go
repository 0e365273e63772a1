package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// againText is what the founding mark holds when an operator has asked to found the cluster again.
const againText = "again\n"

// disk is a controller's data folder.
type disk string

func (d disk) etcdDir() string  { return filepath.Join(string(d), "etcd") }
func (d disk) keysDir() string  { return filepath.Join(string(d), "etcd-keys") }
func (d disk) markFile() string { return filepath.Join(string(d), node.FoundingMark) }

// seatFile names the cluster, and is there only once the member is a voter. A learner's log must never be the one that
// the others wait for, since a learner cannot stand for election.
func (d disk) seatFile() string { return filepath.Join(d.etcdDir(), "seat") }

func (d disk) mark() rejoin.Mark {
	switch text, err := os.ReadFile(d.markFile()); {
	case err != nil:
		return rejoin.Unmarked
	case string(text) == againText:
		return rejoin.Again
	}
	return rejoin.First
}

func (d disk) removeMark() error { return removeDurably(d.markFile()) }

func (d disk) takeSeat(cluster string) error { return writeDurably(d.seatFile(), cluster) }

// wipe gives up the seat first, so that half a wipe is never taken for a log.
func (d disk) wipe() error {
	if err := removeDurably(d.seatFile()); err != nil {
		return err
	}
	return os.RemoveAll(d.etcdDir())
}

// FoundAgain sets aside the store of a controller that is not running, and marks it to found a new cluster.
func FoundAgain(dataDir string) error {
	d := disk(dataDir)
	lock, err := d.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	aside := d.etcdDir() + ".abandoned"
	if fileutil.Exist(d.etcdDir()) {
		if err := errors.Join(os.RemoveAll(aside), os.Rename(d.etcdDir(), aside)); err != nil {
			return err
		}
	}
	return writeDurably(d.markFile(), againText)
}

// lock is held by whoever may change the disk.
func (d disk) lock() (io.Closer, error) {
	lock, err := fileutil.TryLockFile(filepath.Join(string(d), "lock"), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if errors.Is(err, fileutil.ErrLocked) {
		return nil, fmt.Errorf("a controller is running on %s: stop it first", d)
	}
	return lock, err
}

func writeDurably(path, text string) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileutil.PrivateFileMode)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncFolderOf(path)
}

func removeDurably(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncFolderOf(path)
}

func syncFolderOf(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// log reads where the Raft log ends. The applied store will not do: it lacks entries that this replica has
// acknowledged, and that may be the only copy left of a committed plan.
func (d disk) log() (rejoin.Log, error) {
	cluster, err := os.ReadFile(d.seatFile())
	if errors.Is(err, fs.ErrNotExist) {
		return rejoin.Log{}, nil
	} else if err != nil {
		return rejoin.Log{}, err
	}
	files, err := filepath.Glob(filepath.Join(datadir.ToWALDir(d.etcdDir()), "*.wal"))
	if err != nil || len(files) == 0 {
		return rejoin.Log{}, err
	}
	slices.Sort(files)
	log := rejoin.Log{Cluster: string(cluster)}
	for _, file := range files[max(len(files)-2, 0):] { // the last file may have only just begun
		if err := scanLog(file, &log); err != nil {
			return rejoin.Log{}, fmt.Errorf("%s: %w", file, err)
		}
	}
	if log.Term == 0 { // killed while founding, before the first entries
		return rejoin.Log{}, nil
	}
	return log, nil
}

func scanLog(path string, log *rejoin.Log) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); err == nil; {
		if err = decoder.Decode(record); err != nil {
			break
		}
		switch record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.SnapshotType:
			err = scanSnapshot(record.Data, log)
		case wal.EntryType:
			err = scanEntry(record.Data, log)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // a torn last write was never acknowledged
		return nil
	}
	return err
}

func scanSnapshot(data []byte, log *rejoin.Log) error {
	var snapshot walpb.Snapshot
	err := proto.Unmarshal(data, &snapshot)
	if snapshot.GetIndex() > log.Index {
		log.Term, log.Index = snapshot.GetTerm(), snapshot.GetIndex()
	}
	return err
}

// scanEntry counts a plan that was only proposed too: a log that ever held it holds every plan acknowledged before it.
func scanEntry(data []byte, log *rejoin.Log) error {
	var entry raftpb.Entry
	if err := proto.Unmarshal(data, &entry); err != nil {
		return err
	}
	log.Term, log.Index = entry.GetTerm(), entry.GetIndex()
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, &request) != nil {
		return nil
	}
	for _, op := range request.GetTxn().GetSuccess() {
		if put := op.GetRequestPut(); string(put.GetKey()) == embeddedPrefix+headName {
			if head, err := parseHead(put.GetValue()); err == nil && log.Plan.Before(head.Plan) {
				log.Plan = head.Plan
			}
		}
	}
	return nil
}
