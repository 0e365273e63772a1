package spares

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/topology"
)

func TestNeighboursFollowThePhonesInAnyOrderOfTheLinksAndOutlastThem(t *testing.T) {
	var crowd topology.Crowd
	for other, viewers := range map[plan.LinkID]int{4: 5, 2: 3, 5: 1, 99: 9} { // 99 is a shared link
		for range viewers {
			crowd.Add([]plan.Path{{Link: 0}, {Link: other}})
		}
	}
	for seed := range uint64(20) {
		links, learned := []plan.LinkID{0, 1, 2, 3, 4, 5}, Learned{}
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
		for _, counted := range []*topology.Crowd{&crowd, {}} {
			around := learned.Follow(links, counted)
			if fmt.Sprint(around[0].Neighbours, around[5].Neighbours) != "[4 2] [0]" || !slices.Contains(around[0].Sponsors, 5) {
				t.Errorf("in the order %v link 0 has %+v, and link 5 has %+v", links, around[0], around[5])
			}
		}
	}
}
