// Package trust is keys, certificates and tickets: who a node is, what its role lets it do, and who may watch.
//
// An Authority, which stays off the network, fills one folder for each node. Keys is that folder, loaded.
package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Role is what the holder of a certificate may do.
type Role string

// The roles.
const (
	Controller Role = "controller"
	Link       Role = "link"
	Origin     Role = "origin"
	Encoder    Role = "encoder"
	Operator   Role = "operator"
	Locator    Role = "locator"
)

// Identity is what a certificate says of its holder.
type Identity struct {
	Role Role
	Name string
	Edge plan.EdgeID // for the role Link only
}

// An identity travels as the URI kestrel://role/name/edge.
const scheme = "kestrel"

func (id Identity) uri() *url.URL {
	return &url.URL{Scheme: scheme, Host: string(id.Role), Path: fmt.Sprintf("/%s/%d", id.Name, id.Edge)}
}

func identityOf(cert *x509.Certificate) (Identity, error) {
	for _, uri := range cert.URIs {
		name, link, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
		if id, err := strconv.ParseUint(link, 10, 16); uri.Scheme == scheme && err == nil {
			return Identity{Role: Role(uri.Host), Name: name, Edge: plan.EdgeID(id)}, nil
		}
	}
	return Identity{}, errors.New("the certificate names no role")
}

// PeerOf is the other end of a connection that was made with ServerTLS or ClientTLS, which have verified it.
func PeerOf(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer has no certificate")
	}
	return identityOf(state.PeerCertificates[0])
}

// The files of a node's folder. A certificate shares a file with its key, so that one rename replaces both.
const (
	nodeFile        = "node.pem"          // the node's certificate and key
	rootsFile       = "roots.pem"         // the roots of all nodes' certificates
	storeRootsFile  = "store-roots.pem"   // the roots of controllers' certificates alone
	publicFile      = "public.pem"        // links and controllers: the certificate and key that browsers see
	publicRootsFile = "public-roots.pem"  // its root, unless the venue has put in its own
	manifestFile    = "manifest-key.pem"  // origins
	manifestsFile   = "manifest-keys.pem" // the public keys of manifests
	planKeyFile     = "plan-key.pem"      // controllers: signs the IDs of plans
	planKeysFile    = "plan-keys.pem"     // the public keys of those signatures
	ticketsFile     = "ticket-keys.pem"   // the public keys of tickets
	passwordFile    = "password"          // the operator's, for the console
	cameraKeyFile   = "camera-key"        // the encoder's: the master key, from which each camera's is derived
	sealKeyFile     = "seal-key"          // controllers: gives the secret of every ticket
	doorSealKeyFile = "door-seal-key"     // edges: gives the secrets of the tickets that this one makes
	signInFile      = "sign-in-key"       // controllers: the password's hash
)

// RadiusSecretFile is the locator's: what access points sign their accounting with.
const RadiusSecretFile = "radius-secret"
