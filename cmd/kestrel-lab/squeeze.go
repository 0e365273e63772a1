package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/chart"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/judge"
	"github.com/kestrel-fabric/kestrel/lab/report"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/lab/scenario/evening"
)

func init() {
	lab.Add("squeeze", "", "Play a goal while edges or origins are short of processor time or bandwidth. It needs root and four idle cores.", &squeezeCmd{})
}

type squeezeCmd struct {
	Out   string         `required:"" placeholder:"DIR" help:"Where the drills go, one for each case."`
	Only  *regexp.Regexp `default:"." placeholder:"PATTERN" help:"Only the cases, or the curves, whose names match."`
	Curve []int          `placeholder:"PERCENT" help:"Instead, give edges and origins each of these shares of their processor time, and plot DIR/squeeze.svg."`
	Seed  uint64         `default:"1" help:"The same seed gives the same evening."`
}

// A squeeze begins before the evening's goal, and lasts until most fans have gone back to a camera.
const squeezeFromS, squeezeToS = 16, 40

func shareOf(origins bool, percent int) drill.Squeeze {
	return drill.Squeeze{Origins: origins, Share: float64(percent) / 100, FromS: squeezeFromS, ToS: squeezeToS}
}

// squeezeCase has the bars that it must meet, besides keeping every promise and losing no footage. One with a wait under a second allows no long stall.
type squeezeCase struct {
	name                    string
	squeeze                 drill.Squeeze
	mostWaitS, leastQuality float64
}

var squeezeCases = []squeezeCase{
	{"edges-70", shareOf(false, 70), 0.3, 0.7},
	{"edges-50", shareOf(false, 50), 1, 0.55},
	{"origins-50", shareOf(true, 50), 0.3, 0.65},
	{"origins-30", shareOf(true, 30), 1, 0.55},
	{"narrow-origins", drill.Squeeze{OriginKbps: 100_000, FromS: squeezeFromS, ToS: squeezeToS}, 0.3, 0.65},
	{"reset", drill.Squeeze{Reset: true, FromS: 21.1}, 1, 0.8},
	{stormCase, drill.Squeeze{Share: 0.8, FromS: squeezeFromS}, 5, 0.55},
}

// stormCase has an edge killed at the goal, and the others short to the end. Its bar is that the dials end, since fans otherwise wait for
// the rest of the evening. Its hall is thinned, so the edges' time goes by the fan and a lower rung frees little of it.
const stormCase = "storm"

func stormyHall(seed uint64) (*scenario.Scenario, error) {
	s, err := evening.Make("goal", evening.Options{Seed: seed, Seats: 1350, LinkKbps: 450_000, Thin: 16})
	if err != nil {
		return nil, err
	}
	kill := scenario.Event{AtS: 21.1, Do: scenario.Kill, Node: s.EdgeNames()[1], Disk: scenario.DiskKept, ForS: 10}
	s.Events = slices.Insert(s.Events, slices.IndexFunc(s.Events, func(e scenario.Event) bool { return e.AtS > kill.AtS }), kill)
	return s, nil
}

// squeezed is how one drill went.
type squeezed struct {
	waitS, quality, longStalls float64
	lostSegments               int
	held                       bool
}

func (s squeezed) String() string {
	return fmt.Sprintf("wait %.2f s, quality %.2f, %.0f long stalls, %d segments lost, promises %s",
		s.waitS, s.quality, s.longStalls, s.lostSegments, map[bool]string{true: "kept", false: "broken"}[s.held])
}

func (c squeezeCase) meets(s squeezed) bool {
	return s.held && s.lostSegments == 0 && s.waitS <= c.mostWaitS && s.quality >= c.leastQuality && (c.mostWaitS >= 1 || s.longStalls == 0)
}

func (c *squeezeCmd) Run(ctx context.Context) error {
	for _, percent := range c.Curve {
		if percent < 1 || percent > 100 {
			return fmt.Errorf("--curve: %d is not between 1 and 100", percent)
		}
	}
	if os.Geteuid() != 0 {
		return errors.New("it takes processor time away at real-time priority, and needs root")
	}
	s, err := evening.Make("goal", evening.Options{Seed: c.Seed})
	if err != nil {
		return err
	}
	if c.Curve != nil {
		return c.plot(ctx, s)
	}
	var played, missed []string
	for _, one := range squeezeCases {
		if !c.Only.MatchString(one.name) {
			continue
		}
		hall := s
		if one.name == stormCase {
			if hall, err = stormyHall(c.Seed); err != nil {
				return err
			}
		}
		result, err := c.play(ctx, hall, one.name, one.squeeze)
		if err != nil {
			return err
		}
		if played = append(played, one.name); !one.meets(result) {
			missed = append(missed, fmt.Sprintf("%s (%g s at %g)", one.name, one.mostWaitS, one.leastQuality))
		}
	}
	switch {
	case played == nil:
		return fmt.Errorf("--only: no case matches %q", c.Only)
	case missed != nil:
		return fmt.Errorf("these miss their bars: %s", strings.Join(missed, ", "))
	}
	fmt.Println("All meet their bars.")
	return nil
}

func (c *squeezeCmd) plot(ctx context.Context, s *scenario.Scenario) error {
	var curves []report.Curve
	for _, nodes := range []string{"edges", "origins"} {
		if !c.Only.MatchString(nodes) {
			continue
		}
		curve := report.Curve{Nodes: nodes}
		for _, percent := range c.Curve {
			result, err := c.play(ctx, s, fmt.Sprint(nodes, "-", percent), shareOf(nodes == "origins", percent))
			if err != nil {
				return err
			}
			curve.Waits = append(curve.Waits, chart.Point{X: float64(percent), Y: result.waitS})
			curve.Qualities = append(curve.Qualities, chart.Point{X: float64(percent), Y: result.quality})
		}
		curves = append(curves, curve)
	}
	if curves == nil {
		return fmt.Errorf("--only: %q matches neither edges nor origins", c.Only)
	}
	file := filepath.Join(c.Out, "squeeze.svg")
	fmt.Println("The plot is", file)
	return report.WriteCurves(file, curves...)
}

// play prints one line, and leaves the rest to the drill's report.
func (c *squeezeCmd) play(ctx context.Context, s *scenario.Scenario, name string, squeeze drill.Squeeze) (squeezed, error) {
	setup := drill.Setup{Scenario: s, Dir: filepath.Join(c.Out, name), Squeeze: squeeze}
	account, err := playOrGiveUp(ctx, setup)
	if err != nil {
		return squeezed{}, err
	}
	if account.Spoiled() {
		account.Print(os.Stdout)
		return squeezed{}, fmt.Errorf("the drill %s failed", name)
	}
	run, err := judge.Load(setup.Dir)
	if err != nil {
		return squeezed{}, err
	}
	v := run.Judge()
	broken := func(p judge.Promise) bool { // promise 5 is for edges with time to spare, and the judge is not told that a storm leaves them none
		return len(p.Breaches) > 0 && (name != stormCase || p.Name != "Service")
	}
	result := squeezed{v.Measures["wait_p99_s"], v.Measures["quality"], v.Measures["long_stalls"], run.LostSegments(), !slices.ContainsFunc(v.Promises, broken)}
	fmt.Printf("%-15s %v\n", name, result)
	return result, report.Write(setup.Dir, v)
}
