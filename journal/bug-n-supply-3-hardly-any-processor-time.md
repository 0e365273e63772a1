# N-supply-3: on links with hardly any processor time, the few fans who play still stall

## How it showed

This is what is left of [F-O](bug-f-o-overload.md). In one drill of 1,200 seats on 8 links with 0.23 cores, about an eighth of their need, 30 to 66 fans played and they stalled. The controllers changed epoch 3 times.
All played again within 4 s of the cause going. Before F-O was mended, 5 to 24 played, the epoch changed 10 times, and all played after 10 s.

One of three drills on a quarter of the time had a change of epoch too, in its first seconds.

## Cause

Not traced in full. In the simulation, the reports and statuses of the fans who wait are then most of what a link has time for. In the drill the links were silent for seconds, all at once. A controller then waits
before it plans, for longer after a longer silence, and each standby that took over said that plans were late. It had probably heard a batch that the leader had not.

## What was tried

Only F-O's mends. Fans who wait cannot report much less often, since the controller forgets a report after 3 s. That, and the 4 s between statuses, would have to grow with the overload.
Statuses every 12 s are not enough alone: 24 of 30 simulated squeezes, to between 0.003 and 0.005 cores, failed with them, and 26 without.

## Cost

None.

## Tests

`TestBugSomeFansPlayOnLinksWithHardlyAnyProcessorTime` is marked as expected to fail.
