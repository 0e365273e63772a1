// Package report renders the report of the night: for a terminal, as CSV, as JSON, and as a page with plots (page.go).
package report

import (
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/kestrel-fabric/kestrel/internal/core/audience"
)

// Format is one way to write a report.
type Format struct {
	MediaType string
	Write     func(io.Writer, audience.Report) error
}

// Formats is by name.
var Formats = map[string]Format{
	"text": {"text/plain; charset=utf-8", writeText},
	"csv":  {"text/csv; charset=utf-8", writeCSV},
	"html": {"text/html; charset=utf-8", writePage},
	"json": {"application/json", func(w io.Writer, r audience.Report) error { return json.NewEncoder(w).Encode(r) }},
}

// shownRows is how many feeds, and how many links, a terminal is shown.
const shownRows = 12

func heading(r audience.Report) string {
	name, from := cmp.Or(r.Event.Title, fmt.Sprint("event ", r.Event.Number)), r.Event.Started
	if from.IsZero() && len(r.Periods) == 0 {
		return r.Venue
	} else if from.IsZero() {
		name, from = "before the first event", r.Periods[0].From
	}
	return fmt.Sprintf("%s: %s, from %s", r.Venue, name, from.Local().Format("2 Jan 2006 15:04 MST"))
}

func writeText(out io.Writer, r audience.Report) error {
	w, all := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0), r.All
	fmt.Fprintln(w, printable(heading(r)))
	for _, doubt := range r.Doubts {
		fmt.Fprintf(w, "WARNING: %s.\n", doubt)
	}
	if all.Viewings == 0 {
		fmt.Fprintln(w, "Nobody has watched.")
		return w.Flush()
	}
	fmt.Fprintf(w, "%d fans watched for %.1f minutes in %d views, at %d kbit/s on average.\n", all.Fans, all.Minutes, all.Views, all.MeanKbps)
	if all.Peak > 0 {
		fmt.Fprintf(w, "The peak was %d, at %s.\n", all.Peak, r.PeakAt.Local().Format(time.TimeOnly))
	}
	fmt.Fprintf(w, "Half of the viewings waited up to %.2f s, and the slowest 1%% %.2f s or more. Stalls add up to %.1f s.\n", all.WaitP50S, all.WaitP99S, all.StalledS)
	table := func(first, last string, rows []audience.Row, more func(audience.Row) string) {
		fmt.Fprintf(w, "\n%s\tPEAK\tVIEWS\tMINUTES\tKBIT/S\tSLOWEST 1%% (s)\tSTALLED (s)\t%s\n", first, last)
		for _, row := range rows[:min(len(rows), shownRows)] {
			fmt.Fprintf(w, "%s\t%d\t%d\t%.1f\t%d\t%.2f\t%.1f\t%s\n", row.Name, row.Peak, row.Views, row.Minutes, row.MeanKbps, row.WaitP99S, row.StalledS, more(row))
		}
		if len(rows) > shownRows {
			fmt.Fprintf(w, "and %d more, which the other formats have\n", len(rows)-shownRows)
		}
	}
	table("FEED", "FANS\tTITLE", r.Feeds, func(row audience.Row) string { return fmt.Sprintf("%d\t%s", row.Fans, printable(row.Title)) })
	table("LINK", "", r.Links, func(audience.Row) string { return "" })
	return w.Flush()
}

// printable keeps a title from breaking a table or steering the terminal.
func printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

func writeCSV(out io.Writer, r audience.Report) error {
	lines := [][]string{strings.Fields("of name title from fans peak views viewings minutes mean_kbps start_s stalled_s wait_p50_s wait_p95_s wait_p99_s wait_max_s")}
	add := func(of string, hasFans bool, rows ...audience.Row) {
		for _, row := range rows {
			var from, fans string
			if !row.From.IsZero() {
				from = row.From.Local().Format(time.RFC3339)
			}
			if hasFans {
				fans = fmt.Sprint(row.Fans)
			}
			line := []string{cmp.Or(row.Kind, of), noFormula(row.Name), noFormula(row.Title), from, fans}
			for _, figure := range []float64{
				float64(row.Peak), float64(row.Views), float64(row.Viewings), row.Minutes, float64(row.MeanKbps),
				row.StartS, row.StalledS, row.WaitP50S, row.WaitP95S, row.WaitP99S, row.WaitMaxS,
			} {
				line = append(line, strconv.FormatFloat(figure, 'f', -1, 64))
			}
			lines = append(lines, line)
		}
	}
	r.All.Name, r.All.Title, r.All.From = r.Venue, r.Event.Title, r.Event.Started
	add("event", true, r.All)
	add("feed", true, r.Feeds...)
	add("link", false, r.Links...)
	add("period", false, r.Periods...)
	for _, doubt := range r.Doubts {
		lines = append(lines, append([]string{"doubt", "", doubt}, make([]string, len(lines[0])-3)...))
	}
	return csv.NewWriter(out).WriteAll(lines)
}

// noFormula has a spreadsheet show text that it would otherwise run.
func noFormula(text string) string {
	if strings.IndexAny(strings.TrimSpace(text), "=+-@") == 0 {
		return "'" + text
	}
	return text
}
