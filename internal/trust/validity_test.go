package trust

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func wantSaid(t *testing.T, err error, text string) {
	t.Helper()
	if (err == nil) != (text == "") || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("got %v, want %q", err, text)
	}
}

// meet is the server's check of a client.
func meet(server, client *Keys) error {
	return server.verify(tls.ConnectionState{PeerCertificates: []*x509.Certificate{client.current.Load().node.Leaf}}, client.Identity().Role)
}

func TestCertificatesAndRootsRunOutAndAreRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		a := must(NewAuthority(dir))
		controller, link := issue(t, a, Controller), issue(t, a, Link)
		stranger := issue(t, must(NewAuthority(t.TempDir())), Origin)
		wantSaid(t, link.Valid(time.Now().Add(-2*day)), "link-1's certificate is not valid until")

		time.Sleep(certLife + day)
		wantSaid(t, link.Valid(time.Now()), "link-1's certificate expired at")
		if meet(controller, stranger) == nil || controller.Refused() != nil {
			t.Error("a stranger got in, or into the refusals")
		}
		wantSaid(t, meet(controller, link), "link-1's certificate expired at")
		wantSaid(t, controller.Refused(), "link-1's certificate expired at")
		reissue(dir, link)
		wantSaid(t, meet(controller, link), "")
		wantSaid(t, controller.Refused(), "")

		time.Sleep(rootLife - certLife - 2*day)
		if reissue(dir, link); time.Until(link.Expires()) > day {
			t.Errorf("the root runs out tomorrow, and the node expects to last until %v", link.Expires())
		}
		time.Sleep(2 * day)
		wantSaid(t, link.Valid(time.Now()), "link-1's root certificate expired at")
		wantSaid(t, meet(controller, link), "link-1's root certificate expired at")
		for range 2 { // the spare is as old
			wantSaid(t, must(OpenAuthority(dir)).Issue(t.TempDir(), link.Identity()), "--new-roots")
			check(RotateRoots(dir))
		}
		reissue(dir, link)
		reissue(dir, controller)
		wantSaid(t, link.Valid(time.Now()), "")
		wantSaid(t, meet(controller, link), "")
	})
}

func TestAReloadDoesNotSwapGoodCertificatesForLapsedOnes(t *testing.T) {
	link := issue(t, must(NewAuthority(t.TempDir())), Link)
	synctest.Test(t, func(t *testing.T) { // where the year is 2000
		check(must(NewAuthority(t.TempDir())).Issue(link.dir, link.Identity()))
	})
	wantSaid(t, link.Reload(), "keeping the old keys")
	wantSaid(t, link.Valid(time.Now()), "")
}
