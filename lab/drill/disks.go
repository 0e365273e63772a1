package drill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func (h *Hall) disks(name string) (data, old string) {
	return filepath.Join(h.Folder(name), node.DataFolder), filepath.Join(h.Folder(name), "old-disk")
}

// keepOldDisks copies the disk of every node that may come back with an old one. The node stands still meanwhile, so
// that the copy is what a power cut could have left.
func (h *Hall) keepOldDisks() error {
	for name, a := range h.nodes {
		if !slices.ContainsFunc(h.Scenario.Faults(), func(i int) bool {
			e := h.Scenario.Events[i]
			byRole := (e.Node == scenario.Leader || e.Node == scenario.Follower) && a.role == string(trust.Controller)
			return e.Disk == scenario.DiskOld && (e.Node == name || byRole)
		}) {
			continue
		}
		data, old := h.disks(name)
		a.signal(syscall.SIGSTOP)
		time.Sleep(20 * time.Millisecond) // for its threads to leave their system calls
		err := os.CopyFS(old, os.DirFS(data))
		a.signal(syscall.SIGCONT)
		if err != nil {
			return fmt.Errorf("copy the disk of %s: %w", name, err)
		}
	}
	return nil
}

func (h *Hall) swapDisk(name, disk string) error {
	data, old := h.disks(name)
	switch disk {
	case scenario.DiskEmpty:
		return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700))
	case scenario.DiskOld:
		return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700), os.CopyFS(data, os.DirFS(old)))
	}
	return nil
}

func (h *Hall) diskBytes(name string) (sum int64) {
	data, _ := h.disks(name)
	// Files come and go meanwhile.
	_ = filepath.WalkDir(data, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			sum += stat.Blocks * 512
		}
		return nil
	})
	return sum
}
