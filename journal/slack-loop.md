# An edge that is short of processor time gives way by its slack

**The problem.** With half of the processor time that it had been taking, an edge made the slowest 1% of viewings wait 3.5 to 13 s at a goal. With 70% it was 0.2 to 1.4 s, by luck.
The hall has 900 seats, six full links and three edges, which share one core. The squeeze begins 4 s before the goal and lasts 24 s.

## Where the time went

One starved edge, which had about 135 ms of each second:

| | In health | Starved, before |
|---|---|---|
| Sent, Mbit/s | 555 | 170 to 300 |
| Writes a second, and those that were bare statuses | 2,250; 520 | 1,000; 600 to 900 |
| Reads a second | 900 | 1,200 to 1,700 |
| Handshakes, of its time | None | A sixth |

A write costs about 50 µs, which is as much as 40 kB of video. So the lowest rung was not cheap: it had the same paths, the same statuses, and more rescues. Three things made it worse.

- A late status made phones take the path for dead, and dial.
- The governor lowered the plan's offer, which takes seconds and lowers the floors of promise 5.
- It cut places on one signal, and restored them on another. Fans waited while the others had 6 s in hand.

## The design

The governor now only says whether a worker is thrifty, which it is from 16 ms late until its ticks take under two fifths of its time. That costs no bitrate, so it needs no backoff.
Each link then goes by its own slack (`ceiling/processor.go`), with no estimate of what the processor carries. [The manual](../docs/sending.md#overload) has the steps.

| Step by step, at 50% | Wait, s | Quality | |
|---|---|---|---|
| Before | 9.2, 10.5, 13.2 | 0.58 | Real processes, seed 1 |
| The ceiling by slack, the offer left alone, and statuses every 1.2 s | 2.3 | 0.66 | |
| Lateness lowers the ceiling too; no rescue between overloaded links; statuses every 4 s on minor paths | 3.5 | 0.61 | It had a ninth less time, on a noisy machine. Simulated at 45%, it was 4.9 s |
| A phone that gives up rungs uses one path, reports half as often, and begins unplayed segments again | 0.33 | 0.71 | Simulated: 0.25 s |
| No statuses while fans run dry | 0.9, from 5.5 | 0.62 | Simulated at 41%, seed 2. On seed 1 it was 2.2, from 2.8 |

Slack alone is late: it falls only once the worker is saturated, and a ceiling takes a segment to tell. That is why lateness is added to it. We did not run that term apart.

## Results

Real processes on four cores each, six drills side by side on a 32-core AMD EPYC that ran nothing else. The first two columns were timed in turns. The waits are in seconds, by the independent judge.

| Share | Before (4d2d7e78), seeds 4 to 9 | Without the last step, the same seeds | All, seeds 5, 7, 9 and 10 to 12 |
|---|---|---|---|
| 70% | 1.44, 1.14, 0.65, 0.17, 1.42, 0.85 | 0.20, 0.23, 0.22, 0.20, 0.18, 0.43 | 0.23, 0.17, 0.18, 0.31, 0.18, 0.64 |
| Its quality | 0.63 to 0.70 | 0.75 to 0.78 | 0.75 to 0.79 |
| 50% | 10.5, 10.0, 8.6, 3.5, 4.8, 8.4 | 0.25, 0.68, 0.25, 1.32, 0.31, 6.7 | 0.28, 1.44, 0.30, 0.52, 0.45, 0.70 |
| Its quality | 0.54 to 0.61 | 0.62 to 0.70 | 0.65 to 0.67 |

The 0.31 and 0.64 s were start-ups in the evening's first 4 s, before the squeeze, in the first drills on that machine. The 1.44 s broke promise 5.
`make squeeze` has other halls: 0.15, 0.15 and 1.68 s at 70%, and 0.20, 0.23 and 0.66 s at 50%. The 1.68 s broke promise 5. That hall has only 1.1 s of slack when the squeeze begins, and waits 0.13 s when simulated. We did not find why.

**The cliff is now at about 40%.** Simulated, the lowest rung for all takes 38%. On a machine whose other cores were busy it came sooner: 0.99 s at 50%, and 4.5 s at 40%.
At 30% nothing has been gained, and the wait is 20 to 29 s. Ticks then last a second, and plans expire before they are read.

Simulated on one seed, `bad-night` and `quiet-night` are as before. With links that run for a small part of each period (`tired-links`), quality rose from 0.963 to 0.989, and the wait from 0.154 to 0.180 s.

## Tried and dropped

| | Result |
|---|---|
| Deadline order across a worker's links (e3664404) | Simulated at 41%: 2.4 and 4.4 s, against 2.8 and 5.5. No gain where the bars are. |
| A wire's ceiling by a forecast of slack (the same commit) | On six simulated evenings, about the same waits and quality. A full house changed rung 1.10 times a minute, not 0.99. |
| Ending a long write when another fan is about to run dry | No gain. |
| No subscription to the paths that a phone does not use | 1.7 s against 1.8, and fewer edges to check each other's statements. |
| Keeping to the main path even if it is jammed | On equal shares every phone chose the same link, and 20 of 160 severe overloads settled too late. It is 2 now. |
| Restoring places by slack alone | 33 of 160. Slack shows too many fans only when those who play are about to stall, so places grow only while the worker is under 70% busy. |
| The edge picking each segment's rung on wires | Not built. Under a squeeze the ceiling already picks it. What costs time is the segments that have begun. |

**A wrong guess:** we took stalls at 4 to 6 s of the evening for the wire's ceiling being slow. They were `MADV_COLLAPSE`, which took 0.2 to 1.0 s as the heap grew. It [had bought 2.5% at most](cost-of-parts.md), and is gone.

## What stands in the way

- **The first second.** Every path must be told of the overload, which takes a third of a second of all that the edge has. A full link in a heavy scene has only about 1.1 s of slack to pay for it.
- **Fixed costs.** At the lowest rung, relaying takes a seventh of the time, reviews and batches as much, and phones' messages a tenth.
- **Wires and radios keep their own rules** for how much room they have. They share the signal with the processor, and not the formula.
- **An edge that hangs while its fans are running dry** is left after 5 s, by phones that reach no sound one. One that is only thrifty is left after 1.6 s, with no stall.

With each edge's port policed to 60% of its links, one drill waited 0.87 s at quality 0.66, with one long stall. The machine was busy, so its edges were thrifty too.
