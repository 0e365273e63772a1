// Package logbook keeps a file of JSON lines that only grows, and of which every origin has a copy.
//
// A book is a set: a line that it has is not added again. So each origin can take whatever another has, in any order and any number of
// times, and all end with the same lines, also one that comes back with an old or an empty disk.
package logbook

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"sync"
)

// pageBytes is about the most that one Page has.
const pageBytes = 1 << 20

// Book is safe for concurrent use.
type Book struct {
	path, life string

	mu  sync.Mutex
	has map[[16]byte]bool // nil until the file has been read
}

// New does not touch the file, which need not exist.
func New(path string) *Book { return &Book{path: path, life: rand.Text()} }

func digest(line []byte) [16]byte {
	sum := sha256.Sum256(line)
	return [16]byte(sum[:])
}

// Add returns once the lines are on disk.
func (b *Book) Add(lines ...json.RawMessage) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.has == nil {
		has := map[[16]byte]bool{}
		if _, err := b.scan(0, math.MaxInt64, func(line []byte) { has[digest(line)] = true }); err != nil {
			return err
		}
		b.has = has
	}
	var text []byte
	for _, line := range lines {
		if key := digest(line); !b.has[key] {
			b.has[key], text = true, append(append(text, '\n'), line...) // the newline is first, so a line that a crash has torn spoils no other
		}
	}
	if text == nil {
		return nil
	}
	file, err := os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = file.Write(text)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		b.has = nil
	}
	return err
}

// Cursor is how much of another origin's book has been taken. The zero Cursor is its start.
type Cursor struct {
	// Life changes when that origin restarts, since its disk may then be another.
	Life   string `json:"life"`
	Offset int64  `json:"offset"`
}

// Page is some lines, and the Cursor after them.
type Page struct {
	Cursor
	Lines []json.RawMessage `json:"lines"`
}

// After gives the next lines, or none at the end.
func (b *Book) After(c Cursor) (page Page, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if page.Life = b.life; c.Life != b.life {
		c.Offset = 0
	}
	page.Offset, err = b.scan(c.Offset, pageBytes, func(line []byte) { page.Lines = append(page.Lines, line) })
	return page, err
}

// Bytes is the file's length, or 0.
func (b *Book) Bytes() int64 {
	info, err := os.Stat(b.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// Newest gives the lines in so many bytes at the end.
func Newest[T any](b *Book, bytes int64) ([]T, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := []T{}
	_, err := b.scan(max(0, b.Bytes()-bytes), math.MaxInt64, func(line []byte) {
		var value T
		if json.Unmarshal(line, &value) == nil {
			all = append(all, value)
		}
	})
	return all, err
}

// scan passes on the whole lines from an offset on, until it has read so many bytes, and returns the offset after them.
func (b *Book) scan(from, most int64, each func(line []byte)) (int64, error) {
	file, err := os.Open(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	reader, at := bufio.NewReader(io.NewSectionReader(file, from, math.MaxInt64-from)), from
	for err == nil && at-from < most {
		var line []byte
		line, err = reader.ReadBytes('\n')
		if at, line = at+int64(len(line)), bytes.TrimSpace(line); json.Valid(line) {
			each(line)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return at, err
}
