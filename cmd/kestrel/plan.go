package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/planner"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func init() {
	program.Add("plan", "Operate", "Say what bitrate each stand would get, and how many cores the edges need.", &planCmd{})
}

type planCmd struct {
	Venue        string   `arg:"" type:"existingfile" help:"The venue file."`
	TakeUp       []string `default:"10,25,50" placeholder:"PERCENT" help:"In how many of a hundred seats somebody watches at once. Give one or several. Default: ${default}."`
	Seats        int      `placeholder:"N" help:"For a venue file with no stands: spread so many seats over its radios, or else over all its links."`
	PhoneMbit    float64  `default:"120" help:"What the median phone would get with a radio to itself: about 120 on 20 MHz, and 430 on 80 MHz."`
	OtherTraffic string   `default:"20" placeholder:"PERCENT" help:"How much of each radio's time other traffic takes. Default: ${default}."`
}

func percentOf(flag, text string) (share float64, _ error) {
	n, err := strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(strings.TrimSpace(text), "%")), 64)
	switch {
	case err != nil || !(0 <= n && n <= 100):
		return 0, fmt.Errorf("%s is %q, want a percentage from 0 to 100", flag, text)
	case 0 < n && n < 1 && !strings.Contains(text, "%"):
		return 0, fmt.Errorf("%s is %s: write %.4g%%, or %[2]s%% if that is meant", flag, text, 100*n)
	}
	return n / 100, nil
}

func (c *planCmd) crowds() (all []planner.Crowd, _ error) {
	other, err := percentOf("--other-traffic", c.OtherTraffic)
	if !(1 <= c.PhoneMbit && c.PhoneMbit <= 10_000) {
		err = errors.Join(err, fmt.Errorf("--phone-mbit is %v, want 1 to 10000", c.PhoneMbit))
	}
	for _, text := range c.TakeUp {
		takeUp, mistake := percentOf("--take-up", text)
		all, err = append(all, planner.Crowd{TakeUp: takeUp, SoloKbps: plan.Kbps(1000 * c.PhoneMbit), Other: other}), errors.Join(err, mistake)
	}
	if len(all) == 0 {
		err = errors.Join(err, errors.New("--take-up names none"))
	}
	return all, err
}

func (c *planCmd) seat(v *venue.Venue) error {
	switch {
	case len(v.Stands) > 0 && c.Seats != 0:
		return errors.New("the venue file has stands, which give the seats: leave out --seats")
	case len(v.Stands) > 0:
		return nil
	case c.Seats < 1 || c.Seats > venue.MaxSeats:
		return fmt.Errorf("the venue file has no stands: list them, or give --seats from 1 to %d", venue.MaxSeats)
	}
	all := venue.Stand{Name: "All", Seats: c.Seats}
	for _, l := range v.Links {
		if l.IsRadio() || len(v.WiFi.Subnets) == 0 {
			all.Links = append(all.Links, l.Name)
		}
	}
	v.Stands = []venue.Stand{all}
	return nil
}

func (c *planCmd) Run() error {
	crowds, err := c.crowds()
	if err != nil {
		return err
	}
	v, _, err := venue.LoadSource(c.Venue)
	if err != nil {
		return err
	} else if err := c.seat(v); err != nil {
		return err
	}
	if slices.ContainsFunc(v.Links, venue.Link.IsRadio) {
		fmt.Printf("This takes it that the median phone would get %g Mbit/s with a radio to itself, and that other traffic takes %.4g%% of the time.\n\n", c.PhoneMbit, 100*crowds[0].Other)
	}
	for i, crowd := range crowds {
		if i > 0 {
			fmt.Println()
		}
		if err := planner.Make(v, crowd).Print(os.Stdout, v); err != nil {
			return err
		}
	}
	return nil
}
