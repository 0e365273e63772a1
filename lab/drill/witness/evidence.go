package witness

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Evidence is a drill's tapes, and the few of the nodes' records that they are held against.
type Evidence struct {
	scenario  *scenario.Scenario
	zero      float64
	phones    map[int][]entry // each in order of time
	plans     map[plan.ID]record.Plan
	whole     map[plan.ID]map[int]record.Grant // one plan in ten
	takeovers []record.Takeover
	slots     map[string][]record.Slot // by link, in order of time
}

// Load reads a drill's folder.
func Load(dir string) (*Evidence, error) {
	s, err := scenario.Load(filepath.Join(dir, "scenario.json.gz"))
	if err != nil {
		return nil, err
	}
	v := &Evidence{
		scenario: s, phones: map[int][]entry{}, plans: map[plan.ID]record.Plan{},
		whole: map[plan.ID]map[int]record.Grant{}, slots: map[string][]record.Slot{},
	}
	for pattern, read := range map[string]func(io.Reader) error{"*.tape": v.readTape, "*.jsonl": v.readRecords} {
		names, _ := filepath.Glob(filepath.Join(dir, "records", pattern))
		if len(names) == 0 {
			return nil, fmt.Errorf("%s has no records/%s", dir, pattern)
		}
		for _, name := range names {
			file, err := os.Open(name)
			if err != nil {
				return nil, err
			}
			if err := errors.Join(read(bufio.NewReader(file)), file.Close()); err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	for _, entries := range v.phones {
		slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.T, b.T) })
	}
	for _, slots := range v.slots {
		slices.SortFunc(slots, func(a, b record.Slot) int { return cmp.Compare(a.T, b.T) })
	}
	return v, nil
}

func (v *Evidence) readTape(r io.Reader) error {
	for decoder := gob.NewDecoder(r); ; {
		var e entry
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		v.phones[e.Viewer] = append(v.phones[e.Viewer], e)
	}
}

func (v *Evidence) readRecords(r io.Reader) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, 1<<28)
	for lines.Scan() {
		if err := v.readRecord(lines.Bytes()); err != nil {
			return err
		}
	}
	return lines.Err()
}

func (v *Evidence) readRecord(line []byte) error {
	var head struct {
		Ev string
		T  float64
		plan.ID
	}
	err := json.Unmarshal(line, &head)
	switch head.Ev {
	case "start":
		v.zero = head.T
	case "plan":
		v.plans[head.ID] = decode[record.Plan](line, &err)
	case "takeover":
		v.takeovers = append(v.takeovers, decode[record.Takeover](line, &err))
	case "slot":
		slot := decode[record.Slot](line, &err)
		v.slots[slot.Link] = append(v.slots[slot.Link], slot)
	case "grants":
		v.whole[head.ID] = map[int]record.Grant{}
		for _, g := range decode[record.Grants](line, &err).Grants {
			v.whole[head.ID][int(g.Viewer)] = g
		}
	}
	return err
}

func decode[T any](line []byte, err *error) (value T) {
	*err = json.Unmarshal(line, &value)
	return value
}

// Findings is how often each rule was put to the test, and how it was broken.
type Findings struct {
	zero     float64
	tested   map[string]int
	breaches map[string][]string
	figures  []string
}

// Check holds the tapes against every rule.
func (v *Evidence) Check() *Findings {
	f := &Findings{zero: v.zero, tested: map[string]int{}, breaches: map[string][]string{}}
	f.notef("%d phones were taped", len(v.phones))
	for _, check := range []func(*Findings){v.checkEpochs, v.checkGrants, v.checkBytes, v.checkTakeovers, v.checkExpiry, v.checkWaits} {
		check(f)
	}
	return f
}

// hold tests one rule at one entry. The details are shown only if it is broken.
func (f *Findings) hold(rule string, held bool, e *entry, details ...any) {
	if f.tested[rule]++; !held {
		text := fmt.Sprintf("at %.3f s, viewer %d, link %d: %v", e.T-f.zero, e.Viewer, e.Link, details)
		f.breaches[rule] = append(f.breaches[rule], text)
	}
}

func (f *Findings) notef(format string, args ...any) {
	f.figures = append(f.figures, fmt.Sprintf(format, args...))
}

// Print lists the findings, and fails if a rule was broken.
func (f *Findings) Print(w io.Writer) error {
	for _, rule := range slices.Sorted(maps.Keys(f.tested)) {
		breaches := f.breaches[rule]
		fmt.Fprintf(w, "%6d broken of %8d  %s\n", len(breaches), f.tested[rule], rule)
		for _, text := range breaches[:min(5, len(breaches))] {
			fmt.Fprintln(w, "         ", text)
		}
	}
	for _, figure := range f.figures {
		fmt.Fprintln(w, figure)
	}
	if len(f.breaches) > 0 {
		return fmt.Errorf("the tapes break %d rules", len(f.breaches))
	}
	return nil
}
