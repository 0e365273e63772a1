package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/controller/rejoin"
	"github.com/kestrel-fabric/kestrel/internal/node"
)

// disk is a controller's data folder.
//
// etcd's folder is only ever replaced as a whole. The next is written as etcd.part, and is named etcd.next once all of it is
// synced. From then on a crash only delays the swap. So at every moment the disk has either its old log or the new one.
type disk string

func (d disk) path(name string) string { return filepath.Join(string(d), name) }
func (d disk) etcdDir() string         { return d.path("etcd") }
func (d disk) nextDir() string         { return d.path("etcd.next") }
func (d disk) keysDir() string         { return d.path("etcd-keys") }
func (d disk) overruleFile() string    { return d.path("resume") }

// lineageFile is in etcd's folder, for the proof. A version that keeps no checksum writes that folder without it.
func lineageFile(etcdDir string) string { return filepath.Join(etcdDir, "lineage") }

// lineage is empty if it cannot be read.
func (d disk) lineage() string {
	text, _ := os.ReadFile(lineageFile(d.etcdDir()))
	return string(text)
}

// stamp is when etcd's folder last changed, which no program can set. It stands while a member runs, since that writes only further
// down, and moves when the folder is replaced or put back from a copy of its files, but also by a chown. It is negative if there is no folder.
func (d disk) stamp() int64 {
	var folder unix.Stat_t
	if unix.Stat(d.etcdDir(), &folder) != nil {
		return -1
	}
	return folder.Ctim.Nano()
}

func (d disk) isNew() bool     { return exists(d.path(node.FoundingMark)) }
func (d disk) overruled() bool { return exists(d.overruleFile()) }

// forgetOverrule keeps an operator's word from outlasting the wait that it was meant for.
func (d disk) forgetOverrule() error { return remove(d.overruleFile()) }

// Overrule tells the controller that is running on a data folder to go on without those that do not answer.
func Overrule(dataDir string) error {
	d := disk(dataDir)
	lock, err := d.lock()
	if err == nil {
		lock.Close()
		return fmt.Errorf("no controller is running on %s: start it, and see what it waits for", d)
	}
	if !errors.Is(err, fileutil.ErrLocked) {
		return err
	}
	return os.WriteFile(d.overruleFile(), nil, fileutil.PrivateFileMode)
}

// occupy is the first thing that a controller does with its disk.
func (d disk) occupy() (lock io.Closer, _ error) {
	if err := d.forgetOverrule(); err != nil {
		return nil, err
	}
	return d.lock()
}

// lock is held by the controller that runs on the disk.
func (d disk) lock() (io.Closer, error) {
	lock, err := fileutil.TryLockFile(d.path("lock"), os.O_WRONLY|os.O_CREATE, fileutil.PrivateFileMode)
	if err != nil {
		return nil, fmt.Errorf("locking %s, which one controller may run on: %w", d, err)
	}
	return lock, nil
}

// read gives the zero Log, and the damage, for a folder whose files are missing or hold the wrong bytes. If they cannot be read, it fails.
// etcd's readers report both alike, so a plain reading of the files decides.
func (d disk) read() (log rejoin.Log, damage, err error) {
	if err := d.finishReplacing(); err != nil {
		return log, nil, err
	}
	for range 2 { // the fault may have passed just before the plain reading
		if _, log, damage = readStopped(d.etcdDir()); damage == nil {
			break
		}
		if err := filepath.WalkDir(d.etcdDir(), readThrough); err != nil {
			return log, nil, err
		}
	}
	return log, damage, nil
}

func readThrough(path string, entry fs.DirEntry, err error) error {
	if err == nil && !entry.IsDir() {
		_, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// replace has write fill a new folder for etcd, and swaps it in.
func (d disk) replace(write func(dir string) error) error {
	part := d.path("etcd.part")
	if err := errors.Join(os.RemoveAll(part), d.finishReplacing()); err != nil {
		return err
	}
	if err := write(part); err != nil {
		return errors.Join(err, os.RemoveAll(part))
	}
	if err := d.rename(part, d.nextDir()); err != nil {
		return err
	}
	return d.finishReplacing()
}

// finishReplacing does nothing unless a new folder is whole. It keeps the one before, for an operator to look into.
func (d disk) finishReplacing() error {
	if !exists(d.nextDir()) {
		return nil
	}
	if previous := d.path("etcd.previous"); exists(d.etcdDir()) {
		if err := os.RemoveAll(previous); err != nil {
			return err
		}
		if err := os.Rename(d.etcdDir(), previous); err != nil {
			return err
		}
	}
	if err := remove(d.path(node.FoundingMark)); err != nil {
		return err
	}
	return d.rename(d.nextDir(), d.etcdDir())
}

func (d disk) rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return atomicfile.SyncFolder(string(d))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// isMissing is false, as exists is, if the disk does not say.
func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
