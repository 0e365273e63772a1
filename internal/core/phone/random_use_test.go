package phone_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

var (
	randomFirst = flag.Uint64("random-first", 0, "the first seed of TestRandomUseOfThePhone")
	// These add random taps and seeks, also over short segments; no gain was measured. It is off because go test should stay quick. Turn
	// it on after a change to the phone (journal/promise-checks.md).
	randomSeeds = flag.Uint64("random-seeds", 0, "how many seeds it runs")
	randomShort = flag.Bool("random-short", false, "give its feeds some segments that end short")
)

// randomUse is one fan who works the controls at random, amid faults. The hall checks every part's bytes, order and grant.
type randomUse struct {
	*hall
	r      *rand.Rand
	feed   string
	paused *phone.Cue
	log    []string
}

func (u *randomUse) note(format string, args ...any) {
	u.log = append(u.log, fmt.Sprintf("%v ", u.now)+fmt.Sprintf(format, args...))
}

func (u *randomUse) fail(format string, args ...any) {
	u.t.Fatalf("%s\nstatus %+v\nshowing %+v %s\n%s", fmt.Sprintf(format, args...), u.status(), u.phone.Showing(u.now), u.story(), strings.Join(u.log[max(0, len(u.log)-14):], "\n"))
}

func (u *randomUse) current(feed string) *relaytest.Take {
	var found *relaytest.Take
	for _, t := range u.takes {
		if t.Feed == feed && t.From < u.now {
			found = t
		}
	}
	return found
}

func (u *randomUse) goTo(feed string, cue phone.Cue) {
	u.note("seek %s %+v", feed, cue)
	u.feed, u.paused = feed, nil
	u.tapped, u.played, u.cue = u.now, nil, cue
	u.phone.Seek(u.now, feed, cue)
	u.work()
}

func (u *randomUse) showing() phone.Cue {
	if u.paused != nil {
		return *u.paused
	}
	cue := u.phone.Showing(u.now)
	if at, playing := u.onScreen(); playing && (cue.At-at).Abs() > 100*ms && len(u.takesPlayed()) == 1 && cue.Take == u.last().Ref.Take && !*randomShort {
		u.fail("SHOWING is %v, and the screen has %v", cue.At, at)
	}
	return cue
}

func (u *randomUse) clamp(feed string, cue phone.Cue) phone.Cue {
	cue.At = max(cue.At, 0)
	if t := u.current(feed); t.Length > 0 {
		cue.At = min(cue.At, time.Duration(t.Length)*plan.SegmentTime-ms)
	}
	return cue
}

func (u *randomUse) act() {
	r, feeds := u.r, []string{"main", "side", "goal", "save"}
	switch r.IntN(7) {
	case 0:
		u.goTo(feeds[r.IntN(4)], phone.Cue{Live: true})
	case 1:
		cue := u.showing()
		if cue.Take != 0 {
			cue.At, cue.Live = cue.At+time.Duration(r.IntN(50_000)-35_000)*ms, false
			u.goTo(u.feed, u.clamp(u.feed, cue))
		}
	case 2:
		cue := u.showing()
		cue.Speed, cue.Live = plan.Speed(r.IntN(3)), false
		if cue.Take == 0 {
			cue.At = 0
		}
		u.goTo(u.feed, u.clamp(u.feed, cue))
	case 3:
		if u.paused != nil {
			u.goTo(u.feed, u.clamp(u.feed, *u.paused))
			return
		}
		cue := u.showing()
		cue.Live = false
		if cue.Take == 0 {
			cue.At = 0
		}
		u.note("pause")
		u.tap("")
		u.paused = &cue
	case 4:
		cue := u.showing()
		to := map[string]string{"main": "side", "side": "main", "goal": "save", "save": "goal"}[u.feed]
		if cue.Take != 0 && u.take(cue.Take).Feed == u.feed {
			other := u.current(to)
			cue.At += u.take(cue.Take).From - other.From
			cue.Take = other.Take
			u.goTo(to, u.clamp(to, cue))
		}
	case 5: // as the page goes on
		if len(u.played) > 0 && u.last().Index == media.Parts-1 && u.paused == nil && !u.status().Ended {
			last := u.last()
			u.goTo(u.feed, phone.Cue{Take: last.Ref.Take, At: time.Duration(last.Ref.Seq+1) * plan.SegmentTime, Speed: plan.Speed(r.IntN(3)), In: time.Duration(r.IntN(12000)) * ms})
		}
	}
}

func (u *randomUse) fault() {
	r := u.r
	n := u.links[r.IntN(len(u.links))]
	switch k := r.IntN(12); k {
	case 0:
		u.note("kill %d", n.id)
		n.dead = true
	case 1:
		u.note("restart %d", n.id)
		u.start(n, u.takes...)
	case 2:
		n.paused = !n.paused
		u.note("paused %d %v", n.id, n.paused)
	case 3:
		n.unplanned = !n.unplanned
		u.note("unplanned %d %v", n.id, n.unplanned)
	case 4:
		n.draining = !n.draining
		u.note("draining %d %v", n.id, n.draining)
	case 5:
		n.origin.Stopped = !n.origin.Stopped
		u.note("origin stopped %d %v", n.id, n.origin.Stopped)
	case 6:
		u.note("restart all")
		for _, n := range u.links {
			u.start(n, u.takes...)
		}
	case 7:
		if u.epoch != 0 {
			u.epoch = 0
		} else {
			u.epoch = plan.Epoch(u.now / time.Second)
		}
		u.note("epoch %d", u.epoch)
	case 8:
		u.grant.Rung = plan.Rung(r.IntN(4))
		u.grant.Base = u.grant.Rung
		for i := range u.grant.Split {
			u.grant.Split = slices.Clone(u.grant.Split)
			u.grant.Split[i].Kbps = ladder[u.grant.Rung] / plan.Kbps(len(u.links))
		}
		u.note("grant %d", u.grant.Rung)
	case 9:
		n.kbps, n.delay = plan.Kbps(30+r.IntN(3000)), time.Duration(r.IntN(60))*ms
		u.note("path %d %d %v", n.id, n.kbps, n.delay)
	case 10: // the phone's process is stopped
		span := time.Duration(r.IntN(40_000)) * ms
		u.note("phone stopped for %v", span)
		for end := u.now + span; u.now < end; {
			if u.now += link.TickEvery; u.now >= u.planAt {
				u.plan()
			}
			for _, n := range u.links {
				if !n.dead && !n.paused {
					c := n.conn
					n.conn = nil // so that it hears of nothing
					u.tick(n)
					n.conn = c
				}
			}
		}
		for _, n := range u.links {
			if n.conn != nil && n.conn.path != nil && n.conn.path.Closed() {
				u.disconnect(n)
			}
		}
	case 11:
		u.note("corrupt %d for a moment", n.id)
		u.tells(int(n.id), "one bad byte")
		n.lie = func(_ *hall, m proto.Message) bool {
			if p, ok := m.(*proto.Piece); ok && len(p.Video) > 0 {
				p.Video[0]++
			}
			return true
		}
		u.run(time.Duration(r.IntN(1500)) * ms)
		n.lie = nil
	}
}

func (u *randomUse) heal() {
	u.note("heal")
	for _, n := range u.links {
		if n.dead {
			u.start(n, u.takes...)
		}
		n.paused, n.unplanned, n.draining, n.origin.Stopped, n.kbps = false, false, false, false, 2000
	}
	if u.epoch == 0 && u.r.IntN(2) == 0 {
		u.epoch = plan.Epoch(u.now / time.Second)
	}
}

func (u *randomUse) landing() {
	i := slices.IndexFunc(u.played, func(p phone.Part) bool { return p.Skip < media.PartTime })
	for _, p := range u.played {
		if p.Ref.Feed != u.feed {
			u.fail("WRONGFEED %v", p.Ref)
		}
	}
	if i < 0 || u.cue.Take == 0 {
		return
	}
	p, take := u.played[i], u.take(u.cue.Take)
	shown, _ := u.firstShown()
	filmed := take.From + u.cue.At
	owed := take.Length > 0 || p.Plays-filmed < 24*time.Second && filmed < u.tapped-time.Second && take.Until == 0 && (!u.cue.Live || p.Plays-filmed < 8*time.Second)
	if _, short := take.Short[int(u.cue.At/plan.SegmentTime)]; owed && !short && (shown != u.cue.At || p.Ref.Take != u.cue.Take) {
		u.fail("LANDED at %v of take %d", shown, p.Ref.Take)
	}
}

// awaitFilming gives a rewound seek that is still ahead of its camera the time for its point to be filmed, and 2 s more. It must then be at that point.
// One that was over 16 s ahead when the faults ended gets none.
func (u *randomUse) awaitFilming(healed time.Duration) {
	if len(u.played) > 0 && u.last().Skip < media.PartTime || u.cue.Take == 0 || u.cue.Live && u.cue.Speed == plan.FullSpeed {
		return
	}
	take := u.take(u.cue.Take)
	filmed := take.From + u.cue.At
	if take.Length > 0 || filmed+2*time.Second < u.now || filmed > healed+16*time.Second {
		return
	}
	u.run(filmed + 2*time.Second - u.now)
	if take.Until != 0 && take.Until < u.now {
		return
	}
	if shown, _ := u.firstShown(); shown != u.cue.At {
		u.fail("WAITED for its point, and landed at %v", shown)
	}
}

// Each seek must land at its point, and 8 s after the end of all faults the phone must play.
func TestRandomUseOfThePhone(t *testing.T) {
	if *randomSeeds == 0 {
		t.Skip("needs -random-seeds, as make random gives")
	}
	for seed := *randomFirst; seed < *randomFirst+*randomSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 7))
			stop := opens + time.Duration(r.IntN(100))*time.Second + time.Duration(r.IntN(10))*200*ms
			takes := []*relaytest.Take{
				live(1, 0, stop), live(2, stop+time.Duration(r.IntN(3)*r.IntN(20_000))*ms, 0), named("side", live(3, 700*ms, 0)),
				named("goal", replay(4, 12)), named("save", replay(5, 12)),
			}
			if *randomShort {
				takes[3].Short, takes[4].Short, takes[2].Short = map[int]int{4: 1, 11: 1}, map[int]int{0: 3, 11: 7}, map[int]int{40: 1, 55: 5, 70: 9}
			}
			u := &randomUse{hall: newHall(t, 1+r.IntN(3), takes...), r: r}
			u.note("links %d, main stops %v and returns %v", len(u.links), stop, takes[1].From)
			u.run(time.Second)
			u.goTo("main", phone.Cue{Live: true})
			for range 5 {
				for range r.IntN(14) {
					if u.landing(); r.IntN(2) == 0 {
						u.act()
					} else {
						u.fault()
					}
					u.run(time.Duration(r.IntN([]int{30, 500, 4000, 12_000}[r.IntN(4)])) * ms)
				}
				u.heal()
				if u.paused != nil {
					u.goTo(u.feed, u.clamp(u.feed, *u.paused))
				}
				healed := max(u.now, u.tapped+u.cue.In)
				u.run(healed - u.now + 8*time.Second)
				u.awaitFilming(healed)
				u.landing()
				take := u.current(u.feed)
				if take.Until != 0 && u.now > take.Until || u.now < take.From+8*time.Second {
					continue
				}
				switch ended := u.status().Ended; {
				case ended && take.Length == 0:
					u.fail("ENDED a camera")
				case ended && len(u.played) > 0 && u.last().Ref.Seq == take.Length-1:
				case ended:
					u.fail("ENDED early")
				case len(u.played) == 0 || u.endOf(u.last()) < u.now-1500*ms:
					before := len(u.played)
					u.run(60 * time.Second)
					if len(u.played) == before {
						u.fail("HUNG for good")
					}
					u.fail("SLOW: it came back %v after the end of faults", u.played[before].Plays-u.now+68*time.Second)
				case take.Length == 0 && u.cue.Live && u.cue.Speed == 0 && u.behind(u.last()) > 12*time.Second:
					u.fail("BEHIND by %v", u.behind(u.last()))
				}
			}
		})
	}
}
