package main

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
)

const (
	camera       = "camera"
	replay       = "göal"
	replayLength = 3
	// firstSeq is past 32 bits, where JavaScript's bit operators end.
	firstSeq = 1 << 33
	take     = media.MaxTake - 5
	// restartEvery is how often the camera begins a new take.
	restartEvery = 25 * time.Second
)

var (
	// ladder is low to keep the vectors small, and still has segments of a few pieces and of all 32.
	ladder    = plan.Ladder{20, 60, 140, 300}
	originKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	published = map[media.Ref]*media.Whole{}
)

func size(seq int, rung plan.Rung) int {
	return ladder[rung].Bytes(plan.SegmentTime) * (6 + seq*7%9) / 10
}

func whole(ref media.Ref) *media.Whole {
	if published[ref] == nil {
		bytes := make([]byte, size(ref.Seq, ref.Rung))
		_, _ = rand.NewChaCha8([32]byte{byte(ref.Seq), byte(ref.Rung)}).Read(bytes) // never fails
		m := media.Describe(ref, bytes)
		if ref.Feed == replay {
			m.Length = replayLength
		} else { // the third take is dated before the second, as after a clock is set back
			m.Date = 1<<41 + int64(ref.Take-take)%2*100_000 + int64(ref.Seq-firstSeq)*2000
		}
		published[ref] = &media.Whole{Manifest: m, Signed: m.Sign(originKey), Bytes: bytes}
	}
	return published[ref]
}

func listing(feed string, now time.Duration) media.Listing {
	l := media.Listing{Feed: feed, Take: take}
	add := func(seq int, age time.Duration) {
		e := media.Entry{Seq: seq, Age: age}
		for rung := range ladder {
			e.Sizes = append(e.Sizes, size(seq, plan.Rung(rung)))
		}
		l.Entries = append(l.Entries, e)
	}
	switch media.ParseID(feed).Feed {
	case replay:
		l.Kind, l.Length = media.Replay, replayLength
		for seq := range replayLength {
			add(seq, now)
		}
	case camera:
		l.Kind, l.Take = media.Live, take+media.Take(now/restartEvery)
		for n := now/plan.SegmentTime - 4; n <= now/plan.SegmentTime; n++ {
			add(firstSeq+int(n), now-n*plan.SegmentTime)
		}
	}
	return l
}
