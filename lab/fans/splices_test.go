package fans

import (
	"fmt"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// fansShot is one segment as an encoder filmed it.
type fansShot struct {
	camera   string
	run, seq int
}

func (s fansSource) shot() fansShot { return fansShot{s.camera, s.run, s.at.Seq()} }

func (a fansShot) before(b fansShot) bool {
	return a.camera == b.camera && (a.run < b.run || a.run == b.run && a.seq < b.seq)
}

// fansReels holds the segments of every take against the order in which they were filmed.
type fansReels struct {
	confirmed map[fansShot]int              // every shot, and how many of its parts an origin confirmed
	takes     map[media.ID]map[int]fansShot // what clients were given, by the take's own seq
}

func newFansReels() fansReels {
	return fansReels{confirmed: map[fansShot]int{}, takes: map[media.ID]map[int]fansShot{}}
}

// place notes that a take shows a source at a position, unless that contradicts what else it has shown.
func (r fansReels) place(id media.ID, at media.Position, s fansSource) error {
	if at.Index() != s.at.Index() {
		return fmt.Errorf("it is part %d of the camera's segment", s.at.Index())
	}
	seq, shot := at.Seq(), s.shot()
	if r.takes[id][seq] == shot {
		return nil
	}
	for otherSeq, other := range r.takes[id] {
		if !r.follows(id, other, shot, seq-otherSeq) && !r.follows(id, shot, other, otherSeq-seq) {
			return fmt.Errorf("the take has two contents, %v at seq %d and %v at seq %d", other, otherSeq, shot, seq)
		}
	}
	if r.takes[id] == nil {
		r.takes[id] = map[int]fansShot{}
	}
	r.takes[id][seq] = shot
	return nil
}

// follows tells whether b may come so many segments after a. Only a replay may join two runs, and there it may
// leave out only what no origin confirmed.
func (r fansReels) follows(id media.ID, a, b fansShot, apart int) bool {
	if !a.before(b) {
		return false
	}
	if a.run == b.run {
		return apart == b.seq-a.seq
	}
	least, most := 1, 1
	for between, confirmed := range r.confirmed {
		if a.before(between) && between.before(b) {
			if most++; confirmed > 0 {
				least++
			}
		}
	}
	return id.Feed != a.camera && least <= apart && apart <= most
}

// sourceAt tells what a take shows at a position, going by the nearest segment that a client was given.
func (r fansReels) sourceAt(id media.ID, at media.Position) (s fansSource) {
	nearest := -1
	for seq, shot := range r.takes[id] {
		if apart := max(seq-at.Seq(), at.Seq()-seq); nearest < 0 || apart < nearest {
			nearest, s = apart, fansSource{camera: shot.camera, run: shot.run, at: media.PositionOf(shot.seq+at.Seq()-seq, at.Index())}
		}
	}
	return s
}

func TestTheJudgeTakesOnlyAWholeAndOrderedSplice(t *testing.T) {
	a0, a1, a2, lost := fansShot{"main", 1, 10}, fansShot{"main", 1, 11}, fansShot{"main", 1, 12}, fansShot{"main", 1, 13}
	b0, b1, side := fansShot{"main", 3, 15}, fansShot{"main", 3, 16}, fansShot{"side", 2, 13}
	for name, c := range map[string]struct {
		feed  string
		shots []fansShot
		right bool
	}{
		"one run":                        {"main", []fansShot{a0, a1, a2}, true},
		"a splice":                       {"goal", []fansShot{a1, a2, lost, b0, b1}, true},
		"a splice without the unsent":    {"goal", []fansShot{a1, a2, b0, b1}, true},
		"a splice in a camera's take":    {"main", []fansShot{a2, lost, b0}, false},
		"a splice that ends a run early": {"goal", []fansShot{a0, a1, b0}, false},
		"a splice that joins a run late": {"goal", []fansShot{a2, b1}, false},
		"runs out of order":              {"goal", []fansShot{b1, a0}, false},
		"another camera":                 {"goal", []fansShot{a2, side}, false},
		"a hole in a run":                {"goal", []fansShot{a0, a2}, false},
		"a segment twice":                {"goal", []fansShot{a0, a0}, false},
	} {
		r := newFansReels()
		r.confirmed = map[fansShot]int{a0: 10, a1: 10, a2: 1, lost: 0, b0: 10, b1: 10, side: 10}
		var err error
		for seq := 0; seq < len(c.shots) && err == nil; seq++ {
			s := c.shots[seq]
			err = r.place(media.ID{Feed: c.feed, Take: 1}, media.PositionOf(seq, 3), fansSource{camera: s.camera, run: s.run, at: media.PositionOf(s.seq, 3)})
		}
		if (err == nil) != c.right {
			t.Errorf("%s: %v", name, err)
		}
	}
}
