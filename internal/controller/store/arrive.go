package store

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/leadership"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
)

// A store that copies arrive at may have records, whose versions count other writes. There are three cases:
//
//   - It has noted a move of this venue that the copies know nothing of. They are from an old disk, and nothing is moved.
//   - Its last epoch is before theirs. It was used earlier, and they replace its records.
//   - Otherwise it may be another venue's, or this one's since a move that an earlier release made. The records of both are kept.

const arrivalKeys = "move/"

// arrival is the note of a move. The first controller to come stores it, so that a slow one undoes nothing.
type arrival struct {
	Venue, From string
	Epoch       plan.Epoch
	// Had is the versions that the store had, and Lift is above them all. Keeps says that its records stay.
	Had   map[string]int64
	Lift  int64
	Keeps bool
}

// leftBy finds the newest copy, and tells whether that is of another store. If not, any move is over.
func leftBy(copies []carried, moved func(carried) bool) (newest carried, moving bool) {
	newest = slices.MaxFunc(copies, func(a, b carried) int { return cmp.Compare(a.Epoch, b.Epoch) })
	return newest, !slices.ContainsFunc(copies, func(c carried) bool { return c.Epoch == newest.Epoch && !moved(c) })
}

// arrive writes the records of some copies above those of the store.
func (m *Mover) arrive(ctx context.Context, newest carried, copies []carried) error {
	reading, cancel := context.WithTimeout(ctx, leadership.CallTime)
	defer cancel()
	stored, err := records{m.store}.Records(reading)
	if err != nil {
		return err
	}
	state, _ := m.store.seen()
	own := fmt.Sprint(arrivalKeys, newest.Epoch, " from ", newest.Store)
	move := arrival{Venue: m.venue, Had: map[string]int64{}, From: newest.Store, Epoch: newest.Epoch, Keeps: state.Head.Epoch >= newest.Epoch}
	for key, r := range stored {
		var other arrival
		if _, known := newest.Records[key]; !known && strings.HasPrefix(key, arrivalKeys) &&
			json.Unmarshal([]byte(r.Value), &other) == nil && other.Venue == move.Venue && other.From == move.From && other.Epoch > move.Epoch {
			return nil
		}
		move.Had[key], move.Lift = r.Version, max(move.Lift, r.Version+1)
	}
	text, _ := json.Marshal(move) // a string and numbers
	noted, err := records{m.store}.Advance(reading, own, register.Record{Version: 1, Value: string(text)})
	if err != nil {
		return err
	}
	var stands arrival
	if err := json.Unmarshal([]byte(noted.Value), &stands); err != nil {
		return err
	}
	return m.give(ctx, carried{Records: m.lifted(stands, stored, copies)})
}

func (m *Mover) lifted(move arrival, stored map[string]register.Record, copies []carried) map[string]register.Record {
	all := map[string]register.Record{}
	for _, c := range copies {
		for key, r := range c.Records {
			if r.Version += move.Lift; r.Version > all[key].Version {
				all[key] = r
			}
		}
	}
	for key, had := range stored {
		if _, brought := all[key]; !brought && had.Version != move.Had[key] { // it has been written since the move
			continue
		}
		r := cmp.Or(all[key], register.Record{Version: move.Lift})
		if join := m.Join[key]; move.Keeps && join != nil && r.Value != "" && had.Value != "" {
			r.Value = join(had.Value, r.Value)
		} else if move.Keeps || strings.HasPrefix(key, arrivalKeys) {
			r.Value = cmp.Or(r.Value, had.Value)
		}
		all[key] = r
	}
	return all
}
