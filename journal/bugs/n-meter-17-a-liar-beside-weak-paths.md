# N-meter-17: beside many weak paths, one lying phone can hide a sag

**This is open.**

## How it showed

In the review of [N-meter-16](n-meter-16-weak-paths-hide-a-sag.md), on the meter's bench. A wire fell to a fifth under 24 phones, of which 12 had paths of 300 kbit/s. One of the others stalled in each trial.
The wire was overrated by over a quarter for 94% of the next 10 s, and for 2% with no liar. One phone of 60 did the same beside 40 weak paths. No hall was simulated, so the cost to fans is not known.

## Cause

The liar hides the relief from the sum, and the weak paths hide it from the median.

## What was tried

A sum that leaves out the twelfth of the paths that sped up least, and the twelfth that sped up most. It saw both of those sags, but not the first with two liars. With no liar it missed three of the four in `TestManyWeakPathsDoNotHideASag`, which is worse.

## Cost

None.

## Tests

`TestOnePhoneBesideManyWeakPathsCannotHideASag` is marked as expected to fail.
