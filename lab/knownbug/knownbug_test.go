package knownbug

import (
	"os"
	"testing"
)

func TestOnlyAFailureIsExpected(t *testing.T) {
	for name, c := range map[string]struct {
		body     func(*testing.T)
		expected bool
	}{
		"fails":   {func(t *testing.T) { t.Fatal("the bug") }, true},
		"breaks":  {func(t *testing.T) { t.Fatal("no port is free") }, false},
		"crashes": {func(*testing.T) { panic("no bug") }, false},
		"passes":  {func(*testing.T) {}, false},
		"skips":   {func(t *testing.T) { t.Skip() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			surprised := false
			note := func(string, ...any) { surprised = true }
			if !expect(t, "X1", "the bug", note, note) {
				c.body(t)
			} else if surprised == c.expected {
				t.Errorf("surprised is %v", surprised)
			}
		})
	}
}

func TestAMarkDoesNothingWhenBugsAreToFail(t *testing.T) {
	t.Setenv(Unmarked, "1")
	if Fails(t, "X1", "the bug") || MayFail(t, "X1", "the bug") {
		t.Errorf("a mark took over, with %s=%s", Unmarked, os.Getenv(Unmarked))
	}
}
