package courier

import (
	"bytes"
	"io"
	"math"
	"os"
	"path/filepath"
)

// Tail follows the record files that match a pattern as they grow. It is not safe for concurrent use.
type Tail struct {
	pattern string
	read    map[string]int64 // by file name
}

// NewTail starts at the beginning of each file.
func NewTail(pattern string) *Tail { return &Tail{pattern, map[string]int64{}} }

// Next hands over each file's new, whole lines, with where in the file they start. Lines that take refuses come again.
func (t *Tail) Next(take func(name string, offset int64, lines []byte) error) error {
	paths, err := filepath.Glob(t.pattern)
	if err != nil {
		return err
	}
	for _, path := range paths {
		name := filepath.Base(path)
		lines, err := linesFrom(path, t.read[name])
		if err == nil && len(lines) > 0 {
			err = take(name, t.read[name], lines)
		}
		if err != nil {
			return err
		}
		t.read[name] += int64(len(lines))
	}
	return nil
}

// rewind has Next begin a file again.
func (t *Tail) rewind(name string) { delete(t.read, name) }

func linesFrom(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	text, _, _ = bytes.Cut(text, []byte{0}) // a power cut may leave a hole
	return text[:bytes.LastIndexByte(text, '\n')+1], err
}
