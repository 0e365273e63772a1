package link

import (
	"slices"
	"time"
	"unique"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

// wishes is what a path's phone has subscribed to, less what has been sent. Its times are on the link's clock.
//
// A subscription crosses with pieces that are on their way. It says which piece the phone had seen last, so the link takes
// the later ones off it, and keeps no other memory of what it has sent. A phone can thus ask again for a piece that it had
// to drop, and is never sent one twice unless it does.
type wishes struct {
	viewing int
	feed    string
	// name is feed without a take. All paths share its bytes, so they are in the cache whenever a segment is looked up.
	name     unique.Handle[string]
	behind   time.Duration
	rewound  bool
	partTime time.Duration
	heardAt  time.Duration
	tappedAt time.Duration
	list     []wish // in the order of the subscription

	// take is zero until the link knows what a tap is for. The seqs in list then count from start.
	take  media.Take
	start int
	// tapped is what the link took this viewing's tap for, so that a tap that is sent again means the same.
	tapped proto.Feed

	// uncached says that this viewing has wished for a rung that a link with no origin can neither find nor get from its parent.
	// lackingSince, unless it is 0, is since when a higher rung has been wished for and no part has come.
	uncached     bool
	lackingSince time.Duration

	numbered int    // the pieces sent
	unseen   []sent // the last of them, in order, as far as the phone may not have had them
}

type wish struct{ proto.Wish }

// firstPart is the first that has slices to be sent, and media.Parts if there is none.
func (w *wish) firstPart() int {
	index := 0
	for index < media.Parts && w.Slices[index] == 0 {
		index++
	}
	return index
}

type sent struct {
	ref    media.Ref
	index  int
	slices media.Slices
}

// mostUnseen is a piece for each part that can be wished for, and as many again for parts that went in several.
const mostUnseen = 2 * proto.MaxWishes * media.Parts

// replace takes in a subscription. toLink turns its times into the link's.
func (ws *wishes) replace(now time.Duration, m *proto.Subscription, toLink time.Duration) {
	if m.Viewing != ws.viewing || m.Feed != ws.feed {
		ws.name = unique.Make(media.ParseID(m.Feed).Feed)
		ws.tappedAt, ws.uncached, ws.lackingSince = now, false, 0
		ws.viewing, ws.feed, ws.tapped, ws.unseen = m.Viewing, m.Feed, proto.Feed{}, nil
	}
	ws.unseen = ws.unseen[len(ws.unseen)-min(max(ws.numbered-m.Seen, 0), len(ws.unseen)):]
	ws.behind, ws.partTime, ws.heardAt = max(m.Behind, 0), min(max(m.PartTime, 0), proto.MostBuffer), now
	ws.take, ws.start, ws.list, ws.rewound = m.Take, 0, ws.list[:0], m.Rewound
	for _, w := range m.Wishes {
		w.Plays += toLink
		ws.list = append(ws.list, wish{w})
	}
	if ws.take != 0 {
		ws.subtractUnseen()
	}
}

// resolve works out what a tap is for, and is false while that cannot be told. A camera that seems to have stopped may only
// be out of this link's hearing, and the viewing would then start in the past.
func (ws *wishes) resolve(now time.Duration, store Store, liveDelay time.Duration) bool {
	if ws.take != 0 || ws.feed == "" {
		return true
	}
	if ws.tapped.Take == 0 {
		feed := store.Feed(ws.feed)
		if !startable(now, feed) {
			return false
		}
		feed.Start = feed.StartAt(now, liveDelay+ws.behind)
		ws.tapped = feed
	}
	ws.take, ws.start = ws.tapped.Take, ws.tapped.Start
	ws.subtractUnseen()
	return true
}

// startable tells whether a feed is a replay, or a camera that is being filmed.
func startable(now time.Duration, feed proto.Feed) bool {
	return feed.Take != 0 && (feed.Kind != media.Live || now <= feed.EndAt+proto.SilentAfter)
}

func (ws *wishes) subtractUnseen() {
	for i := range ws.list {
		w := &ws.list[i]
		ref := ws.ref(w)
		for _, s := range ws.unseen {
			if s.ref == ref {
				w.Slices[s.index] &^= s.slices
			}
		}
	}
}

func (ws *wishes) id() media.ID {
	if ws.feed == "" {
		return media.ID{Take: ws.take}
	}
	return media.ID{Feed: ws.name.Value(), Take: ws.take}
}

func (ws *wishes) ref(w *wish) media.Ref { return ws.id().Ref(ws.start+w.Seq, w.Rung) }

// plays is when the phone needs one of a wish's parts.
func (ws *wishes) plays(w *wish, index int) time.Duration {
	return min(w.Plays+time.Duration(index)*ws.partTime, ws.heardAt+proto.MostBuffer)
}

// piece takes a run of a part's slices off a wish.
func (ws *wishes) piece(w *wish, part *media.Part, run media.Slices) *proto.Piece {
	w.Slices[part.Index] &^= run
	if len(ws.unseen) == mostUnseen {
		ws.unseen = slices.Delete(ws.unseen, 0, 1)
	}
	ws.numbered, ws.unseen = ws.numbered+1, append(ws.unseen, sent{part.Ref, part.Index, run})
	from, to := run.Span(part.Bytes)
	return &proto.Piece{Viewing: ws.viewing, Number: ws.numbered, Slices: run, Signed: part.Signed, Video: part.Video[from:to]}
}
