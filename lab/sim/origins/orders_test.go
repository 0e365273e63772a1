package origins

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// These orders are too long for chance to find. A run ends with one of them, on whatever its storm has left.

func (w *world) wait(d time.Duration) { w.pass(d, false, func() {}) }

// split cuts an origin off from the others, or with no time joins it to them again.
func (w *world) split(o *origin, lasts time.Duration) {
	w.tell("%s is cut off for %v", o.name, lasts)
	for _, p := range o.peers {
		w.cutUntil[[2]*origin{o, p}], w.cutUntil[[2]*origin{p, o}] = w.now.Add(lasts), w.now.Add(lasts)
	}
}

// litter has an encoder give up one upload after another, while an older one is finished on another origin. That origin
// may be cut off meanwhile, so that the older one looks given up too.
func (w *world) litter() {
	if w.limits.Replays == 100 {
		return
	}
	o, slow := pick(w, w.origins), media.ID{Feed: w.name(1), Take: w.newTake()}
	began, made := o.put(slow, 2, 0, "") == nil, []media.ID{}
	giveUp := func() error {
		id := media.ID{Feed: w.name(1), Take: w.newTake()}
		made = append(made, id)
		return o.put(id, 2, 0, "")
	}
	wantAtMost := func(most int) {
		if n := len(slices.DeleteFunc(slices.Clone(made), func(id media.ID) bool { return !o.disk.has(file{id, 0}) })); n > most {
			w.judge.breach("unbounded: %s has %d unfinished replays", o.name, n)
		}
	}
	w.wait(2 * time.Second)
	if w.chance(0.5) {
		w.split(o, 55*time.Second)
	}
	for range w.limits.Replays + 3 {
		w.tell("%s: an upload is given up: %v", o.name, giveUp())
		w.wait(time.Second)
	}
	if began {
		w.judge.must(pick(w, o.peers).put(slow, 2, 1, ""))
	}
	w.wait(40 * time.Second)
	wantAtMost(w.limits.Replays + 1)
	w.wait(20 * time.Second)
	for _, id := range made { // all are in touch, and an operator clears them away
		w.tell("%s: withdraw %v: %v", o.name, id, o.withdraw(id))
	}
	for range 3 {
		if err := giveUp(); err != nil {
			w.judge.breach("unbounded, and so stuck: %s takes no more uploads: %v", o.name, err)
		}
		w.wait(3 * time.Second)
	}
	wantAtMost(w.limits.Replays)
	if status, err := o.catalog.Status(slow); began && !status.Saved {
		w.judge.breach("lost: %v was finished, and is not on %s: %v", slow, o.name, err)
	}
}

// finishUnheard leaves the oldest of too many uploads silent for half a minute. It is then finished on one origin, just as
// the network is cut, so that the others believe for a while that they are in touch and that it is unfinished.
func (w *world) finishUnheard() {
	if w.limits.Replays == 100 {
		return
	}
	o, slow := pick(w, w.origins), media.ID{Feed: w.name(1), Take: w.newTake()}
	w.judge.must(o.put(slow, 2, 0, ""))
	cutAt := w.now.Add(w.between(media.Abandoned-deadAfter, media.Abandoned))
	w.wait(5 * time.Second) // for the disk: a seq that is not saved yet may give way to newer ones
	for range w.limits.Replays {
		w.wait(stepTime)
		w.tell("%s: an upload is given up: %v", o.name, o.put(media.ID{Feed: w.name(1), Take: w.newTake()}, 2, 0, ""))
	}
	w.wait(cutAt.Sub(w.now))
	w.split(o, 6*time.Second)
	w.tell("%s: %v is finished: %v", o.name, slow, o.put(slow, 2, 1, ""))
	w.wait(12 * time.Second)
	for _, o := range w.origins {
		if status, err := o.catalog.Status(slow); !status.Saved {
			w.judge.breach("lost: %v was finished, and is not on %s: %v", slow, o.name, err)
		}
	}
}

// rivalEncoders starts a second encoder for a camera, before or during a restart of every origin. Whichever of the two is
// then heard first, every node must go to the later one, and so must a link that has just started.
func (w *world) rivalEncoders() {
	later := &camera{id: media.ID{Feed: w.cameras[0].id.Feed, Take: w.newTake()}}
	w.cameras = append(w.cameras, later)
	heard := w.chance(0.7)
	if heard {
		w.wait(5 * time.Second)
	}
	w.tell("%v is a second encoder, and every origin restarts; it was heard before: %v", later.id, heard)
	for _, o := range w.origins {
		// Only the wall clock can order an encoder that starts while all origins are down, so then it is not set back.
		if o.crash(w.between(0, 8*time.Second)); heard {
			o.wall = w.between(-time.Hour, time.Hour)
		} else {
			o.wall = time.Hour
		}
	}
	later.due = w.now.Add(w.between(0, 2*time.Second))
	pick(w, w.links).start()
	w.wait(15 * time.Second)
	for _, o := range w.origins {
		if d, _ := o.catalog.Description(media.ID{Feed: later.id.Feed}); d.ID() != later.id {
			w.judge.breach("the wrong encoder: %s has %v, not %v", o.name, d.ID(), later.id)
		}
	}
	for _, k := range w.links {
		if t := k.directory.Find(later.id.Feed); t == nil || t.ID() != later.id {
			w.judge.breach("the wrong encoder: %s does not have %v", k.name, later.id)
		}
	}
}

// damageEveryCopy spoils one seq of a replay on one origin, which is cut off, and then on all. Later one copy is good again. The
// second time that is while an origin is cut off, whose old word a link then hears last.
func (w *world) damageEveryCopy() {
	o, f := pick(w, w.origins), file{media.ID{Feed: w.name(1), Take: w.newTake()}, 0}
	if o.put(f.id, 1, 0, "") != nil {
		return
	}
	spoil := func(o *origin, damaged bool) {
		w.tell("%s's %v/0 is damaged: %v", o.name, f.id, damaged)
		s := o.disk.sets[f]
		s.damaged = damaged
		o.disk.sets[f] = s
	}
	want := func(broken bool, breach string) {
		w.wait(6 * time.Second)
		for _, k := range w.links {
			if k.directory.Take(f.id).Broken != broken {
				w.judge.breach("%s: %v on %s", breach, f.id, k.name)
			}
		}
	}
	w.wait(5 * time.Second)
	w.split(o, time.Hour)
	spoil(o, true)
	o.crash(0) // or the bytes in its memory would mend the others
	w.wait(2 * time.Second)
	o.get(f.id.Ref(0, 0))
	want(false, "hidden, with a good copy")
	if d, _ := o.catalog.Description(f.id); d.Broken {
		w.judge.breach("hidden, with a good copy: %v on %s", f.id, o.name)
	}
	for _, p := range o.peers {
		spoil(p, true)
		p.crash(0)
	}
	w.split(o, 0)
	want(true, "listed, with no good copy")
	spoil(pick(w, w.origins), false)
	want(false, "hidden, with a good copy")

	for _, o := range w.origins {
		spoil(o, true)
		o.crash(0)
	}
	want(true, "listed, with no good copy")
	w.split(o, time.Hour)
	spoil(pick(w, o.peers), false)
	want(false, "hidden, with a good copy")
	for _, k := range w.links {
		k.lines[slices.Index(w.origins, o)].close()
	}
	want(false, "hidden, with a good copy, by an origin that is cut off")
}

// hideALead has an origin start cut off, and unable to read the description of a replay that has an angle. It then makes enough
// replays to push that angle out, if it went by itself.
func (w *world) hideALead() {
	o, name := pick(w, w.origins), w.name(1)
	var footage []catalog.Footage
	for _, c := range w.cameras {
		if f, err := o.catalog.Footage(c.id, c.seq-1, media.Parts); err == nil {
			footage = append(footage, f)
		}
	}
	if w.limits.Replays == 100 || len(footage) < 2 || o.cut(name, footage...) != nil {
		return
	}
	w.wait(5 * time.Second)
	o.badSector = file{media.ID{Feed: name, Take: footage[0].Take(media.ID{})}, described}
	w.tell("%s restarts, and cannot read the description of %v", o.name, o.badSector.id)
	w.split(o, time.Hour)
	o.crash(0)
	for range w.limits.Replays + 1 {
		w.wait(3 * time.Second)
		w.tell("%s: another replay: %v", o.name, o.put(media.ID{Feed: w.name(1), Take: w.newTake()}, 1, 0, ""))
	}
}
