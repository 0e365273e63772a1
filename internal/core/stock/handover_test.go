package stock

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A player begins a segment on one link, begins it again on another that has another content, and returns to the first for the rest.
func TestAStockPlayerThatComesBackIsNotSentTheRestOfAnotherContent(t *testing.T) {
	d, no, yes := Download{Ref: media.Ref{Feed: "main", Take: 1}, Player: 1}, false, true
	left, right := newStockBench(t), newStockBench(t)
	left.Store, right.Store = twoContents{second: &no}, twoContents{second: &yes}
	right.ID, right.Edge = 1, 1
	if !left.ask(d, 0) {
		t.Fatal("the player could not begin")
	}
	if right.ask(d, 0) && left.ask(d, 1) {
		t.Error("it is sent part 1 of another content than its last part 0")
	}
	if d.Count = media.Parts; !right.accepts(d) {
		t.Error("the other link does not send it the whole segment")
	}
}

func (b *stockBench) accepts(d Download) bool { return b.answer(d) == nil }

func (b *stockBench) answer(d Download) error {
	p := b.connect()
	defer b.Closed(p.Path)
	_, err := p.Download(b.now, d)
	return err
}

// roamer is a player among three links, which it treats as package hlsserver does.
type roamer struct {
	links [3]*stockBench
	names uint32
}

func (r *roamer) restart(t *testing.T, id plan.LinkID) {
	r.links[id] = newStockBench(t)
	r.links[id].ID, r.links[id].Edge = id, plan.EdgeID(id)
}

func (r *roamer) handOver(from Player, to plan.LinkID, playlist bool) Player {
	r.names++
	return r.links[from.link()].players.HandOver(0, 0, Handover{From: from, To: NewPlayer(Home(to), r.names), Playlist: playlist})
}

// part follows a redirect to spare, and tells which link answers, if any does.
func (r *roamer) part(at, spare plan.LinkID, name Player, seq, index int) (from plan.LinkID, ok bool) {
	d := Download{Ref: media.Ref{Feed: "main", Take: 1, Seq: seq}, First: index, Count: 1, Player: name, Movable: spare != at}
	err := r.links[at].answer(d)
	if errors.Is(err, ErrElsewhere) {
		d.Player, d.Movable = r.handOver(name, spare, false), false
		return spare, r.links[spare].accepts(d)
	}
	return at, err == nil
}

// Links drain, restart and redirect at random. The player asks any of them, and goes back to any address at which it was redirected.
func TestAStockPlayerGetsTheRestOfASegmentOnlyFromTheLinkOfItsLastFirstPart(t *testing.T) {
	continued := 0
	for seed := range uint64(2000) {
		rng, r, story := rand.New(rand.NewPCG(seed, 9)), &roamer{names: 1}, ""
		for id := range plan.LinkID(len(r.links)) {
			r.restart(t, id)
		}
		held, begunAt := []Player{NewPlayer(0, 1)}, map[int]plan.LinkID{}
		for range 40 {
			name, other, seq := held[len(held)-1], plan.LinkID(rng.IntN(len(r.links))), rng.IntN(2)
			at, move := name.link(), rng.IntN(16)
			story += fmt.Sprintf("\nmove %d as %x, with link %d and seq %d", move, name, other, seq)
			switch {
			case move == 0:
				r.restart(t, other)
			case move <= 2:
				l := r.links[at]
				l.Follow(0, &proto.Orders{Tables: []proto.Table{{Link: at, Drain: !l.Standing(0, 0).Draining}}})
			case move <= 4 && other != at:
				held = append(held, r.handOver(name, other, true))
			case move <= 6:
				held = held[:1+rng.IntN(len(held))]
			default:
				if move <= 8 {
					at = other
				}
				index := move % 2
				from, ok := r.part(at, other, name, seq, index)
				if first, begun := begunAt[seq]; ok && index == 0 {
					begunAt[seq] = from
				} else if ok && (!begun || first != from) {
					t.Fatalf("seed %d: part 0 came from link %d, and part 1 from link %d:%s", seed, first, from, story)
				} else if ok {
					continued++
				}
			}
		}
	}
	if continued < 2000 {
		t.Errorf("only %d segments were continued", continued)
	}
}

// Shaka asks for the next segment before it has all of the last, and its playlist follows in mid-segment.
func TestAPlayerThatIsHandedOverLosesNoPart(t *testing.T) {
	r, name := &roamer{}, NewPlayer(0, 1)
	r.restart(t, 0)
	r.restart(t, 1)
	gets := func(seq, index int, want plan.LinkID) {
		t.Helper()
		if from, ok := r.part(name.link(), 1, name, seq, index); !ok || from != want {
			t.Errorf("part %d of seq %d: link %d answered, and sent it: %v", index, seq, from, ok)
		}
	}
	gets(0, 0, 0)
	r.links[0].Follow(0, &proto.Orders{Tables: []proto.Table{{Drain: true}}})
	gets(1, 0, 1)
	gets(0, 1, 0)
	gets(1, 1, 1)
	name = r.handOver(name, 1, true)
	gets(1, 2, 1)
	gets(2, 0, 1)
}

func (p Player) link() plan.LinkID { return plan.LinkID(p.Home()) }
