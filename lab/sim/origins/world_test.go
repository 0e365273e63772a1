package origins

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	stepTime = 100 * time.Millisecond
	// Calls and faults come during the storm. By the end of the calm, everything must be in order again.
	stormTime, calmTime = 90 * time.Second, 30 * time.Second
	segmentBytes        = 40
)

var ladder = plan.Ladder{8, 16}

// world is one run. Its time is the true one, and stands for every node's monotonic clock.
type world struct {
	random *rand.Rand
	began  time.Time
	now    time.Time
	story  func(format string, args ...any) // nil unless asked for
	later  []func() (done bool)

	mode
	limits      catalog.Limits
	origins     []*origin
	links       []*link
	controllers []*controller
	cutUntil    map[[2]*origin]time.Time // news from the first does not reach the second
	cameras     []*camera
	stamps      map[media.ID]uint64 // that encoders keep for their takes
	names       int                 // of replays, used so far
	lives       uint64              // of origins, begun so far
	judge       *judge
}

// mode says whether cameras send part by part or whole seqs, and whether a cut has the other camera's angle. With badBackups,
// an origin may also return with an older venue file, or with a file that was damaged while it was down. Only withControllers is there a log.
type mode struct{ inParts, angles, badBackups, withControllers bool }

type camera struct {
	id  media.ID
	seq int
	due time.Time
}

func (w *world) chance(share float64) bool { return w.random.Float64() < share }

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)))
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }

func (w *world) newTake() media.Take {
	return 1 + media.Take(w.random.Int64N(int64(media.MaxTake)))
}

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		w.story("%6.1f s  %s", w.now.Sub(w.began).Seconds(), fmt.Sprintf(format, args...))
	}
}

// segment cuts the first bytes of a segment into parts of one length. Nothing here reads a signature or a seam.
func segment(ref media.Ref, bytes []byte) *media.Segment {
	partBytes := max(segmentBytes, len(bytes)) / media.Parts
	s := &media.Segment{Runs: slices.Collect(slices.Chunk(bytes, partBytes))}
	for index := range s.Runs {
		s.Digest = sha256.Sum256(bytes[:(index+1)*partBytes])
		s.Parts = append(s.Parts, &media.Part{Header: media.Header{Ref: ref, Index: index, Digest: s.Digest}})
	}
	return s
}

// rungs is the first parts of a seq.
func rungs(id media.ID, seq, parts int, content string) (segments []*media.Segment) {
	for rung := range plan.Rung(len(ladder)) {
		bytes := make([]byte, segmentBytes)
		copy(bytes, fmt.Sprint(content, id.Ref(seq, rung)))
		segments = append(segments, segment(id.Ref(seq, rung), bytes[:parts*segmentBytes/media.Parts]))
	}
	return segments
}

func newWorld(seed uint64, m mode, story func(string, ...any)) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), began: time.Unix(1e9, 0), mode: m, story: story, cutUntil: map[[2]*origin]time.Time{}}
	w.now, w.judge, w.stamps = w.began, newJudge(w), map[media.ID]uint64{}
	w.limits = catalog.Limits{
		Ladder: ladder, WindowSeqs: 6, WindowBytes: 1 << 20, BoundsSetAt: 2,
		Replays: pick(w, []int{3, 6, 100}), ReplayBytes: 1 << 20, MemoryBytes: pick(w, []int{6, 40}) * len(ladder) * segmentBytes,
	}
	for i := range pick(w, []int{2, 2, 2, 3}) {
		o := &origin{world: w, name: fmt.Sprint("o", i), disk: newDisk()}
		o.disk.complete = true
		o.backup, w.origins = o.disk.clone(), append(w.origins, o)
	}
	for _, o := range w.origins {
		o.peers = slices.DeleteFunc(slices.Clone(w.origins), func(other *origin) bool { return other == o })
	}
	for i := range 2 {
		w.cameras = append(w.cameras, &camera{id: media.ID{Feed: fmt.Sprint("camera", i), Take: w.newTake()}})
		w.links = append(w.links, &link{world: w, name: fmt.Sprint("L", i)})
		w.links[i].start()
	}
	if m.withControllers {
		w.addControllers()
	}
	return w
}

// run plays one seed, until a promise breaks or the time is up.
func run(seed uint64, m mode, story func(string, ...any)) *judge {
	w := newWorld(seed, m, story)
	faults := pick(w, []float64{0.01, 0.04, 0.1})
	w.pass(stormTime, true, func() {
		if w.chance(faults) {
			w.strike()
		}
		if w.badBackups && w.chance(0.01) {
			w.restoreBadly(pick(w, w.origins))
		}
		if w.withControllers && w.chance(faults/2) {
			w.strikeController()
		}
		if w.chance(0.04) {
			w.call()
		}
	})
	if w.chance(0.3) {
		w.ambush()
	}
	w.tell("the storm ends")
	w.now = w.now.Add(25 * time.Hour) // which ends every fault, and has every file checked again
	w.pass(calmTime, false, func() {})
	w.pass(10*time.Minute, false, nil)
	if w.judge.broken == nil {
		w.judge.atRest(false)
	}
	for i := 0; i < w.limits.Replays && w.limits.Replays < 100 && w.judge.broken == nil; i++ {
		w.judge.must(w.addReplay(pick(w, w.origins), media.ID{Feed: w.name(1), Take: w.newTake()}))
		w.pass(3*time.Second, false, func() {})
	}
	w.pass(5*time.Second, false, func() {})
	if w.judge.broken == nil {
		w.judge.atRest(true)
	}
	if w.judge.broken == nil && !w.judge.damaged(false) {
		orders := []func(){w.litter, w.finishUnheard, w.rivalEncoders, w.damageEveryCopy}
		if w.angles {
			orders = append(orders, w.hideALead)
		}
		if w.withControllers {
			orders = []func(){w.withdrawUnheard, w.withdrawUnheard, w.nameTwice, w.withdrawTwiceApart, w.copyFirstDiskAgain}
		}
		pick(w, orders)()
	}
	return w.judge
}

// addReplay uploads a replay. If the storm has left too many unfinished, that may be refused, and a cut must do instead.
func (w *world) addReplay(o *origin, id media.ID) error {
	unfinished := slices.DeleteFunc(o.catalog.Statuses(), func(s catalog.Status) bool { return len(s.Seqs) >= s.Length })
	if err := o.put(id, 1, 0, ""); !errors.Is(err, catalog.ErrNotSaved) || len(unfinished) <= w.limits.Replays {
		return err
	}
	camera, _ := o.catalog.Status(w.cameras[0].id) // Footage fails if this does
	newest, _ := media.NewestRun(camera.Seqs, 1)
	footage, err := o.catalog.Footage(w.cameras[0].id, newest, media.Parts)
	if err != nil {
		return err
	}
	return o.cut(id.Feed, footage)
}

// ambush is an order that chance alone seldom finds. One origin hears of a replay and cannot save it, the power fails, and
// it comes back first, to be asked for another replay of that name.
func (w *world) ambush() {
	maker, name := pick(w, w.origins), w.name(1)
	slow := pick(w, maker.peers)
	put := func(o *origin) {
		if id := (media.ID{Feed: name, Take: w.newTake()}); o.answers() {
			w.tell("%s: put %v: %v", o.name, id, o.put(id, 1, 0, ""))
		}
	}
	w.tell("%s's disk hangs", slow.name)
	slow.hungUntil = w.now.Add(2 * time.Second)
	put(maker)
	w.pass(2*time.Second-stepTime, true, func() {})
	w.tell("the power fails, and %s comes back first", slow.name)
	for _, o := range slow.peers {
		o.crash(8 * time.Second)
	}
	slow.crash(0)
	pick(w, w.links).start()
	w.pass(4*time.Second, true, func() {})
	put(slow)
	w.pass(8*time.Second, true, func() {})
}

// pass lets time go by. With no function to call at each step, it stops once the disks have been checked and mended.
func (w *world) pass(d time.Duration, stormy bool, each func()) {
	for end := w.now.Add(d); w.now.Before(end) && w.judge.broken == nil; w.now = w.now.Add(stepTime) {
		if each != nil {
			each()
		} else if !w.judge.damaged(false) && !slices.ContainsFunc(w.origins, func(o *origin) bool { return o.catalog.Ready() != nil }) {
			return
		}
		for _, c := range w.cameras {
			w.film(c, stormy)
		}
		for _, o := range w.origins {
			o.step()
		}
		for _, c := range w.controllers {
			c.step()
		}
		for _, k := range w.links {
			k.step()
		}
		due := w.later
		w.later = nil
		w.later = append(slices.DeleteFunc(due, func(done func() bool) bool { return done() }), w.later...)
		w.judge.watch()
	}
}

func (w *world) film(c *camera, stormy bool) {
	if w.now.Before(c.due) {
		if parts := media.Parts - int(c.due.Sub(w.now)/media.PartTime); w.inParts && parts > 0 && c.due.Sub(w.now)%media.PartTime == 0 {
			w.filmPart(c, parts, stormy)
		}
		return
	}
	id, seq := c.id, c.seq
	c.seq, c.due = seq+1, w.now.Add(plan.SegmentTime)
	for _, o := range w.origins {
		if o.catalog != nil && o.catalog.Open() && (!stormy || w.chance(0.9)) && errors.Is(o.put(id, 0, seq, ""), catalog.ErrRemoved) {
			c.id.Take = w.newTake()
		}
	}
}

// filmPart sends the first parts of the seq that is not yet due. A faulty encoder may follow them with other bytes.
func (w *world) filmPart(c *camera, parts int, stormy bool) {
	for _, o := range w.origins {
		if o.catalog == nil || !o.catalog.Open() || stormy && w.chance(0.1) || o.declare(c.id, 0) != nil {
			continue
		}
		if o.catalog.Publish(w.now, rungs(c.id, c.seq, parts, "")) == nil && stormy && w.chance(0.02) {
			if o.catalog.Publish(w.now, rungs(c.id, c.seq, parts+1, "other")) == nil {
				w.judge.breach("two contents: %s took other parts for %v/%d", o.name, c.id, c.seq)
			}
		}
	}
}

// send makes a call to some of the origins, each after a while of its own.
func (w *world) send(what string, call func(*origin) error) {
	for _, o := range w.origins {
		if w.chance(0.25) {
			continue
		}
		at := w.now.Add(pick(w, []time.Duration{0, 0, stepTime, w.between(0, 4*time.Second)}))
		w.later = append(w.later, func() bool {
			if w.now.Before(at) {
				return false
			}
			if o.answers() {
				w.tell("%s: %s: %v", o.name, what, call(o))
			}
			return true
		})
	}
}

// name is a new one, or one that has been used lately.
func (w *world) name(isNew float64) string {
	if w.chance(isNew) {
		w.names++
		return fmt.Sprint("replay", w.names)
	}
	return fmt.Sprint("replay", w.names-pick(w, []int{0, 0, 1, 3}))
}

func (w *world) call() {
	switch kind := w.random.IntN(10); {
	case kind < 5:
		for name := w.name(0.75); ; { // two operators may press at once
			c, length := pick(w, w.cameras), 1+w.random.IntN(3)
			id, first := c.id, max(0, c.seq-length)
			other := *w.cameras[1-slices.Index(w.cameras, c)]
			w.send("cut "+name+" from "+id.String(), func(o *origin) error {
				footage, err := o.catalog.Footage(id, first, length*media.Parts)
				if err != nil {
					return err
				}
				if angle, err := o.catalog.Footage(other.id, max(0, other.seq-length), length*media.Parts); w.angles && err == nil {
					return o.cut(name, footage, angle)
				}
				return o.cut(name, footage)
			})
			if w.chance(0.8) {
				return
			}
		}
	case kind < 7:
		id, length := media.ID{Feed: w.name(0.75), Take: w.newTake()}, 1+w.random.IntN(3)
		for seq := range length {
			w.send(fmt.Sprintf("put %v/%d", id, seq), func(o *origin) error { return o.put(id, length, seq, "") })
		}
	case kind < 9:
		name := media.ID{Feed: w.name(0)}
		if takes := w.judge.order; len(takes) > 0 && w.chance(0.5) {
			name = pick(w, takes)
		} else if w.chance(0.2) {
			name.Feed = pick(w, w.cameras).id.Feed
		}
		w.send("withdraw "+name.String(), func(o *origin) error { return o.withdraw(name) })
	default: // a faulty encoder sends other bytes for a seq that the origin has
		if c, o := pick(w, w.cameras), pick(w, w.origins); o.answers() && o.get(c.id.Ref(c.seq-1, 0)) != nil {
			if o.put(c.id, 0, c.seq-1, "other") == nil {
				w.judge.breach("two contents: %s took other bytes for %v/%d", o.name, c.id, c.seq-1)
			}
		}
	}
}

func (w *world) strike() {
	o, lasts := pick(w, w.origins), pick(w, []time.Duration{w.between(0, 2*time.Second), w.between(0, 25*time.Second)})
	until := w.now.Add(lasts)
	switch w.random.IntN(13) {
	case 0, 1:
		w.tell("%s crashes for %v", o.name, lasts)
		o.crash(lasts)
	case 2, 3, 4:
		w.replaceDisk(o, lasts)
	case 5:
		w.tell("%s's disk is full for %v", o.name, lasts)
		o.fullUntil = until
	case 6:
		w.tell("%s's disk hangs for %v", o.name, lasts)
		o.hungUntil = until
	case 7:
		w.tell("%s's disk cannot be read for %v", o.name, lasts)
		o.unreadableUntil = until
	case 8:
		peer, bothWays := pick(w, o.peers), w.chance(0.7)
		w.tell("%s is not heard by %s for %v; both ways: %v", o.name, peer.name, lasts, bothWays)
		if w.cutUntil[[2]*origin{o, peer}] = until; bothWays {
			w.cutUntil[[2]*origin{peer, o}] = until
		}
	case 9:
		o.wall = w.between(-time.Hour, time.Hour)
		w.tell("%s's wall clock is off by %v", o.name, o.wall)
	case 10:
		c := pick(w, w.cameras)
		c.id.Take, c.seq = w.newTake(), pick(w, []int{0, c.seq, 5000})
		w.tell("a camera starts again as %v, at seq %d", c.id, c.seq)
	case 11:
		k := pick(w, w.links)
		if w.chance(0.5) {
			k.withdrawn = nil
		}
		w.tell("%s restarts; with an empty disk: %v", k.name, k.withdrawn == nil)
		k.start()
	case 12:
		w.damage(o)
	}
}

// replaceDisk takes an origin's disk away, or rolls it back. It strikes only while the other disks are sound: that is
// as many faults as the copies can cover.
func (w *world) replaceDisk(o *origin, downFor time.Duration) {
	if w.chance(0.3) {
		o.backup = o.disk.clone()
		return
	}
	if w.judge.damaged(true) || slices.ContainsFunc(o.peers, func(p *origin) bool { return p.replaced }) {
		return
	}
	w.judge.losingDisk(o)
	o.crash(downFor)
	if o.disk, o.replaced = newDisk(), true; w.chance(0.5) {
		o.disk = o.backup.clone()
	}
	w.tell("%s crashes for %v, and its disk is replaced by one with %v", o.name, downFor, slices.SortedFunc(maps.Keys(o.disk.takes), compareIDs))
}

// restoreBadly restarts an origin with a damaged file, or with lower bounds if another origin has the true ones.
func (w *world) restoreBadly(o *origin) {
	o.crash(w.between(0, 5*time.Second))
	o.oldBounds = w.chance(0.6) && slices.ContainsFunc(o.peers, func(p *origin) bool { return !p.oldBounds })
	w.tell("%s is restored; with an older venue file: %v", o.name, o.oldBounds)
	if w.chance(0.5) {
		w.damage(o)
	}
}

func compareIDs(a, b media.ID) int { return file{id: a}.compare(file{id: b}) }

// damage flips a bit in a file of which there is another copy.
func (w *world) damage(o *origin) {
	if files := o.disk.files(); len(files) > 0 && !w.judge.damaged(true) {
		if f := pick(w, files); o.peers[0].disk.has(f) {
			w.tell("%s's %v/%d is damaged", o.name, f.id, f.seq)
			s := o.disk.sets[f]
			s.damaged = true
			o.disk.sets[f] = s
		}
	}
}
