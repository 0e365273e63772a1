package origins

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/lab/sim/seeds"
)

// season is a run that is judged by the model.
type season struct {
	*world
	happened
	requests []*request
	// repeatable has the requests since every disk was last lost, and shelved the backups that were taken then.
	repeatable []*request
	shelved    []disk
	tries      map[media.ID]*try
}

type happened struct{ twins, held, expired, refusedClips, restores int }

//suite:test full
func TestRepeatsClipsAndRestoresKeepToTheModel(t *testing.T) {
	count := (*count + 1) / 2
	sum := seeds.Run(t, *first, count, runSeason, func(a, b happened) happened {
		return happened{a.twins + b.twins, a.held + b.held, a.expired + b.expired, a.refusedClips + b.refusedClips, a.restores + b.restores}
	})
	if count >= 50 && min(sum.twins, sum.held, sum.expired, sum.refusedClips, sum.restores) < count/10 {
		t.Errorf("too little happened for the checks to mean much: %+v", sum)
	}
}

func runSeason(seed uint64, story seeds.Story) (happened, error) {
	s := &season{world: newWorld(seed, mode{}, story), tries: map[media.ID]*try{}}
	s.cameras = nil
	s.limits.Replays, s.limits.ReplayBytes, s.limits.MemoryBytes = pick(s.world, []int{3, 6, 20}), pick(s.world, []int{10, 100})*s.limits.SeqBytes(), 1<<20
	s.pass(2*stormTime, true, func() {
		if s.checkRemovals(); s.chance(0.02) {
			s.strike()
		}
		if o := pick(s.world, s.origins); s.chance(0.05) && o.answers() {
			pick(s.world, []func(*origin){s.newCut, s.cutApart, s.repeat, s.repeat, s.upload, s.withdraw})(o)
			s.checkRemovals()
		}
	})
	s.tell("the storm ends")
	s.wait(2 * calmTime)
	if s.judge.broken == nil {
		s.atRest()
		s.fillAndLoseAFile()
	}
	return s.happened, s.judge.broken
}

func (s *season) newRequest(name string, exact bool) *request {
	digest := fmt.Sprint(len(s.requests))
	r := &request{name: name, exact: exact, key: func() string { return media.ExactKey(digest) }}
	if !exact {
		r.key = pick(s.world, []func() string{func() string { return digest }, func() string { return media.RunKey(digest, s.newTake().String()) }})
	}
	s.requests = append(s.requests, r)
	return r
}

func (s *season) newCut(o *origin) {
	name, exact := s.name(1), s.chance(0.4)
	if n := len(s.requests); exact && n > 0 && s.requests[n-1].exact && s.chance(0.3) { // another operator's play
		name = s.requests[n-1].name
	}
	s.repeatable = append(s.repeatable, s.newRequest(name, exact))
	s.cut(o, s.repeatable[len(s.repeatable)-1])
}

// cutApart is an order that chance seldom finds: a cut is repeated, and perhaps withdrawn, while its first origin is cut off.
func (s *season) cutApart(o *origin) {
	s.split(o, s.between(0, 15*time.Second))
	s.newCut(o)
	if other := pick(s.world, o.peers); other.answers() {
		if s.repeat(other); s.chance(0.4) {
			s.withdraw(other)
		}
	}
}

// repeat leaves out an origin that has lost its disk, unless the request is exact. It cannot know which names are settled.
func (s *season) repeat(o *origin) {
	if n := len(s.repeatable); n > 0 {
		if r := pick(s.world, s.repeatable[max(0, n-2):]); r.exact || !o.replaced {
			s.cut(o, r)
		}
	}
}

func (s *season) cut(o *origin, r *request) {
	t := s.newTry(r, 1+s.random.IntN(2))
	d := s.describe(o, t)
	d.Shot.Key, d.Dates = r.key(), media.Dates{{Filmed: media.InstantOf(s.now)}}
	err := o.catalog.Declare(s.now, d)
	for seq := 0; seq < t.length && err == nil; seq++ {
		t.bytes += len(ladder) * segmentBytes
		err = o.catalog.Publish(s.now, sized(t.id, seq, segmentBytes))
	}
	t.finished = err == nil
	s.tell("%s: cut %v with the key %s: %v", o.name, t.id, d.Shot.Key, err)
}

func (s *season) describe(o *origin, t *try) media.Description {
	return media.Description{Feed: t.name, Take: t.id.Take, Kind: media.Replay, Length: t.length, Created: s.now.Add(o.wall)}
}

func sized(id media.ID, seq, bytes int) (segments []*media.Segment) {
	for rung := range plan.Rung(len(ladder)) {
		segments = append(segments, segment(id.Ref(seq, rung), make([]byte, bytes)))
	}
	return segments
}

// upload sends a clip of a tenth of its nominal size, of that size, or of three times as much. It may be given up.
func (s *season) upload(o *origin) {
	t := s.newTry(s.newRequest(s.name(1), false), 1+s.random.IntN(5))
	d, seqBytes := s.describe(o, t), s.limits.SeqBytes()*pick(s.world, []int{1, 10, 30})/10
	err := o.catalog.Room(t.id)
	if s.chance(0.5) {
		d.Stage, d.Broken, err = media.Draft, true, o.catalog.RoomForClip(d)
	}
	if err == nil {
		err = o.catalog.Declare(s.now, d)
	}
	for seq := 0; seq < t.length && err == nil && s.chance(0.95); seq++ {
		if err = o.catalog.Upload(s.now, sized(t.id, seq, seqBytes/len(ladder)), media.Shot{}); err == nil {
			t.bytes, t.finished = t.bytes+seqBytes, seq == t.length-1
			s.checkRoom(o, t)
		} else {
			s.refusedClips++
		}
	}
	s.tell("%s: upload %v, %d bytes: %v", o.name, t.id, t.bytes, err)
}

// withdraw names one of the newest replays that an origin lists.
func (s *season) withdraw(o *origin) {
	listed := o.catalog.Statuses()
	if len(listed) == 0 {
		return
	}
	name := pick(s.world, listed[max(0, len(listed)-2):]).ID()
	if s.chance(0.5) {
		name.Take = 0
	}
	if d, err := o.catalog.Description(name); err == nil {
		s.tries[d.ID()].named = true
	}
	removed, err := o.catalog.Withdraw(s.now, name)
	s.tell("%s: withdraw %v: %v, %v", o.name, name, removed, err)
}

func (s *season) strike() {
	o, lasts := pick(s.world, s.origins), s.between(0, 25*time.Second)
	switch s.random.IntN(10) {
	case 0, 1:
		s.tell("%s crashes for %v", o.name, lasts)
		o.crash(lasts)
	case 2, 3, 4:
		s.split(o, lasts)
	case 5:
		if o.wall = s.between(-time.Hour, time.Hour); o.catalog != nil {
			s.tell("%s's wall clock is off by %v", o.name, o.wall)
			o.catalog.Shown(s.now, &media.Statement{AsOf: media.InstantOf(s.now.Add(o.wall))})
		}
	case 6:
		s.replaceDisk(o, lasts)
	case 7:
		if files := o.disk.files(); len(files) > 0 {
			f := pick(s.world, files)
			s.tell("%s restarts without %v/%d", o.name, f.id, f.seq)
			o.crash(0)
			delete(o.disk.sets, f)
		}
	case 8:
		s.loseEveryDisk(o)
	case 9:
		s.restore(o)
	}
}

// loseEveryDisk follows a backup of one. The links may lose theirs too.
func (s *season) loseEveryDisk(saved *origin) {
	s.tell("every origin loses its disk, after a backup of %s", saved.name)
	s.shelved, s.repeatable = append(s.shelved, saved.disk.clone()), nil
	for _, o := range s.origins {
		o.crash(s.between(0, 3*time.Second))
		o.disk, o.replaced = newDisk(), true
	}
	for _, k := range s.links {
		if s.chance(0.5) {
			k.withdrawn = nil
			k.start()
		}
	}
}

// restore unpacks a backup over a disk. A withdrawal has a file of its own, which stays.
func (s *season) restore(o *origin) {
	if len(s.shelved) == 0 {
		return
	}
	s.restores++
	backup := pick(s.world, s.shelved)
	s.tell("%s is given a backup with %v", o.name, slices.SortedFunc(maps.Keys(backup.takes), compareIDs))
	o.crash(0)
	maps.Copy(o.disk.sets, backup.sets)
	for id, d := range backup.takes {
		if o.disk.takes[id].Removal == media.Withdrawn {
			d.Merge(media.Description{Removal: media.Withdrawn})
		}
		o.disk.takes[id] = d
	}
}

func (s *season) fillAndLoseAFile() {
	before := len(s.requests)
	for range s.limits.Replays {
		s.cut(pick(s.world, s.origins), s.newRequest(s.name(1), true))
		s.wait(2 * time.Second)
	}
	s.wait(5 * time.Second)
	s.wantOnly(s.requests[before:])
	lost := s.requests[len(s.requests)-1].tries[0].id
	s.tell("every origin restarts without %v/0", lost)
	for _, o := range s.origins {
		o.crash(0)
		delete(o.disk.sets, file{lost, 0})
	}
	if s.wait(10 * time.Second); s.judge.broken == nil {
		s.wantReported(lost)
	}
}
