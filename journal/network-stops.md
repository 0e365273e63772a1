# A stop of the network is not a failure

**The problem.** On 90 machines, 35 to 64 steady segments a run were two rungs under fair. In the run that we traced, all 35 came in three
bursts, each just after one machine's traffic had stopped for about half a second. Probes later showed stops of 0.2 to 1.5 s on some of a
machine's tunnels, while its processes ran on.

We reproduced it on one machine: 990 seats, 12 links, and 14 stops of 0.3 to 1 s that the judge was not told of. Each phone wrote
down what it knew whenever it chose a lower rung. That showed four causes.

1. The wire's meter believed its first reading, which was nearly nothing. Phones heard of a slack of minus 78 s, and the plan dropped the link.
2. Phones reported the path down, and the plan followed at once. Rungs fall in one slot, and climb back one at a time.
3. The phone's rule that a short stall beats an unfair rung was switched off whenever a path was down or late: just when it was needed.
4. Where nearly all hold the odd rung it is their fair one. A viewer resting from it gave way by one more.

| Two rungs under fair, one run each | Full rate | Thin | Wait p99, s |
|---|---|---|---|
| Before | 88 | 23 | 0.14, 0.17 |
| A deep fall is passed on once measured twice or 1.2 s old; a path is down after 0.9 s (`797977a`) | 43 | 31 | 0.12, 0.16 |
| **A settled fan also holds on to its floor for 2.5 s, and remembers its rung for 30** (`eb2db3f`) | **3** | **10** | 0.17, 0.31 |

What is left needs two of a viewer's links stopped for a whole second. On 90 machines the three runs then had none.

**The price.** The plan hears of a dead wire a second later. With five real faults on nine links, stalls rose from 3 to 42 in about 1,100 viewings, and
thin from 10 to 72, nearly all under 0.15 s. Quality went from 0.906 to 0.895, and thin from 0.827 to 0.826. Those runs shared their cores, so they are rough.

**What failed.** The first phone held on for as long as its lanes were silent, so one whose link crawled never fell at all. An old test
caught it. Our first thin stops slowed the wire to 50 kbit/s, and gave stalls of 6 s. We put that down to the shaper, which stays in debt for a packet
after its rate is back, and stopped links outright instead. For cause 4 we considered a flag from the solver; the phone's memory needs no new field.
