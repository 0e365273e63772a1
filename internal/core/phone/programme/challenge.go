package programme

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/clock"
	"github.com/kestrel-fabric/kestrel/internal/core/phone/paths"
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
	return (a.Named || ts.Name.Take != 0) && behind < offAirSeqs
}

func (ts *takes) confirmed(now time.Duration, take media.Take) bool {
	a, heard := ts.attested[take]
	return heard && ts.confirms(now, a, ts.Stated[take])
}

// backs tells whether a link has a take under its short name, and had not got far beyond a statement when it said so. One that has
// answered the tap has brought its own statement.
func backs(a *paths.Path, s *media.Statement) bool {
	lists := func(c proto.Camera) bool { return c.ID == s.ID && c.Front-s.Front < offAirSeqs }
	return a.Status.Feed.Take == s.Take || a.Cameras != nil && slices.ContainsFunc(a.Cameras.Takes, lists)
}

// disputed tells whether some link does not back a camera's statement, and no origin has confirmed it. A link that has sent no list,
// as when it is away, disputes all but what is playing already.
func (ts *takes) disputed(now time.Duration, s *media.Statement, ps *paths.Set) bool {
	omits := func(a *paths.Path) bool { return !backs(a, s) && (a.Cameras != nil || s.Take != ts.playing) }
	return s != nil && s.Kind == media.Live && s.Removal == media.Kept && ts.Name.Take == 0 && slices.ContainsFunc(ps.All, omits) && !ts.confirmed(now, s.Take)
}

// withholds tells whether a dispute keeps the viewing's take off the screen. One that is playing has media.OffAir to be confirmed, so
// that no link can interrupt it, and so that a take which has been replaced is played out.
func (p *Programme) withholds(c *clock.Clock, w Viewing) bool {
	if w.Chosen || !p.disputed(c.Now, p.Stated[w.Take], p.paths) {
		p.TrustedUntil = c.Now + media.OffAir
		if w.Played {
			p.playing = w.Take
		}
		return false
	}
	p.playing = 0
	return !w.Played || c.Reached(p.TrustedUntil)
}

// Renew makes a new challenge, but only after a further statement of a take that is in question, or once a segment for an expiry.
func (p *Programme) Renew(c *clock.Clock, w Viewing) {
	due := slices.ContainsFunc(p.unasked, func(s *media.Statement) bool { return p.inQuestion(c.Now, w, s) })
	due = due || w.Active && p.mayHaveExpired(w.Take) && (p.challenge == nil || c.Reached(p.challenge.Stamp+plan.SegmentTime))
	if !due || !c.Reached(p.challengeAt) {
		return
	}
	p.unasked, p.challengeAt, p.challenge = nil, c.Now+plan.Slot, &proto.Challenge{Stamp: c.Now, Nonce: p.nonce(c.Now)}
	for _, a := range p.paths.All {
		a.Answers = 0
	}
}

// Ask is the challenge for a link, or nil. Each connection gets it once, however late it opens, while a take is in question.
func (p *Programme) Ask(now time.Duration, w Viewing, to *paths.Path) *proto.Challenge {
	if p.challenge == nil || !to.IsConnected() || to.Challenge == p.challenge {
		return nil
	}
	open := p.mayHaveExpired(w.Take)
	for _, s := range p.Stated {
		open = open || p.inQuestion(now, w, s)
	}
	if !open {
		return nil
	}
	to.Challenge = p.challenge
	return p.challenge
}

// HearAttestation checks an attestation only if it confirms a take anew, or the viewing's expiry. It does not matter whether that is in question just now: a thief could
// arrange that it is not, with an older answer or by dropping its dispute for a moment.
func (p *Programme) HearAttestation(now time.Duration, w Viewing, from *paths.Path, m *proto.Attestation) {
	stamp := m.Challenge.Stamp
	if p.challenge == nil || from.Answers == mostAnswers || stamp > now {
		return
	}
	var news []attested
	for _, s := range p.Stated {
		filming, listed := media.FindFilming(m.List, s.ID)
		anew := !p.confirmed(now, s.Take) || stamp > p.attested[s.Take].at
		if a := (attested{filming, stamp}); listed && anew && p.confirms(now, a, s) {
			news = append(news, a)
		}
	}
	_, listed := media.FindFilming(m.List, media.ExpiredLine(media.ID{Feed: p.Name.Feed, Take: w.Take}).ID)
	expired := listed && now < stamp+media.OffAir && p.mayHaveExpired(w.Take)
	if news == nil && !expired {
		return
	}
	from.Answers++
	if media.Attested(p.checker, media.RootOf(p.nonce(stamp), m.Siblings...), m.List, m.Signed) {
		for _, a := range news {
			p.attested[a.Take] = a
		}
		if expired {
			p.expire(w.Take)
		}
	}
}

// inQuestion tells whether an origin's word on a take could change what the viewing does.
func (p *Programme) inQuestion(now time.Duration, w Viewing, s *media.Statement) bool {
	return p.disputed(now, s, p.paths) || s.Take == w.Take && p.seemsOld(now, w)
}

func (p *Programme) nonce(stamp time.Duration) []byte {
	return media.Nonce(fmt.Appendf(nil, "%d %s", stamp.Milliseconds(), p.entropy))
}
