# N-link-5: watchers lost their places when others roamed onto their radio

**Partly open.** Found by an independent simulation in which 44 fans walk from four radios onto a fifth within 20 s. Steady fans waited for up to 6 s.

## Cause

The locator is 2 s late. Until then a roamer's last radio, which is emptying and so grants high rungs, sends to it over the new one. At two roamers a second that takes a third of the time or more.
The new radio takes it for other traffic. Its usual time is a mean of the moments at which it was full, and it had seldom been, so that fell from 76% to 54% and recovered only as the radio emptied its queue.
The plan turned the weakest watchers away, and the link deferred them, for 5 s after the traffic had ended.

## What was tried

Twenty evenings for each, the same ones.

| | Broke promise 5 | Steady waits | Covered wait p99, s | Quality |
|---|---|---|---|---|
| Before | 15 | 53 | 4.98 | 0.868 |
| Places go by a usual time that falls over 20 s | 12 | 37 | 3.14 | 0.864 |
| Over 60 s | 12 | 35 | 2.80 | 0.864 |
| Nobody is turned away or deferred, as a bound | 2 | 9 | 2.32 | 0.862 |
| **Each roamer adds 4% of the time for 6 s, for places and deferring** | 3 | 10 | 2.26 | 0.862 |
| That, and no covered viewer is ever deferred | 2 | 9 | 2.25 | 0.862 |

The last made the strong phones of a full radio wait (`TestBugOnlyTheDearestWaitInARunOfOtherTrafficOnAFullRadio`), and was taken out again.

That left 9 of 80 new evenings. In each, several roamers came within a second, each took a turn of every round, and the sender's window held only seven. On 60 of those evenings:

| | Broke promise 5 | Covered wait p99, s |
|---|---|---|
| Before | 9 | 2.1 |
| Beside roamers, a window of up to 3.4 times, and ceilings that leave their time free | 3 | 2.5 |
| **A window of up to four times, reached sooner** | 1 | 3.2 |
| That, and no narrowing for weak phones, or floors given up sooner too | 1 | 3.1 |

## Cost

The roamers themselves wait about a second longer.
When roamers really overfill a radio, its fans share the shortage for up to 6 s before the weakest wait alone.

## What is left

In the evenings that still break, roamers leave the radio under 30% of the time for some seconds, and all its fans run dry together. Only the last radio can prevent that, by sending less to a path whose round trip has leapt. Nothing was tried for it.

About one segment an evening is also two rungs under fair.

## Tests

`TestBugWatchersKeepTheirPlacesWhenOthersRoamOntoTheirRadio`. `TestBugNoGatheringStallsAWatcher` and `TestBugNoGatheringPutsAWatcherTwoRungsUnderFair` are expected to fail.
