# Keeping promise 5 on radios

## The problem

Eleven of 24 random Wi-Fi evenings broke promise 5. We had put that down to weak phones on busy radios. Traces of about 25 cases showed that most were not.
All figures are simulated.

| Cause | Mend |
|---|---|
| The floor followed the free time of the last 4 s, and promise 5 goes by the mean. In a dip the plan itself went two rungs under. At other times the floor was the fair rung, so nobody could give way, and all stalled. | The floor is one rung under what may be fair by a mean of 20 s. It is given first, however slowly a viewer would otherwise climb. |
| In a planned move, phones were told the final plan's shortened date. Their grants ran out 0.3 s later. | They are told its true date. |
| An edge that had been cut off kept what it had measured then, such as 136 kbit/s, when its link came back. | Inherited estimates replace older ones. |
| Handshakes that had waited in the radio's queue passed for jitter. That widened the window, up to fourfold, and so the queue. | The window allows for 8 ms of jitter at most. |
| One lost packet lowered a path's measured rate, and so its grant. | Floors ignore that rate. |
| A phone that had roamed, with the news 3 s late, was sent half a megabyte at its old rung. | A path that has been silent for 0.5 s is fed at its measured rate, and told the lowest rung if it is running dry. |
| In a heavy scene on a radio that is full at the lowest rung, everybody stalled. | The dearest are served last. |

## What each step gained

Seeds 1 to 24, on which the design was made. Each row adds to the one before. Any change draws the evening anew, so counts that differ by under half are noise.

| | Broken | Segments two under | Long stalls | Wait p99, mean, s | Quality |
|---|---|---|---|---|---|
| Before | 11 | 46 | 56 | 0.52 | 0.845 |
| Floors by the usual time | 6 | 11 | 42 | 0.46 | 0.844 |
| [Gathered writes](cost-of-messages-on-air.md) | 10 | 29 | 45 | 0.44 | 0.842 |
| The date, inherited rates, less jitter, and ceilings for lagging paths | 7 | 12 | 68 | 0.57 | 0.838 |
| The usual time counts only while the radio is full. From here on, each version meets the same other traffic | 5 | 5 | 33 | 0.43 | 0.847 |
| Shedding by the last second's rate, and under the floors when about to run dry | 6 | 11 | 20 | 0.39 | 0.845 |
| Writes of one turn beside other traffic | 5 | 5 | 24 | 0.37 | 0.845 |
| Silent paths, and floors that ignore measured rates | 0 | 0 | 14 | 0.39 | 0.844 |

That 0 was partly luck: the same code broke 8 of 48 new seeds. Serving the dearest last took the 12 hardest evenings from 1.02 s and 36 long stalls to 0.77 s and 28, and broke as many.

## What lost

- **Going under the floors early**, with 0.75 s in hand: 18 long stalls, but 64 segments two under, and 13 evenings broken.
- **No wider window when dry.** On 12 busy evenings the wait went from 0.49 to 0.93 s. Borrowing time from other traffic is worth more than we had thought.
- **A still wider one**, up to fourfold: 0.74 s against 1.02 on the hardest evenings, but 46 long stalls against 36. Widening earlier: 32 against 19.
- **Feeding sockets at a quarter of the solo rate**, and not half: no change beyond the noise, and 0.005 less quality.

## New seeds

Of 200 evenings that played no part in the design, seeds 2001 to 2200, **36 broke promise 5**, and none broke another. The aim was none. An evening can have several causes.

| Cause | Cases | Evenings | |
|---|---|---|---|
| Two rungs under fair, with a grant that was high enough. Most are probably the radio's own ceilings, but they were not traced | 106 | 31 | [N-link-3](bugs/n-link-3-two-under-beside-other-traffic.md) |
| The same, with no grant or one of the lowest rung | 18 | 8 | Earlier traces showed a lost packet that held up the statuses |
| The same, with a grant that was too low | 7 | 3 | |
| A stall, where the lowest rung for all takes over 60% of the mean free time | 5 | 5 | [N-link-2](bugs/n-link-2-runs-of-other-traffic.md) |
| A stall on an emptier radio. In 13 of them the phone had under 60 Mbit/s | 15 | 9 | N-link-2 and 3 |

The median evening waited 0.33 s at quality 0.849, and the worst in 20 had 0.79 s and 0.787. There were 8 long stalls in 10,000 viewings. The aims are 0.25 s, 0.85, 0.55 s, 0.75 and 1.
The first row is the place to go on: going under the floors was chosen on 24 evenings, which is too few.

| Seeds 1 to 4 | Wait p99, s | Struck, s | Quality | Long stalls |
|---|---|---|---|---|
| `wifi-night` | 0.07 to 0.08 | 0.25 to 0.52 | 0.926 to 0.929 | 0 |
| `blind-wifi` | 0.08 to 0.10 | 0.23 to 1.07 | 0.920 to 0.926 | 0, 1, 0, 0 |
| `busy-wifi`, before the dearest were served last | 0.33, 0.33, 0.89, 0.93 | 0.4 to 2.2 | 0.860 to 0.874 | 1, 1, 2, 0 |
| `busy-wifi` | 0.32 to 0.35 | 0.72, 1.38, 1.14, 0.73 | 0.860 to 0.874 | 0, 3, 5, 0. Seed 3 broke promise 5 |

The first two rows are from before the dearest were served last. None of this was drilled at that size.

[Equal turns, and runs of other traffic](turns-on-radios.md) traces those breaches.
