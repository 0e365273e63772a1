# N-phone-33: fans go two rungs under fair in a heavy scene that their buffers would outlast

## How it showed

An independent review of [F-9](f-9-heavy-scene.md) found wild nights with no stall at all, and up to 106 segments two rungs under fair. Wild night 21029 had had none before that fix.

## Cause

In a picture that was heavier than a step of the ladder, a phone followed its links' ceilings under its floor as soon as it had under half of its aim in hand. That can be over 2 s.
A ceiling also keeps back room to refill buffers, so it is lower than what fits. And a tight floor held the phone at its base until then, so that it went from there to two rungs under in one step.

## Fix

A phone follows the ceilings under its floor only if one more segment at the floor, brought at its share, would stall it for about 0.5 s. At first it went under with 0.4 s still in hand, which left 15 such segments
in wild night 21029. Promise 5 allows a short stall, and does not allow such a segment. It asks that anew at each rung. A tight floor gives way by one rung sooner.

The same forecast was tried for the paths' own rates, which dip under loss. On 48 hard wild nights it saved 5 of 273 segments, and steady waits rose from 79 to 87, since a path's rate lags a fade. It was left out.
So was a forecast in the link's ceiling, which let the phones that could shed within the promise run dry.

## Cost

Buffers run lower in such a scene. On 48 hard wild nights, segments two rungs under fair fell from 632 to 273, and those where more would have fitted from 158 to 39. Steady waits rose from 71 to 79, on nights that were broken already.
On 98 further wild nights, waits and quality were unchanged, and two more nights held. Those figures are of the first version. Wild night 21029 now has no such segment and no steady wait, on three networks.
A scene that outlasts the buffers now costs a short stall before the rung falls.

## Tests

`TestNobodyShedsForAHeavySceneThatBuffersOutlast`. `TestNobodyShedsAtTheEndOfAHeavyScene`.

## Attacked

An independent review found that the last fix doubled the waits of one night, which is [N-phone-51](n-phone-51-under-the-floor-and-still-stalling.md). It played the same wild nights with each version, on one network:
16 that were known to break, most in heavy scenes, and 23001 to 23090, which were new. Each cell has broken nights, steady waits, segments two rungs under fair, and those of them where more fitted.

| | 16 hard nights | 90 new nights |
|---|---|---|
| Before the last fixes of this and N-phone-34 | 16, 135, 516, 141 | 2, 1, 1, 1 |
| N-phone-34's alone | 15, 162, 437, 34 | not played |
| Both | 14, 220, 403, 35 | 2, 1, 1, 1 |
| Both, with N-phone-51 and 52 mended, as now | 14, 168, 420, 36 | 2, 1, 1, 1 |
| That, with [one forecast](n-meter-7-hang-before-a-segment.md#attacked), which was left out | 12, 134, 454, 45 | 2, 2, 1, 1 |

So the hard nights have 33 more waits than before, and 105 fewer needless segments. `TestNobodyShedsAtTheEndOfAHeavyScene` fails without the fix.
