// Package record is what nodes write down during a drill, for a judge to read: one JSON object a line.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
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
type Writer struct {
	to    io.Writer
	terms Terms
}

// Terms are how the records in one folder are written. A drill leaves them there before it starts any process.
type Terms struct {
	Clock Clock `json:"clock"`
	// Durable is for a machine that may lose power: see Sync.
	Durable bool `json:"durable"`
}

const termsFile = "terms.json"

// Save leaves the terms in a folder.
func (t Terms) Save(dir string) error {
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, termsFile), text, 0o644)
}

// TermsOf reads a folder's terms. One that has none goes by OwnClock.
func TermsOf(dir string) (t Terms, err error) {
	text, err := os.ReadFile(filepath.Join(dir, termsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return Terms{Clock: OwnClock()}, nil
	} else if err != nil {
		return t, err
	}
	return t, json.Unmarshal(text, &t)
}

// NewWriter writes to anything, and is safe for concurrent use only if that is. Its caller dates the lines.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

// Create starts a new file for the node in dir. With no dir it returns a nil Writer.
func Create(dir, node string) (*Writer, error) {
	if dir == "" {
		return nil, nil
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	terms, err := TermsOf(dir)
	if err != nil {
		return nil, err
	}
	name := filepath.Join(dir, fmt.Sprintf("%s.%d.jsonl", node, terms.Clock.Date(time.Now()).UnixNano()))
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	return &Writer{file, terms}, nil
}

// Seconds dates a moment for the records of a Writer that Create made.
func (w *Writer) Seconds(t time.Time) float64 {
	if w == nil {
		return Seconds(t)
	}
	return Seconds(w.terms.Clock.Date(t))
}

// Sync puts the lines so far on the disk, if the terms are Durable. It is for a line that others' records will name,
// since a judge takes a plan that its leader never wrote down for a forged one.
func (w *Writer) Sync() {
	if w == nil || !w.terms.Durable {
		return
	}
	if err := w.to.(*os.File).Sync(); err != nil {
		slog.Error("cannot save the records", "error", err)
	}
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
