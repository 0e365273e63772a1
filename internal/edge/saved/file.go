// Package saved keeps the files of an edge's data folder. Each is a copy of what other nodes have told the edge, for a restart
// while those are away. The invariants:
//
//   - Only a file that is not there is empty. One that cannot be read is tried again, and is not written until it has been read.
//   - Nothing else waits long for the disk, which may hang.
package saved

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// patience is how long an edge that starts or stops waits for its disk.
	patience   = plan.Slot
	retryEvery = time.Second
)

// File is safe for concurrent use.
type File struct {
	path    string
	take    func(text []byte)
	write   func(path string) error
	read    chan struct{}
	changed chan struct{}
}

// New touches no disk. Run calls take once, with nil if there is no file, and from then on write after each change.
func New(path string, take func(text []byte), write func(path string) error) *File {
	return &File{path: path, take: take, write: write, read: make(chan struct{}), changed: make(chan struct{}, 1)}
}

// Changed has the file written again, and never waits.
func (f *File) Changed() {
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// IsRead tells whether take has returned.
func (f *File) IsRead() bool {
	select {
	case <-f.read:
		return true
	default:
		return false
	}
}

// AwaitRead gives a disk that is well the time to be read.
func (f *File) AwaitRead() { await(f.read) }

func await(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(patience):
	}
}

// Run reads and writes until ctx ends, and then saves any last change.
func (f *File) Run(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if f.insist(ctx, "cannot read a file, and will try again", f.load) {
			f.keep(ctx)
		}
	}()
	<-ctx.Done()
	await(done)
}

func (f *File) load(path string) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.take(text)
	close(f.read)
	return nil
}

func (f *File) keep(ctx context.Context) {
	for ctx.Err() == nil || len(f.changed) > 0 {
		select {
		case <-ctx.Done():
		case <-f.changed:
			f.insist(ctx, "cannot save a file, and will try again", f.write)
		}
	}
}

// insist tries at least once, and is false if ctx has ended with no success.
func (f *File) insist(ctx context.Context, warning string, try func(path string) error) bool {
	err := try(f.path)
	if err != nil {
		slog.Warn(warning, "file", f.path, "error", err)
	}
	for err != nil && sleep.For(ctx, retryEvery) {
		err = try(f.path)
	}
	return err == nil
}
