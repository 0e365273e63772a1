package trust

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

func encodeCert(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// encodePrivate and encodePublic are given only keys that were made or parsed here, which always marshal.
func encodePrivate(key crypto.Signer) []byte {
	der, _ := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
}

func encodePublic(key crypto.PublicKey) []byte {
	der, _ := x509.MarshalPKIXPublicKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})
}

// readPrivate refuses a key that other users of the machine could have read.
func readPrivate(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s is open to all users (mode %04o): chmod 600 it", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}

// secretLength is that of 128 random bits, as rand.Text writes them.
const secretLength = 26

// readSecret reads a password or a key like one. A file that was cut short would be a secret that anyone can guess.
func readSecret(path string) ([]byte, error) {
	text, err := readPrivate(path)
	if length := len(bytes.TrimSpace(text)); err == nil && length < secretLength {
		return nil, fmt.Errorf("%s has %d characters, want at least %d: restore it, or replace it with kestrel init --new-%s",
			path, length, secretLength, filepath.Base(path))
	}
	return text, err
}

// readBlocks reads a file of PEM blocks, and refuses one that ends inside a block.
func readBlocks(path string) (blocks []*pem.Block, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(text)
	for ; block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if bytes.Contains(rest, []byte("-----")) {
		return nil, fmt.Errorf("%s is cut short", path)
	}
	return blocks, nil
}

func readSigningKey(path string) (ed25519.PrivateKey, error) {
	text, err := readPrivate(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 private key", path)
}

func readPublicKeys(path string) ([]crypto.PublicKey, error) {
	blocks, err := readBlocks(path)
	if err != nil {
		return nil, err
	}
	var keys []crypto.PublicKey
	for _, block := range blocks {
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: want blocks of PUBLIC KEY, found %s: %w", path, block.Type, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s holds no public key", path)
	}
	return keys, nil
}

func readRoots(path string) (roots []*x509.Certificate, err error) {
	blocks, err := readBlocks(path)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		root, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		roots = append(roots, root)
	}
	if len(roots) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return roots, nil
}

func poolOf(roots []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range roots {
		pool.AddCert(root)
	}
	return pool
}

// hasKey tells whether a public key is among others.
func hasKey(keys []crypto.PublicKey, key crypto.PublicKey) bool {
	one, ok := key.(interface{ Equal(crypto.PublicKey) bool })
	return ok && slices.ContainsFunc(keys, one.Equal)
}
