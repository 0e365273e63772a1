# T53-9: across a camera's hole the page told a wrong time, and changed instant without a word

Found by an independent tester, whose camera was off for 10 s. A picture of 34 s ago was called "−24 s", and a paused change into the hole showed one of 8 s later.

**Cause.** Media time leaves a hole out, and the page went by media time for both.

**Mend.** The time shown adds the holes since that picture. A change of angle compares the two capture times, and says what it skips.

**T57-2.** That mend counted a hole twice if the fan was paused when it came, as another tester found. A paused phone hears nothing, so its window's end runs on by the clock. Only the holes before its last word are added now.

**Tests.** `TestAHoleDuringAPauseIsNotCountedTwice`, `TestTheTimeShownCountsACamerasHole`, `TestAChangeIntoACamerasHoleKnowsWhatItSkips`. Only the tester's script, in Chromium, shows the page saying them.
