package trust

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
)

// An authority's roots come in generations, each a numbered folder under rootsFolder, and nodes and phones trust them
// all. The newest is a spare that has signed nothing, and the one before it signs. So when one more is added, the one
// that then signs is already known everywhere, also to phones that are playing and to etcd, which never look again.
const (
	rootsFolder = "roots"

	// The files of a generation, besides manifestFile.
	nodeRootFile       = "node-root.pem"
	controllerRootFile = "controller-root.pem"
	publicRootFile     = "public-root.pem"
)

const rootLife = 20 * 365 * day

// roots is one generation.
type roots struct {
	// Controllers have a root of their own, the only one that etcd trusts. What browsers see has a third, so that the
	// key that a link shows to strangers is no good between nodes.
	node, controller, public *tls.Certificate
	manifestKey, planKey     ed25519.PrivateKey
}

func (r roots) valid(now time.Time) error {
	const what = "the root that signs"
	return cmp.Or(lapse(what, r.node.Leaf, now), lapse(what, r.controller.Leaf, now))
}

// RotateRoots has the spare roots and manifest key of the authority in dir sign from now on, and makes a new spare.
// What the old ones signed stays good until DropOldRoots.
func RotateRoots(dir string) error {
	files := map[string][]byte{manifestFile: encodePrivate(newSigningKey())}
	for file, name := range map[string]string{nodeRootFile: "nodes", controllerRootFile: "controllers", publicRootFile: "public"} {
		var err error
		files[file], err = certify(&x509.Certificate{
			Subject: pkix.Name{CommonName: "Kestrel " + name}, NotAfter: time.Now().Add(rootLife),
			IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
		}, nil)
		if err != nil {
			return err
		}
	}
	folders, err := generationsIn(dir)
	if err != nil {
		return err
	}
	var newest int
	if len(folders) > 0 {
		_, _ = fmt.Sscanf(filepath.Base(folders[0]), "%d", &newest) // generationsIn has matched its digits
	}
	draft := filepath.Join(dir, rootsFolder, "draft")
	if err := writeFiles(draft, files); err != nil {
		return err
	}
	if err := os.Rename(draft, filepath.Join(dir, rootsFolder, fmt.Sprintf("%04d", newest+1))); err != nil {
		return err
	}
	return atomicfile.SyncFolder(filepath.Dir(draft))
}

// DropOldRoots deletes the generations that no longer sign. Each is renamed first, so that none is ever half there.
func DropOldRoots(dir string) error {
	folders, err := generationsIn(dir)
	for _, folder := range folders[min(2, len(folders)):] {
		dropped := filepath.Join(dir, rootsFolder, "dropped")
		err = errors.Join(err, os.RemoveAll(dropped), os.Rename(folder, dropped), os.RemoveAll(dropped))
	}
	return errors.Join(err, atomicfile.SyncFolder(filepath.Join(dir, rootsFolder)))
}

// RootsReplacedAt is when old roots that are still trusted stopped signing. It is zero if there are none, or they cannot be read.
func RootsReplacedAt(dir string) time.Time {
	all, _ := readGenerations(dir)
	if len(all) <= 2 {
		return time.Time{}
	}
	return all[1].node.Leaf.NotBefore.Add(backdating) // the spare was made then
}

// generationsIn lists an authority's generations, the newest first.
func generationsIn(dir string) (folders []string, err error) {
	entries, err := os.ReadDir(filepath.Join(dir, rootsFolder))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range slices.Backward(entries) {
		if numbered, _ := filepath.Match("[0-9][0-9][0-9][0-9]", entry.Name()); numbered {
			folders = append(folders, filepath.Join(dir, rootsFolder, entry.Name()))
		}
	}
	return folders, err
}

// readGenerations puts the one that signs first, since phones try the manifests' keys in order.
func readGenerations(dir string) ([]roots, error) {
	folders, err := generationsIn(dir)
	if err != nil {
		return nil, err
	}
	if len(folders) < 2 {
		return nil, fmt.Errorf("%s is not an authority made by kestrel init: it lacks its %s", dir, rootsFolder)
	}
	all := make([]roots, len(folders))
	for i, folder := range folders {
		var errs [4]error
		all[i].node, errs[0] = readCertificate(filepath.Join(folder, nodeRootFile))
		all[i].controller, errs[1] = readCertificate(filepath.Join(folder, controllerRootFile))
		all[i].public, errs[2] = readCertificate(filepath.Join(folder, publicRootFile))
		all[i].manifestKey, errs[3] = readSigningKey(filepath.Join(folder, manifestFile))
		if err := errors.Join(errs[:]...); err != nil {
			return nil, err
		}
		if all[i].planKey, err = planKeyOf(all[i].controller); err != nil {
			return nil, err
		}
	}
	all[0], all[1] = all[1], all[0]
	return all, nil
}

// trusted is the files by which a node knows every generation.
func (a *Authority) trusted() map[string][]byte {
	files := map[string][]byte{}
	for _, r := range a.generations {
		controller := encodeCert(r.controller.Leaf.Raw)
		files[rootsFile] = slices.Concat(files[rootsFile], encodeCert(r.node.Leaf.Raw), controller)
		files[storeRootsFile] = append(files[storeRootsFile], controller...)
		files[publicRootsFile] = append(files[publicRootsFile], encodeCert(r.public.Leaf.Raw)...)
		files[manifestsFile] = append(files[manifestsFile], encodePublic(r.manifestKey.Public())...)
		files[planKeysFile] = append(files[planKeysFile], encodePublic(r.planKey.Public())...)
	}
	return files
}

// PhoneRoots vouches for what PhoneTLS shows, unless the venue has put in its own certificate.
func (a *Authority) PhoneRoots() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, r := range a.generations {
		pool.AddCert(r.public.Leaf)
	}
	return pool
}

// ManifestKeys check manifests.
func (a *Authority) ManifestKeys() (keys []ed25519.PublicKey) {
	for _, r := range a.generations {
		keys = append(keys, r.manifestKey.Public().(ed25519.PublicKey))
	}
	return keys
}
