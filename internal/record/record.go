// Package record is what nodes write down during a drill, for a judge to read: one JSON object a line.
package record

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"
)

// Line is one kind of record.
type Line interface {
	// Ev is the name of the kind, written as the field "ev".
	Ev() string
}

// Seconds is t as Unix seconds, which is how records give times.
func Seconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// Writer writes the records of one life of one process. It is safe for concurrent use, and a nil Writer writes nothing.
type Writer struct{ to io.Writer }

// NewWriter writes to anything, and is safe for concurrent use only if that is.
func NewWriter(to io.Writer) *Writer { return &Writer{to} }

// Create starts a new file for the node in dir. With no dir it returns a nil Writer.
func Create(dir, node string) (*Writer, error) {
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	name := filepath.Join(dir, fmt.Sprintf("%s.%d.jsonl", node, time.Now().UnixNano()))
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{file}, nil
}

// Write hands one line to the kernel before it returns, so a kill cannot lose it. A failure is logged, and no more:
// a node goes on serving without its record.
func (w *Writer) Write(line Line) {
	if w == nil {
		return
	}
	fields, err := json.Marshal(line)
	if err == nil {
		_, err = w.to.Write(fmt.Appendf(nil, "{\"ev\":%q,%s\n", line.Ev(), fields[1:]))
	}
	if err != nil {
		slog.Error("cannot write a record", "ev", line.Ev(), "error", err)
	}
}

// Close ends the file of a Writer that Create made.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	return w.to.(io.Closer).Close()
}
