package topology

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

// Deadline order needs one queue, so a link has one sender, on one core. A line to the internet can carry more than that, and would fail
// whole with its edge. So a large link is cut into shards. Each has an equal part of the rate and, by their tickets, of the phones.
// To all other code a shard is a link: it has a sender, a backup, a ledger and a fence of its own. The invariant is:
//
//	The rates of a link's shards add up to no more than its own.
//
// So promise 1 for each shard is promise 1 for the link. No shard borrows from another, which costs little: one of ShardKbps has
// places for over a thousand, and chance makes its crowd differ from the mean by 3%.

const (
	// By default a link stays whole up to CoreKbps, which is what one core sends: one queue rides out a silent fall of the wire best.
	// A larger one has shards of at most ShardKbps.
	CoreKbps, ShardKbps plan.Kbps = 2_000_000, 1_000_000
	// MaxShards is the most that a link has.
	MaxShards = 64
	// MaxSharded is how many links can have several. Each takes a block of IDs, from firstShardID up.
	MaxSharded   = int(MaxWiFiLinkID+1-firstShardID) / MaxShards
	firstShardID = 1 << 15
)

// Shard says which part of a listed link another is. It is zero for a link that is whole.
type Shard struct {
	Of           plan.LinkID
	Index, Count int
}

// ShardsFor is how many shards a shared wire has by default.
func ShardsFor(kbps plan.Kbps) int {
	if kbps <= CoreKbps {
		return 1
	}
	return int(min((kbps+ShardKbps-1)/ShardKbps, MaxShards))
}

// cut replaces each link that has several Senders by its shards, given the links in order. The first keeps the link's ID. The others' follow from
// that ID, so that they stay the same when other links come or go, unless those need the same block. A link that finds none free stays whole.
func cut(listed []Link) (links []Link, shards map[plan.LinkID][]plan.LinkID) {
	taken := make([]bool, MaxSharded)
	for _, l := range listed {
		if firstShardID <= l.ID && l.ID <= MaxWiFiLinkID {
			taken[(l.ID-firstShardID)/MaxShards] = true
		}
	}
	shards = map[plan.LinkID][]plan.LinkID{}
	for _, l := range listed {
		if l.Senders <= 1 || !slices.Contains(taken, false) {
			links = append(links, l)
			continue
		}
		block := int(l.ID) % MaxSharded
		for taken[block] {
			block = (block + 1) % MaxSharded
		}
		taken[block] = true
		for i := range l.Senders {
			shard := l
			shard.Kbps, shard.Senders, shard.Shard = l.Kbps/plan.Kbps(l.Senders), 1, Shard{l.ID, i, l.Senders}
			if i > 0 {
				shard.ID = plan.LinkID(firstShardID + block*MaxShards + i)
			}
			links, shards[l.ID] = append(links, shard), append(shards[l.ID], shard.ID)
		}
	}
	return links, shards
}

// ShardIndex deals a viewer to one of so many shards. It goes by the ticket, since phones behind NAT share an address.
// Tickets may be numbered in steps, so they are scrambled. By the golden ratio, a run of them is dealt more evenly than chance would.
func ShardIndex(viewer plan.ViewerID, count int) int {
	return int(uint64(viewer) * 0x9e3779b97f4a7c15 >> 32 * uint64(count) >> 32)
}

// ShardOf is the shard of a listed link that a viewer uses, or that link itself if it is whole.
func (t *Topology) ShardOf(link plan.LinkID, viewer plan.ViewerID) plan.LinkID {
	shards := t.shards[link]
	if shards == nil {
		return link
	}
	return shards[ShardIndex(viewer, len(shards))]
}

// Shards lists those of a listed link, or that link itself if it is whole. The list must not be changed.
func (t *Topology) Shards(link plan.LinkID) []plan.LinkID {
	if shards := t.shards[link]; shards != nil {
		return shards
	}
	return []plan.LinkID{link}
}

// Whole is the listed link that a shard is of. Any other link is its own.
func (t *Topology) Whole(link plan.LinkID) plan.LinkID {
	if len(t.shards) > 0 && link >= firstShardID {
		if shard := t.Link(link).Shard; shard.Count > 0 {
			return shard.Of
		}
	}
	return link
}
