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
	key = "drain/1"
	// A run has so many steps, with at most so many calls under way.
	steps, mostCalls = 3000, 3
)

// world is the witnesses, the store, and the messages between them and the callers. Any message may come next, late or never.
type world struct {
	random    *rand.Rand
	witnesses []register.Votes
	stored    register.Record
	pending   []func()
	late      []func() // messages that their senders have given up
	loss      float64
	down      int // a witness that answers nothing, or -1

	calls int
	// told is the value of each version that a caller has been told of, and newest is the highest of those.
	told   map[int64]string
	newest int64
	broken error
	tally
}

type tally struct{ writes, conflicts, rollbacks int }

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
			Store: c, Witnesses: len(w.witnesses), Ask: c.ask, FirstRound: int64(w.writes*4 + w.random.IntN(8)),
			Sign: func(string, register.Proposal) string { return "" },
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
	records := map[string]register.Record{key: c.stored}
	return records, errors.Join(err, c.travel())
}

func (c *caller) Advance(_ context.Context, _ string, r register.Record) (register.Record, error) {
	if err := c.travel(); err != nil {
		return register.Record{}, err
	}
	if c.stored.Version < r.Version {
		c.stored = r
	}
	stands := c.stored
	return stands, c.travel()
}

func (c *caller) ask(_ context.Context, message register.Votes) iter.Seq[register.Votes] {
	var answers []register.Votes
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
			answers = append(answers, maps.Clone(c.witnesses[i]))
		})
	}
	return func(yield func(register.Votes) bool) {
		for i := range expected {
			for len(answers) <= i {
				_ = c.travel()
			}
			if !yield(answers[i]) {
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

func (w *world) read(c register.Client) {
	atLeast := w.newest
	if records, err := c.Read(context.Background()); err == nil {
		w.tell(records[key], atLeast)
	}
}

// write follows the newest version or, as a try that was long on its way, the one before.
func (w *world) write(c register.Client) {
	known, after, value := w.newest, w.newest, fmt.Sprint(w.random.Uint32())
	if after > 0 && w.chance(w.loss) {
		after--
	}
	if err := c.Write(context.Background(), key, after, value); err == nil {
		w.writes++
		w.tell(register.Record{Version: after + 1, Value: value}, known+1)
	} else if errors.Is(err, register.ErrOvertaken) {
		w.conflicts++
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
func play(seed uint64, snapshot func(*world) (restore func())) (tally, error) {
	w := &world{random: rand.New(rand.NewPCG(seed, 1)), down: -1, told: map[int64]string{}}
	w.loss = []float64{0.05, 0.15, 0.3}[w.random.IntN(3)]
	for range register.LeastWitnesses + w.random.IntN(4) {
		w.witnesses = append(w.witnesses, register.Votes{})
	}
	snapshots := []func(){snapshot(w)}
	for range steps {
		switch {
		case w.calls < mostCalls && w.chance(0.1):
			w.start([]func(register.Client){w.read, w.read, w.write, w.write, w.repair}[w.random.IntN(5)])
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

// checkRecovery wants one repair to reach every witness, and then a write taken with each one down in turn.
func (w *world) checkRecovery() {
	w.loss = 0
	w.start(w.repair)
	w.finish()
	for i, votes := range w.witnesses {
		if votes[key].Accepted.Version < w.newest {
			w.fail("no recovery: witness %d lacks version %d", i, w.newest)
		}
	}
	for w.down = range w.witnesses {
		before := w.writes
		for range 2 { // the first may meet a try that was given up, and end that one instead
			w.start(w.read)
			w.finish()
			w.start(w.write)
			w.finish()
		}
		if w.writes == before {
			w.fail("no recovery: no write is taken without witness %d", w.down)
		}
	}
}

func run(t *testing.T, snapshot func(*world) (restore func())) {
	sum := seeds.Run(t, *first, *count, func(seed uint64, _ seeds.Story) (tally, error) { return play(seed, snapshot) },
		func(a, b tally) tally {
			return tally{a.writes + b.writes, a.conflicts + b.conflicts, a.rollbacks + b.rollbacks}
		})
	if *count >= 100 && (sum.writes < 15**count || sum.conflicts < *count) {
		t.Error("too little happened for the checks to mean much")
	}
}

// At worst the whole store goes back with the machine.
func TestOneMachineThatIsPutBackLosesNoRecord(t *testing.T) {
	run(t, func(w *world) func() {
		votes, stored := maps.Clone(w.witnesses[0]), w.stored
		return func() { w.witnesses[0], w.stored = maps.Clone(votes), stored }
	})
}

func TestWhateverTheWitnessesForgetARecordIsAsSafeAsTheStore(t *testing.T) {
	run(t, func(w *world) func() {
		var then []register.Votes
		for _, votes := range w.witnesses {
			then = append(then, maps.Clone(votes))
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
	const rules, client = "../../../internal/core/register/register.go", "../../../internal/core/register/client.go"
	for _, m := range []struct{ name, file, rule, without, breach string }{
		{"plain majorities", rules, "overlap = 2", "overlap = 1", "wrong answer"},
		{"a read of one witness fewer", client, "answered == quorum", "answered == quorum-1", "wrong answer"},
		{"a write to a read quorum", client, "_, lacking := Quorums", "lacking, _ := Quorums", "wrong answer"},
		{"a promise is not kept", rules, "higher(vote.Promised, asked.Promised)", "asked.Promised", "wrong answer"},
		{"a rival of the same version is overwritten", client, "rival.Version >= p.Version", "rival.Version > p.Version", "wrong answer"},
		{"a read believes the store", client, "newest.Version <= records[key].Version", "newest.Version >= 0", "wrong answer"},
		{"a read does not write back", client, "; !accepted {", "; !accepted && false {", "wrong answer"},
		{"the witnesses win a tie", client, "stands.Bare() == next", "stands.Bare() == next || chosen.Bare() == next", "wrong answer"},
		{"no repair", client, "len(resend) > 0", "false", "no recovery"},
	} {
		t.Run(m.name, func(t *testing.T) { mutant.MustFail(t, m.file, m.rule, m.without, m.breach, "Record", 5000) })
	}
}
