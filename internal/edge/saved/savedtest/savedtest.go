// Package savedtest gives one file the faults of a disk.
package savedtest

import (
	"os"
	"syscall"
	"testing"
)

// Fault keeps a file from being read until mend is called, and harms nothing.
type Fault func(t testing.TB, path string) (mend func())

// Faults has each by its name. A disk that is slow is one that hangs for a while.
var Faults = map[string]Fault{"failing": Fail, "hung": Hang}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Fail has reads fail. The file can still be replaced.
func Fail(t testing.TB, path string) (mend func()) {
	must(t, os.Rename(path, path+".aside"))
	must(t, os.Symlink(path, path))
	return func() {
		if _, err := os.Readlink(path); err != nil {
			t.Errorf("%s has been replaced, though it could not be read", path)
		}
		must(t, os.Rename(path+".aside", path))
	}
}

// Hang has a read wait. One must have begun when mend is called, or begin later.
func Hang(t testing.TB, path string) (mend func()) {
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.Rename(path, path+".aside"))
	must(t, syscall.Mkfifo(path, 0o600))
	return func() {
		pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(t, err)
		if info, err := pipe.Stat(); err != nil || info.Mode().IsRegular() {
			t.Errorf("%s has been replaced, though it had not been read", path)
		}
		must(t, os.Rename(path+".aside", path))
		_, err = pipe.Write(text)
		must(t, err)
		must(t, pipe.Close())
	}
}
