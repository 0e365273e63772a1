package hlsserver

import (
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestBugAPlayerWithAnotherLinksNameIsOfferedOnlyWholeSegments(t *testing.T) {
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
`
	if !strings.HasSuffix(playlist, want) {
		t.Errorf("it is given\n%s", playlist)
	}
}

func TestBugOnlyTheLinkThatMaySendAPlayerPartsHandsThatOver(t *testing.T) {
	for _, c := range []struct {
		path, want string
		playlist   bool
	}{
		{"2_10000000a/index.m3u8?_HLS_msn=5", "2_20000000b/index.m3u8", true},
		{"2_10000000a/5.0.m4s", "2_20000000b/5.0.m4s", false},
		{"2_10000000a/5.m4s", "2_10000000a/5.m4s", false},
		{"2_30000000a/index.m3u8?_HLS_msn=5", "2_30000000a/index.m3u8", false},
	} {
		m := &model{standing: link.Standing{Draining: true, Spares: bothNeighbours}, refusal: link.ErrElsewhere}
		get := m.open()
		m.publish(1, 5)
		if got := get("good/camera/" + c.path).Header().Get("Location"); got != "https://l2/hls/good/camera/"+c.want+"?sent-on=1" {
			t.Errorf("%s is sent to %s", c.path, got)
		}
		for _, h := range m.handovers {
			if h.From != link.NewPlayer(1, 0xa) || h.Playlist != c.playlist {
				t.Errorf("%s is handed over as %+v", c.path, h)
			}
		}
	}
}
