package rig

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// MakeUnreadable has every reading of a file fail, even root's, until mend is called. A file that has replaced it meanwhile stays.
func MakeUnreadable(t testing.TB, path string) (mend func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	Must(t, errors.Join(os.Rename(path, aside), os.Symlink(filepath.Base(path), path)))
	return func() {
		if _, err := os.Readlink(path); err == nil {
			Must(t, os.Rename(aside, path))
		}
	}
}
