package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// kernelBytes is what a connection's socket takes ahead of the wire.
const kernelBytes = 64 << 10

// wire is an origin's, with the origin's real queues and turns. Its connections share its rate equally, as TCP's do.
type wire struct {
	source      relay.Source
	bytesPerSec int
	turns       relay.Turns[int]
	lines       []line // by the link's place
	sent        int
}

// line is one connection.
type line struct {
	queue         relay.Queue
	inTurn        bool
	socket        []*media.Part // nil asks for a receipt
	unsent, begun int           // bytes in the socket, and those of its first part that have left
	// deaf is for a link that reads nothing, and late for one that holds each receipt back for so long.
	deaf            bool
	late, receiptAt time.Duration
}

func (b *backhaul) shape(bytesPerSec int) {
	for place := range origins {
		b.wires = append(b.wires, &wire{source: relay.Source{Origin: true, Place: place}, bytesPerSec: bytesPerSec, lines: make([]line, len(b.relays))})
	}
}

func (w *wire) queue(s *subscription, part *media.Part) {
	w.lines[s.place].queue.Add(relay.RouteOf(s.place, len(w.lines), s.Ref, s.Orphan), part)
}

// write is the origin's part.
func (w *wire) write(now time.Duration) {
	begin, _ := w.turns.Next(now)
	for _, place := range begin {
		w.lines[place].inTurn = true
	}
	for place := range w.lines {
		l := &w.lines[place]
		if l.receiptAt != 0 && now >= l.receiptAt {
			w.turns.Received(now, place)
			l.receiptAt = 0
		}
		if l.unsent > kernelBytes {
			continue
		}
		batch := l.queue.Batch(l.inTurn)
		w.turns.Want(place, l.queue.Detour())
		for _, part := range batch {
			l.socket, l.unsent = append(l.socket, part), l.unsent+part.Bytes
		}
		if l.inTurn || len(batch) > 0 && w.turns.Times(now, place) {
			l.socket, l.inTurn = append(l.socket, nil), false
		}
	}
}

// carry moves a tick's bytes.
func (w *wire) carry(b *backhaul) {
	w.write(b.now)
	for room := w.bytesPerSec / int(time.Second/tick); ; {
		sending := 0
		for place := range w.lines {
			if l := &w.lines[place]; len(l.socket) > 0 && !l.deaf {
				sending++
			}
		}
		if sending == 0 || room < sending {
			return
		}
		for place, share := 0, room/sending; place < len(w.lines); place++ {
			if l := &w.lines[place]; len(l.socket) > 0 && !l.deaf {
				moved := min(share, l.unsent)
				room, w.sent, l.unsent, l.begun = room-moved, w.sent+moved, l.unsent-moved, l.begun+moved
				w.deliver(b, place)
			}
		}
	}
}

func (w *wire) deliver(b *backhaul, place int) {
	for l := &w.lines[place]; len(l.socket) > 0; l.socket = l.socket[1:] {
		switch part := l.socket[0]; {
		case part == nil:
			l.receiptAt = b.now + l.late
		case part.Bytes <= l.begun:
			l.begun -= part.Bytes
			b.relays[place].Keep(b.now, w.source, part)
		default:
			return
		}
	}
}

// house has fans on every link, camera and rung. They wish for the segment that is playing and for those that are being filmed.
type house struct {
	*backhaul
	// oneCopy is in bytes a second. The origins send two, so each sends one.
	oneCopy int
	// empty has the links whose fans do not count.
	empty []int
	story strings.Builder
}

const liveDelay = 2500 * ms

func newHouse(t *testing.T, links, timesTheLoad int) *house {
	h, ladder := &house{}, plan.Ladder{400, 700, 1200, 2000}
	var cameras []*relaytest.Take
	for i := range 2 {
		cameras = append(cameras, &relaytest.Take{ID: media.ID{Feed: fmt.Sprint("camera", i), Take: 1}, From: start})
		for _, kbps := range ladder {
			h.oneCopy += kbps.Bytes(time.Second)
		}
	}
	h.backhaul = newBackhaulOf(t, ladder, links, 80<<20, cameras...)
	h.shape(timesTheLoad * h.oneCopy)
	t.Cleanup(func() { t.Log(h.story.String()) })
	return h
}

func (h *house) setWires(bytesPerSec int) {
	for _, w := range h.wires {
		w.bytesPerSec = bytesPerSec
	}
}

// played is how a stretch of the evening went.
type played struct {
	// late is the share of parts that were not there to play, and lowestLate counts those of the lowest rung.
	late       float64
	lowestLate int
	copies     float64 // of the cameras, that the origins sent
}

func (h *house) play(span time.Duration) (p played) {
	looked, late, sent := 0, 0, h.wires[0].sent+h.wires[1].sent
	for range span / media.PartTime {
		h.run(media.PartTime)
		at := h.now - start
		playing := media.Position(max(0, at-liveDelay) / media.PartTime)
		for place, r := range h.relays {
			if h.faults[relay.Source{Place: place}] == dead {
				continue
			}
			for _, camera := range h.takes {
				for rung := range plan.Rung(len(h.ladder)) {
					for seq := playing.Seq(); seq <= int((at+time.Second)/plan.SegmentTime); seq++ {
						r.Fetch(h.now, camera.Ref(seq, rung))
					}
					if parts, _ := r.Parts(h.now, camera.Ref(playing.Seq(), rung)); at > liveDelay && !slices.Contains(h.empty, place) {
						if looked++; len(parts) <= playing.Index() {
							late++
							if rung == 0 {
								p.lowestLate++
							}
						}
					}
				}
			}
		}
	}
	p.late, p.copies = float64(late)/float64(max(looked, 1)), float64(h.wires[0].sent+h.wires[1].sent-sent)/span.Seconds()/float64(h.oneCopy)
	fmt.Fprintf(&h.story, "\nto %3v: the origins sent %4.1f copies, and %4.1f%% of parts were not there to play, %d of them of the lowest rung",
		(h.now - start).Round(time.Second), p.copies, 100*p.late, p.lowestLate)
	return p
}

// Each origin's wire carries six times what the tree asks of it, as a gigabit does in the full hall. For 4 s both carry only half of
// what is asked, which leaves a backlog that they could clear in under a second. The links must then be well again (promise 5).
func TestLinksRecoverAfterTheOriginsHaveFallenBehind(t *testing.T) {
	t.Parallel()
	h := newHouse(t, 40, 6)
	usual := h.play(8 * time.Second)
	if usual.late > 0 {
		t.Fatal("parts are late before the fault")
	}
	h.setWires(h.oneCopy / 2)
	h.play(4 * time.Second)
	h.setWires(6 * h.oneCopy)
	h.play(4 * time.Second)
	for range 5 {
		if p := h.play(4 * time.Second); p.late > 0 || p.copies > 1.25*usual.copies {
			t.Errorf("%v into the evening, the links have not recovered", h.now-start)
		}
	}
}

// The wires carry three times what the tree asks. The first link is at the top of its stripe, with ten links below it. These fans never
// take a lower rung, as real ones do at once.
func TestSixtyLinksRecoverFromAnyFaultOfTheOrigins(t *testing.T) {
	t.Parallel()
	relays := map[string]func(*house){
		"all relays well":              func(*house) {},
		"a relay dead":                 func(h *house) { h.faults[relay.Source{}] = dead },
		"a relay slow":                 func(h *house) { h.faults[relay.Source{}] = withholds },
		"a relay cut from the origins": func(h *house) { h.faults[relay.Source{}], h.empty = cutOff, []int{0} },
		"a relay dead, and two links that fake a backlog": func(h *house) {
			h.faults[relay.Source{}], h.empty = dead, []int{9, 58}
			for _, w := range h.wires {
				w.lines[9].late, w.lines[58].deaf = 900*ms, true
			}
		},
	}
	for name, strike := range relays {
		for _, fault := range []struct {
			how   string
			lasts time.Duration
		}{{"stop", 2 * time.Second}, {"stop", 10 * time.Second}, {"sag", 2 * time.Second}, {"sag", 10 * time.Second}} {
			t.Run(fmt.Sprint(fault.how, " for ", fault.lasts, " with ", name), func(t *testing.T) {
				t.Parallel()
				h := newHouse(t, 60, 3)
				strike(h)
				h.play(4 * time.Second)
				usual := h.play(4 * time.Second)
				if usual.late > 0 {
					t.Error("parts are late before the origins' fault")
				}
				if h.stopped = fault.how == "stop"; !h.stopped {
					h.setWires(h.oneCopy / 2)
				}
				h.play(fault.lasts)
				h.stopped = false
				h.setWires(3 * h.oneCopy)
				h.play(5 * time.Second)
				if h.play(3*time.Second).lowestLate > 0 {
					t.Error("5 s after the fault, some fans cannot play at all")
				}
				if p := h.play(8 * time.Second); p.lowestLate > 0 || p.late > 0.01 || p.copies > 1.5*usual.copies {
					t.Error("8 s after the fault, the links have not recovered")
				}
			})
		}
	}
}

func TestALinkKnowsWhenItsVideoComesSlowly(t *testing.T) {
	t.Parallel()
	h := newHouse(t, 20, 3)
	troubled := func() (deaf, slow int) {
		for _, r := range h.relays[1:] {
			if isDeaf, isSlow := r.Trouble(); isDeaf {
				deaf++
			} else if isSlow {
				slow++
			}
		}
		return deaf, slow
	}
	for _, r := range h.relays {
		r.CaughtUp()
	}
	h.faults[relay.Source{}] = withholds
	for range 12 * time.Second / media.PartTime {
		h.play(media.PartTime)
		if deaf, slow := troubled(); deaf+slow > 0 {
			t.Fatalf("below a slow parent, %d links are deaf and %d slow", deaf, slow)
		}
	}
	h.setWires(h.oneCopy / 2)
	h.play(6 * time.Second)
	if deaf, slow := troubled(); deaf > 0 || slow < 19 {
		t.Errorf("with half the wire that they need, %d links are deaf and %d slow", deaf, slow)
	}
	h.stopped = true
	h.play(2 * time.Second)
	if deaf, _ := troubled(); deaf < 19 {
		t.Errorf("with the origins stopped, %d links are deaf", deaf)
	}
	h.now += plan.Slot // the links stand still as well
	h.run(tick)
	if deaf, _ := troubled(); deaf < 19 {
		t.Errorf("after a pause of their own, %d links are deaf", deaf)
	}
}

// On a slow backhaul the origins' news waits behind video. The link has nothing to fetch, but is in no state to take its fans back.
func TestALinkStaysSlowWhileItsNewsIsLate(t *testing.T) {
	t.Parallel()
	for _, wasSlow := range []bool{true, false} {
		h := newHouse(t, 4, 3)
		if h.play(2 * time.Second); wasSlow {
			h.setWires(h.oneCopy / 4)
			h.play(6 * time.Second)
		}
		r, camera, from := h.relays[0], h.takes[0], h.now
		slowAfter := func(span time.Duration, newsUpTo func() time.Duration) bool {
			for end := h.now + span; h.now < end; h.run(tick) {
				h.told[camera.ID] = relaytest.Tell(r, h.now, h.ladder, camera, h.told[camera.ID], camera.End(newsUpTo()))
			}
			_, slow := r.Trouble()
			return slow
		}
		h.stopped = true
		if slow := slowAfter(20*time.Second, func() time.Duration { return (from + h.now) / 2 }); slow != wasSlow {
			t.Errorf("its news is 10 s late. It was slow: %v, and is: %v", wasSlow, slow)
		}
		if slowAfter(time.Second, func() time.Duration { return h.now }) {
			t.Error("it is slow though its news is prompt again")
		}
	}
}

// News is as old as the time since its origin published it, however long ago the camera began on those parts.
func TestALinkThatWasSlowIsWellAgainThoughItsCamerasSendWholeSegments(t *testing.T) {
	t.Parallel()
	h := newHouse(t, 4, 3)
	for _, camera := range h.takes {
		camera.Whole = true
	}
	h.play(4 * time.Second)
	h.setWires(h.oneCopy / 4)
	h.play(6 * time.Second)
	if _, slow := h.relays[0].Trouble(); !slow {
		t.Fatal("it is not slow on a quarter of the wire")
	}
	h.setWires(3 * h.oneCopy)
	h.play(5 * time.Second)
	for range 20 * time.Second / media.PartTime {
		h.play(media.PartTime)
		if _, slow := h.relays[0].Trouble(); slow {
			t.Fatalf("it is still slow %v into the evening", h.now-start)
		}
	}
}
