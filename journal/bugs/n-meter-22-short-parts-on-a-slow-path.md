# N-meter-22: short parts made a slow path seem healed

**Partly open.** Found by tracing the evening that [N-phone-86](n-phone-86-dip-after-a-small-fall.md)'s mend drew anew. A path of 0.48 Mbit/s was read as 1.8 and then 4.5, and its fan climbed to a rung that it could not fetch.

**Cause.** Two high samples in a row show that a path has healed, since no train is that long. But a sample adds up spells, and in a light scene those can all be short parts, each of which passes a shaper at once and is paid for in the rest that follows.

**Fix.** Under 1.4 Mbit/s, such samples raise the estimate only to twice what the last one brought with its rests counted.

| | Steady waits in 64 halls of 12 such fans near the camera | Against it |
|---|---|---|
| Before | 94 | |
| **The rests within the last sample** | 41 | |
| Those within and between both samples | 16 | After an outage, far paths recovered later: 377 long stalls on six networks of a wild night, and not 105. |
| That, for near paths only ("meter: try counting the rests within two samples of a slow path") | 16 | It drew two pinned evenings into older bugs: N-phone-63, and a sag that is convicted late. Over 210 networks of those two halls it broke 4, against 2 before and 2 now, which is noise. It could return once they are mended. |

At most doubling the estimate, and counting slow spells too, gained nothing.

**Tests.** `TestShortPartsDoNotMakeASlowPathSeemHealed`. `TestNoFanOnASlowPathClimbsIntoAWait` is expected to fail.
