package baseline

import (
	"slices"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/viewer"
)

// download is one try at one rung of a segment. It plays each part as soon as that is whole, but holds the first back until
// just before it is needed, since the try can be given up only until then.
type download struct {
	file      string
	bytes     []byte
	ends      []int // of its parts
	requested time.Time
	onPart    func(*viewer.Part)

	mu        sync.Mutex // guards the rest, and the viewing, while bytes are coming
	viewing   *viewing
	describer *media.Describer
	answered  time.Time // by the first link to do so
	got       int
	runs      []run // in order
	done      []time.Time
	played    int // parts
	stopped   bool
}

// run is bytes that came over one link.
type run struct {
	link     plan.LinkID
	from, to int
}

func newDownload(v *viewing, of listed, rung plan.Rung, onPart func(*viewer.Part)) *download {
	ends := of.ends[rung]
	return &download{
		file: segmentFile(v.feed, of.seq, rung), bytes: allocate(ends[len(ends)-1]), ends: ends, requested: time.Now(), onPart: onPart,
		viewing: v, describer: media.NewDescriber(media.Header{Ref: media.Ref{Feed: v.feed, Seq: of.seq, Rung: rung}}),
	}
}

// came says that a link has filled in some bytes.
func (d *download) came(link plan.LinkID, from, to int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if from == to {
		return
	}
	if d.got == 0 {
		d.answered = time.Now()
	}
	d.got += to - from
	i, _ := slices.BinarySearchFunc(d.runs, from, func(r run, at int) int { return r.from - at })
	if i > 0 && d.runs[i-1].to == from && d.runs[i-1].link == link {
		d.runs[i-1].to = to
	} else {
		d.runs = slices.Insert(d.runs, i, run{link, from, to})
	}
	unbroken := 0
	for _, r := range d.runs {
		if r.from == unbroken {
			unbroken = r.to
		}
	}
	for len(d.done) < len(d.ends) && d.ends[len(d.done)] <= unbroken {
		d.done = append(d.done, time.Now())
	}
	d.playIfDue()
}

func (d *download) whole() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.got == len(d.bytes)
}

// stopIf gives the try up if it may, and a rule says so. It must be called every checkEvery.
func (d *download) stopIf(rule func(got int) bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	started := !d.viewing.dry.IsZero() // hls.js does not give up while nothing has played
	d.stopped = d.played == 0 && started && rule(d.got)
	d.playIfDue()
	return d.stopped
}

func (d *download) playIfDue() {
	if !d.stopped && (d.played > 0 || d.viewing.buffer() < 2*checkEvery) {
		d.playRest()
	}
}

// playRest plays the parts that are whole.
func (d *download) playRest() {
	for v := d.viewing; d.played < len(d.done); d.played++ {
		from, to := 0, d.ends[d.played]
		if d.played > 0 {
			from = d.ends[d.played-1]
		}
		part := viewer.Part{
			Viewing: v.number, Header: d.describer.Next(d.bytes[from:to]),
			Requested: d.requested, Done: d.done[d.played], Plays: d.done[d.played], PlayTime: media.PartTime, Wasted: v.wasted,
		}
		if v.dry.After(part.Done) {
			part.Plays = v.dry
		}
		for _, r := range d.runs {
			if r.from < to && r.to > from {
				part.Pieces = append(part.Pieces, viewer.Piece{Link: r.link, Video: d.bytes[max(r.from, from):min(r.to, to)]})
			}
		}
		d.onPart(&part)
		v.dry, v.wasted = part.Plays.Add(media.PartTime), 0
	}
}
