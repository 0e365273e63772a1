# N-phone-34: fans on weak paths go further under fair than they must

## How it showed

Wild night 21158 has a fine ladder and only weak paths. It had 4 segments two rungs under fair where more would have fitted, and now has 94. Its steady waits fell from 28 to 13 meanwhile.

## Cause

A fan who is nearly dry takes an eighth off its paths' rates (`steady`), since a fading path reads high. On a fine ladder that is more than a step, and fans whose paths are weak but steady pay it too. `forestall` is not the cause.

## What was tried

Each is one run of night 21158.

| Change | Needless segments | Steady waits |
|---|---|---|
| None | 95 | 10 |
| No `forestall` | 116 | 14 |
| `forestall` leaves no third free | 88 | 3 |
| No eighth off | 1 | 18 |
| The eighth only while a path is under its peak | 9 | 7 |

The last changed none of these counts on eleven other wild nights. It was left out because `TestBugAFanWhoIsRunningDryTakesNoMoreThanItsPathsCarry` then stalls for 0.16 s: the peak follows a slow fade at once, so such a fade does not show.
A longer memory of each path's rate might tell a fading path from a weak one, and has not been tried.

## Cost

None.

## Tests

`TestBugFansOnWeakPathsShedNoMoreThanTheyMust`, marked as expected to fail.
