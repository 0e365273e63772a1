# N-plan-2: under long jitter a healed path is found again too slowly

## How it showed

Twelve fans' paths fade and heal, under 60 to 90 ms of jitter on a round trip of 4 ms. For a few segments after the 10 s that promise 5 allows, some are two rungs under fair.

## Cause

Bytes are overdue after the least round trip, so under such jitter nearly every part looks like a backlog. The samples are then of what the link keeps in flight and of the congestion
window. Both grow only with the load, so the estimate stays at about twice what the path is given, and the plan climbs a rung in several seconds.

## Fix

Bytes are overdue only after the path's jitter too, and the socket is fed through it ([N-meter-5](n-meter-5-strong-path-under-jitter.md)). With 60 and 90 ms of jitter, six evenings had 155 segments two rungs under, and twelve now have none. Two of those have a steady wait, against one of the six.

Going by the usual round trip had slow paths measured up to a third too high, since their own queues are in it. So the allowance is only for paths whose handshake showed jitter.

## Reopened

That mended only the most of it. The test played two networks, and passed on them by luck. Its hall breaks promise 5 on 9 of 24 networks, both before and after
[trials](n-meter-10-sag-under-a-little-loss.md) took the place of probes. That change drew the networks anew, and the first now fails.

## Cost

Under real jitter a weak path shows a backlog less often, and can read higher: see [N-plan-10](n-plan-10-weak-paths-under-jitter.md).

## Tests

`TestAPathThatHasHealedIsSoonUsedAgainUnderJitter` is expected to fail. It plays the same hall on up to 40 networks, the first two among them.

## Attacked

One phone could move the wire's median: see [N-plan-12](n-plan-12-one-phone-fakes-jitter.md). A busy machine did not, in an independent review's one trial: of 1,000 TLS handshakes over loopback, 200 at a time on one
loaded core, none had a smoothed round trip over 0.1 ms above its least.
