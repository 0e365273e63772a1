# The dial storm when an edge dies

**The problem.** `edge-night` did not fit on 32 cores: waits of 0.9 to 6.7 s. We had put that down to the steady load. A profile and a count of
each dial's reason showed that the steady 22 cores were bearable, and that the harm came when an edge was killed at a goal. It lasted for 17 s.

1. The dead edge's 7,600 paths all dialled within 0.2 s, and dialled the dead edge again every 0.15 s. A dial cost the edge 0.3 to 0.5 ms and the crowd 1.3.
2. That made the other edges, the delay's threads and the crowd late. A phone took an edge that was 40 ms late at a tap for a failed one, and opened a standby.
3. So nearly every live path got a second connection. **That was the 16,802 files**, and once 19,999 of the 20,000 allowed. One for each path is 11,400.
4. An overloaded edge shakes hands slowly, so its accept queue overflowed, and each dial that timed out was repeated at once: up to 16,000 a second.
5. When plans were 2 s late, every phone dialled the other edges to look for them.

## What was changed

| Change | Why it costs the fan nothing |
|---|---|
| A path that another covers dials at any time within 3 s, and its dead edge once a second | Its link has no grants for most of that time |
| After a missed part, a path dials only when it must in order to be ready for the change, 0.2 s later | A busy edge has been heard by then |
| A standby that TCP does not answer pauses for a second, unless its path is failing | |
| A phone whose two edges have both lost the plans waits 2 s more before it looks for them | That is an election. If it is not, the lowest rung lasts 2 s longer |
| The dials of a planned move spread over 0.75 s, not 0.5 | The last is no later |
| Workers take the cache's lock once a tick, and new phones wait in an inbox for the next | A trace showed ticks queueing behind handshakes for their own lock |
| Handshakes resume sessions and do without ML-KEM, and a phone signs its proof once for each edge | |

Simulated, with no processor to run short of: 900 seats, two seeds, an edge killed or paused 1.1 s into a goal. The figure is the struck wait at p99, in seconds.

| A covered path dials after | Killed | Paused |
|---|---|---|
| 0.15 s, as before | 0.078, 0.089 | 0.22, 0.21 |
| 0.25 to 0.75 s | 0.078, 0.080 | 0.22, 0.21 |
| 0 to 2 s, with the later standby | 0.076, 0.087 | 0.26, 0.21 |
| 0 to 4 s, with the later standby | 0.076, 0.084 | 0.26, 0.21 |

Quality stayed within 0.003. We took 3 s, which leaves a silent edge's fans the time to climb back within 10.

Drilled: 2,250 seats on 8 cores, which is as full as the hall on 32. Others shared the machine, and runs of one build differed threefold, so **the steps' own
gains in the wait could not be told apart**. The counts are steadier.

| Each row adds to the last | Needless standbys | Delayed packets that were late | Wait p99, s |
|---|---|---|---|
| Before | 1,900 | 5.0% | 1.23 |
| The delay's threads have fewer links; dials within 2 s; cheaper handshakes | 2,300 | 0.4% | 0.70 |
| The later standby | 1,100 | 0.4% | 0.94 |
| The crowd gets threads when it is behind, and polls less | 1,400 | 0.2% | 0.82 |
| Views of the cache; the inbox; edges ahead of the crowd at nice -10 | 400 to 700 | 0.3 to 0.5% | 0.52, 0.68 |
| Cheaper views; nice -5 | Not counted | Not counted | 0.17, 0.19 |

The last two rows are of a shorter evening. Two later runs, on cores that other work kept 80% busy, waited 1.3 and 1.6 s. [The roofline](roofline.md) has the full hall.

## On Wi-Fi

A phone on Wi-Fi has one path, so nothing covers it, and all 3,000 of a dead edge's phones dialled at once. In the full hall, 210 of the slowest 239 viewings were taps in the
second after the kill. Without the taps of those seconds, p99 was 0.17 s and not 0.44.

**A phone with video in hand now waits its turn**, for up to 1.5 s, and one that has just tapped goes first. The simulation has no processor, and showed only the cost: 0.079 s became 0.093.
Eight drills of 1,200 seats on five cores of a busy host showed nothing but noise. These are evenings of 50 s with an edge killed at a goal, in turn on 32 idle cores:

| Seats, seed | At once: wait p99, s | p99.9 | Struck | In turns: wait p99, s | p99.9 | Struck |
|---|---|---|---|---|---|---|
| 6,750, 1 | 0.241 | 0.50 | 0.32 | 0.197 | 0.38 | 0.22 |
| 6,750, 3 | 0.225 | 0.52 | 0.31 | 0.171 | 0.33 | 0.20 |
| 9,000, 2 | 0.438 | 0.92 | 0.55 | 0.358, with the machine behind for 4 s | 0.66 | 0.46 |

**An overloaded worker let one handshake begin for each tick**, and its ticks are then 16 ms apart. That is 620 a second for an edge of ten workers. On a host that withheld four cores, over a tenth of the
taps just after the kill had no answer within 2 s. In a small overloaded drill, about three in four of the ticks that held handshakes back took under 8 ms. Now only a tick that leaves no time holds them back.
The ticks that found the queue full fell from about 370 and 60 to 55 and 35, in two runs each. The wait's gain was lost in the noise, and a hall that keeps up gains nothing.

## What failed

- **Not counting a miss while another path merely answers** raised the slowest 0.1% from 0.35 to 0.45 s when an edge was paused.
- **Cover by any path with twice the lowest rung** failed the test of a tap beside a weak path. Cover by the highest rung would have left many phones out. It is now the granted rung.
- **Edges at nice -10** held the full hall's crowd up for 1.3 s. With no priority the edges became overloaded first.
- **Three threads for a crowd process that is behind** took the cores from the edges. It now gets two.
- **The delay's threads at nice -20** in place of `SCHED_FIFO` made 1.6% of packets late, against 0.4%. Half as many workers again changed nothing.
- **Renewing all of a view's answers at each tick** cost 4.8% of an edge, more than the lock had.
