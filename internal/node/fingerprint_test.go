package node

import (
	"maps"
	"path/filepath"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// step is what takes a node from one fingerprint to another.
func step(running, wanted Fingerprint) string {
	switch {
	case running.Shared != wanted.Shared:
		return "stop all"
	case running.Started != wanted.Started:
		return "restart"
	case running.Loaded != wanted.Loaded:
		return "reload"
	}
	return ""
}

func TestFingerprintsSayWhatAChangeTakes(t *testing.T) {
	names := []string{"c0", "o0", "L0", "L1", EncoderFolder}
	for what, c := range map[string]struct {
		edit   func(*venue.Venue)
		rotate func(authority string) error
		most   string
		others map[string]string
	}{
		"nothing":             {},
		"a link's rate":       {edit: func(v *venue.Venue) { v.Links[0].Kbps++ }, most: "reload"},
		"a new link":          {edit: func(v *venue.Venue) { v.Links = hall(3).Links }, most: "reload"},
		"a link's host":       {edit: func(v *venue.Venue) { v.Links[0].Public = "moved:1" }, most: "reload", others: map[string]string{"L0": "restart"}},
		"a link's ops port":   {edit: func(v *venue.Venue) { v.Links[0].Ops = "moved:2" }, most: "reload", others: map[string]string{"L0": "restart"}},
		"an origin's port":    {edit: func(v *venue.Venue) { v.Origins[0].Address = "moved:1" }, most: "reload"},
		"a controller's port": {edit: func(v *venue.Venue) { v.Controllers[0].Address = "moved:1" }, most: "reload"},
		"the witness's port":  {edit: func(v *venue.Venue) { v.WitnessPort++ }, most: "reload"},
		"a new origin":        {edit: func(v *venue.Venue) { v.Origins = append(v.Origins, venue.Origin{Name: "o9", Address: "new:1"}) }, most: "reload", others: map[string]string{"o0": "restart"}},
		"the links' cache":    {edit: func(v *venue.Venue) { v.CacheMB++ }, most: "reload", others: map[string]string{"L0": "restart", "L1": "restart"}},
		"a new camera":        {edit: func(v *venue.Venue) { v.Feeds = []venue.Feed{{Name: "goal"}} }, most: "reload", others: map[string]string{EncoderFolder: "restart"}},
		"the ladder":          {edit: func(v *venue.Venue) { v.Ladder = v.Ladder[1:] }, most: "stop all"},
		"the ticket key":      {rotate: trust.RotateTicketKey, most: "reload"},
		"the password":        {rotate: trust.RotatePassword, others: map[string]string{"c0": "reload"}},
		"the seal key":        {rotate: trust.RotateSealKey, others: map[string]string{"c0": "reload", "L0": "reload", "L1": "reload"}},
		"the cameras' key":    {rotate: trust.RotateCameraKey, others: map[string]string{EncoderFolder: "reload"}},
		"the roots":           {rotate: trust.RotateRoots, most: "restart"},
	} {
		t.Run(what, func(t *testing.T) {
			out, v, running, want := t.TempDir(), hall(2), map[string]*Node{}, map[string]string{}
			mustInit(t, v, out)
			for _, name := range names {
				running[name], want[name] = mustOpen(t, out, name), c.most
			}
			maps.Copy(want, c.others)
			if c.edit != nil {
				c.edit(v)
			}
			if c.rotate != nil {
				if err := c.rotate(filepath.Join(out, AuthorityFolder)); err != nil {
					t.Fatal(err)
				}
			}
			if _, err := Refresh(v, out); err != nil {
				t.Fatal(err)
			}
			for name, n := range running {
				wanted := mustOpen(t, out, name).Fingerprint()
				if got := step(n.Fingerprint(), wanted); got != want[name] {
					t.Errorf("%s takes %q, want %q", name, got, want[name])
				}
				err := n.Reload()
				if enough := want[name] == "" || want[name] == "reload"; (n.Fingerprint() == wanted) != enough {
					t.Errorf("after a reload (%v) %s runs %+v, and its folder is %+v", err, name, n.Fingerprint(), wanted)
				}
			}
		})
	}
}
