package rig

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/node"
)

// Expire signs a certificate again, to run out at the given time. dir is a node's folder, beside the authority's. file
// is node.pem or public.pem, and root is node, controller or public.
func Expire(t testing.TB, dir, file, root string, at time.Time) {
	t.Helper()
	rootFile := filepath.Join(filepath.Dir(dir), node.AuthorityFolder, "roots", "0001", root+"-root.pem")
	signer, err := tls.LoadX509KeyPair(rootFile, rootFile)
	Must(t, err)
	file = filepath.Join(dir, node.KeysFolder, file)
	text, err := os.ReadFile(file)
	Must(t, err)
	block, key := pem.Decode(text)
	cert, err := x509.ParseCertificate(block.Bytes)
	Must(t, err)
	cert.NotAfter = at
	block.Bytes, err = x509.CreateCertificate(rand.Reader, cert, signer.Leaf, cert.PublicKey, signer.PrivateKey)
	Must(t, err)
	Must(t, os.WriteFile(file, append(pem.EncodeToMemory(block), key...), 0o600))
}
