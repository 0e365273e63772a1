package demo_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// passage is a wish for slices of a part or, if it has a header, a piece.
type passage struct {
	host   string
	ref    media.Ref
	index  int
	slices media.Slices
	header *media.Header
	// pressed tells of a wish whether the phone was then so short of time, or of a plan, that it might throw bytes away.
	pressed func() bool
	// sound is the header of the sound that came in a piece, if any did.
	sound *media.Header
}

func (p passage) isOf(part *media.Header) bool { return p.ref == part.Ref && p.index == part.Index }

// traffic is all that the page has wished for by its take and seq, and all that it has been sent, in order.
func (b *browser) traffic(t testing.TB, h *hall) (all []passage) {
	type frame struct {
		Host  string
		Frame []byte
	}
	inHand, statuses := map[time.Duration]time.Duration{}, map[string]*proto.Status{} // at most, by stamp; and the newest, by host
	for _, f := range eval[[]frame](t, b, "spy.wire") {
		rig.Must(t, proto.Each(f.Frame, func(message proto.Message) error {
			switch m := message.(type) {
			case *proto.Status:
				if last := statuses[f.Host]; last != nil && m.RoundTrip == 0 {
					m.RoundTrip = last.RoundTrip
				}
				statuses[f.Host] = m
			case *proto.Subscription:
				enough, unplanned := proto.RepairTime, false
				for _, s := range statuses {
					enough, unplanned = max(enough, proto.RepairTime+10*s.RoundTrip), unplanned || !s.Planned
				}
				pressed := func() bool { return unplanned || inHand[m.Stamp] <= enough+2*time.Millisecond } // times are whole ms
				for _, w := range m.Wishes {
					for index, slices := range w.Slices {
						all = append(all, passage{f.Host, media.Ref{Feed: m.Feed, Take: m.Take, Seq: w.Seq, Rung: w.Rung}, index, slices, nil, pressed, nil})
						lead := w.Plays + time.Duration(index)*m.PartTime - m.Stamp
						if least, known := inHand[m.Stamp]; slices != 0 && (!known || lead < least) {
							inHand[m.Stamp] = lead
						}
					}
				}
			case *proto.Piece:
				header, err := media.OpenHeader(m.Signed, h.Authority.ManifestKeys())
				if err != nil {
					return err
				}
				piece := passage{f.Host, header.Ref, header.Index, m.Slices, header, nil, nil}
				if len(m.Sides) > 0 {
					piece.sound, err = media.OpenHeader(m.Sides[0].Signed, h.Authority.ManifestKeys())
				}
				all = append(all, piece)
				return err
			}
			return nil
		}))
	}
	return all
}

// length is that of a piece's part, with its sound.
func (p passage) length() int {
	if p.sound != nil {
		return p.sound.Bytes + p.header.Bytes
	}
	return p.header.Bytes
}

// makes tells whether some bytes are a piece's part, after the same part of the first sound if its take has one.
func (p passage) makes(video []byte) bool {
	if p.header.Sides.Has(media.FirstSound) {
		s := p.sound
		if s == nil || s.Ref != p.ref.ID().TrackRef(p.ref.Seq, media.FirstSound) || s.Index != p.index || s.Bytes > len(video) || !s.Matches([][]byte{video[:s.Bytes]}) {
			return false
		}
		video = video[s.Bytes:]
	}
	return p.header.Bytes == len(video) && p.header.Matches([][]byte{video})
}

// received is the pieces that have reached the page.
func (b *browser) received(t testing.TB, h *hall) []passage {
	return slices.DeleteFunc(b.traffic(t, h), func(p passage) bool { return p.header == nil })
}

// owed is the slices of a part that a link was asked for, and did not bring.
func owed(traffic []passage, host string, part *media.Header) (slices media.Slices) {
	for _, p := range traffic {
		switch {
		case p.host != host || !p.isOf(part):
		case p.header == nil:
			slices |= p.slices
		default:
			slices &^= p.slices
		}
	}
	return slices
}

// decoded names the parts given to the decoder since forget. Each must be of one of the feeds, and match a header that an
// origin signed. The last of a segment has that segment's digest, which an origin must have written down. With a sound track that is
// the digest of all that the decoder got of the segment, and zero if the segment began before forget.
func (b *browser) decoded(t testing.TB, h *hall, feeds ...string) []*media.Header {
	t.Helper()
	parts := b.signed(t, h, feeds...)
	h.wantPublished(t, parts)
	return parts
}

// signed is decoded without the wait for the origins' records.
func (b *browser) signed(t testing.TB, h *hall, feeds ...string) (parts []*media.Header) {
	t.Helper()
	appended, received := eval[[][]byte](t, b, "spy.appended"), b.received(t, h)
	var played hash.Hash
	for rest := slices.Concat(appended...); len(rest) > 0; { // an append may have several parts
		i := slices.IndexFunc(received, func(p passage) bool {
			return slices.Contains(feeds, p.ref.Feed) && p.header.Bytes > 0 && p.length() <= len(rest) && p.makes(rest[:p.length()])
		})
		if i < 0 {
			t.Fatalf("after %d good parts the decoder got %d bytes that no origin signed for %v", len(parts), len(rest), feeds)
		}
		video := rest[:received[i].length()]
		rest = rest[len(video):]
		part := *received[i].header
		if part.Index == 0 {
			played = sha256.New()
		}
		if part.Sides != 0 {
			if part.Digest = (media.Digest{}); played != nil {
				played.Write(video)
				part.Digest = media.Digest(played.Sum(nil))
			}
		}
		parts = append(parts, &part)
	}
	if len(parts) == 0 {
		t.Fatal("the decoder got nothing")
	}
	return parts
}

func (h *hall) wantPublished(t testing.TB, parts []*media.Header) {
	t.Helper()
	rig.Eventually(t, func() error { // the origins' records are written in batches
		published := h.published(t)
		for _, part := range parts {
			if _, ok := published[fmt.Sprintf("%s %x", part.Ref.Feed, part.Digest)]; !ok && part.Last() && part.Digest != (media.Digest{}) {
				return fmt.Errorf("the decoder got a %v that no origin published", part.Ref)
			}
		}
		return nil
	})
}

func wantUnbroken(t *testing.T, decoded []*media.Header) {
	t.Helper()
	for i, part := range decoded[1:] {
		if last := decoded[i]; part.Position() != last.Position()+1 || part.Index > 0 && part.Ref != last.Ref {
			t.Fatalf("the decoder got part %d of %v after part %d of %v", part.Index, part.Ref, last.Index, last.Ref)
		}
	}
}

// soundFirst puts a stock player's parts in the order in which origins write them down. Shaka needs each picture's chunk before its sound's.
func soundFirst(parts []byte) (video []byte) {
	var chunks [][]byte
	for size := 0; len(parts) >= 8; parts = parts[size:] {
		if size = min(max(int(binary.BigEndian.Uint32(parts)), 8), len(parts)); chunks == nil || string(parts[4:8]) == "moof" {
			chunks = append(chunks, nil)
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], parts[:size]...)
	}
	for pair := range slices.Chunk(chunks, 2) {
		slices.Reverse(pair)
		video = append(video, slices.Concat(pair...)...)
	}
	return append(video, parts...)
}

// decodedSegments is decoded for a stock player, which sees no headers, and may take any parts of a segment. So the segments
// that it has asked for are fetched whole, and each append must be a run of whole parts of one that an origin has written down.
func (b *browser) decodedSegments(t testing.TB, h *hall, feed string) (refs []media.Ref) {
	t.Helper()
	appended, ticket, whole := eval[[][]byte](t, b, "spy.appended"), h.ticket(t), map[string]string{}
	asked := eval[[]string](t, b, `spy.fetched.flatMap(({ url, bitrate }) => {
		const [, take, seq] = /([^/]+~\w+)\/\w+\/(\d+)(\.\d)?\.m4s/.exec(url) ?? [];
		return bitrate ? [take, `+strings.ReplaceAll(fmt.Sprint(h.Venue.Ladder), " ", ",")+`.indexOf(+bitrate.slice("br=".length)), seq].join("/") : [];
	})`)
	rig.Eventually(t, func() error {
		for _, name := range asked {
			if whole[name] == "" {
				if status, body := get(h.door + "/L2/hls/" + ticket + "/" + name + ".m4s"); status == http.StatusOK {
					whole[name] = body
				}
			}
		}
		published := h.published(t)
		find := func(prefix string) (media.Ref, bool) { // an origin writes down a segment's digest after each part
			ref, ok := published[fmt.Sprintf("%s %x", feed, sha256.Sum256(soundFirst([]byte(prefix))))]
			return ref, ok
		}
		refs = nil
		for i, video := range appended {
			for _, segment := range whole {
				before, _, within := strings.Cut(segment, string(video))
				if !within || len(refs) > i {
					continue
				}
				_, begins := find(before)
				if ref, ends := find(before + string(video)); ends && (begins || before == "") {
					refs = append(refs, ref)
				}
			}
			if len(refs) == i {
				return fmt.Errorf("after %v the decoder got %d bytes that no origin published as whole parts of any of %v", refs, len(video), asked)
			}
		}
		return nil
	})
	if len(refs) == 0 {
		t.Fatal("the decoder got nothing")
	}
	return refs
}
