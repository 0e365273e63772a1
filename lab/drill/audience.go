package drill

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/operator"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// AudienceFile, in the folder of a drill on one machine, is the venue's own report of the night.
const AudienceFile = "audience.json"

// keepAudience leaves no file if no controller answers, which an evening's faults may see to.
func (h *Hall) keepAudience(ctx context.Context) error {
	if h.Machines != nil || !h.runsAController() {
		return nil
	}
	keys, err := trust.Load(filepath.Join(h.Folder(node.OperatorFolder), node.KeysFolder))
	if err != nil {
		return err
	}
	config := keys.ClientTLS(trust.Controller)
	config.ServerName = operator.ServerName
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return h.Backhaul().Dial(ctx, netip.Addr{}, address)
	}
	client := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DialContext: dial, TLSClientConfig: config, DisableKeepAlives: true}}
	for _, c := range h.Venue.Controllers {
		if answer, err := httpcall.Do(ctx, client, http.MethodGet, "https://"+c.Console+"/api/v1/report", nil, 16<<20); err == nil && answer.Err() == nil {
			return os.WriteFile(filepath.Join(h.Dir, AudienceFile), answer.Bytes, 0o644)
		}
	}
	return nil
}
