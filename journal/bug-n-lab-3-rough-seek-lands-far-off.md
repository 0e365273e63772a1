# N-lab-3: a rough seek in a hall that was short of capacity landed 14 s from its instant

## How it showed

On wild night 30248, a fan made three seeks within a second, the last two rough and in slow motion. The picture came 2.8 s after the last, and the judge found it 14 s off.
It was the only breach of a rule of play in 550 wild nights that had not been played before.

## Cause

It has not been traced, and may be the judge's error or the phone's. At `9105861` this evening broke another rule, and two others of the 400 after 30200 broke this one.

## What was tried

Nothing yet. It is open.

## Tests

`TestBugARoughSeekThatHasToWaitLandsAtItsInstant`, marked as expected to fail.
