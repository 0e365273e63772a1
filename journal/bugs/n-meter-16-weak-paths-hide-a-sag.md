# N-meter-16: where most paths are weak, a link misses a sag of its wire

## How it showed

An independent review of [N-meter-12](n-meter-12-a-liar-hides-a-sag.md)'s mend played 120 sags on the meter's bench, under 8 to 60 honest phones of which up to three quarters had weak paths.
In 21 that had been followed before, the wire was now overrated by a quarter or more, and often for as long as the sag lasted. No release had this.

## Cause

A trial went by its median path. A path that is slower than its share of the slow wire does not speed up when the link holds back. If most are like that, the median shows nothing, though the other paths carry most of the bytes.

## Fix

A trial goes by the sum or the median, whichever shows more (`meter/trial.go`). The 120 sags are then followed as they were by the sum, and liars hide no more than they did from the median.
A median that is weighted by each path's rate was built too. It still missed 7 of the 21.

## Cost

Phones that speed up on purpose in a trial can again have a whole wire called slow while all of its other paths are weak, as they could with the sum. The median alone withstood more of them.

## Tests

`TestManyWeakPathsDoNotHideASag`.

## Attacked

An independent review played 36 sags and 72 fades on the bench, with and without liars. The mend was never worse than the median alone, and its test fails without it.
What liars can still do is open as [N-meter-17](n-meter-17-a-liar-beside-weak-paths.md) and [N-meter-18](n-meter-18-a-twelfth-sways-a-trial.md).
