# N-check-6: a change of angle skipped footage that one origin still held

## How it showed

Once, in the random night with seed 71003, on a machine that kept up. One origin was cut off for 5.7 s. 0.9 s after its return a fan changed angle, to an instant
that was under 6 s old, and the picture began 2.37 s later than that. No link lied.

## Cause

Not traced. By its log, the returning origin then lacked three segments. The fan's instant was in the second of them, and the viewing began just after the third. So the phone
probably went by that origin's statement of a gap, though the other had the footage. Of two statements a phone keeps the one with the higher front, whatever it lacks.

## What was tried

No fix. Three versions of a test had fans seek into such a gap as the origin returned. None showed the bug.

## Cost

None.

## Tests

`TestBugASeekIsNotMovedByAGapThatOnlyOneOriginHas` is the last of those, and is marked as one that may fail. `make promises RUNS=night-Random SEED=71003` is the run that showed it.
