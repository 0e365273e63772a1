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
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/kestrel-fabric/kestrel/internal/atomicfile"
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

// KeySet follows a JWKS (RFC 7517). While that cannot be had, the last good one stands, also after a restart.
type KeySet struct {
	// URL may change, and is empty if there is none.
	URL     func() string
	Client  *http.Client
	DataDir string
	Set     func([]trust.PublishedKey)

	doubted, failing atomic.Bool
}

// Doubt says that a ticket has come which no known key has signed.
func (s *KeySet) Doubt() { s.doubted.Store(true) }

// Failing tells whether the last fetch failed.
func (s *KeySet) Failing() bool { return s.failing.Load() }

func (s *KeySet) path() string { return filepath.Join(s.DataDir, "jwks") }

// Restore sets the keys that were last had from the present URL, or none, and returns that URL.
func (s *KeySet) Restore() string {
	url := s.URL()
	saved, _ := os.ReadFile(s.path()) // without it the keys come with the first fetch
	var keys []trust.PublishedKey
	if text, same := bytes.CutPrefix(saved, []byte(url+"\n")); same {
		keys, _ = parse(text)
	}
	s.Set(keys)
	s.failing.Store(false)
	return url
}

// Run follows Restore, until ctx ends.
func (s *KeySet) Run(ctx context.Context, url string) {
	var fetched time.Time
	for ok := true; ok; ok = sleep.For(ctx, retryEvery/10) {
		if s.URL() != url {
			url, fetched = s.Restore(), time.Time{}
		}
		since := time.Since(fetched)
		if url == "" || since < retryEvery || !s.doubted.Swap(false) && !s.Failing() && since < refreshEvery {
			continue
		}
		err := s.fetch(ctx, url)
		if fetched = time.Now(); !s.failing.Swap(err != nil) && err != nil {
			slog.Warn("cannot keep up with doors.jwks, so its last keys stand", "error", err)
		}
	}
}

func (s *KeySet) fetch(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	answer, err := httpcall.Do(ctx, s.Client, http.MethodGet, url, nil, mostBytes)
	if err != nil {
		return err
	} else if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %s", answer.Status)
	} else if !strings.HasPrefix(url, answer.Request.URL.Scheme+":") {
		return fmt.Errorf("it redirects to %s", answer.Request.URL.Redacted())
	}
	keys, err := parse(answer.Bytes)
	if err != nil {
		return err
	}
	s.Set(keys)
	text := append([]byte(url+"\n"), answer.Bytes...)
	if saved, _ := os.ReadFile(s.path()); bytes.Equal(saved, text) {
		return nil
	}
	return atomicfile.WriteDurably(s.path(), text)
}

// parse passes over the keys that cannot sign a ticket, as the standard asks.
func parse(text []byte) (keys []trust.PublishedKey, _ error) {
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(text, &set); err != nil || set.Keys == nil {
		return nil, errors.New(`its answer is no JSON with a list of "keys"`)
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
		return nil, fmt.Errorf("it has %d keys, want at most %d", len(keys), mostKeys)
	}
	return keys, nil
}
