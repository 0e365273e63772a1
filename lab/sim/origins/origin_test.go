package origins

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/catalog"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

var errDisk = errors.New("the disk failed")

// described is the seq under which a description is filed.
const described = -1

type file struct {
	id  media.ID
	seq int
}

func (f file) compare(g file) int {
	return cmp.Or(cmp.Compare(f.id.Feed, g.id.Feed), cmp.Compare(f.id.Take, g.id.Take), f.seq-g.seq)
}

type savedSet struct {
	media.Announcement
	bytes   []byte // rung after rung
	damaged bool
}

type disk struct {
	complete, markedNew bool
	takes               map[media.ID]media.Description
	sets                map[file]savedSet
}

func newDisk() disk {
	return disk{takes: map[media.ID]media.Description{}, sets: map[file]savedSet{}}
}

func (d disk) clone() disk {
	return disk{d.complete, d.markedNew, maps.Clone(d.takes), maps.Clone(d.sets)}
}

func (d disk) files() []file { return slices.SortedFunc(maps.Keys(d.sets), file.compare) }

// has tells whether a replay's seq is there, with its description, and undamaged.
func (d disk) has(f file) bool {
	s, ok := d.sets[f]
	return ok && !s.damaged && d.takes[f.id].Take != 0
}

// origin does for a catalog what package origin does, with a model of a disk and of connections.
type origin struct {
	*world
	name  string
	peers []*origin

	disk, backup disk
	// replaced says that its disk was lost or rolled back, and that it has not been ready among all its peers since.
	replaced bool
	wall     time.Duration // how wrong its wall clock is
	// Each of these faults lasts until then.
	downUntil, fullUntil, hungUntil, unreadableUntil time.Time

	oldBounds    bool   // its venue file is from before the bounds were raised
	foundDamaged []file // those that were damaged when it started
	badSector    file   // cannot be read when the origin starts, nor later

	catalog *catalog.Catalog // nil while it is down
	started time.Time
	crashed time.Time
	loaded  bool
	unread  []file
	writing *catalog.Write
	calls   []func() (over bool) // that wait for an answer
	lines   []*line              // from its peers, by their index
}

func (o *origin) ownLimits() catalog.Limits {
	limits := o.limits
	if o.oldBounds {
		limits.BoundsSetAt, limits.Replays = limits.BoundsSetAt-1, 1
	}
	return limits
}

func (o *origin) start() {
	o.lives++
	config := catalog.Config{
		Life:   1 + o.lives*0x9e3779b1%(1<<32), // in no order, and with no draw from the seed
		Limits: o.ownLimits(),
		Sign:   func(*media.Statement) []byte { return []byte("proof") },
		Published: func(_ media.Kind, rungs []*media.Segment, _ media.Announcement) {
			o.judge.sawDigests(o.name, media.Announce(rungs))
		},
	}
	config.Name = o.name
	for _, c := range o.controllers {
		config.Controllers = append(config.Controllers, c.name)
	}
	o.lines = nil
	for i, peer := range o.peers {
		config.Peers = append(config.Peers, peer.name)
		o.lines = append(o.lines, &line{world: o.world, from: peer, to: follower{o, i}})
	}
	o.catalog, o.started = catalog.New(o.now, config), o.now
	o.foundDamaged = slices.DeleteFunc(o.disk.files(), func(f file) bool { return !o.disk.sets[f].damaged })
	o.unread = o.disk.files()
	for _, d := range slices.SortedFunc(maps.Values(o.disk.takes), media.Description.Compare) {
		o.unread = append(o.unread, file{d.ID(), described})
	}
	slices.Reverse(o.unread)
	o.loaded = false
}

// load gives the catalog the files that it has not had. While the disk is unreadable, each may fail.
func (o *origin) load() {
	var failed []catalog.Unread
	o.unread = slices.DeleteFunc(o.unread, func(f file) bool {
		s, there := o.disk.sets[f]
		switch {
		case f.seq != described && !there:
			return true
		case f == o.badSector, o.now.Before(o.unreadableUntil) && (o.loaded || o.chance(0.5)):
			failed = append(failed, catalog.Unread{Feed: f.id.Feed, Err: errDisk})
			return false
		case f.seq == described:
			o.catalog.Restore(o.now, o.disk.takes[f.id])
			return true
		}
		return o.catalog.RestoreSet(o.now, s.Announcement)
	})
	if o.disk.markedNew {
		o.catalog.MarkedNew()
	}
	o.catalog.Loaded(o.now, o.disk.complete, failed)
	o.loaded = true
}

func (o *origin) crash(downFor time.Duration) {
	if o.writing != nil && o.chance(0.5) { // it reached the disk, and nobody heard so
		_ = o.write(*o.writing)
	}
	for _, l := range o.lines {
		l.close()
	}
	o.catalog, o.writing, o.calls, o.lines = nil, nil, nil, nil
	o.crashed, o.downUntil = o.now, o.now.Add(downFor)
}

func (o *origin) answers() bool { return o.catalog != nil && o.catalog.Informed() }

func (o *origin) step() {
	if o.catalog == nil {
		if o.now.After(o.downUntil) {
			o.tell("%s starts", o.name)
			o.start()
		}
		return
	}
	o.catalog.Tick(o.now, o.ownLimits())
	o.judge.noteRemovals(o)
	for i, l := range o.lines {
		l.step(o.now.Before(o.cutUntil[[2]*origin{l.from, o}]))
		if o.chance(0.6) {
			o.copy(i, l)
		}
	}
	if o.now.After(o.hungUntil) && o.writing == nil && (!o.loaded || len(o.unread) > 0 && o.chance(0.1)) {
		o.load()
	}
	for o.now.After(o.hungUntil) && o.loaded && o.chance(0.7) {
		if o.writing != nil {
			o.catalog.Wrote(o.now, *o.writing, o.write(*o.writing))
		}
		if o.writing = nil; !o.nextWrite() {
			break
		}
	}
	if o.chance(0.2) || o.catalog.Unchecked() > 0 {
		if a, ok := o.catalog.NextCheck(o.now); ok {
			_, err := o.read(a.Ref(a.Seq, 0))
			o.catalog.Checked(o.now, a.ID, a.Seq, err)
		}
	}
	o.calls = slices.DeleteFunc(o.calls, func(over func() bool) bool { return over() })
}

func (o *origin) nextWrite() bool {
	w, ok := o.catalog.NextWrite(o.now)
	if ok {
		o.writing = &w
	}
	return ok
}

func (o *origin) write(w catalog.Write) error {
	if d := w.Description; d != nil && d.Removal != media.Kept {
		o.judge.deleting(*d)
		maps.DeleteFunc(o.disk.sets, func(f file, _ savedSet) bool { return f.id == d.ID() })
		if old, ok := o.disk.takes[d.ID()]; ok { // the store renames the file, which needs no room
			old.Merge(media.Description{Removal: media.Expired})
			o.disk.takes[d.ID()] = old
		}
	}
	switch {
	case o.now.Before(o.fullUntil):
		return errDisk
	case w.Complete:
		o.disk.complete = true
	case w.Description != nil:
		d := *w.Description
		d.Broken = false // it is not saved
		if old, ok := o.disk.takes[d.ID()]; ok && slices.Contains(o.unread, file{d.ID(), described}) {
			d.Merge(old) // the shelf writes beside a file that it cannot read, not over it
		}
		o.disk.takes[d.ID()] = d
	default:
		o.disk.sets[file{w.Set.ID, w.Set.Seq}] = savedSet{Announcement: *w.Set, bytes: slices.Concat(w.Runs...)}
	}
	return nil
}

func (o *origin) read(ref media.Ref) (*media.Segment, error) {
	s, ok := o.disk.sets[file{ref.ID(), ref.Seq}]
	if !ok || s.damaged || o.now.Before(o.unreadableUntil) {
		return nil, errDisk
	}
	size := s.Sizes[ref.Rung]
	return segment(ref, s.bytes[int(ref.Rung)*size:][:size]), nil
}

// get answers a fetch of a whole segment.
func (o *origin) get(ref media.Ref) *media.Segment {
	whole, where := o.catalog.Find(o.now, ref)
	if where == catalog.Coming || where == catalog.Nowhere {
		return nil
	} else if where == catalog.OnDisk {
		var err error
		whole, err = o.read(ref)
		o.catalog.Read(o.now, ref, whole, err)
	}
	if whole != nil {
		o.judge.sawDigest(o.name, ref, media.Parts, whole.Digest)
	}
	return whole
}

func (o *origin) copy(from int, l *line) {
	a, ok := o.catalog.NextCopy(o.now, from)
	if !ok || !l.flows {
		return
	}
	var wholes []*media.Segment
	for rung := range plan.Rung(len(ladder)) {
		wholes = append(wholes, l.from.get(a.Ref(a.Seq, rung)))
	}
	if slices.Contains(wholes, nil) {
		o.catalog.Missing(from, a)
	} else {
		_ = o.catalog.Copied(o.now, wholes)
	}
}

// declare makes a take known, with its angles.
func (o *origin) declare(id media.ID, length int, angles ...media.Description) error {
	d := media.Description{Feed: id.Feed, Take: id.Take, Kind: media.Live, Length: length, Created: o.now.Add(o.wall)}
	if length > 0 {
		d.Kind = media.Replay
	}
	d.Stamps.High = o.stamps[id]
	_, unknown := o.catalog.Description(id)
	level := !slices.ContainsFunc(o.origins, func(o *origin) bool { return !o.vouches() })
	err := o.catalog.Declare(o.now, append(angles, d)...)
	if err == nil && unknown != nil && length > 0 {
		o.judge.made(o, d, level)
	}
	for _, angle := range angles {
		if err == nil {
			o.judge.madeAngle(o, angle)
		}
	}
	if d, _ := o.catalog.Description(id); length == 0 {
		o.stamps[id] = max(o.stamps[id], d.Stamps.High)
	}
	return err
}

// put is an encoder's call for one seq.
func (o *origin) put(id media.ID, length, seq int, content string) error {
	if err := o.catalog.Room(id); err != nil && length > 0 {
		return err
	}
	if err := o.declare(id, length); err != nil {
		return err
	}
	if err := o.catalog.Publish(o.now, rungs(id, seq, media.Parts, content)); err != nil || length == 0 {
		return err
	}
	o.calls = append(o.calls, func() bool {
		saved, err := o.catalog.Saved(id, seq, 1)
		if saved {
			o.judge.confirmed(o, id, seq, 1)
		}
		return saved || err != nil
	})
	return nil
}

// cut makes a replay of the first footage, and its angles of the rest.
func (o *origin) cut(name string, footage ...catalog.Footage) error {
	id := media.ID{Feed: name, Take: footage[0].Take(media.ID{})}
	takes := []media.Description{{Feed: name, Take: id.Take, Length: len(footage[0].Seqs)}}
	for _, f := range footage[1:] {
		takes = append(takes, media.Description{Feed: name + "." + f.From.Feed, Take: f.Take(id), Kind: media.Replay, Length: len(f.Seqs), Shot: media.Shot{Lead: id}})
	}
	if err := o.declare(id, takes[0].Length, takes[1:]...); err != nil {
		return err
	}
	for i, f := range footage {
		for seq, from := range f.Seqs {
			var wholes []*media.Segment
			for rung, w := range from {
				wholes = append(wholes, segment(takes[i].ID().Ref(seq, plan.Rung(rung)), slices.Concat(w.Runs...)))
			}
			if err := o.catalog.Publish(o.now, wholes); err != nil {
				return err
			}
		}
	}
	var savedAt time.Time
	o.calls = append(o.calls, func() bool {
		if savedAt.IsZero() {
			for _, d := range takes {
				if saved, err := o.catalog.Saved(d.ID(), 0, d.Length); !saved {
					return err != nil
				}
			}
			for _, d := range takes {
				o.judge.confirmed(o, d.ID(), 0, d.Length)
			}
			savedAt = o.now
		}
		name, final, err := o.catalog.Name(id)
		if final = final || o.now.Sub(savedAt) > time.Second; final && err == nil {
			o.judge.named(o, name, id)
		}
		return final
	})
	return nil
}

func (o *origin) withdraw(name media.ID) error {
	takes, err := o.catalog.Withdraw(o.now, name)
	if err == nil && len(takes) == 0 {
		o.judge.held(o, name.Feed)
	}
	for _, id := range takes {
		o.judge.asked[id] = true
	}
	if err == nil {
		o.calls = append(o.calls, func() bool {
			removed, err := o.catalog.Recorded(takes)
			for _, id := range takes {
				if removed {
					o.judge.withdrew(o, id)
				}
			}
			if removed && o.withControllers {
				o.awaitConfirmation(takes)
			}
			return removed || err != nil
		})
	}
	return err
}

// follower is an origin as the subscriber of one peer.
type follower struct {
	*origin
	index int
}

func (f follower) connect(l *line) {
	f.catalog.Connected(f.index)
	l.from.catalog.Subscribe(l, false)
}
func (f follower) lost()               { f.catalog.Lost(f.now, f.index) }
func (f follower) CaughtUp(whole bool) { f.catalog.CaughtUp(f.now, f.index, whole) }

func (f follower) Describe(d media.Description, saved bool) {
	f.judge.must(f.catalog.Described(f.now, f.index, d, saved))
}

func (f follower) Announce(a media.Announcement) {
	f.judge.must(f.catalog.Announced(f.now, f.index, a))
}
