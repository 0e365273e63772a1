package phone

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Statements alone cannot show that a take is the camera's now. A thief's may be from a moment ago, or from before the origins lost their
// time. So each link lists its cameras' takes, and a take is disputed unless every link in reach has listed it. It then counts only if
// an origin attests it with a nonce of the phone's (media.Attest). So does one that seems old (latest.go).
//
// An honest link has live video only while it hears an origin, and so can get that answer. A thief can cause the question, which costs
// a tap one more round trip. Where the links agree and the statement is fresh, nothing is asked.
//
// An expiry too may be from before such a loss, of a replay that is held again. So the viewing plays on, and asks until an origin attests it.

const (
	// mostAnswers is how many signatures one path may have checked for each challenge: one for each origin.
	mostAnswers = 2
	offAirSeqs  = int(media.OffAir / plan.SegmentTime)
)

// attested is an origin's word on a take, from after the phone's clock read at.
type attested struct {
	media.Filming
	at time.Duration
}

// confirms tells whether an origin's word shows a statement to be of the take that was tapped, and from the last media.OffAir. That goes
// on holding for as long as the statements keep pace.
func (ts *takes) confirms(now time.Duration, a attested, s *media.Statement) bool {
	behind := a.Seq + int((now-a.at)/plan.SegmentTime) - s.Front
	return (a.Named || ts.name.Take != 0) && behind < offAirSeqs
}

func (ts *takes) confirmed(now time.Duration, take media.Take) bool {
	a, heard := ts.attested[take]
	return heard && ts.confirms(now, a, ts.stated[take])
}

// backs tells whether a link has a take under its short name, and had not got far beyond a statement when it said so. One that has
// answered the tap has brought its own statement.
func (a *path) backs(s *media.Statement) bool {
	lists := func(c proto.Camera) bool { return c.ID == s.ID && c.Front-s.Front < offAirSeqs }
	return a.status.Feed.Take == s.Take || a.cameras != nil && slices.ContainsFunc(a.cameras.Takes, lists)
}

// disputed tells whether some link does not back a camera's statement, and no origin has confirmed it. A link that has sent no list,
// as when it is away, disputes all but what is playing already.
func (ts *takes) disputed(now time.Duration, s *media.Statement, ps *paths) bool {
	omits := func(a *path) bool { return !a.backs(s) && (a.cameras != nil || s.Take != ts.playing) }
	return s != nil && s.Kind == media.Live && s.Removal == media.Kept && ts.name.Take == 0 && slices.ContainsFunc(ps.all, omits) && !ts.confirmed(now, s.Take)
}

// withholds tells whether a dispute keeps the viewing's take off the screen. One that is playing has media.OffAir to be confirmed, so
// that no link can interrupt it, and so that a take which has been replaced is played out.
func (v *viewing) withholds(c *clock, ps *paths) bool {
	if v.rewound || v.cued || !v.takes.disputed(c.now, v.takes.stated[v.feed.Take], ps) {
		v.trustedUntil = c.now + media.OffAir
		if v.played > 0 {
			v.takes.playing = v.feed.Take
		}
		return false
	}
	v.takes.playing = 0
	return v.played == 0 || c.reached(v.trustedUntil)
}

// challenger asks the origins, and takes in their answers. It keeps no nonce, since each follows from its stamp.
type challenger struct {
	entropy string
	checker media.Checker
	paths   *paths
	latest  *latest
}

// renew makes a new challenge, but only after a further statement of a take that is in question, or once a segment for an expiry.
func (ch *challenger) renew(c *clock, v *viewing) {
	due := slices.ContainsFunc(v.takes.unasked, func(s *media.Statement) bool { return ch.inQuestion(c.now, v, s) })
	due = due || v.active() && v.takes.mayHaveExpired(v.feed.Take) && (v.challenge == nil || c.reached(v.challenge.Stamp+plan.SegmentTime))
	if !due || !c.reached(v.challengeAt) {
		return
	}
	v.takes.unasked, v.challengeAt, v.challenge = nil, c.now+plan.Slot, &proto.Challenge{Stamp: c.now, Nonce: ch.nonce(c.now)}
	for _, a := range ch.paths.all {
		a.answers = 0
	}
}

// ask is the challenge for a link, or nil. Each connection gets it once, however late it opens, while a take is in question.
func (ch *challenger) ask(now time.Duration, v *viewing, to *path) *proto.Challenge {
	if v.challenge == nil || to.stage != connected || to.challenge == v.challenge {
		return nil
	}
	open := v.takes.mayHaveExpired(v.feed.Take)
	for _, s := range v.takes.stated {
		open = open || ch.inQuestion(now, v, s)
	}
	if !open {
		return nil
	}
	to.challenge = v.challenge
	return v.challenge
}

// hear checks an attestation only if it confirms a take anew, or the viewing's expiry. It does not matter whether that is in question just now: a thief could
// arrange that it is not, with an older answer or by dropping its dispute for a moment.
func (ch *challenger) hear(now time.Duration, v *viewing, from *path, m *proto.Attestation) {
	stamp := m.Challenge.Stamp
	if v.challenge == nil || from.answers == mostAnswers || stamp > now {
		return
	}
	var news []attested
	for _, s := range v.takes.stated {
		filming, listed := media.FindFilming(m.List, s.ID)
		anew := !v.takes.confirmed(now, s.Take) || stamp > v.takes.attested[s.Take].at
		if a := (attested{filming, stamp}); listed && anew && v.takes.confirms(now, a, s) {
			news = append(news, a)
		}
	}
	_, listed := media.FindFilming(m.List, media.ExpiredLine(media.ID{Feed: v.takes.name.Feed, Take: v.feed.Take}).ID)
	expired := listed && now < stamp+media.OffAir && v.takes.mayHaveExpired(v.feed.Take)
	if news == nil && !expired {
		return
	}
	from.answers++
	if media.Attested(ch.checker, media.RootOf(ch.nonce(stamp), m.Siblings...), m.List, m.Signed) {
		for _, a := range news {
			v.takes.attested[a.Take] = a
		}
		if expired {
			v.takes.expire(v.feed.Take)
		}
	}
}

// inQuestion tells whether an origin's word on a take could change what the viewing does.
func (ch *challenger) inQuestion(now time.Duration, v *viewing, s *media.Statement) bool {
	return v.takes.disputed(now, s, ch.paths) || s.Take == v.feed.Take && ch.latest.doubts(now, v)
}

func (ch *challenger) nonce(stamp time.Duration) []byte {
	return media.Nonce(fmt.Appendf(nil, "%d %s", stamp.Milliseconds(), ch.entropy))
}
