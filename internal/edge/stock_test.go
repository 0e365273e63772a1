package edge_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/lab/rig"
)

// linksOnAir films the first two seqs of a camera, and waits until every link lists them and has a plan.
func linksOnAir(h *linksHall, id media.ID, ticket string) {
	for seq := range 2 {
		rig.Must(h.t, h.film(h.feed(id, 0), seq, 0, media.Parts))
	}
	for link := range h.links {
		h.await(link, ticket, "main/granted/index.m3u8?_HLS_msn=1")
		h.await(link, ticket, "main/1/0.0.m4s") // which needs a plan
	}
}

// linksRungOf tells which rung some bytes are a part of, or -1.
func linksRungOf(h *linksHall, id media.ID, seq, index int, body []byte) plan.Rung {
	for rung := range plan.Rung(len(h.Venue.Ladder)) {
		if bytes.Equal(body, h.part(id.Ref(seq, rung), index)) {
			return rung
		}
	}
	return -1
}

// Under the short name a playlist carries on when the encoder restarts (docs/players.md). ffmpeg, and all that is built on it,
// takes one failed reload of a playlist for the end of the stream.
func TestAPlaylistCarriesOnWhileANewTakesFirstSegmentIsFilmed(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 1, 0)
	ticket, restarted := h.ticket(1), h.feed(media.ID{Feed: "main", Take: 2}, 0)
	linksOnAir(h, media.ID{Feed: "main", Take: 1}, ticket)

	filmed := make(chan error, 1)
	go func() { // the new take goes forward, as the built-in camera's does
		var err error
		for at := media.PositionOf(3, 0); at < media.PositionOf(4, 5) && err == nil; at++ {
			err = h.film(restarted, at.Seq(), at.Index(), at.Index()+1)
			time.Sleep(media.PartTime)
		}
		filmed <- err
	}()
	var failures []string
	var last []byte
	for began := time.Now(); len(filmed) == 0; time.Sleep(media.PartTime) {
		status, body, err := h.get(0, ticket, "main/granted/index.m3u8")
		if last = body; status != http.StatusOK || !bytes.Contains(body, []byte("#EXTINF")) {
			failures = append(failures, fmt.Sprintf("%.1f s: %d %q %v", time.Since(began).Seconds(), status, bytes.TrimSpace(body), err))
		}
	}
	rig.Must(t, <-filmed)
	if !bytes.Contains(last, []byte(restarted.Name)) {
		t.Errorf("the playlist never came to the new take:\n%s", last)
	}
	if failures != nil {
		t.Errorf("%d reloads of the playlist failed after the encoder restarted:\n%s", len(failures), strings.Join(failures, "\n"))
	}
}

// With no controller a player whose rung the link picks goes on at the lowest (docs/players.md, promise 4). A low-latency player
// always has a request open for the part that is being filmed, and one time in ten that is a segment's first.
func TestALedPlayerIsNotLeftHangingWhenThePlanExpires(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 1, 2)
	id, ticket := media.ID{Feed: "main", Take: 1}, h.ticket(1)
	linksOnAir(h, id, ticket)
	if _, body, err := h.get(0, ticket, id.String()+"/granted/1.0.m4s"); linksRungOf(h, id, 1, 0, body) != 2 {
		t.Fatalf("with a plan, the player did not get its granted rung: %v", err)
	}

	expires := h.stopPlans().Add(plan.GrantLife)
	time.Sleep(time.Until(expires.Add(-300 * time.Millisecond)))
	type answer struct {
		status int
		body   []byte
		err    error
	}
	answered := make(chan answer, 1)
	go func() {
		status, body, err := h.get(0, ticket, id.String()+"/granted/2.0.m4s")
		answered <- answer{status, body, err}
	}()
	time.Sleep(time.Until(expires.Add(100 * time.Millisecond)))
	rig.Must(t, h.film(h.feed(id, 0), 2, 0, 1))
	filmed := time.Now()
	a := <-answered
	if took := time.Since(filmed); a.status != http.StatusOK || linksRungOf(h, id, 2, 0, a.body) < 0 || took > 2*time.Second {
		t.Errorf("%.1f s after the part was filmed, the player got status %d and %d bytes (%v)", took.Seconds(), a.status, len(a.body), a.err)
	}
}

// linksFollow returns the addresses that a pattern finds in one of a link's files. All are under /hls/TICKET/.
func linksFollow(h *linksHall, link int, ticket, file, pattern string) (all []string) {
	from, _ := url.Parse("/hls/" + ticket + "/" + file)
	_, body, err := h.get(link, ticket, file)
	rig.Must(h.t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(body, -1) {
		next, err := from.Parse(string(match[1]))
		rig.Must(h.t, err)
		_, rest, _ := strings.Cut(strings.TrimPrefix(next.RequestURI(), "/hls/"), "/") // each link has its own form of the ticket
		all = append(all, rest)
	}
	if all == nil {
		h.t.Fatalf("no %s in\n%s", pattern, body)
	}
	return all
}

const linksVariant = `(?m)^([^#].*)$`

// linksParts returns the addresses that a variant's playlist gives for the parts of seq 1.
func linksParts(h *linksHall, link int, ticket, variant string) []string {
	parts := linksFollow(h, link, ticket, variant, `#EXT-X-PART:.*URI="([^"]*)"`)
	return parts[len(parts)-media.Parts:]
}

// linksPlayer opens a playlist on link 0 as a player does, and returns linksParts of its first variant.
func linksPlayer(h *linksHall, ticket, playlist string) []string {
	return linksParts(h, 0, ticket, linksFollow(h, 0, ticket, "main/"+playlist, linksVariant)[0])
}

// Two players that pick their own rung share a ticket, and begin one segment on two links. Neither link can know whether the other
// has the same content of it.
func TestAStockPlayerIsNotSentTheRestOfAnothersContent(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 2, 2)
	ticket := h.ticket(1)
	linksOnAir(h, media.ID{Feed: "main", Take: 1}, ticket)
	steering := linksFollow(h, 0, ticket, "main/ladder.m3u8", `SERVER-URI="(.*?)"`)[0]
	steered := linksFollow(h, 0, ticket, steering, `"0":"(.*?)"`)[0]
	left := linksParts(h, 0, ticket, steered) // a player has one address on every link
	other := linksParts(h, 1, ticket, linksFollow(h, 1, ticket, "main/ladder.m3u8", linksVariant)[0])
	h.await(0, ticket, left[0])
	h.await(1, ticket, other[0])
	for _, index := range []int{1, 0} { // with part 0 from there, it could come back for the rest
		if status, _, err := h.get(1, ticket, left[index]); status != http.StatusNotFound {
			t.Errorf("the first player has changed links, and its part %d is answered with %d (%v)", index, status, err)
		}
	}
	h.await(1, ticket, other[1])
	h.await(1, ticket, linksFollow(h, 1, ticket, steered, linksVariant)[0])
}

// A player has begun at an honest link, which offers it link 1 as a spare. That one is stolen, and tries what the player would show it.
func TestWhatAStockPlayerShowsASpareIsNoGoodAtItsFirstLink(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 2, 2)
	ticket := h.ticket(1)
	linksOnAir(h, media.ID{Feed: "main", Take: 1}, ticket)
	steering := linksFollow(h, 0, ticket, "main/ladder.m3u8", `SERVER-URI="(.*?)"`)[0]
	_, body, err := h.get(0, ticket, steering)
	rig.Must(t, err)
	seen := string(regexp.MustCompile(`/hls/([^/]*)/`).FindSubmatch(body)[1])
	h.await(1, seen, "main/ladder.m3u8")
	if status, _, err := h.get(0, seen, "main/ladder.m3u8"); status != http.StatusUnauthorized {
		t.Errorf("the honest link answers the thief with %d (%v)", status, err)
	}
}

// Promise 2: pieces are never mixed across rungs. A part that does not follow from the key frame that the player holds decodes
// as garbage, so a link that cannot be sure must refuse it. Here a fan has the feed open twice, as in two tabs.
func TestALedPlayerGetsAllPartsOfASegmentAtOneRung(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{"the second picks its own rung": "ladder.m3u8", "both are led, and the plan expires": "index.m3u8"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := linksOpenHall(t, 1, 2)
			id, ticket := media.ID{Feed: "main", Take: 1}, h.ticket(1)
			linksOnAir(h, id, ticket)
			one, other := linksPlayer(h, ticket, "index.m3u8"), linksPlayer(h, ticket, second)
			_, body, err := h.get(0, ticket, one[0])
			first := linksRungOf(h, id, 1, 0, body)
			if first != 2 {
				t.Fatalf("the player did not get its granted rung: %v", err)
			}
			if second == "index.m3u8" {
				time.Sleep(time.Until(h.stopPlans().Add(plan.GrantLife + 100*time.Millisecond)))
			}
			_, _, _ = h.get(0, ticket, other[0])
			status, body, _ := h.get(0, ticket, one[1])
			if next := linksRungOf(h, id, 1, 1, body); status == http.StatusOK && next != first {
				t.Errorf("the first player got part 0 at rung %d, and part 1 at rung %d", first, next)
			}
		})
	}
}

func TestALinkTakesOnlyItsNeighboursGuests(t *testing.T) {
	t.Parallel()
	h := linksOpenHall(t, 4, 0)
	jwt, _ := proto.SplitToken(strings.TrimPrefix(h.ticket(1), "~"))
	for sponsor, want := range map[string]int{"L1": http.StatusNotFound, "L2": http.StatusUnauthorized, "L3": http.StatusNotFound} {
		ticket, err := h.Keys(sponsor).Vouch(jwt, plan.EdgeID(h.Venue.Links[0].ID))
		rig.Must(t, err)
		rig.Eventually(t, func() error {
			if status, body, err := h.get(0, ticket, "no-such-feed/index.m3u8"); status != want {
				return fmt.Errorf("a guest of %s is answered with %d %s: %w", sponsor, status, body, err)
			}
			return nil
		})
	}
}
