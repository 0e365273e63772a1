package intake

import (
	"sync/atomic"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// In a slot, few viewers say anything new. To check and take in the others' reports costs as much as the solve, and gives the same plan.
// So a solve need not wait for those: they only keep their viewers from expiring, and that can be done later in the slot.
//
// A Sieve tells the two kinds apart with one read of memory and no lock. It is only a hint, and goes by reports whose seals have not been
// checked. If a liar or chance makes it wrong, a report counts one plan later.

// sieveBits makes a table in which one viewer in twenty of a full stadium shares its place, and so always seems to have news.
const sieveBits = 21

// Sieve has a fingerprint of each viewer's last report. It is safe for concurrent use.
type Sieve struct {
	salt   uint64
	prints [1 << sieveBits]atomic.Uint32
}

// NewSieve takes every viewer's first report for news. Nobody who lacks the salt can choose viewers that share a place.
func NewSieve(salt uint64) *Sieve { return &Sieve{salt: salt} }

// Sift parts a batch's reports, in their own memory, into those that may change a plan and those that repeat their viewer's last.
func (s *Sieve) Sift(all []LinkReports) (news, repeats []LinkReports) {
	for _, link := range all {
		if link.onWiFi {
			news = append(news, link)
			continue
		}
		reports, n := link.Reports, 0
		for i := range reports {
			if !s.repeats(&reports[i]) {
				reports[n], reports[i] = reports[i], reports[n]
				n++
			}
		}
		if n > 0 {
			news = append(news, LinkReports{Link: link.Link, Reports: reports[:n], Clock: link.Clock})
		}
		if n < len(reports) {
			repeats = append(repeats, LinkReports{Link: link.Link, Reports: reports[n:], Clock: link.Clock})
		}
	}
	return news, repeats
}

// repeats is false for any report whose effect depends on its time, or on the link that brings it.
func (s *Sieve) repeats(r *plan.Report) bool {
	place := mix(s.salt, uint64(r.Viewer))
	calm := sealed(*r) && r.Phase == plan.Playing && r.Held > 0 && r.WaitedMs == 0 && r.BufferMs >= plan.LowBufferMs
	sum := mix(place, uint64(r.MaxRung)<<16|uint64(r.Held)<<8|uint64(r.Speed))
	for _, p := range r.Paths {
		calm, sum = calm && p.State == plan.Up, mix(sum, uint64(p.SignalKbps)<<16|uint64(p.Link))
	}
	kept, fingerprint := &s.prints[place>>(64-sieveBits)], uint32(sum)|1
	if !calm {
		fingerprint = 0
	}
	if kept.Load() == fingerprint {
		return calm
	}
	kept.Store(fingerprint)
	return false
}

// mix multiplies by 2^64 over the golden ratio, which spreads every bit upwards, and folds the top half down.
func mix(sum, value uint64) uint64 {
	sum = (sum ^ value) * 0x9e3779b97f4a7c15
	return sum ^ sum>>32
}
