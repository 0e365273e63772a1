// Package ticketing keeps an edge's knowledge of which tickets are good up to date, and on its disk: the keys that the venue's own
// ticketing publishes, and the revocations.
package ticketing

import (
	"bytes"
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
	"github.com/kestrel-fabric/kestrel/internal/edge/saved"
	"github.com/kestrel-fabric/kestrel/internal/net/httpcall"
	"github.com/kestrel-fabric/kestrel/internal/sleep"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

const (
	// refreshEvery is how soon a key that has been taken out of the set ends its tickets. After a failure, or a ticket that no known
	// key has signed, the set is fetched every retryEvery at most.
	refreshEvery, retryEvery = time.Minute, 2 * time.Second
	fetchTime                = 10 * time.Second
	// A bad ticket with no kid costs a check by each key.
	mostKeys, mostBytes = 32, 1 << 20
	leastRSABits        = 2048
)

// KeySet follows a JWKS (RFC 7517). Until that can be had, the last good one stands: also one from an earlier URL, and after a
// restart one from the same URL. It is safe for concurrent use.
type KeySet struct {
	url     func() string
	set     func([]trust.PublishedKey)
	file    *saved.File
	doubted atomic.Bool

	mu   sync.Mutex // guards the rest
	keys keyList
	from string // the URL that gave keys, or empty if there are none
	// These are of the last fetch that has ended.
	tried   string
	triedAt time.Time
	failing bool
}

type keyList struct {
	Keys []json.RawMessage `json:"keys"`
}

// NewKeySet calls set with the keys at a URL, which may change, and is empty if there is none.
func NewKeySet(dataDir string, url func() string, set func([]trust.PublishedKey)) *KeySet {
	s := &KeySet{url: url, set: set}
	s.file = saved.New(filepath.Join(dataDir, "jwks"), s.restore, s.save)
	return s
}

// Doubt says that a ticket has come which no known key has signed.
func (s *KeySet) Doubt() { s.doubted.Store(true) }

// Failing tells whether the last fetch failed, or brought only keys that cannot be used.
func (s *KeySet) Failing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failing
}

// Overdue tells whether a fetch should have ended that has not: the first, or the next after the edge has stood still.
func (s *KeySet) Overdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.url() != "" && (s.tried != "" || s.triedAt.IsZero()) && time.Since(s.triedAt) > refreshEvery+fetchTime+retryEvery
}

// Lacking is nil if a key that is not known may be taken for one that is not published.
func (s *KeySet) Lacking() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if url := s.url(); url != "" && url != s.from {
		return errors.New("it has yet to get the keys at doors.jwks")
	}
	return nil
}

// Run follows the URL until ctx ends.
func (s *KeySet) Run(ctx context.Context) {
	var disk, following sync.WaitGroup
	defer disk.Wait()
	disk.Go(func() { s.file.Run(ctx) })
	for ctx.Err() == nil {
		url := s.url()
		current, stop := context.WithCancel(ctx)
		following.Go(func() { s.follow(current, url) })
		for ok := true; ok && s.url() == url; {
			ok = sleep.For(ctx, retryEvery/10)
		}
		stop()
		following.Wait()
	}
}

func (s *KeySet) follow(ctx context.Context, url string) {
	if url == "" {
		s.take(url, keyList{}, nil)
		s.noteTry(url, nil)
		return
	}
	var fetched time.Time
	for ok := true; ok; ok = sleep.For(ctx, retryEvery/10) {
		if since := time.Since(fetched); since < retryEvery || !s.doubted.Swap(false) && !s.Failing() && since < refreshEvery {
			continue
		}
		if err := s.fetch(ctx, url); ctx.Err() == nil {
			s.noteTry(url, err)
		}
		fetched = time.Now()
	}
}

func (s *KeySet) noteTry(url string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil && !s.failing {
		slog.Warn("cannot keep up with doors.jwks, so its last answer stands", "error", err)
	}
	s.tried, s.triedAt, s.failing = url, time.Now(), err != nil
}

func (s *KeySet) fetch(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	answer, err := httpcall.Do(ctx, http.DefaultClient, http.MethodGet, url, nil, mostBytes)
	if err != nil {
		return err
	} else if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %s", answer.Status)
	} else if !strings.HasPrefix(url, answer.Request.URL.Scheme+":") {
		return fmt.Errorf("it redirects to %s", answer.Request.URL.Redacted())
	}
	list, usable, err := parse(answer.Bytes)
	if err != nil {
		return err
	}
	if s.take(url, list, usable); len(usable) == 0 && len(list.Keys) > 0 { // the earlier keys have been removed all the same
		return fmt.Errorf("none of its %d keys can sign a ticket: want public keys for EdDSA, ES256, or RS256 with at least %d bits", len(list.Keys), leastRSABits)
	}
	return nil
}

func (s *KeySet) take(url string, list keyList, usable []trust.PublishedKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.text()
	s.from, s.keys = url, list
	if s.set(usable); !bytes.Equal(before, s.text()) {
		s.file.Changed()
	}
}

// text is what the file should hold. It needs the lock.
func (s *KeySet) text() []byte {
	list, _ := json.Marshal(s.keys) // it was parsed from JSON
	return withChecksum(append([]byte(s.from+"\n"), list...))
}

func (s *KeySet) save(path string) error {
	s.mu.Lock()
	text := s.text()
	s.mu.Unlock()
	return atomicfile.WriteDurably(path, text)
}

// restore does without a file that is damaged, and the keys are then Lacking.
func (s *KeySet) restore(text []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, damage := verifyChecksum(text)
	url, text, _ := bytes.Cut(text, []byte("\n"))
	if list, usable, err := parse(text); damage == nil && err == nil && s.from == "" && string(url) == s.url() {
		s.from, s.keys = string(url), list
		s.set(usable)
	}
}

// parse passes over the keys that cannot sign a ticket, as the standard asks.
func parse(text []byte) (set keyList, keys []trust.PublishedKey, _ error) {
	if err := json.Unmarshal(text, &set); err != nil || set.Keys == nil {
		return set, nil, errors.New(`its answer is no JSON with a list of "keys"`)
	}
	for _, one := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(one) != nil || !key.IsPublic() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if short, isRSA := key.Key.(*rsa.PublicKey); !isRSA || short.N.BitLen() >= leastRSABits {
			keys = append(keys, trust.PublishedKey{ID: key.KeyID, Key: key.Key})
		}
	}
	if len(keys) > mostKeys {
		return set, nil, fmt.Errorf("it has %d keys, want at most %d", len(keys), mostKeys)
	}
	return set, keys, nil
}
