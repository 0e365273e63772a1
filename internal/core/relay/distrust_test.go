package relay_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/relay"
	"github.com/kestrel-fabric/kestrel/internal/core/relay/relaytest"
)

// otherContent is what an origin would have signed if it had been given other bytes for a segment.
func otherContent(parts []*media.Part) (others []*media.Part) {
	describer := media.NewDescriber(media.Header{Ref: parts[0].Ref, Length: parts[0].Length})
	for _, part := range parts {
		video := make([]byte, part.Bytes)
		others = append(others, &media.Part{Header: describer.Next(video), Video: video})
	}
	return others
}

func TestAPartOfAnotherContentIsRefusedAndTheSegmentGoesOn(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	b, ref := newBackhaul(t, 1, 1<<30, camera), camera.Ref(30, 0)
	b.relays[0].Fetch(b.now, ref)
	b.run(time.Second)
	b.relays[0].Keep(b.now, b.open[0].To, otherContent(b.filmed(ref))[b.held(0, ref)])
	if b.run(time.Second + 2*tick); b.held(0, ref) != media.Parts {
		t.Errorf("it has %d parts", b.held(0, ref))
	}
}

func TestBytesThatAreSignedButNotTheAnnouncedOnesAreRefused(t *testing.T) {
	t.Parallel()
	goal := relaytest.Replay(1, 1)
	ref := goal.Ref(0, 0)
	r := relay.New(relay.Config{Links: 1, Origins: origins, Ladder: ladder[:1], MaxBytes: 1 << 30})
	announced := goal.Parts(ladder, 0, 0)
	r.Describe(0, "o0", goal.Description())
	r.Announced(0, 0, "origin", media.Announcement{
		ID: goal.ID, Sizes: []int{ladder[0].Bytes(plan.SegmentTime)}, Digests: []media.Digest{announced[media.Parts-1].Digest}, Cuts: [][]int{make([]int, media.Parts)},
	})
	fetch := func(parts []*media.Part) (from relay.Source, held []*media.Part) {
		r.Fetch(0, ref)
		from = r.Work().Requests[0].To
		for _, part := range parts {
			r.Keep(0, from, part)
		}
		held, _ = r.Parts(0, ref)
		return from, held
	}
	wrong, held := fetch(otherContent(announced))
	if len(held) > 0 {
		t.Errorf("it keeps %d parts of other bytes", len(held))
	}
	next, held := fetch(announced)
	sum := sha256.New()
	for _, part := range held {
		sum.Write(part.Video)
	}
	if next == wrong || media.Digest(sum.Sum(nil)) != announced[media.Parts-1].Digest {
		t.Errorf("it then gets %d parts from %v", len(held), next)
	}
}

func TestALinkBelowCanHaveOnlySoMuchFetched(t *testing.T) {
	t.Parallel()
	goal := relaytest.Replay(1, 400)
	b := newBackhaul(t, 2, 1<<30, goal)
	for seq := range goal.Length {
		b.relays[0].Serve(b.now, 1, goal.Ref(seq, 1), media.Parts-1)
		b.run(tick)
	}
	if fetched := b.askedOfOrigins(); fetched == 0 || fetched > 24 {
		t.Errorf("in 1.6 s it had %d segments fetched", fetched)
	}
}

func TestAFetchThatNobodyWaitsForIsCancelled(t *testing.T) {
	t.Parallel()
	camera := relaytest.Live(1, 0, 0)
	b := newBackhaul(t, 20, 1<<30, camera)
	b.originsLag = time.Hour
	for _, r := range b.relays {
		r.Fetch(b.now, camera.Ref(29, 0))
	}
	if b.run(time.Second); len(b.open) == 0 {
		t.Fatal("nothing was asked of the origins")
	}
	if b.run(3 * time.Second); len(b.open) > 0 {
		t.Errorf("the origins still owe %v", b.open)
	}
}
