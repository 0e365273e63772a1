package hlsserver

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/link"
	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/core/plan"
	"github.com/kestrel-fabric/kestrel/internal/core/stock"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

func TestASpareEdgeSendsNoPlayerBackToTheSenderThatHasFailedIt(t *testing.T) {
	m := &model{shared: true, standing: link.Standing{Draining: true, Sender: new(plan.EdgeID(2))}, refusal: stock.ErrElsewhere}
	get := m.open()
	m.publish(1, 5)
	var steering hls.Steering
	if err := json.NewDecoder(get(keyedTicket + "/camera/steering.json?folder=0_10000000a").Body).Decode(&steering); err != nil {
		t.Fatal(err)
	}
	if len(steering.Priority) != 3 || !strings.HasPrefix(steering.Clones[0].Replacement.URIs["0"], "https://e2/") {
		t.Fatalf("the sender is not the first of three: %+v", steering)
	}
	playlist := strings.TrimPrefix(steering.Clones[1].Replacement.URIs["0"], "https://e1/hls/")
	if w := get(playlist + "&_HLS_msn=5"); w.Code != http.StatusOK || !strings.Contains(w.Body.String(), "/5.m4s?steered=1\n") {
		t.Errorf("the playlist is answered with %d: %s", w.Code, w.Body)
	}
	segment := strings.Replace(playlist, "index.m3u8", "5.m4s", 1)
	if steered, other := get(segment).Code, get(strings.Split(segment, "?")[0]).Code; steered != http.StatusOK || other != http.StatusTemporaryRedirect {
		t.Errorf("a segment is answered with %d, and with %d for a player that was not steered", steered, other)
	}
}

func TestAPlayerThatIsSteeredInTheMiddleOfASegmentGetsItFromItsKeyFrame(t *testing.T) {
	m := &model{shared: true, refusal: stock.ErrNotBegun}
	get := m.open()
	m.publish(1, 5)
	const part = keyedTicket + "/camera/0_10000000c/5.3.m4s"
	if code := get(part + "?steered=1").Code; code != http.StatusOK || m.last.First != 0 || m.last.Count != 4 {
		t.Errorf("it is served as %+v, with the status %d", m.last, code)
	}
	if code := get(part).Code; code != http.StatusNotFound {
		t.Errorf("a player that was not steered has the status %d", code)
	}
}

func TestASteeredPlayerThatAsksForNothingIsNoLongerOfferedOldParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{shared: true}
		get := m.open()
		m.list(1, media.Entry{Seq: 5, Parts: media.Parts}, media.Entry{Seq: 6, Parts: 2, Open: true})
		const folder = keyedTicket + "/camera/0_10000000c/"
		for i, step := range []struct{ fetches, offered bool }{{true, true}, {true, true}, {false, true}, {true, false}, {true, false}} {
			playlist := get(folder + "index.m3u8?steered=1").Body.String()
			if strings.Contains(playlist, "/5.0.m4s") != step.offered || !strings.Contains(playlist, "/6.0.m4s") {
				t.Errorf("at step %d it is given\n%s", i, playlist)
			}
			if step.fetches {
				get(folder + "6.0.m4s?steered=1")
			}
			time.Sleep(2 * media.PartTime)
		}
	})
}

func TestNoVideoOfTheOldPathwayEndsAsAPlayerIsSteered(t *testing.T) {
	const ms, steering = time.Millisecond, "steering.json?folder=0_10000000a&as="
	for _, c := range []struct {
		path        string
		asked, ends time.Duration // since it was announced that edge 1 hands the link to edge 2
	}{
		{steering + "10000000a", 0, 1100 * ms},
		{steering + "10000000a", 1050 * ms, 1100 * ms},
		{steering + "10000000a", 1300 * ms, 1300 * ms},
		{"steering.json?folder=0_10000000a", 500 * ms, 500 * ms}, // it has yet to ask for video
		{"0_10000000a/5.3.m4s", 900 * ms, 900 * ms},
		{"0_10000000a/5.3.m4s", 1000 * ms, 1500 * ms},
		{"0_10000000a/index.m3u8", 1000 * ms, 1500 * ms},
		{"0_10000000a/5.m4s?steered=1", 1400 * ms, 1500 * ms},
		{"0_10000000a/5.0.m4s?as=300020000000c&sent-on=1", 1200 * ms, 1500 * ms},
		{"0_10000000a/5.3.m4s", 1700 * ms, 1700 * ms},
		{"0_300020000000b/index.m3u8?steered=1", 1100 * ms, 1100 * ms},
		{"0_300020000000b/5.0.m4s?steered=1", 1300 * ms, 1300 * ms},
		{"0_300020000000b/index.m3u8?steered=1&_HLS_msn=5", 1200 * ms, 1600 * ms},
		{"0_10000000a/index.m3u8?steered=1", 1200 * ms, 1500 * ms},
		{"0/5.m4s", 1300 * ms, 1300 * ms},
	} {
		for _, notice := range []time.Duration{plan.Slot, 2 * plan.Slot} {
			synctest.Test(t, func(t *testing.T) {
				m := &model{shared: true, change: SenderChange{time.Now(), time.Now().Add(notice)}}
				get := m.open()
				m.publish(1, 5)
				began := time.Now()
				time.Sleep(c.asked)
				if code := get(keyedTicket + "/camera/" + c.path).Code; code != http.StatusOK || time.Since(began) != c.ends {
					t.Errorf("%+v is answered with %d, at %v", c, code, time.Since(began))
				}
			})
		}
	}
}

func TestAnEdgeThatMayBeBehindLeavesPlaylistsToTheSender(t *testing.T) {
	for _, c := range []struct {
		link model
		path string
		want int
	}{
		{model{deaf: true}, "camera/index.m3u8", http.StatusTemporaryRedirect},
		{model{deaf: true}, "camera/0_10000000a/index.m3u8", http.StatusTemporaryRedirect},
		{model{deaf: true}, "camera/steering.json", http.StatusOK},
		{model{unsure: true}, "goal/index.m3u8", http.StatusTemporaryRedirect},
		{model{unsure: true}, "goal/index.m3u8?sent-on=1", http.StatusServiceUnavailable},
		{model{}, "camera/0_10000000a/index.m3u8", http.StatusOK},
	} {
		m := &c.link
		m.shared, m.standing.Sender = true, new(plan.EdgeID(2))
		get := m.open()
		m.publish(1, 5)
		if w := get(keyedTicket + "/" + c.path); w.Code != c.want || w.Code == http.StatusTemporaryRedirect && !strings.HasPrefix(w.Header().Get("Location"), "https://e2/") {
			t.Errorf("%s is answered with %d %v", c.path, w.Code, w.Header())
		}
	}
}

func TestTheNewPathwayOpensWithNoSegmentThatBeganAfterTheHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{shared: true, change: SenderChange{time.Now(), time.Now()}}
		get := m.open()
		m.list(1, media.Entry{Seq: 5, Parts: media.Parts}, media.Entry{Seq: 6, Parts: 2, Open: true})
		time.Sleep(plan.Slot)
		for _, want := range []bool{false, true} {
			if playlist := get(keyedTicket + "/camera/0_10000000c/index.m3u8?steered=1").Body.String(); strings.Contains(playlist, "/6.1.m4s") != want {
				t.Errorf("it is given\n%s", playlist)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAPlayerOfOneRungIsNoNewViewAtAHandover(t *testing.T) {
	for since, goesOn := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		m := &model{shared: true, change: SenderChange{Made: time.Now().Add(-since)}}
		if m.open()("good/camera/1/5.m4s"); m.last.GoesOn != goesOn {
			t.Errorf("%v after it, the link is asked for %+v", since, m.last)
		}
	}
}
