package link

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link/capacity"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// A radio gives equal turns to all who have packets waiting, whatever their deadlines and their grants, and each burst of other traffic is one more.
// A phone that needs a tenth of the time thus falls behind once ten are waiting, and a turn that it has not used is lost. So on a radio
// deadline order is not enough:
//
//   - The more time a phone needs, the further ahead of the others it is served. They can catch up later, and it cannot.
//   - While one that uses every turn falls behind them, the window narrows, which leaves fewer of them waiting at once.
//   - It is told its floor. Only the phone knows whether it must go lower.
//
// journal/turns-on-radios.md has what each buys.

const (
	// A phone is served leadPerPercent early for each hundredth of the radio's time that it needs, up to mostLead.
	leadPerPercent, mostLead = 100 * time.Millisecond, 3 * plan.Slot
	// The window is narrower by mostNarrowed once a path is narrowedBehind the others, or behind gatheredLack if they have more in hand.
	mostNarrowed, narrowedBehind = 0.5, 400 * time.Millisecond
	// Each roamer that has not been located takes a turn of every round. Beside several, the window widens from roamedLack on, by up to mostWidened.
	roamedLack, mostWidened = 0.45, 3
	// A path is lagging once it lacks so much of the live delay.
	laggingLack = 0.5
)

// lead is how early the path's pieces of some rung are served. To wish for more than the grant earns none.
func (p *Path) lead(rung plan.Rung) time.Duration {
	if p.link.radio == nil {
		return 0
	}
	needs := min(p.link.Ladder[rung], p.viewer.rate.kbps)
	return min(mostLead, 100*leadPerPercent*time.Duration(needs)/time.Duration(p.soloKbps()))
}

// aheadOf is the granted path whose lead puts it furthest before the most urgent one, or else that. Nothing goes before a fan who is about to wait.
func (l *Link) aheadOf(now time.Duration, first *Path) *Path {
	if l.radio == nil || first.next.due <= now+mostDoubt {
		return first
	}
	for _, p := range l.queue {
		if v := p.viewer; p.next.due-p.next.lead < first.next.due-first.next.lead &&
			p.meter.Room() > 0 && now < v.keptUntil && v.account.within(now, false) && !l.defers(v) {
			first = p
		}
	}
	return first
}

// pressure is by how much the window should differ from its usual size. It widens as the radio's fans run dry, unless that would starve one who uses every turn.
func (l *Link) pressure(now time.Duration) float64 {
	starved, others := proto.MostBuffer, proto.MostBuffer
	for _, p := range l.queue {
		switch inHand := p.next.due - now; {
		case p.starting(now) || p.astray(now) || !p.viewer.account.within(now, false) || l.defers(p.viewer):
		case p.awaitsTurns(1):
			starved = min(starved, inHand)
		case inHand >= l.slack:
			others = min(others, inHand)
		}
	}
	behind := min(others, time.Duration((1-gatheredLack)*float64(l.settings.LiveDelay))) - starved
	narrowing := min(max(float64(behind)/float64(narrowedBehind), 0), 1)
	widening := max(0, 2*l.lacking(others)-1)
	if l.roamersAir(now) > 2*roamersShare {
		widening = mostWidened * min(max((l.lacking(others)-roamedLack)/gatheredLack, 0), 1)
	}
	return (1-narrowing)*widening - narrowing*mostNarrowed
}

// awaitsTurns tells whether the path's socket is full, with over so many turns on their way. One that has less is held up by TCP.
func (p *Path) awaitsTurns(turns time.Duration) bool {
	return p.flow.Held() > turns*capacity.Turn && p.meter.Room() == 0
}

// starting tells whether the path's fan has just tapped, and so had nothing in hand.
func (p *Path) starting(now time.Duration) bool { return now <= p.wishes.tappedAt+plan.SegmentTime }

// queuedElsewhere tells whether the path's packets wait in a queue that this radio does not explain: four times as long as is late here, although
// they take little of its time. A roam need lose no packet, and that is then its only sign. Until the locator tells of it, all that
// the path is sent takes turns from the fans of another radio.
func (p *Path) queuedElsewhere() bool {
	return p.flow.Late() && p.link.radio.Late((p.rtt-p.meter.RoundTrip())/4) && p.meter.Kbps() < p.soloKbps()/10
}

// reviewTurns notes a path that is astray, or is falling behind although its socket is kept full.
func (p *Path) reviewTurns(now time.Duration) {
	if p.link.radio != nil && (p.meter.Quiet() > proto.MostQuiet || p.queuedElsewhere()) {
		p.astrayUntil, p.meter.LeastFeed = now+plan.SegmentTime, 0
	}
	if p.next.part != nil && p.awaitsTurns(2) && !p.starting(now) && p.link.lacking(p.next.due-now) > laggingLack {
		p.laggingUntil = now + plan.SegmentTime/2
	}
}
