# Parts on real machines, with packets of 1,500 bytes

Every large run before these had packets of 16,000 bytes, and whole segments. The machines were virtual, and the tunnels between them took about as many cores as Kestrel.
One machine could send 600 to 1,000 Mbit/s. Each run was made once. The figures are the independent judge's, but for the failed `lossy-match-night`, which are our own judge's. Builds A to D had a few more records, for the trace below.

| Build | Adds to the one before |
|---|---|
| A | Parts, and [one clock](drill-clocks.md) |
| B | Links probe a late parent. The controller takes batches in sooner. |
| C | The quicker start of `b53bb0a` |
| D | The origins send two copies |
| E | [Overload in steps](overload.md), and other work of that day |

## Every run

| Evening | Build | Machines | Wait p99, s | Quality | Long stalls | Promises and rules |
|---|---|---|---|---|---|---|
| 900 thin seats, with dates set and two power cuts | A | 13 | | | | The verdict was not kept |
| `match-night-thin`, with dates apart and set | A | 20 | 0.131 | 0.784 | 0 | Held |
| `stadium-thin`, its first 80 s | A | 174 | **28.2** | 0.668 | 276,600 | **5 broken**, and three rules |
| 666 thin links and 5,000 seats, for 45 s | A | 33 | 0.860 | 0.785 | 3 | **5 broken** |
| The same | B | 33 | 0.543 | 0.786 | 0 | Held. Simulated, it waits 0.254 |
| 60 links and 300 seats at full rate, for 35 s | B | 33 | 0.068 | 0.853 | 0 | Held |
| `bad-night`, with a power cut for the leader's kill | B | 21 | 0.461 | 0.912 | 0 | Held. Simulated, 0.433 at 0.911 |
| `lossy-match-night`, with power cuts | C | 174 | **88.0** | 0.533 | 358,017 | **5 broken**, and six rules |
| `stadium-thin` | C | 174 | 0.116 | 0.792 | 0 | **5 broken**, by one segment |
| `lossy-match-night`, with power cuts | D | 174 | **0.224** | 0.935 | 0 | Held |
| `rough-night`, with Cubic | E | 32 | 0.246 | 0.859 | 0 | Held |
| `bad-night` | E | 21 | 0.425 | 0.911 | 0 | Held. Simulated, 0.383 at 0.911 |

The network could give six round trips, so `lossy-match-night`'s and `rough-night`'s were each rounded up, by at most 4 ms. In the failed `lossy-match-night` we also cut the
link's power 12 s late, which the judge found. In the one that held, one link started 4.7 s after time 0. Three drills on a machine that others were using do not count,
and said so: `rough-night` with Cubic waited 3.99 s with 0.16% of its packets late, and `bad-night` 4.21 and 0.57 s. Nor does one of `bad-night` on a machine of 8 cores, which waited 0.95 s
and broke promise 5. So these runs have been compared with simulations, and not yet with a drill that kept up.

## The origins collapsed twice

**In the stadium** each origin sent 400 to 650 Mbit/s for 35 s, where 100 is normal, and dropped a quarter of a million packets. A link left its parent after 40 ms.
But a part that is held up near the top of the tree is late for every link below. So all turned to the origins, which fell behind, which kept every parent late.

| Option | |
|---|---|
| More patience, the deeper a link is | Makes the first stampede rarer, and ends none. |
| Turn to another link, and not to an origin | Doubles the connections, and leaves the top links to stampede. |
| An origin refuses all but a few | The links that it refuses may be those whose parent is dead. |
| **Ask the parent whether it is working** | Chosen. Only the links next to a fault go round it. A silent parent is still left after 40 ms. |

Only the last was built. With 666 links and few seats the origins' first seconds fell from 450 Mbit/s to 180, and they dropped no packets. In a test with slow origins, 150 links asked them before, and only the top ones after.

**In the full hall** the probes were not enough. Eight copies of six cameras at every rung are 660 Mbit/s for each origin, as soon as the first fans are granted the top rungs. We had
worked that out, and a small run had sent 770 and held, so we took the risk. The origins fell more than a second behind, which is when a link leaves even a working parent, and never
recovered. Now only two groups of links fetch from the origins. That costs 44 of the hall's 60 links one more hop for a segment that nobody near them watches.

**What is left.** The second's limit is there so that one link cannot starve its neighbours by answering probes and sending nothing. So origins that are a second behind for any reason
can still be stampeded. In the run that held they sent 1,000 Mbit/s for the first 2 s and over 500 until 8 s, where two copies are 165. We think that the link that started late sent its children there, and did not trace it.

## The stadium's slot

We had guessed that the time went on the leader's 666 writes, and meant to have the standbys send a share. So we first traced each plan through the leader, the network and each link.

| ms: median / p99 | Build A, 155 plans | Build C, 360 plans |
|---|---|---|
| The solve waits for the controller's lock | 18 / 50 | 7 / 33 |
| The whole solve | 60 / 94 | 53 / 116 |
| The commit | 12 / 40 | 12 / 42 |
| From the commit until every link's writer has the plan | 1 / 40 | 1 / 8 |
| Until the last write is done | 9 / 48 | 10 / 34 |
| The last link's grants in the network | 26 / 53 | 30 / 57 |
| In its socket | 4 / 24 | 8 / 48 |
| Waiting for its lock | 0 / 21 | 0 / 45 |
| From the start of the solve to the last link, plus the 50 by which reports lead | 173 / 247 | 182 / **258** |

The writes take 8 ms. What held the leader up was its own lock, which 666 batches had for 100 ms of each slot. The solve, the send and the loop that keeps the beat all queued behind them.
So the beat wandered by up to 70 ms, and build A's last row, which counts from the late start, flatters it. In C the first reports come at minus 50 ms in nine slots of ten.

- **Batches queue for the lock apart**, and only the solve takes its turn among them.
- **A batch's entries are loaded before they are used.** The time went on three dependent reads from memory for each report. On one machine, 100,000 reports now take 19 ms and not 32.

**The aim of 250 ms is still missed, by 8.** The two runs differ too much to show a gain in the whole: the first had one failover where the second had two, and its links were starved of video for half of it. Of the four slowest
plans, two had a garbage collection in the solve and two waited 55 to 90 ms for a link's lock, on machines with seven links. Next we would stop allocating the 100,000 reports afresh in each slot.

## One segment

Viewer 6068 asked for rung 0 at 122.2 s, as the house tapped the second goal, while it held a grant of rung 1 and its fair rung was at least 2. Its parts then came 170 ms apart. We did not trace why.

## The runs in short, and the next bottlenecks

Moved here from the manual, as it stood before v0.5.0. Where it says that a link acts, that is the edge which sends on it.

### At full rate

The network between links and phones had each evening's delay, jitter and loss. Every promise held in all three, and no stall lasted over 1 s.

| Evening | Seats | Machines | Round trip, jitter, loss each way | Wait p99, s | Quality |
|---|---|---|---|---|---|
| **Match night with loss**, at 16 Gbit/s | 9,000 | 174 | 32 ms, 10 ms, 0.5% | **0.224** | **0.935** |
| A fifth of it, with uneven segments, and Cubic in place of BBR | 1,800 | 32 | 30 ms, 10 ms, 0.5% | 0.246 | 0.859 |
| A tenth, on crowded Wi-Fi | 900 | 21 | 58 ms, 20 ms, 2% | 0.425 | 0.911 |
| The last, simulated | 900 | | The same | 0.383 | 0.911 |

On match night the leader's machine lost power at the first goal, and a link's at the second. Each was silent for 10 to 15 s, and lost what it had not synced.
The longest gap between plans was 0.52 s, and the longest stall 0.15 s. The sixty links took 15 cores in all, and 115 MB each at most.

**An origin needs a gigabit.** Each sent about 100 Mbit/s, but up to 1,000 in the first seconds, when every rung was watched and one link had yet to start.

### The stadium, thin

100,000 viewers on 666 links, on 174 machines. Every viewer, connection, report and request was real, and all rates and sizes were a twentieth. The evening is match night's,
with no delay or loss added. This run had a tree in which the origins sent eight copies of each segment, where they now send two.

| | | The aim |
|---|---|---|
| Wait p99 | 0.116 s | |
| Quality | **0.792** | 0.8 |
| Stalls over 1 s | 0 | 0 |
| Promises 1 to 4 | Held | |
| Promise 5 | **Broken by one segment** of 8.5 million, which was two rungs under fair | None |
| From the links' reports until the last link has its grants, p99 | **258 ms** | 250 ms |

The machines were 52% busy, and 90% at most. For 15 s some crowd was held up for long enough that the drill does not vouch for the waits.

| Where a slot's time goes, ms | Median | p99 |
|---|---|---|
| Links report ahead of the solve | 50 | 50 |
| The solve waits for reports that are still being taken in | 7 | 33 |
| It gathers them | 10 | 49 |
| The whole solve, with those two | 53 | 116 |
| The commit | 12 | 42 |
| The leader has written to all 666 links | 10 | 34 |
| The last link's grants cross the network | 30 | 57 |
| They wait there for a core | 8 | 48 |
| **From the reports until half the links have their grants** | 149 | 210 |
| **Until the last one has** | 182 | **258** |

Nine plans of 360 reached their last link later than 250 ms, and 99.5% of all links' grants were in time. The slowest two had a garbage collection in the solve, and the
next two waited on a busy link.

| Cost | Cores | The largest, MB |
|---|---|---|
| All links | 84 | 98 |
| The busiest controller | 1.0 | 669 |
| Both origins | 1.3 | 156 |

### The next bottlenecks

At full rate the stadium is about 200 Gbit/s. The controllers' work would not change. Going by the hall, the links would need some 160 cores. That was not run.

- **Reports are taken in one batch at a time**, and 100,000 take about 75 ms. At twice the size they would hold up every solve.
- **Each origin tells every link of every part.** With six cameras and 666 links that is 20,000 packets a second.
