package hlsserver

import (
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/proto"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
)

func TestAPlayerWithAnotherLinksNameIsOfferedOnlyWholeSegments(t *testing.T) {
	m := &model{}
	get := m.open()
	m.list(1, media.Entry{Seq: 5, Parts: media.Parts}, media.Entry{Seq: 6, Parts: 2, Open: true})
	playlist := get("good/camera~000000000001/2_30000000a/index.m3u8?_HLS_msn=5").Body.String()
	const want = `PART-HOLD-BACK=4.000
#EXT-X-PART-INF:PART-TARGET=2
#EXT-X-MAP:URI="init.mp4"
#EXT-X-PART:DURATION=2,URI="5.m4s",INDEPENDENT=YES
#EXTINF:2.000,
5.m4s
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="6.m4s"
#EXT-X-RENDITION-REPORT:URI="../0_30000000a/index.m3u8",LAST-MSN=5,LAST-PART=0
#EXT-X-RENDITION-REPORT:URI="../1_30000000a/index.m3u8",LAST-MSN=5,LAST-PART=0
#EXT-X-RENDITION-REPORT:URI="../3_30000000a/index.m3u8",LAST-MSN=5,LAST-PART=0
`
	if !strings.HasSuffix(playlist, want) {
		t.Errorf("it is given\n%s", playlist)
	}
}

func TestOnlyTheLinkThatMaySendAPlayerPartsHandsThatOver(t *testing.T) {
	for _, c := range []struct {
		path, want string
		playlist   bool
	}{
		{"2_10000000a/index.m3u8?_HLS_msn=5", "2_10000000a/index.m3u8?as=20000000b&", true},
		{"2_10000000a/5.0.m4s", "2_10000000a/5.0.m4s?as=20000000b&", false},
		{"2_10000000a/5.m4s", "2_10000000a/5.m4s?", false},
		{"2_30000000a/index.m3u8?_HLS_msn=5", "2_30000000a/index.m3u8?", false},
		{"2_30000000c/index.m3u8?as=10000000a&_HLS_msn=5", "2_30000000c/index.m3u8?as=20000000b&", true},
		{"2_10000000c/5.m4s?as=30000000a", "2_10000000c/5.m4s?as=30000000a&", false},
	} {
		m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}, refusal: stock.ErrElsewhere}
		get := m.open()
		m.publish(1, 5)
		if got := get("good/camera/" + c.path).Header().Get("Location"); got != "https://l2/hls/good/camera/"+c.want+"sent-on=1" {
			t.Errorf("%s is sent to %s", c.path, got)
		}
		for _, h := range m.handovers {
			if h.From != stock.NewPlayer(1, 0xa) || h.Playlist != c.playlist {
				t.Errorf("%s is handed over as %+v", c.path, h)
			}
		}
	}
}

func TestVideoThatIsSentOnShowsTheNeighbourOnlyItsOwnProof(t *testing.T) {
	m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}, refusal: stock.ErrElsewhere}
	get, public := m.open(), proto.PublicHalf("key")
	m.publish(1, 5)
	shown := func(file string) string {
		there := get(keyedTicket + "/camera/2_10000000a/" + file).Header().Get("Location")
		ticket, _, _ := strings.Cut(strings.TrimPrefix(there, "https://l2/hls/"), "/")
		return ticket
	}
	for _, file := range []string{"5.m4s", "5.0.m4s", "index.m3u8?_HLS_msn=5"} {
		jwt, ending := proto.SplitToken(shown(file))
		if jwt != "a.b.c" || !proto.Proves(ending, public, 2) || proto.Proves(ending, public, 1) || proto.Proves(ending, public, 3) {
			t.Errorf("with %s the neighbour is shown %s.%s", file, jwt, ending)
		}
	}
}

func TestALinkThatWasShownNoKeyPassesOnOnlyAVoucher(t *testing.T) {
	m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}, refusal: stock.ErrElsewhere}
	get := m.open()
	m.publish(1, 5)
	for _, shown := range []string{proto.Shown("a.b.c.key", 1), "a.b.c.guest.1"} {
		for _, file := range []string{"2_10000000a/5.m4s", "2_10000000a/index.m3u8?_HLS_msn=5", "steering.json?folder=2_10000000a"} {
			answer := get(shown + "/camera/" + file)
			if got := answer.Header().Get("Location") + answer.Body.String(); !strings.Contains(got, "https://l2/hls/a.b.c.guest.2/") || strings.Contains(got, shown) {
				t.Errorf("%s with %s is answered with %s", file, shown, got)
			}
		}
	}
}

// A guest is one more viewer, with a share of its own.
func TestAFanCannotAskForVouchers(t *testing.T) {
	m := &model{}
	if got := m.open()(proto.Shown("a.b.c.key", 1) + "/camera/steering.json?folder=2_10000000a").Body.String(); strings.Contains(got, "guest") || !strings.Contains(got, `["link-1"]`) {
		t.Errorf("a link that is not draining answers %s", got)
	}
}

// hls.js reloads a playlist at its first address, and gives up the link if a segment is then called anything else than it was, but for the query.
// Shaka asks for what the neighbour's playlist lists by that first address too, where it must not be sent parts.
func TestAPlaylistThatIsHandedOverKeepsItsAddressesButNotItsName(t *testing.T) {
	const folder = "good/camera/2_10000000a/"
	m := &model{}
	get := m.open()
	m.publish(1, 5)
	lists := func(address string) []string {
		return regexp.MustCompile(`\.\./[^"\n]*\.m4s[^"\n]*`).FindAllString(get(address).Body.String(), -1)
	}
	before := lists(folder + "index.m3u8")
	m.standing = link.Standing{Draining: true, Spares: bothNeighbours}
	there := strings.TrimPrefix(get(folder+"index.m3u8?_HLS_msn=5").Header().Get("Location"), "https://l2/hls/")
	m.standing = link.Standing{} // it now stands in for the neighbour
	after := lists(path.Join(path.Dir(there), get(there).Header().Get("Location")))
	if len(before) < 2 || len(after) < 2 {
		t.Fatalf("the playlist listed %v, and now %v", before, after)
	}
	was := before[len(before)-2] // the last is the hint
	if is, _, _ := strings.Cut(after[len(after)-2], "?"); is != was {
		t.Errorf("a segment was called %s, and is now %s", was, is)
	}
	for _, address := range after {
		if get(path.Join(folder, address)); m.last.Player != stock.NewPlayer(2, 0xb) {
			t.Errorf("%s is asked for under the name %x", address, m.last.Player)
		}
	}
}

func TestOnlyANumberPassesFromAQueryIntoAPlaylist(t *testing.T) {
	const address = "good/camera/2_10000000a/index.m3u8"
	m := &model{}
	get := m.open()
	m.publish(1, 5)
	plain := get(address).Body.String()
	for _, name := range []string{"", "0", "-1", "0x1f", "b%0A%23EXT-X-ENDLIST", "b%22,URI=%22//x", "1000000000000000b", "10000000a&as=10000000b"} {
		get(address + "?as=10000000c") // another player's, which must not stay
		if got := get(address + "?as=" + name).Body.String(); got != plain {
			t.Errorf("as %q it is given\n%s", name, got)
		}
	}
}
