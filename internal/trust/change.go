package trust

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// unissuedFile is in the authority's folder from just before its roots are replaced until every folder has been issued
// from them. It names the newest generation from before.
//
// Running nodes know one spare. If a replacement that failed halfway were simply run again, roots that they have never
// seen would sign, and they would refuse everyone, the operator too.
const unissuedFile = "unissued-roots"

// Changes is the keys to replace.
type Changes struct {
	TicketKey, SealKey, Password, CameraKey bool
	Roots, DropOldRoots                     bool
}

// Change makes changes to the authority in dir, and then calls issue, which must fill every folder from it.
//
// It changes nothing if the authority cannot be read, or its own certificates do not suit the hosts. If it fails later
// and is called again, the roots are replaced once.
func Change(dir string, changes Changes, hosts Hosts, issue func() error) error {
	a, err := openAuthority(dir, changes)
	if err != nil {
		return err
	}
	if err := a.checkOwn(hosts, time.Now()); err != nil {
		return err
	}
	folders, err := generationsIn(dir)
	if err != nil {
		return err
	}
	mark, newest := filepath.Join(dir, unissuedFile), filepath.Base(folders[0])
	before, err := os.ReadFile(mark)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	halfway := err == nil && string(before) != newest && a.generations[0].valid(time.Now()) == nil
	if halfway && (!changes.Roots || changes.DropOldRoots) {
		return errors.New("the last --new-roots did not finish: run it again before any other init, and apply it before the old roots are dropped")
	}
	replaceRoots := func(dir string) error {
		if err := atomicfile.WriteDurably(mark, []byte(newest)); err != nil {
			return err
		}
		return RotateRoots(dir)
	}
	for _, change := range []struct {
		asked bool
		make  func(string) error
	}{
		{changes.TicketKey, RotateTicketKey}, {changes.Password, RotatePassword}, {changes.CameraKey, RotateCameraKey},
		{changes.SealKey, RotateSealKey}, {changes.Roots && !halfway, replaceRoots}, {changes.DropOldRoots, DropOldRoots},
	} {
		if change.asked {
			if err := change.make(dir); err != nil {
				return err
			}
		}
	}
	if err := issue(); err != nil {
		return err
	}
	if err := os.Remove(mark); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncFolder(dir)
}
