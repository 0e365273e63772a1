package relay

import (
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// Challenge asks every origin to attest a root, and whether some replays have expired.
func (r *Relay) Challenge(m *proto.Challenge, replays ...media.ID) {
	r.work.Challenges = append(r.work.Challenges, &proto.Inquiry{Challenge: *m, Replays: replays})
}

// Attested takes in an origin's answer. Only phones check it.
func (r *Relay) Attested(m *proto.Attestation) { r.attestations = append(r.attestations, m) }

// Attestations returns those that have come since its last call.
func (r *Relay) Attestations() (all []*proto.Attestation) {
	all, r.attestations = r.attestations, nil
	return all
}

// Cameras lists the take that each camera's name stands for, by name.
func (r *Relay) Cameras() (takes []proto.Camera) {
	for _, t := range r.Live() {
		if t.Stated != nil {
			takes = append(takes, proto.Camera{ID: t.ID(), Front: t.Stated.Front})
		}
	}
	return takes
}
