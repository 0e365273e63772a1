# N-phone-34: fans on weak paths go further under fair than they must

## How it showed

Wild night 21158 has a fine ladder and only weak paths. It had 4 segments two rungs under fair where more would have fitted, and then had 94. Its steady waits fell from 28 to 13 meanwhile.

## Cause

A fan who was nearly dry took an eighth off its paths' rates (`steady`), since a fading path reads high. On a fine ladder that is more than a step, and fans whose paths were weak but steady paid it too. `forestall` is not the cause.

## What was tried

Each is one run of night 21158.

| Change | Needless segments | Steady waits |
|---|---|---|
| None | 95 | 10 |
| No `forestall` | 116 | 14 |
| `forestall` leaves no third free | 88 | 3 |
| No eighth off | 1 | 18 |
| The eighth only while a path is under its peak | 9 | 7 |

The last changed none of these counts on eleven other wild nights. It was left out because `TestAFanWhoIsRunningDryTakesNoMoreThanItsPathsCarry` then stalls for 0.16 s: the peak follows a slow fade at once, so such a fade does not show.

## Fix

The eighth is taken off only where the paths carry under seven eighths of the grant. They have then faded since the plan, and a weak but steady path never has.

| Night 21158 | Needless segments, before | After | Steady waits, before | After |
|---|---|---|---|---|
| Network 1 | 99 | 5 | 6 | 11 |
| Network 2 | 98 | 4 | 2 | 8 |
| Network 3 | 96 | 4 | 2 | 9 |

That is as few as before the margin. What is left is where a rung fits by 1 or 2%, which is within the error of a path's rate. In a trial with other changes, going under the floor only for a forecast stall left 3, but gave 76 waits.
Taking 12 kbit/s off each path gave about 55, and saved no waits.

## Cost

The margin also refilled buffers, so that night has more steady waits again, though fewer than the 28 that it had before there was one.

## Tests

`TestAFanOnAWeakSteadyPathKeepsToItsFloor`. `TestFansOnWeakPathsShedNoMoreThanTheyMust` shows what is left, and is marked as expected to fail.

## Attacked

An independent review played [16 hard wild nights](n-phone-33-needless-shedding.md#attacked) with and without the fix. Needless segments fell from 141 to 34, of which 91 were on night 21158. Steady waits rose from 135 to 162:
by 11 on that night, 9 on 30590 and 5 on 30064, which all have weak paths and were broken already. The fix was kept. `TestAFanOnAWeakSteadyPathKeepsToItsFloor` fails without it.
