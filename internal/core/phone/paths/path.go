package paths

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// probeIndex is the part that a path which was wrong must bring: a small one that is soon filmed.
const probeIndex = 1

// peakTime outlasts the dip in a path's estimate that a run of losses makes.
const peakTime = 2 * plan.Slot

// Grace is for the link's tick, and the scheduling at both ends.
const Grace = 20 * time.Millisecond

// Reach says that the phone reaches a link. A SignalKbps of zero means that it cannot read the signal.
type Reach struct {
	Link       plan.LinkID
	SignalKbps plan.Kbps
	// Shared says that the link is reached at Config.Edges. They tell which link it is, so Link need only differ from the other paths'.
	Shared bool
}

// Grade says how fit a path is. The lowest is the best.
type Grade int

const (
	Good    Grade = iota
	Benched       // it was late, or its link is jammed, has no plan or asks to be left: it gets what others have no room for
	Down          // it is silent, wrong, not connected, a twin or on trial, or its link lacks the take or is cut off from it
)

// Path is the way to one link.
type Path struct {
	Reach
	leg
	steering
	Slot  int // its place in arrays that are by path
	Grade Grade
	// Rests says that it is down only because its link has no place for the viewer, and so still counts for the plan.
	Rests bool
	// idles says that it is down only because its link lacks the take.
	idles        bool
	benchedUntil time.Duration
	// probe is set once the path has sent bytes that no origin signed. Nothing from it is then played until it has brought
	// one part of the lowest rung intact. It is asked for that at probeAt, which is never once it has been.
	probe   *media.Joiner
	probeAt time.Duration
	// CheckAt is the earliest that a statement from it is checked, so that no link can keep the phone busy with signatures.
	CheckAt time.Duration
	// OfferAt is the earliest that it is next sent the phone's latest statement.
	OfferAt time.Duration
	// Answers is how many of its attestations have been checked since the last challenge.
	Answers int
	// lately is the bytes of video that it has brought, halved for each segment that has played since.
	lately int
	trial
}

// connection is what a link has said over the present one, and so ends with it.
type connection struct {
	ladder         plan.Ladder
	Status         proto.Status
	stops          bool // it has been silent for longer than its link ever is, and has come back
	statusAt       time.Duration
	Seen           int           // the Number of the last piece
	PieceAt        time.Duration // and when that came
	Heard          time.Duration // when anything last came, or the greeting left
	hadAt          time.Duration // since when, at most, the link has lacked the viewing's take
	blankSince     time.Duration // since when, unless it is 0, the link has heard the tap, named no take for it, and sent no new Cameras
	camerasAt      time.Duration // when Cameras came
	MissedAt       time.Duration // since when, unless it is 0, its edge has been both late with a part and silent
	repairedAt     time.Duration // when TCP would by then have repaired a lost packet
	neededAt       time.Duration // the earliest deadline, unless it is 0, of the parts that it has owed since it was heard
	leastRoundTrip time.Duration
	// high is what the link said at highAt that the path carries. It follows a fall of over an eighth only after peakTime.
	// It then falls to next, the highest since, or a small fall would let a deep dip count at once.
	high, next     plan.Kbps
	highAt, nextAt time.Duration
	// Outdated says that the link's subscription is no longer what the phone wants.
	Outdated bool
	// Statements are copies of the last that it has sent, until they are read.
	Statements [][]byte
	// Latest is likewise its Latest, of which only the first on a connection, and after a tap, counts.
	Latest  []byte
	greeted bool
	// Cameras is its last list, and challenge the last that it was sent, or nil.
	Cameras   *proto.Cameras
	Challenge *proto.Challenge
	// edgesAsked counts the path's scouts since this edge was found to be cut off.
	edgesAsked int
}

// hear notes what a message says of the path, and is false if the link has not yet welcomed the phone.
func (a *Path) hear(now time.Duration, message proto.Message, viewing int) bool {
	if m, ok := message.(*proto.Welcome); ok {
		a.welcome(now, &a.leg, m)
	}
	if a.stage != connected {
		return false
	}
	a.stops = a.stops || a.Status.Feed.Take != 0 && now > a.writesBy()+proto.RepairTime/2
	if a.Heard, a.MissedAt, a.neededAt = now, 0, 0; !a.Status.Lacks {
		a.hadAt = now
	}
	switch m := message.(type) {
	case *proto.Piece:
		if a.Seen, a.PieceAt, a.lately = m.Number, now, a.lately+len(m.Video); a.OnTrial() {
			a.time(now, len(m.Video))
		}
	case *proto.Cameras:
		a.Cameras, a.camerasAt, a.blankSince = m, now, 0
	case *proto.Latest:
		if !a.greeted {
			a.Latest, a.greeted = slices.Clone(m.Statement), true
		}
	case *proto.Status:
		if a.hearStatus(now, m); a.timed > 0 && (now < a.began+peakTime || m.PathKbps == plan.Guess) { // it may be from before its link heard of the trial
			a.Status.PathKbps = 0
		}
		a.hearPlacement(&a.leg)
		a.notePeak(now)
		if m.Viewing != viewing {
			a.forgetViewing()
		} else {
			a.keepStatements(m)
		}
		if m.Feed.Take != 0 || m.Resting {
			a.blankSince = 0
		} else if m.Viewing == viewing {
			a.blankSince = cmp.Or(a.blankSince, now)
		}
		if a.Status.Lacks { // which is why it was late
			a.benchedUntil = 0
		}
		a.Outdated = a.Outdated || m.Resting || a.OnTrial()
	}
	return true
}

func (a *Path) notePeak(now time.Duration) {
	if a.Kbps() >= a.next*7/8 || now > a.nextAt+peakTime {
		a.next, a.nextAt = a.Kbps(), now
	}
	if a.next >= a.high*7/8 || now > a.highAt+peakTime {
		a.high, a.highAt, a.next = a.next, a.nextAt, 0
	}
}

func (l *leg) hearStatus(now time.Duration, m *proto.Status) {
	roundTrip := min(cmp.Or(m.RoundTrip, l.Status.RoundTrip).Abs(), proto.HangUpAfter)
	granted := m.Granted
	if was := l.Status.Placement; granted.Plan.Epoch == 0 && was != nil && was.Moving { // the next sender is about to renew it
		granted = l.Status.Granted
	}
	granted.Born = min(granted.Born, now)
	l.Status, l.leastRoundTrip = *m, min(cmp.Or(l.leastRoundTrip, roundTrip), roundTrip)
	l.roundTrip = l.leastRoundTrip
	l.Status.RoundTrip, l.Status.Granted, l.Status.Feed.EndAt = min(roundTrip, proto.MostQuiet), granted, min(m.Feed.EndAt, now)
	if l.statusAt = now; m.Placement != nil {
		l.Status.Placement = new(*m.Placement)
		l.Status.Placement.Born = min(m.Placement.Born, now)
	}
}

func (l *connection) keepStatements(m *proto.Status) {
	if len(m.Statements) > 0 {
		l.Statements = make([][]byte, len(m.Statements))
	}
	for i, signed := range m.Statements {
		l.Statements[i] = slices.Clone(signed)
	}
}

// forgetViewing drops what the link has said of a viewing that is over.
func (a *Path) forgetViewing() {
	a.Status.Lacks, a.Status.Feed, a.Statements = false, proto.Feed{}, nil
}

// TakeProbe is false if the path is still wrong.
func (a *Path) TakeProbe(h *media.Header, signed []byte, piece media.Piece, checker media.Checker) bool {
	if a.probeAt != clock.Never || h.Ref.Track() > 0 || h.Index != probeIndex {
		return true
	}
	if !a.probe.Vouched(signed, checker) {
		return false
	}
	a.probe.Put(h, piece)
	if a.probe.Have == media.AllSlices {
		if a.probe.Check(checker) != nil {
			return false
		}
		a.probe = nil
	}
	return true
}

// Kbps is the payload that the path carries while its link is sending on it.
func (a *Path) Kbps() plan.Kbps {
	return max(1, plan.Path{SignalKbps: a.Signal(), MeasuredKbps: a.Status.PathKbps}.Ceiling())
}

// Owes says that the path owes a part that plays at some time. Its link can answer no sooner than it was asked.
func (a *Path) Owes(c *clock.Clock, asked, plays time.Duration) {
	plays = max(plays, asked+a.Status.Silence(a.Crosses).Within)
	if a.neededAt = min(cmp.Or(a.neededAt, plays), plays); a.Grade != Down {
		c.Reached(max(c.Now+time.Millisecond, a.silentAt()))
	}
}

// writesBy is when its link must next write.
func (a *Path) writesBy() time.Duration {
	return a.Status.Silence(a.Crosses).Until(a.Heard, cmp.Or(a.neededAt, clock.Never))
}

// Excused is how much of its silence so far says nothing of it, since nothing was needed of it.
func (a *Path) Excused(now time.Duration) time.Duration {
	return min(now, a.writesBy()-proto.MostQuiet) - a.Heard
}

// silentAt is when the path is taken for down, and hangUpAt when it is dialled again, unless something comes.
func (a *Path) silentAt() time.Duration {
	by := a.writesBy()
	if by == a.Heard+proto.RestingQuiet { // a link begins that write only when the time is up
		by += proto.MostQuiet
	}
	return by + proto.SilentAfter - proto.MostQuiet + 2*a.Status.RoundTrip
}

// QuietUntil is the latest that an edge which keeps up is heard again, while a part is needed of it.
func (a *Path) QuietUntil() time.Duration {
	return max(a.Heard+proto.MostQuiet, min(a.neededAt-proto.NeededWithin, a.writesBy())) + a.Status.RoundTrip
}

func (a *Path) hangUpAt() time.Duration {
	if a.Status.Overloaded {
		return a.Heard + proto.OverloadedHangUp
	}
	if s := a.standby; s != nil && s.failed && s.stage == connecting { // no edge answers, so the two take turns to look for the network (redial.go)
		return max(a.silentAt(), s.dialAt+connectWithin/2)
	}
	return a.writesBy() + proto.HangUpAfter - proto.MostQuiet
}

// Subscribes tells whether the link is to be sent a subscription now.
func (a *Path) Subscribes() bool { return a.stage == connected && a.Outdated && !a.Status.Resting }

// Serves tells whether the link will send a part. Without a plan it begins no segment above the lowest rung.
func (a *Path) Serves(rung plan.Rung, index int) bool {
	return !a.Status.Resting && (a.Status.Planned || rung == 0 || index > 0)
}

// Blame puts a path that has sent wrong bytes on probation.
func (a *Path) Blame(now time.Duration) {
	a.probe, a.probeAt, a.Outdated = &media.Joiner{}, now+proto.MostQuiet, true
}

// Try alters a wish if the path is to bring its probe, which is a part of the first segment, or to show its rate on trial.
func (a *Path) Try(now time.Duration, w *proto.Wish, c media.Cadence, first bool) {
	if first && a.probe != nil && a.probeAt == clock.Never {
		*a.probe, w.Rung, w.Slices[probeIndex] = media.Joiner{}, 0, media.AllSlices
	}
	if a.OnTrial() {
		a.askTrial(now, w, c, first)
	}
}

// OnProbation tells whether nothing from the path is to be played.
func (a *Path) OnProbation() bool { return a.probe != nil }

// IsConnected tells whether its edge has welcomed the phone.
func (a *Path) IsConnected() bool { return a.stage == connected }
