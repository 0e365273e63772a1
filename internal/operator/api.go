// Package operator is the operator's API, as docs/api.md describes it: its messages, a client, and their rendering for
// a terminal. The console's page reads the same messages.
package operator

import (
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/ingest"
)

// ServerName is the name that a client with a certificate asks for in its TLS handshake. Under any other name a
// console shows its public certificate and wants the password, so that no browser is asked for a certificate.
const ServerName = "mutual.kestrel.invalid"

// NotKnown is the state of a controller that has yet to be asked, and of a camera that may be on the air out of reach.
const NotKnown = "not known yet"

// Status is how the night is going.
type Status struct {
	Venue  string      `json:"venue"`
	Ladder plan.Ladder `json:"ladder_kbps"`
	// Via is the controller that was asked. Leader is empty if it knows of none that is making plans.
	Via    string `json:"via"`
	Leader string `json:"leader"`
	// LeaderUnknown says that there may be one all the same.
	LeaderUnknown bool `json:"leader_unknown,omitempty"`
	// HallUnknown, unless empty, is why Via cannot vouch for Viewers, Edges and Links.
	HallUnknown string `json:"hall_unknown,omitempty"`
	// DrainsUnknown, unless empty, is why the drains could not be confirmed.
	DrainsUnknown string `json:"drains_unknown,omitempty"`
	// Unconfirmed, unless empty, says that drains and revocations can be changed and act, but that too few witnesses have them yet.
	Unconfirmed string `json:"unconfirmed,omitempty"`
	// Verdict is what Judge makes of the rest.
	Verdict     Verdict   `json:"verdict"`
	Slot        Slot      `json:"slot"`
	Viewers     Viewers   `json:"viewers"`
	Edges       []Edge    `json:"edges"`
	Links       []Link    `json:"links"`
	Controllers []Replica `json:"controllers"`
	Origins     []Origin  `json:"origins"`
	Witnesses   []Witness `json:"witnesses,omitempty"`
	Feeds       []Feed    `json:"feeds"`
	// Cameras is nil if no origin answers.
	Cameras []Camera `json:"cameras"`
	// Certificates names those that are outside their dates: Via's own, and those of peers that it has lately refused.
	Certificates []string `json:"certificates,omitempty"`
}

// Slot is the newest plan, and what it took to make.
type Slot struct {
	Epoch    plan.Epoch `json:"epoch"`
	Number   uint64     `json:"number"`
	SolveMs  float64    `json:"solve_ms"`
	CommitMs float64    `json:"commit_ms"`
	TotalMs  float64    `json:"total_ms"`
	// Unconfirmed says that plans are made and sent, but that too few witnesses have their names.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// Viewers counts those who are watching, as of their last reports.
type Viewers struct {
	Total  int   `json:"total"`
	ByRung []int `json:"by_rung"`
	// These fell silent while watching, and have neither returned nor said goodbye. No other figure counts them.
	// A fault shows for those who are CutOff. Of the Unheard nothing is known.
	CutOff  int `json:"cut_off"`
	Unheard int `json:"unheard"`
	// The plan has no room for these, even at the lowest rung. NoCapacity are without video. Ungranted play that rung all the
	// same, on what a link can spare, and are in ByRung.
	NoCapacity int `json:"no_capacity"`
	Ungranted  int `json:"ungranted"`
	// Unlocated are on the Wi-Fi, but the locator has not said on which radio.
	Unlocated int `json:"unlocated,omitempty"`
	// Waited were without video for a part of the last slot, mostly after a tap. Stalled had been playing, and were
	// without it for the whole slot.
	Waited  int `json:"waited"`
	Stalled int `json:"stalled"`
	// Stalling have stalled for a slot in all within the last audience.StallsWithin, however briefly each time.
	Stalling int `json:"stalling"`
	// WithoutVideo has the IDs of the first few that are Stalled or have NoCapacity.
	WithoutVideo []string `json:"without_video,omitempty"`
	// WaitMs is the sum of their waits.
	WaitMs int `json:"wait_ms"`
	// BehindMs is how far behind the camera those on live feeds play: the mean of the links' medians, by their phones.
	// FurthestMs is the highest of the links' 95th percentiles. Both are 0 if nobody watches a live feed.
	BehindMs   int `json:"behind_ms"`
	FurthestMs int `json:"furthest_ms"`
}

// Replica is one controller.
type Replica struct {
	Name    string `json:"name"`
	Console string `json:"console"`
	Healthy bool   `json:"healthy"`
	State   string `json:"state"`
	// Loss says why plans and drains may have been lost within the last hour.
	Loss string `json:"loss,omitempty"`
}

// Origin is one origin.
type Origin struct {
	Name    string `json:"name"`
	Healthy bool   `json:"healthy"`
	State   string `json:"state"`
	// SoleCopies counts the replays that no other origin that answers has saved.
	SoleCopies int `json:"sole_copies,omitempty"`
	// Unready is why an origin that answers is not Healthy: it cannot save, or could not yet do without the others.
	Unready string `json:"unready,omitempty"`
	// Saving says that it is Unready only while it saves a new replay, which is no fault.
	Saving bool `json:"saving,omitempty"`
}

// Answers tells whether the origin runs and can be reached, ready or not.
func (o Origin) Answers() bool { return o.Healthy || o.Unready != "" }

// IsSilent is the opposite.
func (o Origin) IsSilent() bool { return !o.Answers() }

// Witness is a node that keeps drains, revocations and the name of the newest plan.
type Witness struct {
	Name string `json:"name"`
	// Fault is why it does not answer or cannot write, and is empty while it is well.
	Fault string `json:"fault,omitempty"`
	// MissedBy names the controllers whose last call to it failed.
	MissedBy []string `json:"missed_by,omitempty"`
	// Twin names another witness on the same machine, which has two host names.
	Twin string `json:"twin,omitempty"`
}

// Camera is one that the venue file names, or an origin holds.
type Camera struct {
	Name  string `json:"name"`
	Title string `json:"title"`
	OnAir bool   `json:"on_air"`
	State string `json:"state"`
	// BlackedOut says that fans cannot get its newest video.
	BlackedOut bool `json:"blacked_out,omitempty"`
	// SlowPercent is the speed of one that is falling behind real time, and otherwise 0.
	SlowPercent int `json:"slow_percent,omitempty"`
	// MissingMs is the footage in the window that no origin has, and that its encoder may yet send.
	MissingMs int64 `json:"missing_ms,omitempty"`
	// LostMs is the footage of its encoder's run that never came. LostLately says that it has risen in the last few minutes.
	LostMs     int64 `json:"lost_ms,omitempty"`
	LostLately bool  `json:"lost_lately,omitempty"`
	// CaptureTimes is as in an ingest.Status.
	CaptureTimes string `json:"capture_times,omitempty"`
	// Signal is what one that is on the air sends, if its encoder tells.
	Signal *ingest.Signal `json:"signal,omitempty"`
	// Standby is nil unless the venue file gives it a second encoder. It then says whether that is ready to take over.
	Standby *bool `json:"standby,omitempty"`
}

// Feed is a camera or a replay.
type Feed struct {
	Name  string `json:"name"`
	Title string `json:"title"`
	Live  bool   `json:"live"`
}

// Viewer explains one viewer's rung.
type Viewer struct {
	ID plan.ViewerID `json:"id,string"`
	// Kbps is the granted rung's bitrate. With no grant it is the lowest while the viewer plays, and 0 while it waits for capacity.
	Kbps     plan.Kbps `json:"kbps"`
	Rung     plan.Rung `json:"rung"`
	BufferMs int       `json:"buffer_ms"`
	// Why says what keeps it from the next rung.
	Why   string `json:"why"`
	Paths []Path `json:"paths"`
}

// Path is a viewer's way to one link. A rate of 0 is not known.
type Path struct {
	Link         string    `json:"link"`
	State        string    `json:"state"`
	SignalKbps   plan.Kbps `json:"signal_kbps"`
	MeasuredKbps plan.Kbps `json:"measured_kbps"`
	ShareKbps    plan.Kbps `json:"share_kbps"`
	// Limits says that this path is one of those that hold the viewer back.
	Limits bool `json:"limits"`
}

// Drain asks that a link be drained, or be used again.
type Drain struct {
	Drain bool `json:"drain"`
	// Version is the one that was last read. The change is refused if another has been stored since.
	Version *int64 `json:"version,omitempty"`
	// Unconfirmed is as in Status. Only an answer has it.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// Unconfirmed is the answer to a change that is stored and acts, but that too few witnesses have yet. The leader goes on offering it.
type Unconfirmed struct {
	Why string `json:"unconfirmed"`
	// Alone says that the controller has no majority, so that only its own copy has the revocation.
	Alone bool `json:"alone,omitempty"`
}

func (u *Unconfirmed) Error() string { return u.Why }

// Problem is the body of every answer that is not a success.
type Problem struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
}

func (p *Problem) Error() string { return p.Message }
