# N-plan-14: long after a blackout, a fan on a lossy link is two rungs under fair

## How it showed

Sixteen fans' good paths all but stop for 1 to 2 s, on links with 2% loss and a round trip of 70 ms. On 2 networks of 12, a segment or two were two rungs under fair over 10 s later.

## Cause

Not traced. With [N-plan-7](bug-n-plan-7-hope-told-as-a-rate.md)'s mend and those beside it turned off, none of the 12 broke. With no blackout, one did.

## What was tried

This is open. N-plan-7's file has the one remedy that was tried, and why the mend stays.

## Cost

None.

## Tests

`TestBugFansAreFairTenSecondsAfterABlackout` is expected to fail.
