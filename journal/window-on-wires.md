# The radios' window, tried on wires

The hope was that one estimator would serve both, and replace the trials by which a link tells a slow wire from many weak paths.
It lost, and the trials stay. The experiment is 9a1963f5.

Simulated, seed 1. Each cell is the covered wait at p99, the long stalls, and the quality.

| | `sagging-wires` | `standing-crowd` | `thin-paths` | Four `any-night`s |
|---|---|---|---|---|
| The trials | 0.87 s, 0, 0.866 | 1.33 s, 1, 0.891 | 0.60 s, 0, 0.906 | 0.28 s, 0, 0.820 |
| Neither | 15.5 s, 562, 0.894 | 1.33 s, 1, 0.891 | 0.58 s, 0, 0.907 | 0.31 s, 0, 0.822 |
| A fixed window, 50 ms of queue | 10.2 s, 206, 0.860 | 2.86 s, 165, 0.789 | 0.54 s, 0, 0.832 | 0.25 s, 0, 0.808 |
| One that follows the estimate, 50 ms | 1.56 s, 12, 0.841 | 3.94 s, 695, 0.727 | 0.63 s, 0, 0.851 | 0.26 s, 0, 0.806 |
| The same, 100 ms | 10.9 s, 224, 0.878 | 1.79 s, 10, 0.878 | 4.34 s, 5, 0.907 | 0.27 s, 0, 0.820 |
| The same, and no path is blamed while it is full | 2.43 s, 41, 0.872 | 2.13 s, 22, 0.868 | 3.91 s, 3, 0.906 | 0.28 s, 0, 0.820 |

## Why

These causes are inferred from the table, and were not traced. On a radio a weak path is what makes the link slow, so there is nothing to tell apart. On a wire
each path has a ceiling of its own, and its bytes wait there without using the wire. A window that is short enough to fill in a sag also fills
when the crowd stands up, and then idles a good wire. One that is long enough for weak paths never fills in a sag, since each path's estimate falls to its share, and its socket
then takes less.

So some test is needed of whether the paths speed up when fewer are served, and that is what a trial is. Not tried: making that test continuous, by shrinking
the window for as long as no less is delivered.

## One part of it may yet serve wires

A slow wire's estimate can be 2% high. Its queue then stands, every path gets an equal share whatever its deadline, and a fan who needs more runs dry
while the link has over a second of slack. a83e6cb9 has the link write 7% less while the first path in its queue is far behind the rest, as a radio does.

| The mean of each evening's wait at p99, and the evenings that broke promise 5 | Without | With |
|---|---|---|
| A sag to a third over mixed paths, 200 networks | 0.83 s, 3 | 0.30 s, 0 |
| A wire that is slow from the start, over far paths, 80 networks | 1.25 s, 3 | 1.04 s, 5 |

It is not in the tree, because `TestFansOutlastFadesOnASlowWire` then failed on one of its networks, and that was not traced.

Those counts also show that these tests pass on their own few networks partly by luck. At f23da6c the first evening broke on 1 network of 100, and the second on 5 of 80.
So any change of timing can turn one red.

## What a trial is for

Many weak phones look like one slow wire. To tell them apart, the edge sends less for about half a second, and sees whether the paths speed up.
Until a path has been measured, its rate is taken to be the phone's signal, or 20 Mbit/s.
