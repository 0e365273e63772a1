package link

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/link/hlsserver"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

func TestALinkShowsATicketForAsLongAsItsViewerIsThere(t *testing.T) {
	dir := t.TempDir()
	n := benchNodeIn(t, dir)
	authority, err := trust.OpenAuthority(filepath.Join(dir, node.AuthorityFolder))
	if err != nil {
		t.Fatal(err)
	}
	onBench(t, n, func(t *testing.T, l *link) {
		phones, _ := authority.Ticket("1", time.Hour)
		players, _ := authority.Ticket("2", time.Hour)
		for _, token := range []string{phones, players, "forged"} {
			_, _ = l.verify(token)
		}
		phone := join(t, l, 1, "")
		if time.Sleep(hlsserver.ReportFor); len(l.Tickets()) != 2 || l.Tickets()[2] != players {
			t.Errorf("between a stock player's requests: %v", l.Tickets())
		}
		if time.Sleep(time.Second); len(l.Tickets()) != 1 || l.Tickets()[1] != phones {
			t.Errorf("once the player has gone: %v", l.Tickets())
		}
		if phone.session.end(); len(l.Tickets()) != 0 {
			t.Errorf("once the phone has gone too: %v", l.Tickets())
		}
	})
}
