package dropfolder

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// isOpenForWriting knows of the writers on this machine, Samba among them, if this process owns the file or has CAP_LEASE. The kernel
// refuses a lease for reading while there is one. The lease ends as the file is closed.
func isOpenForWriting(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil || isRemote(uint32(system.Type)) {
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}

// isRemote tells of the file systems that refuse a lease for other reasons too.
func isRemote(kind uint32) bool {
	return kind == unix.NFS_SUPER_MAGIC || kind == unix.CIFS_SUPER_MAGIC || kind == unix.SMB2_SUPER_MAGIC
}
