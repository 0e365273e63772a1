package fans

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// fansDisk is an origin's data folder, as a file system of its own on a loop device. The file system has 65,536 blocks of 4 KiB.
type fansDisk struct {
	h             *fansHall
	image, folder string
}

// sh runs commands, to which the image is $1 and the folder $2.
func (d fansDisk) sh(commands string) {
	d.h.t.Helper()
	if said, err := exec.Command("sh", "-ec", commands, "sh", d.image, d.folder).CombinedOutput(); err != nil {
		d.h.t.Fatalf("%s: %v: %s", commands, err, said)
	}
}

func (h *fansHall) disk(origin string) fansDisk {
	d := fansDisk{h, h.path(origin + ".img"), h.path(origin, node.DataFolder)}
	h.t.Cleanup(func() { d.sh(`fsfreeze -u "$2" || true; umount -l "$2" || true`) })
	d.sh(`mkfs.ext4 -q -b 4096 -d "$2" "$1" 256M; mount -o loop "$1" "$2"; rmdir "$2/lost+found"; chmod 700 "$2"`)
	return d
}

// spoil moves a file to the end of a disk that is not in use, and takes that end away. Reading it then fails in the kernel, as on a bad sector.
func (d fansDisk) spoil(file string) {
	inside := strings.TrimPrefix(file, d.folder)
	d.sh(fmt.Sprintf(`blocks=$((($(stat -c %%s %[1]q) + 4095) / 4096)); umount "$2"
		printf 'sif %[2]s block[5] 65280\nsetb 65280 %%d\n' $blocks | debugfs -w -f - "$1"
		mount -o loop "$1" "$2"; truncate -s 255M "$1"; losetup -c "$(findmnt -no SOURCE "$2")"`, file, inside))
	if _, err := os.ReadFile(file); err == nil {
		d.h.t.Fatalf("%s can still be read", file)
	}
}

// The origins have real file systems. One gets a bad sector, then both hang, and then one turns read-only while the other origin is away.
func TestNightBadDisks(t *testing.T) {
	nightly(t)
	if os.Geteuid() != 0 {
		t.Skip("needs root, to mount loop devices")
	}
	n := &night{fansHall: fansOpen(t, fansSetup{links: 2, ladder: plan.Ladder{200, 350}, dark: true})}
	disks := []fansDisk{n.disk("o0"), n.disk("o1")}
	n.Open()
	n.film("main")
	n.wait(5)
	n.live = n.seat(8, "main")
	n.wait(8)
	rig.Must(t, n.cutReplay("main", "goal", 8))
	n.wait(1)
	goal := n.fetchReplay("L0", "goal")
	playsFromO0 := func(how string) {
		n.kill("o0", "o1", "L0", "L1") // so that it is in no memory
		n.start("o0", "L0", "L1")
		n.within(15, "P115", "the replay plays from "+how, func() bool { return goal != "" && n.fetchReplay("L0", "goal") == goal })
		n.start("o1")
	}

	n.kill("o0")
	file := rig.ReplayFile(t, disks[0].folder, "goal@2")
	disks[0].spoil(file)
	n.start("o0")
	n.within(15, "P115", "the file on the bad sector is replaced, and both origins are ready", func() bool {
		_, err := os.ReadFile(file)
		return err == nil && n.ready("o0", "o1")()
	})
	playsFromO0("the mended disk alone")
	n.wait(12)

	from := n.now()
	for _, d := range disks {
		d.sh(`fsfreeze -f "$2"`)
	}
	together(func() {
		if n.cutReplay("main", "unsaved", 6) == nil {
			n.breach("P65", "a cut was confirmed while both disks hung")
		}
	}, func() {
		n.within(5, "P65", "a new replay plays from memory", func() bool { return n.fetchReplay("L1", "unsaved") != "" })
		n.wait(20)
	})
	if longest, who := fansLongestStall(n.live, from, n.now()); longest > 1 {
		n.breach("P115", "while both disks hung: %s", who)
	}
	for _, d := range disks {
		d.sh(`fsfreeze -u "$2"`)
	}
	n.within(15, "P65", "both have saved it since", func() bool { return len(n.savedReplays(0)) == 2 && len(n.savedReplays(1)) == 2 })

	disks[0].sh(`mount -o remount,ro "$2"`)
	playsFromO0("a read-only disk alone")
	n.wait(12)
	if longest, who := fansLongestStall(n.live, n.now()-4, n.now()); longest > 1 {
		n.breach("P115", "beside a read-only disk: %s", who)
	}
	n.verdict()
}
