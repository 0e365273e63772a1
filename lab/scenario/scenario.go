// Package scenario is a venue and an evening in it, spelled out with nothing left to chance, so that two systems can be
// given exactly the same work. Rates are kbit/s on the wire, and times are seconds from the start.
package scenario

import (
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Scenario is one file's content. Its methods assume that it is valid. They are safe for concurrent use, and index it
// on first use, after which it must not change.
type Scenario struct {
	Name        string      `json:"name"`
	DurationS   float64     `json:"duration_s"`
	Ladder      plan.Ladder `json:"ladder_kbps"`
	SizeFactors []float64   `json:"size_factors,omitempty"`
	// PartShares is empty, or has each part's share of a segment's bytes. Scenario.PartsBytes resolves it.
	PartShares []float64 `json:"part_shares,omitempty"`
	// LiveDelayS is 0 for the default. Scenario.LiveDelay resolves it.
	LiveDelayS  float64 `json:"live_delay_s,omitempty"`
	Controllers int     `json:"controllers"`
	Origins     int     `json:"origins"`
	// Edges is how many servers share all the links. With none, each link is an edge of its own.
	Edges int `json:"edges,omitempty"`
	// Rooms lists the nodes that can fail together.
	Rooms [][]string `json:"rooms,omitempty"`
	// Locator matters only if there are radios.
	Locator Locator `json:"locator,omitzero"`
	Feeds   []Feed  `json:"feeds"`
	// Links is indexed by plan.LinkID.
	Links []Link `json:"links"`
	// Viewers is indexed by a viewer's id.
	Viewers []Viewer `json:"viewers"`
	// Events is sorted by time.
	Events []Event `json:"events"`

	once  sync.Once
	built index
}

// Parts is how many parts a segment has. They last equally long, and the first has the key frame.
const Parts = 10

// The kinds of feed.
const (
	Live   = "live"
	Replay = "replay"
)

// Feed is a camera or a replay.
type Feed struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	// Segments is a replay's length. All of them reach the origins at ReadyS.
	Segments int     `json:"segments,omitempty"`
	ReadyS   float64 `json:"ready_s,omitempty"`
	// FilmedS is when a replay's first picture was filmed, which lines it up with its other angles and with the cameras.
	FilmedS float64 `json:"filmed_s,omitempty"`
}

// Link is one edge link and its wire.
type Link struct {
	// Senders is the venue file's. Scenario.Senders resolves it.
	Senders     int       `json:"senders,omitempty"`
	ID          string    `json:"id"`
	Kbps        plan.Kbps `json:"kbps"`
	DelayMs     float64   `json:"delay_ms,omitempty"`     // one way
	JitterMs    float64   `json:"jitter_ms,omitempty"`    // the most that is added at random to a round trip
	LossPercent float64   `json:"loss_percent,omitempty"` // of packets, each way
	// Air makes the link a radio, and is the share of all time in which that can send. Kbps is then only the wire behind it.
	Air float64 `json:"air,omitempty"`
	// BusyPercent is how much of all time other traffic takes on a radio, on average.
	BusyPercent float64 `json:"busy_percent,omitempty"`
}

// IsRadio tells whether the link shares time, and not bytes.
func (l Link) IsRadio() bool { return l.Air > 0 }

// Locator is what the Wi-Fi tells the system. It gives each phone's radio before the start, and AfterS after each move.
type Locator struct {
	AfterS float64 `json:"after_s"`
	// RateEveryS, unless it is 0, has it give each path's ceiling too, then and so often, times a log-normal error whose sigma is RateError.
	RateEveryS float64 `json:"rate_every_s,omitempty"`
	RateError  float64 `json:"rate_error,omitempty"`
}

// Paths names the links that a phone reaches, each with the ceiling that its signal allows.
type Paths map[string]plan.Kbps

// Viewer is one phone, as it is at the start.
type Viewer struct {
	ID    int   `json:"id"`
	Paths Paths `json:"paths"`
	// MaxRung is nil for the top of the ladder. Scenario.MaxRung resolves it.
	MaxRung *plan.Rung `json:"max_rung,omitempty"`
	// SignalFactor is nil for 1. Viewer.Signal applies it.
	SignalFactor *float64 `json:"signal_factor,omitempty"`
	// Cold is a phone that opens no connection until its first tap.
	Cold bool `json:"cold,omitempty"`
	// Unlocated is a phone that the locator never mentions.
	Unlocated bool `json:"unlocated,omitempty"`
}

// Signal is the rate that the phone's radio reports for a path with this ceiling. Zero means that it reports none.
func (v Viewer) Signal(ceiling plan.Kbps) plan.Kbps {
	if v.SignalFactor == nil {
		return ceiling
	}
	return plan.Kbps(math.Round(float64(ceiling) * *v.SignalFactor))
}

// Action is what an event does.
type Action string

// What fans do, and then the faults. A Seek goes to the instant that was last on the fan's screen, less BackS, in Feed or else in the
// same feed. So it is a rewind, a change of angle or of speed or, after a Leave, the end of a pause. A fan who was live stays so,
// unless the seek goes back, is slow or ends a pause.
const (
	Watch   Action = "watch"
	Seek    Action = "seek"
	Leave   Action = "leave"
	Move    Action = "move"
	Rate    Action = "rate"
	Kill    Action = "kill"
	Pause   Action = "pause"
	Starve  Action = "starve"
	Cut     Action = "cut"
	Corrupt Action = "corrupt"
	Busy    Action = "busy"
)

// StarvePeriod is the time of which a starved process runs for Event.Percent. It is stopped for the rest.
const StarvePeriod = 100 * time.Millisecond

// Leader and Follower name whichever healthy controller has that role when the event happens.
const (
	Leader   = "leader"
	Follower = "follower"
)

// The disks with which a killed node can come back.
const (
	DiskKept  = "kept"
	DiskEmpty = "empty"
	DiskOld   = "old"
)

// What a node can be cut from.
const (
	FromAll         = "all"
	FromControllers = "controllers"
	FromLinks       = "links"
)

// Event is one thing that happens. Load fills in the defaults of Disk and From.
type Event struct {
	AtS     float64   `json:"at_s"`
	Do      Action    `json:"do"`
	Viewer  int       `json:"viewer"`            // watch, seek, leave, move
	Feed    string    `json:"feed,omitempty"`    // watch, seek
	BackS   float64   `json:"back_s,omitempty"`  // seek
	Rough   bool      `json:"rough,omitempty"`   // seek: to the nearest key frame, as a scrub goes
	Speed   float64   `json:"speed,omitempty"`   // seek: 0.5 or 0.25, or 0 for 1
	Paths   Paths     `json:"paths,omitzero"`    // move
	Node    string    `json:"node,omitempty"`    // faults
	Kbps    plan.Kbps `json:"kbps"`              // rate
	Silent  bool      `json:"silent,omitempty"`  // move, rate
	Disk    string    `json:"disk,omitempty"`    // kill
	From    string    `json:"from,omitempty"`    // cut
	Percent float64   `json:"percent,omitempty"` // starve, busy
	// NewAddress says that a move ends the phone's connections, with no word to either end.
	NewAddress bool `json:"new_address,omitempty"`
	// ForS is how long a fault lasts. Zero means to the end.
	ForS float64 `json:"for_s,omitempty"`
}

// IsFault tells whether the event happens to a node, not to a viewer.
func (e Event) IsFault() bool { return e.Do != Watch && e.Do != Seek && e.Do != Leave && e.Do != Move }

// EndS is when a fault is undone, which is +Inf if it lasts to the end.
func (e Event) EndS() float64 {
	if e.ForS == 0 {
		return math.Inf(1)
	}
	return e.AtS + e.ForS
}

// InForce tells whether a fault has begun and not yet ended at t.
func (e Event) InForce(t float64) bool { return e.AtS <= t && t < e.EndS() }

// Duration converts a scenario's seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// ControllerName is the name of the i-th controller.
func ControllerName(i int) string { return "c" + strconv.Itoa(i) }

// OriginName is the name of the i-th origin.
func OriginName(i int) string { return "o" + strconv.Itoa(i) }

// ShortReplay is published in a drill that has hostile phones, for them alone. It ends after its first part, so the other
// nine have no bytes.
const ShortReplay = "short-replay"

// IsHostile tells whether a viewer is among the given percentage that a drill replaces with hostile phones. They are
// spread evenly over the seats.
func IsHostile(viewer int, percent float64) bool {
	return int(float64(viewer+1)*percent/100) > int(float64(viewer)*percent/100)
}
