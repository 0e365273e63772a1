package phone

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A live segment's lead is the time from its publication until it is due to play, and is all the time there is to fetch
// it. A viewing that starts at the second newest segment has a lead of 2 to 4 s. One that starts at the newest, as in a
// take's first 2 s, or whose camera has fallen behind, can have almost none. Segments are published at the rate at which
// they play, so the lead then stays too short for the granted rung until the picture stops for a moment.
//
// So the phone makes that pause, and no longer than the granted rung needs. It fetches the segment meanwhile, and holds
// it back until the pause is over, since a player would show it at once.

const (
	// shortLead is less than any viewing has that started at the second newest segment, even if its camera is unsteady.
	shortLead = plan.SegmentTime - 300*time.Millisecond
	// spareLead is added to what this segment needs, since the next may be larger or be listed later.
	spareLead = 200 * time.Millisecond
)

// lead is a viewing's state in this.
type lead struct {
	// mayPause is true after the first segment, and after one with a short lead that played on time. So one late
	// publication makes no pause, and a pause never follows straight on another or on a stall.
	mayPause bool
	resumes  time.Duration // when the last pause ends
	held     []Segment     // whole, and not yet handed over
}

func (v *viewing) hurried(o offer) bool { return o.live() && v.due-o.published < shortLead }

// pauseFor puts off a segment that is about to be fetched, if its lead is too short for its rung.
func (p *Phone) pauseFor(o offer) {
	v := &p.viewing
	if !v.mayPause || !v.hurried(o) || p.now >= v.due {
		return
	}
	rung := min(p.affordable(), plan.Rung(len(o.sizes)-1))
	needs := p.now + p.speed(rung).Time(o.sizes[rung]) + margin
	if needs <= v.due {
		return
	}
	v.resumes = min(needs+spareLead, o.published+plan.SegmentTime, v.due+shortStall)
	p.waited += v.resumes - v.due
	v.due, v.mayPause = v.resumes, false
}

// hold takes the fetch's segment, before the viewing moves on.
func (v *viewing) hold(s Segment, o offer) {
	v.held = append(v.held, s)
	v.mayPause = v.played == 0 || v.hurried(o) && s.Plays == v.due && v.due != v.resumes
}

func (p *Phone) handOver() {
	if v := &p.viewing; len(v.held) > 0 && p.reached(v.resumes) {
		p.out.Segments, v.held = append(p.out.Segments, v.held...), nil
	}
}
