# What links say for themselves

A phone used to guess that its reports were being lost, and to carry each link's measurement of its path to the
controller. The link knows both things exactly, and now says them.

## A plan that omits the viewer

**The problem.** When a home link spoils or swallows reports, the phone should send them through all its links. It did so
once a link had ticked for 2.5 s with no new grant. But the last good report expired after 3 s, the grants then differed,
and the phone sent the one copy that differing grants call for. That put it back in the plan for 3 s more, so the rule never
fired, and the fan dropped out every 4 s. `TestAStolenHomeLinkCannotRewriteReports` had passed by the luck of its timing.

**The choice.** A tick says whether the link's fresh plan omits the viewer, and a link ticks at once when a plan drops a
viewer who is watching, since a calm path's next tick can be 2.6 s away. The phone believes it only after 2.5 s of unbroken
reports, so that a tap, a failover or a short stop is not taken for a theft. In that test the honest links keep 101% of their
shares, and 74% if the phone ignores the tick.

## Measurements

**The problem.** Most phones have no signal and the others read it wrong, so the plan must go by what links measure. That went
from the link to the phone and back through the home link, and a path of which nothing was known counted as 1 Gbit/s.

| Option | |
|---|---|
| Every path in every batch | Not built. It is 300,000 measurements a slot for 100,000 viewers. |
| The paths lately measured, in the batch | Not built. A controller that is behind misses batches and a new one has had none, so all would have to be repeated on a timer. |
| With the tickets, as changes on each connection | Chosen. A new connection gets everything with its first batch. The tickets' quota and their end apply as they are. |

A measurement is sent when it has moved by over a sixteenth. That is 5% of paths in a slot on the clean evening below, and 11%
at 2% loss. `BenchmarkSlot`, with 100,000 viewers and one path in nine changing, three runs each on a busy machine:

| ms a slot | Before | After |
|---|---|---|
| Checking seals, outside the lock | 37 to 44 | 34 to 38 |
| Taking measurements in | | 8 to 20 |
| Taking batches in | 10 to 11 | 10 to 13 |
| Gathering | 13 to 14 | 13 to 15 |

With every path changing at every segment, measurements took 35 to 43 ms, which is why small moves are left out.

**Left open.** A stolen link can still overstate its own wire and path, and draw a fan's share. Having the phone report a
distrusted link as down would not close that: a link that tells the phone that it has nothing to spare is asked for
nothing, and so never fails.

## What both cost with honest links

Simulated evenings of 70 to 80 s and 900 to 1,800 seats, by the independent judge. All but the last lose their leader.

| Evening | Version | Quality | `wait_p99_s` | `wait_p999_s` | Waste | Reports a slot |
|---|---|---|---|---|---|---|
| 2% loss | Before | 0.842 | 0.73 | 0.85 | 0.018 | 1.025 |
| | With the tick | 0.841 | 0.72 | 1.01 | 0.018 | 1.024 |
| | With both | 0.842 | 0.73 | 1.01 | 0.018 | 1.027 |
| 0.5% loss, and a link dies | Before | 0.843 | 0.37 | 0.69 | 0.011 | 1.040 |
| | With the tick | 0.844 | 0.36 | 0.53 | 0.011 | 1.043 |
| | With both | 0.842 | 0.35 | 0.52 | 0.012 | 1.038 |
| Clean, and a link sags | Before | 0.874 | 0.13 | 0.16 | 0.003 | 1.038 |
| | With the tick | 0.874 | 0.12 | 0.16 | 0.003 | 1.035 |
| | With both | 0.875 | 0.12 | 0.17 | 0.003 | 1.035 |
| Starved links | Before | 0.891 | 0.18 | 0.27 | 0.004 | 1.041 |
| | With the tick | 0.886 | 0.18 | 0.28 | 0.004 | 1.042 |
| | With both | 0.891 | 0.18 | 0.27 | 0.004 | 1.042 |

Neither makes a difference that one seed can show. With a second seed, and a newer handshake, the starved links had 0.891 with
the tick and 0.890 with both, and `wait_p999_s` at 2% loss was 0.71 and 0.80.
