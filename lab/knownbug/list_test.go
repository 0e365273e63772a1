package knownbug

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// mark is a mark in Go or in TypeScript. Its id must be spelt out.
	mark = regexp.MustCompile(`(?:knownbug\.(?:Fails|MayFail)\([^,]+,|knownBug\()\s*(?:"([^"]+)")?`)
	// An item of the known issues opens, in bold, with the ids of its bugs: "- **H2, F-B.** What happens."
	item = regexp.MustCompile(`(?m)^- \*\*([^*]+)\*\*`)
	id   = regexp.MustCompile(`\b(?:[DHSWX]\d+|T\d+-\d+|F-[A-Z0-9]+|N-[a-z]+-\d+)\b`)
)

func TestEveryOpenBugHasAMarkedTestAndAKnownIssue(t *testing.T) {
	tree := os.DirFS("../..")
	page, err := fs.ReadFile(tree, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed []string
	for _, opening := range item.FindAllStringSubmatch(string(page), -1) {
		ids := id.FindAllString(opening[1], -1)
		if listed = append(listed, ids...); len(ids) == 0 {
			t.Errorf("the known issue %q has no id", opening[1])
		}
	}

	marked := marks(t, tree)
	for bug, file := range marked {
		if !slices.Contains(listed, bug) {
			t.Errorf("%s has a mark for the bug %q, which is not among the known issues", file, bug)
		}
	}
	for _, bug := range listed {
		if marked[bug] == "" {
			t.Errorf("the known issues have %s, for which no test is marked", bug)
		}
	}
}

// marks gives, for each id, one file that has a mark for it.
func marks(t *testing.T, tree fs.FS) map[string]string {
	marked := map[string]string{}
	err := fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "runs", "knownbug"}, path.Base(file)):
			return fs.SkipDir
		case !strings.HasSuffix(file, "_test.go") && !strings.HasSuffix(file, ".test.ts"):
			return nil
		}
		text, err := fs.ReadFile(tree, file)
		for _, found := range mark.FindAllStringSubmatch(string(text), -1) {
			marked[found[1]] = file
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return marked
}
