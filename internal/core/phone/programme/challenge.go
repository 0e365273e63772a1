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

// A camera's take counts only if an origin has lately listed it under a nonce of the phone's (media.Attest). The phone renews that list in the
// background, watching or not, so that a tap finds it in hand.

const (
	// mostAnswers is how many signatures one path may have checked for each challenge: one for each origin.
	mostAnswers = 2
	offAirSeqs  = int(media.OffAir / plan.SegmentTime)
	renewEvery  = plan.SegmentTime
)

// proof is the origins' list of takes, from after the phone's clock read at.
type proof struct {
	list      []byte
	at        time.Duration
	challenge *proto.Challenge // the last, or nil
}

// disputed tells whether the proof does not show a camera's statement to be of the take that was tapped, and from the last media.OffAir.
func (ts *takes) disputed(now time.Duration, s *media.Statement, _ *paths.Set) bool {
	if s == nil || s.Kind != media.Live || s.Removal != media.Kept {
		return false
	}
	f, listed := media.FindFilming(ts.proof.list, s.ID)
	return !listed || !f.Named && ts.Name.Take == 0 || f.Seq+int((now-ts.proof.at)/plan.SegmentTime)-s.Front >= offAirSeqs
}

// withholds tells whether the viewing's take is kept off the screen. One that is playing has media.OffAir to be confirmed.
func (p *Programme) withholds(c *clock.Clock, w Viewing) bool {
	if w.Chosen || !p.disputed(c.Now, p.Stated[w.Take], p.paths) {
		p.TrustedUntil = c.Now + media.OffAir
		return false
	}
	return !w.Played || c.Reached(p.TrustedUntil)
}

// Renew makes a new challenge when one is due, and sooner while the viewing waits for it.
func (p *Programme) Renew(c *clock.Clock, w Viewing) {
	every := renewEvery
	if w.Active && p.disputed(c.Now, p.Stated[w.Take], p.paths) {
		every = plan.Slot
	}
	if last := p.proof.challenge; last == nil || c.Reached(last.Stamp+every) {
		p.proof.challenge = &proto.Challenge{Stamp: c.Now, Nonce: p.nonce(c.Now)}
		c.Reached(c.Now + every)
		for _, a := range p.paths.All {
			a.Answers = 0
		}
	}
}

// Ask is the challenge for a link, or nil. Each connection gets it once.
func (p *Programme) Ask(to *paths.Path) *proto.Challenge {
	if !to.IsConnected() || to.Challenge == p.proof.challenge {
		return nil
	}
	to.Challenge = p.proof.challenge
	return to.Challenge
}

// HearAttestation checks an answer if it is newer than the proof, or differs from it.
func (p *Programme) HearAttestation(now time.Duration, w Viewing, from *paths.Path, m *proto.Attestation) {
	stamp := m.Challenge.Stamp
	if from.Answers == mostAnswers || stamp > now || stamp < p.proof.at || stamp == p.proof.at && slices.Equal(m.List, p.proof.list) {
		return
	}
	from.Answers++
	if !media.Attested(p.checker, media.RootOf(p.nonce(stamp), m.Siblings...), m.List, m.Signed) {
		return
	}
	p.proof.list, p.proof.at = slices.Clone(m.List), stamp
	_, listed := media.FindFilming(m.List, media.ExpiredLine(media.ID{Feed: p.Name.Feed, Take: w.Take}).ID)
	if listed && now < stamp+media.OffAir && p.mayHaveExpired(w.Take) {
		p.expire(w.Take)
	}
}

func (p *Programme) nonce(stamp time.Duration) []byte {
	return media.Nonce(fmt.Appendf(nil, "%d %s", stamp.Milliseconds(), p.entropy))
}
