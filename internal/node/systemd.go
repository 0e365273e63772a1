package node

import (
	"context"
	"os"
	"strings"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// tellSystemd reports readiness and feeds the watchdog until ctx ends. The watchdog is fed while the node is healthy,
// whether it is ready or not.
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
		if err := n.Healthy(); err != nil {
			tell(status(err))
			continue
		}
		err := n.Ready()
		select {
		case <-stopping:
			tell(daemon.SdNotifyWatchdog, daemon.SdNotifyStopping, "STATUS=stopping")
		default:
			if err != nil {
				tell(daemon.SdNotifyWatchdog, status(err))
			} else {
				tell(daemon.SdNotifyWatchdog, daemon.SdNotifyReady, "STATUS=ready")
			}
		}
	}
}

func status(err error) string { return "STATUS=" + strings.ReplaceAll(err.Error(), "\n", "; ") }
