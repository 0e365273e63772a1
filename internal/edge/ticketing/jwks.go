// Package ticketing keeps an edge's knowledge of which tickets are good up to date, and on its disk: the keys that the venue's own
// ticketing publishes, and the revocations.
package ticketing

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	neturl "net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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
	mostBytes                = 1 << 20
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
		s.take(url, keyList{})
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
	if failure, ok := errors.AsType[*neturl.Error](err); ok {
		return failure.Err // without the URL, which may hold a token
	} else if err != nil {
		return err
	} else if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it answers %s", answer.Status)
	} else if to := answer.Request.URL; !strings.HasPrefix(url, to.Scheme+":") {
		return fmt.Errorf("it redirects to %s://%s", to.Scheme, to.Host)
	}
	list, err := parse(answer.Bytes)
	if err != nil {
		return err
	}
	if s.take(url, list); len(list.usable) == 0 && len(list.Keys) > 0 { // the earlier keys have been removed all the same
		return fmt.Errorf("none of its %d keys can sign a ticket", len(list.Keys))
	}
	return nil
}

func (s *KeySet) take(url string, list keyList) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.text()
	s.from, s.keys = url, list
	if s.set(list.usable); !bytes.Equal(before, s.text()) {
		s.file.Changed()
		for _, err := range list.faults {
			slog.Warn("a key at doors.jwks cannot be used, so its tickets are refused", "error", err)
		}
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
	if list, err := parse(text); damage == nil && err == nil && s.from == "" && string(url) == s.url() {
		s.from, s.keys = string(url), list
		s.set(list.usable)
	}
}
