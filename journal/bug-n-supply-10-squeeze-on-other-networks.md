# N-supply-10: a severe overload now and then has too many fans wait, or costs an epoch

## How it showed

`TestBugFansWhoWaitStallNobodyAndAllRecover` holds on its own network. With 0.006 cores for each link it failed on 7 of the networks 1 to 120. On six, 53 to 55 of the 60 fans waited, where it allows 52.
On one the epoch changed. On none did a fan stall after the hall had settled. With 0.008 cores it held on all of the networks 1 to 40. After later changes to phone and meter, the first from 41 on to fail was 103.

## Cause

Not traced. It may be the edge of [N-supply-3](bug-n-supply-3-hardly-any-processor-time.md), which has half to two thirds of the time.

## What was tried

No fix.

## Cost

None.

## Tests

`TestBugASqueezedHallKeepsItsLeaderAndAnEighthOfItsFansOnEveryNetwork` plays networks until one fails, and is marked as expected to fail.
