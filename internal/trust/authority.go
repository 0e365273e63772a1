package trust

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// The files of the authority's folder, besides manifestFile and passwordFile.
const (
	nodeRootFile       = "node-root.pem"
	controllerRootFile = "controller-root.pem"
	publicRootFile     = "public-root.pem"
	ticketFile         = "ticket-key.pem"
	// Every public key in this folder may sign tickets: ticketFile's, those before it, and the venue's own.
	ticketKeysFolder = "ticket-keys"
	// If the venue puts its own certificate, chain and key in this file, browsers see that.
	ownPublicFile = "own-certificate.pem"
)

const (
	day      = 24 * time.Hour
	rootLife = 20 * 365 * day
	certLife = 365 * day
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = day
)

// Authority holds a venue's root keys. It is safe for concurrent use.
type Authority struct {
	// Controllers have a root of their own, the only one that etcd trusts. What browsers see has a third, so that the
	// key that a link shows to strangers is no good between nodes.
	nodeRoot, controllerRoot, publicRoot *tls.Certificate
	manifestKey, ticketKey               ed25519.PrivateKey
	ticketKeys, ownPublic                []byte // as PEM
	password                             []byte
}

// NewAuthority makes new root keys in dir, which must not hold any.
func NewAuthority(dir string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, nodeRootFile)); err == nil {
		return nil, fmt.Errorf("%s already holds an authority", dir)
	}
	files := map[string][]byte{manifestFile: encodePrivate(newSigningKey())}
	for file, name := range map[string]string{nodeRootFile: "nodes", controllerRootFile: "controllers", publicRootFile: "public"} {
		var err error
		files[file], err = certify(&x509.Certificate{
			Subject: pkix.Name{CommonName: "Kestrel " + name}, NotAfter: time.Now().Add(rootLife),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}, nil)
		if err != nil {
			return nil, err
		}
	}
	if err := writeFiles(dir, files); err != nil {
		return nil, err
	}
	if err := errors.Join(RotateTicketKey(dir), RotatePassword(dir)); err != nil {
		return nil, err
	}
	return OpenAuthority(dir)
}

// RotateTicketKey gives the authority in dir a new key to sign tickets with. Tickets of the old key stay good for as
// long as its file stays in the folder ticket-keys.
func RotateTicketKey(dir string) error {
	key := newSigningKey()
	name := "kestrel-" + time.Now().UTC().Format("2006-01-02T150405.000000") + ".pem"
	if err := writeFiles(filepath.Join(dir, ticketKeysFolder), map[string][]byte{name: encodePublic(key.Public())}); err != nil {
		return err
	}
	return writeFiles(dir, map[string][]byte{ticketFile: encodePrivate(key)})
}

// OpenAuthority reads a folder that NewAuthority has filled.
func OpenAuthority(dir string) (*Authority, error) {
	a := new(Authority)
	var errs [8]error
	if a.nodeRoot, errs[0] = readCertificate(filepath.Join(dir, nodeRootFile)); errs[0] != nil {
		return nil, errs[0]
	}
	a.controllerRoot, errs[1] = readCertificate(filepath.Join(dir, controllerRootFile))
	a.publicRoot, errs[2] = readCertificate(filepath.Join(dir, publicRootFile))
	a.manifestKey, errs[3] = readSigningKey(filepath.Join(dir, manifestFile))
	a.ticketKey, errs[4] = readSigningKey(filepath.Join(dir, ticketFile))
	a.ticketKeys, errs[5] = readTicketKeys(filepath.Join(dir, ticketKeysFolder))
	a.ownPublic, errs[6] = readOwnPublic(filepath.Join(dir, ownPublicFile))
	a.password, errs[7] = readPrivate(filepath.Join(dir, passwordFile))
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	return a, nil
}

func readTicketKeys(folder string) ([]byte, error) {
	files, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	var all []byte
	for _, file := range files {
		keys, err := readPublicKeys(filepath.Join(folder, file.Name()))
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			all = append(all, encodePublic(key)...)
		}
	}
	if all == nil {
		return nil, fmt.Errorf("%s holds no key, so no ticket would be good", folder)
	}
	return all, nil
}

func readOwnPublic(path string) ([]byte, error) {
	if _, err := readCertificate(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// Issue fills dir with fresh certificates for id, valid for the given host names and addresses, and with the other
// keys that its role needs.
func (a *Authority) Issue(dir string, id Identity, hosts ...string) (err error) {
	files := map[string][]byte{
		rootsFile:       slices.Concat(encodeCert(a.nodeRoot.Leaf.Raw), encodeCert(a.controllerRoot.Leaf.Raw)),
		publicRootsFile: encodeCert(a.publicRoot.Leaf.Raw),
		manifestsFile:   encodePublic(a.manifestKey.Public()),
		ticketsFile:     a.ticketKeys,
	}
	root := a.nodeRoot
	switch id.Role {
	case Controller:
		root = a.controllerRoot
		files[storeRootsFile] = encodeCert(root.Leaf.Raw)
		files[signInFile] = signInKey(string(a.password))
	case Operator:
		files[passwordFile] = a.password
	case Origin:
		files[manifestFile] = encodePrivate(a.manifestKey)
	}
	if id.Role == Link || id.Role == Controller {
		if files[publicFile], err = a.publicCertificate(id.Name, hosts); err != nil {
			return err
		}
	}
	cert := leaf(id.Name, hosts)
	cert.URIs = []*url.URL{id.uri()}
	cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	if files[nodeFile], err = certify(cert, root); err != nil {
		return err
	}
	return writeFiles(dir, files)
}

func (a *Authority) publicCertificate(name string, hosts []string) ([]byte, error) {
	if a.ownPublic != nil {
		return a.ownPublic, nil
	}
	return certify(leaf(name, hosts), a.publicRoot)
}

// PhoneRoots vouches for what PhoneTLS shows, unless the venue has put in its own certificate.
func (a *Authority) PhoneRoots() *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(a.publicRoot.Leaf)
	return roots
}

// ManifestKeys check manifests.
func (a *Authority) ManifestKeys() []ed25519.PublicKey {
	return []ed25519.PublicKey{a.manifestKey.Public().(ed25519.PublicKey)}
}

func leaf(name string, hosts []string) *x509.Certificate {
	cert := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(certLife),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, host)
		}
	}
	return cert
}

// certify makes a key and has root sign its certificate, or the key itself if root is nil. It returns both as PEM.
func certify(cert *x509.Certificate, root *tls.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if root == nil {
		root = &tls.Certificate{Leaf: cert, PrivateKey: key}
	}
	cert.NotBefore = time.Now().Add(-backdating)
	der, err := x509.CreateCertificate(rand.Reader, cert, root.Leaf, key.Public(), root.PrivateKey)
	if err != nil {
		return nil, err
	}
	return slices.Concat(encodeCert(der), encodePrivate(key)), nil
}

func newSigningKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness does not fail
	return key
}

func writeFiles(dir string, files map[string][]byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, text := range files {
		if err := atomicfile.Write(filepath.Join(dir, name), text); err != nil {
			return err
		}
	}
	return nil
}
