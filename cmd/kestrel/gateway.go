package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"

	"github.com/alecthomas/kong"

	"github.com/kestrel-fabric/kestrel/internal/gateway"
)

func init() {
	program.Add("gateway", "Operate", "Give any HLS player the multipath client, on a local address.", &gatewayCmd{})
}

type gatewayCmd struct {
	URL    string   `arg:"" help:"Any edge, as https://HOST:PORT."`
	Ticket ticket   `help:"A fan's ticket. With open doors none is needed."`
	Roots  []byte   `type:"filecontent" placeholder:"FILE" help:"Trust these certificates instead of the system's."`
	Links  []string `placeholder:"[NAME][%RADIO]" help:"The links to use, each with its interface or local address. A shared link needs no name. The default is URL's link and its neighbours."`
	Listen string   `default:"127.0.0.1:8000" help:"Where players connect."`
}

// ticket is taken as it stands. One in 64 begins with a hyphen, and would otherwise pass for a flag.
type ticket string

func (t *ticket) Decode(ctx *kong.DecodeContext) error {
	token := ctx.Scan.Pop()
	if token.IsEOL() {
		return errors.New("expected a ticket")
	}
	*t = ticket(token.String())
	return nil
}

func (c *gatewayCmd) Run(ctx context.Context) error {
	config := gateway.Config{URL: c.URL, Ticket: string(c.Ticket), Links: c.Links, TLS: &tls.Config{}}
	if c.Roots != nil {
		config.TLS.RootCAs = x509.NewCertPool()
		if !config.TLS.RootCAs.AppendCertsFromPEM(c.Roots) {
			return errors.New("--roots holds no certificate")
		}
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	config.Host, _, _ = net.SplitHostPort(c.Listen) // Listen has parsed it
	g, err := gateway.Open(ctx, config)
	if err != nil {
		return err
	}
	fmt.Printf("The feeds are listed at http://%s/\n", listener.Addr())
	return g.Serve(ctx, listener)
}
