# N-supply-3: on links with hardly any processor time, the few fans who play still stall

## How it showed

This is what is left of [F-O](f-o-overload.md). In one drill of 1,200 seats on 8 links with 0.23 cores, about an eighth of their need, 30 to 66 fans played and they stalled. The controllers changed epoch 3 times.
All played again within 4 s of the cause going. Before F-O was mended, 5 to 24 played, the epoch changed 10 times, and all played after 10 s.

One of three drills on a quarter of the time had a change of epoch too, in its first seconds.

## Cause

Rounds of statuses made ticks of seconds, so that batches came too late and standbys took over. That is mended with [N-supply-10](n-supply-10-squeeze-on-other-networks.md).

What is left is the cost of the fans who wait. In the simulation, a link with 0.003 cores has 3 ms a second. Their reports take about 0.6 ms of that, their statuses 0.9, and the ticks themselves 1.2.
At the onset, reading what 60 phones send takes all 3, so ticks still last 2 s, and it is over 18 s before the places have settled.

## What was tried

N-supply-10's mends. With 0.004 cores, half of 16 simulated squeezes now pass, where none did. With 0.003 none does, but 3 to 6 of the 60 fans play, where on 15 networks of 16 nobody did.
The epoch changes in 2 of those 16, where it did in 11.

Fans who wait cannot report much less often, since the controller forgets a report after 3 s. That, and the 4 s between statuses, would have to grow with the overload.
Statuses every 12 s were not enough alone: 24 of 30 simulated squeezes, to between 0.003 and 0.005 cores, failed with them, and 26 without.

## Cost

None.

## Tests

`TestSomeFansPlayOnLinksWithHardlyAnyProcessorTime` is marked as expected to fail.
