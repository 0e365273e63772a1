package main

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
)

const (
	camera       = "camera"
	replay       = "göal"
	replayLength = 3
	// firstSeq puts positions past 32 bits, where JavaScript's bit operators end, and their times past its exact numbers.
	firstSeq = media.MaxSeq - 5000
	take     = media.MaxTake - 5
	// restartEvery is how often the camera begins a new take.
	restartEvery = 25 * time.Second
)

var (
	// ladder is low to keep the vectors small.
	ladder    = plan.Ladder{20, 60, 140, 300}
	originKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	published = map[media.Ref][]*media.Part{}
)

// formOf is what all parts of a take have in common. The takes have in turn ten parts, twenty with a sound track, and fifty with two and captions.
func formOf(ref media.Ref) media.Header {
	h, turn := media.Header{Ref: ref}, (ref.Take+3-take%3)%3
	if ref.Feed == replay {
		h.Length, turn = replayLength, 1
	}
	h.Cadence = []media.Cadence{media.Usual, 20, media.MaxParts}[turn]
	h.Sides = []media.Tracks{0, media.TracksOf(media.FirstSound), media.TracksOf(media.FirstSound, media.FirstSound+1, media.FirstCaptions)}[turn]
	return h
}

// missingAt is the rungs that a seq lacks.
func missingAt(seq int) media.Tracks { return []media.Tracks{0b1100, 0b0010, 0}[min(seq%17, 2)] }

// partsOf makes up a segment. Every seventh of a camera's ends short, and every eleventh is pieced together from two contents.
// Four in thirteen are heavier than a step of the ladder.
func partsOf(ref media.Ref) []*media.Part {
	if published[ref] != nil {
		return published[ref]
	}
	form := formOf(ref)
	length, per := form.Length, form.Cadence.PerPosition()
	describer, random := media.NewDescriber(form), rand.NewChaCha8([32]byte{byte(ref.Seq), byte(ref.Track())})
	for index := range form.Cadence.Parts() {
		bytes := ladder[ref.Rung].Bytes(media.PartTime) * (6 + (ref.Seq+index)%9*7%9) / 10
		bytes = max(bytes/per, media.PartAlign)
		if ref.Seq%13 < 4 && length == 0 {
			bytes *= 3
		}
		switch {
		case index == 0:
			bytes *= 3
		case length == 0 && ref.Seq%7 == 0 && index/per > 5:
			bytes = 0
		}
		video := make([]byte, bytes/media.PartAlign*media.PartAlign)
		_, _ = random.Read(video) // never fails
		if ref.Seq%11 == 0 && length == 0 && index == 4 {
			describer = media.NewDescriber(form)
			for range index {
				describer.Next(video)
			}
		}
		header := describer.Next(video)
		published[ref] = append(published[ref], &media.Part{Header: header, Signed: header.Sign(originKey), Video: video})
	}
	return published[ref]
}

// feedAt is the truth about a name.
func feedAt(name string, now time.Duration) proto.Feed {
	id := media.ID{Feed: media.ParseID(name).Feed, Take: take}
	switch id.Feed {
	case replay:
		c := formOf(id.Ref(0, 0)).Cadence
		return proto.Feed{Take: take, Kind: media.Replay, Cadence: c, End: c.At(replayLength, 0)}
	case camera:
		id.Take += media.Take(now / restartEvery)
		c := formOf(id.Ref(0, 0)).Cadence
		end := c.At(firstSeq, 0) + c.In(now)
		return proto.Feed{Take: id.Take, Kind: media.Live, Cadence: c, End: end, EndAt: now.Truncate(c.PartTime()), Oldest: c.Seq(end) - 10}
	}
	return proto.Feed{}
}

// statementAt is what an origin signs of a take at some time. It has lost two seqs in every nine of a camera's, of which the other origin, which signs every third second, has one. The
// camera's third take comes from an encoder whose clock was set back.
func statementAt(id media.ID, now time.Duration, removal media.Removal) []byte {
	feed := feedAt(id.Feed, now)
	s := media.Statement{ID: id, Kind: feed.Kind, Removal: removal, Order: uint64(id.Take) - 3*uint64(id.Take/(take+2)), Front: feed.Front()}
	s.Cadence = formOf(id.Ref(0, 0)).Cadence
	s.AsOf = media.MaxInstant.Add(now - time.Hour)
	if feed.Kind == media.Live {
		s.AsOf = s.AsOf.Add(min(0, (time.Duration(id.Take)+1-time.Duration(take))*restartEvery-now))
		var held []int
		for seq := feed.Oldest; seq < s.Front; seq++ {
			if seq%9 > 1 || now/time.Second%3 == 0 && seq%2 == 0 {
				held = append(held, seq)
			}
		}
		s.Hold(held)
		s.Window = s.Front - feed.Oldest
	}
	return s.Sign(originKey)
}

// restartedAt is the statement of an origin that has all of a camera's last five seqs, and no others.
func restartedAt(id media.ID, now time.Duration) []byte {
	s := media.ReadStatement(statementAt(id, now, media.Kept))
	if s.Kind == media.Live {
		s.Oldest, s.Gaps = s.Front-5, nil
	}
	return s.Sign(originKey)
}

// checker is media.Keys, but checks each signature only once.
type checker struct {
	media.Keys
	opened map[string]*media.Header
}

func (c checker) Open(signed []byte) (header *media.Header, err error) {
	if c.opened[string(signed)] == nil {
		c.opened[string(signed)], err = c.Keys.Open(signed)
	}
	return c.opened[string(signed)], err
}
