// Package linktest is for tests. It has the simplest link.Store.
//
//nolint:revive // link.Store says what the methods do
package linktest

import (
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// OneCamera is a store with one live take, whose camera began at time zero. It has ten segments, of 1 kB a part.
type OneCamera struct{}

func (OneCamera) Informed() bool                                      { return true }
func (OneCamera) Trouble() (deaf, slow bool)                          { return false, false }
func (OneCamera) Knows(media.ID) bool                                 { return true }
func (OneCamera) Expects(ref media.Ref) bool                          { return ref.Seq < 10 }
func (OneCamera) Weight(media.ID, int) float64                        { return 1 }
func (OneCamera) Missing(media.ID, int) media.Tracks                  { return 0 }
func (OneCamera) Fetch(time.Duration, media.Ref) bool                 { return true }
func (OneCamera) After(media.ID) []byte                               { return nil }
func (OneCamera) Dissent(media.ID) []byte                             { return nil }
func (OneCamera) Latest() []byte                                      { return nil }
func (OneCamera) Cameras() []proto.Camera                             { return nil }
func (OneCamera) HeardOf(media.ID) bool                               { return true }
func (OneCamera) MissesOrigins() (some, all bool)                     { return false, false }
func (OneCamera) Challenge(time.Duration, plan.LinkID, proto.Inquiry) {}
func (OneCamera) Attestations(plan.LinkID) []*proto.Attestation       { return nil }
func (OneCamera) Offer([]byte)                                        {}
func (OneCamera) Statement(media.ID) []byte                           { return nil }
func (OneCamera) Feed(string) proto.Feed                              { return proto.Feed{Take: 1, Kind: media.Live} }

func (OneCamera) Parts(_ time.Duration, ref media.Ref) (parts []*media.Part, fetched bool) {
	for index := range media.Parts {
		h := media.Header{Ref: ref, Index: index, Bytes: 1000, Digest: (&media.Header{}).Before()} // so that each follows the last
		parts = append(parts, &media.Part{Header: h, Video: make([]byte, 1000)})
	}
	return parts, true
}
