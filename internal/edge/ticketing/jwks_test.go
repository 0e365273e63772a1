package ticketing

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/trust"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// office is a venue's ticketing, and an edge's KeySet that follows it. A path that it has no answer for fails.
type office struct {
	*KeySet
	t *testing.T

	mu      sync.Mutex
	url     string
	answers map[string]any
	set     []trust.PublishedKey
	server  *httptest.Server
}

func newOffice(t *testing.T) *office {
	t.Parallel()
	o := &office{t: t, answers: map[string]any{}}
	o.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer o.lock()()
		if o.answers[r.URL.Path] == nil {
			w.WriteHeader(http.StatusBadGateway)
		}
		_ = json.NewEncoder(w).Encode(o.answers[r.URL.Path])
	}))
	t.Cleanup(o.server.Close)
	o.KeySet = NewKeySet(t.TempDir(), func() string { defer o.lock()(); return o.url }, func(keys []trust.PublishedKey) { defer o.lock()(); o.set = keys })
	return o
}

func (o *office) lock() func() {
	o.mu.Lock()
	return o.mu.Unlock
}

func (o *office) run() {
	ctx, stop := context.WithCancel(o.t.Context())
	var running sync.WaitGroup
	running.Go(func() { o.Run(ctx) })
	o.t.Cleanup(func() { stop(); running.Wait() })
}

// publish also points the edge at the path.
func (o *office) publish(path string, answer any) {
	defer o.lock()()
	o.url, o.answers[path] = o.server.URL+path, answer
	o.Doubt()
}

func (o *office) await(kids string, failing, lacking bool) {
	o.t.Helper()
	rig.Eventually(o.t, func() error {
		isFailing, isLacking, has := o.Failing(), o.Lacking() != nil, ""
		defer o.lock()()
		for _, key := range o.set {
			has += key.ID
		}
		if has != kids || isFailing != failing || isLacking != lacking {
			return fmt.Errorf("it has the keys %q, fails: %v, lacks keys: %v", has, isFailing, isLacking)
		}
		return nil
	})
}

func oneKey(kid string) jose.JSONWebKeySet {
	public, _, _ := ed25519.GenerateKey(nil)
	return jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public, KeyID: kid}}}
}

func TestKeysAreFollowedWhileTheDiskHangs(t *testing.T) {
	o := newOffice(t)
	o.file = saved.New(t.TempDir()+"/jwks", o.restore, func(string) error { <-t.Context().Done(); return nil })
	o.publish("/keys", oneKey("a"))
	o.run()
	o.await("a", false, false)
	o.publish("/keys", oneKey("b"))
	o.await("b", false, false)
}

func TestKeysStandUntilANewURLHasAnswered(t *testing.T) {
	o := newOffice(t)
	o.publish("/old", oneKey("a"))
	o.run()
	o.await("a", false, false)
	o.publish("/new", nil)
	o.await("a", true, true)
	o.publish("/new", oneKey("b"))
	o.await("b", false, false)
	o.mu.Lock()
	o.url = ""
	o.mu.Unlock()
	o.await("", false, false)
}

func TestASetWithNoUsableKeyIsReportedAsFailing(t *testing.T) {
	o := newOffice(t)
	o.publish("/keys", oneKey("a"))
	o.run()
	o.await("a", false, false)
	o.publish("/keys", jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: []byte("a secret")}}})
	o.await("", true, false)
}

func TestKeysAreOverdueAtTheStartAndAfterAStandstill(t *testing.T) {
	o := newOffice(t)
	if o.Overdue() {
		t.Error("an edge with no doors.jwks waits for keys")
	}
	if o.publish("/keys", nil); !o.Overdue() {
		t.Error("it judges tickets before its first fetch")
	}
	if o.noteTry(o.url, context.DeadlineExceeded); o.Overdue() {
		t.Error("it waits for a URL that has failed")
	}
	if o.triedAt = time.Now().Add(-2 * refreshEvery); !o.Overdue() {
		t.Error("it judges tickets though it has missed a fetch")
	}
}

func TestNoFlippedBitChangesASavedKey(t *testing.T) {
	o, keys := newOffice(t), oneKey("a")
	o.publish("/keys", keys)
	rig.Must(t, o.fetch(t.Context(), o.url))
	file, want := o.text(), fmt.Sprint(o.set)
	restores := func(text []byte) bool {
		o.from, o.set = "", nil
		o.restore(text)
		return o.Lacking() == nil
	}
	answer, _ := json.MarshalIndent(keys, "", " ")
	for _, text := range [][]byte{file, fmt.Appendf(nil, "%s\n%s\n", o.url, answer)} { // the second is as v0.5.2 saved it
		if !restores(text) || fmt.Sprint(o.set) != want {
			t.Errorf("%s is read as %v", text, o.set)
		}
	}
	for bit := range 8 * len(file) {
		file[bit/8] ^= 1 << (bit % 8)
		if restores(file) && fmt.Sprint(o.set) != want {
			t.Errorf("it goes by %s", file)
		}
		file[bit/8] ^= 1 << (bit % 8)
	}
}
