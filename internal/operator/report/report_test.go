package report

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func stadium(title string, links, periods int) audience.Report {
	row := audience.Row{Fans: 90_000, Peak: 40_000, Views: 1_000_000, Viewings: 1_200_000, Minutes: 2_100_000.5, MeanKbps: 2400, WaitP99S: 0.5}
	r := audience.Report{Venue: "Hall", Event: media.Event{Title: title, Started: time.Unix(1_900_000_000, 0)}, All: row, PeriodS: 15}
	row.Label = audience.Label{Name: "goal", Title: title, Kind: "replay"}
	r.Feeds, row.Label = []audience.Row{row}, audience.Label{}
	r.Links = slices.Repeat([]audience.Row{row}, links)
	for i := range periods {
		row.From = r.Event.Started.Add(time.Duration(i) * time.Minute)
		r.Periods = append(r.Periods, row)
	}
	return r
}

func render(t testing.TB, format string, r audience.Report) string {
	var out strings.Builder
	if err := Formats[format].Write(&out, r); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestATitleStaysText(t *testing.T) {
	const title = "=1+1, \"<script>\"\n\x1b[2J"
	r := stadium(title, 30, 3)
	if page := render(t, "html", r); strings.Contains(page, "<script") || strings.Count(page, "<polyline") != 5 || !strings.Contains(page, "2,100,000.5") {
		t.Errorf("the page is %s", page)
	}
	if text := render(t, "text", r); strings.Contains(text, "\x1b") || !strings.Contains(text, "and 18 more") {
		t.Errorf("the text is %q", text)
	}
	lines, err := csv.NewReader(strings.NewReader(render(t, "csv", r))).ReadAll()
	if err != nil || len(lines) != 36 || !slices.Equal(lines[2][:9], []string{"replay", "goal", "'" + title, "", "90000", "40000", "1000000", "1200000", "2100000.5"}) {
		t.Errorf("the CSV is %q, %v", lines, err)
	}
}

func TestEveryFormatTellsOfADoubtInAnEmptyReport(t *testing.T) {
	r := audience.New().Counts(time.Now())[0].Report()
	r.Doubts = []string{"c0 is alone"}
	for format := range Formats {
		if out := render(t, format, r); !strings.Contains(out, "c0 is alone") || strings.Contains(out, "NaN") {
			t.Errorf("as %s: %s", format, out)
		}
	}
}

func BenchmarkAStadium(b *testing.B) {
	r := stadium("Final", 2500, 1440)
	for format := range Formats {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(render(b, format, r))), "bytes")
			}
		})
	}
}
