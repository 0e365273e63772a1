# The solver at 100,000 and 1,000,000 viewers

**The problem.** The first solver (c265485) took 48 ms for the next plan at 100,000 viewers and 690 ms at 1,000,000,
against a target of 250. Careful splits (6b2dfdb) made that 1,100 ms. The profile said that no search, however clever,
could meet the target: reading the reports and writing the grants alone took about 250 ms of one core.

**Options.**

| Option | Next plan at 1,000,000 | |
|---|---|---|
| One core, exact (6b2dfdb) | 1,100 ms | Routes and failed searches run the length of the venue. |
| Reports and plans as changes only | not built | The one way to do it on one core, but it changes the controller, and every phone reports a new buffer in each slot anyway. |
| Sectors of 125,000, side by side (43c4590) | 245 ms | Exact up to the stadium, which stays on one core: 58 to 79 ms. |
| **Sectors of 25,000** (c872bc4) | 111 to 367 ms | Also helps the stadium: 24 to 43 ms. |

A sector is a run of link numbers (since replaced by [a learned order](controller-slot.md)). A link on a border is divided as in the last plan, and the borders move by half a
sector in every slot. I expected that to cost fairness. At 1,000,000 viewers it cost under 0.001% of quality, and nobody
was under the fair rung: little can flow across any one cut of a bowl, so nothing needs to flow far. The worst seen was
the first plan after 80,000 of 100,000 arrived at once. With very unequal links 156 viewers were one rung low, and none
in the next plan. Under overload 59 more waited than had to, and one in the next. This is measured, not proven. A plan
from cold, and a venue whose link numbers do not follow its seats, are solved whole and exactly.

**Benchmarks** (`go test -bench . ./internal/core/solver`, 8ac3d5d), in ms. They ran on 14 cores of a machine with a load
average of 25 to 70, so both of two runs are given, each the mean of 8 plans.

| | 9,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| From cold (nearly all on one core) | 9.5, 13.8 | 112, 148 | 1,740, 2,190 |
| 1% come and go | 3.9, 5.5 | 24, 43 | 111, 291 |
| The same on one core | 4.5, 6.0 | 77, 82 | 648, 736 |
| A link dies | 4.9, 7.6 | 24, 38 | 275, 277 |
| 80% are new to the plan | 8.2, 12.8 | 70, 80 | 324, 475 |
| A new leader | 5.3, 5.8 | 37, 48 | 162, 329 |

On 18 idle cores the 1% row was 4.7, 23 and 94 to 115 ms, in three runs.

So a million viewers fit 250 ms only with cores to spare. `kestrel plan` on a full house took 7 to 20 ms over 25 runs
on that machine (median 9), and once 30.

**Smaller things.** Telling which shut arcs a move had opened was a quarter of a cold solve; a mask of shut neighbours
on each link, one for each effort, brought it to a seventh. Returning four-element arrays by value stalled the processor, and pointers
saved about 8%. Collecting garbage before `kestrel plan` starts its clock made no clear difference, and was left out.

**The next bottleneck** is memory traffic in reading reports and writing grants, 40% of a plan at 1,000,000.
