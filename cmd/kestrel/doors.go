package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/alecthomas/kong"
	"github.com/mdp/qrterminal/v3"
	"rsc.io/qr"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func init() {
	program.Add("qr", "Operate", "Print the one address for all fans, and its QR code.", &qrCmd{})
	program.Add("revoke", "Operate", "End a fan's ticket, or list those that have been.", &revokeCmd{})
}

type qrCmd struct {
	operatorFlags
	PNG string `name:"png" type:"path" placeholder:"FILE" help:"Also write the code as a picture, for the big screen."`
}

func (c *qrCmd) Run() error {
	n, err := node.Open(c.Dir, "")
	if err != nil {
		return err
	}
	address := n.Venue().FansURL()
	code, err := qr.Encode(address, qr.M)
	if err == nil && c.PNG != "" {
		code.Scale = 32
		err = os.WriteFile(c.PNG, code.PNG(), 0o644)
	}
	if err != nil {
		return err
	}
	qrterminal.GenerateHalfBlock(address, qr.M, os.Stdout)
	fmt.Println(address)
	if doors := n.Venue().Doors; !doors.Open && doors.SignIn == "" {
		fmt.Fprintln(os.Stderr, "The doors are closed, so this lets in only fans who have a ticket. Set doors.open or doors.sign_in in the venue file.")
	}
	return nil
}

type revokeCmd struct {
	operatorFlags
	Subjects []string `arg:"" optional:"" name:"subject" help:"A ticket's subject, or a viewer's number from kestrel status. With none, the revoked are listed."`
	Ticket   tickets  `help:"A whole ticket, or an address that holds one, in place of its subject. It may be repeated."`
	Undo     bool     `help:"Make the tickets good again."`
}

type tickets []ticket

func (all *tickets) Decode(ctx *kong.DecodeContext) error {
	var t ticket
	err := t.Decode(ctx)
	*all = append(*all, t)
	return err
}

func (c *revokeCmd) Run(ctx context.Context) error {
	subjects, err := trust.Subjects(c.Subjects)
	if err != nil {
		return err
	}
	client, err := c.client()
	if err != nil {
		return err
	}
	for _, text := range c.Ticket {
		viewer, err := trust.HolderOf(string(text))
		if err != nil {
			return fmt.Errorf("--ticket: %w", err)
		}
		subjects = append(subjects, fmt.Sprint(uint64(viewer)))
	}
	for _, subject := range subjects {
		viewer, err := trust.ViewerNamed(subject)
		if err == nil {
			err = client.Revoke(ctx, viewer, !c.Undo)
		}
		state := map[bool]string{false: "revoked until that is undone, later ones too", true: "good again"}[c.Undo]
		if err := sayStored(err, fmt.Sprintf("The tickets of viewer %d are %s.", viewer, state)); err != nil {
			return err
		}
	}
	if len(subjects) > 0 {
		return nil
	} else if c.Undo {
		return errors.New("--undo needs a subject or a ticket")
	}
	all, err := client.Revocations(ctx)
	for _, r := range all.List {
		fmt.Printf("%d\t%s\n", r.Viewer, time.Unix(r.At, 0).Format(time.RFC3339))
	}
	if all.Unconfirmed != "" {
		fmt.Fprintf(os.Stderr, "This list is %s.\n", all.Unconfirmed)
	}
	return err
}
