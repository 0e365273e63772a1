package main

import (
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("ticket", "Operate", "Sign tickets for fans, one a line.", &ticketCmd{}) }

type ticketCmd struct {
	Subjects  []string      `arg:"" help:"Whom each is for, such as a seat's number. One subject gets one viewer's share."`
	Authority string        `required:"" type:"existingdir" placeholder:"DIR" help:"The folder authority that kestrel init made."`
	Life      time.Duration `default:"12h" help:"How long they are good."`
	// For keeps the key from the player's first link too, a gain with no figure. It is off because such a ticket opens no page, and its player is offered
	// no spare until its link drains. Set it for a stock player whose link may be stolen (journal/bugs/n-security-9-stock-player-sent-on.md).
	For *plan.EdgeID `placeholder:"ID" help:"Write them for stock HLS players, to be good only at the edge with this id."`
}

func (c *ticketCmd) Run() error {
	subjects, err := trust.Subjects(c.Subjects)
	if err != nil {
		return err
	}
	authority, err := trust.OpenAuthority(c.Authority)
	if err != nil {
		return err
	}
	for _, subject := range subjects {
		var ticket string
		if c.For != nil {
			ticket, err = authority.StockTicket(subject, c.Life, *c.For)
		} else {
			ticket, err = authority.Ticket(subject, c.Life)
		}
		if err != nil {
			return err
		}
		fmt.Println(ticket)
	}
	return nil
}
