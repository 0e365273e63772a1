# N-meter-2: a wire that is slow from the start was seen late, or never, where paths were far

## How it showed

The hall of [N-meter-1](n-meter-1-wire-slow-from-the-start.md), with 38 ms of delay, no signal readings and eight arrivals a second, had 5 to 9 steady waits on each of four networks.
It had none if the links are told what their wires carry.

The first mends of the meter had made it worse: over six networks, from 2 steady waits to 37. They had also lengthened the waits as wires sag, most under jitter.

## Cause

Traced against the simulated wire, there were three.

- A probe was judged by its path's usual round trip, which was learnt while the wire was not suspected. A queue that grew slowly became usual, and with 400 ms of it all probes passed.
- Probes could lower the estimate only if the paths also seemed to want half as much again as the wire delivered. Far paths that have been measured at their share never do.
- The bound on the bytes in flight was one and a half usual round trips, so it grew with jitter, and with that queue.

## Fix

The signal is that a queue at the wire delays nearly every probe, even those that jitter spares.

- A probe is due halfway from the least round trip to the usual one, so a queue cannot hide by becoming usual. The wire is jammed when three viewers in four have waited, where it was three probes in ten.
- A jammed wire is full, whatever the paths seem to want, if the round trips bear that out. A probe with hardly anybody ahead of it cannot jam it.
- The bound is the usual round trip and half of the least, and gives way to probes that pass.
- A deep fall with no gap in the arrivals is no stop, and is announced at once.

These were built, measured and left out:

| Trial | Result |
|---|---|
| No check of the round trips | An idle link with ten fans under 96 ms of jitter believed a sixth of its wire on most networks |
| Counting probes with nobody ahead | Wild night 113, of weak paths, had 65 steady waits on three networks, against 3 |
| A bound that grows for as long as probes pass | Sags under 60 ms of jitter waited 1.9 s, against 0.3 |
| Statuses as probes; a longer rest before a probe counts; keeping back more after a fall; a status as soon as the ceiling falls | No gain beyond the noise |

## Cost

All are simulated halls of 48 to 225 fans, with round trips of 6 to 120 ms and up to 90 ms of jitter. The wait is the mean of each run's covered p99.

| Evenings | Runs | Steady waits before | After | Wait before, s | After | Quality before | After |
|---|---|---|---|---|---|---|---|
| A wire that is slow from the start | 36 | 31 | 1 | 3.38 | 1.46 | 0.869 | 0.884 |
| Two wires sag | 28 | 1 | 0 | 0.63 | 0.66 | 0.874 | 0.864 |
| Four wires of six sag to a third | 5 | 0 | 0 | 0.23 | 0.29 | 0.832 | 0.834 |
| Four sag under 60 ms of jitter | 5 | 0 | 0 | 0.38 | 0.34 | 0.819 | 0.815 |
| All six sag mildly | 5 | 0 | 0 | 0.20 | 0.26 | 0.836 | 0.841 |
| The crowd stands up | 20 | 0 | 0 | 0.65 | 0.56 | 0.830 | 0.832 |
| Two wires of three fail and heal | 8 | 0 | 0 | 1.36 | 1.57 | 0.760 | 0.759 |
| No fault | 12 | 0 | 0 | 0.24 | 0.30 | 0.836 | 0.830 |

The tighter bound leaves a few percent of a slow wire unused under jitter. With a round trip of 120 ms and 0.5% loss, about one network in four still has one steady wait.
On wild night 61 a link restarts beside 90 very weak paths, and takes its wire for slow for some seconds. Steady breaches there are as few as before, but long stalls are about twice as many.

## Tests

`TestAWireThatIsSlowFromTheStartIsSeenOverFarPaths`, `TestProbesShowAFullWireWhereRoundTripsBearThemOut`, `TestProbesWithNobodyAheadDoNotJamAWire` and `TestOthersHearOfADeepSagAsSoonAsItIsMeasured`.

## Attacked

An independent review found two costs: [N-meter-8](n-meter-8-far-sag.md) and [N-meter-9](n-meter-9-restart-beside-weak-paths.md).
The longer waits with no fault are all in the hall with 80 ms of jitter (0.26 to 0.35 s). There most probes can wait by chance, and the wire is rated a tenth low for a while.
A second review played such a hall of 64 fans on 30 networks. Every promise held on each, with no long stall. The slowest 1% waited 0.19 to 0.68 s.

With 5 to 9 viewers on a link, sags had 22 long stalls in place of 56. Of 40 unseen wild nights three were broken, and four before.
A standing crowd and a sag were each drilled once with 72 seats, on busy cores, and kept every promise. The crowd waited 0.20 s (0.13 before), and the sag 1.31 s (0.89 before).

## Since

Probes, and the tests of their workings, have been replaced by the trials of [N-meter-10](n-meter-10-sag-under-a-little-loss.md).
