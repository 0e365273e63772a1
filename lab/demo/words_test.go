package demo_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-fabric/kestrel/lab/rig"
)

func TestThePageLeavesAWithdrawnReplayAndSaysSo(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	open := func(t *testing.T, name string) {
		e.cutGoal(t, name, 10)
		e.watch(t, name)
		e.await(t, `now.innerText === "Goal" && video.currentTime > 0.2 && video.currentTime < 9`)
	}
	withdraw := func(t *testing.T, name string) {
		_, err := e.Origins.Withdraw(t.Context(), name)
		rig.Must(t, err)
		e.await(t, `news.textContent === "That replay has been taken down." && now.innerText === "camera1" && notice.hidden`)
		e.wantPicture(t, 10*time.Second)
	}
	e.tell(t, []step{{"while it plays", func(t *testing.T) {
		open(t, "playing")
		withdraw(t, "playing")
	}}, {"while it is paused, though not for a new event", func(t *testing.T) {
		open(t, "paused")
		e.do(t, "tap", "#pause")
		_, err := e.Origins.StartEvent(t.Context(), "Next")
		rig.Must(t, err)
		e.await(t, "replays.children.length === 0")
		time.Sleep(2500 * time.Millisecond)
		if title := eval[string](t, e.browser, "now.innerText"); title != "Goal" {
			t.Fatalf("a replay that has only left the list has given way to %s", title)
		}
		withdraw(t, "paused")
	}}})
}

func TestAPausedReplayGoesSoonAfterThePhoneIsBackOnline(t *testing.T) {
	e := phonesOpen(t)
	e.do(t, "goto", "https://"+e.public(0)+"/#ticket="+e.ticket(t))
	e.awaitPlay(t, 2)
	var all []string
	for link := range e.Venue.Links {
		all = append(all, e.public(link))
	}
	for _, outage := range []struct {
		name       string
		begin, end func()
	}{
		{"known", func() { e.do(t, "offline", "true") }, func() { e.do(t, "offline", "false") }},
		{"closed", func() { e.air.walk(all...) }, func() { e.air.walk() }},
		{"silent", func() { e.air.vanish(all...) }, func() { e.air.walk() }},
	} {
		e.cutGoal(t, outage.name, 10)
		e.watch(t, outage.name)
		e.await(t, `now.innerText === "Goal" && video.currentTime > 0.2 && video.currentTime < 9`)
		e.do(t, "tap", "#pause")
		time.Sleep(time.Second)
		outage.begin()
		_, err := e.Origins.Withdraw(t.Context(), outage.name)
		rig.Must(t, err)
		time.Sleep(5 * time.Second)
		outage.end()
		back := time.Now()
		e.await(t, `now.innerText === "camera1"`)
		if t.Logf("after a %s outage, it stayed for %v", outage.name, time.Since(back)); time.Since(back) > 4*time.Second {
			t.Error("that is over 4 s")
		}
		e.awaitPlay(t, 1)
	}
}

func TestARevokedFanIsToldSo(t *testing.T) {
	e := phonesOpen(t)
	e.do(t, "goto", "https://"+e.public(0)+"/#ticket="+e.rig.Ticket(77))
	e.awaitPlay(t, 1)
	rig.Must(t, e.rig.Operator().Revoke(t.Context(), 77, true))
	e.await(t, `notice.innerText.includes("The venue has revoked it")`)
}

func TestAReplaysTitleShowsOnASmallScreen(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.cutGoal(t, "goal", 4)
	for _, size := range []string{"320x568", "320x480", "360x640", "320x660", "375x667"} {
		e.do(t, "resize", size)
		e.await(t, `replays.querySelector("span")?.getBoundingClientRect().bottom <= shelf.getBoundingClientRect().bottom`)
		e.picture(t, size)
	}
}

func TestAStoppedCameraCanBeRewoundAfterATapOnLive(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.awaitPlay(t, 20)
	e.stop()
	for round := range 2 {
		t.Log("round", round)
		e.awaitNotice(t, "This camera is off the air")
		time.Sleep(time.Second) // for the link's word on the window
		e.scrub(t, "0")
		e.wantPicture(t, 10*time.Second)
		e.do(t, "tap", "#live")
	}
}

func TestTheLibraryFollowsAPauseOfItsElement(t *testing.T) {
	e := phonesOpen(t)
	e.cutGoal(t, "goal", 10)
	e.do(t, "goto", "https://"+e.public(0)+"/") // with no ticket, the page leaves its element alone
	skippedMs := eval[float64](t, e.browser, fmt.Sprintf(`(async () => {
		const { Kestrel } = await import("/player/main.js"), sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
		const playback = (await Kestrel.connect({ url: origin, ticket: %q })).play(video, "goal");
		while (video.currentTime < 0.5) await sleep(50);
		video.pause();
		const { atMs } = playback.showing();
		await sleep(5000);
		const resumed = performance.now();
		await video.play();
		await sleep(1000);
		return playback.showing().atMs - atMs - (performance.now() - resumed);
	})()`, e.ticket(t)))
	if skippedMs > 500 {
		t.Errorf("it skipped %.0f ms", skippedMs)
	}
}

func TestAFanCanRewindPastAnEncodersRestart(t *testing.T) {
	e := phonesOpen(t)
	e.enter(t)
	e.stop()
	stopped := time.Now()
	e.awaitNotice(t, "This camera is off the air")
	e.film(t)
	e.await(t, `notice.hidden && time.innerText === "Live"`)
	e.enter(t) // as a fan who never saw the first take
	since := time.Since(stopped)
	reach := eval[float64](t, e.browser, `scrubber.value = 0, scrubber.dispatchEvent(new Event("input")), Number(time.innerText.match(/\d+/))`)
	if reach <= since.Seconds() {
		t.Errorf("the scrubber goes back %.0f s, and the last take ended %.0f s ago", reach, since.Seconds())
	}
	e.do(t, "eval", `scrubber.dispatchEvent(new Event("change"))`)
	e.awaitPlay(t, 1)
	if behind := eval[float64](t, e.browser, `Number(time.innerText.match(/\d+/))`); behind <= since.Seconds() {
		t.Errorf("it plays %.0f s behind, and the last take ended %.0f s before the scrub", behind, since.Seconds())
	}
}
