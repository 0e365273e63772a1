package main

import (
	"math"
	"slices"
	"strconv"
	"time"
)

const (
	// laneWidth is how many cores a job with real clocks sees, however few it reserves. Go and ffmpeg size their pools by that.
	laneWidth = 4
	// stagger keeps jobs from starting together in a lane. Most are busiest while they make keys and start nodes.
	stagger = 2 * time.Second
)

// lane is a set of cores, and the jobs with real clocks that are pinned to it.
//
// Invariant: it has one job, or its jobs together reserve no more than its room.
type lane struct {
	cores []string
	room  float64
	jobs  []*job
}

// deal divides cores into lanes. A container may see more cores than it has time on, so usable may be fewer.
func deal(cores []int, usable int) []*lane {
	lanes := make([]*lane, max(1, usable/laneWidth))
	for i := range lanes {
		lanes[i] = &lane{}
		if usable >= laneWidth { // a narrower one has no slack to share, so its jobs take turns
			lanes[i].room = float64(usable / len(lanes))
		}
	}
	for i, core := range cores {
		l := lanes[i*len(lanes)/len(cores)]
		l.cores = append(l.cores, strconv.Itoa(core))
	}
	return lanes
}

func (l *lane) admits(j *job, now time.Time) bool {
	reserved := j.cores
	for _, other := range l.jobs {
		if reserved += other.cores; reserved > l.room || now.Sub(other.began) < stagger && !(j.quick && other.quick) {
			return false
		}
	}
	return true
}

// place puts a job in as many lanes as it needs, if they admit it now.
func place(lanes []*lane, j *job, now time.Time) bool {
	open := slices.DeleteFunc(slices.Clone(lanes), func(l *lane) bool { return !l.admits(j, now) })
	count := int(min(math.Ceil(j.cores/laneWidth), float64(len(lanes))))
	if len(open) < count {
		return false
	}
	slices.SortStableFunc(open, func(a, b *lane) int { return len(a.jobs) - len(b.jobs) })
	j.lanes, j.began = open[:count], now
	for _, l := range j.lanes {
		l.jobs = append(l.jobs, j)
	}
	return true
}

func (j *job) leave() {
	for _, l := range j.lanes {
		l.jobs = slices.DeleteFunc(l.jobs, func(other *job) bool { return other == j })
	}
}
