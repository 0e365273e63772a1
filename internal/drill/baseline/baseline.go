// Package baseline is what Kestrel is compared with: nginx on each link, and players that choose their own bitrate by
// hls.js's rule. It plays the same scenario on the same wires.
//
// Wherever it differs from a real deployment, it does so in the baseline's favour. There is no TLS and no ticket. Every
// link has every segment the moment that it is made. Players know of it at once, without asking for a playlist.
package baseline

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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

// One worker serves a link, which needs a twentieth of a core. Having no master leaves one process for faults to strike.
const nginxConfig = `daemon off;
master_process off;
pid nginx.pid;
events { worker_connections 16384; }
http {
	access_log off;
	sendfile on;
	tcp_nopush on;
	keepalive_timeout 1h;
	keepalive_requests 1000000;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server {
		listen %s backlog=4096;
		root %q;
		location = / { return 204; }
	}
}
`

// Nginx makes the command for a link that serves the shelf on the port of its public address. It works in dir.
func Nginx(dir, shelf, public string) (*exec.Cmd, error) {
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
	if err := os.WriteFile(config, fmt.Appendf(nil, nginxConfig, port, shelf), 0o600); err != nil {
		return nil, err
	}
	return exec.Command(program, "-p", dir, "-c", config, "-e", "stderr"), nil
}
