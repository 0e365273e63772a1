package node

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// tellSystemd reports readiness and feeds the watchdog until ctx ends. A node that waits, for a majority for instance,
// is alive and says what it waits for: a restart would not help it. Only one whose conditions hang starves the watchdog.
func (n *Node) tellSystemd(ctx context.Context, stopping <-chan struct{}) {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return
	}
	tell := func(lines ...string) { _, _ = daemon.SdNotify(false, strings.Join(lines, "\n")) }
	ticker := time.NewTicker(250 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := n.Ready()
		select {
		case <-stopping:
			tell(daemon.SdNotifyWatchdog, daemon.SdNotifyStopping, "STATUS=stopping")
		default:
			if err != nil {
				tell(daemon.SdNotifyWatchdog, "STATUS="+strings.ReplaceAll(err.Error(), "\n", "; "))
			} else {
				tell(daemon.SdNotifyWatchdog, daemon.SdNotifyReady, "STATUS=ready")
			}
		}
	}
}
