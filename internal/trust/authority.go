package trust

import (
	"crypto"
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
	"strings"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// The files of the authority's folder, besides rootsFolder, passwordFile, cameraKeyFile and sealKeyFile.
const (
	ticketFile = "ticket-key.pem"
	// Every public key in this folder may sign tickets: ticketFile's, those before it, and the venue's own.
	ticketKeysFolder = "ticket-keys"
	// If the venue puts its own certificate, chain and key in one of these files, browsers see that: of links, and of
	// consoles. They are two, since links may be stolen.
	ownPublicFile  = "own-certificate.pem"
	ownConsoleFile = "console-certificate.pem"
)

const (
	day      = 24 * time.Hour
	certLife = 365 * day
	// backdating lets a node whose clock is behind accept a new certificate.
	backdating = day
)

// Authority holds a venue's root keys. It is safe for concurrent use.
type Authority struct {
	generations         []roots // the first signs
	ticketKey           ed25519.PrivateKey
	ticketKeys          []crypto.PublicKey
	own                 map[Role]*ownCertificate // nil for a role that shows the authority's
	password, cameraKey []byte
	sealKey             []byte
}

// NewAuthority makes new root keys in dir, which must not hold any.
func NewAuthority(dir string) (*Authority, error) {
	if _, err := os.Stat(filepath.Join(dir, rootsFolder)); err == nil {
		return nil, fmt.Errorf("%s already holds an authority", dir)
	}
	// The first roots sign, and the second are their spare.
	for _, rotate := range []func(string) error{RotateRoots, RotateRoots, RotateTicketKey, RotatePassword, RotateCameraKey, RotateSealKey} {
		if err := rotate(dir); err != nil {
			return nil, err
		}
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
func OpenAuthority(dir string) (*Authority, error) { return openAuthority(dir, Changes{}) }

// openAuthority excuses the files that are about to be replaced.
func openAuthority(dir string, excused Changes) (*Authority, error) {
	a := &Authority{own: map[Role]*ownCertificate{}}
	var errs [8]error
	if a.generations, errs[0] = readGenerations(dir); errs[0] != nil {
		return nil, errs[0]
	}
	a.own[Link], errs[1] = readOwnCertificate(filepath.Join(dir, ownPublicFile))
	a.own[Controller], errs[2] = readOwnCertificate(filepath.Join(dir, ownConsoleFile))
	a.ticketKeys, errs[3] = readTicketKeys(filepath.Join(dir, ticketKeysFolder))
	if !excused.TicketKey {
		a.ticketKey, errs[4] = readSigningKey(filepath.Join(dir, ticketFile))
		if errs[3] == nil && len(a.ticketKeys) == 0 {
			errs[3] = fmt.Errorf("%s holds no key, so no ticket would be good", filepath.Join(dir, ticketKeysFolder))
		}
	}
	if !excused.Password {
		a.password, errs[5] = readSecret(filepath.Join(dir, passwordFile))
	}
	if !excused.CameraKey {
		a.cameraKey, errs[6] = readSecret(filepath.Join(dir, cameraKeyFile))
	}
	if !excused.SealKey {
		if a.sealKey, errs[7] = readSecret(filepath.Join(dir, sealKeyFile)); errors.Is(errs[7], fs.ErrNotExist) {
			errs[7] = fmt.Errorf("%w: restore it or, if the venue never had one, run kestrel init with --new-seal-key", errs[7])
		}
	}
	if err := errors.Join(errs[:]...); err != nil {
		return nil, err
	}
	return a, nil
}

func readTicketKeys(folder string) (all []crypto.PublicKey, err error) {
	files, err := os.ReadDir(folder)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		keys, err := readPublicKeys(filepath.Join(folder, file.Name()))
		if err != nil {
			return nil, err
		}
		all = append(all, keys...)
	}
	return all, nil
}

// Issue fills dir with fresh certificates for id, valid for the given host names and addresses, and with the other
// keys that its role needs.
func (a *Authority) Issue(dir string, id Identity, hosts ...string) error {
	files, err := a.filesFor(id, hosts)
	if err != nil {
		return err
	}
	return writeFiles(dir, files)
}

// Refresh is Issue, but keeps each certificate in dir that says what a fresh one would, and has half its life left.
// So it leaves the same bytes until something has changed.
func (a *Authority) Refresh(dir string, id Identity, hosts ...string) error {
	files, err := a.filesFor(id, hosts)
	if err != nil {
		return err
	}
	for _, name := range []string{nodeFile, publicFile} {
		if files[name] == nil || name == publicFile && a.own[id.Role] != nil {
			continue
		}
		fresh, err := tls.X509KeyPair(files[name], files[name])
		if err != nil {
			return err
		}
		if old, err := readCertificate(filepath.Join(dir, name)); err == nil && standsFor(old.Leaf, fresh.Leaf, time.Now()) {
			delete(files, name)
		}
	}
	return writeFiles(dir, files)
}

// standsFor tells whether an old certificate has the signer and the names of a fresh one, and half its life left.
func standsFor(old, fresh *x509.Certificate, now time.Time) bool {
	names := func(c *x509.Certificate) string {
		return fmt.Sprint(c.AuthorityKeyId, c.URIs, c.DNSNames, c.IPAddresses)
	}
	return names(old) == names(fresh) && now.After(old.NotBefore) && old.NotAfter.Sub(now) > certLife/2
}

func (a *Authority) filesFor(id Identity, hosts []string) (_ map[string][]byte, err error) {
	files, signer := a.trusted(), a.generations[0]
	for _, key := range a.ticketKeys {
		files[ticketsFile] = append(files[ticketsFile], encodePublic(key)...)
	}
	root := signer.node
	switch id.Role {
	case Controller:
		root = signer.controller
		files[planKeyFile] = encodePrivate(signer.planKey)
		files[signInFile] = signInKey(string(a.password))
		files[sealKeyFile] = a.sealKey
	case Link:
		files[doorSealKeyFile] = []byte(proto.DoorSealKey(strings.TrimSpace(string(a.sealKey)), id.Edge) + "\n")
	case Operator:
		files[passwordFile] = a.password
	case Origin:
		files[manifestFile] = encodePrivate(signer.manifestKey)
	case Encoder:
		files[cameraKeyFile] = a.cameraKey
	}
	if err := signer.valid(time.Now()); err != nil {
		return nil, fmt.Errorf("%w: if this machine's clock is right, run init with --new-roots until this passes", err)
	}
	if own := a.own[id.Role]; own != nil {
		files[publicFile] = own.text
	} else if id.Role == Link || id.Role == Controller {
		if files[publicFile], err = a.publicCertificate(id.Name, hosts); err != nil {
			return nil, err
		}
	}
	cert := leaf(id.Name, hosts)
	cert.URIs = []*url.URL{id.uri()}
	cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	files[nodeFile], err = certify(cert, root)
	return files, err
}

func (a *Authority) publicCertificate(name string, hosts []string) ([]byte, error) {
	return certify(leaf(name, hosts), a.generations[0].public)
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
	if err := atomicfile.MakeFolder(dir); err != nil {
		return err
	}
	for name, text := range files {
		if err := atomicfile.WriteDurably(filepath.Join(dir, name), text); err != nil {
			return err
		}
	}
	return nil
}
