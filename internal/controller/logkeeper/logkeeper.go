// Package logkeeper gives a controller's copy of the origins' log (package originlog) a file, and a way to the origins. It needs neither
// the store nor a leader, so replays come back after a power cut even while the controllers wait for one that is away.
package logkeeper

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/core/originlog"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/node"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// retryAfter is well within the half second after which an origin that starts takes live video.
	retryAfter = 100 * time.Millisecond
	// callTime ends a call on a connection that has been cut.
	callTime = 6 * originlog.HoldFor
	// patience is how long a controller that starts or stops waits for the keeper, whose disk may hang.
	patience = time.Second
)

// Keeper runs once.
type Keeper struct {
	node   *node.Node
	client *http.Client
	vetted chan struct{} // see AwaitVetting

	writing sync.Mutex // is held from the choice of what to save until it is saved, and guards failing
	failing bool

	mu   sync.Mutex // guards copy
	copy *originlog.Keeper
}

// New touches neither the disk nor the network.
func New(n *node.Node) *Keeper {
	transport := &http.Transport{TLSClientConfig: n.Keys.ClientTLS(trust.Origin), TLSHandshakeTimeout: callTime, DialContext: (&net.Dialer{Timeout: time.Second}).DialContext}
	return &Keeper{node: n, client: &http.Client{Transport: transport}, vetted: make(chan struct{})}
}

// AwaitVetting comes before anything believes the disk's node.FoundingMark. The mark can be copied to a disk again, so it is removed if an
// origin knows that this controller has had another. It returns once each origin has been tried, or at once if there is no mark.
func (k *Keeper) AwaitVetting() { await(k.vetted) }

func await(done <-chan struct{}) {
	select {
	case <-done:
	case <-time.After(patience):
	}
}

// Run returns soon after ctx has ended.
func (k *Keeper) Run(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer k.client.CloseIdleConnections()
		if k.load(ctx) {
			k.followOrigins(ctx)
		}
	}()
	<-ctx.Done()
	await(done)
}

func (k *Keeper) path(name string) string { return filepath.Join(k.node.DataDir, name) }

// load takes only a missing or a damaged file for an empty one, since a read error may pass.
func (k *Keeper) load(ctx context.Context) bool {
	var warn sync.Once
	for ok := true; ok; ok = sleep.For(ctx, retryAfter) {
		text, err := os.ReadFile(k.path(File))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			warn.Do(func() { slog.Error("cannot read the origins' log, and will try again", "error", err) })
			continue
		}
		saved, damage := decode(text)
		if err == nil && damage != nil {
			slog.Error("the origins' log is damaged, and will be copied from them again", "error", damage)
		}
		k.copy = originlog.NewKeeper(k.node.Name, saved)
		return true
	}
	return false
}

// followOrigins calls each origin that the venue file lists, or comes to list.
func (k *Keeper) followOrigins(ctx context.Context) {
	var work, firstCalls sync.WaitGroup
	defer work.Wait()
	followed := map[string]bool{}
	for first := true; first || sleep.For(ctx, time.Second); first = false {
		for _, origin := range k.node.Venue().Origins {
			if followed[origin.Name] {
				continue
			}
			tried := func() {}
			if followed[origin.Name] = true; first {
				firstCalls.Add(1)
				tried = sync.OnceFunc(firstCalls.Done)
			}
			work.Go(func() { k.follow(ctx, origin.Name, tried) })
		}
		if first {
			if _, err := os.Stat(k.path(node.FoundingMark)); err == nil {
				firstCalls.Wait()
			}
			close(k.vetted)
		}
	}
}

func (k *Keeper) follow(ctx context.Context, origin string, tried func()) {
	var session originlog.Session
	for ok := true; ok; {
		reply, err := k.call(ctx, origin, &session)
		if tried(); err == nil {
			err = k.save(&session, reply)
		}
		if ok = ctx.Err() == nil; err != nil {
			ok = sleep.For(ctx, retryAfter)
		}
	}
}

var errUnlisted = errors.New("the venue file no longer lists it")

func (k *Keeper) call(ctx context.Context, name string, session *originlog.Session) (reply originlog.Reply, _ error) {
	origin, listed := k.node.Venue().Origin(name)
	if !listed {
		return reply, errUnlisted
	}
	k.mu.Lock()
	request := k.copy.Request(session)
	k.mu.Unlock()
	body, _ := json.Marshal(request) // strings and integers
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	answer, err := httpcall.Do(ctx, k.client, http.MethodPost, "https://"+origin.Address+ingest.LogPath, body, ingest.MaxLogBytes)
	if err != nil {
		return reply, err
	} else if err := answer.Decode(&reply); err != nil {
		return reply, err
	}
	k.mu.Lock()
	k.copy.Replied(session, reply)
	lost := k.copy.HasLostDisk(reply)
	k.mu.Unlock()
	if lost {
		return reply, k.dropFoundingMark()
	}
	return reply, nil
}

func (k *Keeper) dropFoundingMark() error {
	if err := os.Remove(k.path(node.FoundingMark)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	slog.Warn("this disk is marked as new, but the controller has run before: it counts as a lost one")
	return atomicfile.SyncFolder(k.node.DataDir)
}

func (k *Keeper) save(session *originlog.Session, reply originlog.Reply) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	k.mu.Lock()
	all := k.copy.ToSave(reply)
	k.mu.Unlock()
	if all != nil {
		err := atomicfile.WriteDurably(k.path(File), encode(all))
		if err != nil && !k.failing {
			slog.Error("cannot save the origins' log, so this controller confirms no withdrawal", "error", err)
		}
		if k.failing = err != nil; k.failing {
			return err
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.copy.Saved(session, reply, all)
	return nil
}
