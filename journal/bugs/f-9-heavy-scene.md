# F-9: a fan stalls where one rung under fair does not fit

## How it showed

A path carries 3,800 kbit/s, the fair rung is 3,600, and ten segments are twice their nominal size. The fan waited for over a second eight times. With 24 fans on a link that was as tight, there were 156 such waits.

## Cause

The link's ceiling and the phone's floor both stopped at one rung under fair, which here needs 6,800 kbit/s. The phone's way out, after a slot of stalls, hardly worked,
since skipping a segment clears its count. Nor did the phone know how heavy its picture was.

## Fix

A link's ceiling stops at one under fair only if the whole wire could carry that in real bytes. A phone weighs each segment by its signed headers (`weight.go`). With under half of its aim in hand, it takes no more than
its paths carry, whatever its floor (`steady`, in `rung.go`). A dip in their estimates of under a second does not count. It follows its links' ceilings under the floor only if the picture is heavier than the step of the ladder above it,
since with a lighter one the floor fits wherever the fair rung does.

The judge reckoned the fair rung at nominal sizes, and so rewarded a stutter over a lower rung. It now asks for one under fair or, only where that does not fit in real bytes and the payload that loss leaves,
for the highest that does (`lab/judge/fits.go`). It reports both counts.

## Cost

By the count at nominal sizes, more segments are two rungs under fair:

| Wild night | Steady waits | Two under at nominal sizes | Two under, though more fitted |
|---|---|---|---|
| 316, before | 38 | 68 | 30 |
| 316, after | 0 | 177 | 0 |
| 327, before | 51 | 15 | 12 |
| 327, after | 0 | 157 | 0 |

## Tests

`TestAFanShedsWhereOneRungUnderFairDoesNotFit`, `TestALinkShedsWhereOneRungUnderFairDoesNotFit`, `TestAFanWhoIsRunningDryTakesNoMoreThanItsPathsCarry`, and the judge's `TestTwoRungsUnderFairAreExcusedOnlyWhereOneUnderDoesNotFit`.

## Attacked

An independent review found that fans shed where no stall forced it: [N-phone-33](n-phone-33-needless-shedding.md).
