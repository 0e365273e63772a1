package plan

// Phase is what a viewer is doing.
type Phase uint8

const (
	// Idle viewers want nothing. A viewer says so once, which takes it out of the plan.
	Idle Phase = iota
	// Starting viewers have tapped and were not playing just before. Under overload they are the ones to wait.
	Starting
	// Playing viewers are watching, or were until a moment ago: they have changed feed, or their replay has ended.
	Playing
)

// BatchLead is how long before the leader's beat the edges send their batches.
const BatchLead = Slot / 10

// ReportLife is how long a report stands. It lets a phone whose link has died turn to another without losing its place in the plan.
const ReportLife = 6 * Slot

// Report is what a viewer tells the controller every slot.
type Report struct {
	Viewer ViewerID
	Phase  Phase
	// Arriving says that it has only just named one of its links, and may not have found that link's sender yet. The controller fills it in.
	Arriving bool
	MaxRung  Rung // the most that its screen wants
	Speed    Speed
	// Held is the rung of the grant in hand, and 0 if there is none or it has expired.
	Held     Rung
	BufferMs int
	// WaitedMs is the time since the last report in which the fan wanted video and nothing played.
	WaitedMs int
	Paths    []Path
	// Seal is zero if the ticket has no secret. A link that changes anything that the phone said, but for WaitedMs, breaks it.
	Seal Seal
}

// LowBufferMs is the buffer under which a viewer keeps its rung but does not climb. It is two parts, which is all that a venue near the
// camera has. A plan depends on nothing else of a buffer.
const LowBufferMs = 400

// Seal shows a controller that a report is the phone's own, and which of two is the newer.
type Seal struct {
	DateMs int64 // Unix time, by the phone's clock
	MAC    [8]byte
}

// PathState is whether a path can be used.
type PathState uint8

const (
	// Up paths answer.
	Up PathState = iota
	// Down paths are not connected, or have fallen silent.
	Down
	// Corrupt paths have lately served a piece that failed its check.
	Corrupt
	// Elsewhere paths answer, but from an edge that the plan has not made their link's sender.
	Elsewhere
)

// Path is what is known of a viewer's way to one link.
type Path struct {
	Link  LinkID
	State PathState
	// SignalKbps is the rate on the wire that the radio's signal allows. Zero means that the phone cannot read it.
	SignalKbps Kbps
	// MeasuredKbps is the payload that the path was measured to carry. Zero means not measured. It is the word of the
	// path's own link, and not of the phone: the controller fills it in.
	MeasuredKbps Kbps
	// SoloKbps is likewise its solo rate, as payload, if the link is a radio.
	SoloKbps Kbps
}

// Poor tells whether the path was measured to carry under a quarter of its first guess.
func (p Path) Poor() bool { return 4*p.Ceiling() < (Path{SignalKbps: p.SignalKbps}).Ceiling() }

// Unlimited is more than any path or rung is taken to carry.
const Unlimited Kbps = 1_000_000

// Guess is what phone, link and plan all take a path with no signal to carry, until it has been measured.
const Guess Kbps = 20_000

// Ceiling is the most payload that a plan may put on the path. The signal is only a first guess.
func (p Path) Ceiling() Kbps {
	switch {
	case p.State != Up:
		return 0
	case p.MeasuredKbps > 0:
		return min(Unlimited, p.MeasuredKbps)
	case p.SignalKbps > 0:
		return min(Unlimited, p.SignalKbps.Payload())
	}
	return Guess
}

// Status is what an edge says of one link every slot.
type Status struct {
	Link LinkID
	// BookableKbps is the most that a plan may grant on the link, with the link's own slack already taken off.
	BookableKbps Kbps
	// LowestOnly says that it has the processor time or the supply for no more than the lowest rung.
	LowestOnly bool
	// DeclaredKbps is its byte budget, GrantedKbps the sum of the grants in force, SentKbps its last slot's payload.
	DeclaredKbps, GrantedKbps, SentKbps Kbps
	// WireKbps is what its wire is believed to carry, headers included.
	WireKbps Kbps
	// Accepted is the newest plan that it has accepted since it started.
	Accepted ID
	Phones   int
	// Draining says that viewers should use other links. What it still offers is for the lowest rung of those who cannot.
	Draining bool
	// Unsupplied says that it hears no origin, or gets even the lowest rung too slowly.
	Unsupplied bool
	// Pressed says that it sends its neediest viewers their parts with little time to spare.
	Pressed bool
	// Guest says that the edge which speaks is not, as far as it knows, the one to send on the link.
	Guest bool
	// NeedKbps is what a shared link needs for the lowest rung, with some to spare.
	NeedKbps Kbps
	// LowestKbps is the lowest rung for each phone that this edge serves on a shared link, with nothing to spare.
	LowestKbps Kbps
	Behind     Behind
	Radio      Radio
	// Demand is nil unless the link is OnWiFi, and the edge deals grants there. It is shared, and must not be changed.
	Demand *Demand
	// Movable says that the link can change hands. The controller fills it in.
	Movable bool
	// Unlocated says that the link is no bottleneck, but stands for some of the phones on the Wi-Fi whose radio is not known.
	Unlocated bool
}

// OnWiFi tells whether the link's viewers are planned by airtime.
func (s Status) OnWiFi() bool { return s.Radio.Declared > 0 || s.Unlocated }

// EdgeStatus is what an edge says of itself every slot.
type EdgeStatus struct {
	// Accepted is a plan that all its links have taken in, so that none holds a grant of an older one, or ever will.
	Accepted ID
	// Leaving says that it is stopping, or has yet to catch up with an origin.
	Leaving bool
	// Overloaded says that the process is short of processor time, and Deaf that it hears no origin.
	Overloaded, Deaf bool
	// BusyPercent is of its busiest worker's time. It is 100 while one is giving way.
	BusyPercent int
	// Slow says that video reaches it slower than it plays, or did when it last had links.
	Slow bool
	// Lagging says that it is slow or has no fresh news of any camera, or has not kept up since. That is its own fault only if other edges are not.
	Lagging bool
}

// Behind is how far behind the camera some phones play: the time from a picture's reaching an origin to its being on screen.
type Behind struct {
	Phones          int // that are watching a live feed
	MedianMs, P95Ms int
}
