package report

import (
	"encoding/xml"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

// blackout judges a rehearsal in which nothing played at all.
func blackout(t *testing.T, lines ...record.Line) (dir string, v *judge.Verdict) {
	t.Helper()
	dir = t.TempDir()
	s, err := evening.Make("rehearsal", evening.Options{Seats: 10})
	if err != nil {
		t.Fatal(err)
	}
	s.Name = "<script>"
	w, err := record.Create(filepath.Join(dir, "records"), "runner")
	for _, line := range append(lines, record.Start{}) {
		w.Write(line)
	}
	if err := errors.Join(err, w.Close(), s.Save(filepath.Join(dir, "scenario.json.gz"))); err != nil {
		t.Fatal(err)
	}
	run, err := judge.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return dir, run.Judge()
}

func read(t *testing.T, path string, written error) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestPageShowsWhatBrokeAndNeedsNothingElse(t *testing.T) {
	dir, v := blackout(t)
	page := read(t, filepath.Join(dir, "report.html"), Write(dir, v))
	for _, want := range []string{"BROKEN", "no steady wait is over 1 s", "kill leader from 20.0 s to 28.0 s", "data:image/png", "optimum"} {
		if !strings.Contains(page, want) {
			t.Errorf("the page lacks %q", want)
		}
	}
	for _, unwanted := range []string{"<script", "http:", "https:", "NaN", "Inf", "ZgotmplZ", "Every promise held"} {
		if strings.Contains(page, unwanted) {
			t.Errorf("the page has %q", unwanted)
		}
	}
	for name := range v.Measures {
		if meanings[name] == "" {
			t.Errorf("%s is not explained", name)
		}
	}
}

func TestTwoRunsShareAPageAndAPlot(t *testing.T) {
	dir, ours := blackout(t)
	_, theirs := blackout(t, record.Baseline{Players: "tuned"})
	runs, path := []Run{{ours, Label(ours)}, {theirs, Label(theirs)}}, filepath.Join(dir, "out")
	if page := read(t, path, WritePage(path, runs...)); strings.Count(page, "data:image/png") != 2 || !strings.Contains(page, "not made") {
		t.Error("the page lacks the second run")
	}
	plot := read(t, path, WritePlot(path, runs...))
	if strings.Count(plot, "<polyline") != 5 || !strings.Contains(plot, "nginx, tuned") {
		t.Errorf("the plot lacks a line:\n%s", plot)
	}
	for decoder := xml.NewDecoder(strings.NewReader(plot)); ; {
		if _, err := decoder.Token(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
	}
}
