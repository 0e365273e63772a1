// Package witness gives the witnesses of package register a disk and a port (witness.go), and controllers a way to them (panel.go).
package witness

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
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
	Route    = "POST " + path
	fileName = "votes.json"
	// maxBytes holds the votes on about 20,000 keys.
	maxBytes = 8 << 20
	// strangers is how many handshakes may be under way on a witness's own port.
	strangers = 64
)

// Witness answers a message of register.Votes with all of its own, or with no content if the query's "known" is still their tag.
type Witness struct {
	file    string
	writing chan struct{} // holds a token while the file is written; a caller can give up waiting for a disk that hangs
	synced  atomic.Pointer[state]
}

// state never changes.
type state struct {
	votes register.Votes
	text  []byte
	tag   string
}

func stateOf(votes register.Votes) *state {
	text, _ := json.Marshal(votes) // strings and integers
	return &state{votes, text, tagOf(text)}
}

func tagOf(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

// Open reads a node's votes. If they cannot be read it has forgotten them, and the leader gives them back.
func Open(dataDir string) *Witness {
	w, votes := &Witness{file: filepath.Join(dataDir, fileName), writing: make(chan struct{}, 1)}, register.Votes{}
	text, err := os.ReadFile(w.file)
	if err == nil {
		err = json.Unmarshal(text, &votes)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read this witness's votes, so the controllers will send them again", "error", err)
	}
	w.synced.Store(stateOf(votes))
	return w
}

func (w *Witness) ServeHTTP(answer http.ResponseWriter, r *http.Request) {
	var message register.Votes
	if err := json.NewDecoder(http.MaxBytesReader(answer, r.Body, maxBytes)).Decode(&message); err != nil {
		http.Error(answer, err.Error(), http.StatusBadRequest)
		return
	}
	if err := w.take(r.Context(), message); err != nil {
		http.Error(answer, err.Error(), http.StatusInsufficientStorage)
		return
	}
	if now := w.synced.Load(); now.tag == r.URL.Query().Get("known") {
		answer.WriteHeader(http.StatusNoContent)
	} else {
		_, _ = answer.Write(now.text) // it fails only if the caller has gone
	}
}

func (w *Witness) take(ctx context.Context, message register.Votes) error {
	if len(message) == 0 {
		return nil
	}
	select {
	case w.writing <- struct{}{}:
		defer func() { <-w.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	votes := register.Votes{}
	if maps.Copy(votes, w.synced.Load().votes); !votes.Take(message) {
		return nil
	}
	next := stateOf(votes)
	if err := atomicfile.WriteDurably(w.file, next.text); err != nil {
		return err
	}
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
		serving.Go(func() {
			// Of several encoders on one machine only one gets the port, and another takes it when that one ends.
			var warn sync.Once
			for ok := true; ok; ok = sleep.For(ctx, time.Second) {
				if err := serveOwnPort(ctx, n); err != nil && ctx.Err() == nil {
					warn.Do(func() { slog.Warn("cannot serve as a witness", "error", err) })
				}
			}
		})
		return role(ctx, n)
	}
}

func serveOwnPort(ctx context.Context, n *node.Node) error {
	all := n.Venue().Witnesses()
	i := slices.IndexFunc(all, func(w venue.Witness) bool { return w.OwnPort && w.Node == n.Name })
	if i < 0 {
		return nil
	}
	listener, err := inbound.Port{Strangers: strangers, TLS: n.Keys.ServerTLS(trust.Controller)}.Listen(venue.ListenOn(all[i].Address))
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
