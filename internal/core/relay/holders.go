package relay

import (
	"slices"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

// A part is owed only while an origin that has announced it is still connected. Any other may never come, as when it died with its
// origin. A fan may wait for that, but the wait says nothing of the sources or of the link's supply.

// holder is what one origin has announced of a take, on its present connection.
type holder struct {
	origin string
	end    media.Position // of a camera. The origin refuses at once what it lacks before that.
	seqs   []int          // of a replay, sorted
}

type holders []holder

func (hs *holders) add(n News, kind media.Kind) {
	i := slices.IndexFunc(*hs, func(h holder) bool { return h.origin == n.Origin })
	if i < 0 {
		i, *hs = len(*hs), append(*hs, holder{origin: n.Origin})
	}
	h := &(*hs)[i]
	if kind == media.Live {
		h.end = max(h.end, media.PositionOf(n.Seq, n.Index+1))
	} else if at, known := slices.BinarySearch(h.seqs, n.Seq); !known {
		h.seqs = slices.Insert(h.seqs, at, n.Seq)
	}
}

func (f *feeds) owed(ref media.Ref, index int) bool {
	e := f.edges[ref.ID()]
	return e != nil && slices.ContainsFunc(e.holders, func(h holder) bool {
		_, whole := slices.BinarySearch(h.seqs, ref.Seq)
		return whole || media.PositionOf(ref.Seq, index) < h.end
	})
}

// Disconnected says that the connection to an origin has ended.
func (f *feeds) Disconnected(origin string) {
	f.Directory.Disconnected(origin)
	for _, e := range f.edges {
		e.holders = slices.DeleteFunc(e.holders, func(h holder) bool { return h.origin == origin })
	}
}
