# The slot at 100,000 viewers, and where it is first missed

`BenchmarkSlot` feeds three real controllers from 666 synthetic links, each a real uplink and ledger. It plays the arrival of the whole
house in 15 s, a steady spell with 1% of fans moving each slot, five links dying, 80% tapping at once, and the leader's death.
The time runs from the last batch leaving a link to the last link holding its grants, and includes the 50 ms by which batches
lead the solve. The target is 250 ms. Each size ran once, for about 120 slots, with all three controllers and all links on the same 8 cores.

| Viewers | Steady median | Worst of all | Steady solve | Steady commit | Leader: cores, memory, disk | Failover gap |
|---|---|---|---|---|---|---|
| **100,000** | **87 ms** | **167 ms** | 25 ms | 9 ms, 135 KB | 0.6, 383 MB, 43 MB | 0.97 s |
| 200,000 | 118 ms | 206 ms | 48 ms | 15 ms, 258 KB | 0.8, 651 MB, 68 MB | 1.05 s |
| 300,000 | 174 ms | 393 ms | 77 ms | 19 ms, 380 KB | 1.1, 890 MB, 97 MB | 0.66 s |
| 500,000 | 604 ms | 909 ms | 391 ms | 74 ms, 1,376 KB | 2.0, 1,422 MB, 118 MB | 1.36 s |

On cores that other work had overloaded, 100,000 viewers took 415 ms at worst.

**The target is first missed between 200,000 and 300,000 viewers, and the slot itself at 500,000.** The solve, which here includes copying the
reports, is the largest part and grows fastest. At 500,000 it overran its 150 ms limit on searching, probably because its other passes, and
the decoding of three copies of every report, compete for the same 8 cores. Plans then came late enough for three needless
takeovers. In the leader's profile at 100,000, encoding and writing the links' parts took 27% of the CPU, the solver 28%, and taking in
batches 21%. The store hardly shows.

**Commits are changes.** A whole plan at 100,000 viewers is over 1 MB, and one is written every eleventh slot, or sooner if the changes since
outweigh two. That bounds what a new leader replays. The mean is a tenth of that. A record over 1 MiB goes in parts, with the
head moved by the last, so a stock etcd's limit on requests never binds. We considered one key for each bucket of viewers, but 1% of
viewers changing touches every bucket.

**No link can hold up the slot.** The leader hands each link's writer only the newest part, as positions in the plan, and each writer encodes its own.

## On real machines

There the last link had its grants after 414 ms at p99. The leader wrote every grant to 666 links at once, its interface dropped
3,033 packets in a run, and each loss waited 200 ms for TCP.

| 100,000 viewers, one run each | Last link, ms: median / p99 | Solve, ms | Controllers send, Mbit/s | Leader's packets dropped |
|---|---|---|---|---|
| Whole parts, MTU 1,500, 8 cores | 154 / 414 | 37 / 81 | 71 | 3,033 |
| Only what changed, resent after 20 ms (`314f1a9`); MTU 16,000, 6 cores | 179 / 340 | 38 / 108 | 18 | 7 |
| Garbage collected between slots (`bdb9e44`), on 728 machines | 199 / 372 | 54 / 110 | 19 | not read |

We chose changes over pacing, which spends the very time that is short. The losses ended, and the target is still missed. Half the
links wait 25 to 55 ms after the commit, we think for the leader's one tunnel, and the last is whichever machine is busiest. About every tenth solve took two or three
times as long, which we put down to garbage and the drill's record of a whole plan. Moving both between the slots left the p99 where it was. That run's
machines differed, so it shows no gain and rules none out.
