package controller_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/record"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// The simulation's storms model the store. This test has real controllers on real disks meet faults in a seeded order.
// Each seed is one hall, which plays its rounds one after the other. A seed fixes the faults and the gaps between them, but
// not what the processes have got done by then.
//
//	make faults                                                                            # 500 rounds of each size
//	go test ./internal/controller -run RandomFaults/5 -first 17 -halls 1 -rounds 25 -v     # one seed, with its story

var (
	firstSeed = flag.Uint64("first", 1, "the seed of TestRandomFaults' first hall")
	halls     = flag.Uint64("halls", 1, "how many halls of each size TestRandomFaults plays")
	rounds    = flag.Int("rounds", 3, "how many rounds each of those halls plays")
)

//suite:test cores=4 takes=110s -test.parallel=1
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, controllers := range []int{3, 5} {
		for seed := *firstSeed; seed < *firstSeed+*halls; seed++ {
			t.Run(fmt.Sprintf("%d/seed-%d", controllers, seed), func(t *testing.T) {
				s := newSiege(smallHall(t, controllers), seed, uint64(controllers))
				for round := 1; round <= *rounds && !t.Failed(); round++ {
					if s.tell("round %d", round); s.random.IntN(8) == 0 {
						s.loseAMajority()
					} else {
						s.keepAMajority()
					}
					s.check()
				}
			})
		}
	}
}

// theLinks stands for all links at one end of a cable.
const theLinks = "the links"

// cable is the way between two controllers, or between one and the links.
type cable struct {
	ends  []string
	gates []*rig.Gate
	cut   bool
}

// siege is a hall under random faults.
type siege struct {
	*hall
	random *rand.Rand
	cables []*cable
	paused map[string]bool

	// disks draws the faults of disk_faults_test.go, so that a seed has the same other faults with them as without.
	disks *rand.Rand
	hung  map[string]func() // ends the hang of a controller's disk

	copies, newCopies map[string][]func() // from earlier rounds, and from this one
	spoiled           []string            // the controllers that have lost their disk in this round
	rebooted          []string            // those whose machines have restarted in this round
	stops             stops

	// outages are the times when no majority was running. The last has no end while it lasts.
	outages []outage
	epochs  []plan.Epoch // by link: the highest that it accepted in its earlier lives
}

type outage struct{ from, until time.Time }

func newSiege(h *hall, seed, stream uint64) *siege {
	s := &siege{
		hall: h, random: rand.New(rand.NewPCG(seed, stream)), disks: rand.New(rand.NewPCG(seed, ^stream)), hung: map[string]func(){},
		paused: map[string]bool{}, copies: map[string][]func(){}, newCopies: map[string][]func(){},
		stops:  newStops(h),
		epochs: make([]plan.Epoch, len(h.links)),
	}
	s.layCables()
	for _, name := range h.names() {
		s.copy(name)
	}
	s.mendAll()
	return s
}

// layCables gives each node a venue file in which it reaches the controllers through gates.
func (s *siege) layCables() {
	for _, from := range append(s.names(), theLinks) {
		seen := s.CopyVenue()
		for i, to := range seen.Controllers {
			address := &seen.Controllers[i].Peer
			if from == theLinks {
				address = &seen.Controllers[i].Address
			}
			if from != to.Name {
				gate, c := rig.NewGate(s.t, *address), s.cable(from, to.Name)
				c.gates, *address = append(c.gates, gate), gate.Address()
			}
		}
		if from != theLinks {
			s.SaveVenue(from, seen)
			continue
		}
		for i, l := range s.venue.Links {
			s.SaveVenue(l.Name, seen)
			s.restartLink(i)
		}
	}
}

func (s *siege) cable(a, b string) *cable {
	for _, c := range s.cables {
		if slices.Contains(c.ends, a) && slices.Contains(c.ends, b) {
			return c
		}
	}
	s.cables = append(s.cables, &cable{ends: []string{a, b}})
	return s.cables[len(s.cables)-1]
}

// setCut cuts or mends the cables from one controller to some others.
func (s *siege) setCut(cut bool, name string, others ...string) {
	for _, other := range others {
		if other == name || s.cable(name, other).cut == cut {
			continue
		}
		c := s.cable(name, other)
		c.cut = cut
		for _, gate := range c.gates {
			if cut {
				gate.Shut()
			} else {
				gate.Open()
			}
		}
	}
}

func (s *siege) tell(format string, args ...any) {
	s.t.Logf("%s %s", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

func (s *siege) shuffled(names []string) []string {
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// gap is none, or up to the time of a restart, of an election or of several plans. Rarely it outlasts a replica's patience.
func (s *siege) gap() {
	most := []time.Duration{1, 1, 30 * time.Millisecond, 200 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second}[s.random.IntN(6)]
	if s.random.IntN(100) == 0 {
		most = 12 * time.Second
	}
	time.Sleep(time.Duration(s.random.Int64N(int64(most))))
}

func (s *siege) majority() int { return len(s.names())/2 + 1 }

// keepAMajority is a round that promise 3 covers.
func (s *siege) keepAMajority() {
	losses := s.logged(lossLine)
	for range 2 + s.random.IntN(3*len(s.names())) {
		s.strike()
		s.gap()
		s.strikeADisk()
	}

	// Any majority of good disks must be enough, whatever state the rest is left in, if their machines have stayed up to prove it,
	// and they were not all stopped for long.
	good := s.shuffled(s.names(s.spoiled...))[:s.majority()]
	s.tell("mend %v", good)
	s.mend(good)
	if s.stops.allLong(good) || slices.ContainsFunc(good, func(name string) bool { return slices.Contains(s.rebooted, name) }) {
		s.wantPlansOrAnOrderAskedFor(good)
	} else {
		s.wantPlans()
	}
	if s.mendAll(); s.logged(lossLine) > losses {
		s.t.Error("a loss was reported, though a majority of disks was kept")
	}
}

// loseAMajority is a round that promise 3 does not cover. Planning must resume all the same, and the loss be reported.
func (s *siege) loseAMajority() {
	losses := s.logged(lossLine)
	s.tell("power cut")
	s.down(s.names()...)
	s.forgetPlans()
	known := plan.Epoch(0)
	for _, l := range s.links {
		known = max(known, l.state().table.ID.Epoch)
	}
	for _, name := range s.shuffled(s.names())[:s.majority()+s.random.IntN(s.majority())] {
		s.spoil(name)
	}
	s.mendAll()
	if s.wantEpochsAbove(known); s.logged(lossLine) == losses {
		s.t.Error("a majority of disks was lost, and nobody said so")
	}
}

func (s *siege) strike() {
	names := s.shuffled(s.names())
	name, other := names[0], names[1]
	switch n := s.random.IntN(20); {
	case n < 2:
		s.tell("kill %s", name)
		s.down(name)
	case n < 6:
		s.tell("restart %s", name)
		s.down(name)
		s.up(name)
	case n < 8:
		s.tell("mend %s", name)
		s.setCut(false, name, append(names, theLinks)...)
		s.up(name)
	case n < 10:
		s.tell("pause %s", name)
		if s.unhang(name); s.Pid(name) != 0 && !s.paused[name] {
			s.pause(name)
			s.paused[name] = true
			s.stops.stop(name)
			s.noteOutage()
		}
	case n < 13:
		from := [][]string{names[1:], {other}, {theLinks}, append(names[1:], theLinks)}[s.random.IntN(4)]
		s.tell("cut %s from %v", name, from)
		s.setCut(true, name, from...)
	case n < 15:
		s.cutPower(names[:s.random.IntN(len(names)+1)], s.random.IntN(3) == 0)
	case n < 18:
		if s.maySpoil(name) {
			s.down(name)
			s.spoil(name)
			s.up(name)
		}
	case n < 19:
		s.copy(name)
	default:
		s.replaceLink(s.random.IntN(len(s.links)))
	}
}

// cutPower kills every controller, and perhaps every link. Only some controllers start again.
func (s *siege) cutPower(returning []string, linksToo bool) {
	s.tell("power cut, after which %v start", returning)
	s.down(s.names()...)
	if s.disks.IntN(2) == 0 {
		s.restartMachines(s.names()...)
	}
	for i := range s.links {
		if linksToo {
			s.replaceLink(i)
		}
	}
	for _, name := range returning {
		s.up(name)
	}
}

func (s *siege) replaceLink(i int) {
	s.tell("restart link %d", i)
	s.links[i].stop()
	s.checkLink(i)
	s.epochs[i] = max(s.epochs[i], s.links[i].state().table.ID.Epoch)
	s.restartLink(i)
}

func (s *siege) copy(name string) {
	s.tell("copy %s's disk", name)
	if s.unhang(name); s.paused[name] { // copyDisk would wake it
		s.up(name)
	}
	s.newCopies[name] = append(s.newCopies[name], s.copyDisk(name))
}

func (s *siege) spoil(name string) {
	s.noteSpoiled(name)
	if s.random.IntN(3) == 0 {
		s.tell("empty %s's disk", name)
		s.wipe(name)
		return
	}
	which := s.random.IntN(len(s.copies[name]))
	s.tell("put back copy %d of %s's disk", which, name)
	s.copies[name][which]()
}

// down kills, at the same moment, those of some controllers that have a process.
func (s *siege) down(names ...string) {
	running := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.Pid(name) == 0 })
	s.signal(syscall.SIGKILL, running...)
	for _, name := range running {
		s.unhang(name)
		_ = s.reap(name)
		delete(s.paused, name)
		s.stops.stop(name)
	}
	s.noteOutage()
}

// up starts or wakes a controller.
func (s *siege) up(name string) {
	before := time.Now()
	if s.unhang(name); s.Pid(name) == 0 {
		s.start(name)
	}
	s.signal(syscall.SIGCONT, name)
	s.stops.start(name)
	delete(s.paused, name)
	if s.inOutage() && s.majorityRuns() {
		s.outages[len(s.outages)-1].until = before
	}
}

func (s *siege) majorityRuns() bool { return len(s.Running())-len(s.paused) >= s.majority() }

func (s *siege) inOutage() bool {
	return len(s.outages) > 0 && s.outages[len(s.outages)-1].until.IsZero()
}

func (s *siege) noteOutage() {
	if !s.inOutage() && !s.majorityRuns() {
		s.outages = append(s.outages, outage{from: time.Now()})
	}
}

// mend brings back some controllers, one by one, and the cables between them and to the links.
func (s *siege) mend(names []string) {
	for _, name := range names {
		if s.setCut(false, name, append(slices.Clone(names), theLinks)...); s.Pid(name) == 0 || s.paused[name] || s.hung[name] != nil {
			s.up(name)
		}
		s.gap()
	}
}

// mendAll ends a round.
func (s *siege) mendAll() {
	names := s.shuffled(s.names())
	s.tell("mend %v", names)
	s.mend(names)
	s.wantPlans()
	s.awaitReady(names...)
	for range 3 { // by then each replica has told the others that it holds more than any copy
		s.wantPlans()
	}
	for name, copies := range s.newCopies {
		s.copies[name] = append(s.copies[name], copies...)
	}
	s.spoiled, s.rebooted, s.newCopies = nil, nil, map[string][]func(){}
	clear(s.stops.long)
}

func (s *siege) check() {
	s.checkDurability()
	for i := range s.links {
		s.checkLink(i)
	}
	for _, p := range records[record.Plan](s.hall) {
		began := p.T - p.CommitMs/1000
		if slices.ContainsFunc(s.outages, func(o outage) bool { return record.Seconds(o.from) < began && p.T < record.Seconds(o.until) }) {
			s.t.Errorf("plan %d.%d was acknowledged while no majority was running", p.Epoch, p.Slot)
		}
	}
}

// checkLink fails if a link has gone back to an epoch from before its restart.
func (s *siege) checkLink(i int) {
	for _, a := range s.links[i].state().arrivals {
		if a.id.Epoch < s.epochs[i] {
			s.t.Errorf("link %d accepted plan %v after epoch %d", i, a.id, s.epochs[i])
		}
	}
}
