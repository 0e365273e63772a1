package fans

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// smallDisk makes the data folder of a node that is down a tmpfs of its own.
func (h *fansHall) smallDisk(name string, mb int) {
	folder := h.path(name, node.DataFolder)
	said, err := exec.Command("sh", "-ec", `mv "$1" "$1.was"; mkdir "$1"; mount -t tmpfs -o size=$2m,mode=700 none "$1"; cp -a "$1.was/." "$1"`,
		"sh", folder, fmt.Sprint(mb)).CombinedOutput()
	if err != nil {
		h.t.Skipf("cannot mount a tmpfs: %v: %s", err, said)
	}
	h.t.Cleanup(func() { _ = syscall.Unmount(folder, syscall.MNT_DETACH) })
}

// fill keeps small disks full, as a runaway log does, until the result is called.
func (h *fansHall) fill(names ...string) (free func()) {
	h.note("filling the disks of %v", names)
	stop, done := make(chan struct{}), make(chan struct{})
	var files []*os.File
	for _, name := range names {
		var fs syscall.Statfs_t
		if rig.Must(h.t, syscall.Statfs(h.path(name, node.DataFolder), &fs)); fs.Blocks*uint64(fs.Bsize) > 512<<20 {
			h.t.Fatalf("%s has no small disk", name)
		}
		f, err := os.Create(h.path(name, node.DataFolder, "ballast"))
		rig.Must(h.t, err)
		files = append(files, f)
	}
	block := make([]byte, 1<<20)
	top := func() {
		for _, f := range files {
			for err := error(nil); err == nil; {
				_, err = f.Write(block)
			}
		}
	}
	top()
	go func() {
		defer close(done)
		for h.wait(0.05) {
			select {
			case <-stop:
				return
			default:
				top()
			}
		}
	}()
	return func() {
		close(stop)
		<-done
		for _, f := range files {
			f.Close()
			os.Remove(f.Name())
		}
		h.note("freed the disks of %v", names)
	}
}
