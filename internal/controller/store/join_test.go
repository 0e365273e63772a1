package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/controller/revoked"
	"github.com/kestrel-fabric/kestrel/internal/core/marks"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var seasons = flag.Uint64("seasons", 12, "how many seeds of TestOnlyAnUndoThatSawItEndsADrainWhereverCopiesMeet")

// event is a drain or a revocation: what it was of, and its place in the story.
type event struct {
	name string
	step int
}

// events is the model: those that a store or a copy has heard of, each with whether it has been undone.
type events map[event]bool

type keptCopy struct {
	carried
	knows events
}

// season is a venue whose store is lost, put back and moved. Each store is a prefix of one etcd.
type season struct {
	t      *testing.T
	m      *Mover
	knows  events
	copies []keptCopy
	story  []string
}

func (s *season) tell(what ...any) { s.story = append(s.story, fmt.Sprint(what...)) }

func (s *season) begin(name string) {
	s.m = &Mover{store: newStore(s.m.store.etcd, fmt.Sprintf("/%s/%d/", s.t.Name(), len(s.story))), name: name, outside: true}
	s.knows = events{}
}

func (s *season) keep() keptCopy {
	c := keptCopy{carried{Store: s.m.name, Records: must(s.m.readNamed(s.t.Context()))}, maps.Clone(s.knows)}
	s.copies = append(s.copies, c)
	return c
}

func (s *season) revocations() (all marks.Set, version int64) {
	r := must(s.m.store.Register().Read(s.t.Context()))[register.RevocationsKey]
	return must(marks.ParseRevocations(r.Value)), r.Version
}

// change revokes by a clock that is up to a day wrong.
func (s *season) change(id int, ticket, on bool) {
	ctx, store, name := s.t.Context(), s.m.store, fmt.Sprint("link ", id)
	if ticket {
		all, version := s.revocations()
		now := time.Now().Add(time.Duration(len(s.story)*7%49-24) * time.Hour)
		writer := revoked.Writer{Now: now, NewID: NewMarkID, Same: func(a, b plan.ViewerID) bool { return a == b }}
		all, name = must(writer.Apply(all, revoked.Call{Viewer: plan.ViewerID(id), Revoked: on, After: all.Version})), fmt.Sprint("ticket ", id)
		rig.Must(s.t, store.Register().Write(ctx, register.RevocationsKey, version, all.String()))
	} else {
		link := OfLink(plan.LinkID(id))
		rig.Must(s.t, store.SetDrain(ctx, link, Drain{on, must(store.Drain(ctx, link)).Version}))
	}
	s.tell(name, " is ", on)
	for e := range s.knows {
		s.knows[e] = s.knows[e] || e.name == name
	}
	if on {
		s.knows[event{name, len(s.story)}] = false
	}
}

func (s *season) learn(c keptCopy) {
	for e, undone := range c.knows {
		s.knows[e] = s.knows[e] || undone
	}
}

func (s *season) stands(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s.knows)), func(e event) bool { return e.name == name && !s.knows[e] })
}

func (s *season) give(c keptCopy) {
	before := must(s.m.readNamed(s.t.Context()))
	if err := s.m.give(s.t.Context(), c.carried); errors.Is(err, errUsed) && c.Store != s.m.name {
		return
	} else if err != nil {
		s.t.Fatalf("%v, after\n%s", err, strings.Join(s.story, "\n"))
	}
	after := must(s.m.readNamed(s.t.Context()))
	if s.learn(c); c.exceeds(after) || (carried{Records: before}).exceeds(after) && !apart(before, after) {
		s.t.Fatalf("a controller would wait for ever, after\n%s", strings.Join(s.story, "\n"))
	}
}

func (s *season) check() {
	drains := must(s.m.store.Drains(s.t.Context()))
	all, _ := s.revocations()
	for id := range 3 {
		listed := slices.ContainsFunc(revoked.List(all).List, func(r proto.Revocation) bool { return r.Viewer == plan.ViewerID(id) })
		for name, on := range map[string]bool{fmt.Sprint("link ", id): drains[OfLink(plan.LinkID(id))], fmt.Sprint("ticket ", id): listed} {
			if on != s.stands(name) {
				s.t.Fatalf("%s is %v, after\n%s", name, on, strings.Join(s.story, "\n"))
			}
		}
	}
}

// Any copy that a controller ever had may come back: with that controller, as a backup, or as the whole store.
func TestOnlyAnUndoThatSawItEndsADrainWhereverCopiesMeet(t *testing.T) {
	etcd, _, _ := openStore(t)
	for seed := range *seasons {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), &season{t: t, m: &Mover{store: etcd}}
			s.begin("first")
			for range 40 {
				now, n := s.keep(), random.IntN(len(s.copies))
				switch old := s.copies[n]; random.IntN(16) {
				case 0:
					s.tell("the store begins again")
					s.begin(s.m.name)
				case 1, 2:
					s.tell("the store is as it was before step ", n)
					s.begin(old.Store)
					for key, r := range old.Records {
						must(records{s.m.store}.join(t.Context(), key, r))
					}
					s.learn(old)
				case 3:
					s.tell("the venue moves")
					s.begin(fmt.Sprint("store ", len(s.story)))
					rig.Must(t, s.m.arrive(t.Context(), now.carried, []carried{now.carried}))
					s.give(now)
				case 4, 5:
					s.tell("a controller returns from before step ", n)
					s.give(old)
				case 6, 7:
					s.tell("a backup from before step ", n, " is restored")
					rig.Must(t, s.m.store.Restore(t.Context(), old.Records))
					s.learn(old)
				default:
					s.change(random.IntN(3), random.IntN(2) == 0, random.IntN(2) == 0)
				}
				s.check()
			}
		})
	}
}

// The absent controller has the only copy of one revocation, and both lists have had one write.
func TestAReturningControllersRevocationJoinsThoseOfAStoreThatBeganAgain(t *testing.T) {
	etcd, _, _ := openStore(t)
	s := &season{t: t, m: &Mover{store: etcd}}
	for _, outside := range []bool{false, true} {
		s.tell("outside is ", outside)
		s.begin("store")
		s.change(0, true, true)
		absent := s.keep()
		s.begin("store")
		s.change(1, true, true)
		s.keep()
		s.m.outside = outside
		s.m.has.Store(&absent.carried)
		s.m.store.glanced = nil // it has answered
		ctx, opened := context.WithTimeout(t.Context(), time.Minute)
		s.m.follow(ctx, func(map[string]register.Record) { opened() })
		s.learn(absent)
		s.check()
	}
}

func TestAnOldCopyThatIsSavedAgainDoesNotOutrankABackup(t *testing.T) {
	etcd, _, _ := openStore(t)
	s := &season{t: t, m: &Mover{store: etcd}}
	s.begin("embedded")
	s.change(1, false, false)
	image := s.keep()
	s.change(1, false, true)
	backup := s.keep()
	s.begin("outside")
	s.give(image)
	rig.Must(t, s.m.store.Restore(t.Context(), backup.Records))
	s.learn(backup)
	s.check()
}

func TestABackupFromTheFutureUndoesNoDrain(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, s.SetDrain(t.Context(), OfLink(1), Drain{On: true}))
	backup := map[string]register.Record{"drain/1": {Version: 2, AtMs: time.Now().Add(time.Hour).UnixMilli()}}
	if rig.Must(t, s.Restore(t.Context(), backup)); !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}
