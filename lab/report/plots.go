package report

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/color"
	"image/png"
	"math"

	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// linesFor gives each run a colour that the colour-blind can tell from the other's.
func linesFor(runs []Run) (lines []line) {
	for i, run := range runs {
		lines = append(lines, line{Label: run.Label, Colour: []string{"#0b62b4", "#d9730d"}[i%2]})
	}
	return lines
}

// waits spreads out the slow tail: each step to the right is ten times rarer.
func waits(runs []Run) chart {
	x := axis{most: 3, step: 1}
	c := chart{Title: "Wait of a viewing", Lines: linesFor(runs)}
	c.X = x.ticks(func(nines float64) string { return []string{"all", "slowest 10%", "1%", "0.1%"}[int(nines)] })
	curves := make([][]point, len(runs))
	for i, run := range runs {
		waits := run.Waits()
		for step := 0.0; step <= 150 && len(waits) > 0; step++ {
			nines := step / 50
			curves[i] = append(curves[i], point{nines, waits[int(float64(len(waits))*(1-math.Pow(10, -nines)))]})
		}
	}
	c.draw(x, " s", curves, highest(curves, 1))
	return c
}

// overTime is an empty chart of the evening, with its faults marked.
func overTime(title string, s *scenario.Scenario) (chart, axis) {
	x := axisTo(s.DurationS, 6)
	c := chart{Title: title, X: x.ticks(in(" s"))}
	marked := map[[2]float64]bool{}
	for _, i := range s.Faults() {
		if e := s.Events[i]; !marked[[2]float64{e.AtS, e.ForS}] { // forty at once would paint the chart over
			marked[[2]float64{e.AtS, e.ForS}] = true
			c.Faults = append(c.Faults, markOf(e, x))
		}
	}
	return c, x
}

func markOf(e scenario.Event, x axis) mark {
	return mark{X: x.percent(e.AtS), Width: x.percent(min(e.EndS(), x.most) - min(e.AtS, x.most)), Height: 100, Label: judge.DescribeFault(e)}
}

func curveOf(run Run, value func(judge.Second) float64) (curve []point) {
	for i, second := range run.Timeline() {
		if second.OptimumKbps > 0 {
			curve = append(curve, point{float64(i) + 0.5, value(second)})
		}
	}
	return curve
}

func waiting(runs []Run) chart {
	c, x := overTime("Viewers waiting", runs[0].Scenario())
	var curves [][]point
	for _, run := range runs {
		curves = append(curves, curveOf(run, func(s judge.Second) float64 { return s.Waiting }))
	}
	c.Lines = linesFor(runs)
	c.draw(x, "", curves, highest(curves, 1))
	return c
}

func bitrates(runs []Run) chart {
	c, x := overTime("Mean bitrate", runs[0].Scenario())
	var curves [][]point
	for _, run := range runs {
		curves = append(curves, curveOf(run, func(s judge.Second) float64 { return s.PlayedKbps / 1000 }))
	}
	curves = append(curves, curveOf(runs[0], func(s judge.Second) float64 { return s.OptimumKbps / 1000 }))
	c.Lines = append(linesFor(runs), line{Label: "optimum", Colour: "#59636e", Dashed: true})
	// The first to arrive have the hall to themselves, and their rates would flatten the rest of the evening.
	c.draw(x, " Mbit/s", curves, min(highest(curves, 1), 1.3*highest(curves, 0.85)))
	return c
}

// heatMap has a row for each link and a column for each second. It is an image, since a stadium has 100,000 cells.
func heatMap(run Run) chart {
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
