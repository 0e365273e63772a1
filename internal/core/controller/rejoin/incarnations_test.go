package rejoin

import (
	"math/bits"
	"strings"
	"testing"
	"time"
)

// a runs without its note, and tells some of the others. Those that it does not tell either run, cut off, or are down for as long as it
// calls. If it may take part, then no majority may afterwards go on with its old note, unless an operator was wrong about the absent.
func TestNoMajorityBelievesANoteThatWasLeftBehind(t *testing.T) {
	for _, all := range []string{"ab", "abc", "abcd", "abcde"} {
		names := strings.Split(all, "")
		some := func(set int, replica func(i int) Replica) (present []Replica) {
			for i := range names {
				if set>>i&1 == 1 {
					present = append(present, replica(i))
				}
			}
			return present
		}
		for told := 1; told < 1<<len(names); told += 2 {
			for _, waited := range []bool{false, true} {
				unseen := survey(all, Links{}, some(told, func(i int) Replica {
					return Replica{Name: names[i], Log: holding("", 9).Log, Overruled: true, FirstStart: i == 0, Incarnations: Incarnations{"a": 2}}
				})...)
				if waited {
					unseen.Telling = silentTime + 1
				}
				answers := bits.OnesCount(uint(told))
				tookPart, want := Decide(unseen).Action != Wait, 2*answers > len(names) && (waited || 2*(len(names)-answers+1) <= len(names))
				if tookPart != want {
					t.Errorf("%+v takes part: %v", unseen, tookPart)
				}
				for later := 1; tookPart && later < 1<<len(names)-1; later += 2 {
					s := survey(all, Links{}, some(later, func(i int) Replica {
						r, knows := kept(names[i], 9), i > 0 && told>>i&1 == 1
						r.Incarnations, r.LongStopped = Incarnations{"a": map[bool]uint64{false: 1, true: 2}[knows]}, waited && !knows
						return r
					})...)
					for _, r := range s.Present {
						if s.Self = r.Name; 2*(len(s.Present)-1) <= len(names) && Decide(s).Action != Wait {
							t.Errorf("after %+v, the old note counts in %+v", unseen, s)
						}
					}
				}
			}
		}
	}
}

// With no operator's word, one that does not answer may be running, however long that lasts.
func TestWhoNeedsToBeToldOfAnIncarnation(t *testing.T) {
	self := Replica{Name: "a", FirstStart: true, Incarnations: Incarnations{"a": 2}}
	led := func(name string, knows Incarnations) Replica {
		return Replica{Name: name, Led: true, Incarnations: knows}
	}
	for name, c := range map[string]struct {
		others []Replica
		want   Action
	}{
		"both were told":       {[]Replica{led("b", self.Incarnations), led("c", self.Incarnations)}, Follow},
		"one does not answer":  {[]Replica{led("b", self.Incarnations)}, Wait},
		"one knows an earlier": {[]Replica{led("b", self.Incarnations), led("c", Incarnations{"a": 1})}, Wait},
	} {
		s := survey("abc", Links{}, append([]Replica{self}, c.others...)...)
		if s.Telling = time.Hour; Decide(s).Action != c.want {
			t.Errorf("%s: %+v", name, Decide(s))
		}
	}
}

// If a and b took part, their old notes and e would be a majority in which nobody has heard of either.
func TestTwoNewIncarnationsDoNotVouchForEachOther(t *testing.T) {
	both := Incarnations{"a": 2, "b": 2}
	fresh := func(name string) Replica { return Replica{Name: name, FirstStart: true, Incarnations: both} }
	led := func(name string) Replica { return Replica{Name: name, Led: true, Incarnations: both} }
	for name, c := range map[string]struct {
		others []Replica
		want   Action
	}{
		"b is new too":         {[]Replica{fresh("b"), led("c"), led("d")}, Wait},
		"b has taken part":     {[]Replica{led("b"), led("c"), led("d")}, Follow},
		"e was told as well":   {[]Replica{fresh("b"), led("c"), led("d"), led("e")}, Follow},
		"all are new and hear": {[]Replica{fresh("b"), fresh("c"), fresh("d"), fresh("e")}, Resume},
	} {
		if d := Decide(survey("abcde", Links{}, append([]Replica{fresh("a")}, c.others...)...)); d.Action != c.want {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestAMajorityNeedsOneThatHasHadNoLongStop(t *testing.T) {
	for stopped, want := range []Action{Resume, Resume, Resume, Wait} {
		a, b := kept("a", 9), kept("b", 9)
		a.LongStopped, b.LongStopped = stopped&1 != 0, stopped&2 != 0
		if d := Decide(survey("abc", Links{}, a, b)); d.Action != want {
			t.Errorf("%+v and %+v decide %+v", a, b, d)
		}
	}
}
