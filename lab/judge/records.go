package judge

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Run is a scenario and all that was written down while it played. Each list is in order of time, and times count from
// the scenario's time 0.
type Run struct {
	Scenario *scenario.Scenario

	hostilePercent float64 // of the viewers, who are not judged

	starts    []record.Start
	baselines []record.Baseline
	faults    []record.Fault
	acts      []record.Acted
	wires     []record.Wire
	usage     []record.Usage
	writes    []record.Writes
	published []record.Published
	parts     []record.Part
	takeovers []record.Takeover
	plans     []record.Plan
	grants    []record.Grants
	slots     []record.Slot
	accepted  []record.Accepted
	segments  []record.Segment // by viewing, then by the time of playing
}

// Load reads a drill's folder: scenario.json.gz and records/.
func Load(dir string) (*Run, error) {
	s, err := scenario.Load(filepath.Join(dir, "scenario.json.gz"))
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(filepath.Join(dir, "records"))
	if err != nil {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !strings.Contains(e.Name(), ".jsonl") })
	files, errs := make([]Run, len(entries)), make([]error, len(entries))
	inParallel(len(entries), func(i int) {
		path := filepath.Join(dir, "records", entries[i].Name())
		if err := files[i].readFile(path); err != nil {
			errs[i] = fmt.Errorf("%s: %w", path, err)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return join(s, files)
}

func inParallel(n int, do func(i int)) {
	next := make(chan int)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := range next {
				do(i)
			}
		})
	}
	for i := range n {
		next <- i
	}
	close(next)
	workers.Wait()
}

func (r *Run) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if !strings.HasSuffix(path, ".gz") {
		return r.read(file)
	}
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return unlessCutShort(err)
	}
	return r.read(unpacked)
}

// unlessCutShort forgives the end of a file wherever it comes, since a kill can land in the middle of a write.
func unlessCutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

func (r *Run) read(from io.Reader) error {
	lines := bufio.NewReaderSize(from, 1<<16)
	for number := 1; ; number++ {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return unlessCutShort(err)
		}
		if err := r.add(line); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
}

// kindOf spares the lines that our own writer made from being decoded twice.
func kindOf(line []byte) (string, error) {
	if rest, ours := bytes.CutPrefix(line, []byte(`{"ev":"`)); ours {
		kind, _, _ := bytes.Cut(rest, []byte(`"`))
		return string(kind), nil
	}
	var head struct{ Ev string }
	err := json.Unmarshal(line, &head)
	return head.Ev, err
}

func (r *Run) add(line []byte) error {
	kind, err := kindOf(line)
	switch kind {
	case "start":
		return appendLine(&r.starts, line)
	case "baseline":
		return appendLine(&r.baselines, line)
	case "fault":
		return appendLine(&r.faults, line)
	case "acted":
		return appendLine(&r.acts, line)
	case "wire":
		return appendLine(&r.wires, line)
	case "usage":
		return appendLine(&r.usage, line)
	case "writes":
		return appendLine(&r.writes, line)
	case "published":
		return appendLine(&r.published, line)
	case "part":
		return appendLine(&r.parts, line)
	case "takeover":
		return appendLine(&r.takeovers, line)
	case "plan":
		return appendLine(&r.plans, line)
	case "grants":
		return appendLine(&r.grants, line)
	case "slot":
		return appendLine(&r.slots, line)
	case "accepted":
		return appendLine(&r.accepted, line)
	case "segment":
		return appendLine(&r.segments, line)
	}
	return err
}

func appendLine[L record.Line](list *[]L, line []byte) error {
	*list = append(*list, *new(L))
	return json.Unmarshal(line, &(*list)[len(*list)-1])
}

// join merges what the files held into one run.
func join(s *scenario.Scenario, files []Run) (*Run, error) {
	r := &Run{Scenario: s}
	for _, f := range files {
		r.starts = append(r.starts, f.starts...)
		r.baselines = append(r.baselines, f.baselines...)
		r.faults = append(r.faults, f.faults...)
		r.acts = append(r.acts, f.acts...)
		r.wires = append(r.wires, f.wires...)
		r.usage = append(r.usage, f.usage...)
		r.writes = append(r.writes, f.writes...)
		r.published = append(r.published, f.published...)
		r.parts = append(r.parts, f.parts...)
		r.takeovers = append(r.takeovers, f.takeovers...)
		r.plans = append(r.plans, f.plans...)
		r.grants = append(r.grants, f.grants...)
		r.slots = append(r.slots, f.slots...)
		r.accepted = append(r.accepted, f.accepted...)
		r.segments = append(r.segments, f.segments...)
	}
	if len(r.starts) != 1 {
		return nil, fmt.Errorf("a run has one start record, and this has %d", len(r.starts))
	}
	zero := r.starts[0].T
	r.hostilePercent = r.starts[0].HostilePercent
	for feed := range r.starts[0].Filming {
		r.starts[0].Filming[feed] -= zero
	}
	order(r.faults, zero, func(l *record.Fault) *float64 { return &l.T })
	order(r.acts, zero, func(l *record.Acted) *float64 { return &l.T })
	order(r.wires, zero, func(l *record.Wire) *float64 { return &l.T })
	order(r.usage, zero, func(l *record.Usage) *float64 { return &l.T })
	order(r.published, zero, func(l *record.Published) *float64 { return &l.T })
	order(r.parts, zero, func(l *record.Part) *float64 { return &l.T })
	order(r.takeovers, zero, func(l *record.Takeover) *float64 { return &l.T })
	order(r.plans, zero, func(l *record.Plan) *float64 { return &l.T })
	order(r.slots, zero, func(l *record.Slot) *float64 { return &l.T })
	for i := range r.segments {
		g := &r.segments[i]
		g.Requested, g.Done, g.Played = g.Requested-zero, g.Done-zero, g.Played-zero
	}
	slices.SortFunc(r.segments, func(a, b record.Segment) int {
		return cmp.Or(cmp.Compare(a.Watch, b.Watch), cmp.Compare((*segment)(&a).playedAt(0), (*segment)(&b).playedAt(0)))
	})
	return r, nil
}

// order makes the lines' times count from zero, and sorts by them.
func order[L any](lines []L, zero float64, timeOf func(*L) *float64) {
	for i := range lines {
		*timeOf(&lines[i]) -= zero
	}
	slices.SortStableFunc(lines, func(a, b L) int { return cmp.Compare(*timeOf(&a), *timeOf(&b)) })
}
