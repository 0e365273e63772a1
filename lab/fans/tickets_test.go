package fans

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// applyChange runs init again, and has every node reload.
func (h *fansHall) applyChange() {
	_, err := node.Refresh(h.venue, h.path())
	rig.Must(h.t, err)
	for _, name := range slices.Concat(h.names('o'), h.names('L')) {
		rig.Must(h.t, h.venueOf(name).Save(h.path(name, node.VenueFile)))
	}
	h.signal(syscall.SIGHUP, slices.Concat(h.names('c'), h.names('o'), h.names('L'))...)
}

// ownTicket follows the recipe of docs/doors.md, and uses none of Kestrel's code.
func (h *fansHall) ownTicket(method jwt.SigningMethod, key crypto.Signer, subject string, life time.Duration) string {
	claims, ending := jwt.MapClaims{"aud": "kestrel", "sub": subject, "exp": time.Now().Add(life).Unix()}, "."+rand.Text()
	seed := sha256.Sum256([]byte(ending[1:]))
	claims["kestrel_key"] = base64.RawURLEncoding.EncodeToString(ed25519.NewKeyFromSeed(seed[:]).Public().(ed25519.PublicKey))
	token, err := jwt.NewWithClaims(method, claims).SignedString(key)
	rig.Must(h.t, err)
	sealKey, err := os.ReadFile(h.path(node.AuthorityFolder, "seal-key"))
	rig.Must(h.t, err)
	number, err := strconv.ParseUint(subject, 10, 63)
	if hash := sha256.Sum256([]byte(subject)); err != nil {
		number = binary.BigEndian.Uint64(hash[:]) | 1<<63
	}
	secret := sha256.Sum256(fmt.Append([]byte(strings.TrimSuffix(string(sealKey), "\n")), number))
	return base64.RawURLEncoding.EncodeToString(secret[:16]) + "~" + token + ending
}

// The venue's ticketing system signs and seals tickets with a key of each kind, which is added during the match and later removed.
func TestNightOwnTickets(t *testing.T) {
	nightly(t)
	n := &night{fansHall: fansOpen(t, fansSetup{links: 2})}
	n.film("main")
	n.until(5)
	others := n.seat(2, "main")
	_, edKey, _ := ed25519.GenerateKey(nil)
	ecKey, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	keys := map[jwt.SigningMethod]crypto.Signer{jwt.SigningMethodEdDSA: edKey, jwt.SigningMethodES256: ecKey, jwt.SigningMethodRS256: rsaKey}
	file := func(method jwt.SigningMethod) string {
		return n.path(node.AuthorityFolder, "ticket-keys", method.Alg()+".pem")
	}
	for method, key := range keys {
		der, err := x509.MarshalPKIXPublicKey(key.Public())
		rig.Must(t, err)
		rig.Must(t, os.WriteFile(file(method), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}), 0o600))
	}
	n.applyChange()
	n.wait(1)
	fans, console := map[string]*fansPhone{}, n.console()
	for method, key := range keys {
		for _, subject := range []string{fmt.Sprint(9000 + len(fans)), "row 7/seat " + method.Alg(), fmt.Sprint(uint64(1<<63+5) + uint64(len(fans)))} {
			ticket := n.ownTicket(method, key, subject, time.Hour)
			fans[subject] = n.phoneWith(ticket, "L0", "L1")
			fans[subject].tap("main")
			_, shown, _ := strings.Cut(ticket, "~")
			if status, _, _ := fansGet(n.ctx, fans[subject].web, n.url("L0")+"/hls/"+shown+"/main/index.m3u8"); status != http.StatusOK {
				n.breach("P92", "HLS answers %d to a ticket by %s", status, method.Alg())
			}
		}
	}
	brief := n.phoneWith(n.ownTicket(jwt.SigningMethodEdDSA, edKey, "brief", 5*time.Second), "L0", "L1")
	brief.tap("main")
	n.fail("kill", n.leader(), 3)
	n.wait(9)
	for subject, p := range fans { // a report with no good seal counts for one link alone
		seen, err := console.Viewer(n.ctx, subject)
		up := slices.DeleteFunc(seen.Paths, func(p operator.Path) bool { return p.State != "up" })
		if came, _ := fansLastPart(p); err != nil || len(up) != 2 || seen.Rung == 0 || came < n.now()-2 {
			n.breach("P92", "the fan %q last had a part at %.2f s, and the controller says %+v, %v", subject, came, seen, err)
		}
	}
	for method := range keys {
		rig.Must(t, os.Remove(file(method)))
	}
	n.applyChange()
	removed := n.now()
	n.wait(12)
	fans["brief"] = brief
	for subject, p := range fans {
		if came, _ := fansLastPart(p); came > removed+1.5 || p == brief && came > removed {
			n.breach("P96", "the fan %q had a part at %.2f s, and the keys were removed at %.2f s", subject, came, removed)
		}
	}
	if longest, who := fansLongestStall(others, 10, n.now()); longest > 1 {
		n.breach("P72", "%s", who)
	}
	n.verdict()
}
