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
| T52 | A record of clients under load and faults, on b082049a | 3 | |
| T53 | Clients and connectors, on b082049a | 11 | At least 1 |
| T54 | Upgrades, restores and moves of the store, on b082049a | 11 | Not sorted: 9 are in moves and restores that v0.5.2 lacked |
| T55 | The mends of the finds of T54 | 7 | At least 3 |
| T56 | The mends of cameras' rates, doubts and DASH | 1 | 1 |
| T57 | The mends of links, pages and the gateway | 4 | 4 |
| T58 | The mends of the finds of T55 and T57 | 2 | 2, though b082049a has both too |
| T59 | The operator's tools and the playbook, on 47c2aaac | 7 | 2 |
| T60 | A record of clients under load and faults, on 47c2aaac | 3, and one departure from v0.5.2's wording | Perhaps 1 |
| T61 | Clients and connectors, on 47c2aaac | 3 | |
| T62 | The dates of drains and revocations | 4 | 2 |
| T63 | The mends of the playbook, the report and the pages | 4 | 2 |
| T64 | The mends of cameras, above all live DASH | 7 | 5, and one that a mend brought back |
| T65 | The mends of links and phones | 2 | 2 |
| C | T60's record on new seeds, and every script of v0.5.2's bugs, on 1ae80b23 | 1 | |

Most of the bugs that mends caused were of one kind: a rule that waits or refuses in doubt had no way out, or took a common case for doubt. The worst came from a rule that deleted: a move of the store emptied what it took for another venue's records.

Four tests of `make test-install` passed at e4d5f1b9 on four cores, with 120 fans and no stall: an install with changes, an upgrade, three servers, and nodes that are added, moved and removed. Before that, the last failed twice on two cores, where the encoder logged that it fell behind.

The last passed again at 927c3509, with two more refusals, on eight cores. Just before, on five that other work filled, it failed for one stall of 7 ms, of which no node logged anything.

T54 upgraded a venue of 216fc1de, backed it up while it ran, wiped it and restored it, with the embedded etcd and an outside one. Of 143 facts, none was lost.
At 45d24b14, `lab/sim` and `lab/sim/registers` passed on 5,000 seeds with their mutants. Of 29 fuzz targets at 30 s each, one failed (N-link-15). Random use of the phone failed on one seed of 1,000 (N-phone-87).
By the independent judge, one of 160 simulated ordinary evenings broke promise 5 after T57's mends (`any-night`, seeds 31001 to 31160). On seed 31068, 21 segments are two rungs under fair, the first for viewer 92 at 85.7 s.
b082049a breaks there in the same way, and fc54d850 and 216fc1de do not.

## The last check

No product code changed after d19caf39.

| Check | Commit | Result |
|---|---|---|
| An independent record while every kind of node is killed, paused, cut off and restarted | 1ae80b23 | Of 302 promises, 92 held, most of them in part. One broke (C-1), and 209 were not checked. |
| The same seed after C-1's mend, and a new one | d19caf39 | 94 and 91 held, and none broke. On the new seed the check of the doors missed its planted faults, and so proves nothing. |
| The 86 scripts of earlier bugs | 1ae80b23 | All pass. |
| A venue of 216fc1de is upgraded, backed up, wiped and restored, seven times | 1ae80b23 or later | No fact of 143 was lost. One run was cut short by its script's limit. An old report shows a replay's new title, as it should. Once a report's `peak_at` moved by 2 s, which was not traced. |
| `make test` | d19caf39 | Passes. |
| `make fuzz`, 10 s for each target | d19caf39 | 29 of 30 pass. `FuzzServe` ended with "context deadline exceeded" as its time ran out, and named no input. |
| `make test-install`: an install with changes, a rollback with repairs, and nodes that are added, moved and removed | d19caf39 | All three pass. |
| The simulations of the origins and the registers, on 5,000 seeds with their mutants | d19caf39 | Both pass. |
| Simulated ordinary evenings, seeds 50001 to 50030 | d19caf39 | None broke a promise. |
| Simulated random Wi-Fi, seeds 50101 to 50130 | d19caf39 | Four broke one. |
| `make hostile` | Before 47c2aaac | Fails: with 3,150 seats honest fans kept just under 95% of their bitrate. With 450, on cores that did not keep up, 47c2aaac kept 93.7% and 216fc1de 93.2%. Honest phones more often ask for less than their grant, and the cause was not traced. |

`make faults`, `promises`, `supply`, `restart`, `players`, `mobile` and the full drills of `edge-faults` and `wifi-night` were not run on the last commit.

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

### Before and after the mend of the floors

The same seed, with the later commit's own judge reading both commits' records. It finds a link booked twice 38 to 46 times in every run of 216fc1de, and in none of the others. That count proves nothing: the older records lack `before_grants_ms` and `after_grants_ms`, so the judge takes grants to last their whole slots, and a clean handover overlaps too.

| Commit | Wait p99, s | Quality | Cores for a Gbit/s | Core-seconds withheld | Longest stop of the machine, s | Promise 5 |
|---|---|---|---|---|---|---|
| 216fc1de | 0.807 | 0.903 | 0.57 | 259 | 0.5 | 35 waits, 2 rungs |
| 6b87be04 | 0.134 | 0.928 | 0.51 | 4 | 0.1 | 6 rungs |
| 216fc1de | 0.257 | 0.926 | 0.54 | 109 | 1.4 | 3 waits |
| 6b87be04 | 0.159 | 0.927 | 0.52 | 3 | 0.3 | 5 rungs |
| 216fc1de | 0.135 | 0.929 | 0.50 | 3 | 0.1 | Held |
| 6b87be04 | 0.111 | 0.928 | 0.50 | 2 | 0.1 | 3 rungs |
| 216fc1de | 0.961 | 0.869 | 0.58 | 685 | 1.7 | 56 waits, 246 rungs |
| 042dbf65 | 0.962 | 0.905 | 0.57 | 281 | 0.9 | 30 waits, 1 rung |
| 216fc1de | 0.214 | 0.923 | 0.55 | 219 | 0.3 | 3 rungs |
| 042dbf65 | 0.468 | 0.903 | 0.55 | 513 | 0.9 | 5 waits, 3 rungs |
| 216fc1de | 0.184 | 0.928 | 0.54 | 57 | 0.2 | Held |
| 042dbf65 | 0.139 | 0.928 | 0.52 | 23 | 0.1 | Held |

The unfair rungs that were listed for 6b87be04 were all asked for just after the edge died, on a grant of 1 where 2 was fair. That is N-plan-18, which 042dbf65 mends: none of its listed breaches has such a grant.
Its first run also had no plan from 122.2 to 124.4 s, where its listed waits are. No other run has such a gap, and the leader's new wait after a short stop (N-link-12) may be its cause. The records were not kept.
The calmest pair shows no cost in processor time, so the 8% above did not repeat.

### At the end

The same seed and judge. The hall's worst moment is at 122 s, when the leader is paused just after an edge's death. acf25c8a differs from 70d455f3 by the mends of T60-4, T65-1 and T65-2, and of slow paths and wires.

| Commit | Wait p99, s | Quality | Cores for a Gbit/s | Core-seconds withheld | Longest stop of the machine, s | Promise 5 |
|---|---|---|---|---|---|---|
| 216fc1de | 0.213 | 0.921 | 0.53 | 193 | 0.3 | 3 rungs |
| 70d455f3 | 0.270 | 0.922 | 0.56 | 87 | 0.4 | 2 rungs |
| 216fc1de | 0.817 | 0.905 | 0.55 | 347 | 0.5 | 8 waits |
| 70d455f3 | 1.742 | 0.886 | 0.60 | 513 | 1.2 | 202 waits, 10 rungs |
| 216fc1de | 0.355 | 0.914 | 0.56 | 84 | 0.4 | 11 rungs |
| 70d455f3 | 0.811 | 0.895 | 0.58 | 168 | 1.3 | 8 waits, 8 rungs |
| 216fc1de | 0.130 | 0.921 | 0.49 | 66 | 0.2 | 2 rungs |
| acf25c8a | 0.205 | 0.925 | 0.52 | 68 | 0.7 | Held |
| 216fc1de | 0.194 | 0.928 | 0.50 | 32 | 0.2 | Held |
| acf25c8a | 0.149 | 0.927 | 0.54 | 21 | 0.1 | Held |
| 216fc1de | 0.141 | 0.929 | 0.51 | 19 | 0.1 | Held |
| acf25c8a | 0.338 | 0.913 | 0.59 | 79 | 0.4 | 5 rungs |

The mends cost processor time in all six pairs, by 4 to 15%. In the last three the edges took 5 to 13% more, and the controllers about a fifth. The wait was longer in five pairs of six, and the machine stopped for longer in the same five.
Whether the added work caused those stops is not known. The listed breaches of the last run were asked for just after a stop of 0.35 s. The second run of 70d455f3 had no plan from 122.2 to 125.2 s, amid stops of up to 1 s. The records were not kept.
