package trust

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func issue(t testing.TB, a *Authority, role Role) *Keys {
	dir := t.TempDir()
	check(a.Issue(dir, Identity{Role: role, Name: string(role) + "-1", Edge: 7}, "hall.example"))
	return must(Load(dir))
}

// reissue is what an operator does after any change to the authority.
func reissue(authorityDir string, k *Keys) *Authority {
	a := must(OpenAuthority(authorityDir))
	check(a.Issue(k.dir, k.Identity(), "hall.example"))
	check(k.Reload())
	return a
}

// shake returns what each end saw of a handshake.
func shake(client, server *tls.Config) (atClient, atServer tls.ConnectionState, err error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must(net.Dial("tcp", listener.Addr().String())), must(listener.Accept())
	c, s := tls.Client(near, client), tls.Server(far, server)
	done := make(chan error)
	go func() {
		err := c.Handshake()
		if err == nil {
			_, _ = io.Copy(io.Discard, near)
		}
		near.Close()
		done <- err
	}()
	err = s.Handshake()
	far.Close()
	err = errors.Join(err, <-done)
	return c.ConnectionState(), s.ConnectionState(), err
}

func TestOnlyTheRightRoleOfTheRightVenueConnects(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	controller, link, origin := issue(t, a, Controller), issue(t, a, Link), issue(t, a, Origin)
	_, state, err := shake(link.ClientTLS(Controller), controller.ServerTLS(Link))
	if peer, _ := PeerOf(state); err != nil || peer != (Identity{Link, "link-1", 7}) {
		t.Fatalf("the controller saw %+v, %v", peer, err)
	}
	showing := func(cert *tls.Certificate) *tls.Config {
		return &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*cert}}
	}
	stranger := issue(t, must(NewAuthority(t.TempDir())), Link)
	for name, ends := range map[string][2]*tls.Config{
		"a client of another role":     {origin.ClientTLS(Controller), controller.ServerTLS(Link)},
		"a server of another role":     {link.ClientTLS(Controller), origin.ServerTLS(Link)},
		"a client of another venue":    {showing(stranger.current.Load().node), controller.ServerTLS(Link)},
		"a server of another venue":    {link.ClientTLS(Link), showing(stranger.current.Load().node)},
		"the certificate for phones":   {showing(link.current.Load().public), controller.ServerTLS(Link)},
		"a client with no certificate": {{InsecureSkipVerify: true}, controller.ServerTLS(Link)},
	} {
		if _, _, err := shake(ends[0], ends[1]); err == nil {
			t.Errorf("%s connected", name)
		}
	}
	controller.Revoke([]string{"link-1"})
	if _, _, err := shake(link.ClientTLS(Controller), controller.ServerTLS(Link)); err == nil {
		t.Error("a revoked link connected")
	}
}

func TestTheStoresRootsVouchOnlyForControllers(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	_, _, ca, err := issue(t, a, Controller).StoreFiles(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, role := range []Role{Controller, Link, Origin, Encoder, Operator} {
		_, err := issue(t, a, role).current.Load().node.Leaf.Verify(x509.VerifyOptions{Roots: poolOf(must(readRoots(ca)))})
		if (err == nil) != (role == Controller) {
			t.Errorf("%s: %v", role, err)
		}
	}
}

func TestAServerThatIsRunningShowsReplacedCertificates(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	link, other := issue(t, a, Link), issue(t, a, Link)
	forNodes, forPhones := link.ServerTLS(Link), link.PhoneTLS()
	before, _, _ := shake(other.ClientTLS(Link), forNodes)

	venueRoot := must(NewAuthority(t.TempDir()))
	check(os.WriteFile(filepath.Join(dir, ownPublicFile), must(venueRoot.publicCertificate("own", []string{"*.hall.example"})), 0o600))
	reissue(dir, link)
	if after, _, err := shake(other.ClientTLS(Link), forNodes); err != nil || after.PeerCertificates[0].Equal(before.PeerCertificates[0]) {
		t.Errorf("nodes do not see a new certificate: %v", err)
	}
	if _, _, err := shake(&tls.Config{RootCAs: venueRoot.PhoneRoots(), ServerName: "north.hall.example"}, forPhones); err != nil {
		t.Errorf("phones do not see the venue's own certificate: %v", err)
	}

	check(os.WriteFile(filepath.Join(link.dir, nodeFile), []byte("half a file"), 0o600))
	if link.Reload() == nil {
		t.Error("a broken file was loaded")
	}
	if _, _, err := shake(other.ClientTLS(Link), forNodes); err != nil {
		t.Errorf("a failed reload broke the server: %v", err)
	}
}

func TestRootsAreReplacedOneNodeAtATime(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	early, late, stolen := issue(t, a, Link), issue(t, a, Origin), issue(t, a, Origin)
	meet := func(link, origin *Keys) bool {
		_, _, err := shake(link.ClientTLS(Origin), origin.ServerTLS(Link))
		vouched := slices.ContainsFunc(link.ManifestKeys(), func(key ed25519.PublicKey) bool { return key.Equal(origin.ManifestKey().Public()) })
		if vouched != (err == nil) {
			t.Errorf("the origin's manifests pass: %v, and its handshake: %v", vouched, err)
		}
		return vouched
	}
	for round := range 2 {
		for _, step := range []func(string) error{RotateRoots, DropOldRoots} {
			if check(step(dir)); round == 0 && !meet(early, stolen) {
				t.Error("the old roots went before the link was told")
			}
			for _, node := range []*Keys{early, late} {
				if reissue(dir, node); !meet(early, late) {
					t.Fatalf("round %d: the nodes lost each other when the %s got its keys", round, node.Identity().Role)
				}
			}
		}
		if meet(early, stolen) {
			t.Errorf("round %d: the dropped roots still vouch", round)
		}
	}
}

func TestKeysArePrivateAndGoOnlyWhereTheyAreNeeded(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "authority")
	a := must(NewAuthority(dir))
	link := issue(t, a, Link)
	for _, root := range []string{dir, link.dir} {
		check(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if mode := must(entry.Info()).Mode(); mode.IsRegular() && mode.Perm() != 0o600 {
				t.Errorf("%s has mode %v", path, mode)
			}
			return err
		}))
	}
	for _, file := range []string{manifestFile, ticketFile, passwordFile, signInFile, cameraKeyFile} {
		if _, err := os.Stat(filepath.Join(link.dir, file)); err == nil {
			t.Errorf("a link has %s", file)
		}
	}
	check(os.Chmod(filepath.Join(link.dir, nodeFile), 0o644))
	if _, err := Load(link.dir); err == nil {
		t.Error("a key that everyone can read was loaded")
	}
}

func sign(method jwt.SigningMethod, key any, change jwt.MapClaims) string {
	claims := jwt.MapClaims{"sub": "42", "aud": ticketAudience, "exp": time.Now().Add(time.Hour).Unix(), "kestrel_key": proto.PublicHalf("key")}
	for name, value := range change {
		if claims[name] = value; value == nil {
			delete(claims, name)
		}
	}
	return must(jwt.NewWithClaims(method, claims).SignedString(key)) + ".key"
}

func TestBadTicketsAreRefused(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	link := issue(t, a, Link)
	good := sign(jwt.SigningMethodEdDSA, a.ticketKey, nil)
	if viewer, err := link.VerifyTicket(good, time.Now()); viewer != 42 || err != nil {
		t.Fatalf("a good ticket is viewer %d, %v", viewer, err)
	}
	parts, others := strings.Split(good, "."), strings.Split(must(a.Ticket("43", time.Hour)), ".")
	for name, ticket := range map[string]string{
		"empty":                      "",
		"expired":                    must(a.Ticket("42", -time.Second)),
		"of another key":             sign(jwt.SigningMethodEdDSA, newSigningKey(), nil),
		"of the manifests' key":      sign(jwt.SigningMethodEdDSA, a.generations[0].manifestKey, nil),
		"unsigned":                   sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil),
		"hashed with the public key": sign(jwt.SigningMethodHS256, encodePublic(a.ticketKeys[0]), nil),
		"with another's claims":      parts[0] + "." + others[1] + "." + parts[2] + "." + others[3],
		"endless":                    sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"exp": nil}),
		"for nobody":                 sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"sub": nil}),
		"for another service":        sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"aud": "shop"}),
	} {
		if _, err := link.VerifyTicket(ticket, time.Now()); err == nil {
			t.Errorf("a ticket that is %s passed", name)
		} else if ticket != "" && strings.Contains(err.Error(), strings.Split(ticket, ".")[1]) {
			t.Errorf("the error quotes the ticket: %v", err)
		}
	}
}

func TestWhatOneLinkIsShownOfATicketIsNoGoodAtAnother(t *testing.T) {
	a := must(NewAuthority(t.TempDir()))
	link, ticket := issue(t, a, Link), must(a.Ticket("42", time.Hour))
	here := link.Identity().Edge
	_, token := proto.SplitTicket(ticket)
	bare, key := proto.SplitToken(token)
	keyless := jwtOf(sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"kestrel_key": nil}))
	for name, shown := range map[string]string{
		"whole": ticket, "a stock player's": token, "a phone's": proto.Shown(ticket, here), "read from a file": proto.Shown(ticket+"\n", here),
		"with no secret": proto.Shown(token, here),
	} {
		if viewer, err := link.VerifyTicket(shown, time.Now()); viewer != 42 || err != nil {
			t.Errorf("a ticket that is %s is viewer %d, %v", name, viewer, err)
		}
	}
	seen := proto.Shown(ticket, here+1)
	_, others := proto.SplitToken(must(a.Ticket("42", time.Hour)))
	_, proof := proto.SplitToken(proto.Shown(ticket, here))
	for name, shown := range map[string]string{
		"another link's": seen, "signed again": proto.Shown(seen, here), "bare": bare, "ended with nothing": bare + ".",
		"ended with its public half": bare + "." + proto.PublicHalf(key), "ended with another's key": bare + "." + others,
		"proved by another's key": proto.Shown(bare+"."+others, here), "ended with a key that it does not name": keyless + "." + key,
		"naming half a key": jwtOf(sign(jwt.SigningMethodEdDSA, a.ticketKey, jwt.MapClaims{"kestrel_key": "AAAA"})) + "." + proof,
		"with no key":       keyless, "a phone's, with no key": proto.Shown("secret~"+keyless, here),
	} {
		if _, err := link.VerifyTicket(shown, time.Now()); err == nil {
			t.Errorf("a ticket that is %s passed", name)
		}
	}
	if strings.Contains(seen, key) {
		t.Error("a phone shows its key")
	}
}

func TestTicketKeysComeAndGo(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	link := issue(t, a, Link)
	old, oldFile := must(a.Ticket("42", time.Hour)), must(filepath.Glob(filepath.Join(dir, ticketKeysFolder, "*")))[0]
	var newer []string
	for method, key := range map[jwt.SigningMethod]crypto.Signer{
		jwt.SigningMethodES256: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		jwt.SigningMethodRS256: must(rsa.GenerateKey(rand.Reader, 2048)),
	} {
		check(os.WriteFile(filepath.Join(dir, ticketKeysFolder, method.Alg()), encodePublic(key.Public()), 0o644))
		newer = append(newer, sign(method, key, nil))
	}
	check(RotateTicketKey(dir))
	newer = append(newer, must(reissue(dir, link).Ticket("42", time.Hour)))
	good := func(ticket string) bool {
		_, err := link.VerifyTicket(ticket, time.Now())
		return err == nil
	}
	if !good(old) {
		t.Error("a new key spoiled an old ticket")
	}
	check(os.Remove(oldFile))
	reissue(dir, link)
	if good(old) || !good(newer[0]) || !good(newer[1]) || !good(newer[2]) {
		t.Error("retiring a key must spoil its tickets, and no others")
	}
}

func TestSubjectsAreDistinctViewers(t *testing.T) {
	seen := map[any]string{}
	for _, subject := range []string{"0", "7", "07", "+7", "seat 7", "9223372036854775807", "9223372036854775808"} {
		if other, ok := seen[ViewerOf(subject)]; ok {
			t.Errorf("%q and %q are one viewer", subject, other)
		}
		seen[ViewerOf(subject)] = subject
	}
}

func TestSessionsHoldOnEveryControllerUntilThePasswordChanges(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	one, other, link := issue(t, a, Controller), issue(t, a, Controller), issue(t, a, Link)
	if !one.CheckPassword(a.Password()) || one.CheckPassword("") || link.CheckPassword(a.Password()) {
		t.Error("only the password must pass, and only on a controller")
	}
	now := time.Now()
	session := must(one.Session(now.Add(time.Hour)))
	if other.CheckSession(session, now) == nil || other.CheckSession(session, now.Add(2*time.Hour)) != nil || other.CheckSession(must(a.Ticket("1", time.Hour)), now) != nil {
		t.Error("only a session that has not run out must pass")
	}
	check(RotatePassword(dir))
	if reissue(dir, other); other.CheckSession(session, now) != nil || other.CheckPassword(a.Password()) {
		t.Error("the old password outlived the new")
	}
}

// FuzzVerifyTicket signs the header and claims that it is given, or it would never get past the signature.
func FuzzVerifyTicket(f *testing.F) {
	a := must(NewAuthority(f.TempDir()))
	link := issue(f, a, Link)
	f.Add([]byte(`{"alg":"EdDSA"}`), []byte(`{"sub":"1","aud":["kestrel"],"exp":4e9,"kestrel_key":"`+proto.PublicHalf("key")+`"}`), "x")
	f.Fuzz(func(t *testing.T, header, claims []byte, signature string) {
		var token jwt.Token
		body := token.EncodeSegment(header) + "." + token.EncodeSegment(claims)
		good := token.EncodeSegment(must(jwt.SigningMethodEdDSA.Sign(body, a.ticketKey)))
		_, _ = link.VerifyTicket(body+"."+good+"."+signature, time.Now())
		for _, forged := range []string{signature, body + "." + signature, body + "." + signature + ".key"} {
			if _, err := link.VerifyTicket(forged, time.Now()); err == nil {
				t.Errorf("%q passed", forged)
			}
		}
	})
}

func TestAPlansSignatureLastsAsLongAsItsRoots(t *testing.T) {
	dir, id := t.TempDir(), plan.ID{Epoch: 4, Slot: 90}
	a := must(NewAuthority(dir))
	signer, other := issue(t, a, Controller), issue(t, a, Controller)
	signature := signer.SignPlan(id)
	stranger := issue(t, must(NewAuthority(t.TempDir())), Controller)
	if !other.CheckPlan(id, signature) || other.CheckPlan(plan.ID{Epoch: 5, Slot: 90}, signature) || other.CheckPlan(plan.ID{Epoch: 4, Slot: 91}, signature) ||
		other.CheckPlan(id, "") || other.CheckPlan(id, stranger.SignPlan(id)) {
		t.Error("a signature should fit its own plan and venue, and nothing else")
	}
	if _, err := os.Stat(filepath.Join(issue(t, a, Link).dir, planKeyFile)); err == nil {
		t.Error("a link holds the key")
	}
	check(RotateRoots(dir))
	if reissue(dir, signer); !signer.CheckPlan(id, signature) || !other.CheckPlan(id, signer.SignPlan(id)) {
		t.Error("controllers under the old and the new roots do not believe each other")
	}
	check(DropOldRoots(dir))
	if reissue(dir, signer); signer.CheckPlan(id, signature) {
		t.Error("a key that was dropped is still believed")
	}
}
