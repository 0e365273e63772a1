package marks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func marked(s Set) (subjects []plan.ViewerID) {
	for _, m := range s.Standing() {
		subjects = append(subjects, m.Subject)
	}
	return slices.Compact(subjects)
}

// Copies fork and meet at random, on clocks that are up to a day wrong. The model has each mark that a copy has heard of, and whether it is undone.
func TestCopiesJoinInAnyOrderAndOnAnyClock(t *testing.T) {
	type known struct {
		Set
		model map[Change]bool
	}
	for seed := range uint64(40) {
		random, copies := rand.New(rand.NewPCG(seed, 0)), []known{{}}
		for step := range int64(150) {
			a, b := copies[len(copies)-1-random.IntN(min(len(copies), 8))], copies[random.IntN(len(copies))]
			next := known{model: map[Change]bool{}}
			if random.IntN(3) == 0 {
				next.Set = Union(a.Set, b.Set)
				if !next.Equal(Union(b.Set, a.Set)) || !Union(next.Set, b.Set).Equal(next.Set) || !next.Equal(a.Set) && next.Version <= a.Version {
					t.Fatalf("seed %d: the order matters, a second join changes it, or edges would not take it", seed)
				}
				for _, side := range []known{a, b} {
					for c, undone := range side.model {
						next.model[c] = next.model[c] || undone
					}
				}
			} else {
				c := Change{Subject: plan.ViewerID(random.IntN(4)), On: random.IntN(2) == 0, ID: 1 + step, Now: time.Unix(1_800_000_000+random.Int64N(86400), 0)}
				next.Set, next.model[c] = must(ParseRevocations(a.With(c).String())), !c.On
				for old, undone := range a.model {
					next.model[old] = undone || old.Subject == c.Subject
				}
			}
			for c, undone := range next.model {
				if slices.ContainsFunc(next.Standing(), func(m Mark) bool { return m.ID == c.ID }) == undone {
					t.Fatalf("seed %d: %+v must have undone=%v", seed, c, undone)
				}
			}
			copies = append(copies, next)
		}
	}
}

// Each is a version, a value and a date in ms, as some release before v0.6.0 stored a link's record.
func TestDrainsOfEarlierReleasesKeepTheirMeaning(t *testing.T) {
	drain := func(version, atMs int64) Set { return must(ParseDrain(LegacyDrained, version, atMs)) }
	undo := func(version, atMs int64) Set { return must(ParseDrain("", version, atMs)) }
	now := func(s Set, on bool) Set {
		return must(ParseDrain(s.With(Change{On: on, ID: 1, Now: time.Unix(1, 0)}).String(), 9, 0))
	}
	for name, c := range map[string]struct {
		a, b Set
		want bool
	}{
		"never written":                      {undo(0, 0), Set{}, false},
		"a drain":                            {drain(1, 0), Set{}, true},
		"an undo and an old copy":            {undo(2, 0), drain(1, 0), false},
		"a drain and an old copy":            {drain(3, 0), undo(2, 0), true},
		"a dated undo and an undated copy":   {undo(2, 5000), drain(1, 0), false},
		"a dated undo and a dated copy":      {undo(2, 5000), drain(1, 4000), false},
		"a later drain of another fork":      {undo(4, 5000), drain(1, 6000), true},
		"a tie":                              {undo(2, 0), drain(2, 0), true},
		"undone since, and its own copy":     {now(drain(3, 0), false), drain(3, 0), false},
		"undone since, and an older copy":    {now(drain(3, 7000), false), drain(1, 5000), false},
		"undone since, and a newer backup":   {now(drain(1, 0), false), drain(3, 0), true},
		"drained since, and any legacy undo": {now(Set{}, true), undo(99, 1<<42), true},
	} {
		if joined := Union(c.a, c.b); (len(marked(joined)) > 0) != c.want || !Union(joined, c.b).Equal(joined) || !Union(joined, c.a).Equal(joined) {
			t.Errorf("%s: they make %+v", name, joined)
		}
	}
}

func TestRevocationsOfEarlierReleasesKeepTheirMeaning(t *testing.T) {
	const (
		// Before v0.5.3 a list had no calls.
		first  = `{"version":1000,"list":[{"viewer":"1","at":1},{"viewer":"18446744073709551615","at":1}]}`
		second = `{"version":2000,"list":[{"viewer":"1","at":1},{"viewer":"2","at":2}]}`
		// It has since undone 1, and revoked 3.
		third = `{"version":4000,"list":[{"viewer":"2","at":2},{"viewer":"3","at":4}],"since":2000,
			"changes":[{"viewer":"1","version":3000},{"viewer":"3","version":4000}]}`
		// It has since undone 3 and forgotten that, and revoked 1 by a slow clock.
		fourth = `{"version":7000,"list":[{"viewer":"2","at":2},{"viewer":"1","at":1}],"since":6000,"undos_since":5000,"changes":[{"viewer":"1","version":7000}]}`
	)
	lists, want := []string{"", first, second, third, fourth}, []string{"[]", "[1 18446744073709551615]", "[1 2]", "[2 3]", "[1 2]"}
	for i, text := range lists {
		s := must(ParseRevocations(text))
		changed := must(ParseRevocations(s.With(Change{Subject: 2, ID: 1}).With(Change{Subject: 9, On: true, ID: 2}).String()))
		for _, older := range lists[:i+1] {
			old := must(ParseRevocations(older))
			if got := fmt.Sprint(marked(Union(s, old))); got != want[i] {
				t.Errorf("list %d beside %s has %s", i, older, got)
			}
			if got := marked(Union(changed, old)); slices.Contains(got, 2) || !slices.Contains(got, 9) {
				t.Errorf("list %d, changed since, beside %s has %v", i, older, got)
			}
		}
	}
}

func TestAMalformedSetIsAnError(t *testing.T) {
	for _, text := range []string{`{`, `{"marks":["+ 1 2 3"]}`, `{"marks":["? 1 2 3 4"]}`, `{"marks":["+ 1 2 3 !"]}`, `{"list":[{"viewer":"x"}]}`} {
		if _, err := ParseRevocations(text); err == nil {
			t.Errorf("%s is read", text)
		}
	}
}
