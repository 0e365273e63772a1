# N-phone-34: fans on weak paths go further under fair than they must

## How it showed

Wild night 21158 has a fine ladder and only weak paths. It had 4 segments two rungs under fair where more would have fitted, and now has 94. Its steady waits fell from 28 to 13 meanwhile.

## Cause

It has not been traced. Two margins came in between, and on a fine ladder each is more than a step: a segment that begins again leaves a third of the paths free (`forestall`), and a fan who is nearly dry takes an eighth off their rates (`steady`).

## What was tried

Nothing yet.

## Cost

None.

## Tests

`TestBugFansOnWeakPathsShedNoMoreThanTheyMust`, marked as expected to fail.
