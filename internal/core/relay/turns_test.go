package relay

import (
	"slices"
	"testing"
	"time"
)

func TestTurnsGoToGroupsFirstAndThenRound(t *testing.T) {
	var turns Turns[string]
	var order []string
	for _, link := range []string{"a", "b", "c"} {
		turns.Want(link, Detour)
	}
	turns.Want("group", GroupDetour)
	for now := time.Duration(0); len(order) < 6; now += time.Millisecond {
		begin, _ := turns.Next(now)
		if again, waiting := turns.Next(now); len(begin) != turnsAtOnce || len(again) > 0 || !waiting {
			t.Fatalf("%v begin, and then %v", begin, again)
		}
		for _, link := range begin {
			turns.Received(now, link)
			turns.Want(link, Detour)
		}
		order = append(order, begin...)
	}
	if want := []string{"group", "a", "b", "c", "group", "a"}; !slices.Equal(order, want) {
		t.Errorf("the turns are %v", order)
	}
}

func TestLinksThatWithholdTheirReceiptsKeepNobodyFromATurn(t *testing.T) {
	var turns Turns[string]
	for _, link := range []string{"a", "b", "c"} {
		turns.Times(0, link)
		turns.Received(time.Millisecond, link)
	}
	thieves, served, last := []string{"x", "y"}, 0, time.Duration(0)
	for now := time.Millisecond; now < 5*time.Second; now += time.Millisecond {
		for _, thief := range thieves {
			if turns.Want(thief, GroupOrphan); now%(900*time.Millisecond) == 0 {
				turns.Received(now, thief)
			}
		}
		turns.Want("a", Detour)
		if begin, _ := turns.Next(now); slices.Contains(begin, "a") {
			turns.Received(now, "a")
			served, last = served+1, now
		} else if now > last+2*shortestTurn {
			t.Fatalf("after %d turns an honest link has waited since %v", served, last)
		}
	}
}
