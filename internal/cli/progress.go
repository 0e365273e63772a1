package cli

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// Progress shows how far some video has got through each stage: on one line of a terminal, or else on a new line every few seconds.
// It is safe for concurrent use.
type Progress struct {
	to       *os.File
	terminal bool

	mu    sync.Mutex // guards the rest
	stage string
	done  time.Duration
	next  time.Time // when the next line is due
}

// NewProgress shows nothing yet.
func NewProgress(to *os.File) *Progress {
	return &Progress{to: to, terminal: term.IsTerminal(int(to.Fd()))}
}

// Show takes in how much is done of a length, which is zero if it is not known. A stage never seems to go back.
func (p *Progress) Show(stage string, done, length time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if stage == p.stage && (done <= p.done || done != length && time.Now().Before(p.next)) {
		return
	}
	line := fmt.Sprintf("%s %v", stage, done.Round(time.Second))
	if length > 0 {
		line += fmt.Sprintf(" of %v (%d%%)", length.Round(time.Second), min(100, 100*done/length))
	}
	format, pause := "%s\n", 5*time.Second
	if p.terminal {
		format, pause = "\r%s\x1b[K", 100*time.Millisecond
	}
	p.stage, p.done, p.next = stage, done, time.Now().Add(pause)
	_, _ = fmt.Fprintf(p.to, format, line) // the work goes on without it
}

// End leaves the terminal on a new line.
func (p *Progress) End() {
	if p.terminal && p.stage != "" {
		_, _ = fmt.Fprintln(p.to)
	}
}
