# T53-7: HLS and DASH cameras were dated once

A tester's camera filmed 29.97 pictures a second and stamped 30. After 4.5 minutes it was 0.26 s off, and not in doubt.

**Cause.** When segments appeared was used only to doubt the lag, from 0.3 s on.

**Mend.** The lag follows that by up to a millisecond a second. A step of over 0.3 s is not followed, since it [may be a delay](T8-5-gap-longer-than-its-stamps.md), and stays in doubt.

**Cost.** Drift uses the lag up, so HLS is then opened anew, as DASH was. For that camera it is a hole in about an hour.

A smaller step was then followed in silence, which takes minutes. A playlist was looked at each 0.1 s, so two sightings differed by up to that.
It is now looked at each 25 ms while a segment is due, and the lag is in doubt from 75 ms on, until it has followed. The third late segment appears just as the first is due to play.
That costs about twice the requests, and a packager whose segments come unevenly is in doubt more often. `TestAShortHiddenLossInAPlaylistIsDatedOrDoubted`

`TestAPlaylistsDriftIsFollowed`, `TestAPlaylistThatHasDriftedThroughItsLagIsOpenedAnew`
