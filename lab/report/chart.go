package report

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"
)

// chart is ready to draw. Every position is in percent of the plotted area, from its top left, so that a chart can take
// any width while its text keeps its size.
type chart struct {
	Title  string
	X, Y   []tick
	Lines  []line
	Faults []mark
	Image  template.URL // fills the plotted area
}

type tick struct {
	At     float64
	Label  string
	Anchor string
}

type line struct {
	Label, Colour string
	Dashed        bool
	Points        string
}

// mark is a rectangle that shows a fault.
type mark struct {
	X, Y, Width, Height float64
	Label               string
}

type point struct{ x, y float64 }

// axis runs from 0.
type axis struct{ most, step float64 }

// axisTo has at most about n steps of a round size, and ends at most.
func axisTo(most, n float64) axis {
	if most <= 0 {
		return axis{1, 1}
	}
	step := math.Pow(10, math.Floor(math.Log10(most/n)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > n {
			step *= factor
		}
	}
	return axis{most, step}
}

// highest is the value that a share of the points are at or under.
func highest(curves [][]point, share float64) float64 {
	points := slices.Concat(curves...)
	if len(points) == 0 {
		return 0
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.y, b.y) })
	return points[int(share*float64(len(points)-1))].y
}

func (a axis) percent(value float64) float64 { return math.Round(1e4*value/a.most) / 100 }

func (a axis) ticks(label func(value float64) string) (ticks []tick) {
	for i := 0.0; i*a.step <= a.most*1.0001; i++ {
		t := tick{At: a.percent(i * a.step), Label: label(i * a.step), Anchor: "middle"}
		if i == 0 {
			t.Anchor = "start"
		} else if t.At > 94 {
			t.Anchor = "end"
		}
		ticks = append(ticks, t)
	}
	return ticks
}

func in(unit string) func(float64) string {
	return func(value float64) string { return fmt.Sprintf("%.6g%s", value, unit) }
}

// draw puts curves on the chart, one for each of its lines, on a scale that reaches top.
func (c *chart) draw(x axis, unit string, curves [][]point, top float64) {
	y := axisTo(top, 5)
	y.most = y.step * math.Ceil(y.most/y.step)
	c.Y = y.ticks(in(unit))
	for i := range c.Y {
		c.Y[i].At = 100 - c.Y[i].At
	}
	for i, curve := range curves {
		var points strings.Builder
		for _, p := range curve {
			fmt.Fprintf(&points, "%g,%.2f ", x.percent(p.x), 100-y.percent(p.y))
		}
		c.Lines[i].Points = points.String()
	}
}
