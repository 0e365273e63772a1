package proto

import (
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

const (
	// ChallengeEvery is the least time between two challenges of one link to an origin.
	ChallengeEvery = 50 * time.Millisecond
	// MaxInquired is the most replays that one Inquiry names.
	MaxInquired  = 16
	maxCameras   = 256
	maxSiblings  = 32
	maxListBytes = 64 << 10
)

func init() {
	register[Cameras]()
	register[Challenge]()
	register[Inquiry]()
	register[Attestation]()
}

// Cameras lists the take that each camera's name stands for at a link. It follows the Welcome, and each change, even while the
// phone is not watching. Nobody signs it: all that it can do is make the phone send a Challenge, or ask other edges.
type Cameras struct {
	Takes  []Camera
	CutOff *CutOff // or nil
	// ZeroAt is when the clock of the KeyAts read zero.
	ZeroAt time.Duration
}

// CutOff has the cameras that have stopped at an edge which misses an origin, so that another edge may still get them.
type CutOff struct {
	All   bool
	Feeds []string // unless it is all
}

// Has tells whether a camera that is listed is cut off.
func (c *CutOff) Has(feed string) bool { return c != nil && (c.All || slices.Contains(c.Feeds, feed)) }

// Camera is a take, and its statement's Front when the list was sent.
type Camera struct {
	media.ID
	Front int
	// KeyAt is a time at which one of its key frames is due on the screens. By it a tap knows how many bytes it will need at once.
	KeyAt time.Duration
}

func (*Cameras) kind() byte { return 27 }
func (m *Cameras) code(c *coder) {
	list(c, &m.Takes, maxCameras, func(c *coder, camera *Camera) {
		text(c, &camera.Feed, maxNameBytes)
		take(c, &camera.Take)
		count(c, &camera.Front)
		millis(c, &camera.KeyAt)
	})
	millis(c, &m.ZeroAt)
	trailing(c, &m.CutOff, func(c *coder, cut *CutOff) {
		flag(c, &cut.All)
		list(c, &cut.Feeds, maxCameras, func(c *coder, feed *string) { text(c, feed, maxNameBytes) })
	})
}

// Challenge asks for an Attestation. A phone sends its links a nonce, and a link sends the origins the root of many, each with a Stamp of its own clock.
type Challenge struct {
	Stamp time.Duration
	Nonce []byte
}

func (*Challenge) kind() byte { return 10 }
func (m *Challenge) code(c *coder) {
	millis(c, &m.Stamp)
	blob(c, &m.Nonce, media.NonceBytes)
}

// Inquiry is a link's Challenge that also asks whether some replays have expired.
type Inquiry struct {
	Challenge Challenge
	Replays   []media.ID
}

// Shortest is the message to send for it.
func (m *Inquiry) Shortest() Message {
	if len(m.Replays) == 0 {
		return &m.Challenge
	}
	return m
}

func (*Inquiry) kind() byte { return 89 }
func (m *Inquiry) code(c *coder) {
	m.Challenge.code(c)
	list(c, &m.Replays, MaxInquired, func(c *coder, id *media.ID) {
		text(c, &id.Feed, maxNameBytes)
		take(c, &id.Take)
	})
}

// Attestation answers a Challenge with what media.Attest made. Siblings lead from the challenge's nonce to the root that was signed.
type Attestation struct {
	Challenge    Challenge
	Siblings     [][]byte
	List, Signed []byte
}

func (*Attestation) kind() byte { return 28 }
func (m *Attestation) code(c *coder) {
	m.Challenge.code(c)
	list(c, &m.Siblings, maxSiblings, func(c *coder, sibling *[]byte) { blob(c, sibling, media.NonceBytes) })
	blob(c, &m.List, maxListBytes)
	blob(c, &m.Signed, media.MaxSignedBytes)
}
