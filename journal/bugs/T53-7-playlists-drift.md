# T53-7: HLS and DASH cameras were dated once

A tester's camera filmed 29.97 pictures a second and stamped 30. After 4.5 minutes it was 0.26 s off, and not in doubt.

**Cause.** When segments appeared was used only to doubt the lag, from 0.3 s on.

**Mend.** The lag follows that by up to a millisecond a second. A step of over 0.3 s is not followed, since it [may be a delay](T8-5-gap-longer-than-its-stamps.md), and stays in doubt.

**Cost.** Drift uses the lag up, so HLS is then opened anew, as DASH was. For that camera it is a hole in about an hour.

**Open** for a smaller step, which takes minutes to follow. A playlist is looked at each 0.1 s, so two sightings differ by up to that before any jitter of the packager. Looking more often has not been tried. `TestBugAShortHiddenLossInAPlaylistIsDatedOrDoubted`

`TestBugAPlaylistsDriftIsFollowed`, `TestAPlaylistThatHasDriftedThroughItsLagIsOpenedAnew`
