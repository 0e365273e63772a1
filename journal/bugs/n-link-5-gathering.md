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

The last made the strong phones of a full radio wait (`TestOnlyTheDearestWaitInARunOfOtherTrafficOnAFullRadio`), and was taken out again.

That left 9 of 80 new evenings. In each, several roamers came within a second, each took a turn of every round, and the sender's window held only seven. On 60 of those evenings:

| | Broke promise 5 | Covered wait p99, s |
|---|---|---|
| Before | 9 | 2.1 |
| Beside roamers, a window of up to 3.4 times, and ceilings that leave their time free | 3 | 2.5 |
| **A window of up to four times, reached sooner** | 1 | 3.2 |
| That, and no narrowing for weak phones, or floors given up sooner too | 1 | 3.1 |

A roam that loses no packet also shows at the last radio: the path's round trip leaps, while that radio has little queue. Such a path is now fed only at its measured rate, and told the lowest rung. On 60 evenings, by [the stricter judge](n-check-19-judge-narrower-than-promise-5.md):

| | Broke promise 5 | Steady waits | Segments two under | Covered wait p99, s |
|---|---|---|---|---|
| Before | 19 | 13 | 32 | 3.0 |
| Fed at its measured rate | 13 | 0 | 15 | 2.5 |
| **That, and told the lowest rung** | 9 | 0 | 10 | 2.3 |
| That, and floors that count all the roamers' time as free | 9 | 7 | 4 | 2.8 |

Nearly all that still broke had a strong phone at the lowest rung where rung 2 was just fair. Its new access point had rated it a fifth to a half too low. So a floor of rung 1 got more doubt:

| | Gatherings broken, of 120 | Their steady waits | Busy radios broken, of 295 |
|---|---|---|---|
| Before | 26 | 2 | 13 |
| A fifth more, for everybody | 5 | 2 | 20 |
| 35% more, for everybody | 11 | 7 | |
| Radios that aim to have 2 s in hand, and not 1.5 | 33 | 2 | |
| Before, on other seeds | 28 | 2 | |
| **A fifth more, for 30 s after a roam**, on those | 12 | 1 | They have no roams |

## Cost

The roamers themselves wait about a second longer, and the higher floors add 8% to their long stalls.
When roamers really overfill a radio, its fans share the shortage for up to 6 s before the weakest wait alone.

## What is left

About one evening in 60 has a steady wait, and one in ten a segment two rungs under fair. Roamers lower the usual time by a sixth or more, and an access point may be wrong by more than any margin.

## Tests

`TestWatchersKeepTheirPlacesWhenOthersRoamOntoTheirRadio`, `TestAPhoneWhoseRoundTripLeapsIsToldTheLowestRung`, `TestARoamerThatIsUnderratedKeepsAFloorAboveTheLowestRung`. `TestNoGatheringStallsAWatcher` and `TestNoGatheringPutsAWatcherTwoRungsUnderFair` are expected to fail.
