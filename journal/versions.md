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
