package main

import (
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("ticket", "Operate", "Sign tickets for fans, one a line.", &ticketCmd{}) }

type ticketCmd struct {
	Subjects  []string      `arg:"" help:"Whom each is for, such as a seat's number. One subject gets one viewer's share."`
	Authority string        `required:"" type:"existingdir" placeholder:"DIR" help:"The folder authority that kestrel init made."`
	Life      time.Duration `default:"12h" help:"How long they are good."`
}

func (c *ticketCmd) Run() error {
	authority, err := trust.OpenAuthority(c.Authority)
	if err != nil {
		return err
	}
	for _, subject := range c.Subjects {
		ticket, err := authority.Ticket(subject, c.Life)
		if err != nil {
			return err
		}
		fmt.Println(ticket)
	}
	return nil
}
