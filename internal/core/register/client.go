package register

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

var (
	// ErrOvertaken means that a write did not follow the key's newest version, and nothing was stored.
	ErrOvertaken = errors.New("it has been changed again since that version was read")
	// ErrUnconfirmed means that a record is stored and acts, but that too few witnesses have it yet.
	ErrUnconfirmed = errors.New("not yet confirmed")
	// ErrUnheard means that too few witnesses have answered to show that the store has lost nothing.
	ErrUnheard = errors.New("too few witnesses answer to show that nothing is missing")
	// ErrUnsure means that a write was stored, but was made without a record that the witnesses have since given back.
	ErrUnsure = errors.New("it has been changed again since it was stored")
)

// mostRounds ends a contest between offers.
const mostRounds = 3

// Store is the controllers' replicated store. Its answers are confirmed by a majority.
type Store interface {
	Records(ctx context.Context) (map[string]Record, error)
	// Change replaces a record by what next makes of it, atomically, and returns that. It may call next more than once.
	Change(ctx context.Context, key string, next func(has Record) Record) (Record, error)
}

// Held is a witness's copy. Its Record is zero unless it is genuine.
type Held struct {
	Record
	Digest string
	// Proposed says that the store may have refused it: see Copy.Round.
	Proposed bool
}

// Client is a controller's way to the records. After an error other than ErrOvertaken, a write may yet take effect.
type Client struct {
	Store Store
	// Machines is nil if there are no witnesses, and the store decides alone. It may learn from their answers.
	Machines func() Machines
	// Ask makes every witness some offers, and yields each one's index and copies as they come.
	Ask  func(ctx context.Context, offers Offers) iter.Seq2[int, map[string]Held]
	Sign func(key string, r Record) string
}

// View is the records, and how sure they are.
type View struct {
	Records map[string]Record
	// Unconfirmed has the keys whose records no write quorum is known to have.
	Unconfirmed map[string]bool
	// Doubt is an ErrUnheard if a confirmed write may be missing, and otherwise nil.
	Doubt error
}

// Err is nil if the view is sure of some keys. Otherwise it is an ErrUnconfirmed, and also the Doubt if there is one.
func (v View) Err(keys ...string) error {
	if v.Doubt != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, v.Doubt)
	}
	kinds := map[string]bool{}
	for _, key := range keys {
		if v.Unconfirmed[key] && strings.HasPrefix(key, DrainKeys) {
			kinds["drains"] = true
		} else if v.Unconfirmed[key] {
			kinds[strings.TrimPrefix(key, SetKeys)] = true
		}
	}
	if len(kinds) > 0 {
		return fmt.Errorf("%w: too few witnesses have the latest %s", ErrUnconfirmed, strings.Join(slices.Sorted(maps.Keys(kinds)), " and "))
	}
	return nil
}

// Read returns every write that was confirmed before the call, and any that is only stored. With an ErrUnheard it still returns the store's.
func (c Client) Read(ctx context.Context) (map[string]Record, error) {
	k, err := c.begin(ctx, Machines.Read)
	if err != nil {
		return nil, err
	}
	return k.stored, k.doubt()
}

// Look is a Read that also confirms what it returns, as far as it can. It fails only if the store does.
func (c Client) Look(ctx context.Context) (View, error) {
	k, err := c.begin(ctx, nil)
	if err != nil {
		return View{}, err
	}
	view := View{Records: maps.Clone(k.stored), Unconfirmed: map[string]bool{}, Doubt: k.doubt()}
	open := k.unconfirmed()
	err = k.offer(ctx, open, Machines.Write)
	for key, r := range open {
		if !k.confirm(ctx, key, r) {
			view.Unconfirmed[key] = true
		}
	}
	return view, err
}

// Repair gives the store's records to the witnesses that lack them: those that were away, have forgotten, or are new.
func (c Client) Repair(ctx context.Context) error {
	k, err := c.begin(ctx, everyone)
	if err != nil {
		return err
	}
	err = k.offer(ctx, maps.Clone(k.stored), everyone)
	for key, r := range k.unconfirmed() {
		k.confirm(ctx, key, r)
	}
	return err
}

// Write gives a key a value, if after is its newest version. So a try that was given up cannot overwrite a later write.
func (c Client) Write(ctx context.Context, key string, after int64, value string) error {
	return c.Update(ctx, key, func(has Record) (string, error) {
		if has.Version != after {
			return "", ErrOvertaken
		}
		return value, nil
	})
}

// Add puts items in a set under SetKeys.
func (c Client) Add(ctx context.Context, key string, items ...string) error {
	if !strings.HasPrefix(key, SetKeys) {
		return fmt.Errorf("%q is not the key of a set", key)
	}
	return c.Update(ctx, key, func(has Record) (string, error) { return SetOf(append(Items(has), items...)...), nil })
}

// Update gives a key the value that next makes of its record, atomically. It may call next more than once, and returns its error.
// Only a record that joins by union is written while too few witnesses answer, since any other could hide one of theirs.
func (c Client) Update(ctx context.Context, key string, next func(has Record) (string, error)) error {
	k, err := c.begin(ctx, Machines.Read)
	if err != nil {
		return err
	}
	doubt := k.doubt()
	if doubt != nil && !joinsByUnion(key) {
		return doubt
	}
	var was Record
	var refusal error
	written, err := c.Store.Change(ctx, key, func(has Record) Record {
		var value string
		was = Join(key, has, k.stored[key]) // in case the store has gone back since
		if value, refusal = next(was); refusal != nil {
			return has
		}
		return Record{Version: was.Version + 1, Value: value}
	})
	if err != nil {
		return err
	} else if refusal != nil {
		return refusal
	}
	k.stored[key], k.joined[key] = written, append(k.joined[key], Held{Digest: was.Digest()})
	switch err := k.offer(ctx, map[string]Record{key: written}, Machines.Write); {
	case err != nil:
		return err
	case doubt != nil && k.stored[key].Bare() != written, !covers(key, k.stored[key], written):
		return ErrUnsure
	case !k.confirm(ctx, key, written):
		return fmt.Errorf("%w: too few witnesses have it", ErrUnconfirmed)
	}
	return nil
}

// quorum tells whether the witnesses of which something holds are enough.
type quorum func(m Machines, in func(witness int) bool) bool

func everyone(m Machines, in func(witness int) bool) bool {
	for witness := range m {
		if !in(witness) {
			return false
		}
	}
	return true
}

// call is what one call has learned. Each of joined is all in stored, which the store has had.
type call struct {
	Client
	stored map[string]Record
	held   map[int]map[string]Held // each witness's last answer
	joined map[string][]Held
}

// begin reads the store, and asks the witnesses. With no quorum given, it waits for as many as a Look needs.
func (c Client) begin(ctx context.Context, enough quorum) (*call, error) {
	stored, err := c.Store.Records(ctx)
	if err != nil {
		return nil, err
	}
	k := &call{c, map[string]Record{}, map[int]map[string]Held{}, map[string][]Held{}}
	if maps.Copy(k.stored, stored); enough == nil {
		if enough = Machines.Read; len(k.unconfirmed()) > 0 {
			enough = Machines.Write
		}
	}
	return k, k.ask(ctx, nil, enough)
}

func (k *call) unconfirmed() map[string]Record {
	open := maps.Clone(k.stored)
	maps.DeleteFunc(open, func(_ string, r Record) bool { return r.Confirmed || k.Machines == nil })
	return open
}

// confirm tells whether a write quorum has a record, and has the store note that.
func (k *call) confirm(ctx context.Context, key string, r Record) bool {
	confirmed := k.among(key, r, Machines.Write)
	if confirmed && k.Machines != nil {
		_, _ = k.Store.Change(ctx, key, func(has Record) Record { // or else the leader's next repair does
			has.Confirmed = has.Confirmed || has.Bare() == r.Bare()
			return has
		})
	}
	return confirmed
}

// ask waits for enough answers, and joins them into the store.
func (k *call) ask(ctx context.Context, offers Offers, enough quorum) error {
	if k.Machines == nil {
		return nil
	}
	var answered []int
	for witness, held := range k.Ask(ctx, offers) {
		k.held[witness], answered = held, append(answered, witness)
		if enough(k.Machines(), func(w int) bool { return slices.Contains(answered, w) }) {
			break
		}
	}
	for _, witness := range answered {
		for _, key := range slices.Sorted(maps.Keys(k.held[witness])) {
			if err := k.join(ctx, key, k.held[witness][key]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (k *call) join(ctx context.Context, key string, held Held) (err error) {
	if slices.Contains(k.joined[key], held) {
		return nil
	}
	k.joined[key] = append(k.joined[key], held)
	had := k.stored[key]
	tie := held.Version == had.Version && held.Value != had.Value // which the store decides
	if (!held.Proposed || held.Version > had.Version) && (tie || Join(key, had, held.Record) != had) {
		k.stored[key], err = k.Store.Change(ctx, key, func(has Record) Record { return Join(key, Join(key, has, had), held.Record) })
	}
	return err
}

// offer goes on until enough witnesses have some records, or all do that answer. The last round waits for all, so one that answers first
// and keeps nothing cannot hide the others.
func (k *call) offer(ctx context.Context, records map[string]Record, enough quorum) error {
	for round := range mostRounds {
		offers := Offers{}
		for key, r := range records {
			if !k.among(key, r, enough) && k.lacked(key, r) {
				offers[key] = k.offerOf(key)
			}
		}
		until := enough
		if len(offers) == 0 {
			break
		} else if round == mostRounds-1 {
			until = everyone
		}
		if err := k.ask(ctx, offers, until); err != nil {
			return err
		}
	}
	return nil
}

func (k *call) offerOf(key string) Offer {
	r := k.stored[key].Bare()
	offer := Offer{Copy: Copy{Record: r, Signature: k.Sign(key, r)}}
	for _, held := range k.joined[key] {
		if held.Record != r {
			offer.Replaces = append(offer.Replaces, held.Digest)
		}
	}
	return offer
}

// among tells whether enough witnesses are known to have a record.
func (k *call) among(key string, r Record, enough quorum) bool {
	return k.Machines == nil || enough(k.Machines(), func(witness int) bool { return covers(key, k.held[witness][key].Record, r) })
}

// lacked tells whether a witness that has answered is without a record.
func (k *call) lacked(key string, r Record) bool {
	for _, held := range k.held {
		if !covers(key, held[key].Record, r) {
			return true
		}
	}
	return false
}

func (k *call) doubt() error {
	if k.Machines == nil || k.Machines().Read(func(witness int) bool { _, answered := k.held[witness]; return answered }) {
		return nil
	}
	return fmt.Errorf("%w: only %d of the %d do", ErrUnheard, len(k.held), len(k.Machines()))
}
