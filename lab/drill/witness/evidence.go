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

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// Evidence is a drill's scenario, its tapes, and the records that they are held against.
type Evidence struct {
	scenario *scenario.Scenario
	tapes    map[int][]*entry // by viewer

	start     record.Start
	plans     []record.Plan
	grants    []record.Grants
	takeovers []record.Takeover
	slots     []record.Slot
	segments  []record.Segment

	acknowledged map[plan.ID]record.Plan // Check fills it in
}

// Load reads the folder of a drill.
func Load(dir string) (*Evidence, error) {
	s, err := scenario.Load(filepath.Join(dir, "scenario.json.gz"))
	if err != nil {
		return nil, err
	}
	v := &Evidence{scenario: s, tapes: map[int][]*entry{}}
	err = errors.Join(readAll(dir, "*.tape", v.readTape), readAll(dir, "*.jsonl", v.readRecords))
	if err == nil && len(v.tapes) == 0 {
		err = fmt.Errorf("no phone was taped in %s: run the drill with --witness", dir)
	}
	return v, err
}

func readAll(dir, pattern string, read func(io.Reader) error) error {
	names, _ := filepath.Glob(filepath.Join(dir, "records", pattern)) // fails only on a bad pattern
	for _, name := range names {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		if err := errors.Join(read(bufio.NewReader(file)), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (v *Evidence) readTape(r io.Reader) error {
	for decoder := gob.NewDecoder(r); ; {
		e := &entry{}
		if err := decoder.Decode(e); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		v.tapes[e.Viewer] = append(v.tapes[e.Viewer], e)
	}
}

func (v *Evidence) readRecords(r io.Reader) error {
	for decoder := json.NewDecoder(r); decoder.More(); {
		var line json.RawMessage
		var head struct{ Ev string }
		if err := decoder.Decode(&line); err != nil {
			return err
		}
		err := json.Unmarshal(line, &head)
		switch head.Ev {
		case "start":
			err = json.Unmarshal(line, &v.start)
		case "plan":
			err = add(&v.plans, line)
		case "grants":
			err = add(&v.grants, line)
		case "takeover":
			err = add(&v.takeovers, line)
		case "slot":
			err = add(&v.slots, line)
		case "segment":
			err = add(&v.segments, line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func add[T any](list *[]T, line []byte) error {
	*list = append(*list, *new(T))
	return json.Unmarshal(line, &(*list)[len(*list)-1])
}

// Check holds the tapes against every rule.
func (v *Evidence) Check() *Findings {
	v.acknowledged = map[plan.ID]record.Plan{}
	for _, p := range v.plans {
		v.acknowledged[plan.ID{Epoch: p.Epoch, Slot: p.Slot}] = p
	}
	slices.SortFunc(v.plans, func(a, b record.Plan) int { return cmp.Compare(a.T, b.T) })
	slices.SortFunc(v.slots, func(a, b record.Slot) int { return cmp.Compare(a.T, b.T) })
	for _, tape := range v.tapes {
		slices.SortStableFunc(tape, byTime)
		v.date(tape)
	}
	f := &Findings{zero: v.start.T, tested: map[string]int{}, breaches: map[string][]string{}}
	f.notef("%d phones were taped, under %d plans and %d leaders.", len(v.tapes), len(v.plans), len(v.takeovers))
	for _, check := range []func(*Findings){
		v.checkEpochs, v.checkGrants, v.checkBudgets, v.checkBytes, v.checkTakes, v.checkOrder, v.checkSeeks, v.checkPieces,
		v.checkTakeovers, v.checkWishes, v.checkDates, v.checkLinksWithoutPlans, v.checkWaits, v.checkRecords,
	} {
		check(f)
	}
	return f
}

func byTime(a, b *entry) int { return cmp.Compare(a.T, b.T) }

// date sets sentAfter, so that no rule has to allow for the network's delay. A link sends nothing before the greeting, nothing
// of a viewing before the phone first subscribed to it, no part before it is filmed, and everything in order.
// A tap's number will not do for the viewing's: the phone also begins viewings of its own on the wire.
func (v *Evidence) date(tape []*entry) {
	subscribed, bound := map[int]float64{}, map[plan.LinkID]float64{}
	for _, e := range tape {
		var after float64
		switch {
		case e.Subscription != nil:
			subscribed[e.Subscription.Viewing] = cmp.Or(subscribed[e.Subscription.Viewing], e.T)
		case e.Hello:
			after = e.T
		case e.Status != nil && e.Status.Viewing != 0:
			after = subscribed[e.Status.Viewing]
		case e.Piece != nil:
			after = subscribed[e.Piece.Viewing]
			if began, live := v.start.Filming[e.Piece.Part.Feed]; live {
				after = max(after, began+media.Position(0).Until(e.Piece.Part.position()).Seconds())
			}
		}
		bound[e.Link] = max(bound[e.Link], after)
		e.sentAfter = bound[e.Link]
	}
}

// all yields every entry, a phone at a time.
func (v *Evidence) all(yield func(*entry) bool) {
	for _, viewer := range slices.Sorted(maps.Keys(v.tapes)) {
		for _, e := range v.tapes[viewer] {
			if !yield(e) {
				return
			}
		}
	}
}

// struck tells whether a link was under a fault of this kind at some moment between two times.
func (v *Evidence) struck(link plan.LinkID, by scenario.Action, from, to float64) bool {
	return slices.ContainsFunc(v.scenario.FaultsOf(link), func(i int) bool {
		fault := v.scenario.Events[i]
		return fault.Do == by && fault.AtS <= to-v.start.T && from-v.start.T <= fault.EndS()
	})
}

// Findings is how often each rule was put to the test, and where it was broken.
type Findings struct {
	zero     float64
	tested   map[string]int
	breaches map[string][]string
	notes    []string
}

// require tests a rule at time t. The details are shown if it is broken.
func (f *Findings) require(rule string, held bool, t float64, details ...any) {
	f.tested[rule]++
	if !held {
		f.breaches[rule] = append(f.breaches[rule], fmt.Sprintf("at %.3f s: %s", t-f.zero, fmt.Sprintln(details...)))
	}
}

// String says whose entry it is, for the details of a breach.
func (e *entry) String() string {
	if e.Tap != nil || e.Handed != nil {
		return fmt.Sprintf("viewer %d:", e.Viewer)
	}
	return fmt.Sprintf("viewer %d, link %d:", e.Viewer, e.Link)
}

func (f *Findings) notef(format string, args ...any) {
	f.notes = append(f.notes, fmt.Sprintf(format, args...))
}

// Print lists the rules with their first few breaches. It returns an error if any rule was broken.
func (f *Findings) Print(w io.Writer) error {
	const shown = 5
	for _, rule := range slices.Sorted(maps.Keys(f.tested)) {
		breaches := f.breaches[rule]
		fmt.Fprintf(w, "%6d of %8d broke  %s\n", len(breaches), f.tested[rule], rule)
		for _, breach := range breaches[:min(shown, len(breaches))] {
			fmt.Fprint(w, "          ", breach)
		}
	}
	for _, note := range f.notes {
		fmt.Fprintln(w, note)
	}
	if len(f.breaches) > 0 {
		return fmt.Errorf("the tapes break %d of the rules", len(f.breaches))
	}
	return nil
}
