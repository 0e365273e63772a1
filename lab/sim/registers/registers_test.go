// Package registers_test runs the real package register through random orders of messages, while machines are put back in time.
package registers_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/lab/sim/mutant"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	count = flag.Int("seeds", 300, "how many seeds to run")
	// mutants shows that the simulation can fail; no gain was measured. It is off because it runs again for each rule. Turn it on after
	// a change to a rule or to its check (journal/witnesses.md).
	mutants = flag.Bool("mutants", false, "also check that the simulation fails when a rule is taken out")

	errLost = errors.New("no answer")
)

const (
	// Writes to the first are compared and swapped. The others join by union.
	plainKey, setKey, drainKey = "plain", register.SetKeys + "items", register.DrainKeys + "1"
	// A run has so many steps, with at most so many calls under way.
	steps, mostCalls = 3000, 3
)

// world is the witnesses, the store, and the messages between them and the callers. Any message may come next, late or never.
type world struct {
	random    *rand.Rand
	key       string
	machines  register.Machines
	witnesses []register.Copies
	stored    register.Record
	pending   []func()
	late      []func() // messages that their senders have given up
	loss      float64
	down      int // a witness that answers nothing, or -1

	calls int
	// told is the value of each version that a caller has been told of, and newest is the highest of those.
	told   map[int64]string
	newest int64
	// confirmed is the items that a caller has been told are.
	confirmed []string
	broken    error
	tally
}

type tally struct{ writes, conflicts, unconfirmed, rollbacks int }

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) fail(format string, args ...any) {
	if w.broken == nil {
		w.broken = fmt.Errorf(format, args...)
	}
}

// deliver takes one of some messages at random.
func (w *world) deliver(messages *[]func()) {
	if len(*messages) > 0 {
		i := w.random.IntN(len(*messages))
		next := (*messages)[i]
		*messages = slices.Delete(*messages, i, i+1)
		next()
	}
}

// caller is one call, which runs as a coroutine.
type caller struct {
	*world
	suspend, resume func()
}

func (w *world) start(call func(register.Client)) {
	c := &caller{world: w}
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		c.suspend = func() { yield(struct{}{}) }
		call(register.Client{
			Store: c, Machines: func() register.Machines { return w.machines }, Ask: c.ask, Sign: func(string, register.Record) string { return "" },
		})
		w.calls--
	})
	c.resume = func() { next() }
	w.calls++
	c.resume()
}

func (c *caller) travel() (err error) {
	c.pending = append(c.pending, c.resume)
	if c.suspend(); c.chance(c.loss / 2) {
		return errLost
	}
	return nil
}

func (c *caller) Records(context.Context) (map[string]register.Record, error) {
	err := c.travel()
	records := map[string]register.Record{c.key: c.stored}
	return records, errors.Join(err, c.travel())
}

func (c *caller) Change(_ context.Context, _ string, next func(register.Record) register.Record) (register.Record, error) {
	if err := c.travel(); err != nil {
		return register.Record{}, err
	}
	c.stored = next(c.stored)
	stands := c.stored
	return stands, c.travel()
}

func (c *caller) ask(_ context.Context, message register.Offers) iter.Seq2[int, map[string]register.Held] {
	var from []int
	var answers []map[string]register.Held
	expected := 0
	for i := range c.witnesses {
		if i == c.down || c.chance(c.loss) {
			if len(message) > 0 {
				c.late = append(c.late, func() { c.witnesses[i].Take(message) })
			}
			continue
		}
		expected++
		c.pending = append(c.pending, func() {
			c.witnesses[i].Take(message)
			held := map[string]register.Held{}
			for key, kept := range c.witnesses[i] {
				held[key] = register.Held{Record: kept.Record, Digest: kept.Digest()}
			}
			from, answers = append(from, i), append(answers, held)
		})
	}
	return func(yield func(int, map[string]register.Held) bool) {
		for i := range expected {
			for len(answers) <= i {
				_ = c.travel()
			}
			if !yield(from[i], answers[i]) {
				return
			}
		}
	}
}

// tell holds a call's result against all that callers had been told when it began, and since.
func (w *world) tell(r register.Record, atLeast int64) {
	if r.Version < atLeast {
		w.fail("wrong answer: version %d, after a caller was told of version %d", r.Version, atLeast)
	}
	if value, known := w.told[r.Version]; known && value != r.Value {
		w.fail("wrong answer: version %d is both %q and %q", r.Version, value, r.Value)
	}
	w.told[r.Version], w.newest = r.Value, max(w.newest, r.Version)
}

// items is a set's, or one for each of a link's marks and one for each undo. They are sorted.
func (w *world) items(r register.Record) (items []string) {
	if w.key == setKey {
		return register.Items(r)
	}
	set, _ := register.Marks(w.key, r) // a malformed one lacks them all
	for _, m := range set.Marks {
		if items = append(items, fmt.Sprint("mark ", m.ID)); m.Undone {
			items = append(items, fmt.Sprint("the undo of ", m.ID))
		}
	}
	slices.Sort(items)
	return items
}

func (w *world) confirm(r register.Record) {
	w.confirmed = slices.Compact(slices.Sorted(slices.Values(append(w.items(r), w.confirmed...))))
}

// find holds a read of the set against the items that were confirmed before it began.
func (w *world) find(r register.Record, confirmed []string) {
	items := w.items(r)
	for _, item := range confirmed {
		if _, found := slices.BinarySearch(items, item); !found {
			w.fail("wrong answer: %s was confirmed, and version %d lacks it", item, r.Version)
		}
	}
}

func (w *world) read(c register.Client) {
	atLeast, confirmed := w.newest, w.confirmed
	if records, err := c.Read(context.Background()); err == nil && w.key == plainKey {
		w.tell(records[w.key], atLeast)
	} else if err == nil {
		w.find(records[w.key], confirmed)
	}
}

func (w *world) look(c register.Client) {
	atLeast, confirmed := w.newest, w.confirmed
	view, err := c.Look(context.Background())
	if err != nil || view.Doubt != nil {
		return
	} else if w.key == plainKey {
		w.tell(view.Records[w.key], atLeast)
	} else if w.find(view.Records[w.key], confirmed); !view.Unconfirmed[w.key] {
		w.confirm(view.Records[w.key])
	}
}

// write follows the newest version or, as a try that was long on its way, the one before.
func (w *world) write(c register.Client) {
	known, after, value := w.newest, w.newest, fmt.Sprint(w.random.Uint32())
	switch w.key {
	case setKey:
		w.add(c, value)
		return
	case drainKey:
		w.drain(c)
		return
	}
	if after > 0 && w.chance(w.loss) {
		after--
	}
	if err := c.Write(context.Background(), w.key, after, value); err == nil {
		w.writes++
		w.tell(register.Record{Version: after + 1, Value: value}, known+1)
	} else if errors.Is(err, register.ErrOvertaken) {
		w.conflicts++
	}
}

func (w *world) add(c register.Client, item string) {
	if err := c.Add(context.Background(), w.key, item); err == nil {
		w.writes, w.confirmed = w.writes+1, append(slices.Clip(w.confirmed), item)
	} else if errors.Is(err, register.ErrUnconfirmed) {
		w.unconfirmed++
	}
}

// drain is a drain or an undo, on any clock. One that is confirmed must have seen all that were before it began, or it would not end them.
func (w *world) drain(c register.Client) {
	change := marks.Change{On: w.chance(0.5), ID: 1 + w.random.Int64N(1<<60), Now: time.Unix(w.random.Int64N(1000), 0)}
	before, written := w.confirmed, register.Record{}
	err := c.Update(context.Background(), w.key, func(has register.Record) (string, error) {
		set, err := register.Marks(w.key, has)
		written.Value = set.With(change).String()
		return written.Value, err
	})
	if err == nil {
		w.writes++
		w.find(written, before)
		w.confirm(written)
	} else if errors.Is(err, register.ErrUnconfirmed) {
		w.unconfirmed++
	}
}

func (w *world) repair(c register.Client) { _ = c.Repair(context.Background()) }

// finish lets every call end.
func (w *world) finish() {
	for len(w.pending) > 0 {
		w.deliver(&w.pending)
	}
}

// play has snapshot note some state, and return a function that puts it back.
func play(seed uint64, key string, snapshot func(*world) (restore func())) (tally, error) {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), key: key, down: -1, told: map[int64]string{}}
	w.loss = []float64{0.05, 0.15, 0.3}[w.random.IntN(3)]
	for machine := range register.LeastMachines + w.random.IntN(5) {
		w.machines = append(w.machines, fmt.Sprint(machine))
	}
	if w.chance(0.25) { // the one that is put back has two names, or another has
		w.machines = append(w.machines, w.machines[w.random.IntN(2)])
	}
	for range w.machines {
		w.witnesses = append(w.witnesses, register.Copies{})
	}
	snapshots := []func(){snapshot(w)}
	for range steps {
		switch {
		case w.calls < mostCalls && w.chance(0.1):
			w.start([]func(register.Client){w.read, w.look, w.write, w.write, w.repair}[w.random.IntN(5)])
		case w.chance(0.01):
			snapshots = append(snapshots, snapshot(w))
		case w.chance(0.03):
			snapshots[w.random.IntN(len(snapshots))]()
			w.rollbacks++
		case w.chance(0.02):
			w.deliver(&w.late)
		default:
			w.deliver(&w.pending)
		}
	}
	w.finish()
	w.checkRecovery()
	return w.tally, w.broken
}

// checkRecovery wants one repair to reach every witness, and then a write taken with each one down in turn. From four machines up it is confirmed.
func (w *world) checkRecovery() {
	w.loss = 0
	w.start(w.repair)
	w.finish()
	for i, copies := range w.witnesses {
		if copies[w.key].Record != w.stored.Bare() {
			w.fail("no recovery: witness %d lacks version %d", i, w.stored.Version)
		}
	}
	ample := len(slices.Compact(slices.Sorted(slices.Values(w.machines)))) >= register.AmpleMachines
	for w.down = range w.witnesses {
		writes, stored := w.writes, w.stored
		w.start(w.read)
		w.finish()
		w.start(w.write)
		w.finish()
		if w.stored.Bare() == stored.Bare() || (w.writes > writes) != ample {
			w.fail("no recovery: without witness %d of %v a write is stored (%v) and confirmed (%v)", w.down, w.machines, w.stored.Bare() != stored.Bare(), w.writes > writes)
		}
	}
}

func run(t *testing.T, key string, snapshot func(*world) (restore func())) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, _ seeds.Story) (tally, error) { return play(seed, key, snapshot) },
		func(a, b tally) tally {
			return tally{a.writes + b.writes, a.conflicts + b.conflicts, a.unconfirmed + b.unconfirmed, a.rollbacks + b.rollbacks}
		})
	if *count >= 100 && (sum.writes < 15**count || sum.conflicts+sum.unconfirmed < *count) {
		t.Error("too little happened for the checks to mean much")
	}
}

// At worst the whole store goes back with the machine.
func TestOneMachineThatIsPutBackLosesNoRecord(t *testing.T) {
	run(t, setKey, snapshotOneMachine)
}

func TestOneMachineThatIsPutBackLosesNoDrainAndNoUndo(t *testing.T) {
	run(t, drainKey, snapshotOneMachine)
}

func snapshotOneMachine(w *world) (restore func()) {
	then, stored := map[int]register.Copies{}, w.stored
	for i, machine := range w.machines {
		if machine == w.machines[0] {
			then[i] = maps.Clone(w.witnesses[i])
		}
	}
	return func() {
		w.stored = stored
		for i, copies := range then {
			w.witnesses[i] = maps.Clone(copies)
		}
	}
}

func TestWhateverTheWitnessesForgetARecordIsAsSafeAsTheStore(t *testing.T) {
	run(t, plainKey, func(w *world) func() {
		var then []register.Copies
		for _, copies := range w.witnesses {
			then = append(then, maps.Clone(copies))
		}
		return func() {
			for i := range w.random.IntN(len(then) + 1) {
				w.witnesses[i] = maps.Clone(then[i])
			}
		}
	})
}

func TestEveryMutantIsCaught(t *testing.T) {
	if !*mutants {
		t.Skip("needs -mutants, as make simulate gives")
	}
	const folder = "../../../internal/core/register/"
	const rules, quorums, client = folder + "register.go", folder + "quorum.go", folder + "client.go"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"plain majorities", quorums, "(machines + overlap) / 2, (machines + overlap + 1) / 2", "(machines + 1) / 2, (machines + 2) / 2", "wrong answer"},
		{"a read of one machine fewer", quorums, "len(with) >= forRead", "len(with) >= forRead-1", "wrong answer"},
		{"a write to a read quorum", quorums, "len(without) >= forWrite", "len(without) >= min(forRead, forWrite)", "wrong answer"},
		{"a write to one of a machine's witnesses", quorums, "len(machines)-len(without) >=", "len(with) >=", "no recovery: without witness"},
		{"a witness takes any offer", rules, "!kept ||", "!kept || true ||", "wrong answer"},
		{"a read believes the store", client, "held.Record) != had) {", "held.Record) != had) && false {", "wrong answer"},
		{"a look confirms what it has not spread", client, "view.Unconfirmed[key] = true", "view.Unconfirmed[key] = false", "wrong answer"},
		{"no repair", client, "maps.Clone(k.stored), everyone)", "nil, everyone)", "no recovery"},
	} {
		t.Run(m.name, func(t *testing.T) { mutant.MustFail(t, m.file, m.rule, m.without, m.breach, "Record", 5000) })
	}
}
