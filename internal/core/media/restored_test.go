package media

import (
	"testing"
	"time"
)

type restored struct{ Description }

func (r *restored) Candidacy() (*Description, time.Time) { return &r.Description, time.Time{} }

func TestOfTwoSettledReplaysTheLaterHasTheNameInAnyOrder(t *testing.T) {
	old := &restored{Description{Take: 2, Kind: Replay, Claim: Settled, Stamps: Stamps{1, 1}}}
	later := &restored{Description{Take: 1, Kind: Replay, Claim: Settled, Stamps: Stamps{9, 9}}}
	for removal, want := range map[Removal]*restored{Kept: later, Withdrawn: nil} {
		later.Removal = removal
		for _, takes := range [][]*restored{{old, later}, {later, old}} {
			if got, ok := Current(takes); got != want || ok != (want != nil) {
				t.Errorf("the name stands for %+v, want %+v", got, want)
			}
		}
	}
}
