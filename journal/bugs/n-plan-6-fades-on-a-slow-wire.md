# N-plan-6: fans wait where paths fade on a wire that has sagged

## How it showed

It is what is left of [N-plan-5](n-plan-5-fade-on-a-slow-wire-with-room.md): 19 of 24 evenings with a slow wire and true fades break promise 5. Some of those may need no fade, and be [N-meter-10](n-meter-10-sag-under-a-little-loss.md).
This hall needs both. A wire silently falls to an eighth, and seven of its twenty paths fade 12 to 18 s later.

| Simulated, on four networks | Steady waits |
|---|---|
| The silent sag and the fades | 24, 2, 4 and 12 |
| The sag alone | None |
| Both, but the link is told of its wire | None |

## Cause

This hall was not traced. On a slow wire a link must guess whether a low sample is the path's rate or only its share, and it lets those that the share explains count only over 20 s.

## What was tried first

The fixes of [F-B](f-b-wire-stays-slow.md) and N-plan-5 each moved that guess. On the 24 evenings, the first was followed by more waits, and the second traded some of those for segments two rungs under fair.

## Fix

The sag is seen, and the slow wire is paced, so most samples of its paths are taken while it is not full: see [N-meter-10](n-meter-10-sag-under-a-little-loss.md). That mends this hall. Of twelve drawn halls with a sag and fades,
some still have segments two rungs under fair, as that page counts.

## Cost

That of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).

## Tests

`TestFansOutlastFadesOnASlowWire`.
