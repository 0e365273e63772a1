package replaystore

import (
	"errors"
	"io"
	"math"
	"os"
	"syscall"
)

// Disk is what a Store needs of a file system. Tests put one that drops unsynced writes in its place.
type Disk interface {
	Create(path string) (File, error)
	// Open opens a file, or a folder so that it can be synced.
	Open(path string) (File, error)
	Rename(from, to string) error
	Remove(path string) error
	List(dir string) ([]string, error)
}

// File is an open file or folder.
type File interface {
	io.WriteCloser
	io.ReaderAt
	Sync() error
}

// OS is the real disk.
type OS struct{}

// Create implements Disk.
func (OS) Create(path string) (File, error) { return os.Create(path) }

// Open implements Disk.
func (OS) Open(path string) (File, error) { return os.Open(path) }

// Rename implements Disk.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// Remove implements Disk.
func (OS) Remove(path string) error { return os.Remove(path) }

// List implements Disk.
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// FreeBytes is the room that a user other than root has left in a folder.
func (OS) FreeBytes(dir string) (int64, error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(dir, &stat); err != nil || stat.Blocks == 0 { // some file systems state no size
		return math.MaxInt64, err
	}
	return int64(stat.Bavail * uint64(stat.Bsize)), nil
}

func syncAndClose(f File) error { return errors.Join(f.Sync(), f.Close()) }
