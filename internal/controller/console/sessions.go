package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/internal/trust"
)

// A session's cookie is good on every controller, so its end is a record, as durable as a drain. The console is needed most when no
// majority can confirm that record. A controller then takes only the sessions that it has itself made or confirmed since it started.
// For any other it asks for the password. So it must hear of an end before it loses the majority, and not only when the cookie is shown.

const (
	// signOutsKey has an item for each session that was ended early: the Unix time at which it would have run out, and its ID.
	signOutsKey = register.SetKeys + "sign-outs"
	// signedOutKey has the same from releases before v0.6.0, as a JSON object.
	signedOutKey = "signed-out"
	// confirmTime is how long a call waits for a majority, and signOutTime how long a sign-out does.
	confirmTime, signOutTime = plan.Slot / 2, 2 * time.Second
)

// sessions is what one controller knows of them.
type sessions struct {
	mu    sync.Mutex // guards the rest
	known map[string]knownSession
	// Until unconfirmedUntil the majority is taken to be away, so that the desk's video does not wait for it at every part.
	unconfirmedUntil time.Time
	// followed says that it has read the ends from a majority, and so has heard of all until it lost that.
	followed bool
}

type knownSession struct {
	until time.Time
	ended bool
}

// note returns whether the session has ended, which is never undone.
func (s *sessions) note(session trust.SignIn, ended bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = map[string]knownSession{}
	} else if _, known := s.known[session.ID]; !known {
		maps.DeleteFunc(s.known, func(_ string, k knownSession) bool { return time.Now().After(k.until) })
	}
	s.known[session.ID] = knownSession{session.Until, ended || s.known[session.ID].ended}
	return s.known[session.ID].ended
}

// stands tells whether a genuine session has not been ended.
func (s *sessions) stands(ctx context.Context, records register.Client, session trust.SignIn) bool {
	s.mu.Lock()
	last, known := s.known[session.ID]
	away := time.Now().Before(s.unconfirmedUntil)
	s.mu.Unlock()
	if known && (away || last.ended) {
		return !last.ended
	}
	limit := signOutTime
	if known {
		limit = confirmTime
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	ended, err := signedOut(ctx, records)
	if err == nil {
		return !s.note(session, !ended[session.ID].IsZero())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unconfirmedUntil = time.Now().Add(signOutTime)
	return known
}

// refresh learns which sessions have been ended on other controllers.
func (s *sessions) refresh(ctx context.Context, records register.Client) {
	ctx, cancel := context.WithTimeout(ctx, signOutTime)
	defer cancel()
	ended, err := signedOut(ctx, records)
	for id, until := range ended {
		s.note(trust.SignIn{ID: id, Until: until}, true)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.followed = s.followed || err == nil
}

// passStands is stands for a desk's pass, which is first shown here when other controllers fail. There is no time then to ask for the password.
func (s *sessions) passStands(ctx context.Context, records register.Client, session trust.SignIn) bool {
	if s.stands(ctx, records, session) {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.followed && !s.known[session.ID].ended
}

func (s *sessions) hasEnded(session trust.SignIn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known[session.ID].ended
}

// record ends a session here at once, and at the other controllers unless it fails.
func (s *sessions) record(ctx context.Context, records register.Client, session trust.SignIn) error {
	s.note(session, true)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), signOutTime)
	defer cancel()
	return records.Add(ctx, signOutsKey, fmt.Sprint(session.Until.Unix()+1, " ", session.ID))
}

func (s *sessions) end(ctx context.Context, records register.Client, session trust.SignIn) error {
	err := s.record(ctx, records, session)
	if err != nil && !errors.Is(err, register.ErrUnconfirmed) { // or else every controller reads it in the store
		return fmt.Errorf("you are signed out here, but the other controllers would still take a copy of your cookie: %w", err)
	}
	return nil
}

// signedOut leaves out those that have run out since.
func signedOut(ctx context.Context, records register.Client) (ended map[string]time.Time, _ error) {
	all, err := records.Read(ctx)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal([]byte(cmp.Or(all[signedOutKey].Value, "{}")), &ended); err != nil {
		return nil, err
	}
	for _, item := range register.Items(all[signOutsKey]) {
		var until int64
		var id string
		if _, err := fmt.Sscan(item, &until, &id); err == nil && time.Now().Unix() <= until {
			ended[id] = time.Unix(until, 0)
		}
	}
	return ended, nil
}
