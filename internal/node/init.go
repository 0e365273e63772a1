package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

// The folders that Init makes beside the nodes'. The operator's and the encoder's are laid out like a node's.
const (
	AuthorityFolder = "authority"
	OperatorFolder  = "operator"
	EncoderFolder   = venue.EncoderName
	// LocatorFolder is made only for a venue with radios.
	LocatorFolder = venue.LocatorName
	// RadiusSecretFile is in the locator's folder, and has a copy in the authority's, which is what operators back up.
	RadiusSecretFile = KeysFolder + "/" + radiusSecret
	radiusSecret     = trust.RadiusSecretFile
)

// Init fills out with the authority, and with a folder for each node, for the operator and for an encoder.
//
// The first Init of a folder founds the venue: it makes the authority, and leaves each controller a FoundingMark and
// each origin a CompleteMark. A later one keeps the authority, leaves no mark and touches no data. It gives every node, new or old, the new venue
// file and fresh certificates.
func Init(v *venue.Venue, out string) (*trust.Authority, error) {
	return fillAll(v, out, (*trust.Authority).Issue)
}

// Refresh is Init, but keeps the certificates that are still good. It changes only the folders that need it.
func Refresh(v *venue.Venue, out string) (*trust.Authority, error) {
	return fillAll(v, out, (*trust.Authority).Refresh)
}

// issuer is how an authority fills a folder of keys.
type issuer func(a *trust.Authority, dir string, id trust.Identity, hosts ...string) error

func fillAll(v *venue.Venue, out string, issue issuer) (*trust.Authority, error) {
	text, err := v.Text()
	if err != nil {
		return nil, err
	}
	if _, err := venue.Parse(text); err != nil {
		return nil, err
	}
	open, founding := trust.OpenAuthority, !Founded(out)
	if founding {
		open = trust.NewAuthority
	}
	authority, err := open(filepath.Join(out, AuthorityFolder))
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(8 * runtime.GOMAXPROCS(0)) // they mostly wait for the disk
	for _, m := range members(v) {
		group.Go(func() error { return m.fill(filepath.Join(out, m.Name), authority, issue, v, founding) })
	}
	if err := group.Wait(); err != nil || !slices.ContainsFunc(v.Links, venue.Link.IsRadio) {
		return authority, err
	}
	return authority, keepSecret(filepath.Join(out, LocatorFolder, RadiusSecretFile), filepath.Join(out, AuthorityFolder, radiusSecret))
}

// InitSome fills only the named folders, from an authority that exists. With founding, they get their marks.
func InitSome(v *venue.Venue, out string, authority *trust.Authority, founding bool, names ...string) error {
	var err error
	for _, m := range members(v) {
		if slices.Contains(names, m.Name) {
			err = errors.Join(err, m.fill(filepath.Join(out, m.Name), authority, (*trust.Authority).Issue, v, founding))
		}
	}
	if slices.Contains(names, LocatorFolder) && err == nil {
		return keepSecret(filepath.Join(out, LocatorFolder, RadiusSecretFile))
	}
	return err
}

// Founded tells whether Init has been run on out before. Any trace counts, so that an authority that was put away
// for safety is missed and not replaced.
func Founded(out string) bool {
	return slices.ContainsFunc([]string{AuthorityFolder, OperatorFolder, EncoderFolder}, func(folder string) bool {
		_, err := os.Stat(filepath.Join(out, folder))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// BrowserHosts is the hosts of the links' public addresses, and of the consoles.
func BrowserHosts(v *venue.Venue) trust.Hosts {
	links, consoles := member{addresses: []string{v.Doors.Public()}}, member{}
	for _, e := range v.AllEdges() {
		links.addresses = append(links.addresses, e.Public)
	}
	for _, c := range v.Controllers {
		consoles.addresses = append(consoles.addresses, c.Console)
	}
	return trust.Hosts{Links: links.hosts(), Consoles: consoles.hosts()}
}

// LastVenue is the venue that the last Init of out wrote, from the first of v's folders that has it whole. It is nil if none has.
func LastVenue(v *venue.Venue, out string) *venue.Venue {
	for _, m := range members(v) {
		if last, err := venue.LoadToCompare(filepath.Join(out, m.Name, VenueFile)); err == nil {
			return last
		}
	}
	return nil
}

// member is a holder of a certificate.
type member struct {
	trust.Identity
	addresses []string
	ops       string
	edgeURLs  map[plan.EdgeID]string // nil unless it shares links with those
}

func members(v *venue.Venue) []member {
	all := []member{
		{Identity: trust.Identity{Role: trust.Operator, Name: OperatorFolder}},
		{Identity: trust.Identity{Role: trust.Encoder, Name: EncoderFolder}},
	}
	if slices.ContainsFunc(v.Links, venue.Link.IsRadio) {
		locator := member{Identity: trust.Identity{Role: trust.Locator, Name: LocatorFolder}}
		if port := v.WiFi.Locator.OpsPort; port != 0 {
			locator.ops = fmt.Sprint(":", port)
		}
		all = append(all, locator)
	}
	for _, c := range v.Controllers {
		all = append(all, member{trust.Identity{Role: trust.Controller, Name: c.Name}, []string{c.Address, c.Peer, c.Console}, c.Ops, nil})
	}
	for _, o := range v.Origins {
		all = append(all, member{trust.Identity{Role: trust.Origin, Name: o.Name}, []string{o.Address}, o.Ops, nil})
	}
	urls := map[plan.EdgeID]string{}
	for _, e := range v.Edges {
		urls[e.ID] = e.URL()
	}
	for i, e := range v.AllEdges() {
		m := member{Identity: trust.Identity{Role: trust.Link, Name: e.Name, Edge: e.ID}, addresses: []string{e.Public, e.Address, v.Doors.Public()}, ops: e.Ops}
		if i < len(v.Edges) {
			m.edgeURLs = urls
		}
		all = append(all, m)
	}
	return all
}

func (m member) fill(dir string, authority *trust.Authority, issue issuer, v *venue.Venue, founding bool) error {
	if err := issue(authority, filepath.Join(dir, KeysFolder), m.Identity, m.hosts()...); err != nil {
		return err
	}
	if m.edgeURLs != nil {
		if err := authority.SignEdges(filepath.Join(dir, KeysFolder), m.edgeURLs); err != nil {
			return err
		}
	}
	text, err := v.For(venue.Needs{Sources: m.Role == trust.Encoder, KeySet: m.Role == trust.Link}).Text()
	if err != nil {
		return err
	}
	if err := atomicfile.WriteDurably(filepath.Join(dir, VenueFile), text); err != nil {
		return err
	}
	if err := atomicfile.MakeFolder(filepath.Join(dir, DataFolder)); err != nil {
		return err
	}
	if mark := map[trust.Role]string{trust.Controller: FoundingMark, trust.Origin: CompleteMark}[m.Role]; founding && mark != "" {
		return atomicfile.WriteDurably(filepath.Join(dir, DataFolder, mark), nil)
	}
	return nil
}

// DropRadiusSecret has the next Init make a new one.
func DropRadiusSecret(out string) error {
	return errors.Join(os.RemoveAll(filepath.Join(out, LocatorFolder, RadiusSecretFile)), os.RemoveAll(filepath.Join(out, AuthorityFolder, radiusSecret)))
}

// keepSecret gives all the files the secret of the first that exists, since access points have it, or else a new one.
func keepSecret(paths ...string) error {
	secret := []byte(rand.Text() + "\n")
	for _, path := range slices.Backward(paths) {
		if kept, err := os.ReadFile(path); err == nil {
			secret = kept
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, path := range paths {
		if err := atomicfile.WriteDurably(path, secret); err != nil {
			return err
		}
	}
	return nil
}

func (m member) hosts() []string {
	var hosts []string
	for _, address := range m.addresses {
		if host, _, err := net.SplitHostPort(address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
