package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// Two fans wait for a seq that the origin which is left expects, and will never get. All others watch a camera.
func TestVideoThatNoOriginHasIsNotTakenForSlowSupply(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		length, toldSeq int
		tellerGoes      bool
	}{
		"a hole in an upload":                   {length: 8, toldSeq: 2},
		"a replay that died with its origin":    {length: 8, toldSeq: 1, tellerGoes: true},
		"a last part that died with its origin": {toldSeq: 1, tellerGoes: true},
	} {
		camera := relaytest.Live(1, 0, 0)
		stump := &relaytest.Take{ID: media.ID{Feed: "stump", Take: 1}, Length: test.length, From: time.Hour}
		b := newBackhaul(t, 1, 1<<30, camera, stump)
		r := b.relays[0]
		r.Describe(b.now, "o0", stump.Description())
		r.Hear(b.now, relay.News{Origin: "o0", ID: stump.ID, Seq: test.toldSeq, Index: media.Parts - 1, Sizes: []int{1, 1}})
		if test.tellerGoes {
			r.Disconnected("o0")
		}
		for end := b.now + 10*time.Second; b.now < end; b.run(tick) {
			for rung := range plan.Rung(len(ladder)) {
				r.Fetch(b.now, camera.Ref(camera.End(b.now).Seq(), rung))
				r.Fetch(b.now, stump.Ref(1, rung))
			}
			if _, slow := r.Trouble(); slow {
				t.Errorf("%s: after %v the link takes its supply for slow", name, b.now-start)
				break
			}
		}
	}
}

// shedding is one link, and a camera whose rung 1 has got only so far at each of two origins.
type shedding struct {
	*relay.Relay
	camera *relaytest.Take
	now    time.Duration
}

func newShedding() *shedding {
	s := &shedding{camera: relaytest.Live(1, 0, 0), now: start}
	s.Relay = relay.New(relay.Config{Links: 1, Origins: origins, Names: []string{"o0", "o1"}, Ladder: ladder, Checker: relaytest.Checker{}, MaxBytes: 1 << 30})
	s.Describe(s.now, "o0", s.camera.Description())
	s.Describe(s.now, "o1", s.camera.Description())
	return s
}

// film publishes a part of the base. behind is by how many parts rung 1 trails it at each origin.
func (s *shedding) film(seq, index int, behind ...int) {
	s.now += media.PartTime
	s.Advance(s.now)
	for place, parts := range behind {
		n := relay.News{Origin: fmt.Sprint("o", place), ID: s.camera.ID, Seq: seq, Index: index, Sizes: []int{1, 1}}
		n.Behind[1] = int8(parts)
		s.Hear(s.now, n)
		s.Pulsed(s.now, relay.Source{Origin: true, Place: place})
	}
	s.Advance(s.now)
}

func TestARungIsFetchedFromTheOriginThatIsSentIt(t *testing.T) {
	t.Parallel()
	for has := range origins {
		s, behind := newShedding(), make([]int, origins)
		for n := range 3 * media.Parts {
			behind[1-has] = n%media.Parts + 1
			if s.film(n/media.Parts, n%media.Parts, behind...); n%media.Parts == media.Parts-1 {
				s.Work()
				s.Fetch(s.now, s.camera.Ref(n/media.Parts+1, 1))
				if asked := s.Work().Requests; len(asked) != 1 || asked[0].To.Place != has {
					t.Errorf("only o%d has the rung, and the requests are %v", has, asked)
				}
			}
		}
	}
}

func TestARungThatOneOriginLosesIsTakenFromTheOtherAndTheBaseStays(t *testing.T) {
	t.Parallel()
	s, behind := newShedding(), make([]int, origins)
	s.film(0, media.Parts-1, 0, 0)
	s.Fetch(s.now, s.camera.Ref(1, 1))
	first := s.Work().Requests[0].To
	behind[first.Place] = 1
	s.film(1, 0, behind...)
	s.Advance(s.now + 100*ms)
	if asked := s.Work().Requests; len(asked) != 1 || asked[0].To == first {
		t.Errorf("%v lacks the rung, and the requests are %v", first, asked)
	}
	for seq := range 2 { // a source that had been benched would get neither stripe
		s.Fetch(s.now+100*ms, s.camera.Ref(seq, 0))
	}
	if asked := s.Work().Requests; len(asked) != 2 || asked[0].To == asked[1].To {
		t.Errorf("the requests for the base are %v", asked)
	}
}

func TestARungThatTricklesInFarBehindItsBaseIsMissing(t *testing.T) {
	t.Parallel()
	s := newShedding()
	for index := range media.Parts {
		s.film(0, index, (index+1)/2, (index+1)/2)
	}
	if missing := s.Missing(s.camera.ID, 0); missing != media.TracksOf(1) {
		t.Errorf("at half speed the missing rungs are %q", missing)
	}
}

// Both origins are slow, so the link would stay with either for seconds. Each part comes to one of them long before the other.
func TestALinkWhoseOriginsAreAllSlowTakesEachPartFromOneThatHasIt(t *testing.T) {
	t.Parallel()
	s := newShedding()
	s.film(0, media.Parts-1, 0, 0)
	ref := s.camera.Ref(1, 0)
	s.Fetch(s.now, ref)
	source := s.Work().Requests[0].To
	wait := func(long time.Duration) {
		for end := s.now + long; s.now < end; s.now += tick {
			for place := range origins {
				s.Pulsed(s.now, relay.Source{Origin: true, Place: place})
			}
			s.Advance(s.now)
			for _, request := range s.Work().Requests {
				source = request.To
			}
		}
	}
	for index := range media.Parts {
		has := relay.Source{Origin: true, Place: index % origins}
		s.Hear(s.now, relay.News{Origin: fmt.Sprint("o", has.Place), ID: s.camera.ID, Seq: 1, Index: index, Sizes: []int{1, 1}})
		if wait(media.PartTime + 2*tick); index > 1 && source != has {
			t.Fatalf("part %d is awaited from %v, and only %v has it", index, source, has)
		}
		s.Keep(s.now, has, s.camera.Parts(ladder, 1, 0)[index])
	}
}
