// Package baddisk is for tests. It passes a folder through FUSE, so that its disk can be made to fail, to be slow or to hang.
package baddisk

import (
	iofs "io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// Fault is what a disk does to each call.
type Fault int32

// A Slow disk takes slowTime for each.
const (
	None Fault = iota
	Failing
	Slow
	Hung
)

const slowTime = 100 * time.Millisecond

// Disk is one folder's.
type Disk struct {
	t       testing.TB
	backing string
	fault   atomic.Int32
}

// Mount keeps what the folder holds. It skips the test if the machine has no FUSE for it. The test's end mends the disk.
func Mount(t testing.TB, folder string) *Disk {
	d := &Disk{t: t, backing: folder + ".disk"}
	rig.Must(t, os.MkdirAll(folder, 0o700))
	rig.Must(t, os.Rename(folder, d.backing))
	rig.Must(t, os.Mkdir(folder, 0o700))
	root, err := fs.NewLoopbackRoot(d.backing)
	rig.Must(t, err)
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}}
	server, err := fuse.NewServer(faulty{fs.NewNodeFS(root, options), d}, folder, &options.MountOptions)
	if err != nil {
		t.Skipf("needs root and FUSE: %v", err)
	}
	go server.Serve()
	t.Cleanup(func() {
		d.Set(None)
		rig.Must(t, unix.Unmount(folder, unix.MNT_DETACH))
	})
	rig.Must(t, server.WaitMount())
	return d
}

// Set replaces its fault. A process cannot be killed while one of its calls hangs.
func (d *Disk) Set(f Fault) { d.fault.Store(int32(f)) }

// Damage flips a bit in each of the first sectors of every file, behind the kernel's cache.
func (d *Disk) Damage() {
	const sector, sectors = 512, 256
	rig.Must(d.t, filepath.WalkDir(d.backing, func(path string, _ iofs.DirEntry, _ error) error {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil { // or else it is a folder, or has just gone
			defer file.Close()
			for at, b := int64(9), []byte{0}; at < sector*sectors; at += sector {
				if _, err := file.ReadAt(b, at); err == nil {
					_, err = file.WriteAt([]byte{b[0] ^ 1}, at)
					rig.Must(d.t, err)
				}
			}
		}
		return nil
	}))
}

// faulty need not stop the calls that change a folder, since the kernel looks each name up first.
type faulty struct {
	fuse.RawFileSystem
	disk *Disk
}

func (d faulty) unless(call func() fuse.Status) fuse.Status {
	for Fault(d.disk.fault.Load()) == Hung {
		time.Sleep(slowTime)
	}
	if fault := Fault(d.disk.fault.Load()); fault == Failing {
		return fuse.EIO
	} else if fault == Slow {
		time.Sleep(slowTime)
	}
	return call()
}

func (d faulty) Lookup(cancel <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.Lookup(cancel, h, name, out) })
}

func (d faulty) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.GetAttr(cancel, in, out) })
}

func (d faulty) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.Open(cancel, in, out) })
}

func (d faulty) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.OpenDir(cancel, in, out) })
}

func (d faulty) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.Create(cancel, in, name, out) })
}

func (d faulty) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.Fsync(cancel, in) })
}

func (d faulty) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.unless(func() fuse.Status { return d.RawFileSystem.FsyncDir(cancel, in) })
}

func (d faulty) Read(cancel <-chan struct{}, in *fuse.ReadIn, into []byte) (result fuse.ReadResult, status fuse.Status) {
	status = d.unless(func() fuse.Status { result, status = d.RawFileSystem.Read(cancel, in, into); return status })
	return result, status
}

func (d faulty) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (written uint32, status fuse.Status) {
	status = d.unless(func() fuse.Status { written, status = d.RawFileSystem.Write(cancel, in, data); return status })
	return written, status
}
