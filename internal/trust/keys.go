package trust

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Keys is one node's folder of keys. It is safe for concurrent use, and the TLS configurations that it hands out
// follow Reload.
type Keys struct {
	dir      string
	current  atomic.Pointer[keyring]
	revoked  atomic.Pointer[[]string]
	refusals refusals
	changed  atomic.Pointer[chan struct{}] // closed and replaced at each change of current or revoked

	doors     atomic.Pointer[Doors]
	published atomic.Pointer[[]PublishedKey]
	revokedAt atomic.Pointer[map[plan.ViewerID]int64]

	reloading sync.Mutex // guards storeDir, and keeps its files in step with current
	storeDir  string     // see StoreFiles
}

// keyring is one reading of the folder. It is never changed. Digest must cover all that is in it.
type keyring struct {
	identity       Identity
	node, public   *tls.Certificate // public is nil for roles that no browser meets
	roots          *x509.CertPool
	rootList       []*x509.Certificate // what is in roots
	root           *x509.Certificate   // the one that signed node, or nil
	manifestKey    ed25519.PrivateKey
	manifestKeys   []ed25519.PublicKey
	planKey        ed25519.PrivateKey
	planKeys       []crypto.PublicKey
	ticketKeys     []crypto.PublicKey
	signInKey      []byte
	cameraKey      []byte
	radiusSecret   []byte // only for Digest
	sealKey        string
	doorSealKey    string
	doors          sync.Map // the certificates that door has checked against these roots
	edgeSignatures map[plan.EdgeID][]byte
	storeFiles     map[string][]byte // a controller's files for etcd, by name
}

// Load reads a folder that Authority.Issue has filled.
func Load(dir string) (*Keys, error) {
	k := &Keys{dir: dir}
	k.SetDoors(Doors{})
	k.SetPublishedKeys(nil)
	k.SetRevocations(nil)
	k.changed.Store(new(make(chan struct{})))
	if err := k.Reload(); err != nil {
		return nil, err
	}
	return k, nil
}

// Reload reads the folder again, and new connections use the new keys. On an error the old keys stay.
func (k *Keys) Reload() error {
	k.reloading.Lock()
	defer k.reloading.Unlock()
	ring, err := readKeyring(k.dir)
	if err != nil {
		return err
	}
	if old, now := k.current.Load(), time.Now(); old != nil {
		if old.identity != ring.identity {
			return fmt.Errorf("the new certificate is for %v, and this node is %v", ring.identity, old.identity)
		}
		if err := ring.valid(now); err != nil && old.valid(now) == nil {
			return fmt.Errorf("keeping the old keys, since among the new ones %w", err)
		}
	}
	if k.storeDir != "" {
		if err := ring.copyStoreFiles(k.storeDir); err != nil {
			return fmt.Errorf("keeping the old keys, since the store cannot be given the new ones: %w", err)
		}
	}
	k.current.Store(ring)
	k.announce()
	return nil
}

// Changed is closed at the next Reload or Revoke.
func (k *Keys) Changed() <-chan struct{} { return *k.changed.Load() }

func (k *Keys) announce() { close(*k.changed.Swap(new(make(chan struct{})))) }

func readKeyring(dir string) (*keyring, error) {
	var ring keyring
	var err error
	if ring.node, err = readCertificate(filepath.Join(dir, nodeFile)); err != nil {
		return nil, err
	}
	if ring.identity, err = identityOf(ring.node.Leaf); err != nil {
		return nil, err
	}
	if ring.rootList, err = readRoots(filepath.Join(dir, rootsFile)); err != nil {
		return nil, err
	}
	ring.roots, ring.root = poolOf(ring.rootList), ring.rootOf(ring.node.Leaf)
	if ring.ticketKeys, err = readPublicKeys(filepath.Join(dir, ticketsFile)); err != nil {
		return nil, err
	}
	manifestKeys, err := readPublicKeys(filepath.Join(dir, manifestsFile))
	if err != nil {
		return nil, err
	}
	for _, key := range manifestKeys {
		if key, ok := key.(ed25519.PublicKey); ok {
			ring.manifestKeys = append(ring.manifestKeys, key)
		}
	}
	if ring.identity.Role == Link { // for the plan that it has saved
		if ring.planKeys, err = readPublicKeys(filepath.Join(dir, planKeysFile)); err != nil {
			return nil, err
		}
		doorSealKey, err := readSecret(filepath.Join(dir, doorSealKeyFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // only open doors need it, and WalkInTicket says so
			return nil, err
		}
		ring.doorSealKey = string(bytes.TrimSpace(doorSealKey))
		if ring.edgeSignatures, err = readEdgeSignatures(dir); err != nil {
			return nil, err
		}
	}
	switch ring.identity.Role {
	case Controller:
		var errs [5]error
		var sealKey []byte
		ring.signInKey, errs[0] = readSignInKey(filepath.Join(dir, signInFile))
		ring.planKey, errs[1] = readSigningKey(filepath.Join(dir, planKeyFile))
		ring.planKeys, errs[2] = readPublicKeys(filepath.Join(dir, planKeysFile))
		ring.storeFiles, errs[3] = readStoreFiles(dir, ring.node)
		sealKey, errs[4] = readSecret(filepath.Join(dir, sealKeyFile))
		if err := errors.Join(errs[:]...); err != nil {
			return nil, err
		}
		ring.sealKey = string(bytes.TrimSpace(sealKey))
		fallthrough
	case Link:
		ring.public, err = readCertificate(filepath.Join(dir, publicFile))
	case Origin:
		ring.manifestKey, err = readSigningKey(filepath.Join(dir, manifestFile))
	case Locator:
		if ring.radiusSecret, err = os.ReadFile(filepath.Join(dir, RadiusSecretFile)); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	case Encoder:
		ring.cameraKey, err = readSecret(filepath.Join(dir, cameraKeyFile))
	}
	return &ring, err
}

func readCertificate(path string) (*tls.Certificate, error) {
	text, err := readPrivate(path)
	if err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &cert, nil
}

// Identity is who this node is.
func (k *Keys) Identity() Identity { return k.current.Load().identity }

// Signer names the root that signed this node's certificate.
func (k *Keys) Signer() []byte { return k.current.Load().node.Leaf.AuthorityKeyId }

// Digest is the same for two Keys only if they have loaded the same keys. It gives none of them away.
func (k *Keys) Digest() []byte {
	r, hash := k.current.Load(), sha256.New()
	certificates := append([]*x509.Certificate{r.node.Leaf}, r.rootList...)
	if r.public != nil {
		fmt.Fprintln(hash, r.public.Certificate) // with its chain
	}
	for _, certificate := range certificates {
		fmt.Fprintln(hash, certificate.Raw)
	}
	for _, key := range slices.Concat(r.ticketKeys, r.planKeys) {
		hash.Write(encodePublic(key))
	}
	fmt.Fprintln(hash, r.manifestKey, r.manifestKeys, r.planKey, r.signInKey, r.cameraKey, r.sealKey, r.storeFiles, r.edgeSignatures, r.doorSealKey)
	hash.Write(r.radiusSecret)
	return hash.Sum(nil)
}

// ServerTLS admits only clients that have one of the allowed roles.
func (k *Keys) ServerTLS(allow ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		ClientAuth:       tls.RequireAnyClientCert,
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.current.Load().node, nil },
		VerifyConnection: func(state tls.ConnectionState) error { return k.verify(state, allow...) },
	}
}

// ClientTLS talks only to a server of the wanted role, under whatever host name it is reached.
func (k *Keys) ClientTLS(want Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		InsecureSkipVerify:   true, // the stock check wants a host name and fixed roots; VerifyConnection takes its place
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return k.current.Load().node, nil },
		VerifyConnection:     func(state tls.ConnectionState) error { return k.verify(state, want) },
	}
}

// Revoke stops trusting the named nodes, in place of those named before.
func (k *Keys) Revoke(names []string) {
	k.revoked.Store(&names)
	k.announce()
}

// StillTrusts is nil unless the peer of a verified connection has since been revoked, or its root dropped. It takes no
// heed of dates, so that a certificate that runs out during a match cuts nothing off.
func (k *Keys) StillTrusts(state tls.ConnectionState) error {
	peer, err := PeerOf(state)
	if err != nil {
		return err
	}
	if k.current.Load().rootOf(state.PeerCertificates[0]) == nil {
		return fmt.Errorf("the root of %s's certificate has been dropped", peer.Name)
	}
	return k.checkRevoked(peer.Name)
}

func (k *Keys) checkRevoked(name string) error {
	if revoked := k.revoked.Load(); revoked != nil && slices.Contains(*revoked, name) {
		return fmt.Errorf("%s is revoked", name)
	}
	return nil
}

func (k *Keys) verify(state tls.ConnectionState, allow ...Role) error {
	peer, err := PeerOf(state)
	if err != nil {
		return err
	}
	if err := k.checkChain(peer.Name, state.PeerCertificates[0]); err != nil {
		return err
	}
	if err := k.checkRevoked(peer.Name); err != nil {
		return err
	}
	if !slices.Contains(allow, peer.Role) {
		return fmt.Errorf("%s has the role %s, want %v", peer.Name, peer.Role, allow)
	}
	return nil
}

// PhoneTLS is what phones see of a link, and browsers of a console.
func (k *Keys) PhoneTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			if cert := k.current.Load().public; cert != nil {
				return cert, nil
			}
			return nil, errors.New("this node has no public certificate")
		},
	}
}

// StoreFiles names a controller's certificate, key and roots for etcd. etcd knows nothing of roles, so these roots vouch
// for controllers and for no one else.
//
// etcd takes only files, and reads them at every dial, so in the node's own folder it would find keys that Reload has
// refused. These are copies in dir, which from now on Reload replaces when it accepts new ones.
func (k *Keys) StoreFiles(dir string) (cert, key, ca string, err error) {
	k.reloading.Lock()
	defer k.reloading.Unlock()
	k.storeDir = dir
	return filepath.Join(dir, nodeFile), filepath.Join(dir, nodeFile), filepath.Join(dir, storeRootsFile), k.current.Load().copyStoreFiles(dir)
}

// readStoreFiles encodes the certificate that was read and checked, since its file may have changed since.
func readStoreFiles(dir string, node *tls.Certificate) (map[string][]byte, error) {
	roots, err := os.ReadFile(filepath.Join(dir, storeRootsFile))
	if err != nil {
		return nil, err
	}
	if !x509.NewCertPool().AppendCertsFromPEM(roots) {
		return nil, fmt.Errorf("%s: no certificates", filepath.Join(dir, storeRootsFile))
	}
	cert := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Leaf.Raw})
	return map[string][]byte{nodeFile: append(cert, encodePrivate(node.PrivateKey.(crypto.Signer))...), storeRootsFile: roots}, nil
}

// copyStoreFiles writes only what has changed, so that a full disk matters only then. Each start makes the copies
// again, so they need no sync.
func (r *keyring) copyStoreFiles(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, text := range r.storeFiles {
		path := filepath.Join(dir, name)
		if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, text) {
			continue
		}
		if err := atomicfile.Write(path, text); err != nil {
			return err
		}
	}
	return nil
}

// ManifestKey signs manifests. All origins have the same, and other nodes have none.
func (k *Keys) ManifestKey() ed25519.PrivateKey { return k.current.Load().manifestKey }

// ManifestKeys check manifests.
func (k *Keys) ManifestKeys() []ed25519.PublicKey { return k.current.Load().manifestKeys }
