package hlsserver

import (
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-fabric/kestrel/internal/cmaf/cmaftest"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
)

func TestOtherSoundsAndCaptionsAreRenditions(t *testing.T) {
	m := &model{init: cmaftest.Header(), tracks: map[media.Track]media.Rendition{
		media.FirstSound: {Kind: media.Sound, Init: cmaftest.SoundHeader(2), Label: "Home \"A\"\n#EXT-X-KEY"},
	}}
	get := m.open()
	m.publish(1, 5)
	if top := get("good/camera/index.m3u8").Body.String(); strings.Contains(top, "MEDIA") || strings.Contains(top, "AUDIO") {
		t.Errorf("one sound is a choice:\n%s", top)
	}
	m.tracks[media.FirstSound+1] = media.Rendition{Kind: media.Sound, Init: []byte("second"), Language: "cy", Role: "description"}
	m.tracks[media.FirstSound+2] = m.tracks[media.FirstSound+1]
	m.tracks[media.FirstCaptions] = media.Rendition{Kind: media.Captions, Label: "English"}
	part := func(text string) *media.Part {
		return &media.Part{Header: media.Header{Bytes: len(text)}, Video: []byte(text)}
	}
	take := media.ID{Feed: "camera", Take: 1}
	m.sides = map[media.Ref][]*media.Part{
		take.TrackRef(5, media.FirstSound):    {part("first")},
		take.TrackRef(5, media.FirstSound+1):  {part("one"), part("two")},
		take.TrackRef(5, media.FirstCaptions): {part("00:00.000 --> 00:00.200\nGoal\n\n\n")},
	}
	for _, c := range [][2]string{
		{"index.m3u8", `NAME="Home 'A' #EXT-X-KEY",STABLE-RENDITION-ID="sound0",AUTOSELECT=YES,DEFAULT=YES,URI="sound0/index.m3u8"`},
		{"ladder.m3u8", "\n2-silent/index.m3u8"},
		{"2-silent/index.m3u8", `URI="../1-silent/index.m3u8"`},
		{"steering.json?folder=0-silent_10000000a", `"2":"https://l2/hls/good/camera/2-silent/index.m3u8"`},
		{"index.m3u8", `LANGUAGE="cy",CHARACTERISTICS="public.accessibility.describes-video",URI="sound1/index.m3u8"`},
		{"index.m3u8", `NAME="cy (sound2)"`},
		{"ladder.m3u8", `AUDIO="sound",SUBTITLES="captions",`},
		{"steering.json?folder=0_10000000a", `"captions0":"https://l2/hls/good/camera/captions0/index.m3u8"`},
		{"sound1/index.m3u8", "camera~000000000001/sound1/5.1.m4s"},
		{"captions0/index.m3u8", "camera~000000000001/captions0/5.vtt"},
		{"sound1/init.mp4", "second"},
		{"sound1/5.1.m4s", "two"},
		{"sound7/5.0.m4s", "first"},
		{"captions0/5.0.vtt", "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n\n00:00:00.000 --> 00:00:00.200\nGoal\n"},
	} {
		if got := playerName.ReplaceAllString(get("good/camera/"+c[0]).Body.String(), ""); !strings.Contains(got, c[1]) {
			t.Errorf("%s has no %s:\n%s", c[0], c[1], got)
		}
	}
	if m.sideBytes = 0; get("good/camera/sound1/5.0.m4s").Code != http.StatusOK || m.sideBytes != len("one") || m.served != nil {
		t.Errorf("a part paid for %d bytes, and the link was asked for %v", m.sideBytes, m.served)
	}
	for folder, want := range map[string]bool{"2-silent": true, "2": false} {
		get("good/camera/" + folder + "/5.m4s")
		if init := get("good/camera/" + folder + "/init.mp4").Body.String(); m.last.Silent != want || strings.Contains(init, "mp4a") == want {
			t.Errorf("%s: the link was asked for %+v, and the init segment is %q", folder, m.last, init)
		}
	}
	for file, want := range map[string]int{
		"good/camera/sound1/5.2.m4s": http.StatusNotFound, "good/camera/captions1/index.m3u8": http.StatusNotFound, "bad/camera/sound1/5.0.m4s": http.StatusUnauthorized,
	} {
		if got := get(file).Code; got != want {
			t.Errorf("%s: got %d, want %d", file, got, want)
		}
	}
	if m.standing.Grant.Waiting = true; get("good/camera/sound1/5.0.m4s").Code != http.StatusServiceUnavailable {
		t.Error("a fan who waits for capacity is sent sound")
	}
}
