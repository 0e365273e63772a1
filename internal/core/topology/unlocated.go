package topology

import (
	"math"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// A phone on the Wi-Fi whose radio is not known still needs a sender, a queue and a grant, so it is put on a link that stands for no radio.
// If the locator is lost, that is every phone. So there are several such links, which the plan spreads over edges and cores like any others.

const (
	radiosPerUnlocated, mostUnlocated = 4, 128
	// MaxWiFiLinkID is the highest that a venue with radios may give a link. The rest are for the unlocated ones.
	MaxWiFiLinkID plan.LinkID = math.MaxUint16 - mostUnlocated
	// UnlocatedName is what all of them are called.
	UnlocatedName = "unlocated"
)

func unlocatedLinks(listed []Link) []Link {
	like, radios := Link{Shared: true, Unlocated: true}, 0
	for _, l := range listed {
		if l.Air > 0 {
			like.Edges, like.Kbps, radios = l.Edges, like.Kbps+l.Kbps, radios+1
		}
	}
	links := make([]Link, min((radios+radiosPerUnlocated-1)/radiosPerUnlocated, mostUnlocated))
	for i := range links {
		links[i] = like
		links[i].ID, links[i].Kbps = MaxWiFiLinkID+1+plan.LinkID(i), like.Kbps/plan.Kbps(len(links))
	}
	return links
}

// HasRadios tells whether any link is one.
func (t *Topology) HasRadios() bool { return t.unlocated > 0 }

// Unlocated is the link of a viewer whose radio is not known. It goes by the ticket, since phones behind NAT share an address.
func (t *Topology) Unlocated(viewer plan.ViewerID) plan.LinkID {
	return MaxWiFiLinkID + 1 + plan.LinkID(viewer%plan.ViewerID(max(1, t.unlocated)))
}
