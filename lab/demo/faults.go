package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/sleep"
)

// downFor is how long a node that has been killed from the console stays dead.
const downFor = 10 * time.Second

// killScript works the kill buttons. It is a file of its own, since the console allows no inline script.
const killScript = `const output = document.querySelector("#kill output");
for (const button of document.querySelectorAll("#kill button")) {
  button.onclick = async () => (output.textContent = await (await fetch("kill/" + button.value, { method: "POST" })).text());
}`

// addKillButtons puts buttons on the console's page as it passes. The real console can kill nothing.
func (d *Demo) addKillButtons(response *http.Response) error {
	if response.Request.URL.Path != "/" || response.StatusCode != http.StatusOK {
		return nil
	}
	page, err := io.ReadAll(response.Body)
	buttons := []byte(`<p id="kill"><button value="leader">Kill the leader</button>`)
	for _, edge := range d.Venue.AllEdges() {
		buttons = fmt.Appendf(buttons, ` <button value="edge/%s">Kill %[1]s</button>`, edge.Name)
	}
	buttons = append(buttons, ` <output></output></p><script type="module" src="kill.js"></script></header>`...)
	err = errors.Join(err, response.Body.Close())
	setBody(response, bytes.Replace(page, []byte("</header>"), buttons, 1))
	return err
}

// killing answers the kill buttons, and passes everything else to the console.
func (d *Demo) killing(console http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", console)
	mux.HandleFunc("GET /kill.js", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/javascript")
		_, _ = io.WriteString(w, killScript)
	})
	mux.HandleFunc("POST /kill/edge/{name}", func(w http.ResponseWriter, r *http.Request) {
		if edge, ok := d.Venue.Edge(r.PathValue("name")); ok {
			d.strike(w, edge.Name)
		} else {
			http.Error(w, "No such edge.", http.StatusNotFound)
		}
	})
	mux.HandleFunc("POST /kill/leader", func(w http.ResponseWriter, _ *http.Request) {
		if leader, ok := d.Leader(); ok {
			d.strike(w, leader)
		} else {
			http.Error(w, "No controller leads just now.", http.StatusConflict)
		}
	})
	return http.NewCrossOriginProtection().Handler(mux)
}

func (d *Demo) strike(w http.ResponseWriter, name string) {
	if err := d.Kill(name); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	slog.Info("killed", "node", name, "for", downFor)
	d.running.Go(func() { d.revive(d.life, name) })
	fmt.Fprintf(w, "Killed %s, for %v.", name, downFor)
}

func (d *Demo) revive(ctx context.Context, name string) {
	if sleep.For(ctx, downFor) {
		if err := d.Start(name); err != nil {
			d.end(err)
		}
	}
}
