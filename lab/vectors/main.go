// Vectors prints the test vectors that keep the TypeScript viewer in step with the Go one.
//
// It leads a phone through some random evenings among links that misbehave in every way that the phone knows of,
// and prints each input with all that came of it, one JSON object a line. `npm test` in web/ replays them.
package main

import (
	"bufio"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	// The last of the evenings are calm, since a phone needs half a minute with no tap or fault to be stuck behind its camera.
	evenings, calmEvenings = 80, 20
	// Thin evenings follow those. Their paths carry about a bitrate, and their links hear an origin that has restarted.
	thinEvenings = 30
	// The next are thin too, and half of their links are far.
	farEvenings = 26
	// After all those, three edges share the links.
	sharedEvenings, firstShared = 40, evenings + thinEvenings + farEvenings

	eveningLength = 60 * time.Second
	zeroMs        = 1_900_000_000_000
	// stride is how often the world moves.
	stride = 10 * time.Millisecond
)

var opened = map[string]*media.Header{}

func main() {
	out := bufio.NewWriter(os.Stdout)
	for seed := range uint64(firstShared + sharedEvenings) {
		newEvening(seed, json.NewEncoder(out)).run()
	}
	if err := out.Flush(); err != nil {
		log.Fatal(err)
	}
}

type step struct {
	Sides   media.Tracks  `json:"sides,omitempty"`
	Now     time.Duration `json:"now"`
	Do      string        `json:"do"`
	Link    plan.LinkID   `json:"link"`
	Edge    plan.EdgeID   `json:"edge"`
	Edges   []plan.EdgeID `json:"edges,omitempty"`
	Feed    string        `json:"feed"`
	Cue     *cue          `json:"cue,omitempty"`
	Reach   []reach       `json:"reach,omitempty"`
	Ticket  string        `json:"ticket,omitempty"`
	Rungs   int           `json:"rungs"`
	Angles  int           `json:"angles,omitempty"`
	Follows bool          `json:"follows,omitempty"`
	Seed    uint32        `json:"seed"`
	Blind   bool          `json:"blind"`
	Bytes   []byte        `json:"bytes,omitempty"`
	Want    []string      `json:"want"`
}

type cue struct {
	Take  media.Take    `json:"take"`
	AtMs  int64         `json:"atMs"`
	Speed plan.Speed    `json:"speed"`
	Live  bool          `json:"live"`
	In    time.Duration `json:"in"`
}

type reach struct {
	Link       plan.LinkID `json:"link"`
	SignalKbps plan.Kbps   `json:"signalKbps"`
	Shared     bool        `json:"shared"`
}

type evening struct {
	*rand.Rand
	out     *json.Encoder
	phone   *phone.Phone
	links   []*link       // by ID, and then again for each other edge that shares them
	senders []plan.Sender // by link, if they are shared
	grant   proto.Granted
	now     time.Duration
	wake    time.Duration

	liveDelay, faultEvery time.Duration
	// lag is how long after its filming a part is sent. It is 0 unless the evening is calm.
	lag  time.Duration
	thin bool
	// No link sends a part with the index stuck before stuckUntil, as when the supply is held up.
	stuck      int
	stuckUntil time.Duration
}

func newEvening(seed uint64, out *json.Encoder) *evening {
	e := &evening{Rand: rand.New(rand.NewPCG(seed, 0)), out: out, now: 10 * time.Second}
	e.liveDelay, e.faultEvery = e.between(0, 4*time.Second), e.between(2*time.Second, 20*time.Second)
	if e.thin = seed >= evenings && seed < firstShared; e.thin {
		e.faultEvery = time.Duration(2+seed%3*3) * time.Second
	} else if seed >= evenings-calmEvenings {
		e.lag, e.faultEvery = e.liveDelay+e.between(500*time.Millisecond, 2*time.Second), eveningLength
	}
	key, rungs := originKey.Public().(ed25519.PublicKey), e.IntN(2*len(ladder))
	config := phone.Config{
		Ticket: []string{"token", "secret~a.b.c.key", "a.b.c.key", "a.b.c", "secret~token", "token"}[seed%6], ZeroMs: zeroMs, Checker: checker{media.Keys{key}, opened},
		Rungs: rungs, Seed: e.Uint32(), Entropy: "entropy", BlindDial: seed%4 == 0, Edges: edges[:min(3, 1+seed%5)],
	}
	e.phone = phone.New(config)
	links := plan.LinkID(plan.MaxPaths + 1)
	if seed >= firstShared {
		e.share(1 + plan.LinkID(seed%3))
		links = 0
	}
	for id := range links {
		e.links = append(e.links, &link{evening: e, id: id, edge: plan.EdgeID(id)})
		e.links[id].changeFault()
		if seed >= evenings+thinEvenings && id%2 == 1 {
			e.links[id].roundTrip = e.between(200*time.Millisecond, time.Second)
		}
	}
	e.print(step{Do: "new", Ticket: config.Ticket, Bytes: key, Rungs: rungs, Seed: config.Seed, Blind: config.BlindDial, Edges: config.Edges})
	return e
}

// about tells whether something that happens about once in every so long happens in this stride.
func (e *evening) about(every time.Duration) bool { return e.Int64N(int64(every/stride)) == 0 }

func (e *evening) between(least, most time.Duration) time.Duration {
	return least + time.Duration(e.Int64N(int64(most-least)))
}

func (e *evening) run() {
	first := []func(){e.walk, e.tap}
	e.Shuffle(len(first), reflect.Swapper(first))
	for _, do := range first {
		do()
	}
	tapEvery, walkEvery := e.between(5*time.Second, 30*time.Second), 15*time.Second
	if e.thin {
		tapEvery = 5 * time.Second
	}
	if e.lag > 0 {
		tapEvery, walkEvery = 2*eveningLength, eveningLength
		e.phone.Watch(e.now, camera)
		e.record(step{Do: "watch", Feed: camera})
	}
	for end := e.now + eveningLength; e.now < end; e.now += e.between(stride/2, 3*stride/2) {
		if e.about(walkEvery) {
			e.walk()
		}
		if e.about(tapEvery) {
			e.tap()
		}
		if e.about(e.faultEvery) {
			e.stuck, e.stuckUntil = min(e.IntN(2*media.Parts), media.Parts-1), e.now+e.between(0, 6*time.Second)
		}
		e.replan()
		e.handOver()
		for _, l := range e.links {
			l.move()
		}
		if e.now >= e.wake {
			e.record(step{Do: "advance"})
		}
	}
}

func (e *evening) tap() {
	sides := media.Tracks(e.IntN(4))<<media.FirstSound | media.Tracks(e.IntN(4))<<media.FirstCaptions
	e.phone.Select(sides)
	e.record(step{Do: "select", Sides: sides})
	angles, follows := max(1, e.IntN(12)-7), e.IntN(12) == 0
	e.phone.Share(angles, !follows)
	e.record(step{Do: "share", Angles: angles, Follows: follows})
	feed := []string{camera, camera, camera, replay, media.ID{Feed: replay, Take: take}.String(), ""}[e.IntN(6)]
	if feed != "" && e.IntN(2) == 0 {
		e.seek(feed)
		return
	}
	e.phone.Watch(e.now, feed)
	e.record(step{Do: "watch", Feed: feed})
}

// seek goes to somewhere in a feed, or a little outside it.
func (e *evening) seek(name string) {
	feed := feedAt(name, e.now)
	at := e.between(media.Position(0).Until(media.PositionOf(feed.Oldest-1, 0)), feed.Time(feed.End))
	if feed.Kind == media.Live && e.IntN(3) == 0 {
		at = feed.Time(feed.End) + e.between(-4*time.Second, 6*time.Second)
	}
	c := phone.Cue{
		Take: []media.Take{0, feed.Take - 1, feed.Take}[min(e.IntN(12), 2)], At: at.Truncate(time.Millisecond), Speed: plan.Speed(e.IntN(4) % 3),
		Live: e.IntN(3) == 0, In: max(0, e.between(-6*time.Second, 3*time.Second)),
	}
	if e.thin && e.IntN(2) == 0 && feed.Kind == media.Live { // into what the restarted origin holds, in slow motion
		c.At, c.Speed, c.In = media.Position(0).Until(media.PositionOf(feed.Front()-e.IntN(8), 0)), plan.HalfSpeed, 0
	}
	if c.Take == feed.Take-1 && feed.Kind == media.Live && c.Speed == plan.FullSpeed && !c.Live { // past two restarts
		c.Take--
	}
	e.phone.Seek(e.now, name, c)
	e.record(step{Do: "seek", Feed: name, Cue: &cue{c.Take, c.At.Milliseconds(), c.Speed, c.Live, c.In}})
}

func (e *evening) walk() {
	var to []phone.Reach
	s := step{Do: "move"}
	links := cmp.Or(len(e.senders), len(e.links))
	ids, n := e.Perm(links), 1+e.IntN(min(links, plan.MaxPaths))
	for _, id := range ids[:n] {
		r := phone.Reach{Link: plan.LinkID(id), SignalKbps: plan.Kbps(e.IntN(2) * e.IntN(6000)), Shared: e.senders != nil}
		to, s.Reach = append(to, r), append(s.Reach, reach{r.Link, r.SignalKbps, r.Shared})
	}
	for _, l := range e.links {
		l.reached = slices.ContainsFunc(to, func(r phone.Reach) bool { return r.Link == l.id })
	}
	e.phone.Move(e.now, to)
	e.record(s)
}

// replan is a controller that changes its mind at random, and now and then is away.
func (e *evening) replan() {
	g := &e.grant
	if e.now < g.Born+plan.Slot || e.now/time.Second%20 < 3 {
		return
	}
	g.Plan, g.Born = plan.ID{Epoch: plan.Epoch(1 + e.now/time.Second/20), Slot: g.Plan.Slot + 1}, e.now
	if e.IntN(3) > 0 {
		return
	}
	if g.Grant = (plan.Grant{Waiting: e.IntN(12) == 0}); g.Grant.Waiting {
		return
	}
	g.Grant.Rung = plan.Rung(e.IntN(len(ladder) + 1))
	g.Grant.Base, g.Grant.Tight = g.Grant.Rung-plan.Rung(e.IntN(2)), g.Plan.Slot%2 == 0
	for _, l := range e.links {
		if l.reached && e.IntN(4) > 0 {
			g.Grant.Split = append(g.Grant.Split, plan.Share{Link: l.id, Kbps: plan.Kbps(1 + e.IntN(200))})
		}
	}
}

func (e *evening) deliver(from phone.Route, frame []byte) {
	must(proto.Each(frame, func(m proto.Message) error {
		e.phone.Receive(e.now, from, m)
		return nil
	}))
	e.record(step{Do: "receive", Link: from.Link, Edge: from.Edge, Bytes: frame})
}

// record follows every input. It prints that with the phone's work, and carries this out.
func (e *evening) record(s step) {
	out := e.phone.Advance(e.now)
	status := e.phone.Status(e.now)
	want := func(format string, args ...any) { s.Want = append(s.Want, fmt.Sprintf(format, args...)) }
	for _, send := range out.Sends {
		var frame []byte
		for _, m := range send.Messages {
			frame = proto.Append(frame, m)
			e.at(send.Route).hear(m)
		}
		want("send %d %d %x", send.Link, send.Edge, frame)
	}
	for _, part := range out.Parts {
		want("part %v %d %d %d %d %d", part.Ref, part.Index, part.Done, part.Plays, part.PartTime, part.Skip)
		for _, piece := range part.Pieces {
			want("piece %d %x", piece.Link, sha256.Sum256(piece.Video))
		}
		for _, side := range part.Sides {
			want("side %x", sha256.Sum256(side.Video))
		}
	}
	for _, route := range out.Hangups {
		want("hangup %d %d", route.Link, route.Edge)
		e.at(route).dial, e.at(route).call = none, nil
	}
	for _, route := range out.Dials {
		want("dial %d %d", route.Link, route.Edge)
		e.at(route).dial, e.at(route).steppedAt = ringing, e.now
	}
	if e.wake = out.Wake; e.wake > 24*time.Hour {
		want("wake never")
	} else {
		want("wake %d", e.wake)
	}
	want("angles %d %d", status.Angles, status.Delay)
	want("status %v %d %d %t %d %t %t", status.Plan, status.Grant.Rung, status.Buffer, status.Waiting, status.Kind, status.Ended, status.UnknownEdge)
	e.print(s)
}

func (e *evening) print(s step) {
	s.Now = e.now
	must(e.out.Encode(s))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
