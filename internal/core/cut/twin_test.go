package cut

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// The twin knows when each part was filmed and which origins it reached, and judges a decision one part at a time. It has no
// dates, clips or intervals. Each camera's parts lie on a grid of its own, so two encoders of one camera film the same ticks.

const (
	kickOff  = media.Instant(1e12)
	partMs   = media.Instant(media.PartTime / time.Millisecond)
	lastTick = 300
)

type part struct {
	take string
	at   media.Position
}

type evening struct {
	random  *rand.Rand
	filmed  map[part]media.Instant
	held    []map[part]bool // by origin
	origins []Origin
}

var cameras = []string{"main", "net", "side"}

func newEvening(seed uint64) *evening {
	e := &evening{random: rand.New(rand.NewPCG(seed, 0)), filmed: map[part]media.Instant{}}
	for range 1 + e.random.IntN(2) {
		e.held, e.origins = append(e.held, map[part]bool{}), append(e.origins, nil)
	}
	for _, camera := range cameras {
		phase, stop := media.Instant(e.random.IntN(int(partMs))), lastTick
		if e.random.IntN(4) == 0 { // it has died
			stop -= e.random.IntN(200)
		}
		for take := range 1 + e.random.IntN(4) { // the latest first
			start := stop - 1 - e.random.IntN(200)
			e.film(media.ID{Feed: camera, Take: media.Take(take + 1)}, kickOff+phase, start, stop)
			stop = min(stop-1, start-30+e.random.IntN(90)) // after a pause, or beside a standby
		}
	}
	return e
}

// film runs one encoder. Its camera may drop, and each origin may miss seqs, or their last parts, and have a window of its own.
func (e *evening) film(id media.ID, zero media.Instant, tick, stop int) {
	takes, oldest, lossy := make([]Take, len(e.origins)), make([]int, len(e.origins)), e.random.IntN(2) == 0
	for i := range takes {
		takes[i], oldest[i] = Take{Camera: id.Feed, FullName: id.String(), Partial: map[int]int{}}, stop-100-e.random.IntN(60)
	}
	var dates media.Dates
	for seq, dropped := e.random.IntN(100), true; tick < stop; seq++ {
		if dropped {
			dates = append(dates, media.Date{Seq: seq, Filmed: zero + partMs*media.Instant(tick)})
		}
		parts := media.Parts
		if dropped = e.random.IntN(12) == 0; dropped {
			parts = 1 + e.random.IntN(media.Parts)
		}
		for i := range takes {
			t, got := &takes[i], min(parts, stop-tick)
			if lossy && e.random.IntN(5) == 0 {
				got = max(0, got-1-e.random.IntN(20))
			}
			if got == 0 || tick < oldest[i] {
				continue
			}
			for index := range got {
				p := part{t.FullName, media.PositionOf(seq, index)}
				e.filmed[p], e.held[i][p] = zero+partMs*media.Instant(tick+index), true
			}
			t.Partial[seq], t.End, t.Silence = got, media.PositionOf(seq, got), time.Duration(lastTick-tick-got)*media.PartTime
			if got == parts {
				t.Seqs, t.End = append(t.Seqs, seq), media.PositionOf(seq+1, 0)
			}
		}
		if tick += parts; dropped {
			tick += 1 + e.random.IntN(30)
		}
	}
	for i, t := range takes {
		t.Dates = dates
		e.origins[i] = append(e.origins[i], t)
	}
}

// ticks lists when a camera's parts among some were filmed, as far as they show a play.
func (e *evening) ticks(parts map[part]bool, camera string, play interval) map[media.Instant]bool {
	ticks := map[media.Instant]bool{}
	for p := range parts {
		if at := e.filmed[p]; p.take[:len(p.take)-13] == camera && at < play.to && at+partMs > play.from {
			ticks[at] = true
		}
	}
	return ticks
}

// shown is for how many milliseconds of an interval there is a part.
func shown(ticks map[media.Instant]bool, of interval) (ms media.Instant) {
	for at := range ticks {
		ms += max(0, min(at+partMs, of.to)-max(at, of.from))
	}
	return ms
}

func holdsAll(held, parts map[part]bool) bool {
	for p := range parts {
		if !held[p] {
			return false
		}
	}
	return true
}

func (e *evening) anywhere() map[part]bool {
	all := map[part]bool{}
	for _, held := range e.held {
		maps.Copy(all, held)
	}
	return all
}

// partsOf lists each angle's parts. It fails if they do not play in the order filmed.
func (e *evening) partsOf(d Decision) (map[string]map[part]bool, error) {
	angles := map[string]map[part]bool{}
	for _, spans := range d.Angles {
		parts, last := map[part]bool{}, media.Instant(0)
		for _, span := range spans {
			for i := range span.Parts {
				p := part{span.Feed, media.PositionOf(span.FirstSeq, i)}
				if at, filmed := e.filmed[p]; filmed && at <= last {
					return nil, fmt.Errorf("%v goes back in time", spans)
				} else if filmed {
					parts[p], last = true, at
				}
			}
		}
		angles[media.ParseID(spans[0].Feed).Feed] = parts
	}
	return angles, nil
}

func (e *evening) judge(play interval, d Decision) error {
	anywhere := e.anywhere()
	filming := filter(cameras, func(camera string) bool { return len(e.ticks(anywhere, camera, play)) > 0 })
	if (d.Err != nil) != (len(filming) == 0) {
		return fmt.Errorf("%v have the play, and the error is %w", filming, d.Err)
	} else if d.Err != nil {
		return nil
	}
	lead := media.ParseID(d.Angles[0][0].Feed).Feed
	if filming[0] == "main" && lead != "main" || !slices.Contains(filming, lead) {
		return fmt.Errorf("%v have the play, and the lead is %s", filming, lead)
	}
	angles, err := e.partsOf(d)
	if err != nil {
		return err
	}
	for _, camera := range cameras {
		kept, savable := e.ticks(angles[camera], camera, play), false
		for _, held := range filter(e.held, func(held map[part]bool) bool { return camera == lead || holdsAll(held, angles[lead]) }) {
			if shown(e.ticks(held, camera, play), play) > shown(kept, play) {
				return fmt.Errorf("an origin has more of %s", camera)
			}
			savable = savable || holdsAll(held, angles[camera])
		}
		if !savable {
			return fmt.Errorf("no origin can save %s", camera)
		}
		for p := range angles[camera] { // it may begin at the key frame before the lead's
			if at := e.filmed[p]; at <= play.from-4000 || at >= play.to+partMs {
				return fmt.Errorf("%v is not of the play", p)
			}
		}
		lacks := filter(d.Lacks, func(l Lack) bool { return l.Camera == camera })
		if err := judgeLacks(play, lacks, kept, e.ticks(anywhere, camera, interval{0, media.MaxInstant})); err != nil {
			return fmt.Errorf("%s: %w", camera, err)
		}
	}
	return nil
}

// judgeLacks wants one camera's lacks to be just what its angle has not kept, and to say nothing false of what the origins hold.
func judgeLacks(play interval, lacks []Lack, kept, held map[media.Instant]bool) error {
	for at := play.from + partMs/2; at < play.to-partMs/2; at += partMs / 2 {
		said := filter(lacks, func(l Lack) bool { return l.From <= at && at < l.To })
		if len(said)+int(shown(kept, interval{at, at + 1})) != 1 {
			return fmt.Errorf("%v must be either kept or lacking", at)
		}
	}
	for _, l := range lacks {
		during, before, after := shown(held, interval{l.From, l.To}), shown(held, interval{0, l.From}), shown(held, interval{l.To, media.MaxInstant})
		between := before > 0 && after > 0
		holds := map[Reason]bool{Apart: during == l.To-l.From, TooOld: before == 0, Late: after == 0, OffAir: between || after == 0, Lost: between, Restarted: between}
		if !holds[l.Why] || l.Why != Apart && during > 0 || shown(kept, interval{l.From, l.To}) > 0 || l.From < play.from || l.To > play.to {
			return fmt.Errorf("it is false that %v", l)
		}
	}
	return nil
}

func TestACutKeepsAllThatWasFilmedAndSaysExactlyWhatItLacks(t *testing.T) {
	reasons, spliced := map[Reason]int{}, 0
	for seed := range uint64(2000) {
		e := newEvening(seed)
		to := kickOff + partMs*lastTick + 1000 - media.Instant(e.random.IntN(30_000))
		play := interval{to - 1 - media.Instant(e.random.IntN(30_000)), to}
		d := (&Cutter{Request: Request{Feed: "main", From: play.from, To: play.to}}).Look(e.origins, 0)
		if err := e.judge(play, d); err != nil {
			t.Fatalf("seed %d, from %v to %v: %v\n%+v", seed, play.from, play.to, err, d)
		}
		for _, l := range d.Lacks {
			reasons[l.Why]++
		}
		spliced += len(filter(d.Angles, func(spans []Span) bool { return spans[0].Feed != spans[len(spans)-1].Feed }))
	}
	if len(reasons) != 6 || spliced < 500 {
		t.Errorf("the evenings are too kind: %d angles have several takes, and they lack %v", spliced, reasons)
	}
}

// However long the lead has been dead, the last 16 s are of the last 16 s, but for a stall that is too short to notice and the key frames.
func TestNowMeansNow(t *testing.T) {
	const now = kickOff + partMs*lastTick
	for seed := range uint64(2000) {
		e := newEvening(seed)
		e.origins, e.held = e.origins[:1], e.held[:1]
		d := (&Cutter{Request: Request{Feed: "main", Seconds: 16}}).Look(e.origins, 0)
		angles, err := e.partsOf(d)
		for _, camera := range cameras {
			surely := interval{now - 16_000 + 2*partMs, now - 3200}
			if shown(e.ticks(angles[camera], camera, surely), surely) != shown(e.ticks(e.held[0], camera, surely), surely) {
				err = errors.Join(err, fmt.Errorf("%s has lost some of the play", camera))
			}
			if old := e.ticks(angles[camera], camera, interval{0, surely.to - 16_000 - 4000}); len(old) > 0 {
				err = errors.Join(err, fmt.Errorf("%s has old footage", camera))
			}
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%+v", seed, err, d)
		}
	}
}
