package operator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// State is the health of a link or an edge.
type State string

// The states.
const (
	Up           State = "up"
	Idle         State = "idle"           // no phone is on a radio, so nothing shows whether it works
	Moving       State = "moving"         // a link gets no grants until its last sender has let go of it
	Degraded     State = "degraded"       // a link declares much less than the venue file says
	Overloaded   State = "overloaded"     // an edge is short of processor time
	SlowSupply   State = "slow supply"    // video reaches an edge slower than it plays
	NoOrigin     State = "no origin"      // an edge hears none
	NoPlan       State = "no plan"        // it serves only the lowest rung
	TakingNoFans State = "taking no fans" // it is not drained, but is starting, is stopping, or has yet to hear that its drain is undone
	Draining     State = "draining"       // an operator has drained it
	Unreachable  State = "unreachable"    // it runs, but phones get nothing from it
	Down         State = "down"
)

// These list the states of each kind, with the worst last.
var (
	LinkStates = []State{Idle, Up, Moving, Degraded, NoPlan, TakingNoFans, Draining, Unreachable, Down}
	EdgeStates = []State{Up, Overloaded, SlowSupply, NoOrigin, NoPlan, TakingNoFans, Draining, Unreachable, Down}
)

// IsWell tells whether no fault is known.
func (s State) IsWell() bool { return s == Up || s == Idle }

// Service is what links and edges have in common.
type Service struct {
	Name     string    `json:"name"`
	State    State     `json:"state"`
	Drain    *bool     `json:"drain,omitempty"` // whether it is drained; nil unless a majority has just confirmed it
	SentKbps plan.Kbps `json:"sent_kbps"`
	Phones   int       `json:"phones"`
	// Dependents counts the viewers that one which is Draining still has to serve, since no other does.
	Dependents int `json:"dependents,omitempty"`
	// SafeToStop says that an operator's drain has finished: it has taken effect, and there are no Dependents.
	SafeToStop bool `json:"safe_to_stop,omitempty"`
}

// Link is one link. Its rates are payload, but for WireKbps, which is the venue file's.
type Link struct {
	Service
	// Edge sends on it, or has the names of several, with spaces between. It is empty for a link that is an edge of its own.
	Edge         string    `json:"edge,omitempty"`
	WireKbps     plan.Kbps `json:"wire_kbps"`
	DeclaredKbps plan.Kbps `json:"declared_kbps"`
	GrantedKbps  plan.Kbps `json:"granted_kbps"`
	// These count those of the same names in Viewers that were using it.
	CutOff  int `json:"cut_off,omitempty"`
	Unheard int `json:"unheard,omitempty"`
	// Unsupplied says that it hears no origin, or gets video too slowly. LowestOnly says that it has the supply or the
	// processor time for no more than the lowest rung.
	Unsupplied bool  `json:"unsupplied,omitempty"`
	LowestOnly bool  `json:"lowest_only,omitempty"`
	Radio      Radio `json:"radio,omitzero"`
}

// Radio is a link's airtime, in shares of all time. It is zero unless the link is a radio, and alive.
type Radio struct {
	// Declared is the venue file's. Other is what other traffic and interference take of that, and Bookable what a plan may grant of the rest.
	Declared float64 `json:"declared"`
	Other    float64 `json:"other"`
	Bookable float64 `json:"bookable"`
	Granted  float64 `json:"granted"`
	Used     float64 `json:"used"`
	QueueMs  int     `json:"queue_ms"`
}

// fullness is 1 for a link that has no more to grant.
func (l Link) fullness() float64 {
	if l.Radio.Declared > 0 {
		return (l.Radio.Granted + 1e-6) / (l.Radio.Bookable + 1e-6)
	}
	return float64(l.GrantedKbps) / float64(max(l.DeclaredKbps, 1))
}

// Edge is a server of the shared links.
type Edge struct {
	Service
	// Links counts those of the venue file that the plan has it send on.
	Links int `json:"links"`
	// RunsTwice says that two processes have its id, as when it has been moved and the old one was not stopped.
	RunsTwice bool `json:"runs_twice,omitempty"`
}

const drained = "drained, safe to stop"

// Condition is the State, but tells a drain that has finished from one that has not.
func (s Service) Condition() string {
	if s.SafeToStop {
		return drained
	}
	return string(s.State)
}

// SetDrain adds the confirmed drain, which this controller's copy and the link or edge may both be behind.
func (s *Service) SetDrain(on bool) {
	if s.Drain = &on; on && s.State != Down {
		s.State = Draining
	} else if s.State == Draining {
		s.State, s.Dependents = TakingNoFans, 0
	}
}

func (s Service) isDrained() bool { return s.Drain != nil && *s.Drain }

func (s Service) stillNeeded() string {
	return fmt.Sprintf("%s is not safe to stop: no other serves %d of its viewers", s.Name, s.Dependents)
}

// knowsDrains tells whether a majority has confirmed the drains.
func (s Status) knowsDrains() bool { return len(s.Links) == 0 || s.Links[0].Drain != nil }

// services lists the edges, and then the links.
func (s Status) services() (all []Service) {
	for _, e := range s.Edges {
		all = append(all, e.Service)
	}
	for _, l := range s.Links {
		all = append(all, l.Service)
	}
	return all
}

// worstFirst orders links by their states, and then by how full they are.
func worstFirst(a, b Link) int {
	return cmp.Or(slices.Index(LinkStates, b.State)-slices.Index(LinkStates, a.State), cmp.Compare(b.fullness(), a.fullness()))
}
