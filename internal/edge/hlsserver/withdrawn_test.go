package hlsserver

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
	"github.com/kestrel-fabric/kestrel/internal/hls"
)

func TestAWithdrawnTakeKeepsItsInitSegmentAndLosesItsVideo(t *testing.T) {
	const take = "good/camera~000000000001/0/"
	m := &model{init: []byte("header")}
	get := m.open()
	m.publish(1, 100)
	get("good/camera/0/index.m3u8")
	m.gone = true
	m.list(0)
	get("good/camera/0/index.m3u8")
	if header, video := get(take+"init.mp4").Body.String(), get(take+"100.m4s").Code; header != "header" || video != http.StatusNotFound {
		t.Errorf("a player of the last playlist gets %q, and then %d", header, video)
	}
}

func TestAPlayerThatIsOpenedJustAfterAWithdrawalWaitsForTheCamera(t *testing.T) {
	for _, file := range []string{"index.m3u8", "ladder.m3u8", "0/index.m3u8"} {
		synctest.Test(t, func(t *testing.T) {
			m := &model{}
			get := m.open()
			withdraw := func() {
				m.gone = true
				m.list(0)
			}
			want := func(when string, status int, within time.Duration) {
				if asked, got := time.Now(), get("good/camera/"+file).Code; got != status || time.Since(asked) > within {
					t.Errorf("%s, %s has the status %d after %v", when, file, got, time.Since(asked))
				}
			}
			m.publish(1, 100)
			withdraw()
			want("if it stays away", http.StatusNotFound, longestHold)
			want("from then on", http.StatusNotFound, 0)

			m.gone = false
			m.publish(2, 104)
			withdraw()
			var player sync.WaitGroup
			player.Go(func() { want("if it returns", http.StatusOK, 4*time.Second) })
			time.Sleep(4 * time.Second)
			synctest.Wait()
			m.gone = false
			m.publish(3, 106)
			player.Wait()
		})
	}
}

func TestAnEdgeThatStartsJustAfterAWithdrawalWaitsForTheCamera(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{gone: true, withdrawals: []media.Description{{Feed: "camera", Take: 1, Kind: media.Cutoff}, {Feed: "goal", Take: 1, Kind: media.Replay}}}
		get := m.open()
		want := func(feed string, status int, after time.Duration) {
			if asked, got := time.Now(), get("good/"+feed+"/index.m3u8").Code; got != status || time.Since(asked) != after {
				t.Errorf("%s has the status %d after %v, want %d after %v", feed, got, time.Since(asked), status, after)
			}
		}
		for _, feed := range []string{"camera~000000000001", "goal", "other"} {
			want(feed, http.StatusNotFound, 0)
		}
		want("camera", http.StatusNotFound, longestHold)

		var player sync.WaitGroup
		player.Go(func() { want("camera", http.StatusOK, 3*time.Second) })
		time.Sleep(3 * time.Second)
		synctest.Wait()
		m.gone = false
		m.publish(2, 104)
		player.Wait()
	})
}

// ffmpeg takes one failed reload for the end of the stream.
func TestAPlayersPlaylistStandsAllThroughABlackout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		get := m.open()
		m.publish(1, 100)
		before := get("good/camera/0/index.m3u8").Body.String()
		m.gone, m.blackedOut, m.listing = true, true, media.Listing{}
		time.Sleep(time.Hour)
		if during, fresh := get("good/camera/0/index.m3u8").Body.String(), get("good/camera/index.m3u8").Code; during != before || fresh != http.StatusServiceUnavailable {
			t.Errorf("a new player gets %d, and one that was watching:\n%s\nwant:\n%s", fresh, during, before)
		}
	})
}

// hls.js gives a reload up after 1.6 s, and quits once that or an error has met it on every edge.
func TestAReloadForAPartFailsOnlyAtAnEdgeThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		stop   func(*model)
		status int
		after  time.Duration
	}{
		"the camera drops":  {func(*model) {}, http.StatusOK, hls.ReloadWithin},
		"it is blacked out": {func(m *model) { m.gone, m.blackedOut, m.listing = true, true, media.Listing{} }, http.StatusOK, hls.ReloadWithin},
		"the origins stop":  {func(m *model) { m.deaf, m.standing.Planned = true, true }, http.StatusOK, hls.ReloadWithin},
		"it is cut off":     {func(m *model) { m.deaf = true }, http.StatusServiceUnavailable, longestHold},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &model{}
			get := m.open()
			m.publish(1, 100)
			before, asked := get("good/camera/0/index.m3u8").Body.String(), time.Now()
			c.stop(m)
			got := get("good/camera/0/index.m3u8?_HLS_msn=101&_HLS_part=0")
			if got.Code != c.status || time.Since(asked) != c.after || got.Code == http.StatusOK && got.Body.String() != before {
				t.Errorf("when %s it gets %d after %v:\n%s", name, got.Code, time.Since(asked), got.Body)
			}
		})
	}
}

func TestAPartThatIsWithdrawnOnceListedEndsEmptyWhenThePlaylistHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		get := m.open()
		m.publish(1, 100)
		get("good/camera/0/index.m3u8")
		m.gone, m.blackedOut, m.listing = true, true, media.Listing{}
		if got := get("good/camera~000000000002/0/100.9.m4s").Code; got != http.StatusNotFound {
			t.Errorf("a part of a take that was never listed has the status %d", got)
		}
		const blackout = 30 * time.Second
		var player sync.WaitGroup
		defer player.Wait()
		player.Go(func() {
			asked, got := time.Now(), get("good/camera~000000000001/0/100.9.m4s")
			if after := time.Since(asked) - blackout; got.Code != http.StatusOK || got.Body.Len() > 0 || after < time.Second || after > 3*time.Second {
				t.Errorf("it gets %d %q, %v after the camera's return", got.Code, got.Body, after)
			}
		})
		for range blackout / time.Second {
			time.Sleep(time.Second)
			synctest.Wait()
			get("good/camera/0/index.m3u8")
		}
		m.gone, m.blackedOut, m.withdrawals = false, false, []media.Description{{Feed: "camera", Take: 1}}
		m.publish(2, 115)
		get("good/camera/0/index.m3u8")
	})
}

func TestAPlayerThatTriesAgainJustAfterALiftWaitsForTheCamera(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{}
		get := m.open()
		m.publish(1, 100)
		m.gone, m.blackedOut, m.listing = true, true, media.Listing{}
		time.Sleep(time.Minute)
		during := get("good/camera/index.m3u8").Code
		m.blackedOut = false
		var player sync.WaitGroup
		defer player.Wait()
		player.Go(func() {
			if after := get("good/camera/index.m3u8").Code; during != http.StatusServiceUnavailable || after != http.StatusOK {
				t.Errorf("it gets %d, and after the lift %d", during, after)
			}
		})
		time.Sleep(time.Second)
		synctest.Wait()
		m.gone = false
		m.publish(2, 131)
	})
}
