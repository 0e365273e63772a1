# Where the time goes

## The questions for other machines

1. At full size, and with nothing else on its 32 cores, how does match night's wait divide, and what gives way when the hall is doubled?
2. [On one machine](roofline.md) the slowest 1% queue for cores that the edges share with the crowd. Is that the drill's tail or the product's? Only separate machines can tell.

## The first table

`998a5122`, before any of v0.6.0's shedding. `edge-night` at full size: 9,000 seats, 60 links, 180 s and 38,700 viewings. Each column is one run, on virtual AMD EPYC machines, and is what `kestrel-lab check DIR --time` printed.
The hosts were busy, so none of these is the idle hall of [the roofline](roofline.md). They are the nights that the design must now get through.

| | The limit | 32 cores, seed 12 | 32 cores, seed 11 | 37 machines, 15 edges, seed 11 |
|---|---|---|---|---|
| The host withheld | 0 | 6% | 18% | 12% |
| **Wait, ms: half / 90% / 99% / last** | **12 / 18 / 25 / 40** | **45 / 145 / 1,234 / 2,996** | **101 / 1,052 / 2,674 / 5,995** | **8,303 / 28,302 / 59,532 / 154,498** |
| From the tap to the request | 0 | 1 / 9 / 71 / 483 | 2 / 50 / 383 / 3,133 | 1 / 14 / 8,011 / 118,033 |
| Until the first part is whole | 12 / 18 / 25 / 40 | 42 / 99 / 228 / 858 | 75 / 297 / 1,164 / 5,341 | 264 / 1,767 / 4,818 / 16,936 |
| Stalls after that | 0 | 0 / 0 / 1,144 / 2,800 | 0 / 628 / 2,156 / 4,520 | 6,543 / 26,743 / 58,031 / 146,360 |
| A plan, from its solve to each edge | About 5 | 67 / 210 / 533 / 1,177 | 167 / 364 / 659 / 1,975 | 82 / 126 / 257 / 719 |
| Of which the solve | | 11 / 16 / 29 / 57 | 13 / 24 / 47 / 53 | 15 / 23 / 43 / 55 |
| And the commit | 2 | 7 / 15 / 29 / 41 | 13 / 25 / 56 / 81 | 8 / 10 / 18 / 23 |
| Quality | 1 | 0.907 | 0.841 | 0.520 |
| Edges' cores for each Gbit/s | 0.09 to 0.14 | 0.55 | 0.57 | 2.0 |
| Edges' cores: computing / in the kernel, which is sending / queued for a core | | 4.6 / 4.3 / 3.9 | 4.3 / 4.2 / 7.2 | 9.8 / 4.8 / 0.9 |
| The same when the queue was longest | | 4.2 / 4.7 / 12.2 | 5.2 / 4.3 / 12.3 | |
| The crowd's | | 6.2 / 2.9 / 7.0 | 6.2 / 2.6 / 16.1 | 11.4 / 5.1 / 2.1 |
| Controllers' | | 0.8 / 0.3 / 0.7 | 0.7 / 0.4 / 1.4 | 0.9 / 0.3 / 0.2 |
| Origins' | | 0.2 / 0.1 / 0.8 | 0.2 / 0.2 / 1.6 | 0.3 / 0.2 / 0.2 |
| Cores idle for a disk | | 0.08% | 0.09% | 0.01% |
| Why the slowest 1% were last | | All but 6 of 387 stalled from 26 to 32 s, with no fault. The queue for cores peaked then. | All 387 began in the 7 s after the edge's death at the goal. | Stalls all evening: the machines' interfaces dropped 4 million packets. |
| Promises | | 5 broken | 5 broken | 5 broken |

**The limit** of a wait is one round trip on the phone's nearest path, and then the lowest rung's first part over all its paths at once, computed for each viewing. A plan's is an empty commit of 2 ms and two hops. The cost's is [the roofline's](roofline.md#where-we-stand).
The three edges were within 15% of each other, so no machine is the tail. The shares of time are of the whole evening, which the tail hardly moves.

So on one machine the edges are busy, and then they queue: for each second that their threads ran, they waited 0.4 to 0.8 s for a core. Each needs less to do, and must do less still when it is short. Nothing waits for a disk, and no picture waits for a plan.

## The second table

`f25ef082`, with shedding, and `a861d372` (old), in turn on one virtual machine of 32 AMD EPYC cores. The hall is the same, and these are all six runs. The rows from the wait's 99% down give both builds, and the others only the new one.

| | The limit | Seed 21 | Seed 22 | Seed 23 |
|---|---|---|---|---|
| The host withheld | 0 | 2.2% | 0.07% | 8.8% |
| **Wait, ms: half / 90% / 99% / last** | **12 / 17 / 24 / 44** | **38 / 70 / 144 / 415** | **34 / 68 / 221 / 1,631** | **61 / 243 / 752 / 2,083** |
| From the tap to the request | 0 | 1 / 4 / 34 / 349 | 1 / 3 / 32 / 756 | 1 / 18 / 154 / 919 |
| Until the first part is whole | 12 / 17 / 24 / 44 | 36 / 66 / 124 / 319 | 33 / 63 / 183 / 1,631 | 53 / 141 / 360 / 1,294 |
| Until that plays | 0 | 0 / 0 / 0 / 94 | 0 / 0 / 0 / 68 | 0 / 0 / 2 / 896 |
| Stalls after that | 0 | 0 / 0 / 0 / 200 | 0 / 0 / 0 / 524 | 0 / 33 / 555 / 2,037 |
| A live part, from filmed to published | | 8 / 15 / 31 / 119 | 8 / 13 / 22 / 66 | 9 / 19 / 43 / 105 |
| A plan, from its solve to each edge | About 5 | 72 / 166 / 285 / 366 | 63 / 93 / 257 / 388 | 103 / 265 / 426 / 545 |
| Of which the solve | | 12 / 17 / 27 / 33 | 12 / 16 / 26 / 46 | 13 / 18 / 28 / 41 |
| And the commit | 2 | 7 / 11 / 25 / 44 | 7 / 9 / 13 / 21 | 9 / 18 / 34 / 73 |
| The crowd's cores: computing / in the kernel / queued | | 6.4 / 2.6 / 5.8 | 6.3 / 2.4 / 3.3 | 6.1 / 2.9 / 9.7 |
| The same when the queue was longest | | 5.6 / 3.1 / 18.8 | 8.5 / 2.7 / 19.1 | 5.3 / 2.9 / 22.3 |
| One controller's | | 0.28 / 0.12 / 0.38 | 0.28 / 0.12 / 0.38 | 0.28 / 0.12 / 0.41 |
| One origin's | | 0.11 / 0.07 / 0.43 | 0.11 / 0.07 / 0.41 | 0.11 / 0.08 / 0.51 |
| Cores idle for a disk | | 0.05% | 0.03% | 0.10% |
| The slowest 387: at the edge's death / in a rush of taps / neither | | 146 / 3 / 238 | 304 / 76 / 7 | 320 / 67 / 0 |
| **Wait's 99%, s: old, new** | **0.024** | **17.347, 0.144** | **0.111, 0.221** | **1.974, 0.752** |
| The same for viewings that the fault struck | | 28.341, 0.145 | 0.136, 0.304 | 2.366, 0.949 |
| Quality | 1 | 0.472, 0.919 | 0.930, 0.927 | 0.868, 0.902 |
| Stalls over 1 s | 0 | 33,056, 0 | 0, 0 | 1,699, 56 |
| Median live delay, s | | 3.24, 2.48 | 2.49, 2.48 | 2.49, 2.48 |
| Edges' cores for each Gbit/s | 0.09 to 0.14 | 1.44, 0.580 | 0.503, 0.576 | 0.559, 0.566 |
| Core-seconds that the host withheld | 0 | 607, 127 | 4, 4 | 411, 502 |
| Cores busy, on average | | 87%, 74% | 67%, 72% | 73%, 75% |
| Seconds that the machine fell behind | 0 | 167, 9 | It kept up, 3 | 40, 38 |
| Promises | | Old: 5 broken, and a buffer held over 6 s. New: all held. | All held in both. | Old: 5 broken. New: 5 broken by one steady wait, by our judge alone. |

**On the idle host the new build was worse**: it waited twice as long, and its edges took 14% more processor time (seed 22, one pair). On a host that withheld about as much from both, it waited 0.75 s against 1.97 s (seed 23), while seed 21 compares two hosts more than two builds.
Twice the limit is 48 ms, and the best run took three times that: nearly all of it is the fetch of the first part, which takes three times its limit even at the median.
At its worst the crowd has up to 19 threads queued for a core even on the idle host, so these runs cannot say how much of the tail is the product's. The edges' own rows of cores were not recorded.

## The third table

`b8795142`, with [visits](visits.md), [few threads](few-threads.md) and [taps that land at the delay](on-schedule.md), and `a861d372` (old), in turn on one virtual machine of 32 AMD EPYC cores. The hall is the same, and these are all six runs.

| | The limit | Seed 52 | Seed 53 | Seed 54 |
|---|---|---|---|---|
| **Wait, ms: half / 90% / 99% / last** | **12 / 18 / 24 / 44** | **45 / 73 / 107 / 490** | **45 / 71 / 94 / 463** | **44 / 70 / 97 / 446** |
| From the tap to the request | 0 | 0 / 2 / 12 / 285 | 0 / 2 / 7 / 154 | 0 / 2 / 10 / 188 |
| Until the first part is whole | 12 / 18 / 24 / 44 | 30 / 50 / 99 / 324 | 30 / 47 / 89 / 417 | 30 / 46 / 90 / 282 |
| Until that plays | 0 | 8 / 35 / 48 / 100 | 8 / 34 / 48 / 95 | 8 / 33 / 48 / 131 |
| Stalls after that | 0 | 0 / 0 / 0 / 400 | 0 / 0 / 0 / 200 | 0 / 0 / 0 / 200 |
| A plan, from its solve to each edge | About 5 | 27 / 38 / 52 / 130 | 26 / 37 / 51 / 66 | 26 / 38 / 59 / 94 |
| One edge's cores: computing / in the kernel / queued | | 1.3 / 1.0 / 0.8 | 1.3 / 1.0 / 0.9 | 1.2 / 1.1 / 0.9 |
| Of the slowest 387, starts while an edge was dead | | 335 | 310 | 310 |
| Core-seconds that the host withheld: old, new | 0 | 480, 24 | 208, 4 | 8, 3 |
| **Wait's 99%, s** | **0.024** | **1.394, 0.107** | **0.239, 0.094** | **0.120, 0.097** |
| Its median | 0.012 | 0.097, 0.045 | 0.039, 0.045 | **0.033, 0.044** |
| Its 99% for viewings that the fault struck | | 1.360, 0.159 | 0.295, 0.116 | 0.161, 0.124 |
| Quality | 1 | 0.856, 0.935 | 0.924, 0.934 | 0.931, 0.931 |
| Live delay's 99%, s | 2.5 | 3.70, 3.10 | 3.58, 3.03 | 3.58, 3.01 |
| Edges' cores for each Gbit/s | 0.09 to 0.14 | 0.611, 0.404 | 0.572, 0.387 | **0.511, 0.388** |
| Promises | | Old: 5 broken. New: all held. | All held in both. | All held in both. |

**Only seed 54 compares the builds**, since the host starved the old one in the other two. There an edge costs 24% less and the slowest 1% wait a fifth less, while the median is a third worse: a tap now waits up to 55 ms for the parts that bring it to the feed's delay.
The 99% is four times its limit, and four fifths of those viewings began while an edge was dead.

An earlier build, `500fb55b`, was played once on each of three evenings, at seed 51.

| Old, new | Wait's 99%, s | Cores for each Gbit/s | Promise 5 |
|---|---|---|---|
| This hall | 3.54 on a starved host, 0.171 | New: 0.433 | |
| `wifi-hall`, by fans whom a radio could serve | 0.390, 0.245 | 0.534, 0.443 | Broken, held |
| `near-live` | **0.98, 1.30** on a starved host | | New: broken |

`74d0a6e8` was then played in turn with the old build, and nginx once. The machine fell behind in all six runs, so their waits may be overstated.

| Old, new | `wifi-hall`, seed 52 | Seed 53 | nginx in this hall, seed 52 | 18,000 seats, new, seed 52 |
|---|---|---|---|---|
| Core-seconds that the host withheld | 40, 251 | 23, 59 | 2 | 2 |
| Wait's 99%, s, by fans whom a link could serve | 0.710, 0.653 | **0.417, 0.441** | 1.58 | 2.47 |
| Its median | **0.057, 0.077** | **0.056, 0.076** | 0.161 | 0.310 |
| Quality | **0.913, 0.900** | 0.907, 0.906 | 0.827 | 0.676 |
| Stalls over 1 s | 49, 49 | 29, 9 | 483 | 2,986 |
| Steady waits over 1 s | **2, 18** | **2, 8** | | 670 |
| Segments two rungs under fair | **0, 1,288** | 2, 0 | 487 | 305 |
| Live delay's 99%, s | **3.59, 4.04** | **3.59, 4.01** | 6.21 | 4.48 |
| Edges' cores for each Gbit/s | 0.560, 0.474 | 0.574, 0.468 | 0.355 | 0.413 |

**So on Wi-Fi the new build is cheaper, and no better for fans.** Seed 51's gain in the wait did not repeat, and its median, its delay and its steady waits are worse. None of that is traced.
The 18,000 seats no longer collapse, as they did [with a wait of 77 s](#past-the-limits), but they keep the cores 90% busy, of which the crowd takes 12 and the edges 10.

**The crowd is no cheaper by design.** In the wired hall it takes 7.3 cores, to the edges' 6.2. Receiving is 14 to 22% of it, deciphering 11%, copies 8%, comparing bytes 3 to 5% and the phone's logic 28%.
Phones that skip video's bytes would need a hook in the real client, and by those shares 18,000 seats would still keep 32 cores about 86% busy. That was not built.

## On Wi-Fi

`wifi-hall`, with 9,000 seats on 240 radios: `a861d372` (old) and `75ca6c53` in turn on one machine of 32 cores. These are all six runs, by the independent referee. The machine fell behind at times in each.

| Old, new | Seed 21 | Seed 22 | Seed 23 |
|---|---|---|---|
| Wait's 99%, s | **0.572, 0.880** | 0.555, 0.394 | 0.456, 0.369 |
| Quality | **0.910, 0.835** | **0.908, 0.864** | 0.912, 0.911 |
| Stalls over 1 s | **18, 181** | 41, 7 | 47, 1 |
| Steady waits over 1 s | **4, 136** | 0, 3 | 9, 0 |
| Segments two rungs under fair | **0, 21,307** | **0, 8,358** | 0, 3 |
| Edges' cores for each Gbit/s | 0.561, 0.611 | 0.560, 0.597 | 0.568, 0.578 |
| Core-seconds that the host withheld | 18, 23 | 12, 11 | 5, 3 |

**The new build lost quality in two runs of three.** The low rungs began at about 147 s, 11 s after the killed edge had returned. Our judge broke promise 5 in all six runs.
An edge that gives way by slack when it need not, and radios' levels while their links move back, were both guesses.
Since then, plans were found to wait for each of an edge's workers in turn, which is [mended](few-threads.md#workers). Of the three runs since, under the third table, one still had 1,288 segments under fair, on a busy host and from 29 s on.

Seed 21 was played again at `b97f4855` on another machine, and did not show it: a wait of 0.312 s, quality 0.915, one long stall, and by our judge 58 segments under fair, the first of them on one radio at about 30 s.

## Past the limits

| Pushed | What gave way |
|---|---|
| 18,000 seats and six edges on 32 cores | Everything: 95% busy, a wait of 77 s, quality 0.45, and 9 Gbit/s played where the lowest rung for all is 13. The crowd took 12 cores and was held up for 24 s, so this is the drill's limit as much as the product's. Our judge also failed promise 1's check that links count the grants that they accept: they counted 31%. |
| 9,000 seats on three servers of eight cores, each with a controller, an origin and an edge, for 45 s | The servers' own ports, which sent 2.0 to 3.8 Gbit/s at best where their links were booked for 6. They dropped 0.7 to 0.9 million packets each, the store's and the cameras' among them. So plans stopped for 38 s, and the median wait was 28 s, although the lowest rung for all needs only 2.4 Gbit/s a server. |
| The same seats on 15 edges, each with a machine, and 16 machines of phones | The last column. Each edge's machine sent 1.1 to 2.1 Gbit/s at its peak, and dropped packets, as did 13 of the crowd's. The controllers had their own machines, and missed no plan. |

**Question 2 is not answered.** These machines' network is a tunnel in user space, and it lost packets long before the cores were full. But the tunnels of the drill work on real machines, which was not known.

**A port is a limit that nothing models.** Links are planned one by one, and an edge that books more than its server's port carries sees loss on every link at once. It then sends more for less: phones wrote twice as often, and 12% of bytes were wasted. Control shares that port and has no priority on it.

A first version of the table counted replays' parts as live ones, and showed 1% of them 10 s late. On the 37 machines a live part was published 9 / 28 / 74 / 378 ms after it was filmed.
