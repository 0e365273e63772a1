// Package report draws a judged run, or two side by side, as one HTML file that needs nothing else, not even a script.
package report

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-fabric/kestrel/internal/chart"
	"github.com/kestrel-fabric/kestrel/lab/judge"
)

//go:embed *.tmpl
var files embed.FS

var templates = template.Must(chart.Template().Funcs(template.FuncMap{"figure": figure}).ParseFS(files, "*.tmpl"))

// Run is one of the runs on a page.
type Run struct {
	*judge.Verdict
	// Label tells it from the other run.
	Label string
}

// Label names a run by who chose the bitrates in it.
func Label(v *judge.Verdict) string {
	if v.Baseline != "" {
		return "nginx, " + v.Baseline
	}
	return "Kestrel"
}

// Write leaves report.html in a drill's folder.
func Write(dir string, v *judge.Verdict) error {
	return WritePage(filepath.Join(dir, "report.html"), Run{v, Label(v)})
}

// WritePage writes the whole report on one run or two. The faults and the optimum that it shows are the first run's.
func WritePage(path string, runs ...Run) error {
	names := map[string]bool{}
	var heatMaps []chart.Chart
	for _, run := range runs {
		for name := range run.Measures {
			names[name] = true
		}
		heatMaps = append(heatMaps, heatMap(run))
	}
	s := runs[0].Scenario()
	var faults []string
	for _, i := range s.Faults() {
		faults = append(faults, judge.DescribeFault(s.Events[i]))
	}
	return render(path, "page.tmpl", map[string]any{
		"Scenario": s, "Runs": runs, "Measures": slices.Sorted(maps.Keys(names)), "Meanings": meanings, "Faults": faults,
		"Waits": waits(runs), "Waiting": waiting(runs), "Bitrates": bitrates(runs), "HeatMaps": heatMaps,
	})
}

// WritePlot writes the waits and the bitrates as an SVG picture.
func WritePlot(path string, runs ...Run) error {
	return writePair(path, waits(runs), bitrates(runs))
}

func writePair(path string, left, right chart.Chart) error {
	return render(path, "plot.tmpl", map[string]chart.Chart{"Left": left, "Right": right})
}

func render(path, name string, data any) error {
	var out bytes.Buffer
	if err := templates.ExecuteTemplate(&out, name, data); err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

// figure is one of the run's measures, to three digits or as a whole number.
func figure(run Run, measure string) string {
	switch value, ok := run.Measures[measure]; {
	case !ok:
		return "–"
	case value >= 100:
		return strconv.Itoa(int(value))
	default:
		return fmt.Sprintf("%.3g", value)
	}
}

var meanings = map[string]string{
	"at_fair":              "share of steady segments at or above the fair rung",
	"covered_wait_p99_s":   "the slowest 1% of the viewings that the hall had room for",
	"delayed":              "1 if the links' delay, jitter and loss were applied",
	"epochs":               "leaderships",
	"fan_quality_p1":       "bitrate over fair bitrate, for the worst-served 1% of fans",
	"last_link_p99_ms":     "from the start of a solve until the last link has its grants, for the slowest 1% of plans",
	"link_cores":           "processor time of all the edges together",
	"located":              "the share of bytes that edges sent to phones whose link they knew",
	"cores_per_gbit":       "the same, for each Gbit/s played",
	"struck_wait_p99_s":    "the slowest 1% of the covered viewings that met the worst fault",
	"link_peak_mb":         "memory of the largest link",
	"link_write_kb":        "mean size of the links' writes to phones",
	"live_delay_p50_s":     "how far behind the camera the median segment began to play",
	"live_delay_p99_s":     "the same for the latest 1%",
	"long_stalls":          "stalls of over 1 s, of covered viewers; those within 2 s of picture add up",
	"long_stalls_steady":   "waits of over 1 s at steady moments",
	"long_starts":          "start-ups of over 2 s, of covered viewers",
	"mean_bitrate_kbps":    "geometric mean of what played",
	"mean_gbit_s":          "video delivered",
	"multipath":            "share of segments that came over two links or more",
	"phone_writes_per_s":   "a steady phone's writes to its sockets",
	"plan_gap_max_s":       "longest time between two plans, with a majority healthy",
	"quality":              "bitrate played over the offline optimum's; 1 is the bound",
	"reports_per_slot":     "reports taken in, for each viewer watching",
	"segments":             "segments played",
	"skipped_segments":     "live picture passed over or left unfinished, in segments",
	"solve_p99_ms":         "the slowest 1% of solves",
	"split_followed":       "share of bytes that came the way the grant said",
	"stall_max_s":          "the longest stall",
	"stall_share":          "share of viewing time spent in stalls",
	"start_p99_s":          "the slowest 1% of start-ups",
	"steady_share":         "share of segments asked for at a steady moment",
	"switches_per_min":     "a viewer's changes of rung, after a viewing's first 10 s",
	"two_under_needlessly": "steady segments two rungs or more under the fair one, though a higher one fitted in real bytes",
	"two_under_fair":       "steady segments two rungs or more under the fair one",
	"ungranted":            "share of steady segments asked for with no grant",
	"viewings":             "taps",
	"wait_p50_s":           "start-up plus stalls, of the middle viewing",
	"wait_p999_s":          "the slowest 0.1% of waits",
	"wait_p99_s":           "the slowest 1% of waits: the number that matters most",
	"waste":                "bytes dropped over bytes kept",
}
