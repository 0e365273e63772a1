package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A link's time goes on writes and not on bytes: a part, a status on a quiet path, and the polls after each. On a radio each write also
// takes a turn on the air, and others for its acknowledgements. So a piece that is not needed soon goes in a longer write:
//
//   - A link that is short of processor time writes to each path as seldom as the phone allows, and sends all that has gathered for it then.
//   - A radio gathers parts until they are worth a turn.
//
// On a wire that gains little, since a phone's parts are dealt over several links.

const (
	// gatherLead is the deadline under which a piece does not wait. It leaves a phone the time for a rescue.
	gatherLead = proto.MostQuiet + 3*proto.RepairTime
	// wholeWrite is the airtime from which a longer write would save little: most of one turn.
	wholeWrite = 3 * time.Millisecond
	// gatheredLack is how much of the live delay a piece that waits may lack. A phone that lacks a third lowers its rung.
	gatheredLack = 0.3
	// gatheredParts is how many are filmed between two writes to a quiet path, rounded up.
	gatheredParts = int(proto.MostQuiet/media.PartTime) + 1
)

// bookable is the most that a plan may grant, by the wire and by the processor. At the lowest rung, places go by the processor alone.
func (l *Link) bookable() plan.Kbps {
	pace, percent := l.wire.Pace(), l.settings.BookPercent
	limit := l.Governor.Limit(l.mostWork())
	if limit == l.mostWork() {
		limit = pace
	}
	if l.Governor.LowestOnly() {
		return min(pace.Payload()*plan.Kbps(percent)/100, l.wire.Declarable(), limit)
	}
	return min(l.wire.Bookable(percent), limit)
}

// Pace is what the link adds to its worker's work when it is full.
func (l *Link) Pace() plan.Kbps {
	if l.Guest() {
		return 0
	}
	return l.mostWork()
}

// mostWork goes by the grants on the Wi-Fi, where a wire's rate says little of what crosses it.
func (l *Link) mostWork() plan.Kbps {
	if l.settings.onWiFi() {
		return min(l.wire.Pace(), 2*max(l.lastSlot.GrantedKbps, l.Ladder[0]*plan.Kbps(1+len(l.viewers))))
	}
	return l.wire.Pace()
}

// servesAllRungs is what clients are held to. An overloaded link still sends what a phone goes on asking for, since it may have no other source.
func (l *Link) servesAllRungs(now time.Duration) bool { return l.isSound(now) && !l.supply.catchingUp }

// isSound is what phones are told, and they shun a link that is not. One that is only catching up is better than one that is still cut off, so it
// lowers them by its ceiling alone.
func (l *Link) isSound(now time.Duration) bool {
	return l.planned(now) && !l.Governor.LowestOnly() && !l.supply.lowestOnly.On()
}

// quiet tells whether the path must be written to before the next review. A thrifty link takes all the time that a phone waits,
// and leaves none for a lost packet.
func (p *Path) quiet(now time.Duration) bool {
	l, most := p.link, proto.MostQuiet
	if p.patient() {
		return p.wishes.feed != "" && now >= p.restsUntil()
	}
	if l.Governor.Thrifty() {
		most = proto.SilentAfter - l.Governor.Lateness()
	}
	return p.wishes.feed != "" && now+reviewEvery+l.Governor.NextTick() > p.told.wroteAt+most
}

// gathers tells whether a piece that is due at some time should wait for the path's next write. Unless the link is thrifty, it
// does so only on a path that has caught up with its camera and keeps most of the live delay in hand, until there is a whole write.
func (p *Path) gathers(now, due time.Duration) bool {
	l := p.link
	if !p.isPhone() || p.frame != 0 || due <= now+gatherLead || p.quiet(now+reviewEvery) {
		return false
	}
	return l.Governor.Thrifty() || l.radio != nil && p.caughtUp && l.lacking(due-now) < gatheredLack && p.airtime(p.atHand(now)) < wholeWrite
}

// atHand counts the bytes that the path is owed, and that the store has.
func (p *Path) atHand(now time.Duration) (bytes int) {
	for i := range p.wishes.list {
		w := &p.wishes.list[i]
		parts, _ := p.link.Store.Parts(now, p.wishes.ref(w))
		for _, part := range parts {
			bytes += part.Bytes * w.Slices[part.Index].Len() / media.SlicesPerPart
		}
	}
	return bytes
}

// goesOn tells whether a write that has so many pieces should take the path's next too, ahead of its turn.
func (l *Link) goesOn(now time.Duration, p *Path, pieces int) bool {
	switch {
	case p.next.part == nil || !p.viewer.account.within(now, false):
		return false
	case l.Governor.Thrifty():
		return p.meter.Room() > 0
	case l.radio == nil || pieces >= gatheredParts || p.frame == 0 || l.queue[0].next.due <= now+gatherLead:
		return false
	}
	return p.airtime(l.work.Sends[p.frame-1].Bytes) < wholeWrite && p.next.part.Bytes*p.next.slices.Len()/media.SlicesPerPart <= p.meter.Left()
}

// promote has a path on a radio get its piece next if it must soon be written to anyway, and nobody is short of time. A status alone would take a turn too.
func (p *Path) promote(now time.Duration) {
	l, next := p.link, p.next
	if l.radio != nil && next.part != nil && l.queue[0].next.due > now+gatherLead && p.quiet(now+reviewEvery) {
		next.due = l.queue[0].next.due
		l.queue.remove(p)
		p.next = next
		l.queue.add(p)
	}
}

// unplaced tells whether the viewer is sent no video. At a thrifty link, an idle wire is no idle capacity.
func (p *Path) unplaced() bool { return p.viewer.account.share == 0 && p.link.Governor.Thrifty() }

// rests tells whether the phone is to keep quiet and expect silence. A fan who waits would otherwise cost as many writes as one who plays.
func (p *Path) rests() bool { return p.unplaced() && p.isPhone() && p.wishes.feed != "" }

// restsUntil is when a path that rests is next written to. Fans are turned away together, and their statuses would fill one long tick. So
// each viewer has a beat of its own, which the golden ratio spreads evenly.
func (p *Path) restsUntil() time.Duration {
	beat := time.Duration(p.viewer.id%1000) * proto.RestingQuiet * 618 / 1000
	return p.told.wroteAt + proto.RestingQuiet - (p.told.wroteAt+beat)%proto.RestingQuiet
}

// patient tells whether the path is written to only as often as one that rests, unless there is video for it. A link that crawls cannot keep its
// paths from seeming down, and to try would leave it no time for batches and plans. A phone that has heard of the overload stays connected meanwhile.
func (p *Path) patient() bool { return p.link.Governor.Crawling() && p.told.overloaded }
