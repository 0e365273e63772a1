// Package chart draws line charts as SVG, for pages that need nothing else, not even a script.
package chart

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"
)

//go:embed chart.tmpl
var source string

// Template is a new set that has the template "chart", which draws a Chart.
func Template() *template.Template { return template.Must(template.New("").Parse(source)) }

// Chart is ready to draw. Every position is in percent of the plotted area, from its top left, so that a chart can take
// any width while its text keeps its size.
type Chart struct {
	Title  string
	X, Y   []Tick
	Lines  []Line
	Faults []Mark
	Image  template.URL // fills the plotted area
}

type Tick struct {
	At     float64
	Label  string
	Anchor string
}

type Line struct {
	Label, Colour string
	Dashed        bool
	Points        string
}

// Mark is a rectangle that shows a fault.
type Mark struct {
	X, Y, Width, Height float64
	Label               string
}

type Point struct{ X, Y float64 }

// Axis runs from 0.
type Axis struct{ Most, Step float64 }

// AxisTo has at most about n steps of a round size, and ends at most.
func AxisTo(most, n float64) Axis {
	if most <= 0 {
		return Axis{1, 1}
	}
	step := math.Pow(10, math.Floor(math.Log10(most/n)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > n {
			step *= factor
		}
	}
	return Axis{most, step}
}

// Highest is the value that a share of the points are at or under.
func Highest(curves [][]Point, share float64) float64 {
	points := slices.Concat(curves...)
	if len(points) == 0 {
		return 0
	}
	slices.SortFunc(points, func(a, b Point) int { return cmp.Compare(a.Y, b.Y) })
	return points[int(share*float64(len(points)-1))].Y
}

func (a Axis) Percent(value float64) float64 { return math.Round(1e4*value/a.Most) / 100 }

func (a Axis) Ticks(label func(value float64) string) (ticks []Tick) {
	for i := 0.0; i*a.Step <= a.Most*1.0001; i++ {
		t := Tick{At: a.Percent(i * a.Step), Label: label(i * a.Step), Anchor: "middle"}
		if i == 0 {
			t.Anchor = "start"
		} else if t.At > 94 {
			t.Anchor = "end"
		}
		ticks = append(ticks, t)
	}
	return ticks
}

func In(unit string) func(float64) string {
	return func(value float64) string { return fmt.Sprintf("%.6g%s", value, unit) }
}

// Draw puts curves on the chart, one for each of its lines, on a scale that reaches top.
func (c *Chart) Draw(x Axis, unit string, curves [][]Point, top float64) {
	y := AxisTo(top, 5)
	y.Most = y.Step * math.Ceil(y.Most/y.Step)
	c.Y = y.Ticks(In(unit))
	for i := range c.Y {
		c.Y[i].At = 100 - c.Y[i].At
	}
	for i, curve := range curves {
		var points strings.Builder
		for _, p := range curve {
			fmt.Fprintf(&points, "%g,%.2f ", x.Percent(p.X), 100-y.Percent(p.Y))
		}
		c.Lines[i].Points = points.String()
	}
}
