// Package atomicfile replaces files that a running node may be reading, or that must outlast a power cut.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces the file at path in one step, with one that only its owner can read. It does not sync: it is for
// files that can be made again.
func Write(path string, data []byte) error { return replace(path, data, (*os.File).Close) }

// WriteDurably is Write for a file that must outlast a power cut. A cut leaves the old file or the whole new one, and
// the new one once WriteDurably has returned nil.
func WriteDurably(path string, data []byte) error {
	if err := replace(path, data, syncAndClose); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// MakeFolder makes a private folder and those above it that are missing, so that they outlast a power cut.
func MakeFolder(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(path, 0o700) // which says what is wrong, if it is no folder
	}
	if err := MakeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// SyncFolder makes what was created, renamed or removed in a folder outlast a power cut.
func SyncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return syncAndClose(folder)
}

func syncAndClose(f *os.File) error { return errors.Join(f.Sync(), f.Close()) }

func replace(path string, data []byte, finish func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, finish(file)); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
