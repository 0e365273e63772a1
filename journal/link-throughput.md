# What one link carries

The aim is 2 Gbit/s a core with TLS. One link was told that its wire had 10 Gbit/s, and 300 real viewers in other
processes asked it for 12 Mbit/s each, for 40 s.

| Machine | Video played | The link's CPU | `wait_p99_s` |
|---|---|---|---|
| 61% busy | 3.19 Gbit/s | 0.84 cores, so 3.8 Gbit/s a core | 3.6 |
| 57% busy | about 3 Gbit/s on the wire, a sixth of it wasted | 1.00 cores | 36.7 |

So a core carries 3 Gbit/s or more, but both runs broke the promise of service. The likely cause: a link sends from one
thread, under one lock, and books the rate that it is told whether or not that thread can keep up. Until that is
fixed, tell one process no more than about 2 Gbit/s. Two runs with 200 viewers, under that limit, fell on saturated cores
and broke it too. A third, with cores to spare, held every promise at 2.27 Gbit/s and **3.7 Gbit/s a core**. That is `make throughput`.
