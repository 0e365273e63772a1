// Package baseline is what Kestrel is compared with: nginx on each edge, and players that choose their own bitrate by
// hls.js's rule. It plays the same scenario on the same wires.
//
// It has TLS, as Kestrel has, and its players start on a segment's first part. Wherever it differs from a real deployment, it
// does so in the baseline's favour. There is no ticket. Every edge has every segment the moment that it is made. Players know
// of it at once, without asking for a playlist. And they stay as far behind the camera as the rules of play allow, so that
// they have more in hand than Kestrel's, and fetch whole segments.
package baseline

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/drill"
	"github.com/kestrel-fabric/kestrel/lab/drill/crowd"
	"github.com/kestrel-fabric/kestrel/lab/drill/cue"
	"github.com/kestrel-fabric/kestrel/lab/drill/studio"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// The kinds of player.
const (
	// OnePath players fetch from their strongest link, and from the next when that fails.
	OnePath = "one-path"
	// AllPaths players fetch a range of each segment from each link.
	AllPaths = "all-paths"
	// Tuned players are OnePath players that start at the lowest rung and give up on a link sooner.
	Tuned = "tuned"
)

// Rival sets a drill in dir to play the baseline. Its subcommands must call RunPackager and RunCrowd.
func Rival(players, dir string) *drill.Rival {
	return &drill.Rival{
		Edge: func(h *drill.Hall, edge venue.Edge, cores int) (*exec.Cmd, error) {
			return nginx(h.Folder(edge.Name), shelfIn(h.Dir), edge.Public, cores)
		},
		Studio: []string{"drill-packager", players, dir},
		Crowd:  []string{"drill-players", players, dir},
	}
}

// shelfIn is beside the nodes' folders, with a name that no node can have.
func shelfIn(dir string) string { return filepath.Join(dir, drill.NodesFolder, "_shelf") }

// RunPackager puts the feeds of the drill in dir on the shelf, until ctx ends.
func RunPackager(ctx context.Context, players, dir string, beat time.Time, line cue.Line) error {
	s, err := scenario.Load(filepath.Join(dir, drill.ScenarioFile))
	if err != nil {
		return err
	}
	records, err := record.Create(filepath.Join(dir, drill.RecordsFolder), "packager")
	if err != nil {
		return err
	}
	defer records.Close()
	records.Write(record.Baseline{Players: players})
	p, err := newPackager(shelfIn(dir), s.Ladder, records)
	if err != nil {
		return err
	}
	put := func(_ context.Context, parcel ingest.Parcel) error {
		if len(parcel.Parts) < scenario.Parts {
			return nil
		}
		return p.put(parcel.Feed.Name, parcel.Feed.Length, parcel.Seq, parcel.Parts)
	}
	camera := func(ctx context.Context) studio.Queue { return ingest.NewOutbox(ctx, put, liveWindow) }
	replay := func(_ context.Context, u ingest.Upload) error {
		for seq := range u.Length {
			parts, err := u.Seq(seq)
			if err == nil {
				err = p.put(media.ParseID(u.Name).Feed, u.Length, seq, parts)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return studio.Play(ctx, s, studio.Destination{Replay: replay, Camera: camera}, beat, line)
}

// RunCrowd plays one part of the crowd of the drill in dir.
func RunCrowd(ctx context.Context, players, dir, partFile string, line cue.Line) error {
	lists := follow(ctx, shelfIn(dir))
	return crowd.Run(ctx, partFile, func(config viewer.Config) (crowd.Phone, error) { return open(players, lists, config), nil }, line)
}

// The workers stay the drill's user, who is root at least in a namespace.
const nginxConfig = `daemon off;
user root;
worker_processes %[4]d;
worker_rlimit_nofile 16384;
pid nginx.pid;
events { worker_connections 16384; }
http {
	access_log off;
	ssl_protocols TLSv1.3;
	ssl_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;
	ssl_certificate %[3]q;
	ssl_certificate_key %[3]q;
	keepalive_timeout 1h;
	keepalive_requests 1000000;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server {
		listen %[1]s ssl backlog=4096 reuseport;
		root %[2]q;
		location = / { return 204; }
	}
}
`

// nginx makes the command for an edge that serves the shelf on the port of its public address. It works in dir,
// the edge's folder, which has its certificate.
func nginx(dir, shelf, public string, workers int) (*exec.Cmd, error) {
	program, err := exec.LookPath("nginx")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/nginx"); err != nil {
			return nil, fmt.Errorf("the baseline needs nginx: %w", err)
		}
	}
	_, port, err := net.SplitHostPort(public)
	if err != nil {
		return nil, err
	}
	config := filepath.Join(dir, "nginx.conf")
	if err := os.WriteFile(config, fmt.Appendf(nil, nginxConfig, port, shelf, filepath.Join(dir, node.KeysFolder, "public.pem"), workers), 0o600); err != nil {
		return nil, err
	}
	cmd := exec.Command(program, "-p", dir, "-c", config, "-e", "stderr")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID} // since it forks
	return cmd, nil
}
