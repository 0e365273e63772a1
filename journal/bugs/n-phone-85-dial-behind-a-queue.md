# N-phone-85: a phone on a jammed radio gives up each dial too soon

**This is open.** Found by simulating ordinary Wi-Fi evenings (`any-wifi` 56). A weak phone that had roamed dialled its radio's sender twelve times in 8 s, and had no grant meanwhile.

**Cause.** A dial waits 0.25 s for TCP, or by the least round trip. The answer was behind 0.35 s of the phone's own video. The standby kept being made anew, so its turn to be patient never came.

**Tried.** Waiting twice the present round trip while the path's own edge answers ("phone: try waiting for a dial that is behind the path's own queue"). That mends the test, and that phone reached its sender at once, though it still stalled.
It draws `TestBugAnOutageOfTheVideoFreesNoPlace` anew, which then shows another bug: that test fails on 9 of 12 networks without the change, and on 11 with it. The change should return once that bug is mended.

**Test.** `TestBugAPhoneBehindAQueueReachesItsSenderAtTheFirstDial` is expected to fail.
