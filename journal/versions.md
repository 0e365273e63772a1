# Versions, and what each was measured at

`v0.1.0` is `e337fcc`, the first commit that played match night from start to finish. Later versions are measured against it.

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
