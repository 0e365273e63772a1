package report

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"math"

	"github.com/kestrel-fabric/kestrel/internal/chart"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// linesFor gives each run a colour that the colour-blind can tell from the other's.
func linesFor(runs []Run) (lines []chart.Line) {
	for i, run := range runs {
		lines = append(lines, chart.Line{Label: run.Label, Colour: []string{"#0b62b4", "#d9730d"}[i%2]})
	}
	return lines
}

// waits spreads out the slow tail: each step to the right is ten times rarer.
func waits(runs []Run) chart.Chart {
	x := chart.Axis{Most: 3, Step: 1}
	c := chart.Chart{Title: "Wait of a viewing", Lines: linesFor(runs)}
	c.X = x.Ticks(func(nines float64) string { return []string{"all", "slowest 10%", "1%", "0.1%"}[int(nines)] })
	curves := make([][]chart.Point, len(runs))
	for i, run := range runs {
		waits := run.Waits()
		for step := 0.0; step <= 150 && len(waits) > 0; step++ {
			nines := step / 50
			curves[i] = append(curves[i], chart.Point{X: nines, Y: waits[int(float64(len(waits))*(1-math.Pow(10, -nines)))]})
		}
	}
	c.Draw(x, " s", curves, chart.Highest(curves, 1))
	return c
}

// overTime is an empty chart of the evening, with its faults marked.
func overTime(title string, s *scenario.Scenario) (chart.Chart, chart.Axis) {
	x := chart.AxisTo(s.DurationS, 6)
	c := chart.Chart{Title: title, X: x.Ticks(chart.In(" s"))}
	marked := map[[2]float64]bool{}
	for _, i := range s.Faults() {
		if e := s.Events[i]; !marked[[2]float64{e.AtS, e.ForS}] { // forty at once would paint the chart.Chart over
			marked[[2]float64{e.AtS, e.ForS}] = true
			c.Faults = append(c.Faults, markOf(e, x))
		}
	}
	return c, x
}

func markOf(e scenario.Event, x chart.Axis) chart.Mark {
	return chart.Mark{X: x.Percent(e.AtS), Width: x.Percent(min(e.EndS(), x.Most) - min(e.AtS, x.Most)), Height: 100, Label: judge.DescribeFault(e)}
}

func curveOf(run Run, value func(judge.Second) float64) (curve []chart.Point) {
	for i, second := range run.Timeline() {
		if second.OptimumKbps > 0 {
			curve = append(curve, chart.Point{X: float64(i) + 0.5, Y: value(second)})
		}
	}
	return curve
}

func waiting(runs []Run) chart.Chart {
	c, x := overTime("Viewers waiting", runs[0].Scenario())
	var curves [][]chart.Point
	for _, run := range runs {
		curves = append(curves, curveOf(run, func(s judge.Second) float64 { return s.Waiting }))
	}
	c.Lines = linesFor(runs)
	c.Draw(x, "", curves, chart.Highest(curves, 1))
	return c
}

func bitrates(runs []Run) chart.Chart {
	c, x := overTime("Mean bitrate", runs[0].Scenario())
	var curves [][]chart.Point
	for _, run := range runs {
		curves = append(curves, curveOf(run, func(s judge.Second) float64 { return s.PlayedKbps / 1000 }))
	}
	curves = append(curves, curveOf(runs[0], func(s judge.Second) float64 { return s.OptimumKbps / 1000 }))
	c.Lines = append(linesFor(runs), chart.Line{Label: "optimum", Colour: "#59636e", Dashed: true})
	// The first to arrive have the hall to themselves, and their rates would flatten the rest of the evening.
	c.Draw(x, " Mbit/s", curves, min(chart.Highest(curves, 1), 1.3*chart.Highest(curves, 0.85)))
	return c
}

// heatMap has a row for each link and a column for each second. It is an image, since a stadium has 100,000 cells.
func heatMap(run Run) chart.Chart {
	s, loads := run.Scenario(), run.LinkLoads()
	c, x := overTime(run.Label+": "+s.Links[0].ID+" down to "+s.Links[len(s.Links)-1].ID, s)
	c.Faults = nil
	for _, i := range s.Faults() {
		if link, ok := s.LinkID(s.Events[i].Node); ok {
			m := markOf(s.Events[i], x)
			m.Height = 100 / float64(len(s.Links))
			m.Y = float64(link) * m.Height
			c.Faults = append(c.Faults, m)
		}
	}
	shades := make(color.Palette, 64)
	for i := range shades {
		shades[i] = color.RGBA{R: uint8(245 - i*237/63), G: uint8(249 - i*185/63), B: uint8(253 - i*125/63), A: 255}
	}
	cells := image.NewPaletted(image.Rect(0, 0, len(loads[0]), len(loads)), shades)
	for link, seconds := range loads {
		for second, load := range seconds {
			cells.SetColorIndex(second, link, uint8(63*min(max(load, 0), 1)))
		}
	}
	var file bytes.Buffer
	if png.Encode(&file, cells) == nil {
		c.Image = template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(file.Bytes()))
	}
	return c
}
