# Testing the mends of v0.5.3

Each pass was made on real processes by an independent tester, a model that had written none of the code. [The review of changed tests](changed-tests-of-v0.5.3.md) is apart.

| Pass | Of | New bugs | Caused by a mend |
|---|---|---|---|
| T33 | A record of clients under load and faults, on v0.5.2 | 7 | |
| T34 | Clients and connectors, on v0.5.2 | 14 | |
| T35 | The operator's tools, on v0.5.2 | 5 | |
| T36 | The mends of replays and the desk | 8 | 7 |
| T37 | The mends of controllers and admission | 4 | 4 |
| T38 | The mends of cameras and clips | 7 | 6 |
| T39 | The mends of links and phones | 5 | 4 |
| T40 | The mends of clients, the locator and listening addresses | 9 | 8 |
| T41 | The mends of those finds | 2 | 1 |
| T42 | A record of clients under load and faults, on fc54d850 | 2 | |
| T43 | Cameras, clips and the fan page, on fc54d850 | 7 | |
| T44 | Upgrades, restores and the operator's tools, on fc54d850 | 7 | 2 |
| T45 | The mends of capture times and rewinding | 5 | 3 |
| T46 | The new report and status | 5 | 5 |
| T47 | The mends of places and partitions | 5 | 3, and perhaps a fourth |
| T48 | The mends of HLS numbers and stock players | 3 | 2, and part of the third |
| T49 | Addresses by reload, and moves of the store | 6 | 6 |
| T50 | The mends of the finds of T46, T48 and T49 | 4 | 2 |
| T51 | The mends of the finds of T42 and T47 | 3 | 2 |

Most of the bugs that mends caused were of one kind: a rule that waits or refuses in doubt had no way out, or took a common case for doubt. The worst came from a rule that deleted: a move of the store emptied what it took for another venue's records.

Four tests of `make test-install` passed at e4d5f1b9 on four cores, with 120 fans and no stall: an install with changes, an upgrade, three servers, and nodes that are added, moved and removed. Before that, the last failed twice on two cores, where the encoder logged that it fell behind.

## What the mends cost

`edge-night`, seed 9101: 9,000 seats on three edges, one of them killed. The two commits took turns on 32 AMD EPYC cores, and a judge that shares no code with Kestrel read the records.
07436ec9 has most of the mends. It lacks the order of places on overfull links, and the mends of the finds of T39 and T40.

| Commit | Wait p99, s | Quality | Stalls over 1 s | Cores for a Gbit/s | Core-seconds that the host withheld | Promises |
|---|---|---|---|---|---|---|
| 216fc1de | 2.748 | 0.868 | 721 | 0.60 | 407 | 5 broke |
| 07436ec9 | 0.167 | 0.926 | 0 | 0.56 | 64 | Held |
| 216fc1de | 0.161 | 0.931 | 0 | 0.52 | 6 | Held |
| 07436ec9 | 0.125 | 0.931 | 0 | 0.50 | 4 | Held |
| 216fc1de | 0.157 | 0.929 | 0 | 0.53 | 61 | Held |
| 07436ec9 | 0.111 | 0.931 | 0 | 0.52 | 47 | Held |

No cost shows. In the first run the machine fell behind for 65 s, and its records were not kept. The runs of 07436ec9 also passed the drill's own judge, which sees a link that is booked twice for 0.1 s.

### After the redesigns

The same on seed 9202. The drill's own judge is stricter at fa96bd21, since another edge's fault excuses nothing. No breach was traced, and the records were not kept.

| Commit | Wait p99, s | Quality | Cores for a Gbit/s | Core-seconds withheld | Promise 5, by the independent judge | By the drill's own |
|---|---|---|---|---|---|---|
| 216fc1de | 0.321 | 0.913 | 0.53 | 261 | Held | Held |
| fa96bd21 | 0.174 | 0.927 | 0.52 | 100 | Held | 1 rung |
| 216fc1de | 1.886 | 0.905 | 0.55 | 561 | 507 waits, 64 rungs | 513 waits, 64 rungs |
| fa96bd21 | 0.195 | 0.927 | 0.50 | 7 | 4 waits | 4 waits, 6 rungs |
| 216fc1de | 0.128 | 0.929 | 0.46 | 2 | Held | Held |
| fa96bd21 | 0.149 | 0.929 | 0.50 | 2 | Held | 3 rungs |

The fourth run broke on a machine that kept up, first with viewer 87 from 47.69 to 49.61 s. That may be a regression. The calmest pair suggests a cost of 8% more processor time, and 0.02 s of wait.
