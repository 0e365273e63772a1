package camera

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/camera/decode"
)

const (
	// rememberedPictures is two minutes at 60 a second. ffmpeg begins live DASH a minute back.
	rememberedPictures = 7200
	// storeSlack is how long a decoder may take to get going on a store.
	storeSlack = 500 * time.Millisecond
)

// repeats keeps a live source from giving its footage twice. A relay hands a new connection what it has in store, even if its camera
// has died, and may stamp that anew. So a picture is known by its content.
//
// A still scene or a test card also has pictures that were seen before. But those come at the pace of filming, and a store comes
// much faster. So only what a connection begins with is left out, and only while that comes at twice its speed.
type repeats struct {
	seen []uint64 // the oldest first

	// Of this connection:
	returned bool         // an earlier one was live
	first    decode.Frame // with no bytes
	fresh    bool         // it has given a picture that is no repeat
}

var pictureSeed = maphash.MakeSeed()

func (r *repeats) reconnected() { *r = repeats{seen: r.seen, returned: len(r.seen) > 0} }

// has takes in the next picture, and tells whether to leave it out.
func (r *repeats) has(picture decode.Frame) bool {
	sum := maphash.Bytes(pictureSeed, picture.Bytes)
	if r.first.Arrived.IsZero() {
		r.first = decode.Frame{Stamp: picture.Stamp, Arrived: picture.Arrived}
	}
	took := picture.Arrived.Sub(r.first.Arrived)
	stored := took <= storeSlack+min(picture.Stamp-r.first.Stamp, time.Minute)/2
	if r.fresh = r.fresh || !stored || !slices.Contains(r.seen, sum); r.fresh {
		r.seen = append(r.seen[max(0, len(r.seen)+1-rememberedPictures):], sum)
	}
	return !r.fresh
}
