package trust

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A stock player that has been sent to a link shows it only that link's proof. If that link is drained in its turn, it
// has no key to prove the ticket to the next. And whatever it can give the player, it can use itself once it is stolen.
//
// So it vouches for the player, under its own certificate, and the next link serves the player as its guest. The invariants:
//
//   - A voucher is good at one link, and only while its signer is trusted and the ticket's JWT is good.
//   - A guest is not the ticket's viewer. Nothing that is done with a voucher takes the fan's connections or share.
//   - A link has one guest for each viewer whose JWT it has seen, so it cannot make viewers up.
//
// A guest's ticket is written JWT.guest.CERTIFICATE.SIGNATURE.
//
// Edges that share a link pass players round all night, and each guest would have a share of that one link. So there a ticket that is
// marked as a stock player's stays its own viewer, and any other has one guest for all edges. A stolen edge gains no fan by this: a
// stock player that it has served goes wherever it says, and it cannot mark a phone's ticket.

const voucherPrefix = "guest."

// OnSharedLink is the pass as it counts on a link that edges share.
func (p Pass) OnSharedLink() Pass {
	switch {
	case p.Sponsor == nil:
	case p.madeForStock || proto.MarksStock(p.mark, p.publicHalf):
		p.Viewer = p.holder
	default:
		p.Viewer = ViewerOf(fmt.Sprintf("%d, guest of the edges", p.holder))
	}
	return p
}

// Vouch returns a ticket with which a player is this link's guest at another.
func (k *Keys) Vouch(token string, at plan.EdgeID) (string, error) {
	node, encode := k.current.Load().node, base64.RawURLEncoding.EncodeToString
	signature, err := jwt.SigningMethodES256.Sign(vouched(token, at), node.PrivateKey)
	if err != nil {
		return "", fmt.Errorf("vouching for a player: %w", err)
	}
	return token + "." + voucherPrefix + encode(node.Leaf.Raw) + "." + encode(signature), nil
}

// checkVoucher tells which link has vouched for a JWT here.
func (k *Keys) checkVoucher(token, voucher string) (plan.EdgeID, error) {
	certificateText, signatureText, _ := strings.Cut(voucher, ".")
	der, _ := base64.RawURLEncoding.DecodeString(certificateText) // what does not decode fails below
	signature, _ := base64.RawURLEncoding.DecodeString(signatureText)
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return 0, errors.New("its voucher has no certificate")
	}
	if jwt.SigningMethodES256.Verify(vouched(token, k.Identity().Edge), signature, certificate.PublicKey) != nil {
		return 0, k.notMeantForHere()
	}
	if err := k.StillTrusts(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}); err != nil {
		return 0, err
	}
	sponsor, err := identityOf(certificate)
	if err != nil || sponsor.Role != Link {
		return 0, errors.New("its voucher is not a link's")
	}
	return sponsor.Edge, nil
}

func vouched(token string, at plan.EdgeID) string {
	return fmt.Sprintf("kestrel guest at link %d: %s", at, token)
}

func guestOf(sponsor plan.EdgeID, viewer plan.ViewerID) plan.ViewerID {
	return ViewerOf(fmt.Sprintf("%d, guest of link %d", viewer, sponsor))
}
