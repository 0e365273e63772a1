package drill

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/drill/courier"
)

// controllersFiles matches the record files of c0, c1 and so on.
const controllersFiles = "c[0-9]*.jsonl"

// leaders learns from the controllers' records which of them leads.
type leaders struct {
	mu     sync.Mutex
	tails  []*courier.Tail
	newest record.Plan
}

func newLeaders(dirs ...string) *leaders {
	l := &leaders{}
	for _, dir := range dirs {
		l.tails = append(l.tails, courier.NewTail(filepath.Join(dir, controllersFiles)))
	}
	return l
}

func (l *leaders) current(now float64) (name string, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tail := range l.tails {
		_ = tail.Next(l.read) // what cannot be read leaves no leader, which callers allow for
	}
	return l.newest.Node, now-l.newest.T < 3*plan.Slot.Seconds()
}

func (l *leaders) read(_ string, _ int64, lines []byte) error {
	for line := range bytes.Lines(lines) {
		var p record.Plan
		if !isKind(line, p) && !isKind(line, record.Takeover{}) || json.Unmarshal(line, &p) != nil {
			continue
		}
		if p.Epoch > l.newest.Epoch || p.Epoch == l.newest.Epoch && p.T > l.newest.T {
			l.newest = p
		}
	}
	return nil
}

func isKind(line []byte, kind record.Line) bool {
	return bytes.HasPrefix(line, []byte(`{"ev":"`+kind.Ev()+`"`))
}
