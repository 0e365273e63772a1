package sim

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/internal/venue"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const (
	// ingestKbps is the rate at which an origin takes in a replay.
	ingestKbps plan.Kbps = 4_000_000
	// reconnectEvery is how often an origin and a link that have been apart look for each other.
	reconnectEvery = 100 * ms
)

// origin publishes all that the cameras and the replay desk have made, in order, whenever it runs and can be reached.
// The other origin or the encoder supplies whatever it has missed or lost.
type origin struct {
	process
	backhaul
	published  int // of the world's films
	ends       map[media.ID]media.Position
	subscribed []subscriber
}

// subscriber is a link that waits for a segment's parts, from one on.
type subscriber struct {
	edge *edgeNode
	ref  media.Ref
	from int
}

// film is one part of one feed at every rung or, of a replay, a whole segment.
type film struct {
	media.Description
	from, end media.Position
	at        time.Duration
	statement []byte // a camera's
}

func newOrigin(w *world, place int) *origin {
	o := &origin{ends: map[media.ID]media.Position{}}
	o.backhaul = backhaul{process: &o.process, source: relay.Source{Origin: true, Place: place}}
	o.launch(w, scenario.OriginName(place), func() { o.every(reconnectEvery, o.publish) }, func() {
		o.subscribed = nil
		o.hangUp()
	})
	return o
}

// film has the live feeds make a part every 200 ms, evenly out of phase, and each replay all of its own when it is ready. It
// returns when each camera began.
func (w *world) film() map[string]float64 {
	var live []media.Description
	for _, feed := range w.scenario.Feeds {
		d := media.Description{Feed: feed.ID, Take: scenario.Take, Kind: media.Live}
		if feed.Kind == scenario.Live {
			live = append(live, d)
			continue
		}
		d.Kind, d.Length, d.Claim = media.Replay, feed.Segments, media.Settled
		d.Stamps.Low = uint64(feed.ReadyS * 1000)
		d.Stamps.High, d.Proof = d.Stamps.Low, w.contents.state(d.Statement())
		at := zero + scenario.Duration(feed.ReadyS)
		if feed.ReadyS == 0 {
			at = time.Second
		}
		for seq := range feed.Segments {
			for rung := range plan.Rung(len(w.scenario.Ladder)) {
				at += ingestKbps.Time(w.scenario.SegmentBytes(seq, rung))
			}
			w.make(film{d, media.PositionOf(seq, 0), media.PositionOf(seq+1, 0), at, nil})
		}
	}
	filming, window := map[string]float64{}, w.window(len(live))
	for i, d := range live {
		began := (plan.SegmentTime * time.Duration(i) / time.Duration(len(live))).Truncate(ms)
		filming[d.Feed] = w.seconds(began)
		var statement []byte
		for at := media.Position(0); began+media.Position(0).Until(at+1) < zero+scenario.Duration(w.scenario.DurationS); at++ {
			if front := (at + 1).Seq(); at == 0 || front > at.Seq() {
				asOf := media.Instant(0).Add(time.Hour + began + media.Position(0).Until(at+1))
				statement = w.contents.state(&media.Statement{ID: d.ID(), Kind: media.Live, AsOf: asOf, Front: front, Oldest: max(0, front-window)})
			}
			w.make(film{d, at, at + 1, began + media.Position(0).Until(at+1), statement})
		}
	}
	return filming
}

// window is how many whole seqs the origins keep of each of so many cameras.
func (w *world) window(cameras int) int {
	limits := venue.Default().Window()
	limits.Ladder = w.scenario.Ladder
	return limits.Window(cameras)
}

func (w *world) make(f film) {
	at := f.at
	if w.heldUp[0] <= at && at < w.heldUp[1] {
		at = w.heldUp[1]
	}
	w.After(at, func() {
		w.films = append(w.films, f)
		for _, o := range w.origins {
			o.publish()
		}
	})
}

// part is one of a film's.
func (w *world) part(f *film, at media.Position, rung plan.Rung) *media.Part {
	return w.contents.film(w.scenario, f.ID().Ref(at.Seq(), rung), f.Length)[at.Index()]
}

// news is what origins tell links of a film.
func (w *world) news(f *film) relay.News {
	last := f.end - 1
	n := relay.News{ID: f.ID(), Seq: last.Seq(), Index: last.Index(), Age: w.Now - f.at, Statement: f.statement}
	for rung := range plan.Rung(len(w.scenario.Ladder)) {
		part := w.part(f, last, rung)
		n.Sizes = append(n.Sizes, part.Offset+part.Bytes)
	}
	return n
}

func (o *origin) publish() {
	if !o.running() || o.cutFrom == scenario.FromAll {
		return
	}
	for ; o.published < len(o.films); o.published++ {
		f := &o.films[o.published]
		o.ends[f.ID()] = f.end
		o.record(f)
	}
	o.subscribed = slices.DeleteFunc(o.subscribed, func(s subscriber) bool { return s.from == media.Parts })
	for i := range o.subscribed {
		o.supply(&o.subscribed[i])
	}
	for _, l := range o.edges {
		if l.running() && o.reaches(l) {
			l.relay.Pulsed(l.clock(), o.source)
		}
		if l.alive() && o.reaches(l) && (l.heard < o.published || !l.relay.Informed()) {
			l.later(backhaulTime, func() { l.hear(o) })
		}
	}
}

// record writes a film down, unless the other origin has. The judge takes the first word.
func (o *origin) record(f *film) {
	if o.log == nil || o.published < o.recorded {
		return
	}
	o.recorded++
	for at := f.from; at < f.end; at++ {
		for rung := range plan.Rung(len(o.scenario.Ladder)) {
			part := o.part(f, at, rung)
			line := record.Published{
				T: o.seconds(o.Now), Node: o.name, Feed: f.Feed, Seq: at.Seq(), Rung: rung, Bytes: part.Offset + part.Bytes, SHA256: hexOf(part.Digest),
			}
			if at.Index() == media.Parts-1 {
				o.log.Write(line)
			} else {
				o.log.Write(record.Part{Published: line, Part: at.Index()})
			}
		}
	}
}

func (o *origin) serve(l *edgeNode, r relay.Request) {
	o.subscribed = append(o.subscribed, subscriber{l, r.Ref, r.From})
	o.supply(&o.subscribed[len(o.subscribed)-1])
}

// attest answers a challenge. Each camera has one take, and never stops.
func (o *origin) attest(l *edgeNode, m *proto.Challenge) {
	var takes []media.Filming
	for _, feed := range o.scenario.Feeds {
		if id := (media.ID{Feed: feed.ID, Take: scenario.Take}); feed.Kind == scenario.Live {
			takes = append(takes, media.Filming{ID: id, Seq: o.ends[id].Seq(), Named: true})
		}
	}
	answer := &proto.Attestation{Challenge: *m}
	answer.List, answer.Signed = media.Attest(o.contents.key, m.Nonce, takes)
	if o.reaches(l) {
		l.later(backhaulTime, func() { l.relay.Attested(answer) })
	}
}

func (o *origin) supply(s *subscriber) {
	for ; s.from < media.Parts && media.PositionOf(s.ref.Seq, s.from) < o.ends[s.ref.ID()]; s.from++ {
		feed, _ := o.scenario.Feed(s.ref.Feed)
		o.reply(s.edge, s.ref, o.contents.signed(o.contents.film(o.scenario, s.ref, feed.Segments)[s.from]))
	}
}

func (o *origin) reaches(l *edgeNode) bool { return o.running() && together(&o.process, &l.process) }
