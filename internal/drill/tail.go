package drill

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
)

// tail follows the record files that match a pattern as they grow.
type tail struct {
	pattern string
	read    map[string]int64 // by file name
}

// next hands over each file's new, whole lines, with where in the file they start. Lines that take refuses come again.
func (t *tail) next(take func(name string, offset int64, lines []byte) error) error {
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

func linesFrom(path string, offset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	return text[:bytes.LastIndexByte(text, '\n')+1], err
}

func isKind(line []byte, kind record.Line) bool {
	return bytes.HasPrefix(line, []byte(`{"ev":"`+kind.Ev()+`"`))
}

// leaders learns from the controllers' records which of them leads.
type leaders struct {
	mu     sync.Mutex
	tail   tail
	newest record.Plan
}

func newLeaders(dir string) *leaders {
	return &leaders{tail: tail{filepath.Join(dir, "c[0-9]*.jsonl"), map[string]int64{}}}
}

func (l *leaders) current() (name string, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// What cannot be read leaves no leader, which callers allow for.
	_ = l.tail.next(func(_ string, _ int64, lines []byte) error {
		for line := range bytes.Lines(lines) {
			var p record.Plan
			if (isKind(line, p) || isKind(line, record.Takeover{})) && json.Unmarshal(line, &p) == nil && p.Epoch >= l.newest.Epoch {
				l.newest = p
			}
		}
		return nil
	})
	return l.newest.Node, record.Seconds(time.Now())-l.newest.T < 3*plan.Slot.Seconds()
}
