# N-plan-2: under long jitter a healed path is found again too slowly

## How it showed

Twelve fans' paths fade and heal, under 60 to 90 ms of jitter on a round trip of 4 ms. For a few segments after the 10 s that promise 5 allows, some are two rungs under fair.

## Cause

Bytes are overdue after the least round trip, so under such jitter nearly every part looks like a backlog. The samples are then of what the link keeps in flight and of the congestion
window. Both grow only with the load, so the estimate stays at about twice what the path is given, and the plan climbs a rung in several seconds.

## What was tried

This is open. The mends of [F-8](bug-f-8-estimate-stays-low.md) took such an evening from about 42 segments to 8. Going by the usual round trip had slow paths
measured up to a third too high, since their own queues are in it. Telling the plan twice the estimate of a path that shows no queue changed little here, and took the steady waits
in halls of weak paths from 15 to 96.

## Cost

None.

## Tests

`TestBugAPathThatHasHealedIsSoonUsedAgainUnderJitter` is expected to fail.
