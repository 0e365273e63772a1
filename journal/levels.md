# Radios are planned by levels

## The problem

The leader took in every viewer's report, solved for each, stored each grant and sent it. For 400,000 viewers on 6,000 radios that took longer than the slot, and [no pass was over an eighth of it](controller-slot.md#on-an-idle-machine).
But a phone on a radio has one link, so all that is fair there is one number: the airtime that each may take.

All figures are from `BenchmarkSlot`, with real controllers and 32 synthetic edges **all on the same four cores** of a busy machine. A slot runs from the first edge's batch to the last edge's orders. The least is an estimate of what each step needs, with a core for each edge.

| Steady median, ms | By viewers | By levels | The least |
|---|---|---|---|
| Batches arrive, or the wait for the beat | 97 | 12 | 1: a batch is about 20 KB |
| Placement and solve | 316 | 11 | 1: 6,000 rows of 24 numbers |
| Commit | 20, of 640 KB | 1 to 3, of 80 KB | 2: an empty one |
| Sending | 293 | 8 | 1 |
| **All** | **725** | **31** | 5 |
| The leader's cores | 2.5 | 0.6 | |

## The design

A radio's sender keeps the reports of phones that have no other link, and sends their demand at 24 levels. The leader commits the level that fills the radio, and a budget. The sender then runs the code that the leader ran: lowest rung, floors, level, auction.
It keeps to the committed level, or a lower one if its budget no longer bears that. So a wrong or stale demand costs fairness for a slot, and never capacity.

| Question | Options | Chosen |
|---|---|---|
| Phones with a radio and cellular, or at another edge | The leader names a side, and the edge deals: a phone that its radio refuses would reach its wire a slot later. Or any such phone has its whole radio planned by viewers | **The leader is a second dealer** on the radio, with the same code. Both keep to one level, and the sender gets what the leader leaves |
| A handover | Send each viewer's state to the next edge | **Reports are passed on while a link moves**, so the leader grants them. No new message |
| The status, silent fans, placement, a shared ticket | Rewrite each to go by sums, and ask edges about one viewer | **A census** half a slot after the batch. It feeds the same entries, so seals and "the newest report stands" hold as before. Above 50,000 viewers it leaves out those with no news, for up to three slots |

So the slot's cost does not grow with viewers, but the controllers' still does: about half a core for the census of 400,000.

**The grants are the same.** From cold, all 100,000 and all 400,000 of two stadiums are those of the old solver. On 100 random Wi-Fi evenings quality was 0.8404 before and 0.8406 after, with 1.73 long stalls an evening in both. 12 and 15 evenings broke promise 5, by either judge.
Nine of the second set were traced. Eight had steady grants or a radio whose free time was falling, and in one a phone was late to follow a handover.

## What went wrong

- **Both dealers counted a radio's viewers** in the slot after a handover, so each got half of its time. Evenings with a fan two rungs under fair rose from 5 to 10 of 60, and no pinned simulation noticed. A sender now takes a viewer back in the same batch that first counts it.
- **Leaving such viewers out of the demand** until the census had told the leader was the first idea. The new sender could not know whom to leave out before it had followed a plan.
- **A radio's reading was never damped.** The solver read its gauge and never stored it. That was kept, so that grants stay the same.

## With the viewers gone

The median was still 76 ms, and all of it went by links.

| Change | Steady median, ms |
|---|---|
| Levels alone | 76 |
| A venue of 2,000 links or more commits once it has solved, and its edges send on the beat. Halls keep their timing | 49 |
| Links are found by index, and priced on other edges 500 at a time. Only changed senders are sent. Not timed apart: in the profile they were 25, 9 and 36 ms of processor time | 31 |

While links moved, slots took up to 300 ms, since 500 radios were called at once and the leader granted all their viewers. It now calls 64, unless an edge must be emptied sooner.

## What stands in the way

The aim is 50 ms at p99 for 400,000. **The median meets it, and the p99 does not.** One run each, of about 135 slots:

| Viewers | Controllers | Tallies | Median, ms | p99 | Worst steady; in the rush | Gap when the leader is killed in a rush |
|---|---|---|---|---|---|---|
| 400,000, by viewers | 1 | No | 617 | 1,114 | 1,143; 1,022 | |
| 400,000, two runs | 1 | No | 32, 31 | 84, 96 | 45, 46; 47, 96 | |
| 400,000 | 3 | No | 45 | 270 | 258; 273 | 0.80 s |
| 400,000 | 1 | Yes | 32 | 348 | 954; 238 | |
| 100,000 on 2,500 radios | 3 | Yes | 21 | 110 | 70; 110 | 0.54 s |

Later, on an idle machine with eight cores for each of three controllers, and with tallies, 400,000 viewers took 26 ms at the median and **125 ms** at p99, in one run. The worst slot of the rush waited 114 ms for batches. The leader took 2.6 GB, and its death left a gap of 0.54 s.

- **The edges' own steps are not in those figures.** An edge with 12,500 viewers takes 12 ms to make its batch and 12 to follow a plan, of which the demand and the deal are a fifth. It does that for one worker after another (`BenchmarkRadios` in `core/link`).
- **The slowest slots** mostly wait for batches or to send, while the solve stays short. With tallies, the leader marks its heap for 0.4 to 0.6 s in every three, and the four cores are never idle.
  Encoding the ledger in runs, so that no long copy could hold the collector up, changed nothing (the commit "counter: encode a ledger's fans in runs").
- **The night's report is what breaks next.** With 400,000 fans' tallies the leader has 2.3 GB, and reading its ledger takes 5 s. Metrics no longer wait for that. But each controller still encodes its whole ledger for each other every 15 s, which was not run at that size. It has to be cut by viewer, and exchanged as changes.
- **The status** copies every viewer, in runs that hold the lock for a millisecond. With three controllers on four cores, some calls of `/metrics` failed.
- **The locator.** A restarted edge now takes the table from one other edge, where it took it from all. The others still each take the restarted edge's.
- **A cold plan** takes 7 to 13 ms for 100,000 on radios and 9 to 17 for 400,000, counting the slowest edge's two steps and the leader's. It took 26 and 68 ms on four cores. Loading a radio's stations side by side gave a third of that: 14 ms became 9.
  On wires nothing has changed: 100,000 take 95 to 215 ms on a busy machine, against an aim of 100. The same trick in the search gained 4%, and was left out.
