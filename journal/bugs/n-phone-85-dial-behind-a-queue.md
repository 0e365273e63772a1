# N-phone-85: a phone on a jammed radio gave up each dial too soon

Found by simulating ordinary Wi-Fi evenings (`any-wifi` 56). A weak phone that had roamed dialled its radio's sender twelve times in 8 s, and had no grant meanwhile.

**Cause.** A dial waits 0.25 s for TCP, or by the least round trip. The answer was behind 0.35 s of the phone's own video. The standby kept being made anew, so its turn to be patient never came.

**Fix.** It waits twice the present round trip while the path's own edge answers. That phone then reached its sender at once, though it still stalled.
The change was first taken out, since it drew `TestAnOutageOfTheVideoFreesNoPlace` into N-link-16, and returned with the mend of that.

**Test.** `TestAPhoneBehindAQueueReachesItsSenderAtTheFirstDial`.
