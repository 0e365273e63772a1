package hlsserver

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-fabric/kestrel/internal/core/media"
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
