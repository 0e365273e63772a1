package main

import (
	"fmt"
	"os"

	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/internal/venue/aplist"
)

func init() {
	program.Add("radios", "Operate", "Print a venue file's radios, with those of a CSV file of access points.", &radiosCmd{})
}

type radiosCmd struct {
	Venue string `arg:"" type:"existingfile" help:"The venue file. It is not changed."`
	Sheet string `arg:"" type:"existingfile" help:"The access points, with the columns Name, and perhaps Band and BSSID."`
}

func (c *radiosCmd) Run() error {
	v, err := venue.LoadDraft(c.Venue)
	if err != nil {
		return err
	}
	sheet, err := os.ReadFile(c.Sheet)
	if err != nil {
		return err
	}
	radios, err := aplist.Import(v, sheet)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Sheet, err)
	}
	return aplist.Print(os.Stdout, radios)
}
