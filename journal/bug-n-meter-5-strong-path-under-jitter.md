# N-meter-5: under long jitter a strong path delivers only a few Mbit/s

## How it showed

Ten simulated fans have paths of 28 Mbit/s to an idle link. With 60 to 96 ms of jitter on a round trip of 2 to 20 ms, they sit two rungs under their fair one.
It came to light in the slowest taps of `TestJitterFarOverTheLeastRoundTripIsNotTakenForASlowWire`, where the wire's estimate is right.

## Cause

Acknowledgements come in bunches. A socket holds only 16 ms of unsent bytes, so it runs dry in each, and BBR takes what it is given for the path's rate. The link then feeds it by that lower rate.
BBR's own window goes by the least round trip and at most 100 ms of bunching, which is probably the rest. That was not confirmed, and none of this was drilled.

## What was tried

It is open. Leaving a socket unsent bytes for as long as its usual round trip is over its least mended about half. Each row is eight networks.

| Round trip, jitter, loss | Segments two rungs under, before | After | Quality before | After |
|---|---|---|---|---|
| 2 ms, 60 ms, none | 11 | 3 | 0.78 | 0.81 |
| 2 ms, 75 ms, none | 55 | 23 | 0.69 | 0.76 |
| 2 ms, 96 ms, none | 137 | 57 | 0.56 | 0.68 |
| 20 ms, 90 ms, 0.5% | 286 | 157 | 0.45 | 0.52 |

But a weak path's usual round trip has its own queue in it, which then grew. Twelve fans who lost their main path had 103 long stalls in 30 runs, against none, so it was left out.
It needs a measure of jitter that no queue can raise, such as the spread of a path's probes.

Restarting the congestion control more readily gained nothing. The slowest tap of the test above is over 1 s on 7 networks of 50, with the change or without it.

## Cost

None.

## Tests

`TestBugStrongPathsAreUsedInFullUnderLongJitter` is expected to fail.
