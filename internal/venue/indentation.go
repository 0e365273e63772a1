package venue

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"go.yaml.in/yaml/v3"
)

// misindented finds a line that makes the file readable if it is moved by a space or two. The parser names the start of the
// block instead. It stumbles at the line itself or, if that opens a block, at a later one.
func misindented(text []byte) (cause error) {
	const suspects = 32
	lines := strings.SplitAfter(string(text), "\n")
	parses := func(lines []string) bool {
		text := []byte(strings.Join(lines, ""))
		return yaml.Unmarshal(text, &yaml.Node{}) == nil && isOneDocument(text)
	}
	stumbles := sort.Search(len(lines), func(i int) bool { return !parses(lines[:i+1]) })
	for i, tried := stumbles, 0; i >= 0 && i < len(lines) && tried < suspects; i-- {
		words := strings.TrimLeft(lines[i], " ")
		if strings.TrimSpace(words) == "" || words[0] == '#' {
			continue
		}
		tried++
		has, mended := len(lines[i])-len(words), slices.Clone(lines)
		for _, want := range []int{has - 1, has + 1, has - 2, has + 2} {
			if mended[i] = strings.Repeat(" ", max(want, 0)) + words; want < 0 || !parses(mended) {
				continue
			}
			if _, r, _ := read([]byte(strings.Join(mended, ""))); len(r.mistakes) > 0 {
				continue
			}
			if cause = fmt.Errorf("line %d is indented by %d, want %d spaces", i+1, has, want); want%2 == 0 { // else a neighbour may be the one that is off
				return cause
			}
		}
	}
	return cause
}
