package relay

import (
	"slices"
	"testing"
)

func TestBugTwoProcessesOfOneNodeKeepAConnectionEach(t *testing.T) {
	for name, c := range map[string]struct {
		twins     bool
		processes []string
		ended     []int
	}{
		"two processes":           {true, []string{"a", "b"}, nil},
		"each dials again":        {true, []string{"a", "b", "a", "a", "b"}, []int{0, 2, 1}},
		"a third":                 {true, []string{"a", "b", "c"}, []int{0}},
		"an earlier release":      {true, []string{"", ""}, []int{0}},
		"a server that takes one": {false, []string{"a", "b"}, []int{0}},
	} {
		var all callers
		var ended []int
		for i, process := range c.processes {
			all.admit(&Conn{end: func() { ended = append(ended, i) }}, process, c.twins)
		}
		if !slices.Equal(ended, c.ended) {
			t.Errorf("%s: connections %v are ended, want %v", name, ended, c.ended)
		}
	}
}
