package evening

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-fabric/kestrel/lab/scenario"
)

func (s *script) addCameras(names ...string) {
	for _, name := range names {
		s.Feeds = append(s.Feeds, scenario.Feed{ID: name, Kind: scenario.Live})
	}
}

// addCamerasUpTo adds cameras until there are so many feeds.
func (s *script) addCamerasUpTo(feeds int) {
	for len(s.Feeds) < feeds {
		s.addCameras(fmt.Sprint("camera-", len(s.Feeds)))
	}
}

func (s *script) addReplay(readyS float64, segments int) string {
	name := fmt.Sprint("replay-", len(s.Feeds))
	s.Feeds = append(s.Feeds, scenario.Feed{ID: name, Kind: scenario.Replay, Segments: segments, ReadyS: toMillisecond(readyS)})
	return name
}

func (s *script) tap(at float64, viewer int, feed string) {
	s.add(at, scenario.Event{Do: scenario.Watch, Viewer: viewer, Feed: feed})
}

// tapCamera picks among the first feeds, which are the cameras. Each has half the audience of the one before.
func (s *script) tapCamera(at float64, viewer int) { s.tap(at, viewer, s.anyCamera()) }

func (s *script) anyCamera() string {
	camera := 0
	for camera+1 < len(s.Feeds) && s.Feeds[camera+1].Kind == scenario.Live && s.random.IntN(2) == 0 {
		camera++
	}
	return s.Feeds[camera].ID
}

// rampS is how long the house takes to tune in.
func (s *script) rampS() float64 { return min(20, s.part(0.12)) }

// tuneIn has everyone tap a camera. Later, in every three minutes, a tenth change camera.
func (s *script) tuneIn() {
	for viewer := range s.Viewers {
		s.tapCamera(s.between(0, s.rampS()), viewer)
	}
	s.nowAndThen(0.1, s.tapCamera)
}

// nowAndThen has a share of the fans do something in every three minutes.
func (s *script) nowAndThen(share float64, do func(at float64, viewer int)) {
	for range int(math.Ceil(s.DurationS / 180)) {
		for _, viewer := range s.some(share, len(s.Viewers)) {
			do(s.between(s.rampS(), s.DurationS), viewer)
		}
	}
}

// fill is an ordinary evening: everyone tunes in, and a few change seat.
func (s *script) fill() {
	s.tuneIn()
	s.nowAndThen(0.02, func(at float64, viewer int) {
		s.add(at, scenario.Event{Do: scenario.Move, Viewer: viewer, Paths: s.pathsFrom(s.anySeat())})
	})
}

// goal has a share of the house tap one new replay within seconds, and go back to a camera after it.
func (s *script) goal(at, share, withinS float64) {
	const segments = 8
	replay := s.addReplay(max(0, at-0.5), segments)
	for _, viewer := range s.some(share, len(s.Viewers)) {
		tapped := at + s.between(0, withinS)
		s.tap(tapped, viewer, replay)
		s.tapCamera(tapped+2*segments+s.between(0, 4), viewer)
	}
}

// goalSeenAgain has four fans in ten rewind their camera within 3 s, and as many tap a replay that has three angles. Each then
// changes angle, and goes back a little in slow motion or else pauses, before returning to live. One fan in ten only changes camera.
func (s *script) goalSeenAgain(at float64) {
	const segments = 8
	var angles []string
	for range 3 {
		angles = append(angles, s.addReplay(max(0, at-0.5), segments))
		s.Feeds[len(s.Feeds)-1].FilmedS = toMillisecond(at - 1 - 2*segments - s.between(0, 2))
	}
	for i, viewer := range s.some(0.9, len(s.Viewers)) {
		now, angle := at+s.between(0, 3), s.anyCamera()
		seek := func(e scenario.Event, forS float64) {
			e.Do, e.Viewer, e.BackS = scenario.Seek, viewer, toMillisecond(e.BackS)
			s.add(now, e)
			now += s.between(forS, 2*forS)
		}
		switch {
		case i%9 == 8:
			seek(scenario.Event{Feed: angle}, 0)
			continue
		case i%2 == 0:
			seek(scenario.Event{BackS: s.between(6, 12), Rough: true}, 3)
		default:
			s.tap(now, viewer, angles[0])
			now, angle = now+s.between(3, 6), angles[1+s.random.IntN(2)]
		}
		seek(scenario.Event{Feed: angle}, 2)
		if s.random.IntN(3) > 0 {
			seek(scenario.Event{BackS: s.between(1, 4), Rough: true, Speed: []float64{0.5, 0.25}[s.random.IntN(2)]}, 5)
		} else {
			s.add(now, scenario.Event{Do: scenario.Leave, Viewer: viewer})
			now += s.between(1, 3)
			seek(scenario.Event{}, 2)
		}
		s.tapCamera(now, viewer)
	}
}

// fade takes nearly all of the best path from a share of the seated fans, whose radios do not notice.
func (s *script) fade(share float64) {
	moves := map[int]bool{}
	for _, e := range s.Events {
		moves[e.Viewer] = moves[e.Viewer] || e.Do == scenario.Move
	}
	for _, viewer := range s.some(share, len(s.Viewers)) {
		if moves[viewer] {
			continue
		}
		paths := maps.Clone(s.Viewers[viewer].Paths)
		paths[strongest(paths)] = s.Ladder[0] / 2
		s.add(s.between(s.rampS(), s.DurationS), scenario.Event{Do: scenario.Move, Viewer: viewer, Paths: paths, Silent: true})
	}
}

func strongest(paths scenario.Paths) string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(paths)), func(a, b string) int { return cmp.Compare(paths[a], paths[b]) })
}

// hop has the fans tap another feed, or put the phone away, every few seconds.
func (s *script) hop(viewers []int) {
	for _, viewer := range viewers {
		for at := s.between(0, s.rampS()); at < s.DurationS; at += s.between(2, 14) {
			if feed := s.Feeds[s.random.IntN(len(s.Feeds))]; feed.ReadyS > at {
				s.tapCamera(at, viewer)
			} else if s.random.IntN(20) == 0 {
				s.add(at, scenario.Event{Do: scenario.Leave, Viewer: viewer})
			} else {
				s.tap(at, viewer, feed.ID)
			}
		}
	}
}

// walk sends a share of the fans round the ring and down to the concourse, with new paths at every step.
func (s *script) walk(share, fromS, toS float64) {
	for _, viewer := range s.some(share, len(s.Viewers)) {
		here, stride := s.spots[viewer], s.between(0.2, 0.6)
		for at := fromS + s.between(0, s.part(0.1)); at < toS; at += s.between(3, 7) {
			here = spot{math.Mod(here.around+stride, s.sections()), max(min(here.up, 0.5), here.up-0.2)}
			s.add(at, scenario.Event{Do: scenario.Move, Viewer: viewer, Paths: s.pathsFrom(here)})
		}
	}
}
