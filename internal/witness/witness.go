// Package witness gives the witnesses of package register a disk (disk.go) and a port (witness.go), and controllers a way to them (panel.go).
// They also keep the name of the newest plan (plans.go).
package witness

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/net/inbound"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/internal/venue"
)

const (
	path = "/v1/votes"
	// Route is where a Witness is to be served, to controllers only.
	Route = "POST " + path
	// StrainedHeader may be added to a witness's answers by a node that is short of processor time. It is then spared most reads.
	StrainedHeader = "Kestrel-Strained"
	// troubleHeader comes with the answers of a witness whose last write has failed, and says why.
	troubleHeader = "Kestrel-Trouble"
	// tryQuery asks the witness to show that it can write, though it has nothing new.
	tryQuery = "try"
	// maxBytes holds the copies of about 20,000 keys.
	maxBytes = 8 << 20
	// strangers is how many handshakes may be under way on a witness's own port.
	strangers = 64
)

// Witness answers a message of register.Offers with all of its copies, or with no content if the query's "known" is still their tag.
type Witness struct {
	plans   *planKeeper
	disk    *disk
	synced  atomic.Pointer[state] // nil until the disk has been read
	trouble atomic.Pointer[error] // nil unless the last write has failed
}

// state never changes.
type state struct {
	copies register.Copies
	text   []byte
	tag    string
}

func stateOf(copies register.Copies) *state {
	text, _ := json.Marshal(copies) // strings and integers
	return &state{copies: copies, text: text, tag: tagOf(text)}
}

func tagOf(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

// Open does not touch the disk before the first call, so one that hangs holds up nothing else of the node. It gives no answer until it has read
// the disk. Copies that are damaged are forgotten, and the leader gives them back.
func Open(dataDir string) *Witness {
	return &Witness{disk: newDisk(dataDir, "votes", reserveBytes), plans: &planKeeper{disk: newDisk(dataDir, "witnessed", 0)}}
}

func (w *Witness) ServeHTTP(answer http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has(planQuery) {
		w.servePlan(answer, r)
		return
	}
	var message register.Offers
	if err := json.NewDecoder(http.MaxBytesReader(answer, r.Body, maxBytes)).Decode(&message); err != nil {
		http.Error(answer, err.Error(), http.StatusBadRequest)
		return
	}
	if err := w.take(r.Context(), message); err != nil {
		http.Error(answer, err.Error(), http.StatusInsufficientStorage)
		return
	}
	if r.URL.Query().Has(tryQuery) {
		w.try(r.Context())
	}
	answer.Header().Set(machineHeader, machineOf(r))
	if trouble := w.trouble.Load(); trouble != nil {
		answer.Header().Set(troubleHeader, (*trouble).Error())
	}
	if now := w.synced.Load(); now.tag == r.URL.Query().Get("known") {
		answer.WriteHeader(http.StatusNoContent)
	} else {
		_, _ = answer.Write(now.text) // it fails only if the caller has gone
	}
}

func (w *Witness) take(ctx context.Context, message register.Offers) error {
	if len(message) == 0 && w.synced.Load() != nil && w.trouble.Load() == nil {
		return nil
	}
	done, err := w.disk.use(ctx)
	if err != nil {
		return err
	}
	defer done()
	if w.synced.Load() == nil {
		if err := w.load(); err != nil {
			return err
		}
	}
	copies := maps.Clone(w.synced.Load().copies)
	if copies.Take(message) {
		return w.save(stateOf(copies))
	} else if w.trouble.Load() != nil {
		_ = w.save(w.synced.Load()) // only to see whether that has passed
	}
	return nil
}

// try follows take.
func (w *Witness) try(ctx context.Context) {
	if done, err := w.disk.use(ctx); err == nil { // or else the caller has gone
		defer done()
		_ = w.save(w.synced.Load()) // which notes any trouble
	}
}

func (w *Witness) load() error {
	text, err := w.disk.read()
	if err != nil {
		return err
	}
	found := stateOf(parseCopies(text))
	w.synced.Store(found)
	for w.disk.writes < 2 && w.save(found) == nil { // which takes the room for both copies
	}
	return nil
}

// parseCopies takes a text that is whole, or none. Releases before v0.6.0 kept each copy under "accepted", beside a promise.
func parseCopies(text []byte) register.Copies {
	var stored map[string]struct {
		register.Copy
		Accepted register.Copy
	}
	_ = json.Unmarshal(text, &stored) // no text is no copy
	copies := register.Copies{}
	for key, kept := range stored {
		if c := cmp.Or(kept.Accepted, kept.Copy); c.Version > 0 {
			copies[key] = c
		}
	}
	return copies
}

func (w *Witness) save(next *state) error {
	if err := w.disk.write(next.text); err != nil {
		w.trouble.Store(&err)
		return err
	}
	w.trouble.Store(nil)
	w.synced.Store(next)
	return nil
}

// Beside runs a node's role and, once the venue file gives that node a witness's port of its own, a witness on that port.
func Beside(role func(context.Context, *node.Node) error) func(context.Context, *node.Node) error {
	return func(ctx context.Context, n *node.Node) error {
		var serving sync.WaitGroup
		defer serving.Wait()
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		ownPort := func(v *venue.Venue) string {
			all := v.Witnesses()
			if i := slices.IndexFunc(all, func(w venue.Witness) bool { return w.OwnPort && w.Node == n.Name }); i >= 0 {
				return all[i].Address
			}
			return ""
		}
		serving.Go(func() {
			n.Follow(ctx, ownPort, func(ctx context.Context, address string) {
				// Of several encoders on one machine only one gets the port, and another takes it when that one ends.
				var warn sync.Once
				for ok := address != ""; ok; ok = sleep.For(ctx, time.Second) {
					if err := serveAt(ctx, n, address); err != nil && ctx.Err() == nil {
						warn.Do(func() { slog.Warn("cannot serve as a witness", "error", err) })
					}
				}
			})
		})
		return role(ctx, n)
	}
}

func serveAt(ctx context.Context, n *node.Node, address string) error {
	listener, err := inbound.Port{Strangers: strangers, TLS: n.Keys.ServerTLS(trust.Controller)}.Listen(venue.ListenOn(address))
	if err != nil {
		return err
	}
	listener.Follow(n.Keys)
	mux := http.NewServeMux()
	mux.Handle(Route, Open(n.DataDir))
	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second, IdleTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return inbound.Serve(server, listener)
}
