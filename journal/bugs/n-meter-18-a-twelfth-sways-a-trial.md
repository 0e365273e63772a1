# N-meter-18: where every path has faded, a twelfth of the phones can make a whole wire seem slow

**This is open.**

## How it showed

In the review of [N-meter-16](n-meter-16-weak-paths-hide-a-sag.md), on the meter's bench. The paths of 24 phones faded to 2 Mbit/s, over a whole wire of 144. Two of them acknowledged late, and at once in each trial.
After 10 s the wire was rated at 44 Mbit/s, and at 143 if the two stayed slow. Three phones of 36 could do it too, but not four of 48 or five of 60. The threat model says that it takes over a twelfth.
At 1.5 or 1.7 Mbit/s, a trial of those 24 erred with no liar. No hall was simulated, so the cost to fans is not known.

## Cause

A trial's relief also counts how far the backlogs have shrunk for each byte delivered. Phones that speed up take bytes with no backlog. That factor is held to the paths' speeding up only if a quarter of the bytes were timed.
So it makes no difference whether a trial goes by the sum or the median.

## What was tried

Always holding it to their speeding up. No whole wire was then called slow in these cases, but four of the meter's tests of true sags failed.

## Cost

None.

## Tests

`TestATwelfthOfThePhonesCannotSwayATrialOfFadedPaths` is marked as expected to fail.
