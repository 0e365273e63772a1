# Versions, and what each was measured at

`v0.1.0` is `e337fcc`, the first commit that played match night from start to finish. Later versions are measured against it.
`v0.2.0` is `da7546f`, the first with delay and loss in its drill. [Its figures](simulated-evening.md) are the baseline from there on.

| Match night, one run each | Wait: p50 | p99 | p99.9 | Quality | Long stalls | Solve p99, ms | Links, cores |
|---|---|---|---|---|---|---|---|
| `v0.1.0` | 0.059 | 0.158 | 0.229 | 0.917 | 0 | 37 | 9.1 |
| `6241adc`, other work beside it | | 0.185 | 0.256 | 0.916 | 0 | 14 | 9.0 |
| `9f0fb78` | | 0.148 | 0.196 | 0.921 | 0 | 17 | 10.0 |

`6241adc` put one segment two rungs under fair ([why](rescue.md)).

**The floor.** The lowest rung's first segment takes 0.095 s at the ceilings of the 99th-percentile phone. A third of the
house, on cores that are half idle, waits 0.107 s, and the whole house on 90 machines 0.10 to 0.13. What is left above that on one
machine is mostly the emulation queueing for its 32 cores, which are over 80% busy.

## On a machine that is too small

A slower 32-core machine, which a full house keeps over 90% busy, told another story. Versions took turns, on seeds 1, 2 and 3.
In both of `v0.1.0`'s runs of seed 1 the host withheld processor time, so they prove nothing for the later versions.

| | The crowd's processes | Wait p99, s | Quality | Long stalls | Crowd held up, s |
|---|---|---|---|---|---|
| Match night, `v0.1.0` | 400 phones, 4 threads | 5.84, 0.29, 0.31 | 0.75, 0.89, 0.88 | 5,119, 0, 0 | 0.6, 0.1, 0.1 |
| `9f0fb78` | 250 phones, 1 thread | 1.88, 1.36, 1.18 | 0.84, 0.86, 0.88 | 548, 147, 83 | 1.8, 1.4, 1.3 |
| Its first 72 s, `v0.1.0` | 400 phones, 4 threads | 3.22, 0.20, 0.15 | 0.71, 0.85, 0.86 | 1,119, 0, 0 | 0.2, 0.1, 0.1 |
| `c6b0746` | 1 thread, given priority | 1.20, 0.55, 0.44 | 0.70, 0.76, 0.78 | 0, 0, 0 | 0.1, 0.1, 0.1 |

So the later versions were worse there. One thread for each crowd process had [saved two cores](cpu-cost.md), but full cores are
shared by the thread, and that one needs more than a link's. Giving it priority ended the stalls and seems to have starved the links
instead. The drill is back at four threads. That has not been run on the slower machine, so it is not known whether the
crowd explains all of the loss: the 16 ms window, which leaves a late link less time, may have a part.

## After the second round

The changes are in [link-fill.md](link-fill.md), [cpu-cost.md](cpu-cost.md) and [drill-emulation.md](drill-emulation.md). The crowd
is at 250 phones on one thread again: on the slower machine, three runs each of one, two and four threads could not be told apart.

The slower machine ran the four in turn, after one evening to warm it. The last column is how long the host kept its cores
waiting, over that run and its neighbour in the table.

| Match night | Seed | p99 | p99.9 | Quality | Long stalls | Promise 5 | Links, crowd: cores | Withheld, core-s |
|---|---|---|---|---|---|---|---|---|
| `v0.1.0` | 1 | 0.588 | 0.82 | 0.850 | 2 | broken | 11.9, 15.3 | 58 |
| the same on the new wire | 1 | 0.158 | 0.23 | 0.893 | 2 | broken | 11.5, 15.2 | |
| `8bfc078` | 1 | 1.505 | 2.11 | 0.861 | 10 | broken | 12.3, 11.7 | 250 |
| baseline | 1 | 2.08 | 7.06 | 0.819 | 459 | | 1.5, 14.0 | |
| `v0.1.0` | 2 | 1.878 | 2.78 | 0.778 | 228 | broken | 11.7, 14.7 | 120 |
| the same on the new wire | 2 | 0.157 | 0.24 | 0.908 | 0 | held | 11.3, 15.5 | |
| `8bfc078` | 2 | 0.125 | 0.17 | 0.914 | 0 | held | 11.8, 12.3 | 5 |
| baseline | 2 | 2.39 | 7.61 | 0.816 | 577 | | 1.4, 13.0 | |
| `v0.1.0` | 3 | 0.165 | 0.24 | 0.898 | 0 | held | 11.7, 15.7 | 7 |
| the same on the new wire | 3 | 0.146 | 0.20 | 0.903 | 0 | held | 11.9, 15.7 | |
| `8bfc078` | 3 | 0.156 | 0.22 | 0.912 | 0 | held | 11.9, 12.4 | 5 |
| baseline | 3 | 2.35 | 7.24 | 0.808 | 605 | | 1.3, 12.6 | |

So the later version is no longer the worse one there, but its links are no cheaper, and its wait is not clearly shorter. nginx,
with no TLS, reports or origin, takes an eighth of our links' CPU. `f8254ac` has not run on that machine.

On the faster machine, one run each:

| Scenario | Seed | Commit | p99 | p99.9 | Quality | Long stalls | Links: cores, MB | Promises and targets |
|---|---|---|---|---|---|---|---|---|
| match-night | 1 | `8bfc078` | 0.099 | 0.144 | 0.920 | 0 | 8.5, 200 | all hold |
| match-night | 2 | `f8254ac` | 0.100 | 0.151 | 0.918 | 0 | 9.2, 197 | all hold |
| match-night | 12 | `f8254ac` | 0.098 | 0.148 | 0.916 | 0 | 9.1, 199 | all hold |
| full-house | 1 | `eba6573` | 0.104 | 0.141 | 0.950 | 0 | 8.2, 194 | all hold |
| full-house | 2 | `f8254ac` | 0.106 | 0.133 | 0.956 | 0 | 9.7, 190 | all hold |
| full-house | 12 | `f8254ac` | 0.108 | 0.145 | 0.954 | 0 | 9.3, 195 | all hold |
| dying-links | 1 | `f8254ac` | 0.101 | 0.164 | 0.953 | 0 | 9.2, 194 | all hold |
| dying-links | 2 | `8bfc078` | 0.106 | 0.172 | 0.948 | 0 | 9.3, 195 | all hold |
| dying-links | 12 | `f8254ac` | 0.107 | 0.198 | 0.960 | 0 | 9.3, 197 | all hold |
| herd | 1 | `eba6573` | 0.470 | 0.913 | 0.913 | 0 | 9.0, 198 | **p99 over 0.3** |
| herd | 1 | `f8254ac` | 0.101 | 0.194 | 0.910 | 0 | 9.5, 198 | all hold |
| herd | 2 | `f8254ac` | 0.104 | 0.207 | 0.906 | 0 | 9.4, 199 | all hold |
| herd | 12 | `f8254ac` | 0.102 | 0.175 | 0.909 | 0 | 9.3, 199 | all hold |
| quiet-night | 1 | `f8254ac` | 0.101 | 0.153 | 0.911 | 0 | 6.9, 169 | all hold |
| quiet-night | 2 | `f8254ac` | 0.106 | 0.128 | 0.915 | 0 | 6.6, 169 | all hold |
| quiet-night | 12 | `f8254ac` | 0.099 | 0.161 | 0.915 | 0 | 7.2, 168 | all hold |
| failover | 12 | `f8254ac` | 0.110 | 0.146 | 0.900 | 0 | 9.3, 192 | all hold |
| rehearsal | 12 | `f8254ac` | 0.105 | 0.147 | 0.905 | 0 | 0.5, 162 | all hold |

Our own evenings ran at `afdd705`, three at a time with 2,250 seats each, and five controllers at `8bfc078` with 1,350. None had a long stall.

| | p99 | Quality | Promises |
|---|---|---|---|
| `other-ladder` | 0.077 | 0.908 | held |
| `unequal-links` | 0.214 | 0.898 | held |
| `uneven-segments` | 0.147 | 0.819 | **5 broken** for 2 segments |
| `hopping` | 0.182 | 0.653 | held |
| `walking` | 0.107 | 0.951 | held |
| `five-controllers` | 0.104 | 0.915 | held |
| `dying-origins` | 0.183 | 0.848 | held |

The two segments came as the house filled, after four in a row of 1.45 to 1.79 times nominal. The fair rung is reckoned at
nominal sizes, so the hall could barely carry one rung under it, and two phones started again lower rather than stall.

## v0.3.0

`v0.2.1` is `7f7f15a`, and `v0.3.0` is `6e89423`. Most runs below are of `b8a8c19` or just after. That lacks two small mends, of the gateway's flags and of a key frame that two links refuse.

**Match night at full size**, in turn on one machine of 32 cores:

| | Wait p99, s | Quality | Long stalls | Links: cores, MB | Crowd and delay, cores | Cores busy | The machine kept up |
|---|---|---|---|---|---|---|---|
| `v0.2.1` | 0.446 | 0.913 | 2 | 11.7, 190 | 11.8 | 83% | No |
| | 0.810 | 0.907 | 41 | 11.6, 198 | 11.7 | 82% | No |
| | 5.31 | 0.862 | 4,631 | 11.6, 189 | 11.5 | 82% | No |
| `v0.3.0` | 0.067 | 0.944 | 0 | 10.4, 117 | 9.1 | 71% | Yes |
| | 0.068 | 0.944 | 0 | 10.4, 116 | 9.1 | 71% | Yes |
| | 0.069 | 0.943 | 0 | 10.7, 116 | 9.3 | 72% | Yes |
| The baseline | 1.82 | 0.820 | 536 | 5.4, 34 | 13.2 | 69% | No |
| | 1.40 | 0.820 | 499 | 5.3, 34 | 13.0 | 68% | No |
| | 2.84 | 0.818 | 820 | 5.7, 34 | 13.8 | 71% | No |

For each Gbit/s the links take 0.86 of `v0.2.1`'s processor time, against an aim of 0.6 ([why](cost-of-parts.md)). In the baseline's first and third runs about 30 records, from the
goal's first seconds on, broke the rules of play, and 3 or 4 the promise on bytes. By reading, a player that ran late could hand over a part of its last viewing among those of the next. That is mended, but was not drilled again at that size.

**On a faster machine of 32 cores**, once each. Each cell has seeds 1 and 2. No run had a long stall, every promise held, and the cores were 40 to 57% busy.

| Evening | Drilled: wait p99, s | Quality | Simulated: wait p99, s | Quality |
|---|---|---|---|---|
| Match night | 0.066, 0.066 | 0.945, 0.944 | 0.061, 0.059 | 0.941, 0.942 |
| The same, 1 s behind the camera | 0.074, 0.075 | 0.948, 0.942 | 0.067, 0.063 | 0.941, 0.940 |
| A full house | 0.050, 0.050 | 0.959, 0.965 | 0.046, 0.044 | 0.957, 0.962 |
| Dying links | 0.051, 0.052 | 0.962, 0.959 | 0.047, 0.047 | 0.959, 0.955 |
| A herd | 0.064, 0.066 | 0.931, 0.930 | 0.059, 0.061 | 0.930, 0.928 |
| Failover | 0.051, 0.050 | 0.905, 0.911 | 0.047, 0.047 | 0.903, 0.904 |
| A quiet night | 0.075, 0.076 | 0.930, 0.929 | 0.071, 0.074 | 0.930, 0.930 |

The quiet night's first drill is not in that table. It waited 18 s, since its 1,500 phones took 13 Gbit/s in three crowd processes of one thread each. The drill now sizes those by rate.
On match night the links took 7.0 cores and 116 MB. With all that came after `v0.3.0` (`96dd04f`) it waited 0.065 s at 0.945, but the links took 7.7 cores and 128 MB. We have not looked for why.

**With loss, and with starved links**, in turn on the first machine, which kept up in all 18 drills. Each cell has seeds 1, 1 and 2, and no run had over 0.06% of its packets late.

| Evening | `v0.2.1`: wait p99, s | Quality | `v0.3.0`: wait p99, s | Quality | `v0.3.0` simulated, seeds 1 and 2 |
|---|---|---|---|---|---|
| A rough night | 0.305, 0.302, 0.281 | 0.848, 0.853, 0.866 | 0.191, 0.196, 0.184 | 0.869, 0.868, 0.888 | 0.187, 0.174 |
| A bad night | 0.588, 0.606, 0.550 | 0.892, 0.892, 0.894 | 0.405, 0.388, 0.377 | 0.907, 0.910, 0.914 | 0.395, 0.339 |
| Starved links | 0.194, 0.190, 0.210 | 0.922, 0.920, 0.926 | 0.184, 0.182, 0.202 | 0.950, 0.951, 0.953 | 0.160, 0.176 |

So on a quiet machine `v0.2.1` too is within 0.05 s or 30% of [its simulation](drill-instrument.md#against-the-simulation), with starved links as well.

**Random evenings**, simulated:

| Seeds | Broke promise 5 | Long stalls in 10,000 | Wait: median, worst in 20 | Quality: median, worst in 20 |
|---|---|---|---|---|
| 1 to 300 | 3 (19, 41, 270) | 0.80 | 0.19, 0.44 | 0.865, 0.798 |
| 3001 to 3300, never seen | 4 (3116, 3223, 3258, 3299) | 3.0 | 0.20, 0.45 | 0.866, 0.791 |

Seed 3299 has 141 long stalls, and had 256 before. A link of 1.9 Gbit/s lets its fans take the top rung on paths that barely carry it, and then the picture runs 30% heavy.
We traced one fan, and have not mended it.

Many feeds waits 0.086 and 0.079 s, at qualities of 0.873 and **0.829** against an aim of 0.85. In seed 2, 11 segments of every 32 are 1.25 to 1.49 times nominal, on all cameras at once, in
one run. The optimum is reckoned at nominal sizes, and no buffer of 2.5 s outlasts 22 s of that. So those segments must be about a third lower in bitrate, which alone costs 0.09.
