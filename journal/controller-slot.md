# A stadium's slot

## The problem

At 100,000 viewers on 2,500 links, 270 to 290 ms passed at p99 between the reports and the last grants. The aim is 100 ms on eight cores, and the floor about 15. Only 4% of grants change in a slot, and nearly every step passed over all of them.
The old benchmark ([its figures](controller-scale.md)) sent no seals, and so timed a solve in which each viewer had one path. `BenchmarkSlot` now has sealed reports, shared links numbered at random, a rush and an edge's death.

**The aim is not met.** Every run below shared its cores with the synthetic edges, on a machine with a load of 30 to 100, so a difference of under a fifth is noise.

## What was changed

| Change | By itself |
|---|---|
| Sectors are cut from a learned order of the links (cb2bbae6). Reports are taken in side by side, and the status is kept out of the slot (8bfd9b79) | Not timed apart |
| An edge's change is made from marks, and who is on which link is worked out beside the solve | The writers' processor time fell from 46 to 19 ms a slot |
| A whole plan is stored between two slots, under a name in epoch 0 that older releases follow too | A steady commit fell from 200 to 85 KB, and from 8 to 6 ms |
| A solve of over 10 ms begins once the edges' batches are in, and its commit waits for the beat | It begins 25 ms sooner at the median |
| Reports that say nothing new are taken in 200 ms later | The steady median fell from 125 to 104 ms |
| The search reads two dense arrays, with the same plans bit for bit | 41% of the solver's time became 28% |
| Sectors of 100 links, of whose viewers a quarter may straddle | The solve fell from 110 to 78 ms on one core. Nobody fell under the base of an exact solve, and a tenth more splits change |

| One controller, eight shared cores, one run each, back to back | Steady median | Steady worst | Median of all | p99 of all |
|---|---|---|---|---|
| With only the first row | 152 ms | 181 | 150 | 225 |
| With all | 91 ms | 120 | 99 | 209 |

| Other runs | Median | p99 | Gap when the leader is killed in a rush |
|---|---|---|---|
| 100,000, three controllers on seven cores, at a load of 100 | 225 ms | 411 | 0.67 s |
| 250,000 on 4,000, one controller on eight cores | 198 ms | 417 | |
| 250,000, three controllers on seven cores, at a load of 100 | 645 ms | 1,232 | 2.0 s, and one needless takeover before it |
| 1,000,000 on 16,000, one controller on four cores, with only the first row | 1.3 s | 2.2 s | Plans came up to 8 s apart, and a fifth of the fans held grants |
| 1,000,000 with all, on eight | 0.85 s | 1.3 s | Plans came up to 5 s apart, a third held grants, and `/metrics` did not answer. The cause was not traced |

The slow slots are the rush, in which most reports are news, and the edge's death. In a steady one on seven cores, gathering and placement take 20 ms, the solve 34 and the commit 6. The synthetic edges take 76 ms of processor time in all,
on the same cores. Not built: edges that send only changed reports, rows that the solver reads in place, a solve that starts from the last plan's shares, and a standby that keeps the plan.

## What failed

- **Going on with the last search** while one viewer gathers crumbs of room. The plans were the same, and no sooner: the searches are of different viewers.
- **Batches on the beat, and every solve as soon as they are in** (a9c4e162). That gives a hall its grants 45 ms sooner too. It also moved the phase of every plan, and five simulated tests of phones and links then failed, each on one or two networks.
  Those are faults that only their phase hides. They were passed on, and halls keep their timing.
- **Counting the crowd between slots.** It saved 7 ms, and changed which links move. Planned moves on full links then stalled a fan on 13 of 60 seeds, against 5.

## The relay tree

It stays. A copy of six cameras is 165 Mbit/s. With no tree, twelve edges would take 2 Gbit/s from two origins that may have a gigabit each, and all of it from one if the other fails. With it they take two copies,
and up to eight edges take one. An edge that dies sends its neighbours to the origins for its stripe, which is about one copy more. Venues whose links have their own addresses still have an edge for each link. This is arithmetic, and was not run.

## The simulation

It still uses one core. In the full hall the phones take a third of the time, the links a third and the network a quarter, and no function has over 4%. Huge pages gained 4%, and a larger heap 3% more, so neither was kept.
Running links side by side needs their edge's cache and governor, which they all write to, behind a queue, and phones in a phase of their own. That would change every result, and was not begun.

`stadium-night` was simulated with 54 s of its quiet cut out, the failed switch among them, and ended 22 s after the rack went silent. Those 52 s took 18 minutes and 7.4 GB. Promises 1 to 4 held. The wait at p99 was 0.53 s, and 0.58 s for those
whom the fault struck, at quality 0.74. Four steady waits were over 1 s, and 79 segments two rungs under fair.

## Checked again

| | Found |
|---|---|
| Fans with no grant when an edge is killed on Wi-Fi: 900 simulated, and 300 drilled | Only for the 1.5 s in which the dead edge's grants must run out. Nobody stalled |
| Every node restarted in turn, 180 fans, two runs | Stalls of 0.025 s and none. With 300, on cores that could not keep up, 0.16 s. The 0.56 s that was once seen did not recur |
| 1,250 cold phones in 1.5 s at two edges, which is the stadium's rate for each | Three shared cores could not keep up, and fans waited 7 s. It shows nothing |

## On an idle machine

At 537cd939, on 32 virtual cores of a Zen 3, with each of three controllers on eight of its own and the edges on the rest. That is slower than the shared Zen 5 above: three of its cores, for one controller and the edges together, gave a median of 137 to 147 ms.

| Viewers | Median, ms | p99 | Solve, steady | Gap when the leader is killed in a rush, s |
|---|---|---|---|---|
| 100,000 | 134, 137, 143 | 232, 204, 232 | 60 | 0.72, 0.61, 0.58 |
| 250,000 | 231, 233 | 1,044, 472 | 105 to 110 | 1.11, 0.99 |
| 1,000,000 | 623 | 1,347 | 612 | 8.3. The leader also changed by itself, and at worst a third of the fans held grants |

We had guessed that cores of its own would bring the leader under 100 ms. They do not. The leader's profile is flat: seals 12%, the search 12%, taking reports in 10%, reading them 6%, and every other pass 3 to 5%.
So no local change is worth making, and the aim needs a slot that passes over only what has changed.

`stadium-night-thin` was drilled once there, and did not fit: the cores were full, the crowd took 24 of them at the peak, and it was held up for 68 s. Fans waited 69 s at p99, at quality 0.40. Promises 1 to 4 held, and plans were at most 1.3 s apart.
So 25,000 cold phones have not been shown to get in. Nine thousand who scanned the code within 30 s (`make rush`) had a picture after 0.09 s at p99, and 0.42 s at worst.

The whole of `stadium-night` was simulated at 590d4789, in 57 minutes. Covered fans waited 0.56 s at p99, and those whom a fault struck 2.7 s, at quality 0.852. Promises 1 to 4 held. Promise 5 did not, with 23 steady waits and 275 segments of 1.25 million.
That was before [the turns on radios](turns-on-radios.md). [Where the quality goes](where-quality-goes.md) has the same night at a twenty-fifth of the size.
