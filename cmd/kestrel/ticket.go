package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/rights"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() { program.Add("ticket", "Operate", "Sign tickets for fans, one a line.", &ticketCmd{}) }

type ticketCmd struct {
	Subjects  []string      `arg:"" help:"Whom each is for, such as a seat's number. One subject gets one viewer's share."`
	Authority string        `required:"" type:"existingdir" placeholder:"DIR" help:"The folder authority that kestrel init made."`
	Life      time.Duration `default:"12h" help:"How long they are good."`
	Feeds     []string      `placeholder:"FEED" help:"All that they open: cameras, replays, '*' for all that is not restricted, or '*replays'. Each may have a time, as in tunnel@20:45/21:00. Default: '*'."`
	Walk      bool          `xor:"kind" help:"Write them for the walk test, whose results then go to the console."`
	// For keeps the key from the player's first link too, a gain with no figure. It is off because such a ticket opens no page, and its player is offered
	// no spare until its link drains. Set it for a stock player whose link may be stolen (journal/bugs/n-security-9-stock-player-sent-on.md).
	For *plan.EdgeID `xor:"kind" placeholder:"ID" help:"Write them for stock HLS players, to be good only at the edge with this id."`
}

func (c *ticketCmd) Run() error {
	subjects, err := trust.Subjects(c.Subjects)
	if err != nil {
		return err
	}
	feeds, err := c.grants(time.Now())
	if err != nil {
		return err
	}
	authority, err := trust.OpenAuthority(c.Authority)
	if err != nil {
		return err
	}
	for _, subject := range subjects {
		var ticket string
		switch {
		case c.For != nil:
			ticket, err = authority.StockTicket(subject, c.Life, *c.For, feeds...)
		case c.Walk:
			ticket, err = authority.WalkTicket(subject, c.Life, feeds...)
		default:
			ticket, err = authority.Ticket(subject, c.Life, feeds...)
		}
		if err != nil {
			return err
		}
		fmt.Println(ticket)
	}
	return nil
}

func (c *ticketCmd) grants(now time.Time) (all rights.Set, _ error) {
	if c.Feeds != nil && len(c.Feeds) == 0 { // as from a script's empty variable, which must not open everything
		return nil, errors.New("--feeds names none")
	}
	for _, text := range c.Feeds {
		g, err := rights.Parse(text, now)
		if err != nil {
			return nil, fmt.Errorf("--feeds: %w", err)
		} else if from := time.Unix(g.From, 0); from.After(now.Add(c.Life)) {
			return nil, fmt.Errorf("--feeds: %s opens at %s, after the ticket's --life of %v", g.Feed, from.Format(time.DateTime), c.Life)
		}
		all = append(all, g)
	}
	return all, nil
}
