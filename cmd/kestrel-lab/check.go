package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/judge"
)

func init() {
	lab.Add("check", "", "Measure a drill, and hold its records against each promise.", &checkCmd{})
}

type checkCmd struct {
	Dir     string `arg:"" type:"existingdir" help:"The drill's folder."`
	JSON    bool   `help:"Print the measures and the verdicts as JSON." xor:"slowest,viewer,losses,time"`
	Slowest int    `placeholder:"N" help:"Tell the story of the N slowest viewings." xor:"slowest"`
	Viewer  []int  `placeholder:"ID" help:"List every segment that these viewers played." xor:"viewer"`
	Losses  bool   `help:"Show where quality was lost, by cause and by time." xor:"losses"`
	Time    bool   `help:"Show where the time went: in each phase, and in each process." xor:"time"`
	Against string `type:"existingdir" placeholder:"DIR" help:"Compare the honest fans of a drill with --hostile to the same fans in this one, which had none."`
}

func (c *checkCmd) Run() error {
	run, err := judge.Load(c.Dir)
	if err != nil {
		return err
	}
	if c.Against != "" {
		honest, err := judge.Load(c.Against)
		if err != nil {
			return err
		}
		return run.CompareHonest(os.Stdout, honest)
	}
	verdict := run.Judge()
	if c.Slowest > 0 {
		verdict.PrintSlowest(os.Stdout, c.Slowest)
	}
	for _, viewer := range c.Viewer {
		verdict.PrintViewer(os.Stdout, viewer)
	}
	if c.Losses {
		verdict.PrintLosses(os.Stdout)
	}
	account, err := drill.ReadAccount(c.Dir)
	if err != nil {
		return err
	}
	if c.Time {
		verdict.PrintTimes(os.Stdout)
		account.PrintTimes(os.Stdout)
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(verdict)
	} else {
		verdict.Print(os.Stdout)
		if overload := account.Overload(run.Scenario); overload != nil {
			fmt.Println(overload)
		}
	}
	if !verdict.Held() {
		return errors.New("a promise or a rule was broken")
	}
	return err
}
