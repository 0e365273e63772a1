package trust

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestNoKeyFileThatIsCutShortLoads(t *testing.T) {
	dir := t.TempDir()
	a := must(NewAuthority(dir))
	controller, encoder := issue(t, a, Controller).dir, issue(t, a, Encoder).dir
	open := func() error { _, err := OpenAuthority(dir); return err }
	load := func(dir string) func() error { return func() error { _, err := Load(dir); return err } }
	for path, read := range map[string]func() error{
		filepath.Join(dir, passwordFile): open, filepath.Join(dir, cameraKeyFile): open, filepath.Join(dir, sealKeyFile): open,
		filepath.Join(controller, signInFile): load(controller), filepath.Join(controller, sealKeyFile): load(controller),
		filepath.Join(encoder, cameraKeyFile): load(encoder), filepath.Join(encoder, rootsFile): load(encoder),
	} {
		whole := must(os.ReadFile(path))
		for _, end := range []int{0, 1, len(whole) - 2} {
			if check(os.WriteFile(path, whole[:end], 0o600)); read() == nil {
				t.Errorf("%s loads with %d of its %d bytes", path, end, len(whole))
			}
		}
		check(os.WriteFile(path, whole, 0o600))
	}

	check(os.Truncate(filepath.Join(dir, passwordFile), 0))
	if err := Change(dir, Changes{Password: true}, Hosts{}, open); err != nil {
		t.Errorf("an empty password cannot be replaced: %v", err)
	}
}

func TestNoTicketIsSignedThatLinksWouldRefuse(t *testing.T) {
	dir := t.TempDir()
	must(NewAuthority(dir))
	check(RotateTicketKey(dir))
	check(os.Remove(must(filepath.Glob(filepath.Join(dir, ticketKeysFolder, "*")))[1]))
	if _, err := must(OpenAuthority(dir)).Ticket("1", time.Hour); err == nil || !strings.Contains(err.Error(), "--new-ticket-key") {
		t.Errorf("with the public half of its key gone, signing a ticket gives %v", err)
	}
}

func TestAPassEndsWithItsTicketOrItsKey(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	a := must(NewAuthority(dir))
	link := issue(t, a, Link)
	check(RotateTicketKey(dir))
	tickets := []string{must(a.Ticket("old", time.Hour)), must(reissue(dir, link).Ticket("new", time.Hour))}
	older, newer := must(link.CheckTicket(tickets[0], now)), must(link.CheckTicket(tickets[1], now))
	if !link.Honours(older, now.Add(59*time.Minute)) || link.Honours(older, now.Add(2*time.Hour)) {
		t.Error("a pass does not last as long as its ticket")
	}
	check(os.Remove(must(filepath.Glob(filepath.Join(dir, ticketKeysFolder, "*")))[0]))
	if reissue(dir, link); link.Honours(older, now) || !link.Honours(newer, now) {
		t.Error("deleting a key does not end its passes alone")
	}
}

func TestLinksAndConsolesShareNoCertificate(t *testing.T) {
	dir := t.TempDir()
	must(NewAuthority(dir))
	hosts := Hosts{Links: []string{"north.links.example"}, Consoles: []string{"c0.hall.example"}}
	put := func(file string, names ...string) error {
		check(writeFiles(dir, map[string][]byte{file: must(certify(leaf(file, names), nil))}))
		return Change(dir, Changes{}, hosts, func() error { return nil })
	}
	shown := func(role Role) string {
		return issue(t, must(OpenAuthority(dir)), role).current.Load().public.Leaf.Subject.CommonName
	}
	if put(ownPublicFile, "*.links.example", "*.hall.example") == nil {
		t.Error("links may have a certificate that names a console")
	}
	if check(put(ownPublicFile, "*.links.example")); shown(Controller) == ownPublicFile {
		t.Error("a console shows the links' certificate")
	}
	if check(put(ownConsoleFile, "c0.hall.example")); shown(Link) != ownPublicFile || shown(Controller) != ownConsoleFile {
		t.Errorf("a link shows %s, and a console %s", shown(Link), shown(Controller))
	}
}
