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
