package demo

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/lab/drill/emulate"
)

// downFor is how long a node that the console has killed stays dead.
const downFor = 10 * time.Second

// newFaults picks the address of the server behind the console's kill buttons, which only the controllers need reach.
func newFaults(loopback bool) (string, error) {
	if !loopback {
		return emulate.BackhaulAddress().String() + ":7999", nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func (d *Demo) serveFaults(address string) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /kill/link/{name}", func(w http.ResponseWriter, r *http.Request) {
		if link, ok := d.Venue.Link(r.PathValue("name")); ok {
			d.strike(w, link.Name)
		} else {
			http.Error(w, "no such link", http.StatusNotFound)
		}
	})
	mux.HandleFunc("POST /kill/leader", func(w http.ResponseWriter, _ *http.Request) {
		if leader, ok := d.Leader(); ok {
			d.strike(w, leader)
		} else {
			http.Error(w, "no controller leads just now", http.StatusConflict)
		}
	})
	return d.Backhaul().Do(func() error {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			d.Serve(listener, http.NewCrossOriginProtection().Handler(mux))
		}
		return err
	})
}

func (d *Demo) strike(w http.ResponseWriter, name string) {
	if err := d.Kill(name); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	slog.Info("killed", "node", name, "for", downFor)
	d.running.Go(func() { d.revive(d.life, name) })
	w.WriteHeader(http.StatusNoContent)
}

func (d *Demo) revive(ctx context.Context, name string) {
	if sleep.For(ctx, downFor) {
		if err := d.Start(name); err != nil {
			d.end(err)
		}
	}
}
