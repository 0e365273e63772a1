# Equal turns, and runs of other traffic

## The problem

About a fifth of random Wi-Fi evenings broke promise 5, and [most breaches had not been traced](floors-on-radios.md). Figures are simulated unless said.

Of seeds 7001 to 7160, 25 broke it. One breach of each was traced, with every status of the edge and every choice of the phone, and put under its likeliest cause:

| Cause | Evenings | Mend |
|---|---|---|
| One path seemed dry, and was told a rung under its floor. It mostly had a second in hand: a segment that begins again at a lower rung is due at once. | 7 | The rule is gone. The phone knows its buffer. |
| A stall: a weak phone's equal turns were too few, or the plan turned it away, or the whole radio ran dry. | 6 | The dearest are served early, and the window narrows for them. They wait alone if even the lowest rung does not fit just now. |
| The radio as a whole went under the floors. | 2 | It first risks a stall of 0.5 s. |
| The phone went under its floor by a path's measured rate, which was only its share, or was stale. | 4 | A prompt path is told at least an eighth of its solo rate. |
| **A bug in the solver.** The fair time went by measured rates, and the floors did not. One low reading of a weak path made the fair time huge, and that phone's floor then took the others' room. | 2 | Both go by the screens. |
| The floor was too low, probably by an error of the usual time or of a solo rate. Later traces showed rates a third under what the access point had said. | 2 | The learner goes at most two standard deviations under its word. |
| Only the independent referee saw a breach. Not traced. | 2 | |

## A quicker bench

A breach is rare, and 160 evenings take four minutes. So each radio that had shown one was cut out with its own fans and the same other traffic: 104 radios, in half a minute.
They came from those evenings, and from 48 with a quarter of other traffic everywhere. An incident is one radio in one span of 15 s. Counts of incidents move by about 4 by chance, and long stalls by 30.
Any change gains a little here, since the cases were picked for failing.

| Each row adds to the one before | Incidents: two under | Incidents: stall | Long stalls | Wait p99, mean, s | Quality |
|---|---|---|---|---|---|
| Before | 49 | 18 | 164 | 0.96 | 0.781 |
| The solver, no dry path, and the least rate. These three were not measured apart | 28 | 20 | 149 | 0.98 | 0.785 |
| Risking 0.5 s | 19 | 23 | 168 | 1.04 | 0.785 |
| The dearest early, and the access point's word | 16 | 21 | 186 | 0.92 | 0.781 |
| The window narrows | 15 | 17 | 174 | 0.84 | 0.781 |
| The dearest wait by what the radio carries now | 12 | 15 | 100 | 0.81 | 0.781 |

The access point's word alone went from 26 and 17 incidents to 23 and 19, and serving the dearest early from 16 and 20 to 15 and 14. Those, and the narrower window, are each near the noise.

## What lost

These were a few lines each, and were not committed. Each is beside the same settings without it, or the nearest that were run.

| | Two under | Stall | |
|---|---|---|---|
| A window up to five times as wide when dry, unless a weak phone falls behind | 28 to 26 | 20 to 35 | Rounds grow so long that weak phones starve. |
| Floors with a margin of 2% and not 8% | 15 to 36 | 14 to 16 | The margin is needed. At 12% it was 11 and 21. |
| The dearest floors give way early, since they may be the fair rung itself | 15 to 44 | 14 to 10 | Too often they were not. |
| Risking a stall of 1.2 s | 15 to 9 | 23 to 23 | But 81 steady stalls against 63. |
| A usual time of 60 s | 28 to 26 | 20 to 17 | Noise. |
| Aiming at 2 s in hand, and not 1.5 | 15 to 13 | 23 to 23 | It cost 0.008 of quality. |
| Restarting BBR despite a queue | 19 to 15 | 23 to 25 | Noise. |
| Telling phones on a jammed radio not to dial the backup, which is on the same radio | 15 to 16 | 17 to 16 | Noise. |

## New seeds

| `any-wifi`, seeds 9001 to 9200 | Before | After |
|---|---|---|
| **Evenings that broke promise 5** | **48** | **26** |
| Segments two rungs under fair | 152 | 68 |
| Steady stalls of over 1 s | 95 | 24 |
| Long stalls in 10,000 viewings | 14 | 9 |
| Wait p99: the median evening, and the worst in 20 | 0.325, 1.02 | 0.312, 0.84 |
| Quality, mean | 0.843 | 0.841 |
| Changes of rung a minute | 4.9 | 5.0 |

"After" also has the [spread dials](dial-storm.md). Without them, 25 evenings broke it.

The aim was none. Those 26 were not traced. On the bench, most of what is left is a radio on which other traffic takes half of all time for 5 s or more,
often in a heavy scene. The floors then do not fit, and 2.5 s of buffer cannot bridge that. A longer live delay was not tried.

| Wait p99, struck, and quality. The first two rows are without the spread dials | Before | After |
|---|---|---|
| `wifi-night`, seeds 11 to 13 | 0.079, 0.22, 0.928 | 0.078, 0.19, 0.928 |
| `blind-wifi`, the same | 0.091, 0.29, 0.923 | 0.090, 0.34, 0.921 |
| `busy-wifi`, seeds 11 and 12. Seed 11 broke promise 5 both times, and **long stalls went from 5 to 10** | 0.56, 2.07, 0.858 | 0.49, 2.21, 0.859 |
| 900 seats on wires and three edges, two seeds | 0.072, 0.09, 0.917 | The same |
| Wild nights 950001 to 950012 | 0.71, 0.29, 0.871 | The same |

## Small drills

Each was played once, with 200 seats on six radios, of which one dies. Both held every promise, and showed nothing that the simulator lacks.
The busy one had all the mends but the last, and the extra restarts of BBR.

| Wait p99, struck, quality, long stalls | Simulated | Drilled |
|---|---|---|
| Like `wifi-night` | 0.12, 1.29, 0.863, 0 | 0.15, 0.90, 0.860, 0 |
| Like `busy-wifi` | 2.08, 3.08, 0.834, 5 | 1.02, 2.89, 0.833, 2 |
