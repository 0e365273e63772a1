package report

import (
	_ "embed"
	"html/template"
	"io"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/kestrel-fabric/kestrel/internal/chart"
	"github.com/kestrel-fabric/kestrel/internal/core/audience"
)

//go:embed page.tmpl
var source string

var page = template.Must(chart.Template().New("page").Funcs(template.FuncMap{"number": message.NewPrinter(language.English).Sprintf}).Parse(source))

// openLinks is how many of the worst links the page shows before the rest are unfolded.
const openLinks = 20

func writePage(w io.Writer, r audience.Report) error {
	worst := min(len(r.Links), openLinks)
	data := map[string]any{"Report": r, "Heading": heading(r), "Worst": r.Links[:worst], "Rest": r.Links[worst:]}
	if len(r.Periods) > 0 {
		data["Charts"] = []chart.Chart{
			overTime(r, "Fans watching", "", curve{"at most", func(p audience.Row) float64 { return float64(p.Peak) }}),
			overTime(r, "Views begun", "", curve{"a minute", func(p audience.Row) float64 { return float64(p.Views) * 60 / float64(r.PeriodS) }}),
			overTime(r, "Wait of a viewing", " s",
				curve{"slowest 1%", func(p audience.Row) float64 { return p.WaitP99S }}, curve{"median", func(p audience.Row) float64 { return p.WaitP50S }}),
			overTime(r, "Bitrate", " Mbit/s", curve{"mean", func(p audience.Row) float64 { return float64(p.MeanKbps) / 1000 }}),
		}
	}
	return page.Execute(w, data)
}

type curve struct {
	label string
	value func(audience.Row) float64
}

// overTime draws each period as a step, and those in which nobody watched as zero.
func overTime(r audience.Report, title, unit string, curves ...curve) chart.Chart {
	began, period := r.Periods[0].From.Local(), float64(r.PeriodS)
	seconds := r.Periods[len(r.Periods)-1].From.Sub(began).Seconds() + period
	x, layout := chart.Axis{Most: seconds, Step: seconds / 4}, "15:04"
	if seconds < 10*60 {
		layout = time.TimeOnly
	} else if seconds > 24*60*60 {
		layout = "2 Jan 15:04"
	}
	c := chart.Chart{Title: title, X: x.Ticks(func(s float64) string { return began.Add(time.Duration(s) * time.Second).Format(layout) })}
	lines := make([][]chart.Point, len(curves))
	for i, curve := range curves {
		c.Lines = append(c.Lines, chart.Line{Label: curve.label, Colour: []string{"#0b62b4", "#d9730d"}[i]})
		var until float64
		for _, p := range r.Periods {
			from, y := p.From.Sub(began).Seconds(), curve.value(p)
			if from > until {
				lines[i] = append(lines[i], chart.Point{X: until}, chart.Point{X: from})
			}
			until, lines[i] = from+period, append(lines[i], chart.Point{X: from, Y: y}, chart.Point{X: from + period, Y: y})
		}
	}
	c.Draw(x, unit, lines, chart.Highest(lines, 1))
	return c
}
