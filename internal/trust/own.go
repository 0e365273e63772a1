package trust

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

// ownCertificate is one that the venue has brought, for browsers to trust.
type ownCertificate struct {
	path string
	text []byte // with its chain and key
	leaf *x509.Certificate
}

// readOwnCertificate is nil if there is none.
func readOwnCertificate(path string) (*ownCertificate, error) {
	cert, err := readCertificate(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	return &ownCertificate{path, text, cert.Leaf}, err
}

// Hosts is the names under which browsers reach a venue.
type Hosts struct{ Links, Consoles []string }

// checkOwn lists what is wrong with the venue's own certificates.
func (a *Authority) checkOwn(hosts Hosts, now time.Time) error {
	links, consoles := a.own[Link], a.own[Controller]
	errs := []error{links.check(hosts.Links, now), consoles.check(hosts.Consoles, now)}
	if links == nil {
		return errors.Join(errs...)
	}
	for _, console := range hosts.Consoles {
		apart := slices.ContainsFunc(hosts.Links, func(link string) bool { return link != console }) // else all is on one machine
		sameKey := consoles != nil && slices.Equal(links.leaf.RawSubjectPublicKeyInfo, consoles.leaf.RawSubjectPublicKeyInfo)
		if apart && (sameKey || links.leaf.VerifyHostname(console) == nil) {
			errs = append(errs, fmt.Errorf("%s goes to every link, whose thief could then pose as the console %s: "+
				"put in one that names only links, and give consoles another, with its own key, in %s", links.path, console, ownConsoleFile))
		}
	}
	return errors.Join(errs...)
}

func (c *ownCertificate) check(hosts []string, now time.Time) error {
	if c == nil {
		return nil
	}
	errs := []error{lapse(c.path, c.leaf, now)}
	for _, host := range hosts {
		if c.leaf.VerifyHostname(host) != nil {
			errs = append(errs, fmt.Errorf("%s does not name %s, so browsers would refuse it there", c.path, host))
		}
	}
	return errors.Join(errs...)
}
