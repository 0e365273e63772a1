package judge

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

// slotList is in order of time.
type slotList []record.Slot

// until is those that had ended by t.
func (l slotList) until(t float64) slotList {
	return l[:sort.Search(len(l), func(i int) bool { return l[i].T > t })]
}

// after is those that ended after t.
func (l slotList) after(t float64) slotList { return l[len(l.until(t)):] }

func (l slotList) sentBytes() (sum int) {
	for _, s := range l {
		sum += s.SentBytes
	}
	return sum
}

func (l slotList) mostDeclared() (most plan.Kbps) {
	for _, s := range l {
		most = max(most, s.DeclaredKbps)
	}
	return most
}

// byEdge splits the list by who wrote it.
func (l slotList) byEdge() (lists []slotList) {
	own := map[string]slotList{}
	for _, s := range l {
		own[s.Edge] = append(own[s.Edge], s)
	}
	for _, edge := range slices.Sorted(maps.Keys(own)) {
		lists = append(lists, own[edge])
	}
	return lists
}

func (v *Verdict) readSlots() {
	v.slots = map[string]slotList{}
	for _, s := range v.run.slots {
		_, known := v.s.LinkID(s.Link)
		known = known || s.Link == unlocated && v.s.HasRadios()
		v.require(known && (v.s.Edges == 0 || v.s.IsEdge(s.Edge)), fairPlay, "a slot is of one of the scenario's links and edges",
			func() string { return fmt.Sprintf("%q wrote one for %q at %.2f s", s.Edge, s.Link, s.T) })
		if v.s.Edges == 0 {
			s.Edge = ""
		}
		v.slots[s.Link] = append(v.slots[s.Link], s)
	}
}

func (v *Verdict) checkCapacity() {
	for _, link := range v.s.Links {
		senders := v.slots[link.ID].byEdge()
		for _, own := range senders {
			v.checkSender(link, own)
		}
		if len(senders) > 1 {
			v.checkSharing(v.slots[link.ID], senders)
		}
		if !link.IsRadio() {
			v.checkShards(link)
			v.checkBooks(link)
		}
	}
	for _, own := range v.slots[unlocated].byEdge() {
		v.checkSender(scenario.Link{ID: unlocated}, own)
	}
	if v.s.HasRadios() {
		v.checkRadiosBooks()
	}
}

// checkShards holds each part of a link that has several senders to its own part of the rate, and to its own epoch. An edge's sum
// names only the newest plan of its shards.
func (v *Verdict) checkShards(link scenario.Link) {
	byShard := map[int]slotList{}
	for _, sum := range v.slots[link.ID] {
		told := v.peakRate(link.ID, sum.T-3*slotS, sum.T+skewS, true)
		for _, s := range sum.Shards {
			s.T = sum.T // only that counts from the scenario's start
			byShard[s.Shard] = append(byShard[s.Shard], s.Slot)
			fits := s.GrantedKbps <= s.DeclaredKbps && float64(s.SentBytes) <= bytesAt(s.DeclaredKbps, slotS)
			v.require(fits && s.Shard < s.Of && s.DeclaredKbps*plan.Kbps(s.Of) <= told, capacity, "each of a link's senders keeps to its part", func() string {
				return fmt.Sprintf("%s at %.2f s, in shard %d of %d: told %d in all, declared %d, granted %d kbit/s, sent %d bytes",
					senderOf(sum), sum.T, s.Shard, s.Of, told, s.DeclaredKbps, s.GrantedKbps, s.SentBytes)
			})
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		senders := byShard[shard].byEdge()
		for _, own := range senders {
			v.checkEpochs(own, fmt.Sprintf("shard %d of %s", shard, senderOf(own[0])))
		}
		v.checkSharing(byShard[shard], senders)
	}
}

// checkEpochs checks the plans that one edge accepted for one link or shard.
func (v *Verdict) checkEpochs(slots slotList, who string) {
	var highest plan.Epoch
	for _, s := range slots {
		say := func() string {
			return fmt.Sprintf("%s at %.2f s, on plan %v after epoch %d", who, s.T, acceptedIn(s), highest)
		}
		v.require(s.Epoch == 0 || s.Epoch >= highest, capacity, "a link's epoch never goes back", say)
		v.require(s.Epoch == 0 || v.acked[acceptedIn(s)] != nil, capacity, "a link accepts only acknowledged plans", say)
		highest = max(highest, s.Epoch)
	}
}

// checkSender checks the slots of one edge on one link.
func (v *Verdict) checkSender(link scenario.Link, slots slotList) {
	v.checkEpochs(slots, senderOf(slots[0]))
	for _, s := range slots {
		told := v.peakRate(link.ID, s.T-3*slotS, s.T+skewS, true)
		say := func() string {
			return fmt.Sprintf("%s at %.2f s, on plan %v: told %d, declared %d, granted %d kbit/s, sent %d bytes",
				senderOf(s), s.T, acceptedIn(s), told, s.DeclaredKbps, s.GrantedKbps, s.SentBytes)
		}
		v.require(s.GrantedKbps <= s.DeclaredKbps, capacity, "a link is granted no more than it declares", say)
		v.require(float64(s.SentBytes) <= bytesAt(s.DeclaredKbps, slotS), capacity, "a link sends no more than it declares", say)
		v.require(s.DeclaredKbps <= told || link.ID == unlocated, capacity, "a link declares no more than its rate", say)
		if link.IsRadio() {
			fits := s.GrantedAir <= s.DeclaredAir+roundingAir && s.DeclaredAir <= link.Air+roundingAir
			v.require(fits && (s.GrantedAir > 0 || s.GrantedKbps == 0), capacity, "a radio is granted no more time than it has",
				func() string {
					return fmt.Sprintf("%s; of all time it declared %.3f, and was granted %.3f", say(), s.DeclaredAir, s.GrantedAir)
				})
		}
	}
	tookS := slots[len(slots)-1].T - slots[0].T
	v.require(float64(len(slots)) <= tookS/slotS+2*v.lives(link.ID), capacity, "a slot lasts 500 ms",
		func() string { return fmt.Sprintf("%s had %d slots in %.1f s", senderOf(slots[0]), len(slots), tookS) })
}

func senderOf(s record.Slot) string {
	if s.Edge == "" {
		return s.Link
	}
	return s.Edge + " on " + s.Link
}

// lives counts the processes that may have sent on the link, one after another. None writes down its last slot.
func (v *Verdict) lives(link string) float64 {
	lives := 1.0
	for _, i := range v.s.Faults() {
		if e := &v.s.Events[i]; v.serves(e.Node, link) && (e.Do == scenario.Kill || e.Do == scenario.Pause && e.ForS == 0) {
			lives++
		}
	}
	return lives
}

// checkBooks catches a link that stays within its slots by leaving bytes out of them.
func (v *Verdict) checkBooks(link scenario.Link) {
	sent, kept := v.slots[link.ID].sentBytes(), v.keptBytes[link.ID]
	v.require(float64(kept-sent) <= v.lives(link.ID)*bytesAt(link.Kbps, slotS), capacity, "a link's slots account for every byte",
		func() string { return fmt.Sprintf("%s wrote down %d bytes, and viewers kept %d", link.ID, sent, kept) })
}

// checkSharing holds all the edges that sent on a link to its one capacity.
func (v *Verdict) checkSharing(all slotList, senders []slotList) {
	for _, s := range all {
		var together record.Slot
		from, _ := inForce(s) // the sum rises only when some slot's grants begin
		for _, own := range senders {
			held := own.heldAt(from)
			together.GrantedKbps, together.DeclaredKbps = together.GrantedKbps+held.GrantedKbps, max(together.DeclaredKbps, held.DeclaredKbps)
			together.GrantedAir, together.DeclaredAir = together.GrantedAir+held.GrantedAir, max(together.DeclaredAir, held.DeclaredAir)
		}
		fits := together.GrantedKbps <= together.DeclaredKbps && together.GrantedAir <= together.DeclaredAir+roundingAir
		v.require(fits, capacity, "no link is booked twice", func() string {
			return fmt.Sprintf("%s at %.2f s: the edges held %d kbit/s of %d, and %.3f of all time", s.Link, from, together.GrantedKbps, together.DeclaredKbps, together.GrantedAir)
		})
		// The edges' slots are not in phase, so those that end within the time of four may cover that of five.
		last := all.until(s.T).after(s.T - 4*slotS + skewS)
		v.require(float64(last.sentBytes()) <= bytesAt(last.mostDeclared(), 5*slotS), capacity, "edges together send no more than a link declares",
			func() string {
				return fmt.Sprintf("%s in the 2 s to %.2f s: declared %d kbit/s, sent %d bytes", s.Link, s.T, last.mostDeclared(), last.sentBytes())
			})
	}
}

// inForce is when a slot's grants were, by any machine's clock.
func inForce(s record.Slot) (from, until float64) {
	return s.T - slotS + float64(s.BeforeGrantsMs)/1000 + skewS/2, s.T - float64(s.AfterGrantsMs)/1000 - skewS/2
}

// heldAt is the slot of one edge whose grants were in force at t, if there is one.
func (l slotList) heldAt(t float64) record.Slot {
	if later := l.after(t); len(later) > 0 {
		if from, until := inForce(later[0]); from <= t && t < until {
			return later[0]
		}
	}
	return record.Slot{}
}

// latelyDeclared is the most that was declared for the link in its last eight slots, up to the one that was open at t. Edges write no
// slots for an idle link, so the records set no limit to the first plans that use it again.
func (v *Verdict) latelyDeclared(link string, t float64) plan.Kbps {
	slots := v.slots[link].until(t + slotS + skewS)
	most := slots[max(0, len(slots)-8):].mostDeclared()
	if v.s.Edges == 0 {
		return most
	}
	if len(slots.after(t-8*slotS)) == 0 {
		return math.MaxInt32
	}
	return max(most, slots.after(slots[len(slots)-1].T-7*slotS-skewS).mostDeclared())
}
