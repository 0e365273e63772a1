package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/deploy"
	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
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

// sourceCopy, in the authority's folder, is the venue file that init was last given.
const sourceCopy = "last-venue.yaml"

const toChangeSenders = "To change that, run kestrel init once with --change-senders, and apply it with a stop of the whole venue"

type initCmd struct {
	Venue string `arg:"" type:"existingfile" help:"The venue file."`
	Out   string `required:"" placeholder:"DIR" help:"Where the authority and the nodes' folders go. Keep it private."`
	// With KeepCertificates a second run changes no file, so no node need reload; that gain was not measured. It is off so that a run by
	// hand renews every certificate. Turn it on where init runs at each deployment, as the playbook does (journal/installing.md).
	KeepCertificates bool `help:"Keep each certificate that still fits its node and has half a year left."`
	// These three allow a change that cannot be undone, and have no gain to measure. They are off because a slip or a file that was cut
	// short looks the same. Give one for the single run that means it (journal/bugs/d3-cut-venue-file.md).
	ExpireReplays bool `help:"Allow a lower max_replays or replays_mb, by which the origins delete replays."`
	Unrevoke      bool `help:"Allow a name to leave revoked, by which its node can connect again."`
	EndTickets    bool `help:"Allow --drop-old-roots while fans may hold tickets that open doors made under those roots."`
	// ChangeSenders has no gain to measure. It is off because such a change breaks promise 1 in a venue that runs (journal/shards.md).
	ChangeSenders bool `help:"Allow another number of senders on a link. Stop all edges and controllers before any is given the change."`
	// Each of the rest is a step in making a stolen key worthless, with no gain to measure. They are off because tickets, cameras or
	// nodes must then be renewed. Give them after a theft, or to retire a key (journal/bugs/s5-thief-stays.md).
	NewTicketKey    bool `help:"Sign tickets with a new key from now on. Older tickets stay good."`
	NewSealKey      bool `help:"Replace the key that gives tickets their secrets. Hand out new tickets afterwards."`
	NewPassword     bool `help:"Replace the console's password."`
	NewCameraKey    bool `help:"Replace the cameras' master key, and so each camera's own."`
	NewRadiusSecret bool `help:"Replace the secret with which access points account to the locator, if the venue has radios."`
	NewRoots        bool `xor:"roots" help:"Sign certificates and manifests with the spare roots from now on. The old ones stay good."`
	DropOldRoots    bool `xor:"roots" help:"Stop trusting the old roots, once every node has been restarted under the new."`
}

func (c *initCmd) Run() error {
	v, text, err := venue.LoadSource(c.Venue)
	if err != nil {
		return err
	}
	if !venue.IsWhole(text) {
		return fmt.Errorf("%s may be cut short. If it is whole, make %q its last line", c.Venue, venue.EndMark)
	}
	kept := filepath.Join(c.Out, node.AuthorityFolder, sourceCopy)
	lastText, err := os.ReadFile(kept)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	last := node.LastVenue(v, c.Out)
	if v.DateClosing(time.Now(), last); last == nil {
		last, _ = venue.Parse(lastText) // with nothing to compare, init is how the folders are mended
	}
	if !c.ChangeSenders {
		for _, note := range v.KeepSenders(last) {
			fmt.Printf("Warning: %s. %s.\n", note, toChangeSenders)
		}
		if err := v.CheckSendersKept(last); err != nil {
			return fmt.Errorf("%w. %s", err, toChangeSenders)
		}
	}
	if err := c.checkLosses(last, v); err != nil {
		return err
	}
	v.DateBounds(time.Now(), last)
	for i, link := range v.Links {
		if link.Kbps == 0 { // a running link may be told so, but here it is more likely forgotten
			fmt.Printf("Warning: links[%d].kbps is 0, so %s will carry nothing.\n", i, link.Name)
		}
	}
	for _, risk := range v.RoomRisks() {
		fmt.Printf("Warning: %s.\n", risk)
	}
	run, founded := c.fill, node.Founded(c.Out)
	if founded {
		run = c.change
	}
	if err := run(v); err != nil {
		return err
	}
	if err := errors.Join(node.NoteNames(c.Out, last, v), atomicfile.WriteDurably(kept, text)); err != nil {
		return err
	}
	fmt.Printf("%s has %d links. Its %d controllers, %d origins and %d edges each have a folder in %s.\n",
		v.Name, len(v.Links), len(v.Controllers), len(v.Origins), len(v.AllEdges()), c.Out)
	if founded {
		then := "reload it"
		if c.NewRoots {
			then = "restart it, the origins before the edges"
		}
		fmt.Printf("To a node that is already installed, copy venue.yaml and keys/, never data/, and %s.\n", then)
		return nil
	}
	fmt.Printf("Move each node's folder to its machine. Keep %s off the network.\nThe console's password is in %s.\n",
		filepath.Join(c.Out, node.AuthorityFolder), filepath.Join(c.Out, node.OperatorFolder, node.KeysFolder, "password"))
	return nil
}

// change is init of a venue that has been founded. It checks all that it can before it replaces anything.
func (c *initCmd) change(v *venue.Venue) error {
	changes := trust.Changes{
		TicketKey: c.NewTicketKey, SealKey: c.NewSealKey, Password: c.NewPassword, CameraKey: c.NewCameraKey,
		Roots: c.NewRoots, DropOldRoots: c.DropOldRoots,
	}
	return trust.Change(filepath.Join(c.Out, node.AuthorityFolder), changes, node.BrowserHosts(v), func() error {
		if c.NewRadiusSecret {
			if err := node.DropRadiusSecret(c.Out); err != nil {
				return err
			}
		}
		return c.fill(v)
	})
}

// checkLosses refuses the changes that do lasting harm, unless they were asked for. They may come from a slip.
func (c *initCmd) checkLosses(last, v *venue.Venue) error {
	if c.DropOldRoots && v.Doors.Open && !c.EndTickets {
		if until := trust.RootsReplacedAt(filepath.Join(c.Out, node.AuthorityFolder)).Add(trust.WalkInLife); time.Now().Before(until) {
			return fmt.Errorf("dropping the old roots ends the tickets that open doors made under them: wait until %s, or add --end-tickets", until.Local().Format(time.DateTime))
		}
	}
	if last == nil {
		return nil
	}
	if (v.MaxReplays < last.MaxReplays || v.ReplaysMB < last.ReplaysMB) && !c.ExpireReplays {
		return fmt.Errorf("max_replays and replays_mb are %d and %d, and were %d and %d, so the origins may delete replays: "+
			"if that is meant, run kestrel init once with --expire-replays", v.MaxReplays, v.ReplaysMB, last.MaxReplays, last.ReplaysMB)
	}
	for _, name := range last.Revoked {
		if !slices.Contains(v.Revoked, name) && !c.Unrevoke {
			return fmt.Errorf("%s is no longer in revoked, so whoever has its keys may connect again: if that is meant, run kestrel init once with --unrevoke", name)
		}
	}
	return node.CheckRevoked(c.Out, last, v)
}

func (c *initCmd) fill(v *venue.Venue) error {
	fill := node.Init
	if c.KeepCertificates {
		fill = node.Refresh
	}
	_, err := fill(v, c.Out)
	return err
}
