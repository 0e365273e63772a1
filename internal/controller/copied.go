package controller

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-fabric/kestrel/internal/controller/peer"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// If every controller is restored to one moment, nothing is left that knows of a later one, and they go on from there. Operators must
// still be told that something may be missing. So each data folder has a file that holds its own inode and time of birth, which no copy
// of the files keeps. A snapshot of the whole volume keeps both, and looks just like a power cut.

const (
	inodeFile  = "inode"
	folderPath = "/kestrel/folder"
	// noteInodeEvery makes a new file that often, so that it also shows a backup that is unpacked over the old files.
	noteInodeEvery = time.Second
	// copyShownFor is how long the others may still ask, once a controller has found that all are copies.
	copyShownFor = 10 * time.Second
)

// folderState is what a controller says of its data folder.
type folderState int32

const (
	unmarked folderState = iota // empty, of an earlier release, or not read yet
	original                    // or the store has since gone on with it
	copied
)

// watchForRestore reports a loss if this folder is a copy, and no controller that answers has its own. It then keeps the file new.
func (c *Controller) watchForRestore(ctx context.Context) {
	path := filepath.Join(c.node.DataDir, inodeFile)
	found, shownUntil := readFolderState(path), time.Time{}
	c.folder.Store(int32(found))
	if found != original && !c.meetsOriginal(ctx) && ctx.Err() == nil {
		if shownUntil = time.Now().Add(copyShownFor); found == copied {
			c.loss.write("the controllers' folders are restored copies, so what came after the backup may be missing")
		}
	}
	for ; ctx.Err() == nil; sleep.For(ctx, noteInodeEvery) {
		if time.Now().After(shownUntil) {
			c.folder.Store(int32(original))
		}
		_ = noteInode(path) // the last file stays, and is as good
	}
}

func readFolderState(path string) folderState {
	switch noted, err := os.ReadFile(path); {
	case err != nil || len(noted) == 0:
		return unmarked
	case string(noted) != inodeOf(path):
		return copied
	}
	return original
}

// meetsOriginal asks the others until one has its own folder, or the store has opened without one.
func (c *Controller) meetsOriginal(ctx context.Context) bool {
	for {
		opened := c.waiting() == nil
		others, _ := peer.AskAll[folderState](ctx, c.peers, folderPath, time.Second)
		if slices.Contains(others, original) {
			return true
		} else if opened || !sleep.For(ctx, plan.Slot/2) {
			return false
		}
	}
}

// noteInode need not sync: after a power cut the file is the old one, the new one or empty.
func noteInode(path string) error {
	next := path + ".next"
	if err := os.WriteFile(next, nil, 0o600); err != nil {
		return err
	}
	if err := os.WriteFile(next, []byte(inodeOf(next)), 0o600); err != nil {
		return err
	}
	return os.Rename(next, path)
}

// inodeOf is empty if the file system does not say.
func inodeOf(path string) string {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &file) != nil {
		return ""
	}
	return fmt.Sprintln(file.Ino, file.Btime.Sec, file.Btime.Nsec)
}
