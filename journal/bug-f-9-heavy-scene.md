# F-9: a fan stalls where one rung under fair does not fit

## How it showed

A path carries 3,800 kbit/s, the fair rung is 3,600, and ten segments are twice their nominal size. The fan waits for over a second eight times.

## Cause

The link's ceiling and the phone's floor both stop at one rung under fair, which here needs 6,800 kbit/s. The phone's way out, after a slot of stalls, hardly works,
since skipping a segment clears its count.

## What was tried

This is open. Going down to the highest rung that fits ended the waits on two wild nights. But the judge reckons the fair rung at nominal sizes, and counts each such segment as a
breach. So the mend needs a rule that goes by real bytes, and changes to both phones.

## Cost

None.

## Tests

`TestBugAFanShedsWhereOneRungUnderFairDoesNotFit` is expected to fail.
