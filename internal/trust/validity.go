package trust

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"
)

// Certificates are checked only when a connection is made. So one that runs out harms nothing at first, and then shows
// as a node that never comes back from its next restart. This file puts the cause into words, at both ends.

// refusalLife is how long a refused peer is remembered. Nodes dial again several times a second while they need to.
const refusalLife = 10 * time.Second

// lapse says why a certificate is not valid at now, if its dates are the reason. what names it in the sentence.
func lapse(what string, cert *x509.Certificate, now time.Time) error {
	format := func(t time.Time) string { return t.UTC().Format(time.DateTime + " UTC") }
	switch {
	case now.After(cert.NotAfter):
		return fmt.Errorf("%s expired at %s", what, format(cert.NotAfter))
	case now.Before(cert.NotBefore):
		return fmt.Errorf("%s is not valid until %s, so a clock is wrong, here or where it was made", what, format(cert.NotBefore))
	}
	return nil
}

// rootOf is nil if none of the trusted roots has signed the certificate. It takes no heed of dates.
func (r *keyring) rootOf(cert *x509.Certificate) *x509.Certificate {
	for _, root := range r.rootList {
		if bytes.Equal(cert.AuthorityKeyId, root.SubjectKeyId) && cert.CheckSignatureFrom(root) == nil {
			return root
		}
	}
	return nil
}

// own is the certificates that the node needs, by what they are called after its name.
func (r *keyring) own() map[string]*x509.Certificate {
	certs := map[string]*x509.Certificate{"certificate": r.node.Leaf}
	if r.root != nil {
		certs["root certificate"] = r.root
	}
	if r.public != nil {
		certs["public certificate"] = r.public.Leaf
	}
	return certs
}

func (r *keyring) valid(now time.Time) error {
	var lapses []error
	certs := r.own()
	for _, what := range slices.Sorted(maps.Keys(certs)) {
		lapses = append(lapses, lapse(r.identity.Name+"'s "+what, certs[what], now))
	}
	return errors.Join(lapses...)
}

// Valid is nil while the node's own certificates and their root are all within their dates.
func (k *Keys) Valid(now time.Time) error { return k.current.Load().valid(now) }

// Expires is when the first of them runs out.
func (k *Keys) Expires() time.Time {
	certs := slices.Collect(maps.Values(k.current.Load().own()))
	return slices.MinFunc(certs, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// refusals is the peers that were lately turned away for their dates. Only certificates that a trusted root has signed
// get in, so strangers can neither fill it nor put words into it.
type refusals struct {
	mu     sync.Mutex
	byName map[string]refusal
}

type refusal struct {
	why error
	at  time.Time
}

// checkChain verifies a peer's certificate, and keeps the refusals up to date.
func (k *Keys) checkChain(name string, cert *x509.Certificate) error {
	ring, now := k.current.Load(), time.Now()
	_, err := cert.Verify(x509.VerifyOptions{Roots: ring.roots, CurrentTime: now})
	if err == nil {
		k.refusals.note(name, refusal{})
	} else if root := ring.rootOf(cert); root != nil {
		if why := cmp.Or(lapse(name+"'s root certificate", root, now), lapse(name+"'s certificate", cert, now)); why != nil {
			if k.refusals.note(name, refusal{why, now}) {
				slog.Error("refusing a peer", "why", why)
			}
			return why
		}
	}
	return err
}

// note tells whether the peer had not been refused lately.
func (r *refusals) note(name string, next refusal) (first bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]refusal{}
	}
	first = time.Since(r.byName[name].at) > refusalLife
	r.byName[name] = next
	return first
}

// Refused says which peers have lately been turned away because a certificate was outside its dates.
func (k *Keys) Refused() error {
	k.refusals.mu.Lock()
	defer k.refusals.mu.Unlock()
	var recent []error
	for _, r := range k.refusals.byName {
		if time.Since(r.at) <= refusalLife {
			recent = append(recent, r.why)
		}
	}
	slices.SortFunc(recent, func(a, b error) int { return cmp.Compare(a.Error(), b.Error()) })
	return errors.Join(recent...)
}
