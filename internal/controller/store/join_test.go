package store

import (
	"cmp"
	"context"
	"encoding/json"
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
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/register"
	"github.com/kestrel-fabric/kestrel/lab/knownbug"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

var seasons = flag.Uint64("seasons", 12, "how many seeds of TestTheLaterWishStandsWhereverCopiesMeet")

// wishes is the model: for each link and ticket, the number of the last wish that a store or a copy has heard of. An undo is negative.
type wishes map[string]int

type keptCopy struct {
	carried
	knows wishes
}

// season is a venue whose store is lost, put back and moved. Each store is a prefix of one etcd.
type season struct {
	t      *testing.T
	m      *Mover
	knows  wishes
	copies []keptCopy
	story  []string
}

func (s *season) tell(what ...any) {
	s.story = append(s.story, fmt.Sprint(what...))
	for begun := time.Now().UnixMilli(); time.Now().UnixMilli() < begun+2; { // dates are in milliseconds
		time.Sleep(time.Millisecond)
	}
}

func (s *season) begin(name string) {
	s.m = &Mover{store: newStore(s.m.store.etcd, fmt.Sprintf("/%s/%d/", s.t.Name(), len(s.story))), name: name, outside: true}
	s.knows = wishes{}
}

func (s *season) keep() keptCopy {
	c := keptCopy{carried{Store: s.m.name, Records: must(s.m.readNamed(s.t.Context())), SavedMs: time.Now().UnixMilli()}, maps.Clone(s.knows)}
	s.copies = append(s.copies, c)
	return c
}

func (s *season) revocations() (all revoked.Record, version int64) {
	r := must(s.m.store.Register().Read(s.t.Context()))["revocations"]
	rig.Must(s.t, json.Unmarshal([]byte(cmp.Or(r.Value, "{}")), &all))
	return all, r.Version
}

func (s *season) wish(id int, ticket, on bool) {
	ctx, store, name := s.t.Context(), s.m.store, fmt.Sprint("link ", id)
	if ticket {
		all, version := s.revocations()
		all, name = must(all.With(revoked.Call{Viewer: plan.ViewerID(id), Revoked: on, After: all.Version}, time.Now())), fmt.Sprint("ticket ", id)
		rig.Must(s.t, store.Register().Write(ctx, "revocations", version, string(must(json.Marshal(all)))))
	} else {
		link := OfLink(plan.LinkID(id))
		rig.Must(s.t, store.Drain(ctx, link, Wish{on, must(store.Wish(ctx, link)).Version}))
	}
	s.tell(name, " is ", on)
	if s.knows[name] = len(s.story); !on {
		s.knows[name] *= -1
	}
}

// learn takes the later wish of each, or only those that are no undo.
func (s *season) learn(c keptCopy, undos bool) {
	for name, n := range c.knows {
		if own := s.knows[name]; max(n, -n) > max(own, -own) && (undos || n > 0) {
			s.knows[name] = n
		}
	}
}

func (s *season) give(c keptCopy) {
	before := must(s.m.readNamed(s.t.Context()))
	if err := s.m.give(s.t.Context(), c.carried); errors.Is(err, errUsed) && c.Store != s.m.name {
		return
	} else if err != nil {
		s.t.Fatalf("%v, after\n%s", err, strings.Join(s.story, "\n"))
	}
	after := must(s.m.readNamed(s.t.Context()))
	if s.learn(c, !apart(after, c.Records)); c.exceeds(after) || (carried{Records: before}).exceeds(after) && !apart(before, after) {
		s.t.Fatalf("a controller would wait for ever, after\n%s", strings.Join(s.story, "\n"))
	}
}

func (s *season) check() {
	drains := must(s.m.store.Drains(s.t.Context()))
	all, _ := s.revocations()
	for id := range 3 {
		listed := slices.ContainsFunc(all.List, func(r proto.Revocation) bool { return r.Viewer == plan.ViewerID(id) })
		for name, on := range map[string]bool{fmt.Sprint("link ", id): drains[OfLink(plan.LinkID(id))], fmt.Sprint("ticket ", id): listed} {
			if on != (s.knows[name] > 0) {
				s.t.Fatalf("%s is %v, after\n%s", name, on, strings.Join(s.story, "\n"))
			}
		}
	}
}

// Any copy that a controller ever had may come back: with that controller, as a backup, or as the whole store.
func TestTheLaterWishStandsWhereverCopiesMeet(t *testing.T) {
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
						must(records{s.m.store}.Advance(t.Context(), key, r))
					}
					s.learn(old, true)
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
					for key := range old.Records {
						rig.Must(t, s.m.store.Restore(t.Context(), key, must(s.m.store.Register().Read(t.Context())), Backup{old.Records, old.SavedMs}))
					}
					s.learn(old, true)
				default:
					s.wish(random.IntN(3), random.IntN(2) == 0, random.IntN(2) == 0)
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
		s.wish(0, true, true)
		absent := s.keep()
		s.begin("store")
		s.wish(1, true, true)
		s.keep()
		s.m.outside = outside
		s.m.has.Store(&absent.carried)
		s.m.store.glanced = nil // it has answered
		ctx, opened := context.WithTimeout(t.Context(), time.Minute)
		s.m.follow(ctx, func(map[string]register.Record) { opened() })
		s.learn(absent, false)
		s.check()
	}
}

func TestAnOldCopyThatIsSavedAgainDoesNotOutrankABackup(t *testing.T) {
	etcd, _, _ := openStore(t)
	s := &season{t: t, m: &Mover{store: etcd}}
	s.begin("embedded")
	s.wish(1, false, false)
	image := s.keep()
	s.wish(1, false, true)
	backup := s.keep()
	s.begin("outside")
	image.SavedMs = time.Now().UnixMilli()
	s.give(image)
	rig.Must(t, s.m.store.Restore(t.Context(), "drain/1", must(s.m.readNamed(t.Context())), Backup{backup.Records, backup.SavedMs}))
	s.learn(backup, true)
	s.check()
}

func TestABackupFromTheFutureUndoesNoDrain(t *testing.T) {
	s, _, _ := openStore(t)
	rig.Must(t, s.Drain(t.Context(), OfLink(1), Wish{Drain: true}))
	backup := Backup{Records: map[string]register.Record{"drain/1": {Version: 2, AtMs: time.Now().Add(time.Hour).UnixMilli()}}}
	if rig.Must(t, s.Restore(t.Context(), "drain/1", must(s.Register().Read(t.Context())), backup)); !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}

func TestAStoreThatWasLeftGivesNoOldDrains(t *testing.T) {
	if knownbug.Fails(t, "T54-2", "still answers") {
		return
	}
	etcd, _, _ := openStore(t)
	s := &season{t: t, m: &Mover{store: etcd}}
	s.begin("old")
	s.wish(1, false, false)
	left, last := s.m.store, s.keep()
	s.begin("new")
	rig.Must(t, bring(t, s.m.store, last.carried))
	s.wish(1, false, true)
	if drains, err := left.Drains(t.Context()); err == nil && len(drains) == 0 {
		t.Error("the old store still answers, with no drain")
	}
}

func TestACopyUndoesNoDrainOfAReleaseThatRanOnAnOlderSnapshot(t *testing.T) {
	etcd, _, _ := openStore(t)
	s := &season{t: t, m: &Mover{store: etcd}}
	s.begin("etcd")
	s.wish(1, false, true)
	s.wish(1, false, false)
	upgraded := s.keep()
	s.begin("etcd")
	must(records{s.m.store}.Advance(t.Context(), "drain/1", register.Record{Version: 1, Value: drained}))
	rig.Must(t, s.m.give(t.Context(), upgraded.carried))
	if all := must(s.m.readNamed(t.Context())); all["drain/1"].Value != drained || apart(all, upgraded.Records) || upgraded.exceeds(all) {
		t.Errorf("the store has %v", all)
	}
}

func TestABackupUndoesNoDrainThatHasNoDate(t *testing.T) {
	s, _, _ := openStore(t)
	must(records{s}.Advance(t.Context(), "drain/1", register.Record{Version: 1, Value: drained})) // perhaps in a rollback since
	backup := Backup{Records: map[string]register.Record{"drain/1": {Version: 2, AtMs: 5}}}
	if rig.Must(t, s.Restore(t.Context(), "drain/1", must(s.Register().Read(t.Context())), backup)); !must(s.Drains(t.Context()))[OfLink(1)] {
		t.Error("the drain is lost")
	}
}
