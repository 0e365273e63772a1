// Package dropfolder publishes the files that a replay server drops in a folder, once each and only when whole.
//
// Once: a file's replay is named by a digest of its bytes, and the origins never give a name twice. So nothing is stored here, a withdrawn
// replay stays withdrawn, and several machines may watch one folder.
//
// Whole: nobody has the file open for writing, and it has not changed from some time before it is read until it has been encoded. The
// publisher also refuses one that is shorter than it says.
package dropfolder

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

const (
	// lookEvery is by polling, since no file system tells of what another machine writes.
	lookEvery = 500 * time.Millisecond
	// A file that has failed is tried again after firstRetry, and then after twice as long each time.
	firstRetry, lastRetry = 2 * time.Second, 5 * time.Minute
)

// unfinished are the endings under which programs write a file that they then rename.
var unfinished = []string{".part", ".partial", ".filepart", ".tmp", ".temp", ".crdownload", "~"}

// stills are the endings of the thumbnails that replay servers write beside their clips. ffmpeg would take each for a video of one frame.
var stills = []string{".jpg", ".jpeg", ".png", ".bmp", ".tif", ".tiff", ".tga", ".webp"}

// ErrChanged says that a file is still being written.
var ErrChanged = errors.New("it has changed meanwhile")

// File is one that seems whole.
type File struct {
	Path string
	// Digest is of its bytes, in hexadecimal.
	Digest string
	// Unchanged is ErrChanged if it was not whole after all. It is to be asked before fans are offered anything.
	Unchanged func() error
}

// Watcher watches one folder, and not those in it.
type Watcher struct {
	Folder string
	// Quiet is how long a file must not have changed.
	Quiet time.Duration
	// Publish succeeds for a file that has been published before, too.
	Publish func(context.Context, File) error

	files map[string]*state // by name
}

type state struct {
	info fs.FileInfo
	// dueAt is when to publish it, and pause how long to wait after its next failure.
	dueAt time.Time
	pause time.Duration
	done  bool
}

// Run returns when ctx ends. It fails only if the folder cannot be read at the start.
func (w *Watcher) Run(ctx context.Context) error {
	failure := w.look()
	if failure != nil {
		return failure
	}
	for ctx.Err() == nil {
		if name := w.next(); name != "" {
			w.publish(ctx, name)
		} else {
			sleep.For(ctx, lookEvery)
		}
		err := w.look()
		if err != nil && failure == nil {
			slog.Error("cannot read the folder, and will try again", "error", err)
		}
		failure = err
	}
	return nil
}

func (w *Watcher) look() error {
	entries, err := os.ReadDir(w.Folder)
	if err != nil {
		return err
	}
	files := map[string]*state{}
	for _, entry := range entries {
		name := entry.Name()
		info, err := os.Stat(filepath.Join(w.Folder, name))
		ends := func(ending string) bool { return strings.HasSuffix(strings.ToLower(name), ending) }
		leftAlone := strings.HasPrefix(name, ".") || slices.ContainsFunc(unfinished, ends) || slices.ContainsFunc(stills, ends)
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 || leftAlone {
			continue
		}
		if files[name] = w.files[name]; files[name] == nil || !same(files[name].info, info) {
			files[name] = &state{info: info, dueAt: time.Now().Add(w.Quiet), pause: firstRetry}
		}
	}
	w.files = files
	return nil
}

func same(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

// next is the oldest file that is due, or nothing. One that has failed holds up no other.
func (w *Watcher) next() (name string) {
	var first *state
	for other, s := range w.files {
		if s.done || time.Now().Before(s.dueAt) {
			continue
		}
		if first == nil || s.pause < first.pause || s.pause == first.pause && s.info.ModTime().Before(first.info.ModTime()) {
			name, first = other, s
		}
	}
	return name
}

func (w *Watcher) publish(ctx context.Context, name string) {
	s, path := w.files[name], filepath.Join(w.Folder, name)
	file := File{Path: path, Unchanged: func() error {
		if info, err := os.Stat(path); err != nil || !same(s.info, info) || isOpenForWriting(path) {
			return ErrChanged
		}
		return nil
	}}
	err := file.Unchanged()
	if err == nil {
		file.Digest, err = digestOf(path)
	}
	if err == nil {
		err = w.Publish(ctx, file)
	}
	switch {
	case err == nil:
		s.done = true
	case file.Unchanged() != nil:
		s.dueAt = time.Now().Add(lookEvery)
	case ctx.Err() == nil:
		slog.Warn("a file is not published", "file", name, "why", err, "next_try_in", s.pause)
		s.dueAt, s.pause = time.Now().Add(s.pause), min(2*s.pause, lastRetry)
	}
}

func digestOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return fmt.Sprintf("%x", digest.Sum(nil)), err
}
