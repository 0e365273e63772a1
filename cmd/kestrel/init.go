package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-fabric/kestrel/deploy"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

func init() {
	program.Add("venue", "Operate", "Print an annotated venue file to start from.", &venueCmd{})
	program.Add("init", "Operate", "Make each node's keys and configuration from the venue file. Run it again after any change.", &initCmd{})
}

type venueCmd struct{}

func (*venueCmd) Run() error {
	_, err := os.Stdout.Write(deploy.VenueFile)
	return err
}

type initCmd struct {
	Venue            string `arg:"" type:"existingfile" help:"The venue file."`
	Out              string `required:"" placeholder:"DIR" help:"Where the authority and the nodes' folders go. Keep it private."`
	KeepCertificates bool   `help:"Keep each certificate that still fits its node and has half a year left."`
	NewTicketKey     bool   `help:"Sign tickets with a new key from now on. Older tickets stay good."`
	NewSealKey       bool   `help:"Replace the key that gives tickets their secrets. Hand out new tickets afterwards."`
	NewPassword      bool   `help:"Replace the console's password."`
	NewCameraKey     bool   `help:"Replace the key that cameras push with."`
	NewRoots         bool   `xor:"roots" help:"Sign certificates and manifests with the spare roots from now on. The old ones stay good."`
	DropOldRoots     bool   `xor:"roots" help:"Stop trusting the old roots, once every node has been restarted under the new."`
}

func (c *initCmd) Run() error {
	v, err := venue.Load(c.Venue)
	if err != nil {
		return err
	}
	for i, link := range v.Links {
		if link.Kbps == 0 { // a running link may be told so, but here it is more likely forgotten
			fmt.Printf("Warning: links[%d].kbps is 0, so %s will carry nothing.\n", i, link.Name)
		}
	}
	founded := node.Founded(c.Out)
	if founded {
		if err := c.rotate(filepath.Join(c.Out, node.AuthorityFolder)); err != nil {
			return err
		}
	}
	fill := node.Init
	if c.KeepCertificates {
		fill = node.Refresh
	}
	if _, err := fill(v, c.Out); err != nil {
		return err
	}
	fmt.Printf("%s: %d controllers, %d origins and %d links, each with a folder in %s.\n",
		v.Name, len(v.Controllers), len(v.Origins), len(v.Links), c.Out)
	if founded {
		then := "reload it"
		if c.NewRoots {
			then = "restart it, the origins before the links"
		}
		fmt.Printf("To a node that is already installed, copy venue.yaml and keys/, never data/, and %s.\n", then)
		return nil
	}
	fmt.Printf("Move each node's folder to its machine. Keep %s off the network.\nThe console's password is in %s.\n",
		filepath.Join(c.Out, node.AuthorityFolder), filepath.Join(c.Out, node.OperatorFolder, node.KeysFolder, "password"))
	return nil
}

func (c *initCmd) rotate(authority string) error {
	for _, change := range []struct {
		asked bool
		make  func(string) error
	}{
		{c.NewTicketKey, trust.RotateTicketKey}, {c.NewPassword, trust.RotatePassword}, {c.NewCameraKey, trust.RotateCameraKey},
		{c.NewSealKey, trust.RotateSealKey}, {c.NewRoots, trust.RotateRoots}, {c.DropOldRoots, trust.DropOldRoots},
	} {
		if change.asked {
			if err := change.make(authority); err != nil {
				return err
			}
		}
	}
	return nil
}
