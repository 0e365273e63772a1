package sim

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

const (
	// An origin takes in segments, and a link fetches them, at these rates. A fetch goes through one other link.
	ingestKbps, relayKbps plan.Kbps = 4_000_000, 2_000_000
	// reconnectEvery is how often an origin and a link that have been apart look for each other.
	reconnectEvery = 100 * ms
)

// origin publishes all that the cameras and the replay desk have made, in order, whenever it runs and can be reached.
// The other origin or the encoder supplies whatever it has missed or lost.
type origin struct {
	process
	published int // of the world's films
}

// film is one seq of one feed.
type film struct {
	media.Description
	media.Announcement
}

func newOrigin(w *world, name string) *origin {
	o := &origin{}
	o.launch(w, name, func() { o.every(reconnectEvery, o.publish) }, nil)
	return o
}

// film has each live feed make a seq every two seconds, evenly out of phase, and each replay all of its own when it is ready.
func (w *world) film() {
	feeds := w.scenario.Feeds
	var live []media.Description
	for _, feed := range feeds {
		d := media.Description{Feed: feed.ID, Take: 1, Kind: media.Live}
		if feed.Kind == scenario.Live {
			live = append(live, d)
			continue
		}
		d.Kind, d.Length, d.Claim = media.Replay, feed.Segments, media.Settled
		d.Stamps.Low = uint64(feed.ReadyS * 1000)
		d.Stamps.High = d.Stamps.Low
		at := zero + scenario.Duration(feed.ReadyS)
		if feed.ReadyS == 0 {
			at = time.Second
		}
		for seq := range feed.Segments {
			for rung := range plan.Rung(len(w.scenario.Ladder)) {
				at += ingestKbps.Time(w.scenario.SegmentBytes(seq, rung))
			}
			w.After(at, func() { w.make(d, seq) })
		}
	}
	for i, d := range live {
		at := plan.SegmentTime + plan.SegmentTime*time.Duration(i)/time.Duration(len(live))
		for seq := 0; at < zero+scenario.Duration(w.scenario.DurationS); seq, at = seq+1, at+plan.SegmentTime {
			w.After(at, func() { w.make(d, seq) })
		}
	}
}

func (w *world) make(d media.Description, seq int) {
	w.films = append(w.films, film{d, w.contents.announce(w.scenario, d, seq)})
	for _, o := range w.origins {
		o.publish()
	}
}

func (o *origin) publish() {
	if !o.running() || o.cutFrom == scenario.FromAll {
		return
	}
	for ; o.published < len(o.films); o.published++ {
		a := &o.films[o.published].Announcement
		if a.Born.IsZero() {
			a.Born = o.date()
		}
		for rung, bytes := range a.Sizes {
			o.log.Write(record.Published{
				T: o.seconds(o.Now), Node: o.name, Feed: a.Feed, Seq: a.Seq, Rung: plan.Rung(rung), Bytes: bytes, SHA256: hexOf(a.Digests[rung]),
			})
		}
	}
	for _, l := range o.links {
		if l.alive() && o.reaches(l) && (l.heard < o.published || !l.informed) {
			l.later(backhaulTime, func() { l.hear(o) })
		}
	}
}

func (o *origin) reaches(l *linkNode) bool {
	return o.running() && !o.cut(scenario.FromLinks) && l.cutFrom != scenario.FromAll
}
