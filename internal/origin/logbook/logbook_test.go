package logbook

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

type entry struct {
	N    int
	Text string
}

func add(t *testing.T, b *Book, numbers ...int) {
	t.Helper()
	var lines []json.RawMessage
	for _, n := range numbers {
		lines = append(lines, fmt.Appendf(nil, `{"N":%d,"Text":%q}`, n, strings.Repeat("x", 400_000)))
	}
	if err := b.Add(lines...); err != nil {
		t.Fatal(err)
	}
}

func want(t *testing.T, b *Book, bytes int64, numbers ...int) {
	t.Helper()
	all, err := Newest[entry](b, bytes)
	var got []int
	for _, e := range all {
		got = append(got, e.N)
	}
	if err != nil || !slices.Equal(got, numbers) {
		t.Errorf("it has %v, want %v: %v", got, numbers, err)
	}
}

func take(t *testing.T, to, from *Book, c Cursor) Cursor {
	t.Helper()
	for {
		page, err := from.After(c)
		if err == nil {
			err = to.Add(page.Lines...)
		}
		if err != nil {
			t.Fatal(err)
		} else if page.Cursor == c {
			return c
		}
		c = page.Cursor
	}
}

func TestCopiesEndWithEachLineOnce(t *testing.T) {
	const all = 1 << 30
	a, b := New(filepath.Join(t.TempDir(), "a")), New(filepath.Join(t.TempDir(), "b"))
	add(t, a, 1, 2, 3, 4, 5)
	add(t, b, 2, 6)
	cursor := take(t, b, a, Cursor{})
	take(t, a, b, Cursor{})
	want(t, a, all, 1, 2, 3, 4, 5, 6)
	want(t, b, all, 2, 6, 1, 3, 4, 5)
	want(t, b, 1_000_000, 4, 5)

	if err := os.WriteFile(a.path, []byte("\n"+`{"N":9,"Te`), 0o600); err != nil {
		t.Fatal(err)
	}
	a, b = New(a.path), New(b.path)
	add(t, a, 7, 1)
	take(t, b, a, cursor)
	want(t, b, all, 2, 6, 1, 3, 4, 5, 7)
}
