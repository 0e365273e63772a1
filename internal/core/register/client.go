package register

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// ErrOvertaken means that a write did not follow the key's newest version, and another record stands.
var ErrOvertaken = errors.New("it has been changed again since that version was read")

// ErrUnsure means that a write may have been stored, but no longer stands.
var ErrUnsure = errors.New("it may have been stored, but has been changed again since")

// mostRounds ends a contest between proposers.
const mostRounds = 8

// Store is the controllers' replicated store. Its answers are confirmed by a majority.
type Store interface {
	Records(ctx context.Context) (map[string]Record, error)
	// Advance stores a record unless the key has reached its version. It returns the one that then stands.
	Advance(ctx context.Context, key string, r Record) (Record, error)
}

// Client is a controller's way to the records, for one call. After an error other than ErrOvertaken, a write may yet take effect.
type Client struct {
	Store Store
	// Witnesses is how many there are. With none, the store decides alone.
	Witnesses int
	// Ask sends every witness a message, and yields the answers as they come, without any proposal that is not genuine.
	Ask  func(ctx context.Context, message Votes) iter.Seq[Votes]
	Sign func(key string, p Proposal) string
	// FirstRound is the Unix time in ms. It dates writes, and passes proposals whose signatures are no longer trusted. Safety does not need it to be right.
	FirstRound int64
}

// Read returns, for every key, a record that is no older than any that was confirmed before the call. The store then has them all.
func (c Client) Read(ctx context.Context) (map[string]Record, error) {
	seen, err := c.survey(ctx)
	if err != nil {
		return nil, err
	}
	records, err := c.Store.Records(ctx)
	if err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(seen)) {
		newest := seen[key].Accepted
		if newest.Version <= records[key].Version {
			continue
		}
		// The store has lost it, or its write has not ended. To repeat that write's last step does not disturb it.
		chosen := newest.dated()
		if _, accepted := c.poll(ctx, key, Vote{newest, newest}); !accepted {
			again, err := c.choose(ctx, key, chosen, seen[key].Promised)
			if err != nil {
				return nil, err
			} else if again.Bare() != chosen.Bare() {
				chosen = again
			}
		}
		if records[key], err = c.Store.Advance(ctx, key, chosen.following(records[key])); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// Write gives a key a value, if after is its newest version. So a try that was given up cannot overwrite a later write.
func (c Client) Write(ctx context.Context, key string, after int64, value string) error {
	records, err := c.Read(ctx)
	if err != nil {
		return err
	}
	if records[key].Version != after {
		return ErrOvertaken
	}
	next := Record{Version: after + 1, Value: value}
	c.FirstRound = max(c.FirstRound, records[key].AtMs+1)
	chosen, err := c.choose(ctx, key, next, Proposal{})
	if err != nil {
		return err
	}
	stands, err := c.Store.Advance(ctx, key, chosen.following(records[key]))
	switch {
	case err != nil:
		return err
	case stands.Bare() == next:
		return nil
	case chosen.Version == next.Version && (c.Witnesses == 0 || chosen.Bare() != next || stands.Version == next.Version):
		return ErrOvertaken
	case stands.After == next.digest(): // a read has finished it, and another write has followed
		return nil
	}
	return ErrUnsure // witnesses may have forgotten another of its version, or a copy may have raised the store past it
}

// Repair gives the store's records to the witnesses that lack them: those that were away, have forgotten, or are new.
func (c Client) Repair(ctx context.Context) error {
	records, err := c.Read(ctx)
	if err != nil {
		return err
	}
	answers, seen, resend := slices.Collect(c.Ask(ctx, nil)), Votes{}, Votes{}
	for _, answer := range answers {
		seen.raise(answer)
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		lacks := func(v Votes) bool { return v[key].Accepted.Version < records[key].Version }
		if !slices.ContainsFunc(answers, lacks) {
			continue
		}
		c.FirstRound = max(c.FirstRound, seen[key].Promised.Round+1) // so that every witness can accept, and not only a quorum
		if best := seen[key]; !lacks(seen) && best.Accepted == best.Promised {
			resend[key] = best // which costs the others no write
		} else if _, err := c.choose(ctx, key, records[key], Proposal{}); err != nil {
			return err
		}
	}
	if len(resend) > 0 {
		_ = slices.Collect(c.Ask(ctx, resend)) // the next call sees who has taken them
	}
	return nil
}

// survey is the highest votes of a read quorum.
func (c Client) survey(ctx context.Context) (Votes, error) {
	seen := Votes{}
	if c.Witnesses == 0 {
		return seen, nil
	}
	quorum, _ := Quorums(c.Witnesses)
	answered := 0
	for answer := range c.Ask(ctx, nil) {
		seen.raise(answer)
		if answered++; answered == quorum {
			return seen, nil
		}
	}
	return nil, fmt.Errorf("only %d of the %d witnesses answer, and a read needs %d", answered, c.Witnesses, quorum)
}

// choose has a write quorum accept a record. If another of that version or a later one may have been chosen, it takes that instead.
//
// Any proposer may carry on another's proposal, since that has its value in it. So one that meets a proposal of its own version joins it
// and does not outbid it. Every read is a proposer while a write is unfinished, and reads that outbid each other would keep it so.
func (c Client) choose(ctx context.Context, key string, r Record, underWay Proposal) (Record, error) {
	p := Proposal{Round: max(c.FirstRound, r.AtMs), Record: r.Bare()}
	if c.Witnesses == 0 {
		return p.dated(), nil
	}
	if underWay.Version == r.Version {
		p = underWay
	}
	for range mostRounds {
		p.Signature = c.Sign(key, p)
		seen, granted := c.poll(ctx, key, Vote{Promised: p})
		if rival := seen.Accepted.Record; granted && rival.Version >= p.Version && rival != p.Record {
			p = Proposal{Round: p.Round + 1, Record: rival}
			continue
		}
		if granted {
			seen, granted = c.poll(ctx, key, Vote{p, p})
		}
		switch outbid := seen.Promised.compare(p) > 0; {
		case granted:
			return p.dated(), nil
		case outbid && seen.Promised.Version == p.Version:
			p = seen.Promised
		case outbid:
			p.Round = seen.Promised.Round + 1
		case p.Round < c.FirstRound && ctx.Err() == nil: // it may have been outbid under a signature that is no longer trusted
			p.Round = c.FirstRound
		default:
			_, quorum := Quorums(c.Witnesses)
			return Record{}, fmt.Errorf("a write needs %d of the %d witnesses, and fewer could store it", quorum, c.Witnesses)
		}
	}
	return Record{}, errors.New("other controllers are writing the same record")
}

// poll asks for a vote until a write quorum has given it, or one witness has promised more. seen is the highest of their answers.
func (c Client) poll(ctx context.Context, key string, asked Vote) (seen Vote, granted bool) {
	_, lacking := Quorums(c.Witnesses)
	highest := Votes{}
	for answer := range c.Ask(ctx, Votes{key: asked}) {
		highest.raise(Votes{key: answer[key]})
		order := answer[key].Promised.compare(asked.Promised)
		if order == 0 {
			lacking--
		}
		if order > 0 || lacking == 0 {
			break
		}
	}
	return highest[key], lacking == 0
}
